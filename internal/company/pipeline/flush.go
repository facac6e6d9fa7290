package pipeline

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// Amounts of unflushed work, in units of one flush.
const (
	// From separateFlushDemand on, the log lane flushes without waiting for the shared lane.
	separateFlushDemand = 2
	// At maxFlushDemand a lane waits for the running flush. It bounds memory on a slow disk.
	maxFlushDemand = 3
)

const (
	// maxReplayTime of work calls for a flush, because a restart repeats that work. A limit on entries alone lets a slow
	// or overloaded node replay for tens of seconds.
	maxReplayTime = time.Second
	// StartupPeriod is the time after its start in which a node postpones background work, because writes may be waiting
	// for its replay.
	StartupPeriod = 10 * time.Second
)

// A node that becomes idle after much work flushes at once. That flush would otherwise delay the commits of the next
// load; journal/stages.md has the measurements.
const (
	// A node is idle after idleTickCount ticks in each of which its lanes have worked for under maxIdleTickTime.
	idleTickCount   = 3
	maxIdleTickTime = TickInterval / 100
	// Much work is at least minIdleFlushDemand by its size, and has taken at least minIdleFlushTime.
	minIdleFlushDemand = 0.2
	minIdleFlushTime   = maxReplayTime / 10
)

// flush is one flush of the replica.
type flush struct {
	// commit makes it durable, or waits for the goroutine that has begun to.
	commit func() error
	isDone atomic.Bool
}

// flusher is the state of a Pipeline's flushes.
type flusher struct {
	// last is nil before the first flush.
	last *flush
	// isRequested makes the next flush due.
	isRequested bool
	// phase, random in [0, 1), advances the first flush. Replicas apply the same entries, so
	// they would otherwise all flush at once, and no majority would be free of that load.
	phase float64
	// busyTime is how long the two lanes have worked since the last flush began.
	busyTime time.Duration
	// startupEndTime is the time before which busyTime makes no flush due.
	startupEndTime time.Time
	// tickBusyTime is busyTime at the last tick, and idleCount the number of idle ticks in a row.
	tickBusyTime time.Duration
	idleCount    int
}

func newFlusher(now time.Time, phase float64) flusher {
	return flusher{phase: phase, startupEndTime: now.Add(time.Duration((2 - phase) * float64(StartupPeriod)))}
}

// isDue is given the higher of the lanes' demands.
func (f *flusher) isDue(now time.Time, demand float64) bool {
	if !now.Before(f.startupEndTime) {
		demand = max(demand, f.busyTime.Seconds()/maxReplayTime.Seconds())
	}
	return f.isRequested || demand+f.phase >= 1
}

func (f *flusher) isRunning() bool { return f.last != nil && !f.last.isDone.Load() }

func (f *flusher) hasMuchWork(sizeDemand float64) bool {
	return sizeDemand >= minIdleFlushDemand && f.busyTime >= minIdleFlushTime
}

// recordTick reports whether the node is idle.
func (f *flusher) recordTick() (isIdle bool) {
	if f.idleCount++; f.busyTime-f.tickBusyTime >= maxIdleTickTime {
		f.idleCount = 0
	}
	f.tickBusyTime = f.busyTime
	return f.idleCount >= idleTickCount
}

// flushIfIdleLocked is called at each tick.
func (p *Pipeline) flushIfIdleLocked() {
	f := &p.flusher
	isIdle := f.recordTick()
	if _, err := p.replica.GetProgress(); err != nil || p.sharedLane.isSuspended {
		return
	}
	if isIdle && !f.isRunning() && f.hasMuchWork(p.replica.GetSizeDemand()) && p.replica.CanFlushSharedLane() {
		p.startFlushLocked()
	}
	p.publishFlushDemandLocked()
}

// IsFlushPending reports whether a flush is running, or will start once the node is idle. It never waits for a lane.
func (p *Pipeline) IsFlushPending() bool { return p.isFlushPending.Load() }

// flushIfDueLocked is called by the goroutine of either lane, with that lane's demand. It waits only if that
// lane is the one with too much unflushed work.
func (p *Pipeline) flushIfDueLocked(ownDemand float64) error {
	f := &p.flusher
	p.publishFlushDemandLocked()
	if f.isRunning() && ownDemand < maxFlushDemand {
		return nil
	}
	if err := p.waitForFlushLocked(); err != nil {
		return err
	}
	logDemand, sharedDemand := p.replica.GetFlushDemand()
	isDue := f.isDue(p.options.Scheduler.GetTime(), max(logDemand, sharedDemand))
	if isDue && p.replica.CanFlushSharedLane() || logDemand >= separateFlushDemand && p.replica.CanFlush() {
		p.startFlushLocked()
	}
	return nil
}

func (p *Pipeline) publishFlushDemandLocked() {
	logDemand, sharedDemand := p.replica.GetFlushDemand()
	p.flushDemandBits.Store(math.Float64bits(max(logDemand, sharedDemand)))
	p.isFlushPending.Store(p.flusher.isRunning() || p.flusher.hasMuchWork(p.replica.GetSizeDemand()))
}

// GetFlushDemand returns the work for which no flush has begun, in units of one flush. It never waits for a lane.
func (p *Pipeline) GetFlushDemand() float64 { return math.Float64frombits(p.flushDemandBits.Load()) }

// GetSizeDemand is replica.Replica.GetSizeDemand.
func (p *Pipeline) GetSizeDemand() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.replica.GetSizeDemand()
}

func (p *Pipeline) startFlushLocked() {
	started, commit := new(flush), p.replica.BeginFlush()
	started.commit = sync.OnceValue(func() error {
		defer started.isDone.Store(true)
		return commit()
	})
	p.flusher = flusher{last: started}
	p.publishFlushDemandLocked()
	p.options.WakeSharedLane() // It may have waited for this flush.
	p.options.StartFlush(started.commit)
}

// waitForFlushLocked returns the error of the last flush once none is running, and releases the mutex meanwhile.
func (p *Pipeline) waitForFlushLocked() error {
	for p.flusher.isRunning() {
		running := p.flusher.last
		p.mutex.Unlock()
		err := running.commit()
		p.mutex.Lock()
		if err != nil {
			return err
		}
	}
	if p.flusher.last == nil {
		return nil
	}
	return p.flusher.last.commit()
}

// RequestFlush does nothing while a flush is running. Otherwise it starts one, now or as soon as the shared lane can
// take part.
func (p *Pipeline) RequestFlush(mayOmitSharedLane bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.flusher.isRunning() {
		p.flusher.isRequested = true
		if p.replica.CanFlushSharedLane() || mayOmitSharedLane && p.replica.CanFlush() {
			p.startFlushLocked()
		}
	}
}

// WaitForFlush returns the error of the last flush once none is running. It holds up neither lane.
func (p *Pipeline) WaitForFlush() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.waitForFlushLocked()
}

// FlushAndWait makes everything that is applied durable. Both lanes must be stopped.
func (p *Pipeline) FlushAndWait() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.waitForFlushLocked(); err != nil {
		return err
	}
	return p.replica.BeginFlush()()
}
