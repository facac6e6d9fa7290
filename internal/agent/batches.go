package agent

import (
	"fmt"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

// batchExchange is the entry of every batch: it signs the company's own, and verifies those of the others.
type batchExchange struct {
	peers     *peerGroup
	keyring   *consortium.Keyring
	signer    *consortium.Signer
	costModel contract.CostModel
	evidence  *evidenceTable

	pool    *batchPool
	blocks  *blockStore
	fetcher *batchFetcher
	sender  *batchSender
	// lostNumber, unless 0, is an unapplied batch that has the company's signature, but that its log did not create.
	lostNumber uint64
}

// signBatches signs and pools the company's batches while the send window of their sequence has room.
func (x *batchExchange) signBatches() {
	self := x.peers.self
	for sequence := range x.sender.own {
		for own := &x.sender.own[sequence]; self >= 0 && len(own.unsigned) > 0; own.unsigned = own.unsigned[1:] {
			if batch := own.unsigned[0]; batch.Number > x.pool.getStreamPool(self, batch.Number).appliedNumber {
				if x.signer == nil || own.isWindowFull() {
					break
				}
				statement := batch.ComputeStatement(x.peers.config)
				batch.Signature = x.signer.Sign(statement)
				own.addSigned(x.holdBatch(self, batch, statement.Digest, nil))
			}
			own.unsigned[0] = ledger.Batch{}
		}
	}
}

// holdBatch keeps a batch with a valid signature. encoded is its encoding, or nil.
func (x *batchExchange) holdBatch(
	origin int,
	batch ledger.Batch,
	signedDigest ledger.Hash,
	encoded []byte,
) *pooledBatch {
	reference := wire.NewBatchReference(x.peers.config, origin, &batch, signedDigest)
	if pooled := x.pool.findBatch(reference); pooled.isHeld() {
		return pooled
	}
	if encoded == nil {
		encoded = ledger.AppendBatch(make([]byte, 0, batch.GetAttachedBytes()), batch)
	}
	batch.Body = encoded[len(encoded)-len(batch.Body):]
	held := x.pool.addBatch(reference, &batchContents{
		Batch: batch, signedDigest: signedDigest, encoded: encoded, arrivedAt: x.peers.now,
		cost: computeBatchCost(x.peers.config, x.costModel, origin, &batch), hasDeadline: hasDeadline(batch),
	})
	x.blocks.supplyBatch(held)
	return held
}

// restoreBlock holds a block that the company has validated and stored in this epoch.
func (x *batchExchange) restoreBlock(stored global.Block) error {
	decoded, err := ledger.DecodeBlock(stored.Data)
	if err != nil {
		return fmt.Errorf("stored block of slot %d: %w", stored.Slot, err)
	}
	block := &heldBlock{Block: stored, time: decoded.Time, requestedAt: x.peers.now, isStored: true}
	for _, batch := range decoded.Batches {
		origin := x.peers.config.FindMember(batch.Origin)
		block.batches = append(block.batches, x.holdBatch(origin, batch, batch.ComputeDigest(), nil))
	}
	x.blocks.addBlock(block)
	return nil
}

// receiveBatch verifies a batch only if it is needed, is the first of its number, or can prove an equivocation or a
// rollback.
func (x *batchExchange) receiveBatch(sender *peer, body []byte) error {
	batch, err := wire.DecodeBatch(body)
	if err != nil {
		return err
	}
	origin := x.peers.config.FindMember(batch.Origin)
	if origin < 0 {
		return fmt.Errorf("batch has origin %.40q, which is not a member", batch.Origin)
	}
	if err := batch.CheckRuleVersion(x.peers.config); err != nil {
		return err
	}
	statement := batch.ComputeStatement(x.peers.config)
	reference := wire.NewBatchReference(x.peers.config, origin, &batch, statement.Digest)
	first := x.pool.findFirstHeld(origin, batch.Number)
	isEvidence := first != nil && first.signedDigest != statement.Digest &&
		origin != x.peers.self && !x.evidence.submitted.contains(origin)
	isFirst := first == nil && origin == sender.index && x.pool.isInWindow(origin, batch.Number) &&
		x.pool.getStreamPool(origin, batch.Number).makeRoom(reference)
	isLost := origin == x.peers.self && x.lostNumber == 0 && x.isUnknown(&batch)
	isNeeded := x.fetcher.isNeeded(reference)
	if origin != sender.index && (isNeeded || x.blocks.findBatch(reference) != nil) {
		x.fetcher.recordRelay(sender.index, reference)
	}
	if !isFirst && !isEvidence && !isLost && !isNeeded {
		return nil
	}
	if !x.keyring.Verify(origin, statement, batch.Signature) {
		return fmt.Errorf("batch %d of %s has an invalid signature", batch.Number, batch.Origin)
	}
	if isLost {
		x.lostNumber = batch.Number
	}
	if isEvidence {
		x.evidence.reportEvidence(consortium.Evidence{
			Company: batch.Origin, Statement: statement, Signature: batch.Signature,
			OtherDigest: first.signedDigest, OtherSignature: first.Signature,
		})
	}
	if origin == sender.index {
		x.pool.addAcknowledgement(origin, reference)
		pushed := x.pool.getStreamPool(origin, batch.Number)
		pushed.pushedAt, pushed.pushedNumber = x.peers.now, batch.Number
	}
	x.holdBatch(origin, batch, statement.Digest, body)
	return nil
}

// isUnknown reports whether a batch in the company's name is neither applied nor one that its log has created.
func (x *batchExchange) isUnknown(batch *ledger.Batch) bool {
	return !x.pool.getAppliedNumbers(x.peers.self).Contains(batch.Number) &&
		!x.sender.own[batch.GetSequence()].containsBatch(batch)
}

func (x *batchExchange) receiveAcknowledgements(sender *peer, body []byte) error {
	references, err := wire.DecodeReferences(x.peers.config, body)
	if err != nil {
		return err
	}
	for _, reference := range references {
		if x.pool.addAcknowledgement(sender.index, reference) {
			x.fetcher.addMissing(reference)
		}
		if reference.Origin == x.peers.self {
			heldNumber := &sender.report.HeldBatchNumbers[ledger.GetSequence(reference.Number)]
			*heldNumber = max(*heldNumber, reference.Number)
		}
	}
	return nil
}

func (x *batchExchange) markApplied(headers []ledger.BatchHeader) {
	for _, header := range headers {
		origin := x.peers.config.FindMember(header.Origin)
		if origin < 0 { // A participant's batch is in no pool.
			continue
		}
		x.pool.markApplied(origin, header.Number)
		if origin == x.peers.self {
			x.sender.markApplied(header.Number)
		}
	}
}

// transferBatches sends the acknowledgements, requests and batches that are due. The company's own batches up to
// settled are certified, and nextSlot is the first slot whose block it has not accepted.
func (x *batchExchange) transferBatches(isProposer bool, settled ledger.BatchNumbers, nextSlot uint64) {
	for _, recipient := range x.peers.others {
		x.peers.sendAcknowledgements(recipient, x.pool.unannounced)
	}
	x.pool.unannounced = x.pool.unannounced[:0]
	x.blocks.requestOutlines(nextSlot)
	x.fetcher.requestBatches(isProposer)
	x.sender.sendBatches(settled)
}

// resendControl repeats the acknowledgements and requests that member may have lost.
func (x *batchExchange) resendControl(member *peer) {
	if x.peers.self >= 0 {
		member.acknowledgements = nil
		x.peers.sendAcknowledgements(member, x.pool.listAcknowledged())
	}
	x.fetcher.resendRequests(member)
	x.blocks.resendOutlineRequests(member.index)
}
