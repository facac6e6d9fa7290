package importfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A row that is no move can be the header of a second table, whose private cells would be read as shared fields. The
// rows below it are INVALID if it names a shared column of free text, every column in use, or the container column.

var (
	// markingWordPattern matches more letters than a container number has in a row, or lower-case ones.
	markingWordPattern = regexp.MustCompile(`\pL{5}|\p{Ll}{3}`)
	// serialPattern matches more digits than a year or a size has.
	serialPattern     = regexp.MustCompile(`(\d\D*){5}`)
	sealNumberPattern = regexp.MustCompile(`\d{5}`)
	// truncatedNumberPattern matches the start of a container number.
	truncatedNumberPattern = regexp.MustCompile(`^[A-Z]{3}U[ -]?\d+$`)
	// mistypedNumberPattern also matches labels such as "ISO6346".
	mistypedNumberPattern = regexp.MustCompile(`^(?i:[A-Z]{3}([A-Z]|[UJZ][ -])?)(\d\D*){4}`)
	// ownerCodePattern matches an owner code with its equipment category.
	ownerCodePattern = regexp.MustCompile(`^(?i)[A-Z]{3}[UJZ]`)
	// dateLabelPattern matches text with a year, or a date with two separators.
	dateLabelPattern = regexp.MustCompile(`(^|\D)20\d\d($|\D)|^\d\d?[-./ ](\d\d?|\pL{3})[-./ ]\d\d$`)
	letterPattern    = regexp.MustCompile(`\pL`)
	// wordPattern matches a capitalised word, or text without a digit between spaces or underscores.
	wordPattern = regexp.MustCompile(`\p{Lu}\p{Ll}{2}|(^|[\s_])[^\s\d]*\pL[^\s\d]*($|[\s_])`)
	// placeholderPattern matches a normalised cell that stands for a missing value.
	placeholderPattern = regexp.MustCompile(`^(tb[acdn]|n[an]|unknown|none|null|pending|missing|x+|void|follows|` +
		`illegible|unreadable|no(read|tread|number|seal)|bad|invalid)$`)
	// tableTitlePattern matches a normalised placeholder or serial number that can also be the title of a table.
	tableTitlePattern = regexp.MustCompile(`^(pending|missing|void|unknown|invalid|bad|20\d\d[01]\d([0-3]\d)?)$`)
	// fillerPattern matches an empty cell, an underline or a spreadsheet's error value.
	fillerPattern = regexp.MustCompile(`^([-=_*.?]*|#[A-Z/0]+[!?]|#N/A)$`)
	locodePattern = regexp.MustCompile(`^[A-Z]{2}[A-Z2-9]{3}$`)
	// containerWordPattern matches a normalised word for a container.
	containerWordPattern = regexp.MustCompile(
		`^(container|cntr|cont|ctr|equipment|eqpt|unit|box|tank|reefer)(no|nr|nbr|number|id)?$`)

	// freeTextFields accept any text, so no value shows that it belongs to another column.
	freeTextFields = []string{fieldSeal, fieldRemark, fieldOutsideParty, fieldVessel, fieldVoyage, fieldFacility}
)

// checkSingleTable fails if a record other than the header and its repetitions names a container column.
func (t *table) checkSingleTable(containerNames []string) error {
	containerNames = slices.Concat(containerNames, []string{fieldContainer}, headerSynonyms[fieldContainer])
	for index := 0; index+1 < len(t.rows); index++ {
		candidate, next := t.rows[index], t.rows[index+1]
		if t.isHeader(candidate.cells) || t.isHeader(next.cells) {
			continue
		}
		isContainerColumn := func(column int) bool {
			return hasNumberShape(next.getCell(column)) ||
				(column == t.containerIndex && candidate.line > t.header.line && !isContainerCount(candidate))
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

// isContainerCount reports whether row has only a label and a quantity, such as the footer "Container,2".
func isContainerCount(row record) bool {
	return countValues(row.cells) == 2 && slices.ContainsFunc(row.cells, quantityPattern.MatchString)
}

// columnValue is a cell's text in the column with an index.
type columnValue struct {
	column int
	text   string
}

// headerSearch compares the rows that are no moves with the moves, from the last row to the first.
type headerSearch struct {
	*csvParser
	// fields maps the index of each shared column to its field.
	fields map[int]string
	// isMoveValue has the cells of the rows that are no moves, and is true for those that a move has too.
	isMoveValue map[columnValue]bool
	// usedColumns has the columns that a move fills, from the present row down to the next header.
	usedColumns map[int]bool
}

// rejectRowsBelowPossibleHeaders sets the error of each row that can belong to another table. That table ends where the
// file's header is repeated.
func (p *csvParser) rejectRowsBelowPossibleHeaders() {
	search := headerSearch{p, map[int]string{}, map[columnValue]bool{}, map[int]bool{}}
	for field, column := range p.fieldIndexes {
		search.fields[column] = field
	}
	isMove := make([]bool, len(p.rows))
	for index, row := range p.rows {
		row = row.ignoreQuoteError()
		if isMove[index] = search.isMove(row); !isMove[index] {
			for column, cell := range row.cells {
				search.isMoveValue[columnValue{column, cell}] = false
			}
		}
	}
	if len(search.isMoveValue) == 0 {
		return
	}
	for _, row := range p.rows {
		search.markMoveValues(row)
	}
	end := len(p.rows)
	for index, row := range slices.Backward(p.rows) {
		row = row.ignoreQuoteError()
		// The values of the moves are known now, and can show that row is one too.
		isMove[index] = isMove[index] || search.isMove(row)
		isHeader := !isMove[index] && len(search.usedColumns) > 0 && search.mayBeHeader(row)
		if isHeader {
			err := fmt.Errorf("line %d may be the header of another table; if it is, put that table in its own file, "+
				"and otherwise correct or remove line %[1]d, or repeat the file's header below it", row.line)
			for below := index + 1; below < end; below++ {
				p.rows[below].err = cmp.Or(p.rows[below].err, err)
			}
		}
		for column, cell := range row.cells {
			if isMove[index] && cell != "" {
				search.usedColumns[column] = true
			}
		}
		if isHeader || row.followsHeader {
			end, search.usedColumns = index, map[int]bool{}
		}
	}
}

func (s *headerSearch) markMoveValues(row record) {
	if !hasNumberShape(row.getCell(s.containerIndex)) {
		return
	}
	for column, cell := range row.cells {
		if _, isNeeded := s.isMoveValue[columnValue{column, cell}]; isNeeded {
			s.isMoveValue[columnValue{column, cell}] = true
		}
	}
}

// isMove reports whether row has a container, if only a mistyped one or a placeholder, or else a valid event time. A
// placeholder, a number or a time can also be a column's name, so one alone does not count beside other names.
func (s *headerSearch) isMove(row record) bool {
	container := row.getCell(s.containerIndex)
	if hasNumberShape(container) {
		return true
	}
	isCode := !markingWordPattern.MatchString(container) ||
		(codePattern.MatchString(container) && (s.request.AsMarked || container == strings.ToUpper(container)))
	isSerial := isCode && serialPattern.MatchString(container) && !dateLabelPattern.MatchString(container)
	name := normalizeName(container)
	isTitle := tableTitlePattern.MatchString(name)
	if (truncatedNumberPattern.MatchString(container) && !s.repeatsSharedName(row)) ||
		(isSerial && mistypedNumberPattern.MatchString(container)) ||
		(isCode && s.request.AsMarked && hasDigit(container)) {
		return true
	}
	eventTime, _ := parseEventTime(s.times, s.getCell(row.cells, fieldEventTime))
	eventType := normalizeName(s.getCell(row.cells, fieldEventType))
	cells := s.classifySharedCells(row, eventTime != "")
	isMistyped := mistypedNumberPattern.MatchString(container) && !dateLabelPattern.MatchString(container) &&
		(ownerCodePattern.MatchString(container) || !cells.hasNameWithoutSerial)
	switch {
	case isTitle && cells.hasRestrictedName:
		return !cells.hasFreeTextName && (eventTime != "" || cells.hasValue)
	case isTitle:
		return !cells.hasFreeTextName || eventTime != "" || cells.hasValue || cells.hasRestrictedCell
	case isSerial || placeholderPattern.MatchString(name):
		return eventTime != "" || cells.hasValue || !cells.hasRestrictedName || !cells.hasNameWithoutDigit
	case isMistyped && cells.hasValue && !cells.hasRestrictedName:
		return true
	case eventTime == "" || eventType != "":
		return eventTime != "" && eventTypes[eventType] != ""
	case containerWordPattern.MatchString(name):
		return cells.hasValue && !cells.hasRestrictedName
	}
	isDateAmongNames := strings.Contains(eventTime, "T00:00:00") &&
		(cells.hasNameWithoutDigit || (!isBlank(container) && !isMistyped))
	return cells.hasValue || (!cells.hasRestrictedName && !isDateAmongNames)
}

// sharedCells describes a row's cells in the shared columns, except its container and a valid event time. A restricted
// column is one that does not accept free text.
type sharedCells struct {
	// hasValue reports a serial number, or a cell that a move has too.
	hasValue                             bool
	hasRestrictedCell, hasRestrictedName bool
	// These concern only free text.
	hasFreeTextName, hasNameWithoutDigit, hasNameWithoutSerial bool
}

func (s *headerSearch) classifySharedCells(row record, hasEventTime bool) (cells sharedCells) {
	for column, field := range s.fields {
		cell := row.getCell(column)
		if field == fieldContainer || isBlank(cell) || (field == fieldEventTime && hasEventTime) {
			continue
		}
		isMoveValue := s.isMoveValue[columnValue{column, cell}]
		cells.hasValue = cells.hasValue || isMoveValue || sealNumberPattern.MatchString(cell)
		isName := !isMoveValue && s.isName(row, column)
		if !slices.Contains(freeTextFields, field) {
			cells.hasRestrictedCell, cells.hasRestrictedName = true, cells.hasRestrictedName || isName
		} else if isName {
			cells.hasFreeTextName, cells.hasNameWithoutDigit = true, cells.hasNameWithoutDigit || !hasDigit(cell)
			cells.hasNameWithoutSerial = cells.hasNameWithoutSerial || !sealNumberPattern.MatchString(cell)
		}
	}
	return cells
}

// repeatsSharedName reports whether row has the header's name in a shared column.
func (p *csvParser) repeatsSharedName(row record) bool {
	for _, column := range p.fieldIndexes {
		if name := normalizeName(row.getCell(column)); name != "" && name == normalizeName(p.header.getCell(column)) {
			return true
		}
	}
	return false
}

// mayBeHeader reports whether row, which is no move, can be the header of the rows below it.
func (s *headerSearch) mayBeHeader(row record) bool {
	container := row.getCell(s.containerIndex)
	if isFooterRow(row, s.containerIndex) {
		return false
	}
	namesEveryColumn := countValues(row.cells) > 1 && !isLabelledValues(row) && !totalLabelPattern.MatchString(container)
	var hasSharedName, hasSharedColumn bool
	for column := range s.usedColumns {
		field, cell, isName := s.fields[column], row.getCell(column), s.isName(row, column)
		isFreeText := slices.Contains(freeTextFields, field)
		switch {
		case isFreeText && isName:
			return true
		case isFreeText:
			// Among other names, a code such as 2026 or Q1 is a name too, but a serial number is not.
			namesEveryColumn = namesEveryColumn && !isBlank(cell) && !sealNumberPattern.MatchString(cell)
		case column != s.containerIndex && column < len(s.header.cells) && s.header.cells[column] != "":
			namesEveryColumn = namesEveryColumn && (isName || (field == "" && s.isCodedName(row, column)))
		}
		hasSharedName = hasSharedName || (field != "" && isName)
		hasSharedColumn = hasSharedColumn || (field != "" && field != fieldContainer)
	}
	namesContainer := containerWordPattern.MatchString(normalizeName(container)) && countValues(row.cells) > 1 &&
		!isContainerCount(row)
	return (namesEveryColumn && hasSharedName) || (namesContainer && hasSharedColumn)
}

// isName reports whether the cell of row in column has a word, and is not known to be a value of that column.
func (s *headerSearch) isName(row record, column int) bool {
	cell, field := row.getCell(column), s.fields[column]
	switch name := normalizeName(cell); {
	case isBlank(cell) || !wordPattern.MatchString(cell):
		return false
	case slices.Contains(freeTextFields, field):
		return true
	case field == fieldEventType:
		return eventTypes[name] == ""
	case field == fieldLoad:
		return loadStatuses[name] == ""
	case field == fieldLocation:
		return !locodePattern.MatchString(cell)
	}
	return !s.isMoveValue[columnValue{column, cell}]
}

// isCodedName reports whether the cell of row in a private column can be a name such as Q1. One without a letter, or
// one that a move has too, counts only if row repeats a name of the header.
func (s *headerSearch) isCodedName(row record, column int) bool {
	cell := row.getCell(column)
	return !isBlank(cell) && !sealNumberPattern.MatchString(cell) &&
		(s.repeatsSharedName(row) || (letterPattern.MatchString(cell) && !s.isMoveValue[columnValue{column, cell}]))
}

// isBlank reports whether cell is empty, or has only a filler, a placeholder or a page number.
func isBlank(cell string) bool {
	return fillerPattern.MatchString(cell) || placeholderPattern.MatchString(normalizeName(cell)) ||
		pageLabelPattern.MatchString(cell)
}

// isLabelledValues reports whether row has only pairs of a label and its value, such as "Voyage:,412".
func isLabelledValues(row record) bool {
	for index, cell := range slices.DeleteFunc(slices.Clone(row.cells), func(cell string) bool { return cell == "" }) {
		if strings.HasSuffix(cell, ":") != (index%2 == 0) {
			return false
		}
	}
	return true
}
