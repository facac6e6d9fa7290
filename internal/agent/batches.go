package agent

import (
	"bytes"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

// piggybackDelay is how long a batch for a company other than the proposer
// waits to share a frame with a vote. That company needs it only for its timer.
const piggybackDelay = 25 * time.Millisecond

// verifyAheadCount is the number of each origin's next batches that are verified
// before a block needs them: one for each vote of a slot, for two slots.
const verifyAheadCount = 4

// signBatches moves batches from the outbox to the company's own pool while
// the send window has room.
func (e *epoch) signBatches() {
	if e.self < 0 {
		return
	}
	own := &e.origins[e.self]
	for len(e.outbox) > 0 {
		if batch := e.outbox[0]; batch.Number > own.appliedNumber {
			if e.signer == nil || batch.Number > own.appliedNumber+sendWindowBatchCount || own.byteCount >= sendWindowBytes && own.batches[batch.Number-1] != nil {
				return
			}
			batch.Signature = e.signer.Sign(batch.ComputeStatement())
			own.remove(batch.Number)
			own.add(e.now, batch, true)
		}
		e.outbox[0], e.outbox = ledger.Batch{}, e.outbox[1:]
	}
}

// sendBatches sends each peer the company's batches that it was not sent yet.
func (e *epoch) sendBatches() {
	if e.signer == nil {
		return
	}
	own := &e.origins[e.self]
	var encodedNumber uint64
	var encoded []byte
	for _, recipient := range e.others {
		flushAt := e.now + piggybackDelay
		if recipient.index == e.view.Proposer {
			flushAt = e.now
		}
		for number := max(recipient.sentBatchNumber, own.decided.number) + 1; recipient.isConnected && own.batches[number] != nil; number++ {
			if number != encodedNumber {
				encodedNumber, encoded = number, encodeBatch(&own.batches[number].Batch)
			}
			recipient.enqueue(wire.Message{Kind: wire.KindBatch, Epoch: e.config.Epoch, Body: encoded}, flushAt)
			recipient.sentBatchNumber = number
		}
	}
}

func encodeBatch(batch *ledger.Batch) []byte {
	return ledger.AppendBatch(make([]byte, 0, 160+len(batch.Body)), *batch)
}

func (e *epoch) receiveBatch(sender *peer, body []byte) error {
	batch, err := wire.DecodeBatch(body)
	if err != nil {
		return err
	}
	index := e.config.FindMember(batch.Origin)
	if index < 0 {
		return fmt.Errorf("batch has origin %.40q, which is not a member", batch.Origin)
	}
	pool := &e.origins[index]
	switch pooled := pool.batches[batch.Number]; {
	case !pool.isInWindow(batch.Number):
	case pooled == nil && index == sender.index:
		pool.add(e.now, batch, false)
	case pooled == nil || !pooled.isEqual(&batch) && (!pooled.isVerified || e.evidence[index].proof == nil):
		return e.addSignedBatch(batch)
	}
	return nil
}

// addSignedBatch verifies and pools a batch. A valid batch that conflicts with a pooled one is
// evidence against its origin.
func (e *epoch) addSignedBatch(batch ledger.Batch) error {
	index := e.config.FindMember(batch.Origin)
	var pooled *pooledBatch
	if index >= 0 {
		pooled = e.origins[index].batches[batch.Number]
	}
	isPooled := pooled != nil && pooled.isEqual(&batch)
	if (!isPooled || !pooled.isVerified) && !batch.Verify(e.keyring) {
		return fmt.Errorf("batch %d of %.40q has an invalid signature", batch.Number, batch.Origin)
	}
	switch {
	case isPooled:
		pooled.isVerified = true
	case e.getVerifiedBatch(index, batch.Number) == nil:
		batch.Body = bytes.Clone(batch.Body) // Do not retain the whole block.
		e.origins[index].add(e.now, batch, true)
	default:
		if statement, digest := pooled.ComputeStatement(), batch.ComputeStatement().Digest; digest != statement.Digest {
			e.reportEvidence(consortium.Evidence{
				Company: batch.Origin, Statement: statement, Signature: pooled.Signature, OtherDigest: digest, OtherSignature: batch.Signature,
			})
		}
	}
	return nil
}

func (e *epoch) verifyPooledBatches() {
	for index := range e.origins {
		for offset := range uint64(verifyAheadCount) {
			if e.getVerifiedBatch(index, e.origins[index].decided.number+1+offset) == nil {
				break
			}
		}
	}
}

// getVerifiedBatch returns a pooled batch of the member at index, or nil if
// there is none with a valid signature.
func (e *epoch) getVerifiedBatch(index int, number uint64) *pooledBatch {
	pooled := e.origins[index].batches[number]
	if pooled == nil || pooled.isVerified {
		return pooled
	}
	if pooled.isVerified = pooled.Verify(e.keyring); pooled.isVerified {
		return pooled
	}
	e.origins[index].remove(number)
	e.suspend(e.members[index], fmt.Errorf("batch %d has an invalid signature", number))
	return nil
}
