package node

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/membership"
	"github.com/nerova-freight/ledger/internal/platform/strict"
	"github.com/nerova-freight/ledger/internal/proof/recovery"
	"github.com/nerova-freight/ledger/ledger"
)

// adminTimeout bounds a change that waits for a leader or a majority.
const adminTimeout = 30 * time.Second

// adminAPI implements the Admin service.
type adminAPI struct {
	nerovav1.UnsafeAdminServer
	node     *node
	removals *membership.Removals
}

func (a *adminAPI) AddNode(ctx context.Context, request *nerovav1.AddNodeRequest) (*nerovav1.AdminResponse, error) {
	if err := config.CheckName(request.GetName()); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "name %.200v", err)
	}
	if err := config.CheckAddress(request.GetAddress()); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "address %.200v", err)
	}
	action, addNode := "add node", a.node.log.AddNode
	if request.GetReadOnly() {
		action, addNode = "add read replica", a.node.log.AddReadReplica
	}
	return a.runChange(ctx, action, request.GetName(), func(ctx context.Context) error {
		return addNode(ctx, companylog.Member{Name: request.GetName(), Address: request.GetAddress()})
	})
}

func (a *adminAPI) PromoteNode(
	ctx context.Context, request *nerovav1.PromoteNodeRequest,
) (*nerovav1.AdminResponse, error) {
	if err := config.CheckName(request.GetName()); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "name %.200v", err)
	}
	return a.runChange(ctx, "promote node", request.GetName(), func(ctx context.Context) error {
		return a.node.log.PromoteNode(ctx, request.GetName())
	})
}

func (a *adminAPI) RemoveNode(
	ctx context.Context, request *nerovav1.RemoveNodeRequest,
) (*nerovav1.AdminResponse, error) {
	if err := config.CheckName(request.GetName()); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "name %.200v", err)
	}
	return a.runChange(ctx, "remove node", request.GetName(), func(ctx context.Context) error {
		return a.removals.RemoveNode(ctx, request.GetName(), request.GetAcceptLostSegments())
	})
}

func (a *adminAPI) TransferLeadership(
	ctx context.Context, request *nerovav1.TransferLeadershipRequest,
) (*nerovav1.AdminResponse, error) {
	if err := config.CheckName(request.GetName()); err != nil && request.GetName() != "" {
		return nil, status.Errorf(codes.InvalidArgument, "name %.200v", err)
	}
	return a.runChange(ctx, "transfer leadership", request.GetName(), func(ctx context.Context) error {
		return a.node.log.TransferLeadership(ctx, request.GetName())
	})
}

func (a *adminAPI) Vouch(ctx context.Context, _ *nerovav1.VouchRequest) (*nerovav1.AdminResponse, error) {
	return a.runChange(ctx, "vouch", a.node.Config.Name, func(context.Context) error { return a.node.log.Vouch() })
}

func (a *adminAPI) runChange(
	ctx context.Context, action, target string, change func(context.Context) error,
) (*nerovav1.AdminResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	err := change(ctx)
	a.node.Logger.Info("admin request", "action", action, "target", target, "error", err)
	switch {
	case err == nil:
		return &nerovav1.AdminResponse{}, nil
	case errors.Is(err, membership.ErrCheckIsRunning):
		return nil, status.Errorf(codes.Aborted, "%s: %v", action, err)
	case ctx.Err() != nil || errors.Is(err, companylog.ErrStopped) || errors.Is(err, membership.ErrOutcomeUnknown):
		return nil, status.Errorf(codes.DeadlineExceeded, "%s has not completed and may still take effect: %v", action, err)
	default:
		return nil, status.Errorf(codes.FailedPrecondition, "%s: %v", action, err)
	}
}

func (a *adminAPI) GetRecoveryLedger(
	ctx context.Context, _ *nerovav1.GetRecoveryLedgerRequest,
) (*nerovav1.RecoveryLedger, error) {
	own, err := a.node.recovery.DescribeStoppedLedger(ctx)
	if err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	document, err := json.Marshal(own)
	return &nerovav1.RecoveryLedger{Document: document}, err
}

func (a *adminAPI) AcceptRecoveryPlan(
	ctx context.Context, request *nerovav1.AcceptRecoveryPlanRequest,
) (*nerovav1.AdminResponse, error) {
	var plan recovery.Plan
	if err := strict.DecodeRequestJSON(request.GetPlan(), &plan); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "plan: %v", err)
	}
	return a.runChange(ctx, "accept recovery plan", a.node.Config.Company, func(ctx context.Context) error {
		return a.node.recovery.AcceptPlan(ctx, &plan)
	})
}

func (a *adminAPI) ApplyRecovery(
	ctx context.Context, request *nerovav1.ApplyRecoveryRequest,
) (*nerovav1.AdminResponse, error) {
	var plan recovery.Plan
	certificate, err := ledger.DecodeCertificate(request.GetCertificate())
	if err := errors.Join(err, strict.DecodeRequestJSON(request.GetPlan(), &plan)); err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "plan or certificate: %v", err)
	}
	return a.runChange(ctx, "apply recovery", a.node.Config.Company, func(ctx context.Context) error {
		return a.node.recovery.ApplyPlan(ctx, &plan, certificate)
	})
}
