package importfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

const (
	// maxHeaderSearchCount is the number of records in which the header must occur.
	maxHeaderSearchCount = 50
	// maxRecordBytes bounds one record, and thereby what an unclosed quote costs to detect.
	maxRecordBytes = 256 << 10
	// maxColumnCount is that of a spreadsheet.
	maxColumnCount = 16384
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
	// unquotedCells, if the line has a misplaced quote, holds its cells as they are without any quotes.
	unquotedCells []string
	// continuationLines holds the text after the first line, if a quoted cell has line breaks.
	continuationLines []string
	kind              rowKind
	// followsEmptyRow means that the previous record has no value.
	followsEmptyRow bool
}

// getCell returns "" if the record has no cell at index.
func (r record) getCell(index int) string {
	if index >= len(r.cells) {
		return ""
	}
	return r.cells[index]
}

// readRecords splits text into at most maxCount records that are not blank. After a syntax error it
// resumes on the next line, so that an unclosed quote costs one row.
func readRecords(text []byte, delimiter rune, maxCount int) []record {
	var records []record
	followsEmptyRow := false
	for line := 1; len(text) > 0 && len(records) < maxCount; {
		cells, length, err := readRecord(text, delimiter)
		for index, cell := range cells {
			cells[index] = strings.TrimFunc(cell, isPadding)
		}
		hasValue := err != nil || slices.ContainsFunc(cells, func(cell string) bool { return cell != "" })
		if hasValue {
			parsed := record{line: line, cells: cells, err: err, followsEmptyRow: followsEmptyRow}
			recordText := bytes.TrimSuffix(text[:length], []byte("\n"))
			if _, continuation, isMultiline := bytes.Cut(recordText, []byte("\n")); isMultiline {
				parsed.continuationLines = strings.Split(string(continuation), "\n")
			}
			if err != nil && length <= maxRecordBytes {
				for cell := range strings.SplitSeq(strings.ReplaceAll(string(recordText), `"`, ""), string(delimiter)) {
					parsed.unquotedCells = append(parsed.unquotedCells, strings.TrimFunc(cell, isPadding))
				}
			}
			records = append(records, parsed)
		}
		followsEmptyRow = !hasValue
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
		paddedQuote := regexp.MustCompile(`" +([` + string(delimiter) + `\n]|$)`)
		trimmed := paddedQuote.ReplaceAll(firstLine, []byte(`"$1`))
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

// normalizeName makes "Event Time", "event-time" and "eventTime" equal.
func normalizeName(name string) string {
	return strings.Map(func(character rune) rune {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			return unicode.ToLower(character)
		}
		return -1
	}, name)
}

// table is the header of a CSV file and the records below it.
type table struct {
	header    record
	delimiter rune
	// headerNames holds the normalized cells of header.
	headerNames []string
	// namedColumnCount omits the empty cells at the end of header.
	namedColumnCount int
	rows             []record
	containerIndex   int
	// hasSynonym reports that the container column was found by one of its synonyms.
	hasSynonym bool
	// ignoredLines are those of the totals, page numbers and declared rows that selectRows has removed.
	ignoredLines []int
}

// findHeader returns the record and the delimiter with which a record has one of containerNames, and the most other
// columnNames. A record below a header's data cannot replace that header. delimiter is 0 if there is none.
func findHeader(text []byte, containerNames []string, columnNames map[string]string) (header record, delimiter rune) {
	bestScore := 0
	for _, tried := range delimiters {
		hasCandidate := false
		for _, candidate := range readRecords(text, tried, maxHeaderSearchCount) {
			isData := candidate.hasContainerNumber()
			if isData && hasCandidate {
				break
			}
			if findColumns(candidate.cells, containerNames...) == nil {
				continue
			}
			hasCandidate = !isData
			if score := scoreHeader(candidate.cells, columnNames); score > bestScore {
				header, delimiter = candidate, tried
				bestScore = score
			}
		}
	}
	return header, delimiter
}

// readTable finds the table in text. columnNames maps fields to the normalised headers that are expected for them.
func readTable(text []byte, columnNames map[string]string) (*table, error) {
	if length := len(separatorLinePattern.Find(text)); length > 0 {
		text = text[length-1:] // The line end stays, so that line numbers are the file's.
	}
	containerNames := []string{columnNames[fieldContainer]}
	if containerNames[0] == fieldContainer {
		containerNames = append(containerNames, headerSynonyms[fieldContainer]...)
	}
	header, delimiter := findHeader(text, containerNames, columnNames)
	if delimiter == 0 {
		firstLine, _, _ := bytes.Cut(bytes.TrimSpace(text), []byte("\n"))
		return nil, fmt.Errorf("no header has a column named %q, and the first line is %.200q; "+
			"name the column with --column container=NAME", containerNames[0], firstLine)
	}
	if len(header.cells) > maxColumnCount {
		return nil, fmt.Errorf("line %d has %d columns, limit %d", header.line, len(header.cells), maxColumnCount)
	}
	found := &table{header: header, delimiter: delimiter, rows: readRecords(text, delimiter, len(text))}
	for index, cell := range header.cells {
		if found.headerNames = append(found.headerNames, normalizeName(cell)); cell != "" {
			found.namedColumnCount = index + 1
		}
	}
	indexes := findColumns(header.cells, containerNames[0])
	if indexes == nil {
		indexes = findColumns(header.cells, containerNames...)
		found.hasSynonym = true
	}
	found.containerIndex = indexes[0]
	return found, checkSingleColumn(header, fieldContainer, indexes)
}

// checkSingleColumn fails if indexes, the columns that could fill field, are more than one.
func checkSingleColumn(header record, field string, indexes []int) error {
	if len(indexes) <= 1 {
		return nil
	}
	return fmt.Errorf("line %d: columns %d (%.40q) and %d (%.40q) are both named like the field %s; "+
		"rename one, or choose one with --column %[6]s=HEADER",
		header.line, indexes[0]+1, header.cells[indexes[0]], indexes[1]+1, header.cells[indexes[1]], field)
}

// isHeader reports whether cells repeat the header. It ignores the empty cells that only one of the two has at its end.
func (t *table) isHeader(cells []string) bool {
	count := min(len(cells), len(t.headerNames))
	isSameName := func(cell, name string) bool { return normalizeName(cell) == name }
	return count > 0 && slices.EqualFunc(cells[:count], t.headerNames[:count], isSameName) &&
		strings.Join(cells[count:], "") == "" && count >= t.namedColumnCount
}

// sentencePartPattern matches the text after a comma in a sentence, but not a ditto mark.
var sentencePartPattern = regexp.MustCompile(`^ +[^" ]`)

// checkEnclosedRows fails if a quoted cell of row contains a line that is a row itself. Two stray quotes,
// such as ditto marks, are valid CSV, and would make the rows between them part of one cell.
func (t *table) checkEnclosedRows(row record) error {
	for offset, line := range row.continuationLines {
		cells := strings.Split(line, string(t.delimiter))
		// A row can omit empty cells at its end, or have further ones. A sentence has a space after each delimiter.
		isSentence := len(cells) != len(t.header.cells) && strings.TrimFunc(cells[0], isPadding) != `"` &&
			!slices.ContainsFunc(cells[1:], func(cell string) bool { return !sentencePartPattern.MatchString(cell) })
		if !isSentence && len(cells) >= max(t.containerIndex+1, min(len(t.header.cells), 2)) &&
			hasNumberShape(unquoteCode(strings.TrimFunc(cells[t.containerIndex], isPadding))) {
			return fmt.Errorf(`a cell starts with " and ends on line %d, but line %d looks like another row, `+
				`so none of these lines is imported; remove the quotes`,
				row.line+len(row.continuationLines), row.line+1+offset)
		}
	}
	return nil
}

// scoreHeader counts the expected columns above all others.
func scoreHeader(cells []string, columnNames map[string]string) int {
	score := len(cells)
	for field, name := range columnNames {
		if field != fieldContainer && findColumns(cells, name) != nil {
			score += maxRecordBytes
		}
	}
	return score
}

// findColumns returns the indexes of the cells that spell one of names, which are normalised.
func findColumns(cells []string, names ...string) (indexes []int) {
	for index, cell := range cells {
		if name := normalizeName(cell); name != "" && slices.Contains(names, name) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
