package importfile

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/contract/custody"
)

const (
	digits = "0123456789"
	// maxTitleRowCount limits the rows without a container that are searched on each side of a possible header.
	maxTitleRowCount = 10
)

var (
	totalLabelPattern = regexp.MustCompile(
		`(?i)^(grand |sub[ -]?)?(totals?|totaal|totale|sum|summe|gesamt|count|anzahl|aantal)\b`)
	quantityPattern  = regexp.MustCompile(`^[\d.,' ]*\d ?[\pL()]*$`)
	pageLabelPattern = regexp.MustCompile(`(?i)^(page|pagina|seite):? +\d+( ?(of|van|von|/) ?\d+)?$`)
	// phrasePattern matches a text with a lower-case word and a space, such as "2 units" or "Printed 2026-07-01".
	phrasePattern = regexp.MustCompile(`\p{Ll}{3}.*\s|\s.*\p{Ll}{3}`)
	// numberShapePattern matches a normalised container number, also one with a typing error.
	numberShapePattern = regexp.MustCompile(`^[A-Z]{3,5}\d{6,8}$`)
	// spacedNumberPattern matches the start of a container number that has separators, and datePattern a date.
	spacedNumberPattern = regexp.MustCompile(`^[A-Z]{3}[UJZ]\d`)
	datePattern         = regexp.MustCompile(`\b20\d\d[-./]\d\d\b|\b\d\d[-./]\d\d[-./]20\d\d\b`)
	// datedCodePattern matches a normalised identifier that ends with a date, such as that of a report.
	datedCodePattern = regexp.MustCompile(`^[A-Z]+20\d\d(0[1-9]|1[0-2])[0-3]\d$`)
	// joinedWordsPattern matches two words that a hyphen or an underscore joins.
	joinedWordsPattern = regexp.MustCompile(`\pL{3}[-_]\pL{3}`)
	// wordPattern matches more letters than a container number has in a row, or lower-case ones.
	wordPattern = regexp.MustCompile(`\pL{5}|\p{Ll}{3}`)
	// placeholderPattern matches a normalised cell that stands for a missing container number.
	placeholderPattern = regexp.MustCompile(`^(tb[acdn]|n[an]|unknown|none|null|pending|missing|x+)$`)
	// codePattern matches one word with both a letter and a digit.
	codePattern = regexp.MustCompile(`^[\w-]*([A-Za-z]-?\d|\d-?[A-Za-z])[\w-]*$`)
	// fillerPattern matches an empty cell, an underline or a spreadsheet's error value.
	fillerPattern   = regexp.MustCompile(`^([-=_*.?]*|#[A-Z/0]+[!?]?)$`)
	digitRunPattern = regexp.MustCompile(`\d+`)
)

// isFooterRow reports whether row has a label such as "Total" or a page number, and otherwise only quantities.
func isFooterRow(row record, containerIndex int) bool {
	isData := func(cell string) bool {
		return cell != "" && !isFooterLabel(cell) && !quantityPattern.MatchString(cell)
	}
	return slices.ContainsFunc(row.cells, isFooterLabel) && !slices.ContainsFunc(row.cells, isData) &&
		!hasNumberShape(row.getCell(containerIndex)) && row.continuationLines == nil
}

func isFooterLabel(cell string) bool {
	return totalLabelPattern.MatchString(cell) || pageLabelPattern.MatchString(cell)
}

// mayBeLabel reports whether marking, which is no container number, can be a report's own text.
func mayBeLabel(marking string) bool {
	return !hasNumberShape(marking) && (isFooterLabel(marking) || phrasePattern.MatchString(marking))
}

// hasNumberShape reports whether cell is a container number, perhaps with a typing error. A word before a date or
// another number, as in a title, has the same shape once its separators are removed.
func hasNumberShape(cell string) bool {
	marking, err := custody.NormalizeMarking(cell)
	if err != nil || !numberShapePattern.MatchString(marking) {
		return false
	}
	if strings.EqualFold(marking, strings.TrimSpace(cell)) {
		return spacedNumberPattern.MatchString(marking) ||
			(!strings.HasPrefix(marking, "IMO") && !datedCodePattern.MatchString(marking))
	}
	_, err = custody.ParseNumber(cell)
	return err == nil || (spacedNumberPattern.MatchString(marking) && !datePattern.MatchString(cell))
}

func hasDigit(cell string) bool { return strings.ContainsAny(cell, digits) }

func countValues(cells []string) (valueCount int) {
	for _, cell := range cells {
		if cell != "" {
			valueCount++
		}
	}
	return valueCount
}

// isDataRow reports whether row states a container, and so is no title.
func (t *table) isDataRow(row record) bool {
	isSeparator := func(character rune) bool { return slices.Contains(delimiters, character) || character == '"' }
	for _, cell := range row.cells {
		for part := range strings.FieldsFuncSeq(cell, isSeparator) {
			if hasNumberShape(part) {
				return true
			}
		}
	}
	container, valueCount := row.getCell(t.containerIndex), countValues(row.cells)
	isOtherValue := func(cell string) bool { return cell != container && classifyCell(cell) != cellText }
	isTitle := valueCount > 1 && joinedWordsPattern.MatchString(container) && !slices.ContainsFunc(row.cells, isOtherValue)
	return codePattern.MatchString(container) && valueCount >= min(2, countValues(t.header.cells)) && !isTitle
}

// cellKind is what a cell looks like. Most column names are cellText.
type cellKind int

const (
	cellText cellKind = iota
	cellWithDigit
	cellEventType
	cellLoadStatus
)

func classifyCell(cell string) cellKind {
	switch name := normalizeName(cell); {
	case hasDigit(cell):
		return cellWithDigit
	case eventTypes[name] != "":
		return cellEventType
	case loadStatuses[name] != "":
		return cellLoadStatus
	}
	return cellText
}

// checkSingleTable fails if the records have another table with other columns than the header. Below the header, its
// private cells could be read as shared fields.
func (t *table) checkSingleTable(containerNames []string) error {
	knownNames := map[string]bool{}
	for _, name := range slices.Concat(t.header.cells, allFields) {
		knownNames[normalizeName(name)] = true
	}
	for _, synonyms := range headerSynonyms {
		for _, name := range synonyms {
			knownNames[name] = true
		}
	}
	delete(knownNames, "")
	containerNames = slices.Concat(containerNames, []string{fieldContainer}, headerSynonyms[fieldContainer])
	// With the line end CR CR LF, an empty line follows every row.
	minGap := math.MaxInt
	for index := 1; index < len(t.rows); index++ {
		minGap = min(minGap, t.countEmptyLines(index))
	}
	for index := 0; index+1 < len(t.rows); index++ {
		candidate, next := t.rows[index], t.rows[index+1]
		if isSameHeader(candidate.cells, t.header.cells) || isSameHeader(next.cells, t.header.cells) {
			continue
		}
		var isHeader bool
		if candidate.line < t.header.line {
			isHeader = slices.ContainsFunc(findColumns(candidate.cells, containerNames...), func(column int) bool {
				return hasNumberShape(next.getCell(column))
			})
		} else {
			isHeader = t.isOtherHeader(index, min(minGap, 1), containerNames, knownNames)
		}
		if isHeader {
			return fmt.Errorf("lines %d and %d are headers of tables with different columns; "+
				"put each table in its own file",
				min(candidate.line, t.header.line), max(candidate.line, t.header.line))
		}
	}
	return nil
}

// countEmptyLines returns the number of empty lines before the row at index, which is not 0.
func (t *table) countEmptyLines(index int) int {
	previous := t.rows[index-1]
	return t.rows[index].line - previous.line - len(previous.continuationLines) - 1
}

// findPreviousData returns the data row or header before index, and whether a title or more than minGap empty lines
// separate the two.
func (t *table) findPreviousData(index, minGap int) (previous record, isSeparated bool) {
	for next := index; next > max(0, index-maxTitleRowCount); next-- {
		previous, isSeparated = t.rows[next-1], isSeparated || t.countEmptyLines(next) > minGap
		if previous.line == t.header.line || t.isDataRow(previous) {
			return previous, isSeparated
		}
		isSeparated = isSeparated || countValues(previous.cells) == 1
	}
	return record{}, true
}

// findNextData returns the first data row after index, or an empty record if the header is repeated before it.
func (t *table) findNextData(index int) record {
	for _, next := range t.rows[index+1 : min(len(t.rows), index+1+maxTitleRowCount)] {
		if isSameHeader(next.cells, t.header.cells) {
			break
		}
		if t.isDataRow(next) {
			return next
		}
	}
	return record{}
}

// isLabelRow reports whether row is a label with its value, such as "Vessel,ANNA". Such a row does not fit next, the
// following data row: it has fewer columns, or another field's name where next has its container.
func (t *table) isLabelRow(row, next record, knownNames map[string]bool) bool {
	isKnownName := func(column int) bool { return knownNames[normalizeName(row.getCell(column))] }
	if isKnownName(t.containerIndex) && (next.cells == nil || hasNumberShape(next.getCell(t.containerIndex))) {
		return true
	}
	return countValues(row.cells[2:]) == 0 && !isKnownName(1) &&
		(next.cells == nil || countValues(next.cells[min(2, len(next.cells)):]) > 0)
}

// hasSameFormat reports whether both cells are event types or load statuses, or differ only in their digits. Plain
// numbers must also have one length.
func hasSameFormat(left, right string) bool {
	if kind := classifyCell(left); kind == cellEventType || kind == cellLoadStatus {
		return kind == classifyCell(right)
	}
	return digitRunPattern.ReplaceAllString(left, "0") == digitRunPattern.ReplaceAllString(right, "0") &&
		(len(left) == len(right) || !quantityPattern.MatchString(left))
}

// isSameTable reports whether the data rows previous and next have the same format in each column, and a code such as
// S1 in one. Plain numbers do not suffice, since a rate can have the format of a seal.
func (t *table) isSameTable(previous, next record) bool {
	hasCode := false
	for column := range max(len(previous.cells), len(next.cells)) {
		if column == t.containerIndex {
			continue
		}
		if !hasSameFormat(previous.getCell(column), next.getCell(column)) {
			return false
		}
		hasCode = hasCode || codePattern.MatchString(next.getCell(column))
	}
	return hasCode
}

// isFillerRow reports whether each cell of row matches fillerPattern or repeats its container cell.
func (t *table) isFillerRow(row record) bool {
	return !slices.ContainsFunc(row.cells, func(cell string) bool {
		return cell != row.getCell(t.containerIndex) && !fillerPattern.MatchString(cell)
	})
}

// cellCounts describes the cells of a possible header.
type cellCounts struct {
	// valueCount counts the cells that look like values of their columns, and quantityCount the numbers among them.
	valueCount, quantityCount int
	hasKnownName              bool
	// hasTextAboveValue means that a cell is plain text, and the next data row's cell is not.
	hasTextAboveValue bool
	// hasFormatChange means that such a value has a digit, and another format than in the previous data row.
	hasFormatChange bool
}

// countCells compares row with the data rows around it.
func (t *table) countCells(previous, row, next record, knownNames map[string]bool) (counts cellCounts) {
	for column, cell := range row.cells {
		name, kind, above := normalizeName(cell), classifyCell(cell), previous.getCell(column)
		fitsColumn := kind == cellWithDigit || above == "" || previous.line == t.header.line || kind == classifyCell(above)
		switch {
		case knownNames[name]:
			counts.hasKnownName = counts.hasKnownName || kind != cellEventType
		case cell == "" || column == t.containerIndex:
		case quantityPattern.MatchString(cell):
			counts.quantityCount++
			counts.valueCount++
		case (kind != cellText && fitsColumn) || cell == above || placeholderPattern.MatchString(name):
			counts.valueCount++
		case kind == cellText && classifyCell(next.getCell(column)) != cellText:
			counts.hasTextAboveValue = true
			counts.hasFormatChange = counts.hasFormatChange || (previous.line != t.header.line &&
				hasDigit(next.getCell(column)) && !hasSameFormat(above, next.getCell(column)))
		}
	}
	return counts
}

// isOtherHeader reports whether the row at index, which is below the header, names columns. It need not lie between an
// empty line and a data row, since that row can have a typing error.
func (t *table) isOtherHeader(index, minGap int, containerNames []string, knownNames map[string]bool) bool {
	row := t.rows[index]
	container := row.getCell(t.containerIndex)
	switch name := normalizeName(container); {
	case slices.ContainsFunc(row.cells, hasNumberShape):
		return false
	case slices.Contains(containerNames, name):
		return true
	case countValues(row.cells) < 2 || placeholderPattern.MatchString(name) || isFooterLabel(container):
		return false
	}
	previous, isSeparated := t.findPreviousData(index, minGap)
	next := t.findNextData(index)
	counts := t.countCells(previous, row, next, knownNames)
	startsBlock, hasOnlyNames := isSeparated && next.cells != nil, counts.valueCount == 0
	switch {
	case slices.ContainsFunc(row.cells, isFooterLabel) &&
		(counts.quantityCount > 0 || !startsBlock && !counts.hasKnownName):
		return false
	case hasDigit(container) && (t.isDataRow(row) || !wordPattern.MatchString(container)):
		return startsBlock && hasOnlyNames && counts.hasKnownName && counts.hasTextAboveValue
	case findColumns(row.cells, containerNames...) != nil:
		return startsBlock || hasOnlyNames
	case t.isLabelRow(row, next, knownNames):
		return startsBlock && hasOnlyNames && counts.hasFormatChange
	case container == "":
		return startsBlock && (counts.hasKnownName || (hasOnlyNames && counts.hasTextAboveValue))
	case counts.hasKnownName:
		return startsBlock || hasOnlyNames
	}
	return (startsBlock && 2*counts.valueCount < countValues(row.cells)) ||
		(hasOnlyNames && counts.hasTextAboveValue && !t.isFillerRow(row) && !t.isSameTable(previous, next))
}
