package preparation

import (
	"context"
	"time"
)

// maxTimeConfirmationCount ends WaitForSharedTime on a node whose clock is ahead of the consortium's.
const maxTimeConfirmationCount = 2

// WaitForSharedTime returns once the node has every entry with a commit time before unixMilli, which has passed. A
// company that does not vote cannot advance the shared time, and does not wait. timeout counts from getWaitStart.
func (p *Preparer) WaitForSharedTime(ctx context.Context, unixMilli int64, timeout time.Duration) error {
	ctx, cancel := context.WithDeadline(ctx, p.getWaitStart().Add(timeout))
	defer cancel()
	for range maxTimeConfirmationCount {
		progress := p.Service.GetProgress()
		if progress.GetPresentSharedTime() >= unixMilli || progress.Keyring.Config.FindMember(progress.Company) < 0 {
			break
		}
		if err := p.ConfirmState(ctx, time.Now()); err != nil {
			return convertTimeout(err)
		}
	}
	return nil
}

// getWaitStart returns when the confirmation in flight was sent, or else the present. Only the first readers during an
// outage therefore wait.
func (p *Preparer) getWaitStart() time.Time {
	c := &p.confirmations
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.last != nil {
		select {
		case <-c.last.done:
		default:
			return c.last.sendTime
		}
	}
	return time.Now()
}
