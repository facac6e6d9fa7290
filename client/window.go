package client

import (
	"math"
	"time"
)

// journal/admission.md has the measurements behind these values.
const (
	// minWindowBytes is added to each window, which makes the windows of competing Clients converge to one size.
	minWindowBytes = 512 << 10
	// enforcementTime is how long a window stays in force after it was last more than half full.
	enforcementTime = time.Second
)

// queueDelays holds, for each lane, the time for which operations may wait beyond its lowest latency.
var queueDelays = [laneCount]time.Duration{
	lanePrivate: 250 * time.Millisecond, laneShared: 800 * time.Millisecond, laneRead: 700 * time.Millisecond,
}

// window limits the pending bytes of an overloaded lane to those that it completes within its lowest latency plus
// its queue delay. The node then stays busy, but has no reason to refuse a call. A burst or an outage is no overload,
// so the window applies only after calls have completed for a while without shortening the backlog enough.
type window struct {
	minLatency time.Duration
	// recentBytes is the exponentially decaying sum of the completed calls, as of completionTime.
	recentBytes    float64
	completionTime time.Time
	// excessStartTime is when the pending bytes were last within the window, or the last stall ended.
	excessStartTime time.Time
	enforcementEnd  time.Time
}

func (w *window) getWindowBytes() int { return minWindowBytes + int(w.recentBytes) }

// recordCompletion takes a call that has succeeded. pendingBytes includes it.
func (w *window) recordCompletion(now time.Time, completed *call, pendingBytes int) {
	if latency := now.Sub(completed.sendTime); latency < w.minLatency || w.completionTime.IsZero() {
		w.minLatency = latency
	}
	targetLatency, gap := w.minLatency+queueDelays[completed.lane], now.Sub(w.completionTime)
	w.recentBytes = w.recentBytes*math.Exp(-float64(gap)/float64(targetLatency)) + float64(completed.chargedBytes)
	w.completionTime = now
	if pendingBytes <= w.getWindowBytes() || gap > 2*targetLatency {
		w.excessStartTime = now
	}
	isStillNeeded := now.Before(w.enforcementEnd) && 2*pendingBytes > w.getWindowBytes()
	if isStillNeeded || now.Sub(w.excessStartTime) > 2*targetLatency {
		w.enforcementEnd = now.Add(enforcementTime)
	}
}

// isWindowFull reports whether a lane with pendingBytes must take no new operation.
func (w *window) isWindowFull(pendingBytes int) bool {
	return pendingBytes >= w.getWindowBytes() && time.Until(w.enforcementEnd) > 0
}
