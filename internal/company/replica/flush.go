package replica

import (
	"errors"

	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/storage"
)

// Either of these amounts since the last flush calls for the next. They bound the size of the company log.
const (
	flushLogBytes     = 192 << 20
	flushMilliseconds = 60_000
)

// A flush omits the shared lane while a custom contract's results are not verified, so that a restart with corrected
// code executes them again. Under a steady load that is always so. From maxUnverifiedFlushDemand on, the lane therefore
// waits for a certificate and a flush. That certificate may need later slots, so after flushBarrierTickCount calls of
// ExpireFlushBarrier the lane goes on for another flushBarrierStep.
const (
	maxUnverifiedFlushDemand = 2
	flushBarrierTickCount    = 8
	flushBarrierStep         = 0.25
)

// flushBarrier stops the shared lane at a slot that can be verified and flushed.
type flushBarrier struct {
	isActive  bool
	tickCount int
	// extendedDemand is the flush demand below which an expired barrier stays inactive.
	extendedDemand float64
}

var errTaskOutstanding = errors.New("a flush must wait for the outstanding shared task")

// unflushedLog measures the log entries since the last flush.
type unflushedLog struct {
	byteCount    int
	milliseconds int64
}

// GetFlushDemand returns the unflushed work of each lane, as a fraction of the amount that calls for a flush.
func (r *Replica) GetFlushDemand() (logLane, sharedLane float64) {
	return max(r.getLogLaneSizeDemand(), float64(r.unflushed.milliseconds)/flushMilliseconds), r.shared.flushDemand
}

// GetSizeDemand returns the higher result of GetFlushDemand, as if no time had passed since the last flush.
func (r *Replica) GetSizeDemand() float64 { return max(r.getLogLaneSizeDemand(), r.shared.flushDemand) }

func (r *Replica) getLogLaneSizeDemand() float64 {
	return max(float64(r.unflushed.byteCount)/flushLogBytes, r.writer.GetFlushDemand())
}

// CanFlushSharedLane reports whether BeginFlush would include the shared lane now.
func (r *Replica) CanFlushSharedLane() bool {
	return r.shared.task == nil && len(r.shared.verifier.customContracts) == 0
}

// updateFlushBarrier follows each task.
func (r *Replica) updateFlushBarrier() {
	s := &r.shared
	if s.flushDemand >= max(maxUnverifiedFlushDemand, s.flushBarrier.extendedDemand) && !r.CanFlushSharedLane() {
		s.flushBarrier.isActive = true
	}
}

// getExecutableSlot returns the last slot that the next task may execute.
func (r *Replica) getExecutableSlot() uint64 {
	s := &r.shared
	switch executedSlot := s.position.Checkpoint.Slot; {
	case !s.flushBarrier.isActive || r.rules.Version == ruleVersion1:
		return r.getWovenSlot()
	case len(s.verifier.customContracts) == 0:
		return executedSlot
	case r.needsWeaveEntry():
		return executedSlot + 1 // A weave entry does not name its slot.
	default:
		return min(r.getWovenSlot(), s.verifier.findNextComparableSlot(executedSlot))
	}
}

// ExpireFlushBarrier bounds the time for which the shared lane waits for a flush. The driver calls it at the interval
// of RepeatLostMarkers, and then checks HasSharedWork.
func (r *Replica) ExpireFlushBarrier() {
	s := &r.shared
	if s.flushBarrier.isActive {
		if s.flushBarrier.tickCount++; s.flushBarrier.tickCount >= flushBarrierTickCount {
			s.flushBarrier = flushBarrier{extendedDemand: s.flushDemand + flushBarrierStep}
		}
	}
}

// CanFlush reports whether BeginFlush can flush at least the log lane now.
func (r *Replica) CanFlush() bool {
	return r.shared.retainsBlocks || r.CanFlushSharedLane() || r.isAwaitingSnapshot() && r.shared.flushedSlot > 0
}

// BeginFlush captures what is applied so far; CanFlush must be true. The returned function makes it durable.
// It may run on another goroutine while both lanes go on, and must return before the next BeginFlush,
// Reload or Close.
func (r *Replica) BeginFlush() (commit func() error) {
	if err := r.err; err != nil {
		return func() error { return err }
	}
	if !r.CanFlush() {
		return func() error { return errTaskOutstanding }
	}
	var flushes []*storage.Flush
	if s := &r.shared; r.CanFlushSharedLane() {
		s.lane.Lock()
		flushes = append(flushes, s.lane.BeginFlush())
		s.lane.Unlock()
		s.flushedSlot, s.flushDemand, s.flushBarrier = s.position.Checkpoint.Slot, 0, flushBarrier{}
	}
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	r.blocks.spoolBlocks(r.writer.State, max(r.shared.flushedSlot, r.getSkippedSlot()))
	r.releaseHeldRows()
	var files sharedlane.ParticipantFiles
	metadata := r.encodeMetadata(&files)
	flushes = append(flushes, r.writer.BeginFlush(metadata, files.ListAttachments(r.writer.State)...))
	r.unflushed = unflushedLog{}
	index, archived, head := r.appliedIndex, r.storage.Cold, new(r.cold.head)
	return func() error {
		if err := storage.CommitFlushes(flushes...); err != nil {
			return err
		}
		archived.SetDurableHead(head)
		r.durableIndex.Store(index)
		return nil
	}
}

// GetDurableIndex returns the log index of the last completed flush. It is safe for concurrent use.
func (r *Replica) GetDurableIndex() uint64 { return r.durableIndex.Load() }
