package agent

import (
	"cmp"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxResendExponent limits the relays of one retransmission to 8, and its timeout to 8 times the first one.
	maxResendExponent = 3
	// quotaBatchInterval is the interval at which the batch quota accrues, and burstBatchCount its burst.
	quotaBatchInterval = time.Second / consortium.ParticipantBatchQuota
	burstBatchCount    = int(consortium.ParticipantBurst / quotaBatchInterval)
	// maxParticipantBatchInterval lets the batches of an outage drain in a tenth of its duration.
	maxParticipantBatchInterval = 10 * quotaBatchInterval
)

// outgoingBatch is an unapplied batch of a participant.
type outgoingBatch struct {
	ledger.Batch
	cost int64
	// encoded is nil until the batch is signed, at signedAt. sentAt is when it last went to a new primary.
	encoded          []byte
	signedAt, sentAt time.Duration
}

// participantSender signs a participant's batches, and sends them to relays until execution has taken them. Nothing
// that a relay says confirms a batch.
type participantSender struct {
	peers     *peerGroup
	relays    *relaySelector
	costModel contract.CostModel
	costQuota int64
	// signer is nil while the company may not sign.
	signer *consortium.Signer

	// outbox is in the order of the numbers. Its first signedCount batches are signed.
	outbox      []outgoingBatch
	signedCount int
	// debt holds the applied batches. It is at least the debt that execution has recorded since the Core's barrier.
	debt consortium.QuotaDebt
	// recipient has been sent the first sentCount batches on its current connection.
	recipient *peer
	sentCount int
	// waitingSince is when the first signed batch became the first, or last timed out.
	waitingSince time.Duration
	timeoutCount int
	// furtherRelays are the indexes of the relays other than the primary that got the last retransmission.
	furtherRelays []int
}

func newParticipantSender(p *participant, config *consortium.Config, outbox []ledger.Batch) *participantSender {
	s := &participantSender{
		peers: p.group, relays: p.relays, costModel: p.options.CostModel, costQuota: config.GetCostQuota(&p.row.Member),
	}
	for _, batch := range outbox {
		s.addBatch(batch)
	}
	return s
}

// addBatch drops the attachments of a batch from before a demotion. Their origins send them to other relays.
func (s *participantSender) addBatch(batch ledger.Batch) {
	batch.SetAttachments(nil)
	s.outbox = append(s.outbox, outgoingBatch{Batch: batch, cost: computeTotalCost(s.costModel, &batch)})
}

func (s *participantSender) markApplied(number uint64) {
	now := s.peers.now
	s.debt.Repay(now.Milliseconds(), s.costQuota)
	for len(s.outbox) > 0 && s.outbox[0].Number <= number {
		if s.signedCount > 0 {
			s.relays.observeLatency(now - s.outbox[0].sentAt)
		}
		s.debt.Charge(1, s.outbox[0].cost)
		s.outbox[0] = outgoingBatch{}
		s.outbox, s.signedCount, s.sentCount = s.outbox[1:], max(0, s.signedCount-1), max(0, s.sentCount-1)
		s.waitingSince, s.timeoutCount, s.furtherRelays = now, 0, nil
	}
}

// signBatches signs the batches that fit in the window, and that the quotas would let execution take at once.
func (s *participantSender) signBatches() {
	now := s.peers.now
	s.debt.Repay(now.Milliseconds(), s.costQuota)
	debt, windowBytes := s.debt, 0
	for index := range min(len(s.outbox), participantWindowCount) {
		batch := &s.outbox[index]
		windowBytes += batch.GetAttachedBytes()
		if index == s.signedCount {
			if !debt.AllowsBatch(s.costQuota) || index > 0 && windowBytes > ledger.MaxParticipantBatchBytes {
				s.peers.scheduleStep(now + quotaBatchInterval/2)
				return
			}
			batch.Signature = s.signer.Sign(batch.ComputeStatement(s.peers.config))
			batch.encoded, batch.signedAt = ledger.AppendBatch(nil, batch.Batch), now
			if s.signedCount++; index == 0 {
				s.waitingSince = now
			}
		}
		debt.Charge(1, batch.cost)
	}
}

// sendBatches sends new batches to the primary. After each timeout, it sends all signed batches in order to a new
// primary and to further relays, because execution skips a batch that overtakes its predecessor.
func (s *participantSender) sendBatches() {
	if s.signer == nil {
		return
	}
	if s.signBatches(); s.signedCount == 0 {
		return
	}
	if s.peers.now >= s.getTimeoutAt() {
		s.waitingSince, s.timeoutCount = s.peers.now, s.timeoutCount+1
		// A relay that stayed preferred would restart each rotation, which then never reaches the voter before it.
		for _, index := range s.furtherRelays {
			s.relays.avoidRelay(index)
		}
		s.furtherRelays = nil
		s.relays.reportTimeout("a batch timed out")
		alternates, relayCount := s.relays.listAlternates(), countResendRelays(s.timeoutCount)
		if s.isFirstOversized() {
			relayCount = 1
		}
		for _, index := range alternates[:min(len(alternates), relayCount-1)] {
			for _, batch := range s.outbox[:s.signedCount] {
				s.peers.send(s.relays.getPrimary(), wire.KindBatch, batch.encoded)
			}
			s.furtherRelays = append(s.furtherRelays, s.relays.primaryIndex)
			s.relays.primaryIndex = index // The next timeout continues after the relays of this one.
		}
		s.recipient = nil
	}
	next := s.relays.getPrimary()
	if s.isFirstOversized() && s.sentCount > 0 && s.recipient != nil && s.relays.isUsable(s.recipient) {
		next = s.recipient
	}
	if s.recipient != next || next.resend.hasLostBatches {
		s.recipient, s.sentCount, next.resend.hasLostBatches = next, 0, false
	}
	for ; s.sentCount < s.signedCount; s.sentCount++ {
		batch := &s.outbox[s.sentCount]
		batch.sentAt = s.peers.now
		s.peers.send(s.recipient, wire.KindBatch, batch.encoded)
	}
	s.peers.scheduleStep(s.getTimeoutAt())
}

// countResendRelays returns how many relays get the retransmission that follows timeoutCount timeouts.
func countResendRelays(timeoutCount int) int { return 1 << min(timeoutCount, maxResendExponent) }

// isFirstOversized reports whether the first batch is from before a demotion, and above the limit of a participant.
// It uses the byte quota of each relay that attaches it, so it goes to one at a time.
func (s *participantSender) isFirstOversized() bool {
	return s.outbox[0].GetAttachedBytes() > ledger.MaxParticipantBatchBytes
}

func (s *participantSender) getTimeoutAt() time.Duration {
	timeout := s.relays.getTimeout()
	if s.isFirstOversized() {
		relay := cmp.Or(s.recipient, s.relays.getPrimary())
		byteTime := getAccrualTime(int64(len(s.outbox[0].encoded)), getByteQuota(s.peers.config, relay.index))
		timeout += byteTime << min(s.timeoutCount, maxResendExponent)
	}
	return s.waitingSince + timeout + baseRelayTimeout*(1<<min(s.timeoutCount, maxResendExponent)-1)
}

// getAwaitedNumber returns the first signed batch, or 0.
func (s *participantSender) getAwaitedNumber() uint64 {
	if s.signedCount == 0 {
		return 0
	}
	return s.outbox[0].Number
}

// getBatchInterval returns Output.BatchInterval. Requests wait for a batch only once half of the burst is used.
func (s *participantSender) getBatchInterval() time.Duration {
	usedCount := int(s.debt.Batches/time.Second.Milliseconds()) + len(s.outbox)
	if usedCount < burstBatchCount/2 {
		return 0
	}
	if usedCount < burstBatchCount {
		return quotaBatchInterval
	}
	return min(quotaBatchInterval*time.Duration(1+usedCount/burstBatchCount), maxParticipantBatchInterval)
}

// getQuotaDebt returns Status.QuotaDebt.
func (s *participantSender) getQuotaDebt() time.Duration {
	return time.Duration(s.debt.Cost/s.costQuota) * time.Millisecond
}

// describeBacklog says why the company's next batch is late, or returns "".
func (s *participantSender) describeBacklog() string {
	switch {
	case len(s.outbox) == 0:
	case s.signedCount == 0 && s.getQuotaDebt() > consortium.ParticipantBurst:
		return fmt.Sprintf("this company exceeds its quota of %d shared transactions a second",
			s.costQuota/consortium.StandardCost)
	case s.timeoutCount > 1 && s.outbox[0].cost > s.peers.config.GetParticipantCostLimit():
		return fmt.Sprintf("this company's batch %d needs a relay with a quota of at least %d",
			s.outbox[0].Number, consortium.GetRelayQuota(s.outbox[0].cost))
	case s.timeoutCount > 1:
		return fmt.Sprintf("the voters have not ordered this company's batch %d in %s, through any relay",
			s.outbox[0].Number, (s.peers.now - s.outbox[0].signedAt).Round(time.Second))
	}
	return ""
}
