package preparation

import (
	"context"
	"time"
)

const (
	// sharedTimeTimeout bounds WaitForSharedTime.
	sharedTimeTimeout = 3 * time.Second
	// maxTimeConfirmationCount ends WaitForSharedTime on a node whose clock is ahead of the consortium's.
	maxTimeConfirmationCount = 2
)

// WaitForSharedTime returns once the node has every entry with a commit time before unixMilli, which has passed.
func (p *Preparer) WaitForSharedTime(ctx context.Context, unixMilli int64) error {
	ctx, cancel := context.WithTimeout(ctx, sharedTimeTimeout)
	defer cancel()
	for range maxTimeConfirmationCount {
		if p.Service.GetProgress().GetPresentSharedTime() >= unixMilli {
			break
		}
		if err := p.confirmations.confirmEpoch(ctx, p.Service); err != nil {
			return convertTimeout(err)
		}
	}
	return nil
}
