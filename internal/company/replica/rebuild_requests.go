package replica

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

func (b *rebuilder) getFlushedSizes() ledgerSizes {
	return ledgerSizes{b.Private.GetSize(), b.flushed.marked.Checkpoint.Size}
}

func decodeRequestRow(key, value []byte) RequestState {
	reader := codec.NewReader(value)
	if key[0] == tableDatedRequests || key[0] == tableUndatedRequests {
		reader.ReadUint() // the bucket
	}
	return readRequestState(reader)
}

// storeQueuedRequests writes the rows of the requests in the outbox.
func (b *rebuilder) storeQueuedRequests() {
	for batch := range b.flushed.outbox.visitBatches {
		for _, queued := range batch.requests {
			b.flushed.requests.store(queued.key,
				RequestState{Phase: PhaseQueued, Scope: contract.Shared, Digest: queued.digest, Count: queued.count})
		}
	}
}

// salvageRequests merges the request ids of all sources. The row of an id does not change between its outcome and
// its expiry, so a source at any log index has the right one. It reads the requestJournal only if those do not suffice.
func (b *rebuilder) salvageRequests(ctx context.Context) error {
	var missing []rowGap
	for _, keyspace := range []byte{tableDatedRequests, tableUndatedRequests} {
		if !b.isLost(keyspace) {
			continue
		}
		common := []rowGap{{lastKey: unboundedGap.lastKey, end: b.getFlushedSizes()}}
		for _, source := range b.sources {
			if len(common) == 0 {
				break
			}
			if gaps, err := b.copyRequests(ctx, source, keyspace); err == nil {
				common = intersectGaps(common, gaps)
			}
		}
		gaps, err := b.commitRequests(keyspace, common)
		if err == nil && len(gaps) > 0 {
			if common, err = b.copyJournalRows(ctx, keyspace); err == nil {
				gaps, err = b.commitRequests(keyspace, intersectGaps(gaps, common))
			}
		}
		if err != nil {
			return err
		}
		missing = append(missing, gaps...)
	}
	b.storeQueuedRequests()
	if err := cmp.Or(ctx.Err(), b.Err()); err != nil || len(missing) == 0 {
		return err
	}
	return b.checkEntriesHaveRequests(ctx, missing)
}

// commitRequests commits the copied ids of keyspace, and returns the parts of gaps that may still hold a missing one.
func (b *rebuilder) commitRequests(keyspace byte, gaps []rowGap) ([]rowGap, error) {
	if err := errors.Join(b.CommitRows(storage.PrivateChain), b.MergeRuns(keyspace)); err != nil {
		return nil, err
	}
	return b.excludeCountedRequests(keyspace, gaps)
}

// copyRequests copies the ids in source that the flush had, and returns the gaps of source.
func (b *rebuilder) copyRequests(ctx context.Context, source rowSource, keyspace byte) ([]rowGap, error) {
	sizes, expiry := b.getFlushedSizes(), b.State.GetTree().GetManifest().GetExpiry(keyspace)
	sourceExpiry := source.Manifest.State.GetExpiry(keyspace)
	var collector gapCollector
	forgotten := unboundedGap
	err := source.VisitKeyspace(ctx, keyspace, func(fragment lsm.Fragment) error {
		if fragment.Kind != lsm.FragmentRow {
			collector.addBoundary(fragment)
			return ctx.Err()
		}
		request := decodeRequestRow(fragment.Key, fragment.Value)
		// An undated shared id may have been copied from rule version 1 long after its outcome.
		if keyspace == tableDatedRequests || request.Scope == contract.Private {
			collector.addRequest(request)
		}
		// Undated ids expire in the order of their outcomes, and only private ones do.
		if keyspace == tableUndatedRequests && request.Scope == contract.Private &&
			!sourceExpiry.CoversValue(fragment.Value) {
			forgotten.end.private = min(forgotten.end.private, request.FirstIndex)
		}
		if expiry.CoversValue(fragment.Value) && b.expiresInOrder(fragment, request) {
			forgotten.start.private = max(forgotten.start.private, request.FirstIndex+uint64(request.Count))
		}
		if !sizes.includesRequest(request) || expiry.CoversValue(fragment.Value) {
			return nil
		}
		return b.putRow(fragment.Key, fragment.Value)
	})
	unapplied := unboundedGap
	unapplied.start = ledgerSizes{
		source.Manifest.Marks[storage.PrivateChain].GetSize(), source.flushed.marked.Checkpoint.Size,
	}
	gaps := append(collector.gaps, unapplied)
	if keyspace == tableUndatedRequests && b.mayHavePurgedMore(source, cold.RequestIDs) {
		gaps = append(gaps, unboundedGap)
	}

	own, other := &b.flushed.requests.clock, &source.flushed.requests.clock
	hasForgottenMore := other.forgottenUndatedEnd > own.forgottenUndatedEnd
	if keyspace == tableDatedRequests {
		hasForgottenMore = sourceExpiry > expiry && other.forgottenTime > 0
		// A UUIDv7 starts with 48 bits of time.
		forgotten.lastKey = string(binary.BigEndian.AppendUint64([]byte{keyspace}, uint64(other.forgottenTime+1)<<16))
	}
	// A merge purges single tables, so no remaining row proves that source still has the ids that have expired there.
	if hasForgottenMore {
		gaps = append(gaps, forgotten)
	}
	return gaps, err
}

// expiresInOrder reports whether each expiring id of the keyspace that had its outcome before row expires no later. A
// dated id is out of order if its date has selected its bucket.
func (b *rebuilder) expiresInOrder(row lsm.Fragment, request RequestState) bool {
	if request.Phase != PhaseApplied || request.Scope != contract.Private {
		return false
	}
	return row.Key[0] == tableUndatedRequests || b.flushed.requests.clock.lastEarlyTime == 0 &&
		codec.NewReader(row.Value).ReadUint() != getBucket(int64(binary.BigEndian.Uint64(row.Key[1:])>>16))
}

// indexSet is a sparse bitmap of chain indexes.
type indexSet map[uint64]uint64

// addRange adds the indexes of [first, first+count) that are in [start, end).
func (s indexSet) addRange(first uint64, count int, start, end uint64) {
	for index := max(first, start); index < min(first+uint64(count), end); index++ {
		s[index/64] |= 1 << (index % 64)
	}
}

func (s indexSet) contains(index uint64) bool { return s[index/64]>>(index%64)&1 == 1 }

// requestIndexes holds the chain indexes between start and end that belong to some request ids.
type requestIndexes struct {
	start, end      ledgerSizes
	private, shared indexSet
}

func newRequestIndexes(start, end ledgerSizes) requestIndexes {
	return requestIndexes{start, end, indexSet{}, indexSet{}}
}

func (x requestIndexes) getSet(scope contract.Scope) indexSet {
	if scope == contract.Private {
		return x.private
	}
	return x.shared
}

// addRequest takes the row of an id.
func (x requestIndexes) addRequest(key, value []byte) {
	request := decodeRequestRow(key, value)
	switch {
	case request.Phase != PhaseApplied && request.Phase != PhaseRefused:
	case request.Scope == contract.Private:
		x.private.addRange(request.FirstIndex, request.Count, x.start.private, x.end.private)
	default:
		x.shared.addRange(request.FirstIndex, request.Count, x.start.shared, x.end.shared)
	}
	if request.FirstLinkedIndex != 0 {
		x.private.addRange(request.FirstLinkedIndex, request.LinkedCount, x.start.private, x.end.private)
	}
}

func (x requestIndexes) addStoredRequests(store *state.Store) (err error) {
	for _, keyspace := range []byte{tableDatedRequests, tableUndatedRequests, tableNamedRequests, tableUUIDRequests} {
		rows := store.NewIterator([]byte{keyspace}, []byte{keyspace + 1})
		for rows.Next() {
			x.addRequest(rows.Key(), rows.Value())
		}
		err = cmp.Or(err, rows.Close())
	}
	return err
}

// listRequestIndexes returns the indexes between start and end that belong to a stored request id, or to one that has
// expired in the flush and that a source has not purged.
func (b *rebuilder) listRequestIndexes(
	ctx context.Context, start, end ledgerSizes,
) (private, shared indexSet, err error) {
	known := newRequestIndexes(start, end)
	err = known.addStoredRequests(b.State)
	for _, keyspace := range []byte{tableDatedRequests, tableUndatedRequests} {
		expiry := b.State.GetTree().GetManifest().GetExpiry(keyspace)
		for _, source := range b.sources {
			// An unreadable source only accounts for fewer entries.
			_ = source.VisitKeyspace(ctx, keyspace, func(fragment lsm.Fragment) error {
				if fragment.Kind == lsm.FragmentRow && expiry.CoversValue(fragment.Value) {
					known.addRequest(fragment.Key, fragment.Value)
				}
				return ctx.Err()
			})
		}
	}
	return known.private, known.shared, cmp.Or(err, ctx.Err())
}

// checkEntriesHaveRequests proves that gaps are empty: each of the company's transactions from their time belongs to
// a stored or an expired request id.
func (b *rebuilder) checkEntriesHaveRequests(ctx context.Context, gaps []rowGap) error {
	start, end := maxLedgerSizes, ledgerSizes{}
	var periods [][2]ledgerSizes
	for _, gap := range gaps {
		start, end = start.lowerTo(gap.start), end.raiseTo(gap.end)
		if period := [2]ledgerSizes{gap.start, gap.end}; !slices.Contains(periods, period) {
			periods = append(periods, period)
		}
	}
	private, shared, err := b.listRequestIndexes(ctx, start, end)
	for index := 0; index < len(periods) && err == nil; index++ {
		err = b.checkPeriod(ctx, periods[index][0], periods[index][1], private, shared)
	}
	if errors.Is(err, storage.ErrDamaged) {
		return fmt.Errorf("%w of the request ids of some entries: %w", ErrRowsLost, err)
	}
	return err
}

func (b *rebuilder) checkPeriod(ctx context.Context, start, end ledgerSizes, private, shared indexSet) error {
	checkSharedEntry := func(index uint64, data []byte) error {
		entry, err := ledger.DecodeEntry(data)
		if entry.Kind == ledger.KindShared && entry.Origin == b.decoder.options.Company && !shared.contains(index) {
			return fmt.Errorf("%w of the request id of shared entry %d", ErrRowsLost, index)
		}
		return err
	}
	return b.Private.Read(ctx, start.private, end.private, func(index uint64, data []byte) error {
		entry, err := ledger.DecodeEntry(data)
		entry.SharedSize = b.flushed.rewinds.GetKeptSize(index, entry.SharedSize)
		wovenStart, wovenEnd := max(entry.SharedStart, start.shared), min(entry.SharedSize, end.shared)
		isInPeriod := start.shared <= entry.SharedSize && entry.SharedSize <= end.shared
		switch {
		case entry.Kind == ledger.KindWeave && max(wovenStart, b.Shared.GetSize()) < wovenEnd:
			return fmt.Errorf("%w of the request ids after shared entry %d", ErrRowsLost, b.Shared.GetSize())
		case entry.Kind == ledger.KindWeave && wovenStart < wovenEnd:
			return b.Shared.Read(ctx, wovenStart, wovenEnd, checkSharedEntry)
		case entry.Kind == ledger.KindPrivate && isInPeriod && !private.contains(index):
			return fmt.Errorf("%w of the request id of private entry %d", ErrRowsLost, index)
		}
		return err
	})
}

// salvageVersion1Requests reads the requestJournal only if the tables of the sources do not suffice.
func (b *rebuilder) salvageVersion1Requests(ctx context.Context) error {
	if err := b.copyVersion1Requests(ctx, b.copyRows); !errors.Is(err, ErrRowsLost) {
		return err
	}
	return b.copyVersion1Requests(ctx,
		func(ctx context.Context, keyspace byte, isSelected func(key, value []byte) bool) error {
			if err := b.copyRows(ctx, keyspace, isSelected); err != nil || !b.isLost(keyspace) {
				return err
			}
			_, err := b.copySelectedJournalRows(ctx, keyspace, isSelected) // The expiry buckets show what is missing.
			return err
		})
}

// copyVersion1Requests copies the expiry buckets, and then the ids that they list.
func (b *rebuilder) copyVersion1Requests(
	ctx context.Context, copyRows func(context.Context, byte, func(key, value []byte) bool) error,
) (loss error) {
	queue := &b.flushed.requests.version1
	if err := copyRows(ctx, tableExpiry, selectNumberedRows(queue.head, queue.tail)); err != nil {
		return err
	}
	isListed := map[string]bool{}
	addKeys := func(reader *codec.Reader) {
		for reader.Len() > 0 {
			isListed[reader.ReadString()] = true
		}
	}
	addKeys(codec.NewReader(queue.openKeys))
	for bucket := queue.head; bucket < queue.tail; bucket++ {
		row, found := b.State.Get(makeExpiryKey(bucket))
		if !found {
			loss = fmt.Errorf("%w of bucket %d of the request ids from rule version 1", ErrRowsLost, bucket)
		}
		reader := codec.NewReader(row)
		reader.ReadInt() // the age
		addKeys(reader)
	}
	sizes := b.getFlushedSizes()
	isSelected := func(key, value []byte) bool {
		return isListed[string(key)] && sizes.includesRequest(decodeRequestRow(key, value))
	}
	for _, keyspace := range []byte{tableNamedRequests, tableUUIDRequests} {
		if err := copyRows(ctx, keyspace, isSelected); err != nil {
			return err
		}
	}
	b.storeQueuedRequests()
	for key := range isListed {
		if _, found := b.State.Get([]byte(key)); !found {
			return fmt.Errorf("%w of a request id from rule version 1", ErrRowsLost)
		}
	}
	return loss
}
