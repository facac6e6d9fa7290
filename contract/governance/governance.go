// Package governance is the shared contract that changes the consortium's
// configuration. A change takes effect when n - f members approve it in one
// epoch; that ends the epoch, and with it all other proposals. From rule version 2
// on, a change that could end the quorum also waits until a quorum of the next
// epoch has signed readiness statements. From rule version 4 on, a change that concerns only
// participants applies from the next slot, and leaves the epoch and its other proposals open.
package governance

import (
	"cmp"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// Name is the contract's name in a transaction.
const Name = "governance"

// MaxProposalCount limits one company's open proposals. A proposal closes when
// all its approvals are withdrawn. From rule version 3 on, it passes to another approver when its proposer withdraws.
const MaxProposalCount = 16

// Rejection codes.
const (
	CodeWrongEpoch       = "wrong_epoch"
	CodeInvalidChange    = "invalid_change"
	CodeUnknownProposal  = "unknown_proposal"
	CodeAlreadyApproved  = "already_approved"
	CodeNotApproved      = "not_approved"
	CodeTooManyProposals = "too_many_proposals"
	CodeInvalidReadiness = "invalid_readiness"
)

// Contract implements contract.Contract.
type Contract struct{}

// Name returns Name.
func (Contract) Name() string { return Name }

// Scope returns contract.Shared.
func (Contract) Scope() contract.Scope { return contract.Shared }

// GetRateLimit implements contract.RateLimiter. Checking a change copies and
// validates the whole configuration, which takes from 0.1 to over 10 ms.
func (Contract) GetRateLimit() contract.RateLimit {
	return contract.RateLimit{Interval: 200 * time.Millisecond, BurstCount: 2 * MaxProposalCount}
}

// Apply executes an encoded Operation.
func (Contract) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	operation, err := decodeOperation(payload, getMaxFormat(ctx.Config))
	if err != nil {
		return contract.Reject(contract.CodeMalformed, "%v", err)
	}
	switch {
	case operation.Epoch > ctx.Config.Epoch:
		return contract.Reject(CodeWrongEpoch, "the operation names epoch %d, but the current epoch is %d",
			operation.Epoch, ctx.Config.Epoch)
	case operation.Epoch < ctx.Config.Epoch || ctx.Host.IsEpochEnding():
		return contract.Reject(CodeWrongEpoch, "the operation names epoch %d, which an enacted change has ended; "+
			"any other change must be proposed again, and needs all its approvals again", operation.Epoch)
	}
	ctx = withNextParticipants(ctx)
	proposal, outcome := loadProposal(ctx, &operation)
	if !outcome.IsCommitted() {
		return outcome
	}
	if outcome := recordOperation(ctx, &proposal, &operation); !outcome.IsCommitted() {
		return outcome
	}
	return advanceProposal(ctx, &proposal, operation.Kind)
}

// loadProposal returns the stored proposal, or a new one for KindPropose.
func loadProposal(ctx *contract.Context, operation *Operation) (Proposal, contract.Outcome) {
	if stored, isOpen, err := GetProposal(ctx.State, operation.Epoch, operation.ID); isOpen {
		contract.FailOnCorruptState(err)
		return stored, contract.Outcome{}
	}
	proposal := Proposal{
		ID: operation.ID, Epoch: operation.Epoch, Index: ctx.Index, Proposer: ctx.Origin, Change: operation.Change,
	}
	if operation.Kind != KindPropose {
		return Proposal{}, contract.Reject(CodeUnknownProposal, "epoch %d has no open proposal %s; "+
			"a proposal closes with the epoch in which it was made", operation.Epoch, operation.ID)
	}
	if addProposalCount(ctx.State, &proposal, 1) > MaxProposalCount {
		return Proposal{}, contract.Reject(CodeTooManyProposals, "%s has %d open proposals, which is the limit",
			ctx.Origin, MaxProposalCount)
	}
	if err := checkChange(ctx, operation.Change); err != nil {
		return Proposal{}, rejectChange(err)
	}
	return proposal, contract.Outcome{}
}

func rejectChange(err error) contract.Outcome {
	return contract.Reject(CodeInvalidChange, "%.500s", err.Error())
}

// recordOperation adds an approval or a readiness statement to proposal, or removes an approval.
func recordOperation(ctx *contract.Context, proposal *Proposal, operation *Operation) contract.Outcome {
	switch index := slices.Index(proposal.Approvers, ctx.Origin); {
	case operation.Kind == KindReady:
		if err := proposal.CheckReadiness(ctx.Host.GetKeyring(), operation); err != nil {
			return contract.Reject(CodeInvalidReadiness, "%v", err)
		}
		proposal.ReadyMembers = append(proposal.ReadyMembers, operation.Company)
	case operation.Kind == KindWithdraw && index < 0:
		return contract.Reject(CodeNotApproved, "%s has not approved the proposal %s", ctx.Origin, proposal.ID)
	case operation.Kind == KindWithdraw:
		proposal.Approvers = slices.Delete(proposal.Approvers, index, index+1)
		if ctx.Origin == proposal.Proposer && ctx.Config.HasRuleVersion(consortium.RuleVersion3) {
			proposal.replaceProposer(ctx.State)
		}
	case index >= 0:
		return contract.Reject(CodeAlreadyApproved, "%s has approved the proposal %s already", ctx.Origin, proposal.ID)
	default:
		if err := proposal.Change.CheckRowVersions(ctx.Config); err != nil {
			return rejectChange(err)
		}
		proposal.Approvers = append(proposal.Approvers, ctx.Origin)
	}
	return contract.Outcome{}
}

// advanceProposal enacts, closes or stores proposal.
func advanceProposal(ctx *contract.Context, proposal *Proposal, kind Kind) contract.Outcome {
	output := Output{
		ID: proposal.ID, ApprovalCount: uint64(len(proposal.Approvers)), RequiredCount: uint64(ctx.Config.GetQuorum()),
	}
	if output.ApprovalCount < output.RequiredCount {
		proposal.ApprovalIndex, proposal.ReadyMembers = 0, nil
	} else {
		next, err := enactProposal(ctx, proposal)
		isEnacted := next != nil
		// A change of a participant can invalidate an approved proposal, whose approvers must still be able to close it.
		if err != nil && (kind != KindWithdraw || !ctx.Config.HasRuleVersion(consortium.RuleVersion4)) {
			return rejectChange(err)
		}
		output.KeepsEpoch = isEnacted && next.Epoch == ctx.Config.Epoch
		if isEnacted && ctx.Config.HasRuleVersion(consortium.RuleVersion4) {
			output.PreviousPrefixOwners = listPreviousPrefixOwners(ctx.Config.Participants, next.Participants)
		}
		if isEnacted && ctx.Config.HasRuleVersion(consortium.RuleVersion6) {
			output.PreviousRowVersions = listPreviousRowVersions(ctx.Config.Participants, next.Participants)
		}
		proposal.ApprovalIndex = cmp.Or(proposal.ApprovalIndex, ctx.Index)
		output.IsAwaitingReadiness = !isEnacted
	}
	if output.IsEnacted() || len(proposal.Approvers) == 0 {
		ctx.State.Delete(proposal.getKey())
		addProposalCount(ctx.State, proposal, -1)
	} else {
		ctx.State.Put(proposal.getKey(), encodeProposal(proposal))
	}
	return contract.Outcome{Output: output.encode()}
}
