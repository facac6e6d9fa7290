package custody

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

func newVersion6Scenario(t *testing.T) scenario {
	if scenarioRuleVersion < consortium.RuleVersion6 {
		t.Skip("the test needs rule version 6")
	}
	return newScenario(t)
}

func TestHoldAtASiteBlocksOnlyDeparturesFromThatSite(t *testing.T) {
	s := newVersion6Scenario(t)
	holdIndex, _ := s.commit(customs, Operation{Kind: KindHold, HoldSite: port})
	container := s.getContainer()
	require.Equal(t, []Hold{{Index: holdIndex, Issuer: customs, Site: port}}, container.Holds)
	require.False(t, container.IsHeld(s.Config))
	s.commit(carrier, newMovement(Event{Type: "LOAD", Time: s.getTimeBefore(3 * day)}))
	transferIndex, _ := s.commit(carrier, newHandoff(port, Event{Type: "DISC", Time: s.getTimeBefore(day)}))
	container = s.getContainer()
	require.True(t, container.IsHeld(s.Config))

	s.commit(port, newMovement(Event{Type: "INSP"}))
	require.Contains(t, s.requireRejection(CodeOnHold, port, newMovement(Event{Type: "GTOT"})), "at "+port)
	// A stated arrival at another company would end the hold's effect.
	s.requireRejection(CodeOnHold, port, newHandoff(carrier, Event{Type: "GTIN"}))
	s.requireRejection(CodeOnHold, insurer, Operation{Kind: KindReceive, Event: Event{Type: "GTIN"}})
	proposalIndex, _ := s.commit(port, s.prepare(Operation{Kind: KindCorrect, Reverse: true}))
	s.requireRejection(CodeOnHold, carrier, Operation{Kind: KindConfirmCorrection, Reference: proposalIndex})
	// The earlier custody was at another site.
	s.commit(carrier, Operation{
		Kind: KindMovement, Reference: transferIndex, Proof: s.proveEntry(transferIndex),
		Event: Event{Type: "LOAD", Time: s.getTimeBefore(2 * day)},
	})
	s.commit(customs, Operation{Kind: KindRelease})
	s.commit(port, newHandoff(carrier, Event{Type: "LOAD"}))
}

func TestHoldAtASiteBlocksTheAcceptanceOfAnEarlierOffer(t *testing.T) {
	s := newVersion6Scenario(t)
	s.commit(carrier, newHandoff(insurer, Event{Type: "DISC"}))
	s.commit(customs, Operation{Kind: KindHold, HoldSite: carrier})
	s.requireRejection(CodeOnHold, insurer, Operation{Kind: KindAccept})
}

func TestHoldAtARoleAllowsArrivalsWithinThatRole(t *testing.T) {
	s := newVersion6Scenario(t)
	s.Config.GetMember(carrier).Roles, s.Config.GetMember(port).Roles = []string{"beanr"}, []string{"beanr"}
	s.commit(customs, Operation{Kind: KindHold, HoldSite: insurer, HoldScope: HoldAll})
	s.commit(customs, Operation{Kind: KindHold, HoldSite: "role:beanr"})
	s.requireRejection(CodeOnHold, carrier, newHandoff(port, Event{Type: "GTOT"}))
	s.commit(carrier, newHandoff(port, Event{Type: "GTIN"}))
	s.requireRejection(CodeOnHold, port, newHandoff(insurer, Event{Type: "GTIN"}))
	s.Config.GetMember(port).Roles = nil
	s.commit(port, newHandoff(insurer, Event{Type: "GTOT"}))
	s.commit(insurer, Operation{Kind: KindAccept})
	s.requireRejection(CodeOnHold, insurer, newMovement(Event{Type: "INSP"}))
}

func TestHoldSiteMustMatchAMemberAndNeedsRuleVersion6(t *testing.T) {
	s := newScenario(t)
	if scenarioRuleVersion < consortium.RuleVersion6 {
		s.requireRejection(contract.CodeMalformed, customs, Operation{Kind: KindHold, HoldSite: port})
		return
	}
	for _, site := range []string{"prot1", "role:beanr", consortium.AllMembers} {
		s.requireRejection(CodeUnknownCompany, customs, Operation{Kind: KindHold, HoldSite: site})
	}
	_, err := Operation{Kind: KindHold, Container: number, HoldSite: "role:"}.Encode()
	require.ErrorContains(t, err, "hold site")
}
