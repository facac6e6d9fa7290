package custody

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestRejectionAfterARecoveryNamesAValidPosition(t *testing.T) {
	s := newScenario(t)
	index, _ := s.commit(customs, Operation{Kind: KindHold})
	s.Config.Recoveries = []consortium.Recovery{{Epoch: 1, Index: index}}
	require.Contains(t, s.requireRejection(CodeOnHold, carrier, newHandoff(port, Event{})), "the hold shared.2:")
}

func TestHoldBlocksEveryDepartureAndNoArrival(t *testing.T) {
	s := newScenario(t)
	s.commit(port, Operation{Kind: KindAgree, Company: carrier, ReceiverReports: true})
	s.commit(customs, Operation{Kind: KindHold})
	s.commit(carrier, newHandoff(port, Event{Type: "DISC"}))
	require.Len(t, s.listContainers(Filter{Holder: port, IsOnHold: true}, "", 0).Items, 1)
	movementIndex, _ := s.commit(port, newMovement(Event{Type: "INSP"}))
	for _, event := range []Event{
		{Type: "GTOT", OutsideParty: "Jansen"}, {Type: "GTOT"}, {Type: "LOAD"}, {Type: "PICK"},
		{OutsideParty: "Jansen"}, {Type: "GTIN", OutsideParty: "Jansen"},
	} {
		require.True(t, IsBlockedByHold(HoldDeparture, false, &event))
		s.requireRejection(CodeOnHold, port, newMovement(event))
		s.requireRejection(CodeOnHold, port, newHandoff(carrier, event))
		s.requireRejection(CodeOnHold, port, s.newCorrection(movementIndex, event))
		s.requireRejection(CodeOnHold, carrier, Operation{Kind: KindReceive, Event: event})
		proposalIndex, _ := s.commit(port, s.newCorrection(0, event))
		s.requireRejection(CodeOnHold, carrier, Operation{Kind: KindConfirmCorrection, Reference: proposalIndex})
		s.commit(port, newHandoff(insurer, Event{Type: "GTIN"}))
		s.requireRejection(CodeOnHold, insurer, Operation{Kind: KindAccept, Event: event})
		s.commit(port, Operation{Kind: KindCancel})

		movement := Operation{Kind: KindMovement, Container: number, Event: event}
		sealed, err := movement.AppendSealed(nil, Sender{}, &GroupKey{}, KeyReference{KeyIndex: 1})
		require.NoError(t, err)
		_, outcome := s.Execute(port, Name, sealed)
		require.Equal(t, CodeOnHold, outcome.Code)
	}
	s.requireRejection(CodeOnHold, port, newHandoff(carrier, Event{}))
}

func TestHoldBlocksTheAcceptanceOfAnEarlierDeparture(t *testing.T) {
	s := newScenario(t)
	s.commit(carrier, newHandoff(insurer, Event{Type: "GTOT"}))
	s.commit(customs, Operation{Kind: KindHold})
	s.requireRejection(CodeOnHold, insurer, Operation{Kind: KindAccept, Event: Event{Type: "GTIN"}})
}

func TestHoldBlocksTheRestorationOfAnEarlierDeparture(t *testing.T) {
	s := newScenario(t)
	outIndex, _ := s.commit(carrier, newMovement(Event{Time: s.getTimeBefore(2 * day), OutsideParty: "Jansen"}))
	inIndex, _ := s.commit(carrier, newMovement(Event{Type: "GTIN", Time: s.getTimeBefore(day)}))
	s.commit(customs, Operation{Kind: KindHold})
	s.requireRejection(CodeOnHold, carrier, s.newRetraction(inIndex))
	s.requireRejection(CodeOnHold, carrier, s.newCorrection(inIndex, Event{Time: s.getTimeBefore(3 * day)}))
	s.requireRejection(CodeOnHold, carrier, s.newCorrection(outIndex, Event{Time: s.getTimeBefore(0)}))
	s.commit(carrier, s.newCorrection(inIndex, Event{Seals: []string{"7"}}))
	s.commit(carrier, s.newRetraction(outIndex))
}

func TestHoldOfScopeAllBlocksArrivalsUntilItIsReleased(t *testing.T) {
	s := newScenario(t)
	firstIndex, _ := s.commit(customs, Operation{Kind: KindHold})
	secondIndex, _ := s.commit(customs, Operation{Kind: KindHold, HoldScope: HoldAll})
	s.requireRejection(CodeOnHold, carrier, newHandoff(port, Event{Type: "DISC"}))
	s.requireRejection(CodeOnHold, carrier, newMovement(Event{Type: "INSP"}))
	releaseIndex, _ := s.commit(customs, Operation{Kind: KindRelease, Reference: secondIndex})
	s.commit(carrier, newHandoff(port, Event{Type: "DISC"}))
	s.requireState(firstIndex, StateOpen, 0)
	s.requireState(secondIndex, StateReleased, releaseIndex)
}

// countingState counts the bytes that a transaction reads and writes, and discards the writes.
type countingState struct {
	contract.Reader
	byteCount int
}

func (c *countingState) Get(key []byte) ([]byte, bool) {
	value, found := c.Reader.Get(key)
	c.byteCount += len(value)
	return value, found
}
func (c *countingState) Put(_, value []byte) { c.byteCount += len(value) }
func (c *countingState) Delete([]byte)       {}

func TestCostOfARemarkDoesNotDependOnWhatOthersAttached(t *testing.T) {
	s := newScenario(t)
	payload, err := Operation{Kind: KindRemark, Container: number, Event: Event{Remark: "x"}}.Encode()
	require.NoError(t, err)
	countBytes := func() int {
		state := &countingState{Reader: s.GetReader(Name)}
		ctx := &contract.Context{Origin: port, Index: 100, Time: s.Time, Config: s.Config, State: state}
		require.True(t, Contract{}.Apply(ctx, payload).IsCommitted())
		return state.byteCount
	}
	expected := countBytes()
	s.commit(insurer, Operation{Kind: KindReceive})
	s.commit(port, Operation{Kind: KindRevoke, Company: carrier})
	s.commit(carrier, newHandoff(port, Event{}))
	for range MaxHoldCount {
		s.commit(customs, Operation{Kind: KindHold, Event: Event{Remark: strings.Repeat("x", MaxRemarkBytes)}})
	}
	require.Equal(t, expected, countBytes())
}

func TestHoldCoversAConfirmationThatWasPreparedBeforeTheUpgrade(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion2)
	s.commit(port, Operation{Kind: KindReceive, Event: Event{Type: "GTIN", Time: s.getTimeBefore(2 * day)}})
	gateOut := Event{Type: "GTOT", Time: s.getTimeBefore(3 * day)}
	s.commit(carrier, Operation{Kind: KindAccept, Company: port, Event: gateOut})
	proposalIndex, _ := s.commit(port, s.newCorrection(0, Event{Time: s.getTimeBefore(day)}))
	// Rule version 2 admits no further field in a confirmation.
	prepared := Operation{Kind: KindConfirmCorrection, Reference: proposalIndex}
	s.Config.Version = max(scenarioRuleVersion, consortium.RuleVersion3)
	s.commit(customs, Operation{Kind: KindHold})
	_, outcome := s.execute(carrier, prepared)
	if s.Config.Version == consortium.RuleVersion3 {
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, CodeOnHold, outcome.Code) })
		return
	}
	require.Equal(t, CodeOnHold, outcome.Code)

	laterIndex, _ := s.commit(port, s.newCorrection(0, Event{Time: s.getTimeBefore(2*day + time.Hour)}))
	s.requireRejection(CodeOnHold, carrier, prepared)
	s.commit(carrier, Operation{Kind: KindConfirmCorrection, Reference: laterIndex})
	prepared.IsDepartureChecked = true
	s.commit(carrier, prepared)
}
