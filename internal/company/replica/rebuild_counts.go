package replica

// excludeCountedRequests returns gaps unchanged if keyspace has fewer ids than the flush has counted. Otherwise it
// returns their parts that may hold a live id from before the counts.
func (b *rebuilder) excludeCountedRequests(keyspace byte, gaps []rowGap) ([]rowGap, error) {
	// A later source may have copied ids from rule version 1, which could then stand in for lost ones.
	if len(gaps) == 0 || b.flushed.requests.hasVersion1Rows() {
		return gaps, nil
	}
	counts := &b.flushed.requests.counts
	expectedCount := counts.dated.sumCounts()
	if keyspace == tableUndatedRequests {
		expectedCount = counts.undated.sumCounts() + counts.permanentCount
	}
	if actualCount, err := b.countRequests(keyspace); err != nil || actualCount != expectedCount {
		return gaps, err
	}
	if keyspace == tableDatedRequests && b.flushed.requests.clock.firstDatedBucket >= counts.uncountedDatedEnd {
		return nil, nil
	}
	return intersectGaps(gaps, []rowGap{{lastKey: unboundedGap.lastKey, end: counts.start}}), nil
}

// countRequests returns the number of live ids in keyspace that requestCounts covers.
func (b *rebuilder) countRequests(keyspace byte) (idCount uint64, err error) {
	rows := b.State.NewIterator([]byte{keyspace}, []byte{keyspace + 1})
	for rows.Next() {
		request := decodeRequestRow(rows.Key(), rows.Value())
		if request.Phase != PhaseQueued && !b.flushed.requests.counts.start.includesRequest(request) {
			idCount++
		}
	}
	return idCount, rows.Close()
}
