package node

import (
	"log/slog"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/tuning"
)

const (
	// minStallTime is the delay of a periodic timer from which the node logs a stall.
	minStallTime = 250 * time.Millisecond
	// stallSampleInterval bounds the time before a stall that its logged causes also cover.
	stallSampleInterval = 2 * time.Second
)

// stallMonitor logs why the whole process did not run. The zero value is ready to use.
type stallMonitor struct {
	tickTime, sampleTime time.Time
	sample               tuning.StallCauses
}

// recordTick is called once in each interval.
func (m *stallMonitor) recordTick(logger *slog.Logger, now time.Time, interval time.Duration) {
	previous := *m
	m.tickTime = now
	delay := now.Sub(previous.tickTime) - interval
	isStalled := delay >= minStallTime && !previous.tickTime.IsZero()
	if isStalled || now.Sub(m.sampleTime) >= stallSampleInterval {
		m.sampleTime, m.sample = now, tuning.ReadStallCauses()
	}
	if isStalled {
		before, after := previous.sample, m.sample
		logger.Warn("the process was stalled", "stall_ms", delay.Milliseconds(),
			"period_ms", now.Sub(previous.sampleTime).Milliseconds(),
			"steal_ms", (after.Steal - before.Steal).Milliseconds(),
			"processor_wait_ms", (after.Processor - before.Processor).Milliseconds(),
			"memory_wait_ms", (after.Memory - before.Memory).Milliseconds(),
			"disk_wait_ms", (after.Disk - before.Disk).Milliseconds(),
			"collection_ms", (after.Collection - before.Collection).Milliseconds())
	}
}
