package custody

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
)

const (
	forwarder = "participant1"
	trucker   = "participant2"
)

func newParticipantScenario(t *testing.T) scenario {
	s := newScenarioWithVersion(t, consortium.RuleVersion4)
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
