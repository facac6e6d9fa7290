package agent

import (
	"slices"
	"time"
)

// maxParticipantLag is the time within which a participant on a healthy link applies a certified slot.
const maxParticipantLag = 4 * DeliveryInterval

// lagMonitor measures how long a participant takes to apply a slot after it has learned of its certificate.
type lagMonitor struct {
	// slot is the awaited slot, which has been known since knownAt.
	slot    uint64
	knownAt time.Duration
	// isLagging holds until a slot is applied in time, so that it is steady while the participant stays behind.
	isLagging bool
}

func (m *lagMonitor) updateLag(now time.Duration, appliedSlot, certifiedSlot uint64) {
	isOverdue := now-m.knownAt > maxParticipantLag
	if appliedSlot < min(m.slot, certifiedSlot) {
		m.isLagging = m.isLagging || isOverdue
		return
	}
	*m = lagMonitor{certifiedSlot, now, m.isLagging && isOverdue && appliedSlot < certifiedSlot}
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
