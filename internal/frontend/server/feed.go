package server

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/frontend/dcsa"
)

// feedWaitTimeout covers several rounds of consensus on slow links, because a feed query fails after it.
const feedWaitTimeout = 20 * time.Second

// HandleFeed adds the routes of the DCSA feed. waitForProposedBlocks returns once the node has applied every block that
// was proposed before its call. Unless the consortium becomes idle, it may block until its context ends.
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
	isReached := func(progress *replica.Progress) bool {
		return progress.GetPresentSharedTime() >= unixMilli || !progress.Keyring.Config.IsActiveMember(progress.Company)
	}
	if isReached(a.service.GetProgress()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, feedWaitTimeout)
	defer cancel()
	// The first wait ends in an idle consortium, and the second in a busy one.
	results := make(chan error, 2)
	go func() { results <- waitForProposedBlocks(ctx) }()
	go func() {
		_, err := a.service.WaitForProgress(ctx, isReached)
		results <- err
	}()
	if err := <-results; err != nil {
		return status.Errorf(codes.Unavailable, "the consortium has not confirmed that this node has every event: %v", err)
	}
	return nil
}
