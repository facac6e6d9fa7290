package replica

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

// ColdRows lets every node apply a request without the archive. The node that received the request attaches each row
// that the request reads and that its last export has. Such a row has either not changed since, or is local.
type ColdRows struct {
	exportID uint64
	// values omits the absent rows.
	values rowValues
}

// rowValues maps store keys to their values.
type rowValues = map[string][]byte

func appendRowValues(buffer []byte, values rowValues) []byte {
	return codec.AppendMap(buffer, values, codec.AppendBytes)
}

func readRowValues(reader *codec.Reader) rowValues {
	return codec.ReadMap(reader, func(reader *codec.Reader) []byte { return bytes.Clone(reader.ReadBytes()) })
}

func appendColdRows(buffer []byte, rows *ColdRows) []byte {
	return appendRowValues(binary.LittleEndian.AppendUint64(buffer, rows.exportID), rows.values)
}

func readColdRows(reader *codec.Reader) *ColdRows {
	var exportID [8]byte
	reader.ReadInto(exportID[:])
	return &ColdRows{exportID: binary.LittleEndian.Uint64(exportID[:]), values: readRowValues(reader)}
}

// coldState is the cold tier's part of the metadata.
type coldState struct {
	head cold.Head
	// heldRows has the rows below the purge limits that a pending request will read, by its RequestKey. Those are linked
	// writes, deferred requests and the refusals in the outbox.
	heldRows map[string]rowValues
	// firstJournalIndex is where the requestJournal started when the tier was enabled.
	firstJournalIndex uint64
	// Every id that expires and that was stored before the private index expiredIndex has expired. The same will be true
	// of nextExpired.
	expiredIndex uint64
	nextExpired  expiryMark
}

// expiryMark holds the ends of the expiry buckets at a private index.
type expiryMark struct{ index, datedEnd, undatedEnd uint64 }

func (c *coldState) listNumbers() []*uint64 {
	next := &c.nextExpired
	return []*uint64{&c.firstJournalIndex, &c.expiredIndex, &next.index, &next.datedEnd, &next.undatedEnd}
}

func appendColdState(buffer []byte, appended *coldState) []byte {
	if buffer = codec.AppendBool(buffer, appended.head.IsEnabled()); !appended.head.IsEnabled() {
		return buffer
	}
	for _, number := range appended.listNumbers() {
		buffer = codec.AppendUint(buffer, *number)
	}
	return codec.AppendMap(cold.AppendHead(buffer, &appended.head), appended.heldRows, appendRowValues)
}

func readColdState(reader *codec.Reader) (decoded coldState) {
	if reader.ReadBool() {
		for _, number := range decoded.listNumbers() {
			*number = reader.ReadUint()
		}
		decoded.head = *cold.ReadHead(reader)
		decoded.heldRows = codec.ReadMap(reader, readRowValues)
	}
	return decoded
}

func (c *coldState) getPurgeLimit(id cold.IndexID) uint64 { return c.head.Boundaries[id].PurgeLimit }

// getFirstNeededJournalIndex returns a private index from which the requestJournal has all rows that must be local.
func (c *coldState) getFirstNeededJournalIndex() uint64 {
	return min(c.expiredIndex, c.getPurgeLimit(cold.RequestIDs))
}

// isBelowPurgeLimit reports whether a node may have purged the row.
func isBelowPurgeLimit(head *cold.Head, key, value []byte) bool {
	source := findColdSource(key)
	return source != nil && source.GetPosition(key, value) < head.Boundaries[source.ID].PurgeLimit
}

// tieredRows is the state as the log lane reads and writes it. It hides each local row below its purge limit, so no
// outcome depends on how far a node has purged, and shows the attached rows of the running request instead.
type tieredRows struct {
	*state.Store
	*coldState
	chain    *chain.Chain
	archived *cold.Store
	attached rowValues
}

func newTieredRows(opened *storage.Storage, stored *coldState) *tieredRows {
	return &tieredRows{Store: opened.State, coldState: stored, chain: opened.Private, archived: opened.Cold}
}

// Get implements contract.State.
func (t *tieredRows) Get(key []byte) ([]byte, bool) {
	value, found := t.Store.Get(key)
	if !t.head.IsEnabled() {
		return value, found
	}
	if !found || isBelowPurgeLimit(&t.head, key, value) {
		value, found = t.attached[string(key)]
	}
	if isTombstone(key, value) {
		return nil, false
	}
	return value, found
}

// Delete implements contract.State.
func (t *tieredRows) Delete(key []byte) {
	switch {
	case t.head.IsEnabled() && isRecordKey(key):
		t.Put(key, encodeRecordTombstone(t.chain.GetSize()))
	case t.head.IsEnabled() && key[0] == tableUndatedRequests:
		t.Put(key, appendRequestState(codec.AppendUint(nil, t.getPermanentBucket()), RequestState{}))
	default:
		t.Store.Delete(key)
	}
}

// hasUnpurgedTombstone reports whether an expiring row of key would replace a tombstone that no export may have yet.
func (t *tieredRows) hasUnpurgedTombstone(key []byte) bool {
	if !t.head.IsEnabled() {
		return false
	}
	value, _ := t.Store.Get(key)
	return isTombstone(key, value) && !isBelowPurgeLimit(&t.head, key, value)
}

// getPermanentBucket returns the bucket of a request id that never expires.
func (t *tieredRows) getPermanentBucket() uint64 {
	if t.head.IsEnabled() {
		return lsm.FirstPermanentBucket + t.chain.GetSize()
	}
	return lsm.NeverExpires
}

// visitAllRows visits the local and the cold rows of [start, end), which is within one keyspace. Only a restore may
// call it, because it reads the archive.
func (t *tieredRows) visitAllRows(ctx context.Context, start, end []byte, visit func(key, value []byte) bool) error {
	return visitTieredRows(ctx, t.archived, &t.head, t.NewIterator(start, end), start, end, 0, rowVisitor{visit: visit})
}

// hasColdRow reports whether the archive has a row of key. Only a restore may call it.
func (t *tieredRows) hasColdRow(ctx context.Context, key []byte) (bool, error) {
	value, found := t.Store.Get(key)
	if found {
		return !isTombstone(key, value), nil
	}
	_, found, err := readColdValue(ctx, t.archived, &t.head, key)
	return found, err
}

// visitRecordKeys visits the store keys of the records that a transaction list reads.
func visitRecordKeys(body []byte, visit func(key []byte)) {
	for reader := codec.NewReader(body); reader.Len() > 0; {
		if name, payload := ledger.ReadTransaction(reader); string(name) == records.Name {
			visitDeclaredKeys(payload, visit)
		}
	}
}

func visitDeclaredKeys(payload []byte, visit func(key []byte)) {
	records.Contract{}.DeclareKeys(payload, func(key []byte) { visit(slices.Concat(recordSource.StartKey, key)) })
}

// mayHaveColdID reports whether the row of an id or of its refusal may be below the position that getBound selects.
func mayHaveColdID(head *cold.Head, key RequestKey, getBound func(*cold.Boundary) uint64) bool {
	idTime, refusals := key.GetTime(), &head.Boundaries[cold.Refusals]
	return idTime == 0 && getBound(&head.Boundaries[cold.RequestIDs]) > 0 ||
		idTime <= refusals.LastKeyNumber && getBound(refusals) > 0
}

// attachRows makes Get use the cold rows of request, whose linked writes are linkedBody. It returns false if they may
// lack a hidden row, because two exports have overtaken the request.
func (t *tieredRows) attachRows(request *Request, linkedBody []byte) (isComplete bool) {
	if t.attached = nil; t.head.ExportID == 0 {
		return true
	}
	if rows := request.ColdRows; rows != nil && t.head.IsCoveredBy(rows.exportID) {
		t.attached = rows.values
		return true
	}
	isComplete = !mayHaveColdID(&t.head, request.Key, func(boundary *cold.Boundary) uint64 { return boundary.PurgeLimit })
	if t.getPurgeLimit(cold.Records) > 0 {
		visitRecordKeys(request.Body, func([]byte) { isComplete = false })
		visitRecordKeys(linkedBody, func([]byte) { isComplete = false })
	}
	return isComplete
}

// holdAttachedRows keeps the attached rows for a request that stays pending.
func (t *tieredRows) holdAttachedRows(key RequestKey) {
	if delete(t.heldRows, string(key)); len(t.attached) == 0 {
		return
	}
	if t.heldRows == nil {
		t.heldRows = map[string]rowValues{}
	}
	t.heldRows[string(key)] = t.attached
}

// useHeldRows calls run with the rows of a pending request attached.
func (t *tieredRows) useHeldRows(key RequestKey, run func()) {
	t.attached = t.heldRows[string(key)]
	run()
	t.attached = nil
}

// pendingReads maps the RequestKey of each pending request to the store keys that it will read.
type pendingReads map[string][][]byte

// holdRowsBelow keeps the rows of pending that next hides.
func (t *tieredRows) holdRowsBelow(next *cold.Head, pending pendingReads) {
	for requestKey, rowKeys := range pending {
		held := rowValues{}
		t.useHeldRows(RequestKey(requestKey), func() {
			for _, rowKey := range rowKeys {
				if value, found := t.Get(rowKey); found && isBelowPurgeLimit(next, rowKey, value) {
					held[string(rowKey)] = bytes.Clone(value)
				}
			}
			t.attached = held
			t.holdAttachedRows(RequestKey(requestKey))
		})
	}
}

func (m *metadata) listPendingReads() pendingReads {
	pending := pendingReads{}
	addRecordKeys := func(requestKey string, body []byte) {
		rowKeys := pending[requestKey]
		visitRecordKeys(body, func(rowKey []byte) { rowKeys = append(rowKeys, rowKey) })
		pending[requestKey] = rowKeys
	}
	for key, writes := range m.outbox.linked {
		addRecordKeys(key, writes.body)
	}
	for _, request := range m.outbox.markedLinked {
		addRecordKeys(string(request.event.Key), request.writes.body)
	}
	for key, request := range m.deferred.byKey {
		addRecordKeys(string(key), request.Body)
	}
	for key, refusal := range m.outbox.refusals {
		pending[key] = append(pending[key], listRefusalRowKeys(refusal.Key, refusal.Digest)...)
	}
	return pending
}

// releaseHeldRows drops the held rows of the requests that are no longer pending.
func (m *metadata) releaseHeldRows() {
	maps.DeleteFunc(m.cold.heldRows, func(key string, _ rowValues) bool {
		_, isLinked := m.outbox.linked[key]
		return !isLinked && m.deferred.byKey[RequestKey(key)] == nil && m.outbox.refusals[key] == nil
	})
}

// canStartColdTier reports whether the requestJournal has every row of a request, and all are in the current tables.
func (m *metadata) canStartColdTier() bool {
	journal := &m.requests.journal
	return m.rules.Version >= ruleVersion7 && journal.isStarted() && len(journal.nextKey) == 0 &&
		!m.requests.hasVersion1Rows()
}

// EncodeColdHeadRecord returns the record that commits head, unless another one with its sequence precedes it.
func EncodeColdHeadRecord(head *cold.Head) []byte {
	return codec.AppendBytes([]byte{recordColdHead}, cold.AppendHead(nil, head))
}

func (r *Replica) applyColdHeadRecord(data []byte) error {
	reader, current := codec.NewReader(data), &r.cold
	next := cold.ReadHead(reader)
	if err := reader.Finish(); err != nil || next.Sequence != current.head.Sequence+1 {
		return err
	}
	if !current.head.IsEnabled() {
		if !r.canStartColdTier() {
			return nil
		}
		current.firstJournalIndex = r.requests.journal.start.private
	}
	if next.ExportID != current.head.ExportID {
		r.requests.rows.holdRowsBelow(next, r.listPendingReads())
		current.advanceExpiryMark(&r.requests.clock, r.writer.Chain.GetSize())
		r.requests.journal.mustAppendAll = true
	}
	current.head = *next
	r.storage.Cold.SetHead(next)
	r.mixNumbers(next.Sequence, next.ExportID)
	return nil
}

func (c *coldState) advanceExpiryMark(clock *expiryClock, index uint64) {
	if next := c.nextExpired; next.datedEnd <= clock.firstDatedBucket && next.undatedEnd <= clock.firstUndatedBucket {
		c.expiredIndex, c.nextExpired = next.index, expiryMark{index, clock.getDatedEnd(), clock.undatedEnd}
	}
}

// attachColdRows reports whether the request can be applied. If not, its id stays unknown, and its client is told to
// send it again.
func (r *Replica) attachColdRows(request *Request, linkedBody []byte) bool {
	isComplete := r.requests.rows.attachRows(request, linkedBody)
	if !isComplete && r.options.IsAwaited(request.Key) {
		overtaken := RequestState{Phase: PhaseOvertaken, Scope: request.Scope, Digest: request.Digest}
		r.output.Requests = append(r.output.Requests, RequestEvent{Key: request.Key, RequestState: overtaken})
	}
	return isComplete
}
