package replica

// QueryMemoryBytes limits what all queries reserve together, for work whose size the ledger decides.
const QueryMemoryBytes = 128 << 20

// TryReserveMemory adds byteCount to what the query holds until it ends, and reports whether there was room. A query
// that holds all of QueryMemoryBytes may go on.
func (q *Query) TryReserveMemory(byteCount int) bool {
	growth := min(int64(byteCount), QueryMemoryBytes-q.reservedBytes)
	if growth > 0 && !q.replica.queryMemory.TryAcquire(growth) {
		return false
	}
	q.reservedBytes += growth
	return true
}

// WaitForMemory raises what the query holds to byteCount, and waits for room until the query's context ends.
func (q *Query) WaitForMemory(byteCount int) error {
	growth := max(0, int64(byteCount)-q.reservedBytes)
	if growth == 0 {
		return nil
	}
	q.unlockLane()
	err := q.replica.queryMemory.Acquire(q.ctx, growth)
	if err == nil {
		q.reservedBytes += growth
	}
	return err
}

func (q *Query) releaseMemory() {
	if q.reservedBytes > 0 {
		q.replica.queryMemory.Release(q.reservedBytes)
	}
}
