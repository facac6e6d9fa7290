package importer

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

const (
	// CommonPrefix starts the key of every record of an import.
	CommonPrefix = "import"
	// KeyPrefix starts the key of a move's record: "import/<container>/<identity>".
	KeyPrefix = CommonPrefix + "/"
	// WaitingPrefix replaces KeyPrefix in the key of a waitingRecord.
	WaitingPrefix = CommonPrefix + "-waiting/"
	// aliasPrefix and a row's fingerprint are the key of a record whose value is the key of the row's move. It finds
	// a row again that is read with another time zone or column mapping, and so has another identity.
	aliasPrefix = CommonPrefix + "-alias/"
	// routePrefix starts the key of a record whose value is the key of the first committed move on a route, or else of
	// the last submitted one.
	routePrefix = aliasPrefix + "route/"

	// recordFormat 2 adds segment, report and the status WAITING to format 1.
	recordFormat = 2
)

// recordHeader says where a row came from, and what became of it.
type recordHeader struct {
	Format    int    `json:"format"`
	File      string `json:"file"`
	Line      uint32 `json:"line"`
	Segment   uint32 `json:"segment,omitempty"`
	Container string `json:"container"`
	Status    string `json:"status"`
	Action    string `json:"action,omitempty"`
	Code      string `json:"code,omitempty"`
	Reason    string `json:"reason,omitempty"`
}

func newRecordHeader(source *row, result *nerovav1.ImportResult) recordHeader {
	header := recordHeader{
		Format: recordFormat, File: source.file, Line: source.Line, Segment: source.Segment,
		Container: source.container, Status: result.Status, Action: result.Action,
	}
	if IsSuccess(result.Status) {
		header.Status = StatusCommitted
	} else {
		header.Code, header.Reason = result.Code, result.Reason
	}
	return header
}

// moveRecord is the JSON value of a move's private record. Its Status is empty if it does not exist.
//
// It is first written as PENDING, with the container's version at that time. The transaction expects that version, so
// it commits at most once however often it is sent, and the container's next version in the history shows whether it
// did. Nothing depends on a request id, which would expire.
type moveRecord struct {
	recordHeader
	// Position is the move's entry, once that is known.
	Position         string                     `json:"position,omitempty"`
	ContainerVersion uint64                     `json:"container_version"`
	Shared           *nerovav1.CustodyOperation `json:"shared"`
	Columns          map[string]string          `json:"columns,omitempty"`
	Report           *nerovav1.ImportReport     `json:"report,omitempty"`
	// Reports has the move's reports if there are several, the latest last.
	Reports []sentReport `json:"reports,omitempty"`
	// HasAllReports means that no report about the move was discarded. Earlier releases kept only the latest.
	HasAllReports bool `json:"has_all_reports,omitempty"`
	// LastIndex is set while a correction or a withdrawal of the move is PENDING. It is that of the container's last
	// entry before.
	LastIndex uint64 `json:"last_index,omitempty"`

	key     string
	version uint64
	event   custody.Event
	// byteCount is the size of the stored value.
	byteCount int
}

func (m *moveRecord) exists() bool { return m.Status != "" }

// mergeCells returns Columns with cells, and whether those add anything. A renamed column adds nothing.
func (m *moveRecord) mergeCells(cells []*nerovav1.ImportCell) (merged map[string]string, isChanged bool) {
	isOverwritten := func(cell *nerovav1.ImportCell) bool {
		stored, isStored := m.Columns[cell.GetName()]
		return isStored && stored != cell.GetValue()
	}
	if slices.Equal(listSortedValues(cells), slices.Sorted(maps.Values(m.Columns))) &&
		!slices.ContainsFunc(cells, isOverwritten) {
		return m.Columns, false
	}
	merged = make(map[string]string, len(cells))
	maps.Copy(merged, m.Columns)
	for _, cell := range cells {
		merged[cell.GetName()] = cell.GetValue()
	}
	return merged, !maps.Equal(merged, m.Columns)
}

func listSortedValues(cells []*nerovav1.ImportCell) (values []string) {
	for _, cell := range cells {
		values = append(values, cell.GetValue())
	}
	slices.Sort(values)
	return values
}

// waitingRecord is the JSON value that keeps a report until the ledger agrees with it.
type waitingRecord struct {
	recordHeader
	Batch string              `json:"batch,omitempty"`
	Row   *nerovav1.ImportRow `json:"row"`
	// Reports has the reports of which Row is the sum, if there are several.
	Reports []sentReport `json:"reports,omitempty"`
	// Operations, unless empty, is the scope of the credential that wrote the record. It also limits the later import
	// that runs the report.
	Operations []string `json:"operations,omitempty"`
	// MoveKey, unless empty, is the key of the PENDING record for which the report waits.
	MoveKey string `json:"move_key,omitempty"`
}

// AuthorizeRecord returns an error that wraps token.ErrDenied if value, stored under key, would let a later import
// run an operation that grant lacks.
func AuthorizeRecord(grant *token.Grant, key string, value []byte) error {
	if len(grant.Operations) == 0 || !strings.HasPrefix(key, WaitingPrefix) {
		return nil
	}
	var record struct {
		Operations []string `json:"operations"`
	}
	isDenied := func(operation string) bool { return !grant.Allows(operation) }
	if json.Unmarshal(value, &record) != nil || len(record.Operations) == 0 ||
		slices.ContainsFunc(record.Operations, isDenied) {
		return fmt.Errorf("%w: the field operations of a record under %s must be within the scope of credential %q",
			token.ErrDenied, WaitingPrefix, grant.Name)
	}
	return nil
}

// reader reads custody and the records of earlier imports in one query.
type reader struct {
	*runner
	source *custodyquery.Source
}

func (r reader) visitRecords(prefix string, visit func(records.Record) error) error {
	for after := ""; ; {
		page, next, err := r.source.Query.NewRecordLister().ListRecords(prefix, after, contract.MaxPageSize)
		for _, stored := range page {
			if err := visit(stored); err != nil {
				return err
			}
		}
		if err != nil || next == "" {
			return err
		}
		after = next
	}
}

func (r reader) readMoveRecord(key string) (*moveRecord, error) {
	stored, err := r.source.Query.GetRecord(key)
	if err != nil {
		return nil, err
	}
	return r.decodeMoveRecord(stored)
}

func (r reader) decodeMoveRecord(stored records.Record) (*moveRecord, error) {
	record := &moveRecord{key: stored.Key, version: stored.Version, byteCount: len(stored.Value)}
	if stored.Version == 0 {
		return record, nil
	}
	err := json.Unmarshal(stored.Value, record)
	if err != nil || record.Format < 1 || record.Format > recordFormat || record.Shared == nil ||
		slices.ContainsFunc(record.Reports, isIncompleteReport) {
		return nil, newRecordError(stored.Key)
	}
	operation, err := r.parseFields(record.Shared)
	if err != nil {
		return nil, newRecordError(stored.Key)
	}
	record.event = operation.Event
	return record, nil
}

func newRecordError(key string) error {
	return containerError{fmt.Errorf("record %s is not an import record of format %d or earlier", key, recordFormat)}
}

// readAliasedRecord returns the record whose key is the value of aliasKey.
func (r reader) readAliasedRecord(aliasKey, container string) (*moveRecord, error) {
	alias, err := r.source.Query.GetRecord(aliasKey)
	if err != nil || alias.Version == 0 {
		return &moveRecord{}, err
	}
	if !strings.HasPrefix(string(alias.Value), KeyPrefix+container+"/") {
		return nil, newRecordError(aliasKey)
	}
	return r.readMoveRecord(string(alias.Value))
}

// readWaitingRows returns the reports that wait for container.
func (r reader) readWaitingRows(container string) (rows []*row, err error) {
	err = r.visitRecords(WaitingPrefix+container+"/", func(stored records.Record) error {
		var record waitingRecord
		if json.Unmarshal(stored.Value, &record) != nil || record.Format != recordFormat {
			return newRecordError(stored.Key)
		}
		resumed, err := r.newRow(record.Row, record.File, record.Batch)
		if err != nil || resumed.Report == nil || resumed.container != container ||
			slices.ContainsFunc(record.Reports, isIncompleteReport) {
			return newRecordError(stored.Key)
		}
		resumed.waitingKey, resumed.waitingVersion, resumed.operations = stored.Key, stored.Version, record.Operations
		if strings.HasPrefix(record.MoveKey, KeyPrefix+container+"/") {
			resumed.key, resumed.moveKey = record.MoveKey, record.MoveKey
		}
		if len(record.Reports) > 0 {
			resumed.reports = record.Reports
		}
		rows = append(rows, resumed)
		return r.node.ReserveMemory(importfile.RowMemoryBytes + len(stored.Value))
	})
	return rows, err
}
