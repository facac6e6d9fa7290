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
	fillerPattern = regexp.MustCompile(`^([-=_*.?]*|#[A-Z/0]+[!?]?)$`)
	locodePattern = regexp.MustCompile(`^[A-Z]{2}[A-Z2-9]{3}$`)
	// containerWordPattern matches a normalised word for a container.
	containerWordPattern = regexp.MustCompile(`^(container|cntr|cont|ctr|equipment|unit|box|tank)(no|nr|nbr|number|id)?$`)
	// unitOrSerialPattern matches a unit in brackets, or a code with a serial number.
	unitOrSerialPattern  = regexp.MustCompile(`^[(\[].*[)\]]$|\d{5}`)
	bracketedNamePattern = regexp.MustCompile(`^[(\[]\p{Lu}\p{Ll}{2}.*[)\]]$`)
	capitalizedPattern   = regexp.MustCompile(`^\p{Lu}\p{Ll}`)
	letterRunPattern     = regexp.MustCompile(`\pL+`)
	digitRunPattern      = regexp.MustCompile(`\d+`)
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

// valueFormat is a column's index and a result of getFormat or getCharacterClass.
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

// getCharacterClass returns "text", "code" or "number".
func getCharacterClass(cell string) string {
	switch {
	case !hasDigit(cell):
		return "text"
	case strings.ContainsFunc(cell, unicode.IsLetter):
		return "code"
	}
	return "number"
}

// headerSearch compares the rows without a container with the others, from the last row to the first.
type headerSearch struct {
	*csvParser
	// formats has the formats of the rows without a container, and is true for those that another row has too.
	formats map[valueFormat]bool
	// firstLines has the first line in which a row with a container has a character class in a column.
	firstLines map[valueFormat]int
	// classesBelow has the character classes of each column, from the present row down to the next header.
	classesBelow map[int][]string
}

// rejectRowsBelowPossibleHeaders sets the error of each row that can belong to another table, whose private cells
// would be read as shared fields. That table ends where the file's header is repeated.
func (p *csvParser) rejectRowsBelowPossibleHeaders() {
	search := headerSearch{p, map[valueFormat]bool{}, map[valueFormat]int{}, map[int][]string{}}
	isCandidate := make([]bool, len(p.rows))
	for index, row := range p.rows {
		if isCandidate[index] = p.lacksContainer(row); isCandidate[index] {
			for column, cell := range row.cells {
				search.formats[valueFormat{column, getFormat(cell)}] = false
			}
		}
	}
	if len(search.formats) == 0 {
		return
	}
	for index, row := range p.rows {
		if !isCandidate[index] {
			search.addFormats(row)
		}
	}
	var rowsBelow []*record
	for index, row := range slices.Backward(p.rows) {
		isHeader := isCandidate[index] && len(rowsBelow) > 0 && search.mayBeHeader(row, !isCandidate[index+1])
		if isHeader {
			err := fmt.Errorf("line %d may be the header of another table; if it is, "+
				"put that table in its own file, and otherwise correct or remove line %[1]d", row.line)
			for _, below := range rowsBelow {
				below.err = cmp.Or(below.err, err)
			}
		} else if !isCandidate[index] {
			rowsBelow = append(rowsBelow, &p.rows[index])
			search.addClassesBelow(row)
		}
		if isHeader || row.followsHeader {
			rowsBelow, search.classesBelow = nil, map[int][]string{}
		}
	}
}

func (s *headerSearch) addFormats(row record) {
	for column, cell := range row.cells {
		if cell == "" {
			continue
		}
		format, class := valueFormat{column, getFormat(cell)}, valueFormat{column, getCharacterClass(cell)}
		if _, isNeeded := s.formats[format]; isNeeded {
			s.formats[format] = true
		}
		s.firstLines[class] = cmp.Or(s.firstLines[class], row.line)
	}
}

func (s *headerSearch) addClassesBelow(row record) {
	for column, cell := range row.cells {
		if class := getCharacterClass(cell); cell != "" && !slices.Contains(s.classesBelow[column], class) {
			s.classesBelow[column] = append(s.classesBelow[column], class)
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

// mayBeHeader reports whether row, which lacks a container, can be the header of the rows below it.
// precedesContainer means that the next row has a container.
func (s *headerSearch) mayBeHeader(row record, precedesContainer bool) bool {
	eventTime, _ := parseEventTime(s.times, s.getCell(row.cells, fieldEventTime))
	if eventTime != "" {
		return false
	}
	row = s.removeNameBrackets(row)
	container := row.getCell(s.containerIndex)
	filledCount, nameCount, missingCount := 0, 0, 0
	for column := range s.classesBelow {
		switch {
		case column == s.containerIndex:
		case row.getCell(column) != "":
			filledCount++
			if s.isName(row, column) {
				nameCount++
			}
		case column >= len(s.header.cells) || s.header.cells[column] != "":
			missingCount++
		}
	}
	// A header has a cell above each column that its rows use and that the file's header names. A group line or a row
	// of units has fewer.
	isComplete := missingCount == 0
	hasOnlyNames := isComplete && nameCount == filledCount && nameCount > 0
	// An event type shows its column's meaning under any name, such as that of the group line "Vessel,ANNA".
	hasSharedColumn := func(isMatch func(column int) bool) bool {
		return slices.ContainsFunc(allFields, func(field string) bool {
			return field != fieldContainer && field != fieldEventType && s.hasField(field) &&
				s.classesBelow[s.fieldIndexes[field]] != nil && isMatch(s.fieldIndexes[field])
		})
	}
	isName := func(column int) bool { return s.isName(row, column) }
	hasNewClass := func(column int) bool { return s.hasNewClass(row, column) }
	hasCapitalizedName := func(column int) bool { return s.isCapitalizedName(row, column) }
	switch {
	case countValues(row.cells) < 2:
		return container == "" && hasOnlyNames && !isFooterLabel(cmp.Or(row.cells...)) &&
			hasSharedColumn(hasCapitalizedName)
	case containerWordPattern.MatchString(normalizeName(container)):
		return (precedesContainer || !isContainerCount(row)) && (isComplete ||
			hasSharedColumn(func(column int) bool { return row.getCell(column) != "" || hasNewClass(column) }))
	case isPageHeading(row) || (isFooterLabel(cmp.Or(row.cells...)) && (!isComplete || nameCount < 2)):
		return false
	case fillerPattern.MatchString(container):
		// Nothing names another kind of container, so only a shared cell is at risk.
		return hasOnlyNames && nameCount > 1 && s.hasSharedValuesBelow()
	case missingCount == 1 && nameCount > 1 && nameCount >= filledCount-1 && !s.hasMoveValue(row):
		return true
	case isComplete && (s.hasCapitalizedNames(row) || (s.hasSharedValuesBelow() && s.countNamesAboveDigits(row) > 1)):
		return true
	case s.hasMoveValue(row):
		return false
	}
	return hasOnlyNames ||
		hasSharedColumn(func(column int) bool { return isName(column) && (isComplete || hasNewClass(column)) })
}

// removeNameBrackets returns row without the brackets around its cells, if its container is a name such as "[Reefer]".
// Brackets otherwise mark a unit.
func (s *headerSearch) removeNameBrackets(row record) record {
	if bracketedNamePattern.MatchString(row.getCell(s.containerIndex)) {
		row.cells = slices.Clone(row.cells)
		for column, cell := range row.cells {
			row.cells[column] = strings.Trim(cell, "[]()")
		}
	}
	return row
}

// isPageHeading reports whether row has a page number, or only pairs of a label and its value, such as "Vessel:,ANNA".
func isPageHeading(row record) bool {
	isPairs := true
	for index, cell := range slices.DeleteFunc(slices.Clone(row.cells), func(cell string) bool { return cell == "" }) {
		isPairs = isPairs && strings.HasSuffix(cell, ":") == (index%2 == 0)
	}
	return isPairs || slices.ContainsFunc(row.cells, pageLabelPattern.MatchString)
}

// hasSharedValuesBelow reports whether a row below has a shared cell other than its container.
func (s *headerSearch) hasSharedValuesBelow() bool {
	return slices.ContainsFunc(allFields, func(field string) bool {
		return field != fieldContainer && s.hasField(field) && s.classesBelow[s.fieldIndexes[field]] != nil
	})
}

// hasNewClass reports whether there are containers above row, and column has no character class both there and below.
func (s *headerSearch) hasNewClass(row record, column int) bool {
	isAbove := func(column int, classes []string) bool {
		return slices.ContainsFunc(classes, func(class string) bool {
			line := s.firstLines[valueFormat{column, class}]
			return line != 0 && line < row.line
		})
	}
	return isAbove(s.containerIndex, []string{"code"}) && !isAbove(column, s.classesBelow[column])
}

// hasCapitalizedNames reports whether row has capitalised words as its container and as the name of a shared column.
func (s *headerSearch) hasCapitalizedNames(row record) bool {
	return capitalizedPattern.MatchString(row.getCell(s.containerIndex)) &&
		slices.ContainsFunc(allFields, func(field string) bool {
			return field != fieldContainer && s.hasField(field) && s.isCapitalizedName(row, s.fieldIndexes[field])
		})
}

// countNamesAboveDigits returns the number of capitalised names in row above columns whose values all have a digit.
func (s *headerSearch) countNamesAboveDigits(row record) (nameCount int) {
	for column, classes := range s.classesBelow {
		if !slices.Contains(classes, "text") && s.isCapitalizedName(row, column) {
			nameCount++
		}
	}
	return nameCount
}

func (s *headerSearch) isCapitalizedName(row record, column int) bool {
	cell := row.getCell(column)
	return capitalizedPattern.MatchString(cell) && !placeholderPattern.MatchString(normalizeName(cell)) &&
		s.isName(row, column)
}

// hasMoveValue reports whether row has a receiver, an event type, a time or a location.
func (s *headerSearch) hasMoveValue(row record) bool {
	return slices.ContainsFunc([]string{fieldTo, fieldEventType, fieldEventTime, fieldLocation}, func(field string) bool {
		return s.hasField(field) && s.isValue(row, s.fieldIndexes[field])
	})
}

// isValue reports whether the cell of row in column is an event type in its column, or has a format of that column.
func (s *headerSearch) isValue(row record, column int) bool {
	cell := row.getCell(column)
	return s.formats[valueFormat{column, getFormat(cell)}] ||
		(s.hasField(fieldEventType) && column == s.fieldIndexes[fieldEventType] && eventTypes[normalizeName(cell)] != "")
}

// isName reports whether the cell of row in column can be a column's name, and is unlike the column's values.
func (s *headerSearch) isName(row record, column int) bool {
	cell := row.getCell(column)
	isLocation := s.hasField(fieldLocation) && column == s.fieldIndexes[fieldLocation] && locodePattern.MatchString(cell)
	return strings.ContainsFunc(cell, unicode.IsLetter) && cell != row.getCell(s.containerIndex) && !isLocation &&
		!fillerPattern.MatchString(cell) && !unitOrSerialPattern.MatchString(cell) && !s.isValue(row, column)
}
