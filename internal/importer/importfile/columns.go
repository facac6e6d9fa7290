package importfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"al.essio.dev/pkg/shellescape"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// The shared fields that a column can fill.
const (
	fieldContainer    = "container"
	fieldTo           = "to"
	fieldEventType    = "event_type"
	fieldEventTime    = "event_time"
	fieldLocation     = "location"
	fieldSeal         = "seal"
	fieldTimeOfDay    = "time_of_day"
	fieldLoad         = "load"
	fieldRemark       = "remark"
	fieldOutsideParty = "outside_party"
	fieldVessel       = "vessel"
	fieldVoyage       = "voyage"
	fieldFacility     = "facility"
)

// maxListedLineCount limits the notes about ignored lines.
const maxListedLineCount = 20

var (
	// defaultFields are filled by a column of the same name.
	defaultFields = []string{fieldContainer, fieldTo, fieldEventType, fieldEventTime, fieldLocation, fieldSeal}
	allFields     = append(slices.Clip(defaultFields),
		fieldTimeOfDay, fieldLoad, fieldRemark, fieldOutsideParty, fieldVessel, fieldVoyage, fieldFacility)

	// headerSynonyms lists the normalised headers that terminals' systems use. An import only suggests them.
	headerSynonyms = map[string][]string{
		fieldContainer: strings.Fields(`containerno containernr containernbr containernum containernumber containerid
			containernummer cntr cntrno cntrnr cntrnumber contno ctrno equipmentno equipmentnumber equipmentid
			equipmentreference unitno unitnbr unitnumber unitid boxno`),
		fieldEventType: strings.Fields("event eventcode move movetype movement movementtype activity direction"),
		fieldEventTime: strings.Fields(`date time datetime timestamp eventdate eventdatetime movedate movetime
			gatedate gatetime`),
		fieldTimeOfDay:    strings.Fields("time timeofday movetime gatetime"),
		fieldLocation:     strings.Fields("locode unlocode unlocationcode"),
		fieldSeal:         strings.Fields("seals sealno sealnr sealnbr sealnumber sealnumbers"),
		fieldLoad:         strings.Fields("load fe ef fullempty emptyfull ladenempty loadstatus emptyindicator status"),
		fieldOutsideParty: strings.Fields("outsideparty trucker haulier"),
		fieldVessel:       strings.Fields("vessel vesselname imo"),
		fieldVoyage:       strings.Fields("voyage voyageno"),
		fieldFacility:     strings.Fields("facility terminal"),
	}

	timeOfDayPattern = regexp.MustCompile(`^(\d\d?:\d\d|\d{3,4}$)`)
	// clockPattern finds a time of day in a cell with a date, and midnightPattern one that a spreadsheet adds to a date.
	clockPattern    = regexp.MustCompile(`\d:\d\d|^\d{12}|[-./]\d+[T ](\d{4}|\d{6})$`)
	midnightPattern = regexp.MustCompile(`(?i)[T ]+(00?:00(:00)?|12:00(:00)? ?AM)$`)
	// valueTests tell a field's column from another with the same synonym.
	valueTests = map[string]func(cell string) bool{
		fieldEventType: func(cell string) bool { return eventTypes[normalizeName(cell)] != "" },
		fieldEventTime: func(cell string) bool { return !timeOfDayPattern.MatchString(cell) },
		fieldTimeOfDay: timeOfDayPattern.MatchString,
		fieldLoad:      func(cell string) bool { return loadStatuses[normalizeName(cell)] != "" },
	}
)

// columns says what each column of a table is.
type columns struct {
	*table
	fieldIndexes map[string]int
	// isDecided marks the columns that fill a field, or that the user keeps private.
	isDecided []bool
}

// readColumns reads the table of text, and assigns the columns that request maps or that have a default field's name.
func readColumns(text []byte, options *parsedOptions, acceptsMarkings bool) (*columns, error) {
	expectedNames := map[string]string{}
	for _, field := range defaultFields {
		expectedNames[field] = normalizeName(field)
	}
	for field, header := range options.source.Columns {
		expectedNames[field] = normalizeName(header)
	}
	found, err := readTable(text, expectedNames)
	if err != nil {
		return nil, err
	}
	found.selectRows(acceptsMarkings, options.ignorePatterns)
	c := &columns{table: found, fieldIndexes: map[string]int{}, isDecided: make([]bool, len(found.header.cells))}
	c.setColumn(fieldContainer, found.containerIndex)
	if err := c.applyDecisions(options.source.Columns, options.source.PrivateColumns); err != nil {
		return nil, err
	}
	for _, field := range defaultFields {
		if err := c.assignColumn(field, c.findUndecidedColumns(normalizeName(field))); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// applyDecisions assigns the columns that the user has named.
func (c *columns) applyDecisions(mappedHeaders map[string]string, privateHeaders []string) error {
	describeMissing := func(header, flag string) error {
		return fmt.Errorf("line %d: no column is named %.80q, which %s names; the columns are %.80q",
			c.header.line, header, flag, c.header.cells[:min(len(c.header.cells), 100)])
	}
	headerNames, privateNames := map[string]bool{}, map[string]bool{}
	for _, name := range c.headerNames {
		headerNames[name] = true
	}
	for _, header := range privateHeaders {
		name := normalizeName(header)
		if name == "" || !headerNames[name] {
			return describeMissing(header, "--private-column")
		}
		privateNames[name] = true
	}
	for _, field := range allFields {
		header, isMapped := mappedHeaders[field]
		indexes := findColumns(c.header.cells, normalizeName(header))
		if isMapped && indexes == nil {
			return describeMissing(header, "--column "+field)
		}
		if err := c.assignColumn(field, indexes); err != nil {
			return err
		}
		if c.hasField(field) && privateNames[c.headerNames[c.fieldIndexes[field]]] {
			return fmt.Errorf("--private-column names the column of the shared field %s", field)
		}
	}
	for index, header := range c.header.cells {
		c.isDecided[index] = c.isDecided[index] || privateNames[normalizeName(header)]
	}
	return nil
}

func (c *columns) setColumn(field string, index int) {
	c.fieldIndexes[field] = index
	c.isDecided[index] = true
}

// assignColumn lets the only one of indexes fill field, unless that has a column already.
func (c *columns) assignColumn(field string, indexes []int) error {
	if c.hasField(field) || len(indexes) == 0 {
		return nil
	}
	if header := c.header.cells[indexes[0]]; len(header) > maxOptionBytes { // It is examined for each row.
		return fmt.Errorf("line %d: the header of the field %s has %d bytes, limit %d",
			c.header.line, field, len(header), maxOptionBytes)
	}
	c.setColumn(field, indexes[0])
	return checkSingleColumn(c.header, field, indexes)
}

func (c *columns) hasField(field string) bool {
	_, hasColumn := c.fieldIndexes[field]
	return hasColumn
}

func (c *columns) findUndecidedColumns(names ...string) []int {
	return slices.DeleteFunc(findColumns(c.header.cells, names...), func(index int) bool { return c.isDecided[index] })
}

// findSynonymColumns returns the undecided columns with a header and a value that fit field, unless that has a column.
func (c *columns) findSynonymColumns(field string) []int {
	if c.hasField(field) || (field == fieldTimeOfDay && !c.hasDatesWithoutTimes()) {
		return nil
	}
	indexes, isValue := c.findUndecidedColumns(headerSynonyms[field]...), valueTests[field]
	if isValue == nil {
		return indexes
	}
	hasValue := make([]bool, len(c.header.cells))
	for _, row := range c.rows {
		presentCount, _ := slices.BinarySearch(indexes, len(row.cells)) // A short row must not cost a step for each column.
		for _, index := range indexes[:presentCount] {
			hasValue[index] = hasValue[index] || row.cells[index] != "" && isValue(row.cells[index])
		}
	}
	return slices.DeleteFunc(indexes, func(index int) bool { return !hasValue[index] })
}

// hasDatesWithoutTimes reports whether a column fills event_time, or is suggested for it, and has no time of day.
func (c *columns) hasDatesWithoutTimes() bool {
	indexes := c.findSynonymColumns(fieldEventTime)
	if c.hasField(fieldEventTime) {
		indexes = []int{c.fieldIndexes[fieldEventTime]}
	}
	return len(indexes) > 0 && !slices.ContainsFunc(c.rows, func(row record) bool {
		return row.kind == dataRow && clockPattern.MatchString(midnightPattern.ReplaceAllString(row.getCell(indexes[0]), ""))
	})
}

// getHeader returns the header of the field's column, or "".
func (c *columns) getHeader(field string) string {
	if !c.hasField(field) {
		return ""
	}
	return c.header.cells[c.fieldIndexes[field]]
}

// assignSynonyms lets the columns with a synonym fill fields.
func (c *columns) assignSynonyms(fields ...string) error {
	for _, field := range fields {
		if err := c.assignColumn(field, c.findSynonymColumns(field)); err != nil {
			return err
		}
	}
	return nil
}

// listPrivateNames returns a distinct name for each private column, and "" for a shared one.
func (c *columns) listPrivateNames() []string {
	names, isShared := slices.Clone(c.header.cells), map[int]bool{}
	for _, index := range c.fieldIndexes {
		isShared[index] = true
	}
	isUsed := map[string]bool{}
	for index, name := range names {
		switch {
		case isShared[index]:
			name = ""
		case name == "" || isUsed[name]:
			name = strings.TrimSpace(fmt.Sprintf("%s column %d", name, index+1))
		}
		names[index] = name
		isUsed[name] = true
	}
	return names
}

// getCell returns the field's text, or "" if the file or the row lacks that column.
func (c *columns) getCell(cells []string, field string) string {
	index, hasColumn := c.fieldIndexes[field]
	if !hasColumn || index >= len(cells) {
		return ""
	}
	if field == fieldRemark || field == fieldOutsideParty {
		return cells[index]
	}
	return unquoteCode(cells[index])
}

// unquoteCode removes the quotes of '007 and ="007", with which a spreadsheet keeps leading zeros.
func unquoteCode(cell string) string {
	if quoted, isFormula := strings.CutPrefix(cell, `="`); isFormula {
		return strings.TrimSuffix(quoted, `"`)
	}
	return strings.TrimPrefix(cell, "'")
}

// formatFlag returns a flag as a POSIX shell needs it.
func formatFlag(name, value string) string {
	return "--" + name + " " + shellescape.Quote(shellescape.StripUnsafe(value))
}

// formatSharingFlags returns the flags that let the column at index fill field.
func (c *columns) formatSharingFlags(field string, index int) string {
	flags := formatFlag("column", field+"="+c.header.cells[index])
	if field != fieldSeal && slices.Contains(freeTextFields, field) {
		flags += " " + formatFlag("pattern", field+"="+anyPattern)
	}
	return flags
}

// describeLayout lists the columns, with a note for each private one that could fill a field.
func (c *columns) describeLayout(mode string) *nerovav1.ImportLayout {
	layout := &nerovav1.ImportLayout{Format: FormatCSV, Mode: mode}
	for _, field := range allFields {
		if c.hasField(field) {
			column := &nerovav1.ImportCell{Name: field, Value: c.header.cells[c.fieldIndexes[field]]}
			layout.SharedColumns = append(layout.SharedColumns, column)
		} else if indexes := c.findSynonymColumns(field); len(indexes) > 0 {
			layout.Notes = append(layout.Notes,
				fmt.Sprintf("To share %q, add %s.", c.header.cells[indexes[0]], c.formatSharingFlags(field, indexes[0])))
		}
	}
	for index, name := range c.listPrivateNames() {
		if name != "" && c.header.cells[index] != "" {
			layout.PrivateColumns = append(layout.PrivateColumns, name)
		}
	}
	for _, line := range c.ignoredLines[:min(len(c.ignoredLines), maxListedLineCount)] {
		layout.Notes = append(layout.Notes,
			fmt.Sprintf("Line %d is a total, a page number or a match of --ignore-rows, and is left out.", line))
	}
	if count := len(c.ignoredLines) - maxListedLineCount; count > 0 {
		layout.Notes = append(layout.Notes, fmt.Sprintf("Further such lines are left out: %d.", count))
	}
	return layout
}
