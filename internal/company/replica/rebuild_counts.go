package replica

import (
	"context"

	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// excludeCountedRequests returns gaps unchanged if keyspace has fewer ids than the flush has counted. Otherwise it
// returns their parts that may hold a live id from before the counts.
func (b *rebuilder) excludeCountedRequests(ctx context.Context, keyspace byte, gaps []rowGap) ([]rowGap, error) {
	if len(gaps) == 0 {
		return nil, nil
	}
	counts := &b.flushed.requests.counts
	expectedCount := counts.dated.sumCounts()
	if keyspace == tableUndatedRequests {
		expectedCount = counts.undated.sumCounts() + counts.permanentCount
	}
	if actualCount, err := b.countRequests(ctx, keyspace); err != nil || actualCount != expectedCount {
		return gaps, err
	}
	if keyspace == tableDatedRequests && b.flushed.requests.clock.firstDatedBucket >= counts.uncountedDatedEnd {
		return nil, nil
	}
	return intersectGaps(gaps, []rowGap{{lastKey: unboundedGap.lastKey, end: counts.start}}), nil
}

// countRequests returns the number of live ids in keyspace, the archived ones included, that requestCounts covers.
func (b *rebuilder) countRequests(ctx context.Context, keyspace byte) (idCount uint64, err error) {
	addRequest := func(key, value []byte) {
		request := decodeRequestRow(key, value)
		if request.Phase != PhaseQueued && !b.flushed.requests.counts.start.includesRequest(request) {
			idCount++
		}
	}
	isArchived := func(value []byte) bool {
		return getRequestIDPosition(&table.Row{Value: value}) < b.flushed.catalog.Indexes[cold.RequestIDs].PurgeLimit
	}
	rows := b.State.NewIterator([]byte{keyspace}, []byte{keyspace + 1})
	for rows.Next() {
		if !isArchived(rows.Value()) {
			addRequest(rows.Key(), rows.Value())
		}
	}
	if err := rows.Close(); err != nil || keyspace == tableDatedRequests {
		return idCount, err
	}
	err = b.visitColdRequests(ctx, func(key, value []byte) {
		if isArchived(value) {
			addRequest(key, value)
		}
	})
	return idCount, err
}
