package agent

import (
	"slices"
	"sort"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxQueuedBytes limits the batches that wait in a link's queue. The rest wait here, where an acknowledgement
	// or a decision can still supersede them.
	maxQueuedBytes = 128 << 10
	// On an idle local link, batches share the frame of a vote, which saves a system call and a wakeup at each end.
	// That needs less than maxInlineBytes unacknowledged, and round trips below these: without and with queues.
	maxInlineBytes           = 32 << 10
	maxInlineRoundTrip       = 2 * time.Millisecond
	maxInlineLoadedRoundTrip = 50 * time.Millisecond
	// maxRequestedBatchCount limits one member's requests that wait for its link.
	maxRequestedBatchCount = 2 * ledger.MaxBlockBatchCount
)

// batchSender sends the company's own batches to every member, and any batch to a member that requests it. A batch
// crosses a link once, unless a retransmission finds that it was lost.
type batchSender struct {
	*clock
	peers  *peerGroup
	blocks *blockStore

	// own holds the company's signed and unapplied batches in order, and ownBytes their size.
	own      []*pooledBatch
	ownBytes int
	// sentNumbers and requests hold, by member index, the last own batch that was considered, and the requests.
	sentNumbers []uint64
	requests    [][]wire.BatchReference
	// restartedAt holds, by member index, when its sent number was last reset.
	restartedAt []time.Duration
}

func newBatchSender(peers *peerGroup, blocks *blockStore) *batchSender {
	return &batchSender{
		clock: peers.clock, peers: peers, blocks: blocks,
		sentNumbers: make([]uint64, len(peers.members)), requests: make([][]wire.BatchReference, len(peers.members)),
		restartedAt: make([]time.Duration, len(peers.members)),
	}
}

func (s *batchSender) isWindowFull() bool {
	return len(s.own) >= sendWindowBatchCount || s.ownBytes >= sendWindowBytes
}

func (s *batchSender) addOwnBatch(batch *pooledBatch) {
	s.own = append(s.own, batch)
	s.ownBytes += len(batch.Body)
}

func (s *batchSender) markApplied(number uint64) {
	for len(s.own) > 0 && s.own[0].Number <= number {
		s.ownBytes -= len(s.own[0].Body)
		s.own[0] = nil
		s.own = s.own[1:]
	}
}

// listOwnAfter returns the company's batches above number.
func (s *batchSender) listOwnAfter(number uint64) []*pooledBatch {
	return s.own[sort.Search(len(s.own), func(index int) bool { return s.own[index].Number > number }):]
}

// isBatchLost reports whether member lacks a batch that was sent before deadline and has left the link.
func (s *batchSender) isBatchLost(member *peer, deadline time.Duration) bool {
	lacking := s.listOwnAfter(member.report.HeldBatchNumber)
	return len(lacking) > 0 && lacking[0].Number <= s.sentNumbers[member.index] &&
		!lacking[0].holders.contains(
			member.index,
		) && max(lacking[0].arrivedAt, s.restartedAt[member.index]) < deadline &&
		s.peers.getLinkStatus(member.name).Classes[link.Payload].GetUnacknowledgedBytes() == 0
}

// resendOwnBatches sends member again what it has not acknowledged.
func (s *batchSender) resendOwnBatches(member int) {
	s.sentNumbers[member], s.restartedAt[member] = 0, s.now
	for _, batch := range s.own {
		batch.sentTo.remove(member)
	}
}

func (s *batchSender) receiveRequest(sender *peer, body []byte) error {
	references, err := wire.DecodeReferences(body, len(s.peers.members))
	if err != nil {
		return err
	}
	for _, reference := range references {
		if len(s.requests[sender.index]) < maxRequestedBatchCount && needsBatch(sender, s.blocks.findBatch(reference)) {
			s.requests[sender.index] = append(s.requests[sender.index], reference)
		}
	}
	return nil
}

func needsBatch(recipient *peer, batch *pooledBatch) bool {
	return batch != nil && !batch.sentTo.contains(recipient.index) && !batch.relayedTo.contains(recipient.index) &&
		!batch.holders.contains(recipient.index)
}

// sendBatches fills each link. Own batches up to settledNumber are certified, so members fetch their entries instead.
func (s *batchSender) sendBatches(settledNumber uint64) {
	for _, recipient := range s.peers.others {
		// The first heartbeat of a connection says which batches have arrived.
		if report := &recipient.report; !report.isKnown || report.epoch != s.peers.config.Epoch ||
			recipient.resend.hasLostBatches {
			continue
		}
		unsent := s.listOwnAfter(max(s.sentNumbers[recipient.index], settledNumber))
		if len(unsent)+len(s.requests[recipient.index]) > 0 {
			status := s.peers.getLinkStatus(recipient.name)
			s.sendOwnBatches(recipient, unsent, &status)
			s.sendRequestedBatches(recipient, status.Classes[link.Bulk].QueuedBytes)
		}
	}
}

func (s *batchSender) sendOwnBatches(recipient *peer, unsent []*pooledBatch, status *link.Status) {
	queuedBytes, inlineBytes := status.Classes[link.Payload].QueuedBytes, s.getInlineCapacity(recipient, status)
	for _, batch := range unsent {
		heldNumber := recipient.report.HeldBatchNumber
		if batch.Number > heldNumber && batch.Number-heldNumber > poolBatchCount {
			return // The recipient is too far behind to pool it.
		}
		if queuedBytes >= maxQueuedBytes {
			s.scheduleStep(s.now + pollInterval)
			return
		}
		s.sentNumbers[recipient.index] = batch.Number
		if batch.Number <= heldNumber || !needsBatch(recipient, batch) {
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

func (s *batchSender) sendRequestedBatches(recipient *peer, queuedBytes int) {
	requests, servedCount := s.requests[recipient.index], 0
	for ; servedCount < len(requests); servedCount++ {
		batch := s.blocks.findBatch(requests[servedCount])
		if !needsBatch(recipient, batch) {
			continue
		}
		if queuedBytes >= maxQueuedBytes || !recipient.serving.takeBudget(s.now, 0) {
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
