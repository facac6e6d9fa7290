// Package governance is the shared contract that changes the consortium's
// configuration. A change takes effect when n - f members approve it in one
// epoch; that ends the epoch, and with it all other proposals.
package governance

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/codec"
)

// Name is the contract's name in a transaction.
const Name = "governance"

// MaxProposalCount limits one company's open proposals. A proposal closes when
// all its approvals are withdrawn.
const MaxProposalCount = 16

// Rejection codes.
const (
	CodeWrongEpoch       = "wrong_epoch"
	CodeInvalidChange    = "invalid_change"
	CodeUnknownProposal  = "unknown_proposal"
	CodeAlreadyApproved  = "already_approved"
	CodeNotApproved      = "not_approved"
	CodeTooManyProposals = "too_many_proposals"
)

// A state key is one of these bytes, the epoch in 8 big-endian bytes, and a suffix.
const (
	// proposalPrefix, with the ID as suffix: an encoded Proposal.
	proposalPrefix = 'p'
	// countPrefix, with a company as suffix: baseFormat and its number of open proposals.
	countPrefix = 'n'
)

// Proposal is a change with its approvals.
type Proposal struct {
	ID    ProposalID
	Epoch uint64
	// Index is the shared-chain entry that first proposed it.
	Index     uint64
	Proposer  string
	Approvers []string
	Change    Change
}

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
	operation, err := decodeOperation(payload, byte(min(ctx.Config.Version, extendedFormat)))
	if err != nil {
		return contract.Reject(contract.CodeMalformed, "%v", err)
	}
	switch {
	case operation.Epoch > ctx.Config.Epoch:
		return contract.Reject(CodeWrongEpoch, "the operation names epoch %d, but the current epoch is %d", operation.Epoch, ctx.Config.Epoch)
	case operation.Epoch < ctx.Config.Epoch || ctx.Host.IsEpochEnding():
		return contract.Reject(CodeWrongEpoch, "the operation names epoch %d, which an enacted change has ended; "+
			"any other change must be proposed again, and needs all its approvals again", operation.Epoch)
	}
	proposal, outcome := loadProposal(ctx, &operation)
	if !outcome.IsCommitted() {
		return outcome
	}
	switch index := slices.Index(proposal.Approvers, ctx.Origin); {
	case operation.Kind == KindWithdraw && index < 0:
		return contract.Reject(CodeNotApproved, "%s has not approved the proposal %s", ctx.Origin, proposal.ID)
	case operation.Kind == KindWithdraw:
		proposal.Approvers = slices.Delete(proposal.Approvers, index, index+1)
	case index >= 0:
		return contract.Reject(CodeAlreadyApproved, "%s has approved the proposal %s already", ctx.Origin, proposal.ID)
	default:
		proposal.Approvers = append(proposal.Approvers, ctx.Origin)
	}
	output := Output{ID: proposal.ID, ApprovalCount: uint64(len(proposal.Approvers)), RequiredCount: uint64(ctx.Config.GetQuorum())}
	if output.IsEnacted() {
		if outcome := submitConfig(ctx, &proposal.Change, ctx.Host.Reconfigure); !outcome.IsCommitted() {
			return outcome
		}
	}
	key := encodeKey(proposalPrefix, proposal.Epoch, proposal.ID[:])
	if output.IsEnacted() || len(proposal.Approvers) == 0 {
		ctx.State.Delete(key)
		addProposalCount(ctx, proposal.Proposer, -1)
	} else {
		ctx.State.Put(key, encodeProposal(&proposal))
	}
	return contract.Outcome{Output: output.encode()}
}

// loadProposal returns the stored proposal, or a new one for KindPropose.
func loadProposal(ctx *contract.Context, operation *Operation) (Proposal, contract.Outcome) {
	if row, found := ctx.State.Get(encodeKey(proposalPrefix, operation.Epoch, operation.ID[:])); found {
		proposal, err := decodeProposal(row)
		if err != nil {
			panic("governance: state row is corrupt: " + err.Error())
		}
		return proposal, contract.Outcome{}
	}
	if operation.Kind != KindPropose {
		return Proposal{}, contract.Reject(CodeUnknownProposal, "epoch %d has no open proposal %s; a proposal closes with the epoch in which it was made", operation.Epoch, operation.ID)
	}
	if addProposalCount(ctx, ctx.Origin, 1) > MaxProposalCount {
		return Proposal{}, contract.Reject(CodeTooManyProposals, "%s has %d open proposals, which is the limit", ctx.Origin, MaxProposalCount)
	}
	proposal := Proposal{ID: operation.ID, Epoch: operation.Epoch, Index: ctx.Index, Proposer: ctx.Origin, Change: operation.Change}
	checked := operation.Change
	if !ctx.Config.HasRuleVersion(consortium.RuleVersion2) {
		checked = checked.convertToVersion1()
	}
	return proposal, submitConfig(ctx, &checked, ctx.Host.CheckConfig)
}

// submitConfig passes the configuration that change leads to on to submit.
func submitConfig(ctx *contract.Context, change *Change, submit func(*consortium.Config) error) contract.Outcome {
	next, err := change.BuildConfig(ctx.Config)
	if err == nil {
		err = submit(next)
	}
	if err != nil {
		return contract.Reject(CodeInvalidChange, "%.500s", err.Error())
	}
	return contract.Outcome{}
}

// addProposalCount adds delta to company's count of open proposals, and returns the sum.
func addProposalCount(ctx *contract.Context, company string, delta int) int {
	key, count := encodeKey(countPrefix, ctx.Config.Epoch, []byte(company)), delta
	if row, found := ctx.State.Get(key); found {
		count += int(row[1])
	}
	ctx.State.Put(key, []byte{baseFormat, byte(count)})
	return count
}

// ListProposals returns the open proposals of epoch, oldest first.
func ListProposals(scan contract.ScanFunc, epoch uint64) ([]Proposal, error) {
	var proposals []Proposal
	var decodeErr error
	err := scan.ScanPrefix(string(encodeKey(proposalPrefix, epoch, nil)), "", func(_, row []byte) bool {
		var proposal Proposal
		proposal, decodeErr = decodeProposal(row)
		proposals = append(proposals, proposal)
		return decodeErr == nil
	})
	slices.SortFunc(proposals, func(left, right Proposal) int { return cmp.Compare(left.Index, right.Index) })
	return proposals, cmp.Or(err, decodeErr)
}

func encodeKey(prefix byte, epoch uint64, suffix []byte) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{prefix}, epoch), suffix...)
}

// encodeProposal returns the format and the fields in order, without ID.
func encodeProposal(proposal *Proposal) []byte {
	buffer := codec.AppendUint(codec.AppendUint([]byte{proposal.Change.getFormat()}, proposal.Epoch), proposal.Index)
	return appendChange(appendStrings(codec.AppendString(buffer, proposal.Proposer), proposal.Approvers), &proposal.Change)
}

func decodeProposal(row []byte) (Proposal, error) {
	reader := codec.NewReader(row)
	format := readFormat(reader, "proposal row", extendedFormat)
	proposal := Proposal{
		Epoch: reader.ReadUint(), Index: reader.ReadUint(), Proposer: reader.ReadString(), Approvers: readStrings(reader),
		Change: readChange(reader, format),
	}
	proposal.ID = ComputeProposalID(proposal.Epoch, &proposal.Change)
	return proposal, reader.Finish()
}
