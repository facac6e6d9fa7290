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
	// placeholderPattern matches a normalised cell that stands for a missing container number.
	placeholderPattern = regexp.MustCompile(`^(tb[acdn]|n[an]|unknown|none|null|pending|missing|x+)$`)
	// codePattern matches one word with both a letter and a digit.
	codePattern = regexp.MustCompile(`^[\w-]*([A-Za-z]-?\d|\d-?[A-Za-z])[\w-]*$`)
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
		return !strings.HasPrefix(marking, "IMO") || spacedNumberPattern.MatchString(marking)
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
	return codePattern.MatchString(row.getCell(t.containerIndex)) &&
		countValues(row.cells) >= min(2, countValues(t.header.cells))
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

// precedesData reports whether a data row follows the row at index, before the header is repeated.
func (t *table) precedesData(index int) bool {
	for _, next := range t.rows[index+1 : min(len(t.rows), index+1+maxTitleRowCount)] {
		if isSameHeader(next.cells, t.header.cells) {
			break
		}
		if t.isDataRow(next) {
			return true
		}
	}
	return false
}

// isOtherHeader reports whether the row at index, which is below the header, names columns. It need not lie between an
// empty line and a data row, since that row can have a typing error.
func (t *table) isOtherHeader(index, minGap int, containerNames []string, knownNames map[string]bool) bool {
	row := t.rows[index]
	container := row.getCell(t.containerIndex)
	switch name := normalizeName(container); {
	case hasDigit(container) || slices.ContainsFunc(row.cells, hasNumberShape):
		return false
	case slices.Contains(containerNames, name):
		return true
	case countValues(row.cells) < 2 || placeholderPattern.MatchString(name) || isFooterLabel(container):
		return false
	}
	previous, isSeparated := t.findPreviousData(index, minGap)
	startsBlock := isSeparated && t.precedesData(index)
	var valueCount, quantityCount int
	var hasKnownName bool
	for column, cell := range row.cells {
		switch name := normalizeName(cell); {
		case knownNames[name]:
			hasKnownName = hasKnownName || eventTypes[name] == ""
		case quantityPattern.MatchString(cell):
			quantityCount++
			valueCount++
		case hasDigit(cell) || eventTypes[name] != "" || loadStatuses[name] != "" ||
			(cell != "" && cell == previous.getCell(column)):
			valueCount++
		}
	}
	switch {
	case slices.ContainsFunc(row.cells, isFooterLabel) && (quantityCount > 0 || !startsBlock && !hasKnownName):
		return false
	case findColumns(row.cells, containerNames...) != nil:
		return startsBlock || valueCount == 0
	case hasKnownName:
		return startsBlock || (container != "" && valueCount == 0)
	}
	return startsBlock && container != "" && 2*valueCount < countValues(row.cells)
}
