package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// adminTimeout bounds a change that waits for a leader or a majority.
const adminTimeout = 30 * time.Second

// adminAPI implements the Admin service.
type adminAPI struct {
	nerovav1.UnsafeAdminServer
	node          *node
	removalChecks removalChecks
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if request.GetName() != a.node.Config.Name {
		go a.cancelAtOwnRemoval(ctx, cancel)
	}
	return a.runChange(ctx, "remove node", request.GetName(), func(ctx context.Context) error {
		var keptName string
		if !request.GetAcceptLostSegments() {
			var err error
			if keptName, err = a.removalChecks.waitForProof(ctx, a.node, request.GetName()); err != nil {
				return err
			}
		}
		err := a.node.log.RemoveNode(ctx, request.GetName(), keptName)
		if errors.Is(err, companylog.ErrKeptNodeIsLeaving) { // The next call checks the other nodes.
			return fmt.Errorf("%w (node %s %w)", errCheckIsRunning, keptName, companylog.ErrKeptNodeIsLeaving)
		}
		return err
	})
}

// cancelAtOwnRemoval ends a call whose result this node may never learn, so that the caller repeats it at another node.
func (a *adminAPI) cancelAtOwnRemoval(ctx context.Context, cancel context.CancelFunc) {
	defer cancel()
	isStaying := func(member companylog.MemberStatus) bool {
		return member.Name == a.node.Config.Name && !member.IsLeaving
	}
	for slices.ContainsFunc(a.node.log.Status().Members, isStaying) && timing.Sleep(ctx, supervisionInterval) {
	}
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
	case errors.Is(err, errCheckIsRunning):
		return nil, status.Errorf(codes.Aborted, "%s: %v", action, err)
	case ctx.Err() != nil || errors.Is(err, companylog.ErrStopped):
		return nil, status.Errorf(codes.DeadlineExceeded, "%s has not completed and may still take effect: %v", action, err)
	default:
		return nil, status.Errorf(codes.FailedPrecondition, "%s: %v", action, err)
	}
}
