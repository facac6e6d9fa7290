package replica

import (
	"context"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/viewlog"
	"github.com/nerova-freight/ledger/ledger"
)

// flushedEntryReadTimeout keeps Open from waiting for an archive that does not answer.
const flushedEntryReadTimeout = 10 * time.Second

// sharedState is what the driver knows of this node's shared lane. It depends on timing, so nothing that
// the log lane writes to its chain or to a contract's state may depend on it.
type sharedState struct {
	lane *sharedlane.Lane
	// task is the outstanding task, or nil. The other fields describe the lane before it.
	task         *SharedTask
	position     sharedlane.Position
	flushDemand  float64
	flushedSlot  uint64
	flushBarrier flushBarrier
	stall        certificateStall
	// retainsBlocks keeps executed blocks until the lane has flushed them, so that the log lane can flush
	// alone. Only custom code can hang or diverge, so other nodes save that memory.
	retainsBlocks bool
	// unmarked holds the executed slots after the last marker.
	unmarked []unmarkedSlot
	// unverifiedFlushSlot is the result of findUnverifiedFlushSlot at Open on a node with custom code, and 0 otherwise.
	unverifiedFlushSlot uint64
	// proposedSlot is the last slot whose marker was in an Output, and awaitedSlot its value at the last
	// RepeatLostMarkers.
	proposedSlot, awaitedSlot uint64
	// lastAwaitedBatch is the last batch with a request for which a client of this node waits.
	lastAwaitedBatch uint64
	// delayedEvents holds the awaited requests of marked batches that the lane has not executed, by batch number.
	delayedEvents map[uint64][]RequestEvent
	verifier      verifier
	// pause lasts until Reload, and hang until the outstanding task ends. Both wrap ErrSharedLanePaused.
	pause, hang error
}

// openSharedLane opens the lane at its last flush. unmarked holds the slots from the last marker up to it.
func (r *Replica) openSharedLane(unmarked []*sharedlane.Summary) error {
	target := r.storage.GetLane(storage.SharedChain)
	var files sharedlane.ParticipantFiles
	position, err := r.decodeSharedPosition(target.GetMetadata(), &files)
	if err == nil {
		err = files.Load(target.State)
	}
	if err != nil {
		return err
	}
	opened, err := sharedlane.Open(sharedlane.Options{
		Company: r.options.Company, Genesis: r.options.Genesis, Contracts: r.options.Contracts,
		CheckEngine: r.options.CheckEngine, Observer: r.options.SharedObserver,
		HandleCapture: r.options.HandleCapture, ViewPublisher: &viewlog.Publisher{},
	}, target, position)
	if err != nil {
		return err
	}
	r.shared = sharedState{
		lane: opened, position: opened.GetPosition(),
		verifier: verifier{customContracts: map[string]uint64{}}, delayedEvents: map[uint64][]RequestEvent{},
	}
	s := &r.shared
	hasCustomCode := runsCustomCodeInSharedLane(r.options.Contracts)
	// Under rule version 1, other companies may run a shared contract of which this node does not know.
	s.retainsBlocks = hasCustomCode || !s.position.Config.HasRuleVersion(consortium.RuleVersion2)
	if s.retainsBlocks {
		opened.EnableWrittenKeyHashes()
	}
	s.flushedSlot = s.position.Checkpoint.Slot
	if position == nil {
		return nil
	}
	for _, summary := range unmarked {
		s.unmarked = append(s.unmarked, unmarkedSlot{Summary: summary, hasUnknownWrites: true})
		s.verifier.executed = appendBounded(s.verifier.executed, summary.Checkpoint)
	}
	if len(unmarked) == 0 {
		s.verifier.executed = append(s.verifier.executed, position.Checkpoint)
	} else if hasCustomCode {
		s.unverifiedFlushSlot = r.findUnverifiedFlushSlot(unmarked)
	}
	r.pauseSharedLane(s.verifier.addCertified(r.certificate.Checkpoint))
	for _, certificate := range r.unmarkedCertificates {
		r.pauseSharedLane(s.verifier.addCertified(certificate.Checkpoint))
	}
	return nil
}

// findUnverifiedFlushSlot returns the last of the flushed slots in unmarked that may depend on custom code, or 0. An
// earlier release may have flushed it unverified. That is the last one of all if the chain cannot show otherwise.
func (r *Replica) findUnverifiedFlushSlot(unmarked []*sharedlane.Summary) (slot uint64) {
	ctx, cancel := context.WithTimeout(context.Background(), flushedEntryReadTimeout)
	defer cancel()
	marked, last := r.marked.Checkpoint, unmarked[len(unmarked)-1].Checkpoint
	if root, err := r.storage.Shared.GetRootAt(ctx, marked.Size); err != nil || root != marked.Root {
		return last.Slot
	}
	err := r.storage.Shared.Read(ctx, marked.Size, last.Size, func(index uint64, data []byte) error {
		for unmarked[0].Checkpoint.Size <= index {
			unmarked = unmarked[1:]
		}
		entry, err := ledger.DecodeEntry(data)
		if entry.Kind == ledger.KindShared && !r.options.Contracts.IsBuiltIn(entry.Transaction.Contract) {
			slot = unmarked[0].Checkpoint.Slot
		}
		return err
	})
	if err != nil {
		return last.Slot
	}
	return slot
}

func runsCustomCodeInSharedLane(contracts execution.Registry) bool {
	for name, implementation := range contracts {
		_, readsShared := implementation.(contract.SharedReader)
		if !contracts.IsBuiltIn(name) && (readsShared || implementation.Scope() == contract.Shared) {
			return true
		}
	}
	return false
}

// pauseSharedLane stops the execution of blocks until Reload, unless cause is nil.
func (r *Replica) pauseSharedLane(cause error) {
	if cause != nil && r.shared.pause == nil {
		r.shared.pause = fmt.Errorf("%w: %w", ErrSharedLanePaused, cause)
	}
}

// ReportDivergence pauses the shared lane until Reload, because its state differs from the certified one.
func (r *Replica) ReportDivergence(cause error) (Output, error) {
	return r.runStep(func() error {
		r.pauseSharedLane(cause)
		return nil
	})
}

// ReportHang counts the shared lane as paused, for cause, until the outstanding task is finished.
func (r *Replica) ReportHang(cause error) (Output, error) {
	return r.runStep(func() error {
		if r.shared.task != nil {
			r.shared.hang = fmt.Errorf("%w: %w", ErrSharedLanePaused, cause)
		}
		return nil
	})
}

// getWovenSlot returns the slot that the shared lane reaches by executing the queued blocks. The log lane
// queues blocks beyond the end of an epoch until the marker shows it that end.
func (r *Replica) getWovenSlot() uint64 {
	if executed := &r.shared.position; r.endsEpoch(executed) {
		return executed.Checkpoint.Slot
	}
	return r.blocks.lastSlot
}

// getAppliedPosition returns the last position that is marked or executed.
func (r *Replica) getAppliedPosition() *sharedlane.Position {
	if len(r.shared.unmarked) > 0 && !r.shared.verifier.hasDiverged {
		return &r.shared.position
	}
	return &r.marked
}

// getVerifiedCheckpoint returns the last executed slot whose entries do not depend on unverified custom code.
func (s *sharedState) getVerifiedCheckpoint() ledger.Checkpoint {
	if preceding := s.verifier.beforeCustomSlots; len(preceding) > 0 {
		return preceding[0]
	}
	return s.position.Checkpoint
}
