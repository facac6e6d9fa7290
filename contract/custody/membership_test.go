package custody

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
)

func (s scenario) requireHandoffAction(expected Action, giver, receiver string) {
	s.t.Helper()
	require.Equal(s.t, expected == ActionTransferred, HasAgreement(s.GetReader(Name), s.Config, receiver, giver))
	_, output := s.commit(giver, Operation{Kind: KindHandoff, Company: receiver})
	require.Equal(s.t, expected, output.Action)
}

func TestUsedAgreementFromTheConfigurationEndsWithTheMemberEntry(t *testing.T) {
	forEachRuleVersion(t, func(t *testing.T, s scenario) {
		s.requireHandoffAction(ActionTransferred, carrier, port)
		s.requireHandoffAction(ActionTransferred, port, carrier)
		s.removeMember(port)
		s.addMember(port)
		s.requireHandoffAction(ActionOffered, carrier, port)
	})
}

func TestAgreeAndRevokeOverrideTheEntryOfAReaddedMember(t *testing.T) {
	forEachRuleVersion(t, func(t *testing.T, s scenario) {
		s.commit(port, Operation{Kind: KindAgree, Company: carrier})
		s.commit(port, Operation{Kind: KindRevoke, Company: customs})
		s.removeMember(port)
		s.addMember(port, customs)
		s.requireHandoffAction(ActionTransferred, carrier, port)
		s.requireHandoffAction(ActionTransferred, port, customs)
		s.requireHandoffAction(ActionOffered, customs, port)
	})
}

func TestAgreementWithRemovedCompanyCanBeRevoked(t *testing.T) {
	forEachRuleVersion(t, func(t *testing.T, s scenario) {
		revoke := Operation{Kind: KindRevoke, Company: carrier}
		s.commit(insurer, Operation{Kind: KindAgree, Company: carrier})
		s.removeMember(carrier)
		s.requireRejection(CodeUnknownCompany, insurer, Operation{Kind: KindAgree, Company: carrier})
		s.requireRejection(CodeUnknownCompany, insurer, Operation{Kind: KindRevoke, Company: "misspelled"})
		s.requireRejection(CodeSameCompany, port, Operation{Kind: KindRevoke, Company: port})
		s.commit(insurer, revoke)
		s.commit(port, revoke)
		s.requireRejection(CodeUnknownCompany, port, revoke)

		s.addMember(carrier)
		s.requireHandoffAction(ActionOffered, carrier, insurer)
		s.commit(carrier, Operation{Kind: KindCancel})
		s.requireHandoffAction(ActionOffered, carrier, port)
	})
}

func TestReversalToRemovedCompanyIsRejected(t *testing.T) {
	forEachRuleVersion(t, func(t *testing.T, s scenario) {
		s.commit(carrier, Operation{Kind: KindHandoff, Company: port})
		proposalIndex, _ := s.commit(carrier, Operation{Kind: KindCorrect, Reverse: true})
		s.removeMember(carrier)
		s.requireRejection(CodeUnknownCompany, port, Operation{Kind: KindConfirmCorrection, Reference: proposalIndex})
		s.requireHolder(port, 2)
	})
}

func TestOfferAndReversalOfRemovedHolderCanBeCompleted(t *testing.T) {
	forEachRuleVersion(t, func(t *testing.T, s scenario) {
		s.commit(carrier, Operation{Kind: KindHandoff, Company: insurer})
		s.removeMember(carrier)
		s.commit(insurer, Operation{Kind: KindAccept})
		s.commit(insurer, Operation{Kind: KindHandoff, Company: port})
		proposalIndex, _ := s.commit(port, Operation{Kind: KindCorrect, Reverse: true})
		s.removeMember(port)
		s.commit(insurer, Operation{Kind: KindConfirmCorrection, Reference: proposalIndex})
		s.requireHolder(insurer, 5)
	})
}

func TestHoldOutlivesAnnulmentAndTheRoleOfItsIssuer(t *testing.T) {
	forEachRuleVersion(t, func(t *testing.T, s scenario) {
		holdIndex, _ := s.commit(customs, Operation{Kind: KindHold})
		s.Config.GetMember(customs).Roles, s.Config.GetMember(insurer).Roles = nil, []string{consortium.RoleCustoms}
		for _, company := range []string{port, customs, insurer} {
			s.commit(company, Operation{Kind: KindAnnul})
		}
		s.commit(port, Operation{Kind: KindRegister})
		s.requireRejection(CodeOnHold, port, Operation{Kind: KindHandoff, Company: carrier})
		if !s.Config.HasRuleVersion(consortium.RuleVersion3) {
			s.requireRejection(CodeNotAuthorized, insurer, Operation{Kind: KindRelease, Reference: holdIndex})
		}
		s.requireRejection(CodeNotAuthorized, carrier, Operation{Kind: KindRelease, Reference: holdIndex})
		s.commit(customs, Operation{Kind: KindRelease})
		s.requireHandoffAction(ActionTransferred, port, carrier)
	})
}

func TestRequestOfRemovedCompanyCannotBeAccepted(t *testing.T) {
	s := newScenario(t)
	s.commit(port, Operation{Kind: KindReceive})
	s.removeMember(port)
	s.requireRejection(CodeUnknownCompany, carrier, Operation{Kind: KindAccept, Company: port})
}
