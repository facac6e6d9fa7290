package replica

import (
	"bytes"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/ledger"
)

// linkedWrites are the private transactions that follow the one shared transaction of a request. They wait in
// the outbox, and run in the log entry of its marker if it has committed. Nothing waits for them meanwhile,
// so a version condition is checked only then.
type linkedWrites struct {
	count      int
	credential string
	// body is a transaction list.
	body []byte
}

// linkedRequest is a request with linkedWrites whose marker is in the log entry that is being applied.
type linkedRequest struct {
	event       RequestEvent
	writes      linkedWrites
	isCommitted bool
}

// EncodeLinked is Encode for a shared transaction that is followed by private ones.
func (r Request) EncodeLinked(transactions []ledger.Transaction) ([]byte, RequestDigest) {
	_, digest := r.Encode(transactions)
	record, _ := r.Encode(transactions[:1])
	SetRequestDigest(record, digest)
	record[0] = recordLinked
	writes := linkedWrites{count: len(transactions) - 1, credential: r.Credential}
	for _, transaction := range transactions[1:] {
		writes.body = ledger.AppendTransaction(writes.body, transaction)
	}
	return appendLinkedWrites(record, writes), digest
}

func appendLinkedWrites(buffer []byte, writes linkedWrites) []byte {
	buffer = codec.AppendString(codec.AppendCount(buffer, writes.count), writes.credential)
	return codec.AppendBytes(buffer, writes.body)
}

func readLinkedWrites(reader *codec.Reader) linkedWrites {
	return linkedWrites{
		count: reader.ReadSize(
			ledger.MaxBatchTransactionCount,
		), credential: reader.ReadString(), body: reader.ReadBytes(),
	}
}

func (o *outbox) addLinkedWrites(key RequestKey, writes linkedWrites) {
	if o.linked == nil {
		o.linked = map[string]linkedWrites{}
	}
	writes.body = bytes.Clone(writes.body) // Do not retain the whole log entry.
	o.linked[string(key)] = writes
	o.byteCount += len(writes.body)
}

func (o *outbox) takeLinkedWrites(key RequestKey) (writes linkedWrites, isLinked bool) {
	writes, isLinked = o.linked[string(key)]
	delete(o.linked, string(key))
	o.byteCount -= len(writes.body)
	return writes, isLinked
}

// deferLinkedRequest reports whether the request of event, which is in batch, has linked writes. If so,
// finishLinkedRequests records its outcome.
func (o *outbox) deferLinkedRequest(event RequestEvent, batch *sharedlane.OwnBatch) bool {
	writes, isLinked := o.takeLinkedWrites(event.Key)
	if isLinked {
		_, isRejected := slices.BinarySearch(batch.RejectedOffsets, event.FirstIndex-batch.FirstIndex)
		o.markedLinked = append(o.markedLinked, linkedRequest{event, writes, !isRejected})
	}
	return isLinked
}

// finishLinkedRequests ends a log entry. Running the writes between its private requests would make the
// chain compress the entry's frames again.
func (r *Replica) finishLinkedRequests() {
	for _, request := range r.outbox.markedLinked {
		event, writes := request.event, request.writes
		event.LinkedCount = writes.count
		if request.isCommitted {
			entry := r.newPrivateEntry(writes.credential)
			entry.LinkedIndex = event.FirstIndex
			event.FirstLinkedIndex = r.writer.Chain.GetSize()
			r.writer.Executor.SetSharedReads(noSharedReads)
			r.requests.rows.useHeldRows(event.Key, func() { r.executeLinkedWrites(event.Key, writes, entry) })
		}
		r.restoredWrites.removeRequest(event.Key)
		r.storeRequest(event, r.options.IsAwaited(event.Key))
	}
	r.outbox.markedLinked = nil
}

func (o *outbox) isMarkedLinked(key RequestKey) bool {
	return slices.ContainsFunc(o.markedLinked, func(request linkedRequest) bool { return request.event.Key == key })
}
