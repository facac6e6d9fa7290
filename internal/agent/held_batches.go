package agent

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

// A participant's unordered batches are in no pool. So each relay tells its rollbackCheck of the last that it holds.

// recordHeldBatch takes a batch that the relay may attach, or has attached. It also replaces a higher one with a
// retired key, whose number a restored participant has yet to reach.
func (q *attachmentQueue) recordHeldBatch(batch *ledger.Batch) {
	if held := q.heldBatches[batch.Origin]; batch.Number > held.Number || !q.verifyHeldBatch(batch.Origin, held) {
		q.heldBatches[batch.Origin] = wire.HeldBatch{
			Number: batch.Number, Digest: batch.ComputeDigest(), Signature: batch.Signature,
		}
	}
}

// verifyHeldBatch reports whether held has the signature of the present key of origin.
func (q *attachmentQueue) verifyHeldBatch(origin string, held wire.HeldBatch) bool {
	statement := (&ledger.Batch{BatchHeader: ledger.BatchHeader{Origin: origin, Number: held.Number}}).
		ComputeStatement(q.config)
	statement.Digest = held.Digest
	return q.config.Participants.Verify(q.id, origin, statement, held.Signature)
}

// ListHeldBatches returns the last batch of each participant that the company has taken as a relay, or nil until the
// barrier is applied. It omits those that were applied before this agent started.
func (c *Core) ListHeldBatches() map[string]wire.HeldBatch {
	if c.epoch == nil {
		return nil
	}
	return maps.Clone(c.epoch.attachments.heldBatches)
}

// ListHeldBatches returns the result of Core.ListHeldBatches, or nil once ctx has ended.
func (r *Runner) ListHeldBatches(ctx context.Context) map[string]wire.HeldBatch {
	result := make(chan map[string]wire.HeldBatch, 1)
	r.enqueueCall(func(time.Duration) { result <- r.core.ListHeldBatches() })
	select {
	case held := <-result:
		return held
	case <-ctx.Done():
		return nil
	}
}

func (p *participant) receiveHeldBatch(sender *peer, body []byte) error {
	reader := codec.NewReader(body)
	held := wire.ReadHeldBatch(reader)
	err := reader.Finish()
	if err == nil && p.rollbackCheck != nil {
		p.rollbackCheck.heldBatches[sender.name] = held
	}
	return err
}

// willRestart reports whether the Core is about to replace the participant, whose key or outbox may be outdated.
func (p *participant) willRestart() bool {
	return p.restartAt != never || p.attachments.config.Participants.Find(p.row.Name).Version != p.row.Version
}

// findLostNumber returns the number of a batch in heldBatches that has the company's signature, and is neither applied
// nor one that its log has created, or 0. It examines each once for each version of the company's row,
// because the batch can have a key that a rolled-back company has yet to learn of.
func (p *participant) findLostNumber(heldBatches map[string]wire.HeldBatch) (lostNumber uint64) {
	if p.sender.signer == nil || p.willRestart() { // A restored company has retired the key of its lost batches.
		return 0
	}
	name := p.row.Name
	for relay, held := range heldBatches {
		if p.examinedBatches[relay] == held {
			continue
		}
		p.examinedBatches[relay] = held
		isOwn := func(own outgoingBatch) bool { return own.Number == held.Number && own.ComputeDigest() == held.Digest }
		if held.Number > p.attachments.appliedNumbers[name] && !slices.ContainsFunc(p.sender.outbox, isOwn) &&
			p.attachments.verifyHeldBatch(name, held) {
			lostNumber = max(lostNumber, held.Number)
		}
	}
	return lostNumber
}
