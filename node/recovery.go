package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/platform/strict"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/proof/recovery"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

const freezePollInterval = 20 * time.Millisecond

var errNotLeading = errors.New("this node does not lead")

func (a *adminAPI) GetRecoveryLedger(
	ctx context.Context, _ *nerovav1.GetRecoveryLedgerRequest,
) (*nerovav1.RecoveryLedger, error) {
	own, err := a.node.describeStoppedLedger(ctx)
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
		return a.node.acceptRecoveryPlan(ctx, &plan)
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
		return a.node.applyRecovery(ctx, &plan, certificate)
	})
}

// describeStoppedLedger fails while this node could still sign in the current epoch. A quorum that has stopped
// signing guarantees that the epoch decides nothing after a plan is made.
func (n *node) describeStoppedLedger(ctx context.Context) (*recovery.Ledger, error) {
	if err := n.service.WaitForReadIndex(ctx); err != nil {
		return nil, err
	}
	usableKeys := revocation.ListPublicKeys(n.waitForSigningKeys(ctx))
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	progress, runner := n.service.GetProgress(), n.agent.Load()
	// The marker of a slot can wait for a certificate, which will not come.
	config, applied := progress.Keyring.Config, progress.Executed
	member := config.GetMember(progress.Company)
	switch {
	case member == nil:
		return nil, fmt.Errorf("%s is not a voting member in epoch %d", progress.Company, config.Epoch)
	case runner != nil && runner.GetStatus().IsVoting || revocation.ContainsKey(usableKeys, member.SigningKey):
		return nil, fmt.Errorf(`it can still sign in epoch %d; run "nerova recovery prepare", mirror common/ `+
			"to every node and restart them", config.Epoch)
	case progress.SharedPause != nil:
		return nil, progress.SharedPause
	case applied.Slot < progress.WovenSlot:
		return nil, errors.New("it is still applying shared entries; repeat the command")
	}
	shared := replica.SharedChain{Replica: n.replica}
	own := &recovery.Ledger{
		Consortium: chain.Hash(progress.Keyring.ID), Company: progress.Company, Config: config,
		Slot: applied.Slot, Size: applied.Size, Root: applied.Root,
		Certificate: ledger.AppendCertificate(nil, progress.Certificate), UsableKeys: usableKeys,
	}
	err := shared.Read(ctx, applied.Size-1, applied.Size, func(_ uint64, entry []byte) error {
		isConfiguration := ledger.EntryKind(entry[0]) == ledger.KindConfiguration
		own.EndsEpoch = isConfiguration && progress.Certificate.Slot < applied.Slot
		return nil
	})
	if err == nil {
		own.Frontier, err = shared.ProveRange(ctx, applied.Size, applied.Size, applied.Size)
	}
	return own, err
}

// acceptRecoveryPlan freezes the epoch if plan keeps all entries of the company.
func (n *node) acceptRecoveryPlan(ctx context.Context, plan *recovery.Plan) error {
	_, next, err := plan.BuildSlot()
	if err != nil {
		return err
	}
	own, err := n.describeStoppedLedger(ctx)
	if err != nil {
		return err
	}
	epoch := own.Config.Epoch
	if err := plan.CheckLedger(own); err != nil {
		if own.Consortium == plan.Base.Consortium && plan.FollowsOrdinaryEnd(epoch) {
			// The company must catch up, even if it has signed an earlier plan, which plan supersedes.
			return errors.Join(err, n.setEpochFrozen(ctx, epoch, false, nil))
		}
		return err
	}
	var excludedVoters []string
	if next != nil { // Any member can sign a plan that only certifies the last slot.
		voters := recovery.ListRecoveringVoters(own.Config, next)
		if !slices.Contains(voters, own.Company) {
			return fmt.Errorf("the plan does not give %s a new signing key", own.Company)
		}
		for _, member := range own.Config.Members {
			if !slices.Contains(voters, member.Name) {
				excludedVoters = append(excludedVoters, member.Name)
			}
		}
	}
	if err := n.setEpochFrozen(ctx, epoch, true, excludedVoters); err != nil {
		return err
	}
	// Entries may have arrived since the first check.
	if own, err = n.describeStoppedLedger(ctx); err != nil {
		return err
	}
	if err := plan.CheckLedger(own); err != nil {
		return err
	}
	n.plannedConfig.Store(next)
	n.setLinkMembers(own.Config.ListAllMembers())
	return nil
}

// waitForAgent returns nil unless this node leads. A new leader starts its agent after a moment.
func (n *node) waitForAgent(ctx context.Context) *agent.Runner {
	for {
		if runner := n.agent.Load(); runner != nil || n.log.Status().Role != companylog.RoleLeader ||
			!timing.Sleep(ctx, freezePollInterval) {
			return runner
		}
	}
}

// setEpochFrozen returns once agent.Core.SetFrozen has taken effect, or epoch has ended.
func (n *node) setEpochFrozen(ctx context.Context, epoch uint64, isFrozen bool, excludedVoters []string) error {
	isRecovering := func(name string) bool { return !slices.Contains(excludedVoters, name) }
	for {
		runner := n.waitForAgent(ctx)
		if runner == nil {
			return errNotLeading
		}
		if current := runner.GetStatus(); current.IsReady && (current.Epoch != epoch ||
			current.IsFrozen == isFrozen && !slices.ContainsFunc(current.ExcludedVoters, isRecovering)) {
			return nil
		}
		runner.SetFrozen(epoch, isFrozen, excludedVoters...) // An agent that restarts drops the call.
		if !timing.Sleep(ctx, freezePollInterval) {
			return ctx.Err()
		}
	}
}

func (n *node) applyRecovery(ctx context.Context, plan *recovery.Plan, certificate ledger.Certificate) error {
	isApplied := func(progress *replica.Progress) bool {
		return slices.ContainsFunc(progress.EpochCertificates, func(ended ledger.Certificate) bool {
			return ended.Checkpoint == certificate.Checkpoint
		})
	}
	checkpoint, _, err := plan.BuildSlot()
	if err != nil || isApplied(n.service.GetProgress()) {
		return err
	}
	own, err := n.describeStoppedLedger(ctx)
	if err != nil {
		return err
	}
	entry, err := plan.GetMissingEntry(own)
	if err := errors.Join(err, certificate.Verify(n.service.GetProgress().Keyring)); err != nil {
		return err
	}
	runner := n.waitForAgent(ctx)
	switch {
	case certificate.Checkpoint != checkpoint:
		return errors.New("the certificate is not that of the plan")
	case runner == nil:
		return errNotLeading
	}
	runner.ApplyRecovery(certificate, entry)
	_, err = n.service.WaitForProgress(ctx, isApplied)
	return err
}
