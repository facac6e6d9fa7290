package replica

import (
	"cmp"
	"crypto/ed25519"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/ledger"
)

// outbox holds the company's batches that no marker has shown in the shared chain.
type outbox struct {
	// lastNumber is the highest number that the company has used in its ordinary sequence. lastControlNumber is not
	// stored, so it may be below the last control batch that a marker has shown.
	lastNumber, lastControlNumber uint64
	// batches is indexed by sequence.
	batches [ledger.SequenceCount][]outboxBatch
	// linked holds the linked writes of the requests in batches, by RequestKey.
	linked       map[string]linkedWrites
	markedLinked []linkedRequest
	// byteCount is the size of the bodies of batches and linked.
	byteCount int
	// forming collects the shared requests of the log entry that is being applied.
	forming outboxBatch
}

// outboxBatch is a batch with the requests that it holds, in order. Their ids never leave the company.
type outboxBatch struct {
	ledger.Batch
	requests []queuedRequest
	// isAwaited reports that a client of this node waits for one of requests. It is not stored.
	isAwaited bool
	// senders is set only while the batch is forming.
	senders []ledger.Sender
}

type queuedRequest struct {
	key    RequestKey
	digest RequestDigest
	count  int
}

// queueSharedRequest adds request to the batch that this log entry is forming, or to a control batch of its own.
func (r *Replica) queueSharedRequest(request *Request) {
	if ledger.GetLastSequence(r.marked.Config) == ledger.ControlSequence && contract.IsControlList(request.Body) {
		var batch outboxBatch
		r.addToBatch(&batch, request)
		r.addToOutbox(batch, ledger.ControlSequence)
		return
	}
	forming := &r.outbox.forming
	if forming.TransactionCount+request.Count > ledger.MaxBatchTransactionCount ||
		len(forming.Body)+len(request.Body) > ledger.MaxBatchBytes {
		r.finishFormingBatch()
	}
	r.addToBatch(forming, request)
}

func (r *Replica) addToBatch(forming *outboxBatch, request *Request) {
	isAwaited := r.options.IsAwaited(request.Key)
	forming.Body = append(forming.Body, request.Body...)
	forming.TransactionCount += request.Count
	forming.requests = append(forming.requests, queuedRequest{request.Key, request.Digest, request.Count})
	if r.rules.Version >= ruleVersion2 {
		forming.addSender(request)
	}
	forming.isAwaited = forming.isAwaited || isAwaited
	state := RequestState{Phase: PhaseQueued, Scope: contract.Shared, Digest: request.Digest, Count: request.Count}
	r.storeRequest(RequestEvent{Key: request.Key, RequestState: state}, isAwaited)
}

func (b *outboxBatch) addSender(request *Request) {
	if len(b.senders) == 0 || b.senders[len(b.senders)-1].Credential != request.Credential {
		b.senders = append(b.senders, ledger.Sender{Credential: request.Credential})
	}
	b.senders[len(b.senders)-1].TransactionCount += request.Count
}

func (r *Replica) finishFormingBatch() {
	if len(r.outbox.forming.requests) > 0 {
		r.addToOutbox(r.outbox.forming, ledger.OrdinarySequence)
		r.outbox.forming = outboxBatch{}
	}
}

func (r *Replica) takeBatchNumber(sequence ledger.Sequence) uint64 {
	o := &r.outbox
	if sequence == ledger.ControlSequence {
		o.lastControlNumber = max(o.lastControlNumber, r.marked.LastBatchNumbers.GetLast(r.options.Company, sequence)) + 1
		return o.lastControlNumber
	}
	o.lastNumber++
	return o.lastNumber
}

// addToOutbox gives batch the next number of sequence and an anchor, and records the
// anchor's opening in the private chain.
func (r *Replica) addToOutbox(batch outboxBatch, sequence ledger.Sequence) {
	private, generation := r.writer.Chain, r.getGeneration()
	batch.Origin = r.options.Company
	batch.Number = r.takeBatchNumber(sequence)
	salt := r.options.Secret.DeriveAnchorSalt(generation, batch.Number)
	batch.Anchor = ledger.ComputeAnchor(salt, private.GetSize(), private.GetRoot())
	r.mixHash(batch.Anchor)
	r.appendPrivateEntry(&ledger.Entry{
		Kind: ledger.KindAnchor, Generation: generation, BatchNumber: batch.Number, Senders: batch.senders,
	})
	batch.senders = nil
	r.outbox.appendBatch(batch)
	if batch.isAwaited && sequence == ledger.OrdinarySequence {
		r.shared.lastAwaitedBatch = batch.Number
	}
	r.emit(agentlog.BatchCreated{Batch: batch.Batch})
}

// settleOwnBatch removes the batch that has the number of executed, a batch of this company that the
// shared chain has taken in slot, and records where the entries of its requests are.
//
// The two differ if the company was restored from a backup, and gave the
// number out before it learned that the lost generation had used it. The
// displaced batch can never be applied under that number, so it takes a new one.
func (r *Replica) settleOwnBatch(executed sharedlane.OwnBatch, slot uint64, signingKey ed25519.PublicKey) {
	batch, isQueued := r.outbox.takeBatch(executed.Number)
	if !isQueued || sharedlane.ComputeContentDigest(&batch.Batch) != executed.ContentDigest {
		r.recordUnknownBatch(UnknownBatch{executed.Number, signingKey})
		if isQueued {
			r.addToOutbox(batch, ledger.GetSequence(batch.Number))
		}
		return
	}
	var awaited []RequestEvent
	firstIndex := executed.FirstIndex
	for _, request := range batch.requests {
		state := RequestState{
			Phase: PhaseApplied, Scope: contract.Shared, Digest: request.digest, Count: request.count,
			FirstIndex: firstIndex,
		}
		firstIndex += uint64(request.count)
		event := RequestEvent{Key: request.key, RequestState: state}
		if r.outbox.deferLinkedRequest(event, &executed) {
			continue
		}
		r.requests.store(request.key, state)
		if r.options.IsAwaited(request.key) {
			awaited = append(awaited, event)
		}
	}
	if s := &r.shared; slot > s.position.Checkpoint.Slot && len(awaited) > 0 && s.pause == nil {
		s.delayedEvents[executed.Number] = awaited
	} else {
		r.output.reportRequests(awaited, executed)
	}
}

// reportRequests adds the events of requests in batch to the output, with their outcomes if batch has them.
func (o *Output) reportRequests(events []RequestEvent, batch sharedlane.OwnBatch) {
	for _, event := range events {
		start := event.FirstIndex - batch.FirstIndex
		if end := start + uint64(event.Count); start <= end && end <= uint64(len(batch.Outcomes)) {
			event.Outcomes = batch.Outcomes[start:end:end]
		}
		o.Requests = append(o.Requests, event)
	}
}

func (o *outbox) markNumberUsed(number uint64) {
	if ledger.GetSequence(number) == ledger.ControlSequence {
		o.lastControlNumber = max(o.lastControlNumber, number)
	} else {
		o.lastNumber = max(o.lastNumber, number)
	}
}

func (o *outbox) appendBatch(batch outboxBatch) {
	sequence := ledger.GetSequence(batch.Number)
	o.batches[sequence] = append(o.batches[sequence], batch)
	o.byteCount += len(batch.Body)
	o.markNumberUsed(batch.Number)
}

func (o *outbox) takeBatch(number uint64) (batch outboxBatch, isQueued bool) {
	o.markNumberUsed(number)
	sequence := ledger.GetSequence(number)
	queue := o.batches[sequence]
	index, isQueued := slices.BinarySearchFunc(queue, number,
		func(queued outboxBatch, number uint64) int { return cmp.Compare(queued.Number, number) })
	if !isQueued {
		return outboxBatch{}, false
	}
	batch = queue[index]
	copy(queue[1:], queue[:index]) // Only unsettled batches of skipped slots precede it.
	queue[0] = outboxBatch{}
	o.batches[sequence] = queue[1:]
	o.byteCount -= len(batch.Body)
	return batch, true
}

func (o *outbox) listBatches() []outboxBatch { return slices.Concat(o.batches[:]...) }

func (o *outbox) listBatchesAfter(applied ledger.BatchNumbers) (batches []ledger.Batch) {
	for _, batch := range o.listBatches() {
		if batch.Number > applied.GetLast(batch.Origin, ledger.GetSequence(batch.Number)) {
			batches = append(batches, batch.Batch)
		}
	}
	return batches
}

func (o *outbox) listQueuedKeys() (keys []RequestKey) {
	for _, batch := range o.listBatches() {
		for _, request := range batch.requests {
			keys = append(keys, request.key)
		}
	}
	return keys
}

// appendOutbox appends the last number and the list of batches, each followed by the list of its requests.
func appendOutbox(buffer []byte, lastNumber uint64, batches []outboxBatch) []byte {
	buffer = codec.AppendUint(buffer, lastNumber)
	return codec.AppendList(buffer, batches, func(buffer []byte, batch outboxBatch) []byte {
		return codec.AppendList(ledger.AppendBatch(buffer, batch.Batch), batch.requests, appendQueuedRequest)
	})
}

func appendQueuedRequest(buffer []byte, request queuedRequest) []byte {
	buffer = append(codec.AppendString(buffer, string(request.key)), request.digest[:]...)
	return codec.AppendCount(buffer, request.count)
}

func readOutbox(reader *codec.Reader) outbox {
	decoded := outbox{lastNumber: reader.ReadUint()}
	batches := codec.ReadList(reader, math.MaxInt, func(reader *codec.Reader) outboxBatch {
		batch := ledger.ReadBatch(reader)
		return outboxBatch{Batch: batch, requests: codec.ReadList(reader, math.MaxInt, readQueuedRequest)}
	})
	for _, batch := range batches {
		decoded.appendBatch(batch)
	}
	return decoded
}

func readQueuedRequest(reader *codec.Reader) queuedRequest {
	request := queuedRequest{key: RequestKey(reader.ReadString())}
	reader.ReadInto(request.digest[:])
	request.count = int(reader.ReadUint())
	return request
}
