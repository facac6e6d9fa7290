package custody

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// expectation is an operation with the rejection code that it must get, which is empty if it must commit.
type expectation struct {
	code      string
	origin    string
	operation Operation
}

// version3Fixes holds, for each bug whose fix changes an outcome, a function that prepares the operation that shows it.
var version3Fixes = map[string]func(s scenario) expectation{
	"retraction restores a departure under a hold": func(s scenario) expectation {
		index := s.holdAfterGateIn(Event{Type: "GTOT"}, "GTIN")
		return expectation{CodeOnHold, carrier, s.newRetraction(index)}
	},
	"concurrent retractions restore a departure under a hold": func(s scenario) expectation {
		first := s.holdAfterGateIn(Event{Type: "GTOT"}, "GTIN")
		second, _ := s.commit(carrier, newMovement(Event{Type: "GTIN"}))
		// Each node sees the other arrival standing, and attaches its proof. A retraction takes no condition.
		firstRetraction, secondRetraction := s.newRetraction(first), s.newRetraction(second)
		s.execute(carrier, firstRetraction)
		return expectation{CodeOnHold, carrier, secondRetraction}
	},
	"new time restores a departure under a hold": func(s scenario) expectation {
		index := s.holdAfterGateIn(Event{Type: "PICK"}, "GTIN")
		return expectation{CodeOnHold, carrier, s.newCorrection(index, s.newDatedEvent(3))}
	},
	"retraction of a corrected move restores a departure under a hold": func(s scenario) expectation {
		index := s.holdAfterGateIn(Event{Type: "GTOT", OutsideParty: "Jansen"}, "GTOT")
		s.commit(carrier, s.newCorrection(index, Event{Type: "GTIN"}))
		return expectation{CodeOnHold, carrier, s.newRetraction(index)}
	},
	"request is accepted during an open offer": func(s scenario) expectation {
		s.commit(port, Operation{Kind: KindReceive})
		s.commit(carrier, newHandoff(insurer, Event{}))
		return expectation{CodeOfferOpen, carrier, Operation{Kind: KindAccept, Company: port}}
	},
	"second reversal": func(s scenario) expectation {
		index, _ := s.commit(carrier, newHandoff(port, Event{}))
		s.commit(port, newHandoff(customs, Event{}))
		s.reverseLatest(port, customs)
		return expectation{"", port, s.prepare(Operation{Kind: KindCorrect, Reference: index, Reverse: true})}
	},
	"retracted time bounds the next holder": func(s scenario) expectation {
		index, _ := s.commit(carrier, newMovement(s.newDatedEvent(1)))
		s.commit(carrier, s.newRetraction(index))
		s.commit(carrier, newHandoff(port, Event{}))
		return expectation{"", port, newMovement(s.newDatedEvent(5))}
	},
	"time that a former holder retracted bounds the holder": func(s scenario) expectation {
		index, _ := s.commit(carrier, newMovement(s.newDatedEvent(1)))
		s.commit(carrier, newHandoff(port, Event{}))
		s.commit(carrier, s.newRetraction(index))
		return expectation{"", port, newMovement(s.newDatedEvent(5))}
	},
	"corrected time bounds the holder after a reversal": func(s scenario) expectation {
		index, _ := s.commit(carrier, newHandoff(port, s.newDatedEvent(5)))
		s.commit(port, newHandoff(customs, s.newDatedEvent(4)))
		s.reverseLatest(port, customs)
		s.agreeOn(port, carrier, s.newCorrection(index, s.newDatedEvent(8)))
		return expectation{"", port, newMovement(s.newDatedEvent(7))}
	},
	"corrected time of a separate offer bounds the holder": func(s scenario) expectation {
		s.commit(carrier, newHandoff(insurer, Event{Type: "GTOT", Time: s.newDatedEvent(9).Time}))
		s.commit(insurer, Operation{Kind: KindAccept, Event: Event{Type: "GTIN", Time: s.newDatedEvent(8).Time}})
		s.agreeOn(carrier, insurer, s.newCorrection(0, Event{Type: "GTOT", Time: s.newDatedEvent(2).Time}))
		return expectation{"", insurer, newMovement(s.newDatedEvent(5))}
	},
	"repetition of a reversed handoff counts as a return": func(s scenario) expectation {
		s.commit(carrier, newHandoff(port, Event{}))
		s.reverseLatest(carrier, port)
		s.commit(carrier, newHandoff(port, Event{}))
		return expectation{"", port, newMovement(s.newDatedEvent(1))}
	},
	"late movement follows its transfer in one request": func(s scenario) expectation {
		s.commit(carrier, newHandoff(port, s.newDatedEvent(2)))
		late := newMovement(s.newDatedEvent(3))
		late.EarliestTime = late.Event.Time.UnixMilli
		return expectation{"", carrier, late}
	},
	"hold outlives the customs role": func(s scenario) expectation {
		index, _ := s.commit(customs, Operation{Kind: KindHold})
		s.Config.GetMember(customs).Roles, s.Config.GetMember(port).Roles = nil, []string{consortium.RoleCustoms}
		return expectation{"", port, Operation{Kind: KindRelease, Reference: index}}
	},
	"handoff renews no allowance": func(s scenario) expectation {
		index, _ := s.commit(port, Operation{Kind: KindRemark, Event: Event{Remark: "dent"}})
		for range ProposalAllowance {
			s.commit(port, s.newCorrection(index, Event{Remark: "scratch"}))
		}
		s.commit(carrier, newHandoff(port, Event{}))
		s.commit(port, newHandoff(customs, Event{}))
		s.commit(customs, newHandoff(carrier, Event{}))
		return expectation{"", port, s.newRetraction(index)}
	},
}

// holdAfterGateIn records departure and a later movement of eventType, whose index it returns, and places a hold.
func (s scenario) holdAfterGateIn(departure Event, eventType string) uint64 {
	departure.Time = s.newDatedEvent(2).Time
	s.commit(carrier, newMovement(departure))
	index, _ := s.commit(carrier, newMovement(Event{Type: eventType, Time: s.newDatedEvent(1).Time}))
	s.commit(customs, Operation{Kind: KindHold})
	return index
}

func TestFixesOfRuleVersion3(t *testing.T) {
	for name, prepare := range version3Fixes {
		t.Run(name, func(t *testing.T) {
			s := newScenarioWithVersion(t, consortium.RuleVersion3)
			expected := prepare(s)
			s.requireRejection(expected.code, expected.origin, expected.operation)
		})
	}
}

func TestDefaultRuleVersionLacksTheFixesOfTheDraft(t *testing.T) {
	for name, prepare := range version3Fixes {
		t.Run(name, func(t *testing.T) {
			s := newScenarioWithVersion(t, consortium.DefaultRuleVersion)
			expected := prepare(s)
			_, outcome := s.execute(expected.origin, expected.operation)
			knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected.code, outcome.Code) })
		})
	}
}

func TestMissedTransferIsRecordedAfterSuccessiveReversals(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion3)
	index, _ := s.commit(carrier, newHandoff(customs, s.newDatedEvent(7)))
	s.commit(customs, newHandoff(port, s.newDatedEvent(5)))
	reversal := Operation{Kind: KindCorrect, Reference: index, Reverse: true}
	s.requireRejection(CodeNotCorrectable, carrier, s.prepare(reversal))
	s.reverseLatest(customs, port)
	s.requireRejection(CodeNotCorrectable, carrier, reversal)
	s.requireRejection(CodeNotAuthorized, port, s.prepare(reversal))

	overtakenIndex, _ := s.commit(carrier, s.prepare(reversal))
	s.commit(customs, newHandoff(port, Event{}))
	s.reverseLatest(customs, port)
	s.requireRejection(CodeNotCorrectable, customs, Operation{Kind: KindConfirmCorrection, Reference: overtakenIndex})

	s.agreeOn(carrier, customs, s.prepare(reversal))
	s.commit(carrier, newHandoff(port, s.newDatedEvent(9)))
	s.commit(port, newHandoff(customs, s.newDatedEvent(7)))
	s.requireHolders(map[int]string{8: port, 6: customs, 0: customs})
}

// The row cannot show that a request which names an outside party is later than the holder's movement.
func TestOutsidePartyOfARequestOutlastsAnEarlierMovement(t *testing.T) {
	getOutsideParty := func(ruleVersion int) string {
		s := newScenarioWithVersion(t, ruleVersion)
		pickUp := Event{Type: "PICK", Time: s.newDatedEvent(1).Time, OutsideParty: "Jansen"}
		s.commit(insurer, Operation{Kind: KindReceive, Event: pickUp})
		s.commit(carrier, newHandoff(insurer, Event{Type: "DISC", Time: s.newDatedEvent(3).Time}))
		require.Equal(t, "Jansen", s.getOutsideParty())
		s.commit(insurer, newMovement(s.newDatedEvent(2)))
		require.Equal(t, insurer+"/Jansen", s.findCustody(0))
		return s.getOutsideParty()
	}
	require.Equal(t, "Jansen", getOutsideParty(consortium.RuleVersion3))
	actual := getOutsideParty(consortium.DefaultRuleVersion)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, "Jansen", actual) })
}

// Rule version 1 stored no event with an offer, so every later version must assume that it is a departure.
func TestDischargeOfferedUnderRuleVersion1IsAcceptedUnderAHold(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion1)
	s.commit(carrier, newHandoff(insurer, Event{Type: "DISC"}))
	s.Config.Version = consortium.LatestRuleVersion
	s.commit(customs, Operation{Kind: KindHold})
	_, outcome := s.execute(insurer, Operation{Kind: KindAccept, Event: Event{Type: "DISC"}})
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, outcome.Code) })
}
