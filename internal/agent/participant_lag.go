package agent

import (
	"slices"
	"time"
)

// maxParticipantLag is the time within which a participant on a healthy link applies a certified slot.
const maxParticipantLag = 4 * DeliveryInterval

// lateAnswerHoldTime covers the time between two answers that wait in the same queue.
const lateAnswerHoldTime = 2 * DeliveryInterval

// lagMonitor measures how long a participant takes to apply a slot after it has learned of its certificate.
type lagMonitor struct {
	// slot is the awaited slot, which has been known since knownAt.
	slot    uint64
	knownAt time.Duration
	// isLagging holds until a slot is applied in time, so that it is steady while the participant stays behind.
	isLagging bool
	// lateUntil is lateAnswerHoldTime after more than f voters last answered late.
	lateUntil time.Duration
}

// isLinkSuspected reports that a late answer may be due to this company's own link, and says nothing about the voter.
func (m *lagMonitor) isLinkSuspected(now time.Duration) bool { return m.isLagging || now < m.lateUntil }

// checkLateAnswers suspects this company's link if more voters fail than can be faulty, although few are disconnected.
func (p *participant) checkLateAnswers() {
	lateCount, disconnectedCount := 0, 0
	for _, voter := range p.group.others {
		switch {
		case voter.answersPolls(p.now) || p.connections.isReachabilityUnknown(voter):
		case voter.isConnected:
			lateCount++
		default:
			disconnectedCount++
		}
	}
	if disconnectedCount <= p.config.FaultCount && lateCount+disconnectedCount > p.config.FaultCount {
		p.lag.lateUntil = p.now + lateAnswerHoldTime
	}
}

func (m *lagMonitor) updateLag(now time.Duration, appliedSlot, certifiedSlot uint64) {
	isOverdue := now-m.knownAt > maxParticipantLag
	if appliedSlot < min(m.slot, certifiedSlot) {
		m.isLagging = m.isLagging || isOverdue
		return
	}
	*m = lagMonitor{certifiedSlot, now, m.isLagging && isOverdue && appliedSlot < certifiedSlot, m.lateUntil}
}

// findCertifiedSlot returns the highest slot that has a known certificate, or that more than f voters call certified.
func (p *participant) findCertifiedSlot() uint64 {
	slots := make([]uint64, p.config.FaultCount+1)
	for _, voter := range p.group.others {
		slots = append(slots, voter.report.CertifiedSlot)
	}
	slices.Sort(slots)
	return max(p.certifier.getHighest().Slot, slots[len(slots)-1-p.config.FaultCount])
}
