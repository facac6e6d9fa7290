package replica

import (
	"bytes"
	"cmp"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/internal/storage/table"
	"github.com/nerova-freight/ledger/ledger"
)

// maxColdReaderCount rows of one request are read from the cold tier at once.
const maxColdReaderCount = 64

// HasArchive reports whether the node's old entries and rows may be only in an archive.
func (q *Query) HasArchive() bool { return q.replica.storage.Cold != nil }

// newColdReader returns the reader of the rows of source that the query's earlier local reads may have lacked.
func (q *Query) newColdReader(source *cold.Source, view *View) cold.Reader {
	opened := q.replica.storage
	// A purge follows the catalog that allows it, so the mark is read first.
	purgedEnd := opened.State.GetTree().GetManifest().GetPurgeMark(source.StartKey[0]).End
	catalog := q.replica.GetColdCatalog()
	if view != nil {
		catalog = view.catalog
	}
	return opened.Cold.NewReader(&catalog.Indexes[source.ID], purgedEnd)
}

// getRow reads a row from the node's own state, or else from the cold tier.
func (q *Query) getRow(scope contract.Scope, key []byte) (value []byte, found bool) {
	value, found = q.getLocalRow(scope, key)
	if isTombstone(key, value) {
		return nil, false
	}
	source := findColdSource(key)
	if found || source == nil || q.err != nil || !q.replica.GetColdCatalog().IsEnabled() {
		return value, found
	}
	q.unlockLane()
	value, found, err := q.newColdReader(source, q.view).ReadValue(q.ctx, key)
	q.err = err
	return value, found
}

// visitTieredRows merges local, an iterator of view over [start, end), with the cold records of that range.
func (q *Query) visitTieredRows(
	view *View, local *state.Iterator, start, end []byte, visit func(key, value []byte) bool,
) error {
	archived := &cold.Iterator{}
	if start[0] == recordSource.StartKey[0] {
		archived = q.newColdReader(&recordSource, view).NewIterator(start, end)
	}
	hasLocal, hasArchived := local.Next(), archived.Next(q.ctx)
	for (hasLocal || hasArchived) && cmp.Or(local.Err(), archived.Err(), q.ctx.Err()) == nil {
		// order compares the local key with the archived one. An exhausted side sorts last.
		order, row := -1, &table.Row{Key: local.Key(), Value: local.Value()}
		if !hasLocal {
			order = 1
		} else if hasArchived {
			order = bytes.Compare(row.Key, archived.GetRow().Key)
		}
		if order > 0 {
			row = archived.GetRow()
		}
		if !row.IsDeleted && !isTombstone(row.Key, row.Value) && !visit(row.Key, row.Value) {
			break
		}
		hasLocal = hasLocal && (order > 0 || local.Next())
		hasArchived = hasArchived && (order < 0 || archived.Next(q.ctx))
	}
	return cmp.Or(q.ctx.Err(), archived.Err())
}

// ListColdKeys returns the store keys that a request reads and whose rows may be cold. It is safe for concurrent use.
func (r *Replica) ListColdKeys(id RequestKey, transactions []ledger.Transaction) (keys ColdKeys) {
	indexes := &r.GetColdCatalog().Indexes
	keys.rows = ColdRows{recordsEnd: indexes[cold.Records].End, requestIDsEnd: indexes[cold.RequestIDs].End}
	if keys.rows.requestIDsEnd > 0 && id != "" && id.GetTime() == 0 {
		keys.keys = append(keys.keys, appendRowKey(nil, id))
	}
	addRecordKey := func(key []byte) { keys.keys = append(keys.keys, slices.Concat(recordSource.StartKey, key)) }
	for index := 0; keys.rows.recordsEnd > 0 && index < len(transactions); index++ {
		if transaction := &transactions[index]; transaction.Contract == records.Name {
			records.Contract{}.DeclareKeys(transaction.Payload, addRecordKey)
		}
	}
	slices.SortFunc(keys.keys, bytes.Compare)
	keys.keys = slices.CompactFunc(keys.keys, bytes.Equal)
	return keys
}

// ColdKeys is the result of ListColdKeys.
type ColdKeys struct {
	keys [][]byte
	// rows has no values.
	rows ColdRows
}

// IsEmpty reports whether the request needs no ColdRows.
func (k *ColdKeys) IsEmpty() bool { return len(k.keys) == 0 }

// ReadColdRows returns the rows to attach to the request that has keys, and their size.
func (q *Query) ReadColdRows(keys ColdKeys) (rows *ColdRows, byteCount int, err error) {
	values, missingIndexes := make([][]byte, len(keys.keys)), []int(nil)
	q.GroupReads(func() {
		for index, key := range keys.keys {
			values[index], _ = q.getLocalRow(contract.Private, key)
			if values[index] == nil {
				missingIndexes = append(missingIndexes, index)
			}
		}
	})
	readers, ctx := errgroup.WithContext(q.ctx)
	readers.SetLimit(maxColdReaderCount)
	for _, index := range missingIndexes {
		readers.Go(func() (err error) {
			key := keys.keys[index]
			values[index], _, err = q.newColdReader(findColdSource(key), nil).ReadValue(ctx, key)
			return err
		})
	}
	if err := cmp.Or(readers.Wait(), q.err); err != nil {
		return nil, 0, err
	}
	rows = &keys.rows
	rows.values = map[string][]byte{}
	for index, key := range keys.keys {
		if row := (&table.Row{Key: key, Value: values[index]}); rows.mayBePurged(row) {
			rows.values[string(key)] = row.Value
			byteCount += len(key) + len(row.Value)
		}
	}
	return rows, byteCount, nil
}

// mayBePurged reports whether row exists, and a node may lack it when it applies the request.
func (r *ColdRows) mayBePurged(row *table.Row) bool {
	source, end := findColdSource(row.Key), r.recordsEnd
	if source.ID == cold.RequestIDs {
		end = r.requestIDsEnd
	}
	return len(row.Value) > 0 && !isTombstone(row.Key, row.Value) && source.GetPosition(row) < end
}
