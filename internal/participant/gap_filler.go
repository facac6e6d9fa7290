package participant

import (
	"context"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// gapFillShare is the least share of a processor for the index of skipped entries, for which a view member waits.
	gapFillShare = 0.25
	// gapFillInterval separates the attempts, since each refused request of a member asks for one.
	gapFillInterval = time.Second
)

// requestGapFill implements relay.Options.RequestGapFill.
func (r *Router) requestGapFill() {
	select {
	case r.gapFillRequests <- struct{}{}:
	default:
	}
}

// fillGaps indexes the entries that the node has skipped, once a view member needs one of them, until ctx ends.
func (r *Router) fillGaps(ctx context.Context) {
	for {
		select {
		case <-r.gapFillRequests:
		case <-ctx.Done():
			return
		}
		var err error
		for isDone := false; !isDone && err == nil; {
			startTime := time.Now()
			if isDone, err = r.Chain.FillViewGaps(ctx); err == nil {
				err = r.Budget.Spend(ctx, time.Since(startTime), gapFillShare)
			}
		}
		if err != nil && ctx.Err() == nil {
			r.Logger.Warn("cannot index the skipped entries for the view members", "error", err)
		}
		timing.Sleep(ctx, gapFillInterval)
	}
}
