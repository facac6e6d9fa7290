package importer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/apijson"
)

const (
	// KeyPrefix starts the key of a row's private record: "import/<container>/<identity>".
	KeyPrefix = "import/"
	// aliasPrefix and a row's fingerprint are the key of a record whose value is the row's key. It finds
	// a row again that is read with another time zone or column mapping, and so has another identity.
	aliasPrefix = "import-alias/"
	// routePrefix and a row's route are the key of a record whose value is the key of the first committed row
	// with that route, or else of the last submitted one.
	routePrefix = "import-alias/route/"

	rowRecordFormat = 1
)

// rowRecord is the JSON value of a row's private record.
//
// It is first written as PENDING, with the container's version at that time. The handoff expects that
// version, so it commits at most once however often it is sent, and the container's next version in
// the history shows whether it did. Nothing depends on a request id, which would expire.
type rowRecord struct {
	Format int    `json:"format"`
	File   string `json:"file"`
	RowResult
	ContainerVersion uint64            `json:"container_version"`
	Shared           json.RawMessage   `json:"shared"`
	Columns          map[string]string `json:"columns,omitempty"`

	// key and version are the private record's. The version is 0 if it does not exist.
	key     string
	version uint64
	// isFirstOnRoute reports that no other row with the route has committed.
	isFirstOnRoute bool
}

var errConcurrentImport = errors.New("another import is running this row; import the file again afterwards")

// findRowRecord returns the row's record, which has no Status if the row is new.
func (r *runner) findRowRecord(ctx context.Context, row *Row) (*rowRecord, error) {
	record, err := r.readRowRecord(ctx, KeyPrefix+row.Arguments.Container+"/"+row.identity)
	if err != nil || record.Status != "" {
		return record, err
	}
	alias, err := r.client.GetRecord(ctx, &nerovav1.GetRecordRequest{Key: aliasPrefix + row.fingerprint})
	if errors.Is(err, client.ErrNotFound) {
		return record, nil
	}
	if err != nil {
		return nil, err
	}
	return r.readRowRecord(ctx, string(alias.Value))
}

func (r *runner) readRowRecord(ctx context.Context, key string) (*rowRecord, error) {
	stored, err := r.client.GetRecord(ctx, &nerovav1.GetRecordRequest{Key: key})
	if errors.Is(err, client.ErrNotFound) {
		return &rowRecord{key: key}, nil
	}
	if err != nil {
		return nil, err
	}
	record := &rowRecord{key: key, version: stored.Version}
	if err := json.Unmarshal(stored.Value, record); err != nil || record.Format != rowRecordFormat {
		return nil, fmt.Errorf("record %s is not an import record of format %d", stored.Key, rowRecordFormat)
	}
	return record, nil
}

// writeRowRecord stores record with result, unless another import has written it since it was read.
func (r *runner) writeRowRecord(ctx context.Context, row *Row, record *rowRecord, result RowResult) error {
	record.RowResult = result
	record.Line, record.Container = row.Line, row.Arguments.Container
	if r.options.IsDryRun {
		return nil
	}
	value, err := json.Marshal(record)
	if err != nil {
		return err
	}
	puts := []*nerovav1.Put{client.PutIfVersion(record.key, value, record.version).GetPut()}
	if record.version == 0 {
		puts = append(puts, &nerovav1.Put{Key: aliasPrefix + row.fingerprint, Value: []byte(record.key)})
	}
	if result.Status == StatusPending && record.isFirstOnRoute {
		puts = append(puts, &nerovav1.Put{Key: routePrefix + row.route, Value: []byte(record.key)})
	}
	written, err := r.client.Start(ctx, client.Update(&nerovav1.Update{Puts: puts})).Wait()
	if err != nil {
		return err
	}
	if written.Status != nerovav1.Status_COMMITTED {
		return errConcurrentImport
	}
	record.version = written.Version
	return nil
}

// importRow runs one row. In a dry run, predicted carries the container's custody from row to row.
// With an error, the result has StatusPending only if the transaction that it sent may have committed.
func (r *runner) importRow(ctx context.Context, row *Row, predicted **containerState) (result RowResult, err error) {
	record, err := r.findRowRecord(ctx, row)
	if err != nil {
		return result, err
	}
	if record.Status == StatusCommitted {
		return describeSkippedRow(row, record), nil
	}
	container := *predicted
	if container == nil {
		if container, err = r.readContainer(ctx, row.Arguments.Container); err != nil {
			return result, err
		}
	}
	if container.GetVersion() != record.ContainerVersion && record.Status != "" {
		if result, isSettled, err := r.settleEarlierAttempt(ctx, row, record, container.GetVersion()); isSettled || err != nil {
			return result, err
		}
	}
	var earlier *rowRecord
	// A container at version 1 has never moved.
	if result = r.predictResult(row.Arguments, container); result.Status == StatusValid && row.route != "" && container.GetVersion() > 1 {
		if earlier, err = r.findCommittedRowOnRoute(ctx, row); err != nil {
			return RowResult{}, err
		}
	}
	if earlier != nil {
		if rejection, isAmbiguous, err := r.checkPossibleRepeat(ctx, row, earlier); isAmbiguous || err != nil {
			return rejection, err
		}
	}
	if r.options.IsDryRun {
		if result.Status == StatusValid {
			*predicted = r.predictContainer(row.Arguments, container, result)
		}
		return result, nil
	}
	record = &rowRecord{
		Format: rowRecordFormat, File: r.options.FileName, ContainerVersion: container.GetVersion(),
		Shared: apijson.Marshal(row.Arguments), Columns: row.PrivateCells, key: record.key, version: record.version,
		isFirstOnRoute: row.route != "" && earlier == nil,
	}
	if result.Status == StatusValid {
		err = r.writeRowRecord(ctx, row, record, RowResult{Status: StatusPending})
		if errors.Is(err, errConcurrentImport) {
			return RowResult{Status: StatusPending, Reason: err.Error()}, nil
		}
		if err == nil {
			result, err = r.submitRow(ctx, row, record.ContainerVersion)
		}
		if err != nil {
			return result, err
		}
	}
	r.storeResult(ctx, row, record, result)
	return result, nil
}

// storeResult records a final result. A failure stops the import but leaves the result valid, since
// the next import finds it in the container's history.
func (r *runner) storeResult(ctx context.Context, row *Row, record *rowRecord, result RowResult) {
	if err := r.writeRowRecord(ctx, row, record, result); err != nil && !errors.Is(err, errConcurrentImport) {
		r.firstError.CompareAndSwap(nil, &err)
	}
}

// describeSkippedRow returns the result of a row whose record is committed.
func describeSkippedRow(row *Row, record *rowRecord) RowResult {
	result := RowResult{Status: StatusSkipped, Action: record.Action, Position: record.Position, Reason: "imported before, from " + record.File}
	shared := &client.Custody{}
	err := apijson.Unmarshal(record.Shared, shared)
	if isAmbiguous(row, shared, record.Columns) {
		return describeAmbiguousRow(fmt.Sprintf("line %d of %s (%s)", record.Line, record.File, record.Position))
	}
	if err != nil || !hasSameValues(record.Columns, row.PrivateCells) || !isSameEvent(shared, row.Arguments) {
		result.Code = "changed"
		result.Reason += "; the row has changed since, and the changes are not imported"
	}
	return result
}

// isSameEvent compares the shared fields of two rows, whose times may have different offsets.
func isSameEvent(left, right *client.Custody) bool {
	// An absent time gives the zero time.
	leftTime, _ := time.Parse(time.RFC3339Nano, left.EventTime)
	rightTime, _ := time.Parse(time.RFC3339Nano, right.EventTime)
	left = proto.CloneOf(left)
	left.EventTime = right.EventTime
	return leftTime.Equal(rightTime) && proto.Equal(left, right)
}

// settleEarlierAttempt handles a row that did not commit in an earlier import, as far as its record
// shows, and whose container has changed since, to version. isSettled is false if the row is to run anew.
func (r *runner) settleEarlierAttempt(ctx context.Context, row *Row, record *rowRecord, version uint64) (result RowResult, isSettled bool, err error) {
	// A rejected row can have committed too: an attempt of a still earlier import may have been in flight.
	result, isCommitted, err := r.findCommit(ctx, row, record.ContainerVersion)
	if err != nil {
		return result, false, err
	}
	if isCommitted {
		r.storeResult(ctx, row, record, result)
		return describeSkippedRow(row, record), true, nil
	}
	// A container that was unknown, and has only been registered since, cannot have made this move.
	if r.options.RetryRejected || r.mode == ModeRegister || version == 1 {
		return result, false, nil
	}
	earlier := "did not complete"
	if record.Status == StatusRejected {
		earlier = "was rejected (" + record.Reason + ")"
	}
	return RowResult{
		Status: StatusRejected, Code: "stale_row",
		Reason: "in an earlier import this row " + earlier + ", and the container has changed since; add --retry-rejected to run it now",
	}, true, nil
}

// submitRow sends the row's transaction for the container at version.
func (r *runner) submitRow(ctx context.Context, row *Row, version uint64) (RowResult, error) {
	transaction := client.Register(row.Arguments)
	if r.mode == ModeHandoff {
		arguments := proto.CloneOf(row.Arguments)
		if version != 0 {
			arguments.ExpectedVersion = &version
		}
		transaction = client.Handoff(arguments)
	}
	outcome, err := r.client.Start(ctx, transaction).Wait()
	if errors.Is(err, client.ErrPending) {
		return RowResult{Status: StatusPending}, err
	}
	if err != nil {
		return RowResult{}, err
	}
	if outcome.Status == nerovav1.Status_COMMITTED {
		return RowResult{Status: StatusCommitted, Action: outcome.Action, Position: outcome.Position}, nil
	}
	// An interrupted import's attempt may have committed first.
	if result, isCommitted, err := r.findCommit(ctx, row, version); isCommitted || err != nil {
		return result, err
	}
	return RowResult{Status: StatusRejected, Position: outcome.Position, Code: outcome.Code, Reason: outcome.Reason}, nil
}

// findCommit reports whether the entry that moved the container on from version is the row's move.
func (r *runner) findCommit(ctx context.Context, row *Row, version uint64) (result RowResult, isCommitted bool, err error) {
	var successor *nerovav1.Entry
	request := &nerovav1.GetHistoryRequest{Container: row.Arguments.Container}
	for isDone := false; !isDone; {
		page, err := r.client.GetHistory(ctx, request)
		if errors.Is(err, client.ErrNotFound) {
			break
		}
		if err != nil {
			return result, false, err
		}
		request.PageToken, isDone = page.NextPageToken, page.NextPageToken == ""
		for _, entry := range page.Entries {
			if entry.Result.Version <= version {
				isDone = true
				break
			}
			successor = entry
		}
	}
	operationName, arguments := successor.GetTransaction().GetCustody()
	if successor.GetOrigin() != r.company || operationName != string(r.mode) || arguments.To != row.Arguments.To {
		return result, false, nil
	}
	return RowResult{Status: StatusCommitted, Action: successor.Result.Action, Position: successor.Position}, true, nil
}
