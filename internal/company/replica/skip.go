package replica

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/ledger"
)

var errAwaitingSnapshot = fmt.Errorf("%w: it is loading a certified snapshot to catch up", ErrSharedLanePaused)

// Skip is the marker of all slots up to a certified snapshot, which the company does not execute. None of them has a
// batch of the company. It is immutable.
type Skip struct {
	// Start is the last slot before them. Its record has no effect unless that is the last woven and marked one.
	Start  ledger.Checkpoint
	Claim  commitment.Claim
	Target sharedlane.Position
}

// GetKeptSize returns a size above that of every node's shared chain at the skip. Each node appends the entries up to
// it, so that all have the same segments.
func (s *Skip) GetKeptSize() uint64 { return s.Start.Size + 1 }

func appendSkip(buffer []byte, skip *Skip, files *sharedlane.ParticipantFiles) []byte {
	buffer = codec.AppendBytes(ledger.AppendCheckpoint(buffer, skip.Start), skip.Claim.Encode())
	return files.AppendPosition(buffer, &skip.Target)
}

func readSkip(reader *codec.Reader, files *sharedlane.ParticipantFiles) *Skip {
	start := ledger.ReadCheckpoint(reader)
	claim, err := commitment.DecodeClaim(reader.ReadBytes())
	if err != nil {
		reader.Fail("%v", err)
	}
	return &Skip{start, claim, files.ReadPosition(reader)}
}

// EncodeSkipRecord returns the record of a skip that the leader has verified. epochCertificates holds the last
// certificate of each epoch before that of skip.Target.Config.
func EncodeSkipRecord(skip *Skip, epochCertificates []ledger.Certificate) []byte {
	data := codec.AppendList(appendSkip(nil, skip, nil), epochCertificates, ledger.AppendCertificate)
	return codec.AppendBytes([]byte{recordSkip}, data)
}

func (r *Replica) applySkipRecord(data []byte) error {
	reader := codec.NewReader(data)
	skip, epochCertificates := readSkip(reader, nil), codec.ReadList(reader, math.MaxInt, ledger.ReadCertificate)
	target, company := skip.Target.Checkpoint, r.options.Company
	isApplicable := skip.Start == r.marked.Checkpoint && skip.Start.Slot == r.blocks.lastSlot &&
		target.Slot > skip.Start.Slot && len(epochCertificates) >= len(r.epochCertificates) && r.abandonedIndex == 0 &&
		r.rules.Version >= ruleVersion5 &&
		skip.Target.LastBatchNumbers.GetNumbers(company) == r.marked.LastBatchNumbers.GetNumbers(company)
	if err := reader.Finish(); err != nil || !isApplicable {
		return err
	}
	r.skip, r.marked = skip, skip.Target.Clone()
	r.blocks.spoolBlocks(r.writer.State, skip.Start.Slot) // It deletes all blocks.
	r.blocks = blockQueue{lastSlot: target.Slot, spoolStart: target.Slot + 1, spoolEnd: target.Slot + 1}
	r.appendWeaveEntry()
	// The agent's votes stay unless their epoch has ended.
	if added := epochCertificates[len(r.epochCertificates):]; len(added) > 0 {
		r.epochCertificates, r.certificate = slices.Concat(r.epochCertificates, added), added[len(added)-1]
		r.agent.EndEpoch()
	}
	r.uncertified, r.unmarkedCertificates = nil, nil
	if r.certificate.Slot < target.Slot {
		r.uncertified = []ledger.Checkpoint{target}
	}
	r.emit(agentlog.SlotsSkipped{})
	previous := r.keyring.Config
	if err := r.startEpoch(); err != nil {
		return err
	}
	r.adaptOutbox(previous)
	return r.passConfigToExecutor()
}

// getSkippedSlot returns the last slot of the last skip, or 0.
func (m *metadata) getSkippedSlot() uint64 {
	if m.skip == nil {
		return 0
	}
	return m.skip.Target.Checkpoint.Slot
}

func (r *Replica) isAwaitingSnapshot() bool {
	return r.shared.position.Checkpoint.Slot < r.getSkippedSlot()
}

func (r *Replica) getSnapshotPause() error {
	if r.isAwaitingSnapshot() {
		return errAwaitingSnapshot
	}
	return nil
}

// IsAwaitingSnapshot reports that the shared lane is paused until a SkipLoad has moved it to Skip.Target.
func (p *Progress) IsAwaitingSnapshot() bool {
	return p.Skip != nil && p.Executed.Slot < p.Skip.Target.Checkpoint.Slot
}

// SkipLoad moves one node's shared lane to the target of a Skip, or to an earlier slot. It is a single task, so no
// flush has a partial state.
type SkipLoad struct {
	// Skip and Executed are those of the Progress for which the load was prepared.
	Skip     *Skip
	Executed ledger.Checkpoint
	// Run holds the lane's write lock. Its error fails the replica.
	Run func(*sharedlane.Lane) error
}

// TakeLoadTask is TakeSharedTask for load. It also returns nil if load is outdated.
func (r *Replica) TakeLoadTask(load *SkipLoad) *SharedTask {
	s := &r.shared
	if r.err != nil || s.task != nil || s.pause != nil || load.Skip != r.skip || load.Executed != s.position.Checkpoint {
		return nil
	}
	s.task = &SharedTask{lane: s.lane, load: load}
	return s.task
}

// ReplaySkippedSlots ends the wait for a snapshot in a replica that has no driver, and is never flushed.
func (r *Replica) ReplaySkippedSlots(ctx context.Context) error {
	if !r.isAwaitingSnapshot() {
		return nil
	}
	run := func(lane *sharedlane.Lane) error { return lane.SkipByReplay(ctx, &r.skip.Target) }
	task := r.TakeLoadTask(&SkipLoad{r.skip, r.shared.position.Checkpoint, run})
	if task == nil {
		return errAwaitingSnapshot
	}
	task.Execute()
	_, err := r.FinishSharedTask(task)
	return err
}

// acceptLoad takes the position to which a SkipLoad has moved the shared lane.
func (r *Replica) acceptLoad() {
	s := &r.shared
	s.position, s.flushBarrier = s.lane.GetPosition(), flushBarrier{}
	s.verifier.executed = []ledger.Checkpoint{s.position.Checkpoint}
	s.verifier.confirmSlot(s.position.Checkpoint.Slot)
	for number, events := range s.delayedEvents {
		if s.position.LastBatchNumbers.GetNumbers(r.options.Company).Contains(number) {
			r.output.Requests = append(r.output.Requests, events...)
			delete(s.delayedEvents, number)
		}
	}
}
