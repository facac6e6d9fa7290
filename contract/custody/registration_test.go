package custody

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestRegistrationsAreLimitedForEachCompany(t *testing.T) {
	s := newScenario(t)
	s.Config.Limits.RegistrationLimit = 2
	s.commit(carrier, Operation{Kind: KindRegister, Container: "BOX1", AsMarked: true})
	s.commit(carrier, newHandoff(port, Event{}))
	third := Operation{Kind: KindRegister, Container: "BOX2", AsMarked: true}
	s.requireRejection(CodeRegistrationLimit, carrier, third)
	s.commit(port, third)
	s.Config.GetMember(carrier).RegistrationLimit = 3
	s.commit(carrier, Operation{Kind: KindRegister, Container: "AAAA0000007"})
	require.Len(t, s.listContainers(Filter{}, "", 0).Items, 4)
}

func TestHandoffsDoNotProtectAFalseRegistrationFromAnnulment(t *testing.T) {
	s, annul := newScenario(t), Operation{Kind: KindAnnul}
	s.commit(customs, annul)
	s.commit(carrier, newHandoff(port, Event{Time: s.getTimeBefore(0)}))
	s.commit(insurer, annul)
	s.requireAction(ActionAnnulled, port, annul)
	s.requireRejection(CodeNotAuthorized, carrier, Operation{Kind: KindRegister})
	s.commit(customs, Operation{Kind: KindRegister})
	s.commit(customs, newMovement(Event{Time: s.getTimeBefore(day)}))
	require.Len(t, s.readProjection().Records, 7)
}

func TestRegistrantRegistersAContainerThatWasFreedFromARemovedHolder(t *testing.T) {
	s := newScenario(t)
	s.commit(carrier, newHandoff(port, Event{}))
	s.removeMember(port)
	for _, company := range []string{carrier, customs, insurer} {
		s.commit(company, Operation{Kind: KindAnnul})
	}
	s.addMember(port)
	s.requireRejection(CodeNotAuthorized, port, Operation{Kind: KindRegister})
	_, outcome := s.execute(carrier, Operation{Kind: KindRegister})
	requireCommit := func(t require.TestingT) { require.Empty(t, outcome.Code, outcome.Reason) }
	if s.Config.HasRuleVersion(consortium.RuleVersion3) {
		requireCommit(t)
	} else {
		knownbug.ExpectFailure(t, requireCommit)
	}
}

func TestRemovalAfterAnAnnulmentKeepsTheRegistrantBanned(t *testing.T) {
	s := newScenario(t)
	s.commit(carrier, newHandoff(port, Event{}))
	for _, company := range []string{port, customs, insurer} {
		s.commit(company, Operation{Kind: KindAnnul})
	}
	s.removeMember(port)
	s.requireRejection(CodeNotAuthorized, carrier, Operation{Kind: KindRegister})
}

func TestContainerOfRuleVersion1CarriesOver(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion1)
	old := Event{Time: s.getTimeBefore(6 * day)}
	firstIndex, _ := s.commit(carrier, newHandoff(port, old))
	s.commit(port, newHandoff(carrier, Event{Time: s.getTimeBefore(3 * day)}))
	s.commit(carrier, newMovement(Event{Time: s.getTimeBefore(day), OutsideParty: "Depot"}))
	s.commit(carrier, newMovement(Event{Time: s.getTimeBefore(2 * day), OutsideParty: "Trucker"}))
	forged := Operation{Kind: KindCorrect, Reference: firstIndex, Company: insurer, Event: Event{Seals: []string{"9"}}}
	voidIndex := s.agreeOn(customs, insurer, forged)
	forgedIndex, _ := s.commit(customs, forged)
	proposalIndex, _ := s.commit(port, Operation{Kind: KindCorrect, Event: Event{Location: "NLRTM"}})
	s.commit(carrier, newHandoff(insurer, Event{OutsideParty: "Jansen"}))
	s.commit(customs, Operation{Kind: KindHold})
	before := s.getContainer()
	require.Nil(t, before.GetTableKey())

	s.Config.Version = consortium.RuleVersion2
	s.requireAction(ActionCarriedOver, insurer, Operation{Kind: KindCarryOver})
	after := s.getContainer()
	before.tableKey, before.isInTable = after.tableKey, true
	before.OutsideParty = ""
	before.flags |= flagTransfer
	require.Equal(t, before, after)
	require.Equal(t, "Depot", s.getOutsideParty())
	require.Equal(t, 1, s.countOffers(insurer))
	s.requireState(voidIndex, StateVoid, 0)
	require.Empty(t, s.readProjection().FindRecord(firstIndex).Event.Seals)

	earliestTime, err := s.newHistoryReader().FindEarliestTime(&after, false)
	require.NoError(t, err)
	s.requireRejection(CodeStaleEvent, carrier, Operation{Kind: KindMovement, Event: old, EarliestTime: earliestTime})
	s.requireRejection(CodeNotCorrectable, insurer, Operation{Kind: KindConfirmCorrection, Reference: forgedIndex})
	s.requireRejection(CodeOnHold, insurer, Operation{Kind: KindAccept})
	s.commit(customs, Operation{Kind: KindRelease})
	s.commit(carrier, Operation{Kind: KindConfirmCorrection, Reference: proposalIndex})
	s.commit(insurer, Operation{Kind: KindAccept, ExpectedVersion: before.Version})
	require.Equal(t, "Jansen", s.getOutsideParty())
	require.Zero(t, s.countOffers(insurer))
}
