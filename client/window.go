package client

import "time"

const (
	// A lane is overloaded if each response has been late for overloadDuration, and its backlog has grown meanwhile. The
	// backlog of a failover, an outage or a burst shrinks instead.
	overloadDuration = 500 * time.Millisecond
	minWindowBytes   = 512 << 10
)

// targetLatencies are the times from queueing a call after which its response is late.
var targetLatencies = [laneCount]time.Duration{
	lanePrivate: 300 * time.Millisecond, laneShared: 1500 * time.Millisecond, laneRead: 1500 * time.Millisecond,
}

// window limits the pending bytes of an overloaded lane to what it completes in its target latency. A node that reads
// its stream too slowly never sees the calls that wait in the client, and so refuses none. They would all time out, and
// delay the other lanes too (journal/overload.md).
type window struct {
	// limitBytes is 0 unless the lane is overloaded.
	limitBytes int
	// lateTime, unless zero, is since when each response has been late. The lane then had lateBytes pending.
	lateTime  time.Time
	lateBytes int
	// minLatency is the lowest so far. Twice that is never late, so that a long round trip limits nothing.
	minLatency time.Duration
}

// recordResponse takes each successful call of a lane that has pendingBytes of at most maxBytes.
func (w *window) recordResponse(now time.Time, answered *call, pendingBytes, maxBytes int) {
	latency := now.Sub(answered.queueTime)
	if w.minLatency == 0 || latency < w.minLatency {
		w.minLatency = latency
	}
	target := max(targetLatencies[answered.lane], 2*w.minLatency)
	if latency <= target {
		if w.lateTime = (time.Time{}); w.limitBytes != 0 {
			w.limitBytes += answered.chargedBytes / 4
		}
		if w.limitBytes >= maxBytes || 8*pendingBytes < w.limitBytes && latency < target/4 {
			w.limitBytes = 0
		}
		return
	}
	if now.Sub(w.lateTime) >= overloadDuration {
		if w.limitBytes == 0 && !w.lateTime.IsZero() && pendingBytes > min(w.lateBytes, maxBytes/2) {
			w.limitBytes = maxBytes
		}
		w.lateTime, w.lateBytes = now, pendingBytes
	}
	completedBytes := int(float64(answered.precedingBytes) * target.Seconds() / latency.Seconds())
	w.limitBytes = min(w.limitBytes, max(completedBytes, minWindowBytes))
}
