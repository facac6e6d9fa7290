package server

import (
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

// waitForReadConsistency is waitForConsistency for request. A linearizable read of shared data first waits for the
// catch-up after a restore.
func (a *ledgerAPI) waitForReadConsistency(
	ctx context.Context, request readRequest, consistency service.Consistency,
) error {
	if consistency.IsLinearizable && a.options.WaitForCatchUp != nil && a.needsCatchUp(request) {
		if err := a.waitForCatchUp(ctx); err != nil {
			return err
		}
	}
	return a.waitForConsistency(ctx, consistency)
}

func (a *ledgerAPI) needsCatchUp(request readRequest) bool {
	switch request := request.(type) {
	case *nerovav1.GetConfigurationRequest: // An offline recovery needs it.
		return false
	case *nerovav1.GetReceiptRequest:
		position, err := ledger.ParsePosition(request.GetPosition())
		return err != nil || position.IsShared()
	}
	return !a.isPrivateRead(request, service.Consistency{})
}

// waitForCatchUp requires Options.WaitForCatchUp.
func (a *ledgerAPI) waitForCatchUp(ctx context.Context) error {
	// A node that has yet to copy the ledger does not know of the restore.
	if err := a.service.CheckAvailable(); err != nil {
		return err
	}
	if a.options.WaitForCatchUp(ctx, consistencyTimeout) {
		return nil
	}
	if cause := a.options.DescribeStaleness(); cause != "" {
		return status.Errorf(codes.DeadlineExceeded, "the shared data is not current after %s: %s (see nerova status); "+
			"a read that is not linearizable (--local) shows the state so far", consistencyTimeout, cause)
	}
	return nil
}

// findResponse returns the state of a submitted request. A linearizable read reports it as pending or unknown only
// after the catch-up that follows a restore, because the lost generation may have acknowledged it.
func (a *ledgerAPI) findResponse(ctx context.Context, request *nerovav1.GetRequestRequest) (service.Response, error) {
	isCurrent := !request.Linearizable || a.options.WaitForCatchUp == nil || a.options.WaitForCatchUp(ctx, 0)
	consistency := service.Consistency{IsLinearizable: request.Linearizable}
	response, err := a.service.GetRequest(ctx, request.RequestId, consistency)
	isUndecided := err == nil && response.IsPending || errors.Is(err, service.ErrRequestNotFound)
	if isCurrent || !isUndecided {
		return response, err
	}
	if err := getCall(ctx).checkSharedWait(); err != nil {
		return response, err
	}
	if err := a.waitForCatchUp(ctx); err != nil {
		return response, err
	}
	return a.service.GetRequest(ctx, request.RequestId, consistency)
}

// waitForSharedChain makes a linearizable read of the shared chain cover every block that its company has
// committed. A read of shared state does so by itself, and a private read must not wait for the shared lane.
func waitForSharedChain(query *replica.Query, request readRequest) error {
	if !request.GetLinearizable() {
		return nil
	}
	switch request := request.(type) {
	case interface{ GetView() nerovav1.View }:
		if request.GetView() != nerovav1.View_PRIVATE {
			return query.WaitForWovenSlots()
		}
	case interface{ GetPosition() string }:
		if position, err := ledger.ParsePosition(request.GetPosition()); err == nil && position.IsShared() {
			return query.WaitForWovenSlots()
		}
	}
	return nil
}
