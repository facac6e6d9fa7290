package custody

import (
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// groupAgreementPrefix + receiver, from rule version 4 on: rowFormat1, and for each group that the receiver has agreed
// with or revoked, its name and whether it is agreed. One row holds all groups, so that a handoff reads only one.
const groupAgreementPrefix = "s"

// MaxGroupAgreementCount limits the groups that one company agrees with or revokes.
const MaxGroupAgreementCount = 32

// groupAgreements are the standing agreements of receiver with groups of members.
type groupAgreements struct {
	receiver *consortium.Member
	// row may be nil.
	row []byte
}

func loadGroupAgreements(state contract.Reader, keyBuffer []byte, receiver *consortium.Member) groupAgreements {
	row, _ := state.Get(appendKey(keyBuffer, groupAgreementPrefix, receiver.Name))
	return groupAgreements{receiver, row}
}

func (g groupAgreements) visitStoredGroups(yield func(group string, isAgreed bool) bool) {
	for reader := codec.NewReader(g.row[min(len(g.row), 1):]); reader.Len() > 0; {
		if !yield(readText(reader), reader.ReadBool()) {
			return
		}
	}
}

func (g groupAgreements) isStored(group string) bool {
	for stored := range g.visitStoredGroups {
		if stored == group {
			return true
		}
	}
	return false
}

// visitGroups calls visit for the stored groups, and for the other ones in the receiver's AcceptsFrom.
func (g groupAgreements) visitGroups(visit func(group string, isAgreed bool)) {
	for group, isAgreed := range g.visitStoredGroups {
		visit(group, isAgreed)
	}
	for _, name := range g.receiver.AcceptsFrom {
		if isGroupSyntax(name) && !g.isStored(name) {
			visit(name, true)
		}
	}
}

// isGroupSyntax is consortium.IsGroup without the check of the role's spelling.
func isGroupSyntax(name string) bool {
	return name == consortium.AllMembers || strings.HasPrefix(name, consortium.RoleGroupPrefix)
}

// includesGiver reports whether one of the giver's roles is agreed, or else all members are and none of its roles is
// revoked.
func (g groupAgreements) includesGiver(giver *consortium.Member) bool {
	var isRoleAgreed, isRoleRevoked, areAllAgreed bool
	g.visitGroups(func(group string, isAgreed bool) {
		if role, isRole := strings.CutPrefix(group, consortium.RoleGroupPrefix); !isRole {
			areAllAgreed = isAgreed
		} else if giver.HasRole(role) {
			isRoleAgreed, isRoleRevoked = isRoleAgreed || isAgreed, isRoleRevoked || !isAgreed
		}
	})
	return isRoleAgreed || areAllAgreed && !isRoleRevoked
}

// ListAgreedGroups returns the sorted groups from which the active member receiver has a standing agreement to receive.
func ListAgreedGroups(state contract.Reader, config *consortium.Config, receiver string) (groups []string) {
	loadGroupAgreements(state, nil, config.GetActiveMember(receiver)).visitGroups(func(group string, isAgreed bool) {
		if isAgreed {
			groups = append(groups, strings.Clone(group))
		}
	})
	slices.Sort(groups)
	return slices.Compact(groups)
}

// loadGroupAgreement is loadAgreement for the groups of the sender. It writes only at the first use of a pair.
func (e *execution) loadGroupAgreement(receiver *consortium.Member, isFirstUse bool) bool {
	agreements := loadGroupAgreements(e.State, e.scratch, receiver)
	giver := e.Config.GetActiveMember(e.Origin) // It is nil in the forecast of a removed company.
	isAgreed := giver != nil && agreements.includesGiver(giver)
	if isAgreed && isFirstUse && agreements.row == nil && e.Audience == nil { // The public log would lack the row.
		e.State.Put(appendKey(e.scratch, groupAgreementPrefix, receiver.Name), []byte{rowFormat1})
	}
	return isAgreed
}

// storeGroupAgreement executes an agreement or a revocation whose Company is a group.
func (e *execution) storeGroupAgreement() contract.Outcome {
	changed := e.operation.Company
	if !consortium.IsGroup(changed) {
		return contract.Reject(contract.CodeMalformed, "the group %+q does not name a valid role", changed)
	}
	if e.operation.ReceiverReports {
		return contract.Reject(contract.CodeMalformed,
			"receiver_reports needs one company, because each member of %+q could take the sender's containers", changed)
	}
	agreements := loadGroupAgreements(e.State, nil, &consortium.Member{Name: e.Origin})
	row, groupCount := []byte{rowFormat1}, 1
	for group, isAgreed := range agreements.visitStoredGroups {
		if group != changed {
			row, groupCount = codec.AppendBool(codec.AppendString(row, group), isAgreed), groupCount+1
		}
	}
	// The limit never prevents the revocation of an agreement that the sender's configuration makes.
	if sender := e.Config.GetActiveMember(e.Origin); groupCount > MaxGroupAgreementCount &&
		!agreements.isStored(changed) && (sender == nil || !slices.Contains(sender.AcceptsFrom, changed)) {
		return contract.Reject(CodeTooManyEntries, "%s has agreed with or revoked %d groups, which is the limit",
			e.Origin, MaxGroupAgreementCount)
	}
	row = codec.AppendBool(codec.AppendString(row, changed), e.operation.Kind == KindAgree)
	e.State.Put(appendKey(e.scratch, groupAgreementPrefix, e.Origin), row)
	return contract.Outcome{}
}
