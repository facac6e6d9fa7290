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
)

// HandleFeed adds the routes of the DCSA feed. waitForProposedBlocks returns once the node has applied every block that
// is dated before unixMilli, or before the voters' clocks at its call. While they run a release that reports no clock,
// and do not become idle, it may block until its context ends.
func (s *Server) HandleFeed(waitForProposedBlocks func(ctx context.Context, unixMilli int64) error) {
	handler := dcsa.NewHandler(s.api.queryCustody, func(ctx context.Context, unixMilli int64) error {
		return s.api.waitForSharedTime(ctx, unixMilli, waitForProposedBlocks)
	})
	s.httpRoutes.Handle(dcsa.PathPrefix, s.authenticateRequest(describeFeedQuery(limitMemory(checkParameters(handler)))))
}

// waitForSharedTime implements dcsa.WaitFunc. A company that cannot write does not wait.
func (a *ledgerAPI) waitForSharedTime(
	ctx context.Context, unixMilli int64, waitForProposedBlocks func(context.Context, int64) error,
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
	startTime, results := time.Now(), make(chan error, 2)
	unixMilli = min(unixMilli, startTime.UnixMilli())
	hasReachedTime := func(progress *replica.Progress) bool { return progress.GetPresentSharedTime() >= unixMilli }
	go func() { results <- waitForProposedBlocks(ctx, unixMilli) }()
	go func() { // In a busy consortium an empty batch is faster, and works with voters of any release.
		if a.waitUntilBusy(ctx, start.Applied.Size) != nil || a.waitForBlocksBefore(ctx, startTime) != nil {
			return
		}
		if _, err := a.service.WaitForProgress(ctx, hasReachedTime); err == nil {
			results <- nil
		}
	}()
	if err := <-results; err != nil {
		return status.Errorf(codes.Unavailable, "the consortium has not confirmed that this node has every event: %v", err)
	}
	return nil
}

// waitForBlocksBefore returns once the node has applied the blocks that were proposed before startTime. An empty batch
// shows that without a clock.
func (a *ledgerAPI) waitForBlocksBefore(ctx context.Context, startTime time.Time) error {
	return a.preparer.ConfirmState(ctx, startTime)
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
