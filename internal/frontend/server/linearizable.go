package server

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

// waitForReadConsistency is waitForConsistency for request. A linearizable read of shared data first waits for the
// catch-up after a restore. A read of the configuration does not, because an offline recovery needs it.
func (a *ledgerAPI) waitForReadConsistency(
	ctx context.Context, request readRequest, consistency service.Consistency,
) error {
	_, isConfiguration := request.(*nerovav1.GetConfigurationRequest)
	if consistency.IsLinearizable && a.options.WaitForCatchUp != nil && !isConfiguration &&
		!a.isPrivateRead(request, service.Consistency{}) {
		// A node that has yet to copy the ledger does not know of the restore.
		if err := a.service.CheckAvailable(); err != nil {
			return err
		}
		if !a.options.WaitForCatchUp(ctx, consistencyTimeout) {
			return status.Errorf(codes.DeadlineExceeded, "the restored company did not catch up with the shared chain within "+
				"%s; a read that is not linearizable (--local) shows its earlier state", consistencyTimeout)
		}
	}
	return a.waitForConsistency(ctx, consistency)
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
