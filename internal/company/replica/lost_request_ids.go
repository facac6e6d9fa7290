package replica

import "time"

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
