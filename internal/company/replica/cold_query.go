package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/internal/storage/table"
	"github.com/nerova-freight/ledger/ledger"
)

// maxColdReaderCount rows of one request are read from the archive at once.
const maxColdReaderCount = 64

// ErrColdRowsTooLarge is wrapped by the error of ReadColdRows for a request whose rows exceed its limit.
var ErrColdRowsTooLarge = errors.New("the archived records that the request reads are too large")

// readColdValue reads a row that the node's own state lacks.
func readColdValue(ctx context.Context, store *cold.Store, head *cold.Head, key []byte) ([]byte, bool, error) {
	source := findColdSource(key)
	if source == nil || source.GetKeyNumber != nil && source.GetKeyNumber(key) > head.Boundaries[source.ID].LastKeyNumber {
		return nil, false, nil
	}
	reader, err := store.OpenReader(ctx, head, source.ID, 0)
	if err != nil {
		return nil, false, err
	}
	return reader.ReadValue(ctx, key)
}

// rowVisitor receives the rows of a scan, until one of its functions returns false.
type rowVisitor struct {
	visit func(key, value []byte) bool
	// skip, unless nil, receives the keys of the deleted and the omitted rows.
	skip func(key []byte) bool
}

// visitTieredRows merges local, an iterator over [start, end) within one keyspace, with the cold rows of that range. It
// omits the rows below firstPosition that can be cold, and closes local.
func visitTieredRows(
	ctx context.Context, store *cold.Store, head *cold.Head, local *state.Iterator, start, end []byte,
	firstPosition uint64, visitor rowVisitor,
) (err error) {
	var archived cold.Reader
	for _, source := range [...]*cold.Source{&recordSource, &requestIDSource, &refusalSource} {
		if bytes.Compare(start, source.EndKey) < 0 && bytes.Compare(source.StartKey, end) < 0 {
			archived, err = store.OpenReader(ctx, head, source.ID, firstPosition)
		}
	}
	isOmitted := func(key, value []byte) bool {
		return isTombstone(key, value) ||
			firstPosition > 0 && findColdSource(key) != nil && findColdSource(key).GetPosition(key, value) < firstPosition
	}
	if err == nil {
		err = archived.VisitMergedRows(ctx, local, start, end, func(row *table.Row) bool {
			if row.IsDeleted || isOmitted(row.Key, row.Value) {
				return visitor.skip == nil || visitor.skip(row.Key)
			}
			return visitor.visit(row.Key, row.Value)
		})
	}
	return cmp.Or(local.Close(), err)
}

// getRow reads a row from the node's own state, or else from the cold tier.
func (q *Query) getRow(scope contract.Scope, key []byte) (value []byte, found bool) {
	value, found = q.getLocalRow(scope, key)
	if isTombstone(key, value) {
		return nil, false
	}
	if found || q.err != nil || findColdSource(key) == nil {
		return value, found
	}
	// A purge follows the head that allows it, so the head is read after the row.
	head := q.getPublication().coldHead
	if q.view != nil {
		head = q.view.coldHeads[scope]
	}
	if head.PreviousExportID == 0 {
		return nil, false
	}
	q.unlockLane()
	value, found, q.err = readColdValue(q.ctx, q.replica.storage.Cold, head, key)
	return value, found
}

// localRowReader reads the store keys of the log lane, and never the archive.
type localRowReader struct{ query *Query }

func (r localRowReader) Get(key []byte) ([]byte, bool) {
	value, found := r.query.getLocalRow(contract.Private, key)
	return value, found && !isTombstone(key, value)
}

// FindRecordScanStart returns the first private index from start on from which ScanContractState reads little more than
// the later records.
func (q *Query) FindRecordScanStart(start uint64) (uint64, error) {
	return q.replica.storage.Cold.FindScanStart(q.ctx, q.getPublication().coldHead, cold.Records, start)
}

// CanStartColdTier reports whether the replica would apply the first cold.Head. It is safe for concurrent use.
func (r *Replica) CanStartColdTier() bool { return r.published.Load().canStartColdTier }

func getExportEnd(boundary *cold.Boundary) uint64 { return boundary.End }

// NeedsColdRows reports whether a request must have ColdRows. It does no I/O, and is safe for concurrent use.
func (r *Replica) NeedsColdRows(key RequestKey, transactions []ledger.Transaction) (isNeeded bool) {
	head := r.published.Load().coldHead
	if head.ExportID == 0 {
		return false
	}
	isNeeded = mayHaveColdID(head, key, getExportEnd)
	for index := 0; index < len(transactions) && !isNeeded; index++ {
		if transactions[index].Contract == records.Name {
			records.Contract{}.DeclareKeys(transactions[index].Payload, func([]byte) { isNeeded = true })
		}
	}
	return isNeeded
}

// ColdReadError is the failure of ReadColdRows to read the archive.
type ColdReadError struct {
	// Indexes are those of the transactions that need the archive. It is empty if the request's id does.
	Indexes []int
	Cause   error
}

func (e *ColdReadError) Error() string { return e.Cause.Error() }

// Unwrap returns Cause, which wraps cold.ErrUnavailable.
func (e *ColdReadError) Unwrap() error { return e.Cause }

// coldRowCollector builds the ColdRows of one request.
type coldRowCollector struct {
	*Query
	// head precedes every read, so a row that is written later has a position from its end on.
	head      *cold.Head
	rows      *ColdRows
	freeBytes atomic.Int64
	// isArchived holds the keys of the last collectRows that the node's own files did not determine.
	isArchived map[string]bool
}

// ReadColdRows returns the rows to attach to a request, up to maxBytes. computeDigest returns the request's digest.
// Under cold.ForbidRequests, it fails with cold.ErrNeedsArchive unless the node's own files suffice.
func (q *Query) ReadColdRows(
	key RequestKey, computeDigest func() RequestDigest, transactions []ledger.Transaction, maxBytes int,
) (*ColdRows, error) {
	c := &coldRowCollector{Query: q, head: q.getPublication().coldHead}
	if q.err != nil {
		return nil, q.err
	}
	c.rows = &ColdRows{exportID: c.head.ExportID, values: rowValues{}}
	c.freeBytes.Store(int64(maxBytes))
	if err := c.collectIDRows(key, computeDigest); err != nil {
		return nil, wrapColdFailure(err, nil)
	}
	var rowKeys [][]byte
	var owners []int
	for index, transaction := range transactions {
		if transaction.Contract == records.Name {
			visitDeclaredKeys(transaction.Payload, func(rowKey []byte) {
				rowKeys, owners = append(rowKeys, rowKey), append(owners, index)
			})
		}
	}
	_, err := c.collectRows(slices.Clone(rowKeys))
	if err == nil {
		return c.rows, nil
	}
	var indexes []int
	for position, rowKey := range rowKeys {
		if c.isArchived[string(rowKey)] {
			indexes = append(indexes, owners[position])
		}
	}
	return nil, wrapColdFailure(err, slices.Compact(indexes))
}

func wrapColdFailure(err error, indexes []int) error {
	if errors.Is(err, cold.ErrUnavailable) {
		return &ColdReadError{indexes, err}
	}
	return err
}

func (c *coldRowCollector) collectIDRows(key RequestKey, computeDigest func() RequestDigest) error {
	if !mayHaveColdID(c.head, key, getExportEnd) {
		return nil
	}
	if _, err := c.collectRows([][]byte{appendRowKey(nil, key)}); err != nil {
		return err
	}
	// The further refusals of an id follow its first.
	foundCount, err := c.collectRows([][]byte{makeRefusalRowKey(key)})
	if foundCount > 0 {
		_, err = c.collectRows(listRefusalRowKeys(key, computeDigest())[1:])
	}
	return err
}

// collectRows sorts rowKeys, adds their exported rows, and returns how many of the keys have any row.
func (c *coldRowCollector) collectRows(rowKeys [][]byte) (foundCount int, _ error) {
	slices.SortFunc(rowKeys, bytes.Compare)
	rowKeys = slices.CompactFunc(rowKeys, bytes.Equal)
	values := make([][]byte, len(rowKeys))
	c.GroupReads(func() {
		for index := 0; index < len(rowKeys) && c.freeBytes.Load() >= 0; index++ {
			values[index], _ = c.getLocalRow(contract.Private, rowKeys[index])
			values[index] = c.selectExported(rowKeys[index], values[index])
		}
	})
	if err := cmp.Or(c.err, c.readPurgedRows(rowKeys, values)); err != nil {
		return 0, err
	}
	for index, value := range values {
		if value != nil {
			foundCount++
		}
		if len(value) > 0 {
			c.rows.values[string(rowKeys[index])] = value
		}
	}
	return foundCount, nil
}

// selectExported returns nil for an absent row, and an empty value for one that need not be attached.
func (c *coldRowCollector) selectExported(key, value []byte) []byte {
	if value == nil {
		return nil
	}
	source := findColdSource(key)
	if source == nil || isTombstone(key, value) || source.GetPosition(key, value) >= c.head.Boundaries[source.ID].End {
		return []byte{}
	}
	c.freeBytes.Add(-int64(len(key) + len(value)))
	return value
}

// readPurgedRows fills the nil values. The filters exclude most of their keys without a request.
func (c *coldRowCollector) readPurgedRows(rowKeys, values [][]byte) error {
	store, head := c.replica.storage.Cold, c.getPublication().coldHead
	readRow := func(ctx context.Context, index int) error {
		if c.freeBytes.Load() < 0 {
			return ErrColdRowsTooLarge
		}
		value, _, err := readColdValue(ctx, store, head, rowKeys[index])
		values[index] = c.selectExported(rowKeys[index], value)
		return err
	}
	c.isArchived = map[string]bool{}
	var archivedIndexes []int
	cachedOnly := cold.ForbidRequests(c.ctx)
	for index := range values {
		if values[index] == nil && readRow(cachedOnly, index) != nil {
			c.isArchived[string(rowKeys[index])], archivedIndexes = true, append(archivedIndexes, index)
		}
	}
	var err error
	if len(archivedIndexes) > 0 {
		readers, ctx := errgroup.WithContext(c.ctx)
		readers.SetLimit(maxColdReaderCount)
		for _, index := range archivedIndexes {
			if ctx.Err() == nil {
				readers.Go(func() error { return readRow(ctx, index) })
			}
		}
		if err = readers.Wait(); err == nil && c.ctx.Err() != nil {
			err = fmt.Errorf("%w: %s", cold.ErrUnavailable, c.ctx.Err().Error())
		}
	}
	if c.freeBytes.Load() < 0 {
		return fmt.Errorf("%w; divide the request", ErrColdRowsTooLarge)
	}
	return err
}
