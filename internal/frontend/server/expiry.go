package server

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

const (
	// expiryWaitTimeout is short, because a read has a true answer without the wait.
	expiryWaitTimeout = 3 * time.Second
	// feedWaitTimeout covers several rounds of consensus on slow links, because a feed query fails after it.
	feedWaitTimeout = 20 * time.Second
)

// newExpirySource returns a Source in which only the shared time ends offers, requests and proposals. An expiry by the
// node's clock is not final: an acceptance that an outage has delayed can still commit with an earlier time.
func (a *ledgerAPI) newExpirySource(query *replica.Query) *custodyquery.Source {
	source := a.newCustodySource(query)
	source.Clock.Time = new(query.GetProgress()).GetPresentSharedTime()
	return source
}

// readWithFinalExpiry returns the result of read, which uses newExpirySource. The shared time stands still in an idle
// consortium, so if isOverdue finds an open item whose expiry the node's clock has passed, it advances that time and
// reads again. The item stays open while the consortium cannot be reached.
func readWithFinalExpiry[Response any](
	ctx context.Context, a *ledgerAPI, isOverdue func(Response) bool, read func(context.Context) (Response, error),
) (Response, error) {
	ctx, setHeader := deferPositionHeader(ctx)
	defer setHeader()
	response, err := read(ctx)
	if err == nil && isOverdue(response) && a.advanceSharedTime(ctx) {
		return read(ctx)
	}
	return response, err
}

// advanceSharedTime reports whether the shared time has reached the present within expiryWaitTimeout.
func (a *ledgerAPI) advanceSharedTime(ctx context.Context) bool {
	return a.preparer.WaitForSharedTime(ctx, time.Now().UnixMilli(), expiryWaitTimeout) == nil
}

func hasPassed(expiry *timestamppb.Timestamp) bool {
	return expiry != nil && expiry.AsTime().Before(time.Now())
}

func hasOverdueOffer(container *nerovav1.Container) bool {
	isOverdue := func(request *nerovav1.TransferRequest) bool { return hasPassed(request.Expiry) }
	return hasPassed(container.GetOffer().GetExpiry()) || slices.ContainsFunc(container.GetRequests(), isOverdue)
}

// waitForSharedTime implements dcsa.WaitFunc.
func (a *ledgerAPI) waitForSharedTime(ctx context.Context, unixMilli int64) error {
	if err := a.checkRead(ctx, &nerovav1.GetHistoryRequest{}); err != nil {
		return err
	}
	if err := getCall(ctx).checkOpenCallCount(sharedWaitCallLimit); err != nil {
		return convertError(err)
	}
	return convertError(a.preparer.WaitForSharedTime(ctx, unixMilli, feedWaitTimeout))
}
