package governance

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
)

// GetReadinessStatement returns what a member signs, with its key of the next epoch, once it can vote in that epoch.
func (p *Proposal) GetReadinessStatement() consortium.Statement {
	return consortium.Statement{Kind: consortium.KindReadiness, Epoch: p.Epoch, Slot: p.ApprovalIndex, Digest: p.ID}
}

// SignReadiness returns the operation that records company as ready. Any member may submit it.
func (p *Proposal) SignReadiness(company string, signer *consortium.Signer) Operation {
	return Operation{
		Kind: KindReady, Epoch: p.Epoch, ID: p.ID, Company: company, Signature: signer.Sign(p.GetReadinessStatement()),
	}
}

// CheckReadiness returns an error unless operation is a new and valid readiness statement for the proposal.
// keyring is that of the proposal's epoch.
func (p *Proposal) CheckReadiness(keyring *consortium.Keyring, operation *Operation) error {
	if p.ApprovalIndex == 0 {
		return fmt.Errorf("the proposal %s lacks approvals", p.ID)
	}
	if slices.Contains(p.ReadyMembers, operation.Company) {
		return fmt.Errorf("%s is ready for the proposal %s already", operation.Company, p.ID)
	}
	next, err := p.Change.BuildConfig(keyring.Config)
	if err != nil {
		return err
	}
	nextKeyring, err := consortium.NewKeyring(keyring.ID, next)
	if err != nil ||
		!nextKeyring.Verify(next.FindMember(operation.Company), p.GetReadinessStatement(), operation.Signature) {
		return fmt.Errorf("the statement lacks the signature of %+.40q as a voting member of the next epoch",
			operation.Company)
	}
	return nil
}

// needsReadiness reports whether a quorum that works under current could fail under next. Under rule version 1 no
// change waits: the n - f approvals of an upgrade come from companies that run the new release.
func needsReadiness(current, next *consortium.Config) bool {
	hasSameVoters := slices.EqualFunc(current.Members, next.Members, func(before, after consortium.Member) bool {
		return before.HasSameCredentials(&after)
	})
	hasSameRules := current.Version == next.Version && maps.Equal(current.Contracts, next.Contracts)
	return current.HasRuleVersion(consortium.RuleVersion2) &&
		(!hasSameVoters || !hasSameRules || next.FaultCount < current.FaultCount ||
			len(listNewKeyOwners(current, next)) > 0)
}

// listNewKeyOwners returns the voting members that must confirm a new encryption or recovery key. A member whose other
// credentials change too is exempt, because it may be unable to connect before next starts.
func listNewKeyOwners(current, next *consortium.Config) (names []string) {
	for _, after := range next.Members {
		before := current.GetMember(after.Name)
		if before != nil && before.HasSameCredentials(&after) &&
			!slices.EqualFunc(before.ListKeys(), after.ListKeys(), bytes.Equal) {
			names = append(names, after.Name)
		}
	}
	return names
}

// isReady reports whether a quorum of next is ready, and so is every member that starts to vote in it or must
// confirm a key.
func (p *Proposal) isReady(current, next *consortium.Config) bool {
	isAbsent := func(name string) bool { return !slices.Contains(p.ReadyMembers, name) }
	required := slices.Concat(p.Change.Promote, listNewKeyOwners(current, next))
	return len(p.ReadyMembers) >= next.GetQuorum() && !slices.ContainsFunc(required, isAbsent)
}

// ListUnreadyMembers returns the voting members of the next epoch that are not in ReadyMembers.
func (p *Proposal) ListUnreadyMembers(current *consortium.Config) (names []string) {
	next, err := p.Change.BuildConfig(current)
	if err != nil {
		return nil
	}
	for _, member := range next.Members {
		if !slices.Contains(p.ReadyMembers, member.Name) {
			names = append(names, member.Name)
		}
	}
	return names
}
