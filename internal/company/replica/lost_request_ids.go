package replica

import (
	"fmt"
	"time"
)

// ApplyWithRetries is Apply for a replica that has lost request ids. retryIndexes is the Output.RetryIndexes of this
// entry on a replica that had them.
func (r *Replica) ApplyWithRetries(index uint64, data []byte, retryIndexes []int) (Output, error) {
	if len(retryIndexes) == 0 {
		return r.Apply(index, data)
	}
	prepared := r.PrepareEntry(data)
	for _, retryIndex := range retryIndexes {
		if retryIndex >= len(prepared.parsed) {
			return Output{}, fmt.Errorf("log entry %d has %d records, but record %d is listed as a retry",
				index, len(prepared.parsed), retryIndex)
		}
		prepared.parsed[retryIndex].request.isRetry = true
	}
	return r.ApplyPrepared(index, prepared)
}

// GetLastIDTime returns a time that no remembered UUIDv7 id is dated after.
func (r *Replica) GetLastIDTime() time.Time {
	r.stateMutex.RLock()
	defer r.stateMutex.RUnlock()
	lastTime := r.requests.clock.lastEarlyTime
	for _, bucket := range r.requests.clock.datedBuckets {
		lastTime = max(lastTime, bucket.lastTime)
	}
	return time.UnixMilli(lastTime)
}

// GetFirstIDTimeAfter returns a time after startTime. No remembered UUIDv7 id is dated between the two.
func (r *Replica) GetFirstIDTimeAfter(startTime time.Time) time.Time {
	r.stateMutex.RLock()
	defer r.stateMutex.RUnlock()
	firstTime := startTime.UnixMilli() + 1
	for _, bucket := range r.requests.clock.datedBuckets {
		if bucket.lastTime >= firstTime {
			return time.UnixMilli(firstTime)
		}
	}
	return time.UnixMilli(max(firstTime, r.requests.clock.firstEarlyTime))
}

// ExpireUnknownIDs refuses every UUIDv7 id up to lastTime that has no row, because it may be a lost one.
func (r *Replica) ExpireUnknownIDs(lastTime time.Time) {
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	r.requests.clock.forgottenTime = max(r.requests.clock.forgottenTime, lastTime.UnixMilli())
}
