package replica

import (
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/ledger"
)

// The plaintext of a batch's request list has, for each request with transactions, its queuedRequest and the count of
// its linked writes. A key is never empty, so a zero byte or the padding ends the requests. After that byte follow the
// ordinals, from 1, of those that are refusal entries. Release 0.4.0 ignores them, and sees a rejected request.

// maxListedFieldBytes bounds the size of a request in that plaintext, without its key. The counts of a
// refusal entry take one byte each, which leaves room for its ordinal.
const maxListedFieldBytes = len(RequestDigest{}) + 6

// usesRequestLists needs no activation record, because a node without request lists stops at the start of
// consortium.RuleVersion3.
func (r *Replica) usesRequestLists() bool {
	return r.keyring.Config.HasRuleVersion(consortium.RuleVersion3)
}

// addMissingRequestLists follows the start of an epoch. Only the first epoch of consortium.RuleVersion3 voids the
// signatures of the outbox. In any other, a batch that gained its list would be an equivocation.
func (r *Replica) addMissingRequestLists(previous *consortium.Config) {
	if !r.usesRequestLists() || previous.HasRuleVersion(consortium.RuleVersion3) {
		return
	}
	for batch := range r.outbox.visitBatches {
		r.setRequestList(batch)
	}
}

// setRequestList gives batch no list if it would exceed ledger.MaxBatchContentBytes. No leader causes that: a batch
// from before ruleVersion4 can have a list above ledger.MaxRequestListBytes, but then holds at most 2 MiB of records.
func (r *Replica) setRequestList(batch *outboxBatch) {
	var plaintext, refusalOrdinals []byte
	ordinal := 0
	for _, request := range batch.requests {
		if request.count == 0 {
			continue
		}
		ordinal++
		plaintext = appendQueuedRequest(plaintext, request)
		plaintext = codec.AppendCount(plaintext, r.outbox.linked[string(request.key)].count)
		if r.outbox.refusals[string(request.key)] != nil {
			refusalOrdinals = codec.AppendCount(refusalOrdinals, ordinal)
		}
	}
	if len(refusalOrdinals) > 0 {
		plaintext = slices.Concat(plaintext, []byte{0}, refusalOrdinals)
	}
	batch.RequestList = ""
	if len(plaintext) == 0 {
		return
	}
	list := r.options.Secret.EncryptRequestList(batch.getContentDigest(), plaintext)
	// Only a single request under shared rule version 4 exceeds MaxBatchBytes, and its list has the same room.
	if min(len(batch.Body), ledger.MaxBatchBytes)+len(list) <= ledger.MaxBatchContentBytes {
		batch.RequestList = list
	}
}

// clearKnownRequestLists keeps the request lists of the batches in the outbox out of their markers.
func (o *outbox) clearKnownRequestLists(executed []sharedlane.OwnBatch) {
	for index := range executed {
		batch := &executed[index]
		queued := o.getSequence(batch.Number).batches
		if batch.RequestList == "" || len(queued) == 0 {
			continue
		}
		offset := batch.Number - queued[0].Number
		if offset < uint64(len(queued)) && queued[offset].getContentDigest() == batch.ContentDigest {
			batch.RequestList = ""
		}
	}
}

// readRequestList returns the states of the requests in executed, and the ordinals of those that are refusal entries.
func (r *Replica) readRequestList(executed *sharedlane.OwnBatch) ([]RequestEvent, map[int]bool) {
	var requests []queuedRequest
	var linkedCounts []int
	reader := codec.NewReader(r.options.Secret.DecryptRequestList(executed.ContentDigest, executed.RequestList))
	for reader.Len() > 0 && reader.GetUnread()[0] != 0 && reader.Err() == nil {
		requests = append(requests, readQueuedRequest(reader))
		linkedCounts = append(linkedCounts, int(reader.ReadUint()))
	}
	isRefusalByOrdinal := map[int]bool{}
	for reader.Len() > 0 && reader.Err() == nil { // The separator and the padding read as 0, which is no ordinal.
		isRefusalByOrdinal[int(reader.ReadUint())] = true
	}
	events := locateRequests(requests, executed.FirstIndex)
	for index := range events {
		events[index].LinkedCount = linkedCounts[index]
	}
	return events, isRefusalByOrdinal
}

// recoverRequests returns the states of the requests in executed, a batch of a lost generation, and removes their
// retries from the outbox and the deferred requests. The outbox then has their linked writes. It omits an id that has
// had another outcome since the restore.
func (r *Replica) recoverRequests(executed *sharedlane.OwnBatch) []RequestEvent {
	events, isRefusalByOrdinal := r.readRequestList(executed)
	var recovered []RequestEvent
	isRetried := map[RequestKey]bool{}
	for index, event := range events {
		// A deferred request would outlast the recovered id, and then run again.
		deferred := r.deferred.byKey[event.Key]
		delete(r.deferred.byKey, event.Key)
		if known, found := r.requests.find(event.Key); found {
			if known.Phase != PhaseQueued || r.outbox.isMarkedLinked(event.Key) {
				continue
			}
			isRetried[event.Key] = true
			delete(r.withheldSenders.byKey, string(event.Key))
			if known.Digest != event.Digest {
				r.outbox.takeLinkedWrites(event.Key)
			}
		} else if deferred != nil && deferred.HasLinkedWrites && deferred.Digest == event.Digest &&
			r.rules.Version >= ruleVersion6 {
			r.outbox.addLinkedWrites(event.Key, deferred.getLinkedWrites())
		}
		r.recoverRefusal(&event, isRefusalByOrdinal[index+1])
		recovered = append(recovered, event)
	}
	if len(isRetried) > 0 {
		r.finishFormingBatch()
		for batch := range r.outbox.visitBatches {
			r.removeRequests(batch, isRetried)
		}
	}
	return recovered
}

// removeRequests keeps the number, anchor and predecessor of batch. As for swapBatch, the agent has not signed it.
func (r *Replica) removeRequests(batch *outboxBatch, isRemoved map[RequestKey]bool) {
	if !slices.ContainsFunc(batch.requests, func(request queuedRequest) bool { return isRemoved[request.key] }) {
		return
	}
	kept := outboxBatch{isAwaited: batch.isAwaited}
	kept.Origin, kept.Number, kept.Anchor, kept.Predecessor = batch.Origin, batch.Number, batch.Anchor, batch.Predecessor
	reader := codec.NewReader(batch.Body)
	for _, request := range batch.requests {
		unread := reader.GetUnread()
		for range request.count {
			ledger.ReadTransaction(reader)
		}
		if !isRemoved[request.key] {
			kept.Body = append(kept.Body, unread[:len(unread)-reader.Len()]...)
			kept.TransactionCount += request.count
			kept.requests = append(kept.requests, request)
		}
	}
	if r.usesRequestLists() {
		r.setRequestList(&kept)
	}
	r.outbox.byteCount += len(kept.Body) - len(batch.Body)
	*batch = kept
}
