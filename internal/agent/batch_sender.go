package agent

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxQueuedBytes limits the batches that wait in a link's queue. The rest wait here, where an acknowledgement
	// or a decision can still supersede them.
	maxQueuedBytes = 128 << 10
	// A slow link queues what it delivers in maxQueueTime, but at least minQueuedBytes.
	maxQueueTime   = 250 * time.Millisecond
	minQueuedBytes = 2 << 10
	// On an idle local link, batches share the frame of a vote, which saves a system call and a wakeup at each end.
	// That needs less than maxInlineBytes unacknowledged, and round trips below these: without and with queues.
	maxInlineBytes           = 32 << 10
	maxInlineRoundTrip       = 2 * time.Millisecond
	maxInlineLoadedRoundTrip = 50 * time.Millisecond
	// A control batch up to maxControlBatchBytes passes the other batches on any link, within maxInlineBytes.
	maxControlBatchBytes = 8 << 10
	// maxRequestedBatchCount limits one member's requests that wait for its link.
	maxRequestedBatchCount = 2 * ledger.MaxBlockBatchCount
)

// batchSender sends the company's own batches to every member, and any batch to a member that requests it. A batch
// crosses a link once, unless a retransmission finds that it was lost.
type batchSender struct {
	*clock
	peers  *peerGroup
	blocks *blockStore

	own [ledger.SequenceCount]ownBatches
	// requests holds the requested batches by member index.
	requests [][]wire.BatchReference
	// busyAt holds, by member index, when its link last held payload, or its sent number was last reset.
	busyAt []time.Duration
	// queuedAt holds, by member index, when a batch last waited while its link had a queue.
	queuedAt []time.Duration
	// pacer releases only the data sequence.
	pacer releasePacer
	// freeBytes is reused by releaseBatches.
	freeBytes []int
}

func newBatchSender(peers *peerGroup, blocks *blockStore) *batchSender {
	memberCount := len(peers.members)
	s := &batchSender{
		clock: peers.clock, peers: peers, blocks: blocks, requests: make([][]wire.BatchReference, memberCount),
		busyAt: make([]time.Duration, memberCount), queuedAt: make([]time.Duration, memberCount),
	}
	for sequence := range s.own {
		s.own[sequence].sentNumbers = make([]uint64, memberCount)
	}
	return s
}

func (s *batchSender) getOwnData() *ownBatches { return &s.own[ledger.DataSequence] }

func (s *batchSender) addUnsigned(batch ledger.Batch) {
	own := &s.own[batch.GetSequence()]
	own.unsigned = append(own.unsigned, batch)
}

func (s *batchSender) countOwnBatches() (count int) {
	for _, own := range s.own {
		count += len(own.signed) + len(own.unsigned)
	}
	return count
}

func (s *batchSender) markApplied(number uint64) {
	own := &s.own[ledger.GetSequence(number)]
	for batch := own.takeApplied(number); batch != nil; batch = own.takeApplied(number) {
		s.queueUnsent(batch)
	}
}

// queueUnsent treats an applied batch as requested by the members whose saturated links have not yet taken it.
func (s *batchSender) queueUnsent(batch *pooledBatch) {
	sentNumbers := s.own[batch.GetSequence()].sentNumbers
	for _, member := range s.peers.others {
		if sentNumbers[member.index] < batch.Number && s.lacksBandwidth(member) && !s.isFarBehind(member) {
			s.addRequest(member, batch)
		}
	}
}

func (s *batchSender) addRequest(member *peer, batch *pooledBatch) {
	if len(s.requests[member.index]) < maxRequestedBatchCount && needsBatch(member, batch) {
		s.requests[member.index] = append(s.requests[member.index], batch.reference)
	}
}

// isBatchLost reports whether member lacks a batch that has left the link before deadline. It is called at each
// heartbeat.
func (s *batchSender) isBatchLost(member *peer, deadline time.Duration) bool {
	if s.peers.getLinkStatus(member.name).Classes[link.Payload].GetUnacknowledgedBytes() > 0 {
		s.busyAt[member.index] = s.now
	}
	for sequence, own := range s.own {
		lacking := own.listSignedAfter(member.report.HeldBatchNumbers[sequence])
		if len(lacking) > 0 && lacking[0].Number <= own.sentNumbers[member.index] &&
			!lacking[0].holders.contains(member.index) && max(lacking[0].arrivedAt, s.busyAt[member.index]) < deadline {
			return true
		}
	}
	return false
}

// resendOwnBatches sends member again what it has not acknowledged.
func (s *batchSender) resendOwnBatches(member int) {
	s.busyAt[member] = s.now
	for sequence := range s.own {
		s.own[sequence].markUnsent(member)
	}
}

func (s *batchSender) receiveRequest(sender *peer, body []byte) error {
	references, err := wire.DecodeReferences(s.peers.config, body)
	if err != nil {
		return err
	}
	for _, reference := range references {
		s.addRequest(sender, s.blocks.findBatch(reference))
	}
	return nil
}

func needsBatch(recipient *peer, batch *pooledBatch) bool {
	return batch != nil && !batch.sentTo.contains(recipient.index) && !batch.relayedTo.contains(recipient.index) &&
		!batch.holders.contains(recipient.index)
}

// sendBatches fills each link. Own batches up to settled are certified, so members fetch their entries instead.
func (s *batchSender) sendBatches(settled ledger.BatchNumbers) {
	s.releaseBatches(settled[ledger.DataSequence])
	for _, recipient := range s.peers.others {
		if !s.isReady(recipient) {
			continue
		}
		s.sendControlBatches(recipient, settled[ledger.ControlSequence])
		unsent := s.listUnsent(recipient, settled[ledger.DataSequence])
		if len(unsent)+len(s.requests[recipient.index]) > 0 {
			status := s.getQueueStatus(recipient)
			s.sendDataBatches(recipient, unsent, &status)
			s.sendRequestedBatches(recipient, &status)
		}
	}
}

// isReady is false until the first heartbeat of a connection has said which batches have arrived.
func (s *batchSender) isReady(recipient *peer) bool {
	return recipient.report.isKnown && recipient.report.epoch == s.peers.config.Epoch &&
		!recipient.resend.hasLostBatches
}

func (s *batchSender) lacksBandwidth(recipient *peer) bool {
	return recipient.isLinkSaturated() || s.peers.areManyCongested()
}

// getQueueStatus returns the status of the link. While that lacks bandwidth, bytes in flight beyond what keeps it busy
// count as queued: they wait in a socket or a router, where control messages pass them.
func (s *batchSender) getQueueStatus(recipient *peer) link.Status {
	status := s.peers.getLinkStatus(recipient.name)
	if s.lacksBandwidth(recipient) {
		pathBytes := getQueueLimit(&status) + int(status.DeliveryRate*(status.MinRoundTrip+maxQueueTime/2).Seconds())
		for class := range status.Classes {
			status.Classes[class].QueuedBytes += max(0, status.Classes[class].InFlightBytes-pathBytes)
		}
	}
	return status
}

// isFarBehind reports whether recipient fetches entries instead of deciding slots.
func (s *batchSender) isFarBehind(recipient *peer) bool {
	return recipient.report.AppliedSlot+Window < s.blocks.settledSlot
}

// listUnsent returns the released data batches that were not yet considered for recipient.
func (s *batchSender) listUnsent(recipient *peer, settledNumber uint64) []*pooledBatch {
	own := s.getOwnData()
	unsent := own.listSignedAfter(max(own.sentNumbers[recipient.index], settledNumber))
	return unsent[:max(0, len(unsent)-len(own.listSignedAfter(s.pacer.releasedNumber)))]
}

// releaseBatches advances the pacer over the batches for which the links' queues have room.
func (s *batchSender) releaseBatches(settledNumber uint64) {
	waiting := s.getOwnData().listSignedAfter(s.pacer.releasedNumber)
	if len(waiting) == 0 {
		s.pacer.updateCredit(s.now, false, false)
		return
	}
	s.freeBytes = s.freeBytes[:0]
	busyCount, isMemberBehind := 0, false
	for _, recipient := range s.peers.others {
		if !s.isReady(recipient) {
			continue
		}
		status := s.getQueueStatus(recipient)
		queuedBytes := status.Classes[link.Payload].QueuedBytes
		if s.lacksBandwidth(recipient) {
			queuedBytes += status.Classes[link.Bulk].QueuedBytes
		}
		if queuedBytes > 0 {
			busyCount++
			s.queuedAt[recipient.index] = s.now
		}
		isMemberBehind = isMemberBehind || s.isFarBehind(recipient)
		freeBytes := getQueueLimit(&status) - queuedBytes
		if len(s.listUnsent(recipient, settledNumber)) > 0 {
			freeBytes = 0
		}
		s.freeBytes = append(s.freeBytes, freeBytes)
	}
	faultCount := s.peers.config.FaultCount
	s.pacer.updateCredit(s.now, busyCount > faultCount, isMemberBehind)
	slices.Sort(s.freeBytes)
	releasedBytes := 0
	for _, batch := range waiting {
		if fullCount, _ := slices.BinarySearch(s.freeBytes, releasedBytes+1); !s.pacer.canRelease(fullCount, faultCount) {
			s.scheduleStep(s.now + pollInterval)
			return
		}
		s.pacer.releasedNumber = batch.Number
		releasedBytes += len(batch.encoded)
	}
}

// isWaitingForLink reports whether the company's batches wait long, and the link to member has lately been busy.
func (s *batchSender) isWaitingForLink(member *peer) bool {
	waiting := s.getOwnData().listSignedAfter(s.getOwnData().sentNumbers[member.index])
	return len(waiting) > 0 && s.now > waiting[0].arrivedAt+link.SaturationDelay &&
		s.now < s.queuedAt[member.index]+link.SaturationDelay
}

func getQueueLimit(status *link.Status) int {
	return int(min(max(status.DeliveryRate*maxQueueTime.Seconds(), minQueuedBytes), maxQueuedBytes))
}

// canPool reports whether recipient is near enough to pool batch, which is one of the company's own.
func canPool(recipient *peer, batch *pooledBatch) bool {
	heldNumber := recipient.report.HeldBatchNumbers[batch.GetSequence()]
	return batch.Number <= heldNumber || batch.Number-heldNumber <= poolBatchCount
}

// markSent notes that one of the company's own batches is considered for recipient, and reports whether that needs it.
func (s *batchSender) markSent(recipient *peer, batch *pooledBatch) (isNeeded bool) {
	s.own[batch.GetSequence()].sentNumbers[recipient.index] = batch.Number
	return !recipient.report.HeldBatchNumbers.Contains(batch.Number) && needsBatch(recipient, batch)
}

// sendControlBatches sends the control sequence, which neither the pacer nor the queue of data batches holds back.
func (s *batchSender) sendControlBatches(recipient *peer, settledNumber uint64) {
	own := &s.own[ledger.ControlSequence]
	unsent := own.listSignedAfter(max(own.sentNumbers[recipient.index], settledNumber))
	if len(unsent) == 0 {
		return
	}
	inlineBytes := maxInlineBytes - s.peers.getLinkStatus(recipient.name).Classes[link.Control].GetUnacknowledgedBytes()
	for _, batch := range unsent {
		if !canPool(recipient, batch) {
			return
		}
		if !s.markSent(recipient, batch) {
			continue
		}
		class := link.Payload
		if size := len(batch.encoded); size <= min(inlineBytes, maxControlBatchBytes) {
			class, inlineBytes = link.Control, inlineBytes-size
		}
		s.sendBatch(recipient, class, batch)
	}
}

func (s *batchSender) sendDataBatches(recipient *peer, unsent []*pooledBatch, status *link.Status) {
	queuedBytes, inlineBytes := status.Classes[link.Payload].QueuedBytes, s.getInlineCapacity(recipient, status)
	// What the recipient has requested is older than these batches, and holds up its slots. One that is far behind will
	// fetch these too, as entries.
	isYielding := s.lacksBandwidth(recipient) &&
		(status.Classes[link.Bulk].QueuedBytes > 0 || s.isFarBehind(recipient))
	for _, batch := range unsent {
		if !canPool(recipient, batch) {
			return
		}
		if isYielding || queuedBytes >= getQueueLimit(status) {
			s.scheduleStep(s.now + pollInterval)
			return
		}
		if !s.markSent(recipient, batch) {
			continue
		}
		inlineBytes -= len(batch.encoded)
		if inlineBytes >= 0 {
			s.sendBatch(recipient, link.Control, batch)
		} else {
			s.sendBatch(recipient, link.Payload, batch)
			queuedBytes += len(batch.encoded)
		}
	}
}

func (s *batchSender) getInlineCapacity(recipient *peer, status *link.Status) int {
	if status.IsSaturated || status.MinRoundTrip == 0 || status.MinRoundTrip > maxInlineRoundTrip ||
		recipient.roundTrip.getUpperEstimate(s.now) > maxInlineLoadedRoundTrip {
		return 0
	}
	return maxInlineBytes - status.Classes[link.Control].GetUnacknowledgedBytes() -
		status.Classes[link.Payload].GetUnacknowledgedBytes()
}

func (s *batchSender) sendRequestedBatches(recipient *peer, status *link.Status) {
	queuedBytes := status.Classes[link.Bulk].QueuedBytes
	requests, servedCount := s.requests[recipient.index], 0
	for ; servedCount < len(requests); servedCount++ {
		batch := s.blocks.findBatch(requests[servedCount])
		if !needsBatch(recipient, batch) {
			continue
		}
		if queuedBytes >= getQueueLimit(status) || !recipient.serving.takeBudget(s.now, 0) {
			s.scheduleStep(s.now + pollInterval)
			break
		}
		s.sendBatch(recipient, link.Bulk, batch)
		recipient.serving.chargeBytes(s.now, len(batch.encoded))
		queuedBytes += len(batch.encoded)
	}
	s.requests[recipient.index] = slices.Delete(requests, 0, servedCount)
}

func (s *batchSender) sendBatch(recipient *peer, class link.Class, batch *pooledBatch) {
	if class == link.Bulk {
		batch.relayedTo.add(recipient.index)
	} else {
		batch.sentTo.add(recipient.index)
	}
	recipient.enqueue(class, s.peers.newMessage(wire.KindBatch, batch.encoded))
}
