package edifact

import (
	"errors"
	"fmt"
	"iter"
	"strings"
	"unicode"
)

// MaxSegmentBytes limits a segment. The longest in the directory, FTX, has about 2,600 characters.
const MaxSegmentBytes = 8 << 10

// delimiters are the service characters of an interchange. release is 0 if there is none.
type delimiters struct{ component, element, release, terminator byte }

var (
	defaultDelimiters = delimiters{':', '+', '?', '\''}
	// levelBDelimiters are the defaults of the character set UNOB before syntax version 4.
	levelBDelimiters = delimiters{0x1f, 0x1d, 0, 0x1c}
)

// Segment is one segment, which is split on demand. The zero Segment has only empty values.
type Segment struct {
	// Number counts the file's segments from 1, without UNA. Line is the line on which the segment starts.
	Number, Line int

	tag, text    string
	delimiters   delimiters
	isTerminated bool
}

// GetTag returns the segment's tag, such as "EQD".
func (s Segment) GetTag() string { return s.tag }

// GetText returns the segment as it is written, without its terminator.
func (s Segment) GetText() string { return s.text }

// GetValue returns a component of a data element, or "". The tag is element 0, and components count from 0.
func (s Segment) GetValue(elementIndex, componentIndex int) string {
	element := s.delimiters.getPart(s.text, s.delimiters.element, elementIndex)
	value := s.delimiters.getPart(element, s.delimiters.component, componentIndex)
	if strings.IndexByte(value, s.delimiters.release) < 0 {
		return strings.TrimSpace(value)
	}
	var unescaped strings.Builder
	for index := 0; index < len(value); index++ {
		if value[index] == s.delimiters.release && index+1 < len(value) {
			index++
		}
		unescaped.WriteByte(value[index])
	}
	return strings.TrimSpace(unescaped.String())
}

// findInterchangeHeader returns the offset of the last start of a UNB in the segment, or -1.
func (s Segment) findInterchangeHeader() int {
	return strings.LastIndex(s.text, "UNB"+string(s.delimiters.element)+"UNO")
}

// WrapError returns cause with the segment's number and tag.
func (s Segment) WrapError(cause error) error {
	return fmt.Errorf("segment %d %.8q: %w", s.Number, s.GetTag(), cause)
}

// cut is strings.Cut for a separator that no release character precedes. Line breaks between the two do not count.
func (d delimiters) cut(text string, separator byte) (before, after string, found bool) {
	isReleased := false
	for index := range len(text) {
		switch character := text[index]; {
		case isReleased:
			isReleased = character == '\n'
		case character == separator:
			return text[:index], text[index+1:], true
		case character == d.release:
			isReleased = true
		}
	}
	return text, "", false
}

func (d delimiters) getPart(text string, separator byte, index int) (part string) {
	for range index + 1 {
		part, text, _ = d.cut(text, separator)
	}
	return part
}

// isPadding reports whether character may stand between segments, as white space or an end-of-file mark does.
func isPadding(character rune) bool {
	return unicode.IsSpace(character) || character == '\uFEFF' || character == '\x1a' || character == 0
}

// ScanSegments yields each segment of text, valid or not. Line breaks are not data, because some senders wrap their
// lines at a fixed width.
func ScanSegments(text string) iter.Seq[Segment] {
	const adviceBytes = len("UNA:+.? '")
	return func(yield func(Segment) bool) {
		next := Segment{Number: 1, Line: 1, delimiters: defaultDelimiters}
		advance := func(rest string) {
			next.Line += strings.Count(text[:len(text)-len(rest)], "\n")
			text = rest
		}
		for followsAdvice := false; ; {
			advance(strings.TrimLeftFunc(text, isPadding))
			switch {
			case text == "":
				return
			case strings.HasPrefix(text, "UNA") && len(text) >= adviceBytes:
				next.delimiters = parseServiceAdvice(text)
				followsAdvice = true
				advance(text[adviceBytes:])
				continue
			case followsAdvice:
				followsAdvice = false
			case strings.HasPrefix(text, "UNB\x1d"):
				next.delimiters = levelBDelimiters
			case strings.HasPrefix(text, "UNB+"):
				next.delimiters = defaultDelimiters
			}
			body, rest, isTerminated := next.delimiters.cut(text, next.delimiters.terminator)
			next.text = strings.ReplaceAll(body, "\n", "")
			next.tag = next.GetValue(0, 0)
			next.isTerminated = isTerminated
			if !yield(next) {
				return
			}
			next.Number++
			advance(rest)
		}
	}
}

func parseServiceAdvice(text string) delimiters {
	advised := delimiters{component: text[3], element: text[4], release: text[6], terminator: text[8]}
	if advised.release == ' ' {
		advised.release = 0
	}
	return advised
}

func (s Segment) checkSyntax() error {
	isNotLetter := func(character rune) bool { return character < 'A' || character > 'Z' }
	isControl := func(character rune) bool {
		isSeparator := character == rune(s.delimiters.element) || character == rune(s.delimiters.component)
		return character < ' ' && character != '\t' && !isSeparator
	}
	switch tag := s.GetTag(); {
	case !s.isTerminated:
		return s.WrapError(fmt.Errorf("the file ends before the segment terminator %q", s.delimiters.terminator))
	case len(s.text) > MaxSegmentBytes:
		return s.WrapError(fmt.Errorf("it has %d bytes, limit %d", len(s.text), MaxSegmentBytes))
	case len(tag) != 3 || strings.ContainsFunc(tag, isNotLetter):
		return s.WrapError(errors.New("the tag is not three capital letters"))
	case strings.ContainsFunc(s.text, isControl):
		return s.WrapError(errors.New("it contains a control character"))
	}
	return nil
}
