package replica

import (
	"math"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/ledger"
)

// outbox holds the company's batches that no marker has shown in the shared chain.
type outbox struct {
	sequences [ledger.SequenceCount]outboxSequence
	// linked holds the linked writes of the requests in batches, by RequestKey.
	linked       map[string]linkedWrites
	markedLinked []linkedRequest
	// refusals holds the refusals whose entries are in batches, by RequestKey.
	refusals map[string]*Refusal
	// byteCount is the size of the bodies of batches and linked.
	byteCount int
	// forming collects the shared requests of the log entry that is being applied.
	forming outboxBatch
	// attachments holds those of each agent record of that log entry.
	attachments [][]ledger.Batch
}

// outboxSequence holds the outbox's batches of one ledger.Sequence, in order.
type outboxSequence struct {
	// lastNumber is the highest batch number that the company has used, or the base of the sequence.
	lastNumber uint64
	batches    []outboxBatch
}

// newOutbox returns an empty outbox that follows the batches up to lastNumbers.
func newOutbox(lastNumbers ledger.BatchNumbers) (created outbox) {
	for sequence, number := range lastNumbers {
		created.sequences[sequence].lastNumber = number
	}
	return created
}

func (o *outbox) getSequence(number uint64) *outboxSequence {
	return &o.sequences[ledger.GetSequence(number)]
}

func (o *outbox) getLastNumbers() (numbers ledger.BatchNumbers) {
	for sequence := range o.sequences {
		numbers[sequence] = o.sequences[sequence].lastNumber
	}
	return numbers
}

// visitBatches yields the batches of one sequence after the other.
func (o *outbox) visitBatches(yield func(*outboxBatch) bool) {
	for _, sequence := range o.sequences {
		for index := range sequence.batches {
			if !yield(&sequence.batches[index]) {
				return
			}
		}
	}
}

func (o *outbox) countBatches() int {
	return len(o.sequences[ledger.DataSequence].batches) + len(o.sequences[ledger.ControlSequence].batches)
}

// outboxBatch is a batch with the requests that it holds, in order. Their ids leave the company only encrypted.
type outboxBatch struct {
	ledger.Batch
	requests []queuedRequest
	// isAwaited reports that a client of this node waits for one of requests. It is not stored.
	isAwaited bool
	// senders is empty if they are withheld, or if the batch was formed before ruleVersion7.
	senders []ledger.Sender
	// mayBeRenumbered reports that the anchor entry with the batch's final number may list other senders.
	mayBeRenumbered bool
	// listBytes, the size of requests in a request list, is set only while the batch is forming.
	listBytes int
	// isControl reports that the batch was formed for the control sequence. It is not stored.
	isControl bool
	// contentDigest caches the result of getContentDigest. It is not stored.
	contentDigest ledger.Hash
}

func (b *outboxBatch) getContentDigest() ledger.Hash {
	if b.contentDigest == (ledger.Hash{}) {
		b.contentDigest = sharedlane.ComputeContentDigest(&b.Batch)
	}
	return b.contentDigest
}

type queuedRequest struct {
	key    RequestKey
	digest RequestDigest
	count  int
}

// queueSharedRequest adds request to the batch that this log entry is forming.
func (r *Replica) queueSharedRequest(request *Request) {
	forming := &r.outbox.forming
	listBytes := len(request.Key) + maxListedFieldBytes
	// A marker later in this log entry can start the use of request lists.
	mayGetList := r.rules.Version >= ruleVersion4 || r.usesRequestLists()
	isControl := r.selectSequence(request.IsControl()) == ledger.ControlSequence
	if isControl != forming.isControl || forming.TransactionCount+request.Count > ledger.MaxBatchTransactionCount ||
		len(forming.Body)+len(request.Body) > ledger.MaxBatchBytes || r.exceedsAttachmentLimit(len(request.Body)+listBytes) ||
		mayGetList && forming.listBytes+listBytes > ledger.MaxRequestListPlaintextBytes || r.exceedsRelayCost(request) {
		r.finishFormingBatch()
	}
	forming.isControl = isControl
	forming.listBytes += listBytes
	isAwaited := r.options.IsAwaited(request.Key)
	forming.Body = append(forming.Body, request.Body...)
	forming.TransactionCount += request.Count
	forming.requests = append(forming.requests, queuedRequest{request.Key, request.Digest, request.Count})
	if r.rules.Version >= ruleVersion2 {
		r.recordSender(request)
	}
	forming.isAwaited = forming.isAwaited || isAwaited
	state := RequestState{Phase: PhaseQueued, Scope: contract.Shared, Digest: request.Digest, Count: request.Count}
	r.storeRequest(RequestEvent{Key: request.Key, RequestState: state}, isAwaited)
}

func (r *Replica) finishFormingBatch() {
	if len(r.outbox.forming.requests) > 0 {
		r.addToOutbox(r.outbox.forming)
		r.outbox.forming = outboxBatch{}
	}
}

// addToOutbox gives batch the next number and an anchor, and records the
// anchor's opening in the private chain.
func (r *Replica) addToOutbox(batch outboxBatch) {
	private, generation := r.writer.Chain, r.lineages.GetLast().Generation
	batch.Origin, batch.Number = r.options.Company, r.outbox.sequences[r.selectSequence(batch.isControl)].lastNumber+1
	salt := r.options.Secret.DeriveAnchorSalt(generation, batch.Number)
	batch.Anchor = ledger.ComputeAnchor(salt, private.GetSize(), private.GetRoot())
	r.mixHash(batch.Anchor)
	r.appendPrivateEntry(&ledger.Entry{
		Kind: ledger.KindAnchor, Generation: generation, BatchNumber: batch.Number, Senders: batch.senders,
	})
	if batch.contentDigest = (ledger.Hash{}); r.rules.Version < ruleVersion7 {
		batch.senders = nil // The metadata of earlier rules does not store them.
	}
	if r.usesRequestLists() {
		r.setRequestList(&batch)
	}
	r.appendToOutbox(batch)
}

// appendToOutbox gives batch, which has its anchor, the next number of its sequence. It names its predecessor unless
// the shared chain has that batch already.
func (r *Replica) appendToOutbox(batch outboxBatch) {
	sequence := r.outbox.getSequence(batch.Number)
	sequence.lastNumber++
	batch.Number, batch.Predecessor = sequence.lastNumber, ledger.AnchorPrefix{}
	if count := len(sequence.batches); count > 0 && r.usesPredecessors() {
		batch.Predecessor = sequence.batches[count-1].GetAnchorPrefix()
	}
	sequence.batches = append(sequence.batches, batch)
	r.outbox.byteCount += len(batch.Body)
	r.requestOutcomes(&batch)
	r.emit(agentlog.BatchCreated{Batch: batch.Batch})
}

// requestOutcomes has the shared lane keep the outcomes of batch if a client waits. It keeps those of control batches.
func (r *Replica) requestOutcomes(batch *outboxBatch) {
	if batch.isAwaited && batch.GetSequence() == ledger.DataSequence {
		r.shared.lastAwaitedBatch = batch.Number
	}
}

// takeExecutedBatch removes the batch that executed describes from the outbox, if it is there.
//
// The batch with that number is another one if the company was restored from a backup, and gave the number out before
// it learned that a lost generation had used it. The displaced batch can never be applied under that number, so it
// takes a new one. It keeps its anchor, by which a later generation recognizes it under any number.
func (r *Replica) takeExecutedBatch(executed *sharedlane.OwnBatch) (batch outboxBatch, isQueued bool) {
	batch, isQueued = r.outbox.takeBatch(executed.Number)
	if isQueued && batch.getContentDigest() == executed.ContentDigest {
		return batch, true
	}
	r.recordUnknownBatch(executed.Number)
	if !isQueued {
		return outboxBatch{}, false
	}
	if r.rules.Version < ruleVersion7 {
		return r.renumberBatch(batch, executed)
	}
	batch.mayBeRenumbered = true
	following := r.outbox.getSequence(executed.Number).batches
	for index := range following {
		following[index].mayBeRenumbered = true
	}
	if batch, isQueued = r.renumberBatch(batch, executed); !isQueued {
		r.appendSendersEntry(executed.Number, nil) // The lost generation's senders are unknown.
	}
	return batch, isQueued
}

// renumberBatch returns displaced to the outbox, and takes out the batch with the content of executed, if there is one.
func (r *Replica) renumberBatch(displaced outboxBatch, executed *sharedlane.OwnBatch) (_ outboxBatch, isQueued bool) {
	switch {
	case r.usesPredecessors():
		return r.shiftOutbox(displaced, executed)
	case r.rules.Version < ruleVersion3:
		r.addToOutbox(displaced)
	case r.outbox.swapBatch(&displaced, executed.ContentDigest):
		return displaced, true
	default:
		r.appendToOutbox(displaced)
	}
	return outboxBatch{}, false
}

// shiftOutbox returns displaced to the front of its sequence, and takes out the batch with the content of executed, if
// there is one. The batches keep the order of their anchors, so a predecessor identifies all batches before it too.
func (r *Replica) shiftOutbox(displaced outboxBatch, executed *sharedlane.OwnBatch) (batch outboxBatch, isQueued bool) {
	o := r.outbox.getSequence(executed.Number)
	o.batches = slices.Insert(o.batches, 0, displaced)
	for index := range o.batches {
		if isQueued = o.batches[index].getContentDigest() == executed.ContentDigest; isQueued {
			batch = o.batches[index]
			o.batches = slices.Delete(o.batches, index, index+1)
			break
		}
	}
	r.outbox.byteCount += len(displaced.Body) - len(batch.Body)
	o.lastNumber = executed.Number
	for index := range o.batches {
		o.lastNumber++
		o.batches[index].Number = o.lastNumber
		r.requestOutcomes(&o.batches[index])
	}
	o.resetPredecessors()
	if !isQueued {
		r.emit(agentlog.BatchCreated{Batch: o.batches[len(o.batches)-1].Batch})
	}
	return batch, isQueued
}

// usesPredecessors needs no activation record, because a node without them stops at the start of
// consortium.RuleVersion5.
func (r *Replica) usesPredecessors() bool {
	return r.keyring.Config.HasRuleVersion(consortium.RuleVersion5)
}

// addMissingPredecessors is addMissingRequestLists for the first epoch of consortium.RuleVersion5.
func (r *Replica) addMissingPredecessors(previous *consortium.Config) {
	if r.usesPredecessors() && !previous.HasRuleVersion(consortium.RuleVersion5) {
		r.outbox.sequences[ledger.DataSequence].resetPredecessors()
	}
}

// resetPredecessors makes each batch name the one before it in the outbox. That voids their signatures, so the agent
// must sign them again only under another rule version or key.
func (s *outboxSequence) resetPredecessors() {
	var predecessor ledger.AnchorPrefix
	for index := range s.batches {
		batch := &s.batches[index]
		batch.Predecessor, predecessor = predecessor, batch.GetAnchorPrefix()
	}
}

// swapBatch exchanges displaced with the batch that has contentDigest, and reports whether there is one. The agent need
// not know: it has no usable key until the epoch after the lost generation's last batch, and then reads the outbox
// again.
func (o *outbox) swapBatch(displaced *outboxBatch, contentDigest ledger.Hash) bool {
	for queued := range o.visitBatches {
		if queued.getContentDigest() == contentDigest {
			o.byteCount += len(displaced.Body) - len(queued.Body)
			displaced.Number = queued.Number
			*displaced, *queued = *queued, *displaced
			return true
		}
	}
	return false
}

// settleOwnBatch records where the entries of the requests in executed are, a batch of this company that the shared
// chain has taken in slot.
func (r *Replica) settleOwnBatch(executed sharedlane.OwnBatch, slot uint64) {
	batch, isQueued := r.takeExecutedBatch(&executed)
	var events, awaited []RequestEvent
	if isQueued {
		r.settleSenders(&batch, executed.Number)
		events = locateRequests(batch.requests, executed.FirstIndex)
	} else {
		events = r.recoverRequests(&executed)
	}
	for _, event := range events {
		r.settleRefusal(&event)
		if r.outbox.deferLinkedRequest(event, &executed) {
			continue
		}
		r.requests.store(event.Key, event.RequestState)
		r.restoredWrites.removeRequest(event.Key)
		if r.options.IsAwaited(event.Key) {
			awaited = append(awaited, event)
		}
	}
	if s := &r.shared; slot > s.position.Checkpoint.Slot && len(awaited) > 0 && s.pause == nil {
		s.delayedEvents[executed.Number] = awaited
	} else {
		r.reportRequests(awaited, executed)
	}
}

// locateRequests returns the states of the requests of a batch whose entries start at firstIndex.
func locateRequests(requests []queuedRequest, firstIndex uint64) []RequestEvent {
	events := make([]RequestEvent, len(requests))
	for index, request := range requests {
		events[index] = RequestEvent{Key: request.key, RequestState: RequestState{
			Phase: PhaseApplied, Scope: contract.Shared, Digest: request.digest, Count: request.count,
			FirstIndex: firstIndex,
		}}
		firstIndex += uint64(request.count)
	}
	return events
}

// reportRequests adds the events of requests in batch to the output, with their outcomes if batch has them.
func (r *Replica) reportRequests(events []RequestEvent, batch sharedlane.OwnBatch) {
	for _, event := range events {
		start := event.FirstIndex - batch.FirstIndex
		if end := start + uint64(event.Count); start <= end && end <= uint64(len(batch.Outcomes)) && event.LinkedCount == 0 {
			event.Outcomes = batch.Outcomes[start:end:end]
		}
		r.output.Requests = append(r.output.Requests, event)
	}
}

func (o *outbox) takeBatch(number uint64) (batch outboxBatch, isQueued bool) {
	sequence := o.getSequence(number)
	sequence.lastNumber = max(sequence.lastNumber, number)
	if len(sequence.batches) == 0 || sequence.batches[0].Number != number {
		return outboxBatch{}, false
	}
	batch = sequence.batches[0]
	sequence.batches[0] = outboxBatch{}
	sequence.batches = sequence.batches[1:]
	o.byteCount -= len(batch.Body)
	return batch, true
}

func (o *outbox) listBatchesAfter(numbers ledger.BatchNumbers) (batches []ledger.Batch) {
	for batch := range o.visitBatches {
		if !numbers.Contains(batch.Number) {
			batches = append(batches, batch.Batch)
		}
	}
	return batches
}

func (o *outbox) listQueuedKeys() (keys []RequestKey) {
	for batch := range o.visitBatches {
		for _, request := range batch.requests {
			keys = append(keys, request.key)
		}
	}
	return keys
}

// appendOutbox appends the last number of the data sequence, and the list of the batches of both, each followed by the
// list of its requests.
func appendOutbox(buffer []byte, encoded *outbox) []byte {
	buffer = codec.AppendUint(buffer, encoded.sequences[ledger.DataSequence].lastNumber)
	return codec.AppendList(buffer, slices.Collect(encoded.visitBatches), func(buffer []byte, batch *outboxBatch) []byte {
		return codec.AppendList(ledger.AppendBatch(buffer, batch.Batch), batch.requests, appendQueuedRequest)
	})
}

func appendQueuedRequest(buffer []byte, request queuedRequest) []byte {
	buffer = append(codec.AppendString(buffer, string(request.key)), request.digest[:]...)
	return codec.AppendCount(buffer, request.count)
}

// readOutbox takes the company's last marked control batch, which an empty control sequence follows.
func readOutbox(reader *codec.Reader, markedControlNumber uint64) outbox {
	decoded := newOutbox(ledger.BatchNumbers{reader.ReadUint(), markedControlNumber})
	for _, batch := range codec.ReadList(reader, math.MaxInt, readOutboxBatch) {
		sequence := decoded.getSequence(batch.Number)
		sequence.batches, sequence.lastNumber = append(sequence.batches, batch), max(sequence.lastNumber, batch.Number)
		decoded.byteCount += len(batch.Body)
	}
	return decoded
}

func readOutboxBatch(reader *codec.Reader) outboxBatch {
	return outboxBatch{Batch: ledger.ReadBatch(reader), requests: codec.ReadList(reader, math.MaxInt, readQueuedRequest)}
}

func readQueuedRequest(reader *codec.Reader) queuedRequest {
	request := queuedRequest{key: RequestKey(reader.ReadString())}
	reader.ReadInto(request.digest[:])
	request.count = int(reader.ReadUint())
	return request
}
