package preparation

import (
	"context"
	"time"
)

// maxTimeConfirmationCount ends WaitForSharedTime on a node whose clock is ahead of the consortium's.
const maxTimeConfirmationCount = 2

// clockLeadLifetime bounds the use of a clockLead, because either clock may be corrected.
const clockLeadLifetime = 10 * time.Minute

// clockLead is how far this node's clock was ahead of the shared time after a confirmation.
type clockLead struct {
	measurementTime time.Time
	lead            time.Duration
}

// hasElapsed reports whether a batch that is sent at now can reach the time that the measured one missed. l may be nil.
func (l *clockLead) hasElapsed(now time.Time) bool {
	return l == nil || now.Sub(l.measurementTime) >= min(l.lead, clockLeadLifetime)
}

// WaitForSharedTime returns once the node has every entry with a commit time before unixMilli, which has passed. A
// company that cannot write cannot advance the shared time, and does not wait. Nor does a node whose clock has
// proved to be ahead. timeout counts from getWaitStart.
func (p *Preparer) WaitForSharedTime(ctx context.Context, unixMilli int64, timeout time.Duration) error {
	if !p.confirmations.clockLead.Load().hasElapsed(time.Now()) {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, p.confirmations.getWaitStart().Add(timeout))
	defer cancel()
	for range maxTimeConfirmationCount {
		progress := p.Service.GetProgress()
		if progress.GetPresentSharedTime() >= unixMilli || !progress.Keyring.Config.IsActiveMember(progress.Company) {
			return nil
		}
		if err := p.ConfirmState(ctx, time.Now()); err != nil {
			return convertTimeout(err)
		}
	}
	if lead := unixMilli - p.Service.GetProgress().GetPresentSharedTime(); lead > 0 {
		p.confirmations.clockLead.Store(&clockLead{time.Now(), time.Duration(lead) * time.Millisecond})
	}
	return nil
}
