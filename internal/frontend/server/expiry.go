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

// expiryWaitTimeout is short, because a read has a true answer without the wait.
const expiryWaitTimeout = 3 * time.Second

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
	return readWithExpiryAt(ctx, a, time.Now(), isOverdue, read)
}

// readWithExpiryAt is readWithFinalExpiry for a call that arrived at startTime.
func readWithExpiryAt[Response any](
	ctx context.Context, a *ledgerAPI, startTime time.Time,
	isOverdue func(Response) bool, read func(context.Context) (Response, error),
) (Response, error) {
	ctx, setHeader := deferPositionHeader(ctx)
	defer setHeader()
	response, err := read(ctx)
	if err == nil && isOverdue(response) && a.advanceSharedTime(ctx, startTime) {
		return read(ctx)
	}
	return response, err
}

// advanceSharedTime reports whether the shared time has reached target within expiryWaitTimeout.
func (a *ledgerAPI) advanceSharedTime(ctx context.Context, target time.Time) bool {
	return a.preparer.WaitForSharedTime(ctx, target.UnixMilli(), expiryWaitTimeout) == nil
}

func hasPassed(expiry *timestamppb.Timestamp) bool {
	return expiry != nil && expiry.AsTime().Before(time.Now())
}

func hasOverdueOffer(container *nerovav1.Container) bool {
	isOverdue := func(request *nerovav1.TransferRequest) bool { return hasPassed(request.Expiry) }
	assignment := container.GetAssignment()
	return hasPassed(container.GetOffer().GetExpiry()) || slices.ContainsFunc(container.GetRequests(), isOverdue) ||
		(hasPassed(assignment.GetExpiry()) && !assignment.GetUncertain())
}
