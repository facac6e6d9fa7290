// Package sink copies a company's view of the ledger to other systems, as a client of its nodes.
package sink

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// pollInterval is the time between two reads at the end of the view EVENTS.
	pollInterval  = 50 * time.Millisecond
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 30 * time.Second
)

// permanentError is a failure that a retry cannot resolve.
type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// isPermanent is false for an expired or revoked credential, since the client loads its replacement from the profile.
func isPermanent(err error) bool {
	_, isMarked := errors.AsType[permanentError](err)
	permanentCodes := []codes.Code{codes.InvalidArgument, codes.PermissionDenied, codes.Unimplemented}
	return isMarked || slices.Contains(permanentCodes, status.Code(err))
}

// retryWithBackoff calls attempt until it succeeds or fails permanently, or ctx ends.
func retryWithBackoff(ctx context.Context, logger *slog.Logger, attempt func() error) error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		startTime := time.Now()
		err := attempt()
		if err == nil || isPermanent(err) || ctx.Err() != nil {
			return err
		}
		if time.Since(startTime) > maxRetryDelay {
			delay = minRetryDelay
		}
		logger.Warn("the sink failed, and will retry", "delay", delay, "error", err)
		if !timing.Sleep(ctx, delay) {
			return ctx.Err()
		}
	}
}

// describeSource names the company and the consortium of reader. A cursor of any other would skip or mix changes.
func describeSource(ctx context.Context, reader *client.Client) (string, error) {
	configuration, err := reader.GetConfiguration(ctx, &nerovav1.GetConfigurationRequest{})
	if err != nil {
		return "", err
	}
	end, err := reader.ListEntries(ctx, &nerovav1.ListEntriesRequest{View: nerovav1.View_EVENTS, After: nerovav1.AfterNow})
	if err != nil {
		return "", err
	}
	position, err := ledger.ParsePosition(end.NodePosition)
	return position.Company + " of consortium " + configuration.ConsortiumId, err
}

// followEvents calls handlePage with each page of the view EVENTS, empty ones included, until an error occurs. It
// advances request.After once a page is handled.
func followEvents(
	ctx context.Context, reader *client.Client, request *nerovav1.ListEntriesRequest,
	handlePage func(*nerovav1.EntryPage) error,
) error {
	// A linearizable read leaves a node that is cut off from its company.
	request.View, request.Linearizable = nerovav1.View_EVENTS, true
	for {
		page, err := reader.ListEntries(ctx, request)
		if err == nil {
			err = handlePage(page)
		}
		if err != nil {
			return err
		}
		if request.After, request.Linearizable = page.Cursor, page.AtEnd; page.AtEnd {
			timing.Sleep(ctx, pollInterval)
		}
	}
}
