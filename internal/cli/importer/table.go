package importer

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"
	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/nerova-freight/ledger/contract/custody"
)

const (
	// MaxFileBytes limits an input file.
	MaxFileBytes = 512 << 20
	// maxHeaderSearchCount is the number of records in which the header must occur.
	maxHeaderSearchCount = 50
	// maxRecordBytes bounds one record, and thereby what an unclosed quote costs to detect.
	maxRecordBytes = 256 << 10
)

var (
	delimiters = []rune{',', ';', '\t', '|'}
	// separatorLinePattern matches the first line with which Excel can be told the delimiter.
	separatorLinePattern = regexp.MustCompile(`(?i)^"?sep=.*\n`)
)

// record is one CSV record, or the syntax error that starts on its line.
type record struct {
	line  int
	cells []string
	err   error
	// continuationLines holds the text after the first line, if a quoted cell has line breaks.
	continuationLines []string
}

// decodeText returns the input as UTF-8 with "\n" line ends. A byte order mark overrides encodingName.
func decodeText(input io.Reader, encodingName string) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(input, MaxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("the file has more than %d bytes; split it", MaxFileBytes)
	}
	if bytes.HasPrefix(data, []byte("PK\x03\x04")) || bytes.HasPrefix(data, []byte("\xd0\xcf\x11\xe0")) {
		return nil, errors.New("the file is a spreadsheet or a ZIP archive; save it as CSV")
	}
	fileEncoding, err := htmlindex.Get(cmp.Or(encodingName, "utf-8"))
	if err != nil {
		return nil, fmt.Errorf("encoding %q is not known; examples are utf-8, windows-1252 and shift_jis", encodingName)
	}
	var decoder transform.Transformer = fileEncoding.NewDecoder()
	if fileEncoding == textunicode.UTF8 {
		decoder = transform.Nop // The UTF-8 decoder would replace invalid bytes silently.
	}
	if data, _, err = transform.Bytes(textunicode.BOMOverride(decoder), data); err != nil {
		return nil, err
	}
	// UTF-16 without a byte order mark can be valid UTF-8, but has a zero byte in each ASCII character.
	if !utf8.Valid(data) || bytes.IndexByte(data[:min(len(data), 4)], 0) >= 0 {
		return nil, errors.New("the file is not UTF-8 text; name its encoding, as in --encoding windows-1252")
	}
	return bytes.ReplaceAll(bytes.ReplaceAll(data, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n")), nil
}

// readRecords splits text into at most maxCount records that are not blank. After a syntax error it
// resumes on the next line, so that an unclosed quote costs one row.
func readRecords(text []byte, delimiter rune, maxCount int) []record {
	var records []record
	for line := 1; len(text) > 0 && len(records) < maxCount; {
		cells, length, err := readRecord(text, delimiter)
		for index, cell := range cells {
			cells[index] = strings.TrimFunc(cell, isPadding)
		}
		if err != nil || slices.ContainsFunc(cells, func(cell string) bool { return cell != "" }) {
			parsed := record{line: line, cells: cells, err: err}
			if _, continuation, isMultiline := bytes.Cut(bytes.TrimSuffix(text[:length], []byte("\n")), []byte("\n")); isMultiline {
				parsed.continuationLines = strings.Split(string(continuation), "\n")
			}
			records = append(records, parsed)
		}
		line, text = line+bytes.Count(text[:length], []byte("\n")), text[length:]
	}
	return records
}

// isPadding reports whether character is white space or invisible, such as a zero-width space.
func isPadding(character rune) bool {
	return unicode.IsSpace(character) || unicode.Is(unicode.Cf, character) || character == '\x1a'
}

// readRecord returns the first record of text and its length in bytes.
func readRecord(text []byte, delimiter rune) (cells []string, length int, err error) {
	firstLine := text
	if end := bytes.IndexByte(text, '\n'); end >= 0 {
		firstLine = text[:end+1]
	}
	if len(firstLine) > maxRecordBytes {
		return nil, len(firstLine), fmt.Errorf("the line has more than %d bytes", maxRecordBytes)
	}
	if !bytes.Contains(firstLine, []byte(`"`)) {
		return strings.Split(string(firstLine), string(delimiter)), len(firstLine), nil
	}
	newReader := func(data []byte, isLazy bool) *csv.Reader {
		reader := csv.NewReader(bytes.NewReader(data))
		reader.Comma, reader.LazyQuotes, reader.TrimLeadingSpace = delimiter, isLazy, delimiter != '\t'
		return reader
	}
	reader := newReader(text[:min(len(text), maxRecordBytes)], false)
	if cells, err = reader.Read(); err == nil && reader.InputOffset() < maxRecordBytes {
		return cells, int(reader.InputOffset()), nil
	}
	// People leave quotes in unquoted cells, as in 40" or ="007", and spaces after a closing quote.
	if errors.Is(err, csv.ErrQuote) {
		trimmed := paddedQuotePatterns[delimiter].ReplaceAll(firstLine, []byte(`"$1`))
		cells, err = newReader(trimmed, false).Read()
	}
	if errors.Is(err, csv.ErrBareQuote) {
		cells, err = newReader(firstLine, true).Read()
	}
	if err != nil || len(cells) > 0 && strings.Contains(strings.TrimSuffix(cells[len(cells)-1], "\n"), "\n") {
		return nil, len(firstLine), errors.New(`a quoted cell is not closed, or has a " that is not doubled`)
	}
	return cells, len(firstLine), nil
}

var paddedQuotePatterns = func() map[rune]*regexp.Regexp {
	patterns := map[rune]*regexp.Regexp{}
	for _, delimiter := range delimiters {
		patterns[delimiter] = regexp.MustCompile(`" +(` + regexp.QuoteMeta(string(delimiter)) + `|\n|$)`)
	}
	return patterns
}()

// normalizeName makes "Event Time", "event-time" and "eventTime" equal.
func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

// readTable returns the header and the records below it. The delimiter and the header are those with
// which a record names the container column and the most other expected columns.
func readTable(text []byte, columnNames map[Field]string) (header record, rows []record, err error) {
	if length := len(separatorLinePattern.Find(text)); length > 0 {
		text = text[length-1:] // The line end stays, so that line numbers are the file's.
	}
	var bestDelimiter rune
	bestScore := 0
	for _, delimiter := range delimiters {
		for _, candidate := range readRecords(text, delimiter, maxHeaderSearchCount) {
			if score := scoreHeader(candidate.cells, columnNames); score > bestScore {
				header, bestDelimiter, bestScore = candidate, delimiter, score
			}
		}
	}
	if bestScore == 0 {
		firstLine, _, _ := bytes.Cut(bytes.TrimSpace(text), []byte("\n"))
		if len(firstLine) == 0 {
			return header, nil, errors.New("the file is empty")
		}
		return header, nil, fmt.Errorf("no header has a column named %q, and the first line is %.200q; name the column with --column container=NAME",
			columnNames[FieldContainer], firstLine)
	}
	rows = readRecords(text, bestDelimiter, len(text))
	if err := checkSingleTable(header, rows, columnNames[FieldContainer]); err != nil {
		return header, nil, err
	}
	containerIndex := findColumns(header.cells, columnNames[FieldContainer])[0]
	rows = slices.DeleteFunc(rows, func(row record) bool {
		// A header can repeat, as in joined files and printed reports.
		return row.line <= header.line || isSameHeader(row.cells, header.cells)
	})
	for index := range rows {
		if rows[index].err == nil {
			rows[index].err = checkEnclosedRows(rows[index], bestDelimiter, len(header.cells), containerIndex)
		}
	}
	return header, rows, nil
}

func isSameHeader(left, right []string) bool {
	return slices.EqualFunc(left, right, func(left, right string) bool {
		return left == right || normalizeName(left) == normalizeName(right)
	})
}

// hasContainerNumber reports whether the cell at index is a valid container number.
func hasContainerNumber(cells []string, index int) bool {
	if index >= len(cells) {
		return false
	}
	_, err := custody.ParseNumber(cells[index])
	return err == nil
}

// checkSingleTable fails if records has another table with other columns than header. Above header, its
// rows would be skipped as a title; below, its private cells could be read as shared fields.
func checkSingleTable(header record, records []record, containerName string) error {
	for index := 1; index < len(records); index++ {
		candidate := records[index-1]
		if candidate.line >= header.line && isSameHeader(candidate.cells, header.cells) {
			continue
		}
		for _, columnIndex := range findColumns(candidate.cells, containerName) {
			if hasContainerNumber(records[index].cells, columnIndex) {
				return fmt.Errorf("lines %d and %d are headers of tables with different columns; put each table in its own file",
					min(candidate.line, header.line), max(candidate.line, header.line))
			}
		}
	}
	return nil
}

// checkEnclosedRows fails if a quoted cell of row contains a line that is a row itself. Two stray quotes,
// such as ditto marks, are valid CSV, and would make the rows between them part of one cell.
func checkEnclosedRows(row record, delimiter rune, columnCount, containerIndex int) error {
	for offset, line := range row.continuationLines {
		if cells := strings.Split(line, string(delimiter)); len(cells) == columnCount && hasContainerNumber(cells, containerIndex) {
			return fmt.Errorf(`a cell starts with " and ends on line %d, but line %d looks like another row, so none of these lines is imported; remove the quotes`,
				row.line+len(row.continuationLines), row.line+1+offset)
		}
	}
	return nil
}

// scoreHeader is 0 if cells lack the container column. Expected columns count above all others.
func scoreHeader(cells []string, columnNames map[Field]string) int {
	score := len(cells)
	for field, name := range columnNames {
		if findColumns(cells, name) != nil {
			score += maxRecordBytes
		} else if field == FieldContainer {
			return 0
		}
	}
	return score
}

// findColumns returns the indexes of the cells that spell name.
func findColumns(cells []string, name string) (indexes []int) {
	name = normalizeName(name)
	for index, cell := range cells {
		if name != "" && normalizeName(cell) == name {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
