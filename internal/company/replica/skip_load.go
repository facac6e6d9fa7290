package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/ledger"
)

var (
	errAwaitingSnapshot = fmt.Errorf("%w: it is loading a certified snapshot to catch up", ErrSharedLanePaused)
	errLoadObsolete     = errors.New("the node no longer needs this snapshot")
)

// isAwaitingSnapshot reports that the lane is behind the last skip. Its state may then be partly overwritten.
func (s *sharedState) isAwaitingSnapshot() bool {
	return s.log.skip != nil && s.position.Checkpoint.Slot < s.log.skip.Checkpoint.Slot
}

func (s *sharedState) getSnapshotPause() error {
	if s.isAwaitingSnapshot() {
		return errAwaitingSnapshot
	}
	return nil
}

// IsAwaitingSnapshot reports that the shared lane is paused until a SnapshotLoad has moved it to Skip.
func (p *Progress) IsAwaitingSnapshot() bool {
	return p.Skip != nil && p.Executed.Slot < p.Skip.Checkpoint.Slot
}

// SnapshotLoad is one attempt to load the verified snapshot of Progress.Skip.
type SnapshotLoad struct {
	Snapshot *sharedlane.SnapshotReader

	lane   *sharedlane.Lane
	loader *sharedlane.SnapshotLoader
}

// TakeLoadTask returns a task that calls step. The driver treats it as one of TakeSharedTask, and no other may be
// outstanding. After an error, load is unusable.
func (r *Replica) TakeLoadTask(load *SnapshotLoad, step func(*sharedlane.SnapshotLoader)) (*SharedTask, error) {
	s := &r.shared
	if load.lane == nil {
		load.lane, load.loader = s.lane, s.lane.NewSnapshotLoader(load.Snapshot)
	}
	switch {
	case s.pause != nil:
		return nil, s.pause
	case r.err != nil || load.lane != s.lane || !s.isAwaitingSnapshot() ||
		load.Snapshot.Position.Checkpoint != r.skip.Checkpoint:
		return nil, errLoadObsolete
	case s.task != nil:
		return nil, errTaskOutstanding
	}
	s.task = &SharedTask{lane: s.lane, loadStep: func() { step(load.loader) }}
	return s.task, nil
}

// acceptLoadStep resumes the lane if the step was the last.
func (s *sharedState) acceptLoadStep(company string) {
	clear(s.verifier.customContracts)
	s.position = s.lane.GetPosition()
	if s.isAwaitingSnapshot() {
		return
	}
	for _, number := range slices.Sorted(maps.Keys(s.delayedEvents)) {
		if number <= s.position.LastBatchNumbers.GetLast(company, ledger.GetSequence(number)) {
			s.output.Requests = append(s.output.Requests, s.delayedEvents[number]...)
			delete(s.delayedEvents, number)
		}
	}
}
