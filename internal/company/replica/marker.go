package replica

import (
	"math"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/ledger"
)

// markerTargetBytes is the size of its summaries at which a marker record ends. The company log limits a record.
const markerTargetBytes = 64 << 10

// unmarkedSlot is a slot that the shared lane has executed, and whose marker is not applied yet.
type unmarkedSlot struct {
	*sharedlane.Summary
	writtenKeyHashes []uint64
	undoLog          sharedlane.UndoLog
	// hasUnknownWrites reports that the slot was executed before Open.
	hasUnknownWrites bool
	// followingRecords hold the shared rows at the end of this slot, so they follow its marker directly.
	followingRecords    [][]byte
	followingMessageIDs []uint64
}

// emitLaneRecords adds the markers that are due to the output, each with the records that follow it.
func (r *Replica) emitLaneRecords() {
	s := &r.shared
	var summaries []byte
	var summaryCount int
	emitMarker := func() {
		if summaryCount > 0 {
			encoded := append(codec.AppendCount(nil, summaryCount), summaries...)
			r.output.LaneRecords = append(r.output.LaneRecords, codec.AppendBytes([]byte{recordMarker}, encoded))
			summaries, summaryCount = summaries[:0], 0
		}
	}
	s.proposedSlot = max(s.proposedSlot, r.marked.Checkpoint.Slot)
	for next := r.findMarkableSlot(); next != nil; next = r.findMarkableSlot() {
		s.proposedSlot++
		summaries = sharedlane.AppendSummary(summaries, next.Summary)
		summaryCount++
		if len(next.followingRecords) > 0 || len(summaries) >= markerTargetBytes {
			emitMarker()
			r.output.LaneRecords = append(r.output.LaneRecords, next.followingRecords...)
			next.followingRecords, next.followingMessageIDs = nil, nil
		}
	}
	emitMarker()
}

// findMarkableSlot returns the slot after proposedSlot if its marker may be proposed, and nil otherwise.
func (r *Replica) findMarkableSlot() *unmarkedSlot {
	s := &r.shared
	index := int(s.proposedSlot - r.marked.Checkpoint.Slot)
	if index >= len(s.unmarked) || s.verifier.hasDiverged || !s.canMarkSlot(s.proposedSlot+1) {
		return nil
	}
	return &s.unmarked[index]
}

// canMarkSlot reports whether the marker of an executed slot may be proposed. The private chain keeps a marker for
// good, so it waits until this node's custom contracts are known to agree with the consortium's up to that slot.
func (s *sharedState) canMarkSlot(slot uint64) bool {
	return slot <= s.getVerifiedCheckpoint().Slot &&
		min(slot, s.unverifiedFlushSlot) <= s.verifier.verifiedSlot
}

// RepeatLostMarkers returns the markers again that were proposed before its previous call and are still
// not applied. The driver calls it at an interval that exceeds the usual time of a commit.
func (r *Replica) RepeatLostMarkers() (Output, error) {
	return r.runStep(func() error {
		r.countCertificateStall()
		s := &r.shared
		isLost := s.awaitedSlot > r.marked.Checkpoint.Slot
		s.awaitedSlot = s.proposedSlot
		if isLost {
			s.proposedSlot = 0
		}
		return nil
	})
}

// applyMarkerRecord applies a list of summaries. A summary is a function of committed blocks, so it needs no
// fence: any leader's is right, and one that is not for the next slot is ignored.
func (r *Replica) applyMarkerRecord(data []byte) error {
	reader := codec.NewReader(data)
	summaries := codec.ReadList(reader, math.MaxInt, sharedlane.ReadSummary)
	if err := reader.Finish(); err != nil {
		return err
	}
	for _, summary := range summaries {
		if slot := summary.Checkpoint.Slot; slot == r.marked.Checkpoint.Slot+1 && slot <= r.blocks.lastSlot {
			if err := r.markSlot(summary); err != nil {
				return err
			}
		}
	}
	r.appendWeaveEntry()
	return r.applyMarkedCertificates()
}

// markSlot moves the log lane over the next slot.
func (r *Replica) markSlot(summary *sharedlane.Summary) error {
	if s := &r.shared; len(s.unmarked) > 0 {
		if own := s.unmarked[0].Summary; own.Checkpoint == summary.Checkpoint {
			// Only the logged request lists count, because own may have been cleared at another log index.
			for index := range min(len(summary.OwnBatches), len(own.OwnBatches)) {
				summary.OwnBatches[index].Outcomes = own.OwnBatches[index].Outcomes
			}
		}
		s.unmarked[0] = unmarkedSlot{}
		s.unmarked = s.unmarked[1:]
	}
	for _, batch := range summary.OwnBatches {
		r.settleOwnBatch(batch, summary.Checkpoint.Slot)
	}
	r.marked.Advance(summary)
	r.uncertified = appendBounded(r.uncertified, summary.Checkpoint)
	switch {
	case summary.NextConfig != nil:
		r.blocks.truncate(r.writer.State, summary.Checkpoint.Slot)
	case len(summary.ChangedParticipants) > 0:
		r.keyring = r.keyring.WithParticipants(r.marked.Config.Participants)
	default:
		return nil
	}
	return r.passConfigToExecutor()
}

// appendWeaveEntry gives the marked shared entries their position in the company ledger.
func (r *Replica) appendWeaveEntry() {
	if start, end := r.wovenSize, r.marked.Checkpoint; start < end.Size {
		r.wovenSize = end.Size
		r.appendPrivateEntry(&ledger.Entry{Kind: ledger.KindWeave, SharedStart: start, SharedRoot: end.Root})
	}
}

// endsEpoch reports whether the slot of position is the last one of the log lane's epoch.
func (r *Replica) endsEpoch(position *sharedlane.Position) bool {
	return position.Config.Epoch > r.keyring.Config.Epoch
}

// passConfigToExecutor makes private transactions see an enacted configuration
// from its marker on. The epoch starts only with that slot's certificate, whose
// arrival has no position in the ledger.
func (r *Replica) passConfigToExecutor() error {
	keyring, err := consortium.NewKeyring(r.id, r.marked.Config)
	if err == nil {
		r.writer.Executor.StartEpoch(keyring)
	}
	return err
}
