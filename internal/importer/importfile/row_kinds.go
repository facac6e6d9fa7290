package importfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/contract/custody"
)

const (
	digits     = "0123456789"
	totalWords = `(?i)^(grand |sub[ -]?)?(totals?|totaal|totale|sum|summe|gesamt|count|anzahl|aantal)`
)

var (
	totalLabelPattern = regexp.MustCompile(totalWords + `\b`)
	// plainTotalPattern matches the labels of totalLabelPattern that name no other column, as "Total charges" can.
	plainTotalPattern = regexp.MustCompile(
		totalWords + `([\d\s:=.,()]|containers?|units?|box(es)?|moves?|rows?|records?|teu|kg)*$`)
	quantityPattern  = regexp.MustCompile(`^[\d.,' ]*\d ?[\pL()]*$`)
	pageLabelPattern = regexp.MustCompile(`(?i)^(page|pagina|seite):?( +\d+( ?(of|van|von|/) ?\d+)?)?$`)
	// phrasePattern matches a text with a lower-case word and a space, such as "2 units" or "Printed 2026-07-01".
	phrasePattern = regexp.MustCompile(`\p{Ll}{3}.*\s|\s.*\p{Ll}{3}`)
	// numberShapePattern matches a normalised container number, also one with a typing error.
	numberShapePattern = regexp.MustCompile(`^([A-Z]{3,5}\d{6,8}|[A-Z]{3}[UJZ]\d[\dOI]{4,7})$`)
	// spacedNumberPattern matches the start of a container number that has separators, and datePattern a date.
	spacedNumberPattern = regexp.MustCompile(`^[A-Z]{3}[UJZ]\d`)
	datePattern         = regexp.MustCompile(`\b20\d\d[-./]\d\d\b|\b\d\d[-./]\d\d[-./]20\d\d\b`)
	// datedCodePattern matches a normalised identifier that ends with a date, such as that of a report.
	datedCodePattern = regexp.MustCompile(`^[A-Z]+20\d\d(0[1-9]|1[0-2])[0-3]\d$`)
)

// rowKind is the class of a record. It depends on the header and the options, and on no other record.
type rowKind int

const (
	headerRow rowKind = iota
	dataRow
	titleRow
	ignoredRow
	// closingRow is a total that can also be a header. It is ignored only below the last data row.
	closingRow
	// unrecognizedRow can be the header of another table, whose private cells would be read as shared fields.
	unrecognizedRow
)

func (t *table) classifyRow(row record, acceptsMarkings bool, ignorePatterns []*userPattern) rowKind {
	container := unquoteCode(row.getCell(t.containerIndex))
	switch {
	case t.isHeader(row.cells): // A header can repeat, as in joined files and printed reports.
		return headerRow
	case hasNumberShape(container) || (acceptsMarkings && isMarking(container)):
		return dataRow
	case (row.err != nil || row.line < t.header.line) && row.hasContainerNumber(): // Its columns are unknown.
		return dataRow
	case row.line < t.header.line:
		return titleRow
	case row.continuationLines != nil: // Stray quotes can have enclosed data rows.
		return unrecognizedRow
	case row.matchesAny(ignorePatterns) && !t.namesContainerColumn(row):
		return ignoredRow
	case hasOnlyLabelsAndQuantities(row, plainTotalPattern) && strings.ContainsAny(row.joinValues(), digits):
		return ignoredRow
	case hasOnlyLabelsAndQuantities(row, totalLabelPattern):
		return closingRow
	}
	return unrecognizedRow
}

// selectRows reduces t.rows to the data rows and the unrecognized ones, and sets their kind.
func (t *table) selectRows(acceptsMarkings bool, ignorePatterns []*userPattern) {
	selected, isTitle := t.rows[:0], map[string]bool{}
	// isSeparated means that an empty or ignored row has followed a data row since the last header.
	hasDataRow, isSeparated := false, false
	for _, row := range t.rows {
		row.kind = t.classifyRow(row, acceptsMarkings, ignorePatterns)
		isSeparated = hasDataRow && row.kind != headerRow && (isSeparated || row.followsEmptyRow || row.kind == ignoredRow)
		hasDataRow = row.kind == dataRow || (hasDataRow && row.kind != headerRow)
		if isSeparated && row.kind == dataRow && row.err == nil {
			row.err = t.checkCellCount(row)
		}
		switch row.kind {
		case titleRow:
			isTitle[row.joinValues()] = true
		case ignoredRow:
			t.ignoredLines = append(t.ignoredLines, row.line)
		case headerRow: // A printed report repeats its title with its header.
			for len(selected) > 0 && isTitle[selected[len(selected)-1].joinValues()] &&
				selected[len(selected)-1].kind == unrecognizedRow {
				selected = selected[:len(selected)-1]
			}
		case dataRow, closingRow, unrecognizedRow:
			if row.line < t.header.line {
				row.err = fmt.Errorf("the row is above the header in line %d; move the header above it, "+
					"or remove the row if it is a title", t.header.line)
			}
			row.err = cmp.Or(row.err, t.checkEnclosedRows(row))
			if row.kind != dataRow && row.err == nil {
				row.err = t.describeUnrecognizedRow(row)
			}
			selected = append(selected, row)
		}
	}
	for index := len(selected) - 1; index >= 0 && selected[index].kind != dataRow; index-- {
		if selected[index].kind == closingRow {
			selected[index].kind, t.ignoredLines = ignoredRow, append(t.ignoredLines, selected[index].line)
		}
	}
	slices.Sort(t.ignoredLines)
	t.rows = slices.DeleteFunc(selected, func(row record) bool { return row.kind == ignoredRow })
}

// checkCellCount fails if row, which is separated from the header's first rows, lacks a named column.
func (t *table) checkCellCount(row record) error {
	if len(row.cells) >= t.namedColumnCount {
		return nil
	}
	return fmt.Errorf("the row has %d cells, but the header in line %d has %d, and an empty or ignored line precedes it, "+
		"so it can belong to another table; add the missing cells, or put each table in its own file",
		len(row.cells), t.header.line, len(t.header.cells))
}

// namesContainerColumn reports whether row has the header's name for that column, and is no count of containers.
func (t *table) namesContainerColumn(row record) bool {
	return findColumns(row.cells, t.headerNames[t.containerIndex]) != nil &&
		!slices.ContainsFunc(row.cells, quantityPattern.MatchString)
}

// checkSingleTable fails if an unrecognized row precedes a data row.
func (t *table) checkSingleTable() error {
	index := slices.IndexFunc(t.rows, func(row record) bool { return row.kind != dataRow })
	if index < 0 || !slices.ContainsFunc(t.rows[index:], func(row record) bool { return row.kind == dataRow }) {
		return nil
	}
	row := t.rows[index]
	if t.namesContainerColumn(row) {
		return fmt.Errorf("unrecognized_row: line %d is the header of a table with other columns than line %d, so "+
			"nothing is imported. Put each table in its own file", row.line, t.header.line)
	}
	pattern := "^" + regexp.QuoteMeta(fmt.Sprintf("%.60s", row.joinValues()))
	return fmt.Errorf("unrecognized_row: line %d: %w. It can be the header of another table, so nothing is "+
		"imported. Put each table in its own file, correct or remove the line, or skip it with %s",
		row.line, row.err, formatFlag("ignore-rows", pattern))
}

func (t *table) describeUnrecognizedRow(row record) error {
	switch container := row.getCell(t.containerIndex); {
	case container == "":
		return errEmptyContainer
	case isMarking(container):
		return cmp.Or(checkCodeIsText(fieldContainer, container),
			fmt.Errorf("%.40q is not a container number (--as-marked accepts other markings)", container))
	default:
		return fmt.Errorf("%.40q is not a container number", container)
	}
}

// joinValues returns the cells that are not empty, with commas between them.
func (r record) joinValues() string {
	isEmpty := func(cell string) bool { return cell == "" }
	return strings.Join(slices.DeleteFunc(slices.Concat(r.cells, r.unquotedCells), isEmpty), ",")
}

func (r record) matchesAny(patterns []*userPattern) bool {
	text := r.joinValues()
	return slices.ContainsFunc(patterns, func(pattern *userPattern) bool { return pattern.MatchString(text) })
}

// hasContainerNumber reports whether r has a container number in any column, under any delimiter.
func (r record) hasContainerNumber() bool {
	isSeparator := func(character rune) bool { return slices.Contains(delimiters, character) || character == '"' }
	return slices.ContainsFunc(strings.FieldsFunc(r.joinValues(), isSeparator), hasNumberShape)
}

// hasOnlyLabelsAndQuantities reports whether row has a match of totalPattern or a page number, and otherwise only
// quantities.
func hasOnlyLabelsAndQuantities(row record, totalPattern *regexp.Regexp) bool {
	isLabel := func(cell string) bool { return totalPattern.MatchString(cell) || pageLabelPattern.MatchString(cell) }
	isData := func(cell string) bool { return cell != "" && !isLabel(cell) && !quantityPattern.MatchString(cell) }
	return slices.ContainsFunc(row.cells, isLabel) && !slices.ContainsFunc(row.cells, isData)
}

// isMarking reports whether --as-marked takes cell for a container, and not for a report's own text.
func isMarking(cell string) bool {
	return strings.ContainsAny(cell, digits) && !totalLabelPattern.MatchString(cell) &&
		!pageLabelPattern.MatchString(cell) && !phrasePattern.MatchString(cell)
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
