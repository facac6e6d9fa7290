package importfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
)

var (
	// numberPattern matches what a spreadsheet makes of a code that it takes for a number.
	numberPattern = regexp.MustCompile(`^(\d([.,]\d+)?[eE]\+\d+|\d[.,]\d+[eE]\d+|\d+[.,]00?|\d{1,3}([,.]\d{3})+)$`)
	// truckerHeaderPattern matches the header of a column that names who brings a container, as well as who takes it.
	truckerHeaderPattern = regexp.MustCompile(`(?i)truck|haul|driver|plate|transport`)
	// yearOrClockPattern matches a day and a month before four digits that can be a time of day, which are its group.
	yearOrClockPattern = regexp.MustCompile(
		`(?i)^(?:[a-z]+,? +)?(?:\d\d?[ ./-]*[a-z]{3,9}|[a-z]{3,9}[ ./-]*\d\d?)[ ,./-]+((?:[01]\d|2[0-3])[0-5]\d)$`)
	// yearPattern matches this century's years, and those that spreadsheets and databases give to a missing date.
	yearPattern = regexp.MustCompile(`^(20..|000[01]|0100|1601|1753|1800|190[014])$`)
)

var errNoMoveMapped = errors.New("the file maps no event type, time or party; " +
	"for moves, name those, as in --event-type GTOT, --column event_type=HEADER or --column to=HEADER, " +
	"or claim the containers with --mode register")

// csvParser converts the records of one table.
type csvParser struct {
	*columns
	*parsedOptions
	mode         string
	privateNames []string
	// yearlessLine, unless 0, is a line whose time has a time of day instead of a year.
	yearlessLine int
}

func parseCSV(text []byte, options *parsedOptions) (*File, error) {
	found, err := readColumns(text, options, options.request.AsMarked)
	if err != nil {
		return nil, err
	}
	p := &csvParser{columns: found, parsedOptions: options}
	if err := p.checkContainerDeclared(); err != nil {
		return nil, err
	}
	err = cmp.Or(p.chooseMode(), p.checkLoadColumn(), p.checkPatternsDeclared(), p.checkSingleTable())
	if err != nil {
		return nil, err
	}
	// An outside party of an arrival keeps the container outside the yard, which no suggestion may cause.
	for _, index := range p.findSynonymColumns(fieldOutsideParty) {
		p.isDecided[index] = !truckerHeaderPattern.MatchString(p.header.cells[index]) && p.hasArrivalWithValue(index)
	}
	file := p.parseRows()
	if p.hasEventType() && !p.hasField(fieldLoad) {
		file.Layout.Notes = append(file.Layout.Notes,
			"The DCSA feed omits events without laden or empty; share that with --column load=HEADER.")
	}
	if p.hasTruckerColumn() && p.hasEventType() {
		file.Layout.Notes = append(file.Layout.Notes, fmt.Sprintf("%q stays private in an arrival, after which no "+
			"trucker has the container.", p.getHeader(fieldOutsideParty)))
	} else if p.hasField(fieldOutsideParty) && p.hasArrivalWithValue(p.fieldIndexes[fieldOutsideParty]) {
		file.Layout.Notes = append(file.Layout.Notes, fmt.Sprintf("An arrival with a value in %q leaves the container "+
			"with that party, and not in the yard.", p.getHeader(fieldOutsideParty)))
	}
	file.Layout.Notes = append(file.Layout.Notes, describeUnusedFlags(p.listUnusedFlags())...)
	return file, nil
}

// listUnusedFlags returns the request's flags that have no effect on the table.
func (p *csvParser) listUnusedFlags() map[string]bool {
	request, hasTimes := p.request, p.hasField(fieldEventTime) || p.source.RevisionColumn != ""
	isUnused := map[string]bool{
		"--party": len(request.Party) > 0, "--location-code": len(request.LocationCode) > 0 && !p.hasField(fieldLocation),
		"--timezone":   request.Timezone != "" && !hasTimes,
		"--date-order": request.DateOrder != "" && !hasTimes,
	}
	for field := range NewSource(request).Patterns {
		isUnused["--pattern "+field] = !p.hasField(field)
	}
	return isUnused
}

// ParseYardList reads a CSV list of containers. Of their shared fields, the rows have only seals and load.
// Nothing of it is shared, so synonyms apply, and an unrecognized row fails alone.
func ParseYardList(request *nerovav1.ImportRequest) (*File, error) {
	text, err := decodeText(request.File, request.Encoding)
	options, optionErr := parseOptions(request, NewSource(request))
	if err := cmp.Or(err, optionErr); err != nil {
		return nil, err
	}
	options.patterns = nil
	found, err := readColumns(text, options, true)
	if err != nil {
		return nil, err
	}
	if err := found.assignSynonyms(fieldSeal, fieldLoad); err != nil {
		return nil, err
	}
	for _, field := range allFields {
		if slices.Contains([]string{fieldContainer, fieldSeal, fieldLoad}, field) {
			continue
		}
		if options.source.Columns[field] != "" {
			return nil, fmt.Errorf("--column names the field %s, but only container, seal and load are compared", field)
		}
		delete(found.fieldIndexes, field)
	}
	return (&csvParser{columns: found, parsedOptions: options}).parseRows(), nil
}

func (p *csvParser) hasEventType() bool {
	return p.hasField(fieldEventType) || p.request.EventType != ""
}

func (p *csvParser) hasReceiver() bool { return p.hasField(fieldTo) || p.request.To != "" }

// checkContainerDeclared refuses a file whose container column has only a synonym, and suggests a mapping of all its
// columns.
func (p *csvParser) checkContainerDeclared() error {
	if !p.hasSynonym {
		return nil
	}
	declared := maps.Clone(p.fieldIndexes)
	delete(declared, fieldContainer)
	err := p.assignSynonyms(fieldEventType, fieldLocation, fieldSeal, fieldLoad)
	if err == nil && (p.hasEventType() || p.hasReceiver() || strings.EqualFold(p.request.Mode, ModeMovement)) {
		err = p.assignSynonyms(fieldEventTime)
	}
	if err == nil && p.hasField(fieldEventTime) {
		err = p.assignSynonyms(fieldTimeOfDay)
	}
	var flags []string
	for _, field := range allFields {
		if _, isDeclared := declared[field]; p.hasField(field) && !isDeclared {
			flags = append(flags, p.formatSharingFlags(field, p.fieldIndexes[field]))
		}
	}
	return cmp.Or(err, fmt.Errorf("line %d: other companies see only the columns that you declare, "+
		"or that have a field's own name; to accept the suggested mapping, add %s", p.header.line, strings.Join(flags, " ")))
}

// checkPatternsDeclared fails if a shared free-text field has no pattern.
func (p *csvParser) checkPatternsDeclared() error {
	var flags []string
	for _, field := range freeTextFields {
		if p.hasField(field) && p.patterns[field] == nil {
			flags = append(flags, formatFlag("pattern", field+"="+anyPattern))
		}
	}
	if flags == nil {
		return nil
	}
	return fmt.Errorf("a shared column of free text needs --pattern FIELD=REGEXP, which keeps a misplaced private "+
		"value out of the shared entries; to share any text, add %s", strings.Join(flags, " "))
}

// chooseMode registers only on request, because only n - f companies can undo a registration.
func (p *csvParser) chooseMode() error {
	p.mode = strings.ToLower(p.request.Mode)
	switch {
	case !slices.Contains([]string{"", ModeRegister, ModeHandoff, ModeMovement}, p.mode):
		return fmt.Errorf("--mode is %.40q, expected register, handoff or movement", p.request.Mode)
	case p.mode == ModeHandoff && !p.hasReceiver():
		return errors.New("--mode handoff needs a to column or --to")
	case p.mode != "" && p.mode != ModeHandoff && p.hasReceiver():
		return fmt.Errorf("--mode %s takes no receiver; remove --to, or add --private-column to", p.mode)
	case p.mode != "":
	case p.hasReceiver():
		p.mode = ModeHandoff
	case p.hasEventType() || p.hasField(fieldEventTime) || p.hasField(fieldOutsideParty):
		p.mode = ModeMovement
	case len(p.rows) == 0:
		p.mode = ModeMovement
	default:
		return errNoMoveMapped
	}
	return nil
}

// checkLoadColumn asks for the user's decision on a private column without which the DCSA feed omits the events.
func (p *csvParser) checkLoadColumn() error {
	indexes := p.findSynonymColumns(fieldLoad)
	if len(indexes) == 0 || !p.hasEventType() {
		return nil
	}
	header := p.header.cells[indexes[0]]
	return fmt.Errorf("the column %.40q says laden or empty, which the DCSA feed needs; share it with %s, "+
		"or keep it private with %s",
		header, p.formatSharingFlags(fieldLoad, indexes[0]), formatFlag("private-column", header))
}

func (p *csvParser) parseRows() *File {
	p.privateNames, p.yearlessLine = p.listPrivateNames(), p.findYearlessLine()
	file := &File{Layout: p.describeLayout(p.mode), Rows: make([]*nerovav1.ImportRow, len(p.rows))}
	for index, source := range p.rows {
		file.Rows[index] = p.parseRow(source)
	}
	return file
}

func (p *csvParser) parseRow(source record) *nerovav1.ImportRow {
	cells, cellErr := p.listPrivateCells(source.cells)
	shared, sharedErr := p.parseSharedFields(source.cells)
	// A row without an event type can be a version of an arrival, which only the other rows of its move show.
	mayBeArrival := shared.EventType == "" || (&custody.Event{Type: shared.EventType}).IsArrival()
	if p.hasTruckerColumn() && shared.OutsideParty != "" && mayBeArrival {
		cells = append(cells, &nerovav1.ImportCell{Name: p.getHeader(fieldOutsideParty), Value: shared.OutsideParty})
		shared.ClearFields = []string{fieldOutsideParty} // The value still identifies the row.
	}
	row := &nerovav1.ImportRow{Line: uint32(source.line), Mode: p.mode, Shared: shared, PrivateCells: cells}
	// One row can hold a gate-in and a gate-out, which two imports read with different options.
	subject := shared.To
	if p.mode == ModeMovement {
		subject = shared.EventType
	}
	row.Fingerprint = ComputeDigest(p.mode, p.request.Batch, shared.Container, subject, source.cells)
	row.Text, row.HasLocalTime = source.cells, isLocalTime(p.times, p.getTimeText(source.cells))
	setError(row, cmp.Or(source.err, cellErr, sharedErr))
	return row
}

func (p *csvParser) listPrivateCells(cells []string) (private []*nerovav1.ImportCell, err error) {
	for index, cell := range cells {
		switch {
		case cell == "":
		case index >= len(p.privateNames):
			return nil, fmt.Errorf("the row has a value in column %d, but the header has %d columns; "+
				"is a delimiter inside a cell unquoted?", index+1, len(p.privateNames))
		case p.privateNames[index] != "":
			private = append(private, &nerovav1.ImportCell{Name: p.privateNames[index], Value: cell})
		}
	}
	return private, nil
}

func (p *csvParser) getTimeText(cells []string) string {
	date, timeOfDay := p.getCell(cells, fieldEventTime), p.getCell(cells, fieldTimeOfDay)
	if timeOfDay == "" {
		return date
	}
	return strings.TrimSpace(midnightPattern.ReplaceAllString(date, "") + " " + timeOfDay)
}

// findYearlessLine returns the first line with a time such as "5 Jan 1405", or 0.
func (p *csvParser) findYearlessLine() int {
	for _, row := range p.rows {
		match := yearOrClockPattern.FindStringSubmatch(p.getTimeText(row.cells))
		if match != nil && (!yearPattern.MatchString(match[1]) || p.getCell(row.cells, fieldTimeOfDay) != "") {
			return row.line
		}
	}
	return 0
}

// checkYearIsStated fails for a time such as "5 Jan 2015" in a column that has times of day instead of years.
func (p *csvParser) checkYearIsStated(text string) error {
	if p.yearlessLine == 0 || !yearOrClockPattern.MatchString(text) {
		return nil
	}
	return fmt.Errorf("event_time %.80q may have a time of day and no year, as in line %d; add the year to each time",
		text, p.yearlessLine)
}

func (p *csvParser) hasTruckerColumn() bool {
	return truckerHeaderPattern.MatchString(p.getHeader(fieldOutsideParty))
}

// hasArrivalWithValue reports whether the row of an arrival has a value in the column at index.
func (p *csvParser) hasArrivalWithValue(index int) bool {
	return slices.ContainsFunc(p.rows, func(row record) bool {
		eventType, _ := parseEventType(cmp.Or(p.getCell(row.cells, fieldEventType), p.request.EventType))
		return row.getCell(index) != "" && (&custody.Event{Type: eventType}).IsArrival()
	})
}

// checkMoveIsStated fails if the row's time is empty, and no other cell says that its move has happened. A list of
// visits has a column of times for each move, and leaves it empty until that move.
func (p *csvParser) checkMoveIsStated(cells []string) error {
	field, header := fieldEventTime, p.getHeader(fieldEventTime)
	isMoveList := normalizeName(header) == normalizeName(fieldEventTime) && p.request.EventType == "" &&
		(p.request.To == "" || p.getCell(cells, fieldTo) != "")
	if header == "" || p.mode == ModeRegister || p.getCell(cells, fieldEventType) != "" || isMoveList {
		return nil
	}
	// A date column can serve several moves of a visit, so it does not stand for an empty time of day.
	if p.hasField(fieldTimeOfDay) {
		field = fieldTimeOfDay
	}
	if p.getCell(cells, field) != "" {
		return nil
	}
	return fmt.Errorf("the column %.40q is empty, so the move may not have happened; remove the row, or give it a time",
		p.getHeader(field))
}

// parseSharedFields is the only path from a cell to a shared entry.
func (p *csvParser) parseSharedFields(cells []string) (*nerovav1.CustodyOperation, error) {
	getCell := func(field string) string { return p.getCell(cells, field) }
	eventTime, timeErr := parseEventTime(p.times, p.getTimeText(cells))
	eventType, typeErr := parseEventType(cmp.Or(getCell(fieldEventType), p.request.EventType))
	load, loadErr := parseLoad(getCell(fieldLoad))
	location, locationErr := p.locations.parseLocation(getCell(fieldLocation))
	shared := &nerovav1.CustodyOperation{
		Container: getCell(fieldContainer), To: strings.ToLower(cmp.Or(getCell(fieldTo), p.request.To)),
		EventType: eventType, EventTime: eventTime,
		Location: location, Load: load, Seals: splitSeals(getCell(fieldSeal)),
		Remark: getCell(fieldRemark), OutsideParty: getCell(fieldOutsideParty),
		Vessel: getCell(fieldVessel), Voyage: getCell(fieldVoyage), Facility: getCell(fieldFacility),
	}
	for _, field := range []string{fieldContainer, fieldSeal, fieldVessel, fieldVoyage, fieldFacility} {
		if err := checkCodeIsText(field, getCell(field)); err != nil {
			return shared, err
		}
	}
	return shared, cmp.Or(p.checkContainerAndReceiver(shared), p.checkYearIsStated(p.getTimeText(cells)), timeErr,
		typeErr, loadErr, locationErr, p.checkFreeText(cells), p.checkMoveIsStated(cells), p.checkRowHasValue(cells))
}

// checkRowHasValue fails if a list of typed or dated movements has a row with only a container. Its empty movement
// would put a departed container back in the yard.
func (p *csvParser) checkRowHasValue(cells []string) error {
	hasValue := func(field string) bool { return field != fieldContainer && p.getCell(cells, field) != "" }
	if p.mode != ModeMovement || p.request.EventType != "" || slices.ContainsFunc(allFields, hasValue) ||
		(!p.hasField(fieldEventType) && !p.hasField(fieldEventTime)) {
		return nil
	}
	return errors.New("the row shares only its container, so it states no move; remove it, or give it a type or a time")
}

func checkCodeIsText(field, text string) error {
	if !numberPattern.MatchString(text) {
		return nil
	}
	return fmt.Errorf("%s %.40q looks like a code that a spreadsheet turned into a number; "+
		"format the column as text and export it again", field, text)
}

// checkFreeText fails unless each value of a free-text field matches the field's pattern.
func (p *csvParser) checkFreeText(cells []string) error {
	for _, field := range freeTextFields {
		values := []string{p.getCell(cells, field)}
		if field == fieldSeal {
			values = splitSeals(values[0])
		}
		for _, value := range values {
			if value != "" && p.patterns != nil && !p.patterns[field].MatchString(value) {
				return fmt.Errorf("%s %.40q does not match the field's pattern, so it may be a private value; "+
					"correct it, or accept it with --pattern %[1]s=REGEXP or --pattern %[1]s=%[3]s", field, value, anyPattern)
			}
		}
	}
	return nil
}

func (p *csvParser) checkContainerAndReceiver(shared *nerovav1.CustodyOperation) error {
	text := shared.Container
	if err := normalizeContainer(shared); err != nil {
		return err
	}
	if p.mode == ModeHandoff && shared.To == "" {
		return errors.New("to is empty: every row of a file with a to column needs a receiver")
	}
	switch _, err := custody.ParseNumber(text); {
	case err == nil || p.mode != ModeRegister:
		return nil
	case !p.request.AsMarked:
		return err
	}
	shared.AsMarked = true
	return nil
}
