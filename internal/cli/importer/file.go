// Package importer registers or hands off the containers in a CSV file, at most once for each row.
//
// Parse turns a file into rows without a connection. Run writes each row's identity to a private record
// before it submits the row, and the outcome afterwards, so that importing the file again moves nothing
// twice, however much later that is.
package importer

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/platform/timetext"
)

// Field is a shared field that a column can fill.
type Field string

// The fields. A column fills FieldLoad, FieldRemark or FieldOutsideParty only if it is mapped to it,
// because a file's own remarks are not meant for other members.
const (
	FieldContainer    Field = "container"
	FieldTo           Field = "to"
	FieldEventType    Field = "event_type"
	FieldEventTime    Field = "event_time"
	FieldLocation     Field = "location"
	FieldSeal         Field = "seal"
	FieldLoad         Field = "load"
	FieldRemark       Field = "remark"
	FieldOutsideParty Field = "outside_party"
)

var (
	defaultFields = []Field{FieldContainer, FieldTo, FieldEventType, FieldEventTime, FieldLocation, FieldSeal}
	// Fields lists every Field.
	Fields = append(slices.Clip(defaultFields), FieldLoad, FieldRemark, FieldOutsideParty)
)

// Mode is what a file's rows do.
type Mode string

// A file with a to column hands off, and any other registers.
const (
	ModeRegister Mode = "register"
	ModeHandoff  Mode = "handoff"
)

// ParseOptions holds the user's decisions about a file.
type ParseOptions struct {
	// ColumnNames maps a field to the header of its column, where that is not the field's name.
	ColumnNames map[Field]string
	// Encoding names the file's text encoding. The default is UTF-8.
	Encoding string
	Times    timetext.Parser
	// AsMarked registers numbers that are not valid ISO 6346 or ILU numbers.
	AsMarked bool
	// Batch is part of every row's identity. A new value makes rows that equal earlier ones new moves.
	Batch string
}

// File is a parsed CSV file.
type File struct {
	Mode Mode
	// SharedColumns maps each field that the file fills to the header of its column.
	SharedColumns map[Field]string
	// PrivateColumns lists the headers of the other columns.
	PrivateColumns []string
	Rows           []Row
}

// Row is one row of a File.
type Row struct {
	Line int
	// Arguments is the row's shared part. If Err is set, it has only the container as it was written.
	Arguments *client.Custody
	// PrivateCells holds the other cells that are not empty, by header.
	PrivateCells map[string]string
	Err          error
	// identity names the move, whatever file or spelling it comes in.
	identity string
	// fingerprint names the row's text, whatever options it is read with.
	fingerprint string
	// route names the container and the receiver of a handoff, and is empty for a registration.
	route string
	// eventTime is zero if the row has none.
	eventTime time.Time
}

// layout says what each column of a file is.
type layout struct {
	options      ParseOptions
	mode         Mode
	fieldIndexes map[Field]int
	// privateNames has a distinct name for each private column, and "" for a shared one.
	privateNames []string
}

// Parse reads a CSV file. A problem in one row is that row's Err, not an error of Parse.
func Parse(input io.Reader, options ParseOptions) (*File, error) {
	columnNames := map[Field]string{}
	for _, field := range defaultFields {
		columnNames[field] = string(field)
	}
	for field, name := range options.ColumnNames {
		// A column called "to" that is mapped to another field does not fill its namesake as well.
		for _, other := range defaultFields {
			if options.ColumnNames[other] == "" && other != FieldContainer && normalizeName(name) == normalizeName(string(other)) {
				delete(columnNames, other)
			}
		}
		columnNames[field] = name
	}
	text, err := decodeText(input, options.Encoding)
	if err != nil {
		return nil, err
	}
	header, records, err := readTable(text, columnNames)
	if err != nil {
		return nil, err
	}
	columns, err := newLayout(header, columnNames, options)
	if err != nil {
		return nil, err
	}
	file := &File{Mode: columns.mode, SharedColumns: map[Field]string{}, Rows: make([]Row, len(records))}
	for field, index := range columns.fieldIndexes {
		file.SharedColumns[field] = header.cells[index]
	}
	for index, name := range columns.privateNames {
		if name != "" && header.cells[index] != "" {
			file.PrivateColumns = append(file.PrivateColumns, name)
		}
	}
	for index, source := range records {
		file.Rows[index] = columns.parseRow(source)
	}
	return file, nil
}

func newLayout(header record, columnNames map[Field]string, options ParseOptions) (*layout, error) {
	columns := &layout{options: options, mode: ModeRegister, fieldIndexes: map[Field]int{}}
	isShared := make([]bool, len(header.cells))
	for _, field := range Fields {
		switch indexes := findColumns(header.cells, columnNames[field]); {
		case len(indexes) > 1:
			return nil, fmt.Errorf("line %d: columns %d and %d are both named %q", header.line, indexes[0]+1, indexes[1]+1, columnNames[field])
		case len(indexes) == 1:
			columns.fieldIndexes[field], isShared[indexes[0]] = indexes[0], true
		case options.ColumnNames[field] != "":
			return nil, fmt.Errorf("line %d: no column is named %q, which is mapped to %s; the columns are %q", header.line, columnNames[field], field, header.cells)
		}
	}
	if _, hasReceiver := columns.fieldIndexes[FieldTo]; hasReceiver {
		columns.mode = ModeHandoff
	}
	isUsed := map[string]bool{}
	for index, name := range header.cells {
		switch {
		case isShared[index]:
			name = ""
		case name == "" || isUsed[name]:
			name = strings.TrimSpace(fmt.Sprintf("%s column %d", name, index+1))
		}
		columns.privateNames, isUsed[name] = append(columns.privateNames, name), true
	}
	return columns, nil
}

// getCell returns the field's text, or "" if the file or the row lacks that column.
func (l *layout) getCell(cells []string, field Field) string {
	index, hasColumn := l.fieldIndexes[field]
	if !hasColumn || index >= len(cells) {
		return ""
	}
	if field == FieldRemark || field == FieldOutsideParty {
		return cells[index]
	}
	// A spreadsheet keeps leading zeros in '007 and ="007".
	if quoted, isFormula := strings.CutPrefix(cells[index], `="`); isFormula {
		return strings.TrimSuffix(quoted, `"`)
	}
	return strings.TrimPrefix(cells[index], "'")
}

func (l *layout) parseRow(source record) Row {
	row := Row{Line: source.line, Arguments: &client.Custody{Container: l.getCell(source.cells, FieldContainer)}, Err: source.err}
	for index, cell := range source.cells {
		switch {
		case cell == "":
		case index >= len(l.privateNames):
			row.Err = fmt.Errorf("the row has a value in column %d, but the header has %d columns; is a delimiter inside a cell unquoted?", index+1, len(l.privateNames))
		case l.privateNames[index] != "":
			if row.PrivateCells == nil {
				row.PrivateCells = map[string]string{}
			}
			row.PrivateCells[l.privateNames[index]] = cell
		}
	}
	if row.Err != nil {
		return row
	}
	arguments, eventTime, err := l.parseArguments(source.cells)
	if row.Err = err; err == nil {
		row.Arguments, row.eventTime = arguments, eventTime
		row.identity = l.computeIdentity(&row, eventTime)
		row.fingerprint = computeDigest(l.mode, l.options.Batch, arguments.Container, arguments.To, source.cells)
		if l.mode == ModeHandoff {
			row.route = computeDigest(l.options.Batch, arguments.Container, arguments.To)
		}
	}
	return row
}

// numberPattern matches what a spreadsheet makes of a code that it takes for a number.
var numberPattern = regexp.MustCompile(`^(\d([.,]\d+)?[eE]\+\d+|\d[.,]\d+[eE]\d+|\d+[.,]00?|\d{1,3}([,.]\d{3})+)$`)

// parseArguments normalises and validates a row's shared fields with the contract's own rules.
func (l *layout) parseArguments(cells []string) (*client.Custody, time.Time, error) {
	for _, field := range []Field{FieldContainer, FieldSeal} {
		if text := l.getCell(cells, field); numberPattern.MatchString(text) {
			return nil, time.Time{}, fmt.Errorf("%s %q looks like a code that a spreadsheet turned into a number; format the column as text and export it again", field, text)
		}
	}
	operation := custody.Operation{
		Kind: custody.KindHandoff, Container: l.getCell(cells, FieldContainer), Company: strings.ToLower(l.getCell(cells, FieldTo)),
		Event: custody.Event{
			Type: l.getCell(cells, FieldEventType), Location: l.getCell(cells, FieldLocation), Seals: splitSeals(l.getCell(cells, FieldSeal)),
			Remark: l.getCell(cells, FieldRemark), OutsideParty: l.getCell(cells, FieldOutsideParty),
		},
	}
	if l.mode == ModeRegister {
		_, numberErr := custody.ParseNumber(operation.Container)
		operation.Kind, operation.AsMarked = custody.KindRegister, l.options.AsMarked && numberErr != nil
	}
	eventTime, timeErr := l.parseEventTime(l.getCell(cells, FieldEventTime))
	operation.Event.Time = custody.NewEventTime(eventTime)
	load, loadErr := parseLoad(l.getCell(cells, FieldLoad))
	switch {
	case operation.Container == "":
		return nil, eventTime, errors.New("container is empty")
	case operation.AsMarked && !strings.ContainsAny(operation.Container, "0123456789"):
		return nil, eventTime, fmt.Errorf("container %.40q has no digit, and may be a label such as Total; register such a marking with \"nerova container register --as-marked\"", operation.Container)
	case l.mode == ModeHandoff && operation.Company == "":
		return nil, eventTime, errors.New("to is empty: every row of a file with a to column needs a receiver")
	}
	payload, err := operation.Encode()
	if err = cmp.Or(timeErr, loadErr, err); err == nil {
		operation, err = custody.DecodeOperation(payload)
	}
	arguments := &client.Custody{
		Container: operation.Container, To: operation.Company, AsMarked: operation.AsMarked, EventType: operation.Event.Type, Location: operation.Event.Location,
		Load: load, Seals: operation.Event.Seals, Remark: operation.Event.Remark, OutsideParty: operation.Event.OutsideParty,
	}
	if !eventTime.IsZero() {
		arguments.EventTime = eventTime.Format(time.RFC3339Nano)
	}
	return arguments, eventTime, err
}

func splitSeals(text string) (seals []string) {
	for seal := range strings.FieldsFuncSeq(text, func(character rune) bool { return strings.ContainsRune(",;|\n", character) }) {
		if seal = strings.TrimSpace(seal); seal != "" {
			seals = append(seals, seal)
		}
	}
	return seals
}

func (l *layout) parseEventTime(text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	parsed, err := l.options.Times.Parse(text)
	switch {
	case errors.Is(err, timetext.ErrNoOffset):
		return parsed, fmt.Errorf("event_time %w; name the zone with --timezone", err)
	case errors.Is(err, timetext.ErrAmbiguousDate):
		return parsed, fmt.Errorf("event_time %w; add --date-order dmy or --date-order mdy", err)
	case err != nil:
		return parsed, fmt.Errorf("event_time %w", err)
	}
	return parsed, nil
}

func parseLoad(text string) (string, error) {
	switch strings.ToLower(text) {
	case "":
		return "", nil
	case "laden", "full":
		return "laden", nil
	case "empty":
		return "empty", nil
	}
	return "", fmt.Errorf("load is %.40q, expected laden or empty", text)
}

// computeIdentity hashes what tells one move from the same move on another day: the event time, or
// without one the location and the seals. Private cells and a seal's leading zeros never count, because
// saving a file from a spreadsheet changes them; isAmbiguous handles a row that differs only there.
func (l *layout) computeIdentity(row *Row, eventTime time.Time) string {
	arguments := row.Arguments
	parts := []any{l.mode, l.options.Batch, arguments.Container, arguments.To, arguments.EventType}
	if eventTime.IsZero() {
		parts = append(parts, arguments.Location)
		for _, seal := range arguments.Seals {
			parts = append(parts, strings.TrimLeft(seal, "0"))
		}
	} else {
		parts = append(parts, eventTime.UnixMilli())
	}
	return computeDigest(parts...)
}

// isAmbiguous reports whether row, a handoff with the identity of an earlier one, may be either that
// move or a new one. Neither has an event time, and their private cells differ in more than their order.
func isAmbiguous(row *Row, earlier *client.Custody, earlierCells map[string]string) bool {
	return row.Arguments.To != "" && row.Arguments.EventTime == "" && earlier.EventTime == "" && !hasSameValues(row.PrivateCells, earlierCells)
}

// hasSameValues compares two rows' private cells, whatever their headers are called.
func hasSameValues(left, right map[string]string) bool {
	return slices.Equal(slices.Sorted(maps.Values(left)), slices.Sorted(maps.Values(right)))
}

func computeDigest(parts ...any) string {
	encoded, _ := json.Marshal(parts) // Strings and numbers always encode.
	digest := sha256.Sum256(encoded)
	return hex.EncodeToString(digest[:12])
}
