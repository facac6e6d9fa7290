package importfile

import (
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
	// spacedNumberPattern matches the start of a container number that has separators, and datePattern a date.
	spacedNumberPattern = regexp.MustCompile(`^[A-Z]{3}[UJZ]\d`)
	datePattern         = regexp.MustCompile(`\b20\d\d[-./]\d\d\b|\b\d\d[-./]\d\d[-./]20\d\d\b`)
	// datedCodePattern matches a normalised identifier that ends with a date, such as that of a report.
	datedCodePattern = regexp.MustCompile(`^[A-Z]+20\d\d(0[1-9]|1[0-2])[0-3]\d$`)
	// joinedWordsPattern matches two words that a hyphen or an underscore joins.
	joinedWordsPattern = regexp.MustCompile(`\pL{3}[-_]\pL{3}`)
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
	isOtherValue := func(cell string) bool { return cell != container && isMoveValue(cell) }
	isTitle := valueCount > 1 && joinedWordsPattern.MatchString(container) && !slices.ContainsFunc(row.cells, isOtherValue)
	return codePattern.MatchString(container) && valueCount >= min(2, countValues(t.header.cells)) && !isTitle
}

// isMoveValue reports whether cell has a digit, or is an event type or a load status.
func isMoveValue(cell string) bool {
	name := normalizeName(cell)
	return hasDigit(cell) || eventTypes[name] != "" || loadStatuses[name] != ""
}
