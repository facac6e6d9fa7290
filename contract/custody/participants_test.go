package custody

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
)

const (
	forwarder = "participant1"
	trucker   = "participant2"
)

func newParticipantScenario(t *testing.T) scenario {
	s := newScenarioFromVersion4(t)
	s.Config.Participants = consortiumtest.NewParticipants(s.Config, 3)
	return s
}

func (s scenario) editParticipant(name string, edit func(*consortium.Participant)) {
	row := *s.Config.Participants.Find(name)
	edit(&row)
	s.Config.Participants = s.Config.Participants.Update([]consortium.Participant{row})
}

func TestAnnulmentRecordsWhetherTheParticipantWasRemoved(t *testing.T) {
	for _, status := range []consortium.ParticipantStatus{consortium.ParticipantActive, consortium.ParticipantRemoved} {
		s := newParticipantScenario(t)
		s.commit(forwarder, Operation{Kind: KindAgree, Company: carrier})
		s.requireHandoffAction(ActionTransferred, carrier, forwarder)
		s.editParticipant(forwarder, func(row *consortium.Participant) { row.Status = status })
		var annulment HistoryEntry
		for _, voter := range []string{carrier, port, customs} {
			_, annulment.Output = s.commit(voter, Operation{Kind: KindAnnul})
		}
		// A receipt has only the epoch's configuration.
		annulment.SetMembership(s.Config.WithParticipants(nil))
		require.Equal(t, ActionAnnulled, annulment.Output.Action)
		require.Equal(t, status == consortium.ParticipantRemoved, annulment.IsHolderRemoved)
	}
}

func TestParticipantHasItsPrefixAndASmallRegistrationLimit(t *testing.T) {
	s := newParticipantScenario(t)
	require.Equal(t, 10_000, s.Config.GetRegistrationLimit(s.Config.GetActiveMember(forwarder)))
	s.editParticipant(forwarder, func(row *consortium.Participant) {
		row.Prefixes, row.RegistrationLimit = []string{"MSK"}, 1
	})
	s.requireRejection(CodeReservedPrefix, carrier, Operation{Kind: KindRegister, Container: "MSKU9070323"})
	s.commit(forwarder, Operation{Kind: KindRegister, Container: "MSKU9070323"})
	s.requireRejection(CodeRegistrationLimit, forwarder, Operation{Kind: KindRegister, Container: "BOX1", AsMarked: true})
}

func TestMoreSpecificAgreementOverridesAGroup(t *testing.T) {
	s := newParticipantScenario(t)
	s.editParticipant(trucker, func(row *consortium.Participant) {
		row.Roles, row.AcceptsFrom = []string{"haulier", "depot"}, []string{consortium.AllMembers}
	})
	s.requireHandoffAction(ActionTransferred, carrier, trucker)
	for _, step := range []struct {
		kind     Kind
		company  string
		expected Action
	}{
		{KindAgree, "role:terminal", ActionOffered},
		{KindAgree, "*", ActionTransferred},
		{KindRevoke, "role:haulier", ActionOffered},
		{KindAgree, "role:depot", ActionTransferred},
		{KindRevoke, "*", ActionTransferred},
		{KindRevoke, trucker, ActionOffered},
		{KindAgree, "*", ActionOffered},
		{KindAgree, trucker, ActionTransferred},
	} {
		s.commit(forwarder, Operation{Kind: step.kind, Company: step.company})
		if s.requireHandoffAction(step.expected, trucker, forwarder); step.expected == ActionOffered {
			s.commit(trucker, Operation{Kind: KindCancel})
		} else {
			s.requireHandoffAction(ActionTransferred, forwarder, trucker)
		}
	}
	groups := ListAgreedGroups(s.GetReader(Name), s.Config, forwarder)
	require.Equal(t, []string{"*", "role:depot", "role:terminal"}, groups)
	s.commit(trucker, Operation{Kind: KindRevoke, Company: "*"})
	require.False(t, HasAgreement(s.GetReader(Name), s.Config, trucker, forwarder))
}

func TestGroupAgreementCoversOnlyReceiving(t *testing.T) {
	s := newParticipantScenario(t)
	s.requireRejection(contract.CodeMalformed, carrier, Operation{Kind: KindAgree, Company: "*", ReceiverReports: true})
	s.requireRejection(contract.CodeMalformed, carrier, Operation{Kind: KindAgree, Company: "role:"})
	s.commit(carrier, Operation{Kind: KindAgree, Company: "*"})
	_, output := s.commit(trucker, Operation{Kind: KindReceive})
	require.Equal(t, ActionRequested, output.Action)

	for index := 1; index < MaxGroupAgreementCount; index++ {
		s.commit(carrier, Operation{Kind: KindAgree, Company: fmt.Sprintf("role:r%d", index)})
	}
	s.requireRejection(CodeTooManyEntries, carrier, Operation{Kind: KindAgree, Company: "role:depot"})
	s.commit(carrier, Operation{Kind: KindRevoke, Company: "*"})

	earlier := newScenarioWithVersion(t, consortium.RuleVersion3)
	earlier.requireRejection(CodeUnknownCompany, carrier, Operation{Kind: KindAgree, Company: "*"})
	earlier.Config.Members[0].AcceptsFrom = []string{"*"}
	require.ErrorContains(t, earlier.Config.Validate(), `roles or accepts_from of company0: "*" does not match`)
}

// A readmission that the holder's node has not seen would restore the agreement.
func TestReportAgreementWithARemovedParticipantCounts(t *testing.T) {
	s := newParticipantScenario(t)
	s.commit(carrier, Operation{Kind: KindAgree, Company: forwarder, ReceiverReports: true})
	s.editParticipant(forwarder, func(row *consortium.Participant) { row.Status = consortium.ParticipantRemoved })
	require.True(t, HasAnyReportAgreement(s.GetReader(Name), s.Config, carrier))
	require.False(t, HasAnyReportAgreement(s.GetReader(Name), s.Config, port))
}

func TestReportAgreementsAreReadOnlyAfterAChange(t *testing.T) {
	s := newParticipantScenario(t)
	var cache *ReportAgreementCache
	for _, kind := range []Kind{KindAgree, KindRevoke, KindAgree} {
		s.commit(carrier, Operation{Kind: kind, Company: forwarder, ReceiverReports: true})
		cache = cache.Refresh(s.GetReader(Name), s.Config, carrier)
		require.Equal(t, kind == KindAgree, cache.HasAgreement)
		s.commit(port, Operation{Kind: kind, Company: forwarder, ReceiverReports: true})
		require.Same(t, cache, cache.Refresh(s.GetReader(Name), s.Config, carrier))
	}
}
