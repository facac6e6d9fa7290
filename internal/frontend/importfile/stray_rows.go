package importfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/contract/custody"
)

const digits = "0123456789"

var (
	totalLabelPattern = regexp.MustCompile(
		`(?i)^(grand |sub[ -]?)?(totals?|totaal|totale|sum|summe|gesamt|count|anzahl|aantal)\b`)
	quantityPattern  = regexp.MustCompile(`^[\d.,' ]*\d ?[\pL()]*$`)
	pageLabelPattern = regexp.MustCompile(`(?i)^(page|pagina|seite):? +\d+( ?(of|van|von|/) ?\d+)?$`)
	// phrasePattern matches a text with a lower-case word and a space, such as "2 units" or "Printed 2026-07-01".
	phrasePattern = regexp.MustCompile(`\p{Ll}{3}.*\s|\s.*\p{Ll}{3}`)
	// numberShapePattern matches a normalised container number, also one with a typing error.
	numberShapePattern = regexp.MustCompile(`^[A-Z]{3,5}\d{6,8}$`)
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

func hasNumberShape(cell string) bool {
	marking, err := custody.NormalizeMarking(cell)
	return err == nil && numberShapePattern.MatchString(marking)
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
			previous := t.rows[index-1]
			followsGap := candidate.line > previous.line+len(previous.continuationLines)+1
			isHeader = t.isOtherHeader(candidate, followsGap && t.isDataRow(next), containerNames, knownNames)
		}
		if isHeader {
			return fmt.Errorf("lines %d and %d are headers of tables with different columns; "+
				"put each table in its own file",
				min(candidate.line, t.header.line), max(candidate.line, t.header.line))
		}
	}
	return nil
}

// isOtherHeader reports whether row, which is below the header, names columns. startsBlock means that it lies between
// an empty line and a data row, which is not required, since that row can have a typing error.
func (t *table) isOtherHeader(row record, startsBlock bool, containerNames []string, knownNames map[string]bool) bool {
	container := row.getCell(t.containerIndex)
	if hasDigit(container) || slices.ContainsFunc(row.cells, hasNumberShape) {
		return false
	}
	isValue := func(cell string) bool {
		name := normalizeName(cell)
		return !knownNames[name] && (hasDigit(cell) || eventTypes[name] != "" || loadStatuses[name] != "")
	}
	isKnownName := func(cell string) bool {
		name := normalizeName(cell)
		return knownNames[name] && eventTypes[name] == ""
	}
	switch {
	case slices.Contains(containerNames, normalizeName(container)):
		return true
	case countValues(row.cells) < 2 || slices.ContainsFunc(row.cells, isFooterLabel):
		return false
	case findColumns(row.cells, containerNames...) != nil:
		return startsBlock || !slices.ContainsFunc(row.cells, isValue)
	case slices.ContainsFunc(row.cells, isKnownName):
		return startsBlock || (container != "" && !slices.ContainsFunc(row.cells, isValue))
	}
	return startsBlock && container != "" && !slices.ContainsFunc(row.cells, isValue)
}
