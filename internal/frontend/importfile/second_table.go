package importfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

var (
	// markingWordPattern matches more letters than a container number has in a row, or lower-case ones.
	markingWordPattern = regexp.MustCompile(`\pL{5}|\p{Ll}{3}`)
	// wordPattern matches a capitalised word, or text without a digit between spaces or underscores.
	wordPattern = regexp.MustCompile(`\p{Lu}\p{Ll}{2}|(^|[\s_])[^\s\d]*\pL[^\s\d]*($|[\s_])`)
	// placeholderPattern matches a normalised cell that stands for a missing value.
	placeholderPattern = regexp.MustCompile(`^(tb[acdn]|n[an]|unknown|none|null|pending|missing|x+)$`)
	// fillerPattern matches an empty cell, an underline or a spreadsheet's error value.
	fillerPattern    = regexp.MustCompile(`^([-=_*.?]*|#[A-Z/0]+[!?]?)$`)
	locodePattern    = regexp.MustCompile(`^[A-Z]{2}[A-Z2-9]{3}$`)
	letterRunPattern = regexp.MustCompile(`\pL+`)
	digitRunPattern  = regexp.MustCompile(`\d+`)
)

// checkSingleTable fails if a record other than the header and its repetitions names a container column.
func (t *table) checkSingleTable(containerNames []string) error {
	containerNames = slices.Concat(containerNames, []string{fieldContainer}, headerSynonyms[fieldContainer])
	for index := 0; index+1 < len(t.rows); index++ {
		candidate, next := t.rows[index], t.rows[index+1]
		if isSameHeader(candidate.cells, t.header.cells) || isSameHeader(next.cells, t.header.cells) {
			continue
		}
		isContainerColumn := func(column int) bool {
			return hasNumberShape(next.getCell(column)) || (column == t.containerIndex && candidate.line > t.header.line)
		}
		if slices.ContainsFunc(findColumns(candidate.cells, containerNames...), isContainerColumn) &&
			!slices.ContainsFunc(candidate.cells, hasNumberShape) {
			return fmt.Errorf("lines %d and %d are headers of tables with different columns; "+
				"put each table in its own file",
				min(candidate.line, t.header.line), max(candidate.line, t.header.line))
		}
	}
	return nil
}

// valueFormat is a column's index and a result of getFormat.
type valueFormat struct {
	column int
	format string
}

// getFormat returns one text for all codes such as S1 and AB77, and one for all numbers. A cell with a word
// is its own format.
func getFormat(cell string) string {
	if wordPattern.MatchString(cell) {
		return cell
	}
	return digitRunPattern.ReplaceAllString(letterRunPattern.ReplaceAllString(cell, "A"), "0")
}

// rejectRowsBelowPossibleHeaders sets the error of each row that can belong to another table, whose private cells
// would be read as shared fields. A row without a container is a possible header until the table's header is repeated.
func (p *csvParser) rejectRowsBelowPossibleHeaders() {
	isCandidate, formats := make([]bool, len(p.rows)), map[valueFormat]bool{}
	for index, row := range p.rows {
		if isCandidate[index] = p.lacksContainer(row); isCandidate[index] {
			for column, cell := range row.cells {
				formats[valueFormat{column, getFormat(cell)}] = false
			}
		}
	}
	if len(formats) == 0 {
		return
	}
	for index, row := range p.rows {
		for column, cell := range row.cells {
			key := valueFormat{column, getFormat(cell)}
			if _, isNeeded := formats[key]; isNeeded && !isCandidate[index] {
				formats[key] = true
			}
		}
	}
	// headerLines maps a column to the line of the latest possible header that names it.
	headerLines := map[int]int{}
	for index, row := range p.rows {
		if row.followsHeader {
			clear(headerLines)
		}
		if isCandidate[index] {
			for _, column := range p.listNamedColumns(row, formats) {
				headerLines[column] = row.line
			}
		} else if line := p.findHeaderLine(row, headerLines); line != 0 {
			p.rows[index].err = cmp.Or(row.err, fmt.Errorf("line %d may be the header of another table; if it is, "+
				"put that table in its own file, and otherwise correct or remove line %[1]d", line))
		}
	}
}

// lacksContainer reports whether row has no container, not even a mistyped one or a placeholder, and is no total.
func (p *csvParser) lacksContainer(row record) bool {
	container := row.getCell(p.containerIndex)
	isMarking := hasDigit(container) && (!markingWordPattern.MatchString(container) ||
		(codePattern.MatchString(container) && (p.request.AsMarked || container == strings.ToUpper(container))))
	return !isMarking && !hasNumberShape(container) && !placeholderPattern.MatchString(normalizeName(container)) &&
		!isFooterLabel(container)
}

// listNamedColumns returns the columns in which row, which lacks a container, has a cell that can be a column's name.
// formats is true for the values of the rows with a container. A row with a value that only a move has names nothing.
func (p *csvParser) listNamedColumns(row record, formats map[valueFormat]bool) (named []int) {
	isValue := func(column int) bool {
		cell := row.getCell(column)
		return cell != "" && formats[valueFormat{column, getFormat(cell)}]
	}
	for _, field := range []string{fieldTo, fieldEventType, fieldEventTime, fieldLocation} {
		if p.hasField(field) && isValue(p.fieldIndexes[field]) {
			return nil
		}
	}
	eventTime, _ := parseEventTime(p.times, p.getCell(row.cells, fieldEventTime))
	if eventTime != "" || eventTypes[normalizeName(p.getCell(row.cells, fieldEventType))] != "" {
		return nil
	}
	container := row.getCell(p.containerIndex)
	for column, cell := range row.cells {
		isLocation := p.hasField(fieldLocation) && column == p.fieldIndexes[fieldLocation] && locodePattern.MatchString(cell)
		if column != p.containerIndex && (cell == container || isLocation || isValue(column) ||
			!strings.ContainsFunc(cell, unicode.IsLetter)) {
			continue
		}
		if !fillerPattern.MatchString(cell) {
			named = append(named, column)
		}
	}
	if slices.Equal(named, []int{p.containerIndex}) {
		return nil // It is a title.
	}
	return named
}

// findHeaderLine returns the line of a possible header that names a shared value of row, or all of its values, or else
// 0. An event type shows its column's meaning under any name, such as that of the group line "Vessel,ANNA".
func (p *csvParser) findHeaderLine(row record, headerLines map[int]int) int {
	for _, field := range allFields {
		if field != fieldContainer && field != fieldEventType && p.getCell(row.cells, field) != "" {
			if line := headerLines[p.fieldIndexes[field]]; line != 0 {
				return line
			}
		}
	}
	for column, cell := range row.cells {
		if cell != "" && headerLines[column] == 0 {
			return 0
		}
	}
	if countValues(row.cells) < 2 {
		return 0
	}
	return headerLines[p.containerIndex]
}
