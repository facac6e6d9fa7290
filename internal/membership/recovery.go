package membership

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/proof/recovery"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

const freezePollInterval = 20 * time.Millisecond

var errNotLeading = errors.New("this node does not lead")

// Recovery performs a company's steps of an offline recovery, and finds one that the company has missed.
type Recovery struct {
	Service  *service.Service
	Log      Log
	Chain    replica.SharedChain
	Link     *transport.Link
	Keys     *Keys
	Contacts *Contacts
	GetAgent AgentFunc
}

// DescribeStoppedLedger fails while this node could still sign in the current epoch. A quorum that has stopped
// signing guarantees that the epoch decides nothing after a plan is made.
func (r *Recovery) DescribeStoppedLedger(ctx context.Context) (*recovery.Ledger, error) {
	if err := r.Service.WaitForReadIndex(ctx); err != nil {
		return nil, err
	}
	usableKeys := revocation.ListPublicKeys(r.Keys.waitForSigningKeys(ctx))
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	progress, runner := r.Service.GetProgress(), r.GetAgent()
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
	own := &recovery.Ledger{
		Consortium: chain.Hash(progress.Keyring.ID), Company: progress.Company, Config: config,
		Slot: applied.Slot, Size: applied.Size, Root: applied.Root,
		Certificate: ledger.AppendCertificate(nil, progress.Certificate), UsableKeys: usableKeys,
	}
	err := r.Chain.Read(ctx, applied.Size-1, applied.Size, func(_ uint64, entry []byte) error {
		isConfiguration := ledger.EntryKind(entry[0]) == ledger.KindConfiguration
		own.EndsEpoch = isConfiguration && progress.Certificate.Slot < applied.Slot
		return nil
	})
	if err == nil {
		own.Frontier, err = r.Chain.ProveRange(ctx, applied.Size, applied.Size, applied.Size)
	}
	return own, err
}

// AcceptPlan freezes the epoch if plan keeps all entries of the company.
func (r *Recovery) AcceptPlan(ctx context.Context, plan *recovery.Plan) error {
	_, next, err := plan.BuildSlot()
	if err != nil {
		return err
	}
	own, err := r.DescribeStoppedLedger(ctx)
	if err != nil {
		return err
	}
	epoch := own.Config.Epoch
	if err := plan.CheckLedger(own); err != nil {
		if own.Consortium == plan.Base.Consortium && plan.FollowsOrdinaryEnd(epoch) {
			// The company must catch up, even if it has signed an earlier plan, which plan supersedes.
			return errors.Join(err, r.setEpochFrozen(ctx, epoch, false, nil))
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
	if err := r.setEpochFrozen(ctx, epoch, true, excludedVoters); err != nil {
		return err
	}
	// Entries may have arrived since the first check.
	if own, err = r.DescribeStoppedLedger(ctx); err != nil {
		return err
	}
	if err := plan.CheckLedger(own); err != nil {
		return err
	}
	r.Contacts.plannedConfig.Store(next)
	r.Contacts.SetMembers(own.Config.ListAllMembers())
	return nil
}

// waitForAgent returns nil unless this node leads. A new leader starts its agent after a moment.
func (r *Recovery) waitForAgent(ctx context.Context) *agent.Runner {
	for {
		if runner := r.GetAgent(); runner != nil || r.Log.Status().Role != companylog.RoleLeader ||
			!timing.Sleep(ctx, freezePollInterval) {
			return runner
		}
	}
}

// setEpochFrozen returns once agent.Core.SetFrozen has taken effect, or epoch has ended.
func (r *Recovery) setEpochFrozen(ctx context.Context, epoch uint64, isFrozen bool, excludedVoters []string) error {
	isRecovering := func(name string) bool { return !slices.Contains(excludedVoters, name) }
	for {
		runner := r.waitForAgent(ctx)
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

// ApplyPlan returns once the company has applied the slot that certificate covers, which must be that of plan.
func (r *Recovery) ApplyPlan(ctx context.Context, plan *recovery.Plan, certificate ledger.Certificate) error {
	isApplied := func(progress *replica.Progress) bool {
		return slices.ContainsFunc(progress.EpochCertificates, func(ended ledger.Certificate) bool {
			return ended.Checkpoint == certificate.Checkpoint
		})
	}
	checkpoint, _, err := plan.BuildSlot()
	if err != nil || isApplied(r.Service.GetProgress()) {
		return err
	}
	own, err := r.DescribeStoppedLedger(ctx)
	if err != nil {
		return err
	}
	entry, err := plan.GetMissingEntry(own)
	if err := errors.Join(err, certificate.Verify(r.Service.GetProgress().Keyring)); err != nil {
		return err
	}
	runner := r.waitForAgent(ctx)
	switch {
	case certificate.Checkpoint != checkpoint:
		return errors.New("the certificate is not that of the plan")
	case runner == nil:
		return errNotLeading
	}
	runner.ApplyRecovery(certificate, entry)
	_, err = r.Service.WaitForProgress(ctx, isApplied)
	return err
}
