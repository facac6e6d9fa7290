package pacing

import (
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// writeWeight is the number of disk writes that the disk's delay mostly reflects.
	writeWeight = 128
	// maxWriteQueueing caps one sample, so that a stall does not slow the entries after it.
	maxWriteQueueing = 2 * maxResourceQueueing
	// The fastest write of the last one or two floorPeriods is taken as that of an idle disk.
	floorPeriod = 5 * time.Second

	// commitProcessorTime is about the processor time on the path of one commit, over all its nodes.
	commitProcessorTime = 2500 * time.Microsecond
	// utilizationWeight damps the feedback from the intervals to the utilization.
	utilizationWeight = 2
)

// Meter measures the Queueing of one node. It is safe for concurrent use, and its zero value reports none.
type Meter struct {
	mutex sync.Mutex
	// floor and previousFloor are the fastest writes since periodStart, and in the period before.
	floor, previousFloor time.Duration
	periodStart          time.Time
	diskQueueing         time.Duration
	utilization          float64
}

// RecordDiskWrite takes the duration of a durable write of the company log that has finished at now.
func (m *Meter) RecordDiskWrite(now time.Time, duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.periodStart.IsZero() {
		m.floor = duration
	}
	if now.Sub(m.periodStart) >= floorPeriod {
		m.previousFloor, m.floor, m.periodStart = m.floor, duration, now
	}
	m.floor = min(m.floor, duration)
	sample := min(duration-min(m.floor, m.previousFloor), maxWriteQueueing)
	m.diskQueueing = timing.UpdateAverage(m.diskQueueing, sample, writeWeight)
}

// RecordUtilization takes a sample of the busy fraction of the node's processors.
func (m *Meter) RecordUtilization(utilization float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.utilization = timing.UpdateAverage(m.utilization, utilization, utilizationWeight)
}

// GetQueueing returns the current delays.
func (m *Meter) GetQueueing() Queueing {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// A single server delays a job by busy / (1 - busy) of its own time. A node has a few processors, and a job waits
	// only while all are busy.
	busy := min(m.utilization, 0.99)
	processors := time.Duration(float64(commitProcessorTime) * busy * busy * busy / (1 - busy))
	return Queueing{Disk: min(m.diskQueueing, maxResourceQueueing), Processors: min(processors, maxResourceQueueing)}
}
