package node

import (
	"context"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// Amounts of unflushed work, in units of one flush.
const (
	// From separateFlushDemand on, the log lane flushes without waiting for the shared lane.
	separateFlushDemand = 2
	// At maxFlushDemand a lane waits for the running flush. It bounds memory on a slow disk.
	maxFlushDemand = 3
)

const (
	// A requested flush waits for the shared lane for up to sharedFlushTimeout.
	sharedFlushTimeout = time.Second
	flushPollInterval  = 5 * time.Millisecond
)

// maxReplayTime of work calls for a flush, because a restart repeats that work. A limit on entries alone lets a slow
// or overloaded node replay for tens of seconds.
const maxReplayTime = 3 * time.Second

// flusher is the state of a stateMachine's flushes.
type flusher struct {
	// done is closed when the last flush ends, and nil before the first. err is valid from then on.
	done chan struct{}
	err  error
	// isRequested makes the next flush due.
	isRequested bool
	// phase, random in [0, 1), advances the first flush. Replicas apply the same entries, so
	// they would otherwise all flush at once, and no majority would be free of that load.
	phase float64
	// busyTime is how long the two lanes have worked since the last flush began.
	busyTime time.Duration
}

// isDue is given the higher of the lanes' demands.
func (f *flusher) isDue(demand float64) bool {
	return f.isRequested || max(demand, f.busyTime.Seconds()/maxReplayTime.Seconds())+f.phase >= 1
}

func (f *flusher) isRunning() bool {
	select {
	case <-f.done:
		return false
	default:
		return f.done != nil
	}
}

// flushIfDueLocked is called by the goroutine of either lane, with that lane's demand. It waits only if that
// lane is the one with too much unflushed work.
func (m *stateMachine) flushIfDueLocked(ownDemand float64) error {
	f := &m.flusher
	if f.isRunning() && ownDemand < maxFlushDemand {
		return nil
	}
	if err := m.waitForFlushLocked(); err != nil {
		return err
	}
	logDemand, sharedDemand := m.replica.GetFlushDemand()
	isDue := f.isDue(max(logDemand, sharedDemand))
	if isDue && m.replica.CanFlushSharedLane() || logDemand >= separateFlushDemand && m.replica.CanFlush() {
		m.startFlushLocked()
	}
	return nil
}

func (m *stateMachine) startFlushLocked() {
	commit, done := m.replica.BeginFlush(), make(chan struct{})
	m.flusher = flusher{done: done}
	m.sharedLane.wake() // It may have waited for this flush.
	m.group.Go(func() error {
		defer close(done)
		m.flusher.err = commit()
		return m.flusher.err
	})
}

// waitForFlushLocked returns once no flush is running, and releases the mutex meanwhile.
func (m *stateMachine) waitForFlushLocked() error {
	for m.flusher.isRunning() {
		done := m.flusher.done
		m.mutex.Unlock()
		<-done
		m.mutex.Lock()
	}
	return m.flusher.err
}

// flushUpTo makes the applied entries up to index durable, without holding up either lane.
func (m *stateMachine) flushUpTo(ctx context.Context, index uint64) error {
	deadline := time.Now().Add(sharedFlushTimeout)
	for interval := time.Duration(0); m.GetDurableIndex() < index; interval = flushPollInterval {
		if !timing.Sleep(ctx, interval) {
			return ctx.Err()
		}
		if err := m.requestFlush(time.Now().After(deadline)); err != nil {
			return err
		}
	}
	return nil
}

// requestFlush starts a flush if that is possible now, and waits for the running one.
func (m *stateMachine) requestFlush(mayOmitSharedLane bool) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.flusher.isRunning() {
		m.flusher.isRequested = true
		if m.replica.CanFlushSharedLane() || mayOmitSharedLane && m.replica.CanFlush() {
			m.startFlushLocked()
		}
	}
	return m.waitForFlushLocked()
}

// flushAndWait makes everything that is applied durable. The shared lane must be stopped.
func (m *stateMachine) flushAndWait() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.waitForFlushLocked(); err != nil {
		return err
	}
	return m.replica.BeginFlush()()
}
