package replica

import (
	"errors"

	"github.com/nerova-freight/ledger/internal/storage"
)

// Either of these amounts since the last flush calls for the next. They bound the size of the company log.
const (
	flushLogBytes     = 192 << 20
	flushMilliseconds = 60_000
)

// maxUncertifiedFlushDemand is the shared lane's demand up to which a flush omits it while a custom
// contract's results have no certificate. A restart with corrected code then executes them again.
const maxUncertifiedFlushDemand = 2

var errTaskOutstanding = errors.New("a flush must wait for the outstanding shared task")

// unflushedLog measures the log entries since the last flush.
type unflushedLog struct {
	byteCount    int
	milliseconds int64
}

// GetFlushDemand returns the unflushed work of each lane, as a fraction of the amount that calls for a flush.
func (r *Replica) GetFlushDemand() (logLane, sharedLane float64) {
	logLane = max(
		float64(r.unflushed.byteCount)/flushLogBytes,
		float64(r.unflushed.milliseconds)/flushMilliseconds,
		r.writer.GetFlushDemand(),
	)
	return logLane, r.shared.flushDemand
}

// CanFlushSharedLane reports whether BeginFlush would include the shared lane now.
func (r *Replica) CanFlushSharedLane() bool {
	s := &r.shared
	isVerified := len(s.verifier.customContracts) == 0
	return s.task == nil && (isVerified || !s.verifier.hasDiverged && s.flushDemand >= maxUncertifiedFlushDemand)
}

// CanFlush reports whether BeginFlush can flush at least the log lane now.
func (r *Replica) CanFlush() bool { return r.shared.retainsBlocks || r.CanFlushSharedLane() }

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
		s.flushedSlot, s.flushDemand = s.position.Checkpoint.Slot, 0
	}
	r.stateMutex.Lock()
	defer r.stateMutex.Unlock()
	r.blocks.spoolBlocks(r.writer.State, r.shared.flushedSlot)
	flushes = append(flushes, r.writer.BeginFlush(r.encodeMetadata()))
	r.unflushed = unflushedLog{}
	index := r.appliedIndex
	return func() error {
		if err := storage.CommitFlushes(flushes...); err != nil {
			return err
		}
		r.durableIndex.Store(index)
		return nil
	}
}

// GetDurableIndex returns the log index of the last completed flush. It is safe for concurrent use.
func (r *Replica) GetDurableIndex() uint64 { return r.durableIndex.Load() }
