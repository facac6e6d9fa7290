package server

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/frontend/dcsa"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// feedWaitTimeout covers several rounds of consensus on slow links, because a feed query fails after it.
	feedWaitTimeout = 20 * time.Second
	// idleWaitTime is how long a poll waits for an idle consortium while no custody entry commits.
	idleWaitTime = 5 * time.Second
	// emptyBatchTimeout is how long a poll waits for its empty batch before it relies on the node's clock.
	emptyBatchTimeout = 10 * time.Second
	// maxClockLag is the voters' clock tolerance. A shared time further ahead shows a slow clock.
	maxClockLag = 10 * time.Second
)

// HandleFeed adds the routes of the DCSA feed. waitForProposedBlocks returns once the node has applied every block that
// is dated before its call. Unless the consortium becomes idle, it may block until its context ends.
func (s *Server) HandleFeed(waitForProposedBlocks func(context.Context) error) {
	handler := dcsa.NewHandler(s.api.queryCustody, func(ctx context.Context, unixMilli int64) error {
		return s.api.waitForSharedTime(ctx, unixMilli, waitForProposedBlocks)
	})
	s.httpRoutes.Handle(dcsa.PathPrefix, s.authenticateRequest(describeFeedQuery(limitMemory(checkParameters(handler)))))
}

// waitForSharedTime implements dcsa.WaitFunc. A company that cannot write does not wait.
func (a *ledgerAPI) waitForSharedTime(
	ctx context.Context, unixMilli int64, waitForProposedBlocks func(context.Context) error,
) error {
	if err := a.checkRead(ctx, &nerovav1.GetHistoryRequest{}); err != nil {
		return err
	}
	if err := getCall(ctx).checkSharedWait(); err != nil {
		return convertError(err)
	}
	start := a.service.GetProgress()
	if start.GetPresentSharedTime() > unixMilli || !start.Keyring.Config.IsActiveMember(start.Company) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, feedWaitTimeout)
	defer cancel()
	// The first wait ends in an idle consortium, and the second in a busy one.
	startTime, startSize, results := time.Now(), start.Applied.Size, make(chan error, 2)
	go func() { results <- waitForProposedBlocks(ctx) }()
	go func() {
		err := a.waitUntilBusy(ctx, startSize)
		if err == nil {
			err = a.waitForBlocksBefore(ctx, startTime)
		}
		if err == nil {
			err = a.waitForBackdatedBlocks(ctx, min(unixMilli, startTime.UnixMilli()), startTime.Add(maxClockLag))
		}
		results <- err
	}()
	if err := <-results; err != nil {
		return status.Errorf(codes.Unavailable, "the consortium has not confirmed that this node has every event: %v", err)
	}
	return nil
}

// waitForBlocksBefore returns once the node has applied the blocks that a busy consortium proposed before startTime. An
// empty batch shows that without a clock. If the company cannot write, the shared time must pass startTime instead.
func (a *ledgerAPI) waitForBlocksBefore(ctx context.Context, startTime time.Time) error {
	batchContext, cancel := context.WithTimeout(ctx, emptyBatchTimeout)
	defer cancel()
	if a.preparer.ConfirmState(batchContext, startTime) == nil {
		return nil
	}
	_, err := a.service.WaitForProgress(ctx, func(progress *replica.Progress) bool {
		sharedTime := time.UnixMilli(progress.GetPresentSharedTime())
		return sharedTime.After(startTime) && time.Until(sharedTime) < maxClockLag
	})
	return err
}

// waitForBackdatedBlocks returns once the shared time has reached unixMilli, which a proposer with a slow clock delays.
// If the node's clock is ahead instead, it waits only for the blocks before deadline, since voters refuse older ones.
func (a *ledgerAPI) waitForBackdatedBlocks(ctx context.Context, unixMilli int64, deadline time.Time) error {
	timeContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	_, err := a.service.WaitForProgress(timeContext,
		func(progress *replica.Progress) bool { return progress.GetPresentSharedTime() >= unixMilli })
	if err == nil || timeContext.Err() == nil || ctx.Err() != nil {
		return err
	}
	return a.waitForBlocksBefore(ctx, deadline)
}

// waitUntilBusy returns once the shared chain has a custody entry from startIndex on, or still grows after
// idleWaitTime. Other entries do not count earlier, because the empty batches of two pollers would cause each other.
func (a *ledgerAPI) waitUntilBusy(ctx context.Context, startIndex uint64) error {
	deadline := time.Now().Add(idleWaitTime)
	for isBusy := false; !isBusy; {
		hasEntry := func(progress *replica.Progress) bool { return progress.Applied.Size > startIndex }
		if _, err := a.service.WaitForProgress(ctx, hasEntry); err != nil {
			return err
		}
		err := a.service.Query(ctx, service.Consistency{}, func(query *replica.Query) error {
			entries, err := query.ReadEntries(contract.Shared, startIndex, maxChunkSize)
			startIndex, isBusy = startIndex+uint64(len(entries)), time.Now().After(deadline) ||
				slices.ContainsFunc(entries, func(entry ledger.Entry) bool { return entry.Transaction.Contract == custody.Name })
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}
