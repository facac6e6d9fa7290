// Package edifact reads the syntax of UN/EDIFACT (ISO 9735): service characters, segments, and the envelopes of
// messages, groups and interchanges.
package edifact

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// maxStartBytes is the length of the prefix in which a file's first segments must start.
const maxStartBytes = 4 << 10

var (
	startPattern        = regexp.MustCompile(`^[\s\x{FEFF}]*(UNA[^\w\s]{2}|UN[BGH][+\x1d])`)
	characterSetPattern = regexp.MustCompile(`UNB.(UNO[A-Z])`)
	// encodingNames maps the syntax identifiers of data element 0001 that are not subsets of UTF-8.
	encodingNames = map[string]string{
		"UNOC": "iso-8859-1", "UNOD": "iso-8859-2", "UNOE": "iso-8859-5", "UNOF": "iso-8859-7", "UNOG": "iso-8859-3",
		"UNOH": "iso-8859-4", "UNOI": "iso-8859-6", "UNOJ": "iso-8859-8", "UNOK": "iso-8859-9", "UNOL": "iso-8859-15",
	}
)

// HasServiceSegment reports whether data starts as an interchange or a message does.
func HasServiceSegment(data []byte) bool {
	return startPattern.Match(data[:min(len(data), maxStartBytes)])
}

// GetEncodingName returns the 8-bit encoding that data declares in UNB, or "".
func GetEncodingName(data []byte) string {
	match := characterSetPattern.FindSubmatch(data[:min(len(data), maxStartBytes)])
	if match == nil {
		return ""
	}
	return encodingNames[string(match[1])]
}

// Message is the segments from UNH to UNT. With Err it is a damaged message, or other segments that are in error.
type Message struct {
	// Interchange is the UNB segment, or the zero Segment.
	Interchange Segment
	// Segments is never empty.
	Segments []Segment
	// Err names the first segment in error.
	Err error
}

// envelope is an open interchange or group.
type envelope struct {
	header Segment
	// itemCount counts its messages, or an interchange's groups.
	itemCount int
}

func (e *envelope) isOpen() bool { return e.header.Number != 0 }

// assembler collects segments into messages.
type assembler struct {
	visit              func(Message)
	message            Message
	interchange, group envelope
	// unenclosed holds the messages outside an interchange until it is known that no UNZ closes them.
	unenclosed []Message
	// headerErr is set from a damaged UNB to the next UNB or UNZ.
	headerErr error
}

// ReadMessages calls visit for each message of text, which has "\n" line ends and any number of interchanges. Damage
// ends at the next UNH, so it affects no other message.
func ReadMessages(text string, visit func(Message)) {
	a := assembler{visit: visit}
	for segment := range ScanSegments(text) {
		a.addSegment(segment)
	}
	a.abandonInterchange()
}

func (a *assembler) addSegment(segment Segment) {
	tag, syntaxErr := segment.GetTag(), segment.checkSyntax()
	if syntaxErr != nil {
		tag = ""
	}
	// UNB has the test indicator, so no message may pass without it, or under the previous one.
	if offset := segment.findInterchangeHeader(); offset > 0 || (offset == 0 && syntaxErr != nil) {
		a.abandonInterchange()
		a.headerErr = segment.WrapError(errors.New("it contains a damaged UNB, or lacks its terminator before one"))
		a.extendMessage(segment, cmp.Or(syntaxErr, a.headerErr))
		return
	}
	switch tag {
	case "UNB":
		a.abandonInterchange()
		a.interchange = envelope{header: segment}
	case "UNG":
		a.abandonGroup()
		a.group = envelope{header: segment}
		a.interchange.itemCount++
	case "UNE":
		a.abandonMessage()
		a.closeEnvelope(&a.group, segment)
	case "UNZ":
		a.abandonGroup()
		a.releaseMessages(segment.WrapError(errors.New("the UNB before this message is missing")))
		a.closeEnvelope(&a.interchange, segment)
	case "UNH":
		a.abandonMessage()
		a.message.Segments = []Segment{segment}
		if a.group.isOpen() {
			a.group.itemCount++
		} else {
			a.interchange.itemCount++
		}
	default:
		a.extendMessage(segment, syntaxErr)
		if tag == "UNT" {
			segments := a.message.Segments
			a.finishMessage(checkTrailer(segment, len(segments), segments[0].GetValue(1, 0)))
		}
	}
}

func (a *assembler) extendMessage(segment Segment, err error) {
	if err == nil && len(a.message.Segments) == 0 {
		err = segment.WrapError(errors.New("it is outside a message, expected UNH"))
	}
	a.message.Segments = append(a.message.Segments, segment)
	a.message.Err = cmp.Or(a.message.Err, err)
}

func (a *assembler) finishMessage(err error) {
	a.message.Interchange, a.message.Err = a.interchange.header, cmp.Or(a.message.Err, err, a.headerErr)
	a.addMessage(a.message)
	a.message = Message{}
}

func (a *assembler) addMessage(message Message) {
	if a.interchange.isOpen() {
		a.visit(message)
	} else {
		a.unenclosed = append(a.unenclosed, message)
	}
}

// releaseMessages visits the messages outside an interchange, with err unless they have another.
func (a *assembler) releaseMessages(err error) {
	for _, message := range a.unenclosed {
		message.Err = cmp.Or(message.Err, err)
		a.visit(message)
	}
	a.unenclosed, a.headerErr = nil, nil
}

func (a *assembler) abandonMessage() {
	if count := len(a.message.Segments); count > 0 {
		a.finishMessage(a.message.Segments[count-1].WrapError(errors.New("the message ends here, without UNT")))
	}
}

func (a *assembler) abandonGroup() {
	a.abandonMessage()
	a.abandonEnvelope(&a.group, "UNE")
}

func (a *assembler) abandonInterchange() {
	a.abandonGroup()
	a.releaseMessages(nil)
	a.abandonEnvelope(&a.interchange, "UNZ")
}

func (a *assembler) abandonEnvelope(open *envelope, trailerTag string) {
	if open.isOpen() {
		err := open.header.WrapError(fmt.Errorf("it has no %s, so messages may be missing", trailerTag))
		a.visit(Message{Segments: []Segment{open.header}, Err: err})
	}
	*open = envelope{}
}

func (a *assembler) closeEnvelope(open *envelope, trailer Segment) {
	// UNB and UNG have their control references at the same index.
	err := checkTrailer(trailer, open.itemCount, open.header.GetValue(5, 0))
	if !open.isOpen() {
		err = trailer.WrapError(errors.New("its UNB or UNG is missing"))
	}
	if err != nil {
		a.visit(Message{Segments: []Segment{trailer}, Err: err})
	}
	*open = envelope{}
}

// checkTrailer checks the control count and the control reference of UNT, UNE or UNZ.
func checkTrailer(trailer Segment, expectedCount int, expectedReference string) error {
	countText, reference := trailer.GetValue(1, 0), trailer.GetValue(2, 0)
	if count, err := strconv.Atoi(countText); err != nil || count != expectedCount {
		return trailer.WrapError(fmt.Errorf("the control count is %.12q, expected %d", countText, expectedCount))
	}
	if strings.TrimLeft(reference, "0") != strings.TrimLeft(expectedReference, "0") {
		return trailer.WrapError(
			fmt.Errorf("the control reference is %.20q, expected %.20q", reference, expectedReference))
	}
	return nil
}
