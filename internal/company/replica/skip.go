package replica

import (
	"crypto/ed25519"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/ledger"
)

// Skip describes the last time that the company moved to a certified snapshot instead of executing the slots before
// it. It is immutable.
type Skip struct {
	Claim      commitment.Claim
	Checkpoint ledger.Checkpoint
	// KeptSize exceeds the size of every node's shared chain at the skip. Each node appends the entries up to it, so
	// that all have the same segments.
	KeptSize uint64
	// SearchStart is a shared index before every unsettled batch.
	SearchStart uint64
}

func appendSkip(buffer []byte, skip *Skip) []byte {
	buffer = ledger.AppendCheckpoint(codec.AppendBytes(buffer, skip.Claim.Encode()), skip.Checkpoint)
	return codec.AppendUint(codec.AppendUint(buffer, skip.KeptSize), skip.SearchStart)
}

func readSkip(reader *codec.Reader) *Skip {
	return &Skip{readClaim(reader), ledger.ReadCheckpoint(reader), reader.ReadUint(), reader.ReadUint()}
}

func readClaim(reader *codec.Reader) commitment.Claim {
	claim, err := commitment.DecodeClaim(reader.ReadBytes())
	if err != nil {
		reader.Fail("%v", err)
	}
	return claim
}

// SkipRecord is the marker of all slots up to a snapshot that the leader has verified.
type SkipRecord struct {
	// WovenSlot must be the last woven slot, or the record has no effect. WovenSize is the shared size after it.
	WovenSlot, WovenSize uint64
	Claim                commitment.Claim
	Position             sharedlane.Position
	// EpochCertificates holds the last certificate of each epoch before that of Position.
	EpochCertificates []ledger.Certificate
	// UnknownBatches were signed by a key that the company got in a skipped slot.
	UnknownBatches []UnknownBatch
}

// Encode returns a record that needs Rules.AllowsSkips.
func (s *SkipRecord) Encode() []byte {
	data := codec.AppendBytes(codec.AppendUint(codec.AppendUint(nil, s.WovenSlot), s.WovenSize), s.Claim.Encode())
	data = codec.AppendList(sharedlane.AppendPosition(data, &s.Position), s.EpochCertificates, ledger.AppendCertificate)
	return codec.AppendBytes([]byte{recordSkip}, codec.AppendList(data, s.UnknownBatches, appendUnknownBatch))
}

func (r *Replica) applySkipRecord(data []byte) error {
	reader := codec.NewReader(data)
	record := SkipRecord{
		reader.ReadUint(), reader.ReadUint(), readClaim(reader), sharedlane.ReadPosition(reader),
		codec.ReadList(reader, math.MaxInt, ledger.ReadCertificate), codec.ReadList(reader, math.MaxInt, readUnknownBatch),
	}
	target := record.Position.Checkpoint
	if err := reader.Finish(); err != nil || record.WovenSlot != r.blocks.lastSlot || target.Slot <= record.WovenSlot {
		return err
	}
	skip := &Skip{record.Claim, target, record.WovenSize + 1, r.marked.Checkpoint.Size}
	if r.findUnsettledBatch() != 0 {
		skip.SearchStart = r.skip.SearchStart
	}
	r.skipBatchNumbers(&record)
	r.skip, r.marked = skip, record.Position
	r.blocks.skipSlots(r.writer.State, target.Slot)
	r.shared.unmarked = nil
	r.appendWeaveEntry()
	r.skipCertificates(record.EpochCertificates)
	r.emit(agentlog.SlotsSkipped{})
	if err := r.startEpoch(); err != nil {
		return err
	}
	return r.passConfigToExecutor()
}

// skipBatchNumbers notes the company's batches in the skipped slots that are beyond its outbox.
func (r *Replica) skipBatchNumbers(record *SkipRecord) {
	for sequence, queue := range r.outbox.batches {
		known := r.marked.LastBatchNumbers.GetLast(r.options.Company, ledger.Sequence(sequence))
		if len(queue) > 0 {
			known = max(known, queue[len(queue)-1].Number)
		}
		if last := record.Position.LastBatchNumbers.GetLast(r.options.Company, ledger.Sequence(sequence)); last > known {
			r.recordUnknownBatch(UnknownBatch{known + 1, r.getMarkedSigningKey()})
			r.outbox.markNumberUsed(last)
		}
	}
	for _, batch := range record.UnknownBatches {
		r.recordUnknownBatch(batch)
	}
}

// skipCertificates follows a move of r.marked to a snapshot. The agent's votes stay unless their epoch has ended.
func (r *Replica) skipCertificates(epochCertificates []ledger.Certificate) {
	if added := epochCertificates[len(r.epochCertificates):]; len(added) > 0 {
		r.epochCertificates, r.certificate = slices.Concat(r.epochCertificates, added), added[len(added)-1]
		r.agent.EndEpoch()
	}
	r.uncertified, r.unmarkedCertificates = nil, nil
	if r.certificate.Slot < r.marked.Checkpoint.Slot {
		r.uncertified = []ledger.Checkpoint{r.marked.Checkpoint}
	}
}

// findUnsettledBatch returns Progress.UnsettledBatch.
func (r *Replica) findUnsettledBatch() (number uint64) {
	for _, queue := range r.outbox.batches {
		if len(queue) > 0 && r.isNumberSkipped(queue[0].Number) {
			return queue[0].Number
		}
	}
	return 0
}

func (r *Replica) isNumberSkipped(queuedNumber uint64) bool {
	return r.skip != nil &&
		queuedNumber <= r.marked.LastBatchNumbers.GetLast(r.options.Company, ledger.GetSequence(queuedNumber))
}

// EncodeSettlementRecord returns a record that does for a batch in a skipped slot what a marker does for others.
// signingKey is the company's key in that slot.
func EncodeSettlementRecord(batch sharedlane.OwnBatch, signingKey ed25519.PublicKey) []byte {
	data := codec.AppendBytes(sharedlane.AppendOwnBatch(nil, batch), signingKey)
	return codec.AppendBytes([]byte{recordSettlement}, data)
}

func (r *Replica) applySettlementRecord(data []byte) error {
	reader := codec.NewReader(data)
	batch, signingKey := sharedlane.ReadOwnBatch(reader), reader.ReadBytes()
	if err := reader.Finish(); err != nil || batch.Number != r.findUnsettledBatch() {
		return err
	}
	r.settleOwnBatch(batch, r.skip.Checkpoint.Slot, signingKey)
	return nil
}
