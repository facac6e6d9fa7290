package replica

import (
	"bytes"
	"slices"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/ledger"
)

// outboxBatch is one of the company's unapplied batches, with the requests
// that it holds, in order. Their ids never leave the company.
type outboxBatch struct {
	ledger.Batch
	requests []queuedRequest
}

type queuedRequest struct {
	key    RequestKey
	digest RequestDigest
	count  int
}

// queueSharedRequest adds request to the batch that this log entry is forming.
func (r *Replica) queueSharedRequest(request Request) {
	if r.forming.TransactionCount+request.Count > ledger.MaxBatchTransactionCount ||
		len(r.forming.Body)+len(request.Body) > ledger.MaxBatchBytes {
		r.finishFormingBatch()
	}
	r.forming.Body = append(r.forming.Body, request.Body...)
	r.forming.TransactionCount += request.Count
	r.forming.requests = append(r.forming.requests, queuedRequest{request.Key, request.Digest, request.Count})
	state := RequestState{Phase: PhaseQueued, Scope: contract.Shared, Digest: request.Digest, Count: request.Count}
	r.storeRequest(RequestEvent{Key: request.Key, RequestState: state}, r.options.IsAwaited(request.Key))
}

func (r *Replica) finishFormingBatch() {
	if len(r.forming.requests) > 0 {
		r.addToOutbox(r.forming)
		r.forming = outboxBatch{}
	}
}

// addToOutbox gives batch the next number and an anchor, and records the
// anchor's opening in the private chain.
func (r *Replica) addToOutbox(batch outboxBatch) {
	r.lastOwnBatchNumber++
	private, generation := r.storage.Private, r.getGeneration()
	batch.Origin, batch.Number = r.options.Company, r.lastOwnBatchNumber
	batch.Anchor = ledger.ComputeAnchor(r.options.Secret.DeriveAnchorSalt(generation, batch.Number), private.GetSize(), private.GetRoot())
	r.appendPrivateEntry(&ledger.Entry{Kind: ledger.KindAnchor, Generation: generation, BatchNumber: batch.Number})
	r.outbox = append(r.outbox, batch)
	r.outboxBytes += len(batch.Body)
	r.emit(agentlog.BatchCreated{Batch: batch.Batch})
}

// takeFromOutbox removes the batch that has the number of applied, a batch of
// this company that the shared chain has taken, and returns its requests.
//
// The two differ if the company was restored from a backup, and gave the
// number out before it learned that the lost generation had used it. The
// displaced batch can never be applied under that number, so it takes a new one.
func (r *Replica) takeFromOutbox(applied *ledger.Batch) []queuedRequest {
	r.lastOwnBatchNumber = max(r.lastOwnBatchNumber, applied.Number)
	if len(r.outbox) == 0 || r.outbox[0].Number != applied.Number {
		return nil
	}
	batch := r.outbox[0]
	r.outbox[0] = outboxBatch{}
	r.outbox, r.outboxBytes = r.outbox[1:], r.outboxBytes-len(batch.Body)
	if batch.Anchor != applied.Anchor || !bytes.Equal(batch.Body, applied.Body) {
		r.addToOutbox(batch)
		return nil
	}
	return batch.requests
}

func (r *Replica) listOutbox() []ledger.Batch {
	batches := slices.Grow([]ledger.Batch(nil), len(r.outbox))
	for _, batch := range r.outbox {
		batches = append(batches, batch.Batch)
	}
	return batches
}
