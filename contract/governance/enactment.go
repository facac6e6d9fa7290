package governance

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// checkChange returns an error unless change can be enacted in the current epoch.
func checkChange(ctx *contract.Context, change Change) error {
	if !ctx.Config.HasRuleVersion(consortium.RuleVersion2) {
		change = change.convertToVersion1()
	} else if err := change.CheckRuleVersion(ctx.Config); err != nil {
		return err
	}
	next, err := buildNextConfig(ctx, &change)
	if err == nil {
		err = checkTableGrowth(ctx.Config, next, &change)
	}
	if admission, _, isSplit := splitAdmission(ctx.Config, change); err == nil && isSplit {
		_, err = buildNextConfig(ctx, &admission)
	}
	return err
}

// checkTableGrowth keeps the end of the participant table for the admission of voters, and for removals. Before rule
// version 5, no valid table reaches it.
func checkTableGrowth(current, next *consortium.Config, change *Change) error {
	byteCount, limit := next.Participants.GetEncodedBytes(), current.GetMaxParticipantTableBytes()
	if byteCount > max(limit, current.Participants.GetEncodedBytes()) &&
		len(change.AddParticipants)+len(change.Demote)+len(change.Update) > 0 {
		return fmt.Errorf("the participant rows have %d bytes, limit is %d", byteCount, limit)
	}
	return nil
}

// buildNextConfig returns the valid configuration that change leads to.
func buildNextConfig(ctx *contract.Context, change *Change) (*consortium.Config, error) {
	next, err := change.buildConfigAt(ctx.Config, ctx.Index)
	if err != nil {
		return nil, err
	}
	if change.SharedTime != 0 {
		correction := consortium.TimeCorrection{
			Epoch: next.Epoch, Index: ctx.Index, From: ctx.Time, To: change.SharedTime,
		}
		next.TimeCorrections = append(next.TimeCorrections, correction)
	}
	// Until a later rule version starts, releases with and without it must give the same outcomes.
	checked := *next
	checked.Epoch = ctx.Config.Epoch + 1 // CheckConfig expects that also of a change that keeps the epoch.
	if ctx.Config.HasRuleVersion(consortium.RuleVersion2) {
		checked.Version, checked.Draft = ctx.Config.Version, ctx.Config.Draft
	}
	if err := ctx.Host.CheckConfig(&checked); err != nil {
		return nil, err
	}
	for _, member := range listMembersToCompare(next, ctx.Config) {
		previous := ctx.Config.GetAnyMember(member.Name)
		if err := checkRestoreID(previous, &member); err != nil {
			return nil, err
		}
		for _, key := range listOtherKeys(ctx.Config, &member, previous) {
			if _, isRetired := ctx.State.Get(append([]byte{retiredKeyPrefix}, key...)); isRetired {
				return nil, NewReplacedKeyError(&member, key)
			}
		}
	}
	return next, nil
}

// NewReplacedKeyError refuses one of the member's public keys or authority digests.
func NewReplacedKeyError(member *consortium.Member, key []byte) error {
	subject := fmt.Sprintf("the key %.8x", key)
	if !containsKey(member.ListKeys(), key) {
		subject = "one of the ca_certificates"
	}
	return fmt.Errorf("%s of %s was replaced in an earlier epoch; use its current member file", subject, member.Name)
}

func containsKey(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(other, key) })
}

// listRetirableKeys returns the public keys of member, and from rule version 3 on its authority digests too.
func listRetirableKeys(current *consortium.Config, member *consortium.Member) [][]byte {
	if current.HasRuleVersion(consortium.RuleVersion3) {
		return append(member.ListKeys(), member.ListAuthorityDigests()...)
	}
	return member.ListKeys()
}

// listOtherKeys returns the retirable keys of member that other, which may be nil, does not have.
func listOtherKeys(current *consortium.Config, member, other *consortium.Member) [][]byte {
	var kept [][]byte
	if other != nil {
		kept = listRetirableKeys(current, other)
	}
	return slices.DeleteFunc(listRetirableKeys(current, member), func(key []byte) bool { return containsKey(kept, key) })
}

// splitAdmission divides a change that adds voting members into two, from rule version 2 on. The admission adds them
// as participants, or before version 4 as non-voting members. The promotion does all else, once they have caught up.
func splitAdmission(current *consortium.Config, change Change) (admission, promotion Change, isSplit bool) {
	if len(change.Add) == 0 || !current.HasRuleVersion(consortium.RuleVersion2) {
		return change, Change{}, false
	}
	promotion = change
	promotion.Add, promotion.Promote = nil, slices.Clone(change.Promote)
	for _, member := range change.Add {
		promotion.Promote = append(promotion.Promote, member.Name)
	}
	if current.HasRuleVersion(consortium.RuleVersion4) {
		admission.AddParticipants = change.Add
	} else {
		admission.AddNonVoting = change.Add
	}
	admission.RowVersions = admission.GetRowVersions(current)
	return admission, promotion, true
}

// enactProposal applies an approved proposal and returns the next configuration, or nil if that must await readiness.
func enactProposal(ctx *contract.Context, proposal *Proposal) (*consortium.Config, error) {
	change, promotion, isSplit := splitAdmission(ctx.Config, proposal.Change)
	next, err := buildNextConfig(ctx, &change)
	if err == nil && !isSplit {
		err = checkTableGrowth(ctx.Config, next, &change)
	}
	if err != nil {
		return nil, err
	}
	// The readiness for a split proposal can depend on the added company, which cannot connect before its admission.
	awaitsLeases := !isSplit && ctx.Config.HasRuleVersion(consortium.RuleVersion4) && change.AwaitsLeases(ctx.Config)
	if (awaitsLeases || needsReadiness(ctx.Config, next)) && !proposal.isReady(ctx.Config, next) {
		return nil, nil
	}
	if isSplit {
		promotion.RowVersions = promotion.GetRowVersions(next)
		// The admission leaves the voters unchanged, so their approvals still hold.
		carried := Proposal{
			ID: ComputeProposalID(next.Epoch, &promotion), Epoch: next.Epoch, Index: proposal.Index,
			Proposer: proposal.Proposer, Approvers: proposal.Approvers, Change: promotion, ApprovalIndex: ctx.Index,
		}
		ctx.State.Put(carried.getKey(), encodeProposal(&carried))
		addProposalCount(ctx.State, &carried, 1)
	}
	if err := completeUpgrade(ctx.Config, next, ctx.Index); err != nil {
		return nil, err
	}
	RetireKeys(ctx.State, ctx.Config, next)
	ctx.Host.(participantHost).SetNextParticipants(next.Participants)
	if next.Epoch == ctx.Config.Epoch {
		return next, nil
	}
	return next, ctx.Host.Reconfigure(next)
}

// RetireKeys records in the contract's state the keys that next replaces, so that no later change reinstates them.
// It records nothing under rule version 1.
func RetireKeys(state contract.State, current, next *consortium.Config) {
	if current.HasRuleVersion(consortium.RuleVersion3) {
		retireFormerKeys(state, current, next)
	}
	for _, member := range listMembersToCompare(current, next) {
		successor := next.GetAnyMember(member.Name)
		if successor == nil || !current.HasRuleVersion(consortium.RuleVersion2) {
			continue
		}
		isReverted := current.HasRuleVersion(consortium.RuleVersion3) && recordAuthorityChange(state, &member, successor)
		for _, key := range listOtherKeys(current, &member, successor) {
			if !isReverted || containsKey(member.ListKeys(), key) {
				state.Put(append([]byte{retiredKeyPrefix}, key...), []byte{baseFormat})
			}
		}
	}
}

// recordAuthorityChange reports whether successor reverts the last change of the member's CAs. That retires no CA:
// the company's nodes may already use the one that a rotation has added.
func recordAuthorityChange(state contract.State, member, successor *consortium.Member) (isReverted bool) {
	before := append([]byte{baseFormat}, slices.Concat(member.ListAuthorityDigests()...)...)
	after := append([]byte{baseFormat}, slices.Concat(successor.ListAuthorityDigests()...)...)
	if bytes.Equal(before, after) {
		return false
	}
	rowKey := append([]byte{previousAuthoritiesPrefix}, member.Name...)
	previous, found := state.Get(rowKey)
	if digests := member.ListAuthorityDigests(); !found && len(digests) > 1 {
		// A rotation that started under rule version 2 has no row. It has put its CA first.
		previous = append([]byte{baseFormat}, slices.Concat(digests[1:]...)...)
	}
	isReverted = bytes.Equal(previous, after)
	state.Put(rowKey, before)
	return isReverted
}

// retireFormerKeys remembers the keys of each company that next removes, and retires those that a company replaces
// when it returns.
func retireFormerKeys(state contract.State, current, next *consortium.Config) {
	for _, member := range listMembersToCompare(current, next) {
		if next.GetAnyMember(member.Name) == nil {
			row := codec.AppendList([]byte{baseFormat}, listRetirableKeys(current, &member), codec.AppendBytes)
			state.Put(append([]byte{formerKeysPrefix}, member.Name...), row)
		}
	}
	for _, member := range listMembersToCompare(next, current) {
		rowKey := append([]byte{formerKeysPrefix}, member.Name...)
		row, found := state.Get(rowKey)
		if !found {
			continue
		}
		reader := codec.NewReader(bytes.Clone(row))
		readFormat(reader, "former keys row", baseFormat)
		keys := codec.ReadList(reader, len(row), (*codec.Reader).ReadBytes)
		contract.FailOnCorruptState(reader.Finish())
		for _, key := range keys {
			if !containsKey(listRetirableKeys(current, &member), key) {
				state.Put(append([]byte{retiredKeyPrefix}, key...), []byte{baseFormat})
			}
		}
		state.Delete(rowKey)
	}
}
