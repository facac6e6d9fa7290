package custody

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newDatedEvent returns an event that happened dayCount days before the scenario's commit time.
func (s scenario) newDatedEvent(dayCount int) Event {
	return Event{Time: s.getTimeBefore(time.Duration(dayCount) * day)}
}

// requireHolders compares the holder at each age in days, where "" is none, with expected.
func (s scenario) requireHolders(expected map[int]string) {
	s.t.Helper()
	actual := map[int]string{}
	for dayCount := range expected {
		found, _ := s.readProjection().FindCustody(s.newDatedEvent(dayCount).Time.UnixMilli)
		actual[dayCount] = found.Holder
	}
	require.Equal(s.t, expected, actual)
}

func (s scenario) annul() (index uint64) {
	for _, company := range []string{port, customs, insurer} {
		index, _ = s.commit(company, Operation{Kind: KindAnnul})
	}
	return index
}

func (s scenario) reverseLatest(giver, receiver string) uint64 {
	return s.agreeOn(giver, receiver, s.prepare(Operation{Kind: KindCorrect, Reverse: true}))
}

func TestCorrectedTimeStopsAtANeighbourThatWasCorrectedToo(t *testing.T) {
	s := newScenario(t)
	firstIndex, _ := s.commit(carrier, newHandoff(port, s.newDatedEvent(20)))
	secondIndex, _ := s.commit(port, newHandoff(customs, s.newDatedEvent(15)))
	s.agreeOn(port, customs, s.newCorrection(secondIndex, Event{Seals: []string{"2"}}))
	s.agreeOn(carrier, port, s.newCorrection(firstIndex, s.newDatedEvent(10)))
	s.requireHolders(map[int]string{15: customs, 12: customs})

	s.agreeOn(port, customs, s.newCorrection(secondIndex, s.newDatedEvent(13)))
	s.requireHolders(map[int]string{13: customs})
	s.agreeOn(port, customs, s.newCorrection(secondIndex, s.newDatedEvent(5)))
	s.requireHolders(map[int]string{11: "", 10: port, 6: port, 5: customs})
	s.agreeOn(port, customs, s.newCorrection(secondIndex, s.newDatedEvent(12)))
	s.requireHolders(map[int]string{11: "", 10: customs})
}

func TestCorrectedTimeOfASeparateOfferShiftsNoLaterTransfer(t *testing.T) {
	s := newScenario(t)
	s.commit(carrier, newHandoff(insurer, Event{Type: "GTOT", Time: s.newDatedEvent(20).Time}))
	index, _ := s.commit(insurer, Operation{Kind: KindAccept, Event: Event{Type: "GTIN"}})
	s.commit(insurer, newHandoff(port, s.newDatedEvent(15)))
	s.agreeOn(carrier, insurer, s.newCorrection(index, Event{Type: "GTOT", Time: s.newDatedEvent(10).Time}))
	s.requireHolders(map[int]string{15: port})
}

func TestFormerHolderShiftsNoTransferOfOthersByCorrectingItsMovement(t *testing.T) {
	s := newScenario(t)
	firstIndex, _ := s.commit(carrier, newMovement(s.newDatedEvent(20)))
	s.commit(carrier, newHandoff(port, s.newDatedEvent(18)))
	s.commit(port, newHandoff(customs, Event{}))
	s.commit(customs, newMovement(s.newDatedEvent(15)))
	s.commit(customs, newHandoff(carrier, Event{}))
	secondIndex, _ := s.commit(carrier, newMovement(s.newDatedEvent(10)))
	s.commit(carrier, newHandoff(port, s.newDatedEvent(5)))
	s.commit(carrier, s.newCorrection(firstIndex, s.newDatedEvent(1)))
	s.requireHolders(map[int]string{18: port, 15: customs, 10: carrier, 5: port})
	s.commit(carrier, s.newCorrection(secondIndex, s.newDatedEvent(25)))
	s.requireHolders(map[int]string{18: port, 16: port, 5: port})
}

func TestAnnulledClaimHidesNoTrueCustody(t *testing.T) {
	s := newScenario(t)
	s.commit(carrier, s.newCorrection(1, s.newDatedEvent(25)))
	handoffIndex, _ := s.commit(carrier, newHandoff(customs, s.newDatedEvent(5)))
	movementIndex, _ := s.commit(customs, newMovement(s.newDatedEvent(4)))
	annulmentIndex := s.annul()
	s.commit(port, Operation{Kind: KindRegister, Event: s.newDatedEvent(20)})
	s.commit(port, newHandoff(customs, s.newDatedEvent(15)))
	s.commit(customs, newHandoff(port, s.newDatedEvent(10)))
	s.requireHolders(map[int]string{22: "", 20: port, 12: customs, 4: port})
	for _, index := range []uint64{1, handoffIndex, movementIndex} {
		s.requireState(index, StateAnnulled, annulmentIndex)
		require.False(t, s.readProjection().FindRecord(index).IsEffective)
	}
}

func TestReversalWithdrawsTheMovementsOfItsCustodyAndRestoresThePreviousHolder(t *testing.T) {
	s := newScenario(t)
	s.commit(carrier, newHandoff(port, s.newDatedEvent(20)))
	s.commit(port, newHandoff(customs, s.newDatedEvent(15)))
	movementIndex, _ := s.commit(customs, newMovement(s.newDatedEvent(10)))
	s.requireState(movementIndex, StateReversed, s.reverseLatest(port, customs))
	require.False(t, s.readProjection().FindRecord(movementIndex).IsEffective)

	container := s.getContainer()
	previousHolder, err := s.newHistoryReader().FindPreviousHolder(&container)
	require.NoError(t, err)
	require.Equal(t, carrier, previousHolder)
}

func TestAnnulmentOfARemovedCompanysContainerKeepsItsEarlierCustody(t *testing.T) {
	s := newScenario(t)
	handoffIndex, _ := s.commit(carrier, newHandoff(port, s.newDatedEvent(20)))
	s.commit(port, newHandoff(carrier, s.newDatedEvent(10)))
	s.removeMember(carrier)
	s.annul()
	s.commit(customs, Operation{Kind: KindRegister, Event: s.newDatedEvent(12)})
	s.requireHolders(map[int]string{15: port, 12: customs, 5: customs})
	s.requireState(handoffIndex, "", 0)
}

func TestGiversLateGateOutDoesNotReplaceTheReceiversGateIn(t *testing.T) {
	s := newScenario(t)
	s.commit(insurer, Operation{Kind: KindReceive, Event: Event{Type: "GTIN", Time: s.newDatedEvent(2).Time}})
	s.commit(carrier, newHandoff(insurer, Event{Type: "GTOT", Time: s.newDatedEvent(4).Time, OutsideParty: "Jansen"}))
	require.Equal(t, insurer+"/Jansen", s.findCustody(3*day))
	require.Equal(t, insurer+"/", s.findCustody(day))
	require.Empty(t, s.getOutsideParty())
	s.commit(insurer, newMovement(Event{Time: s.newDatedEvent(3).Time, OutsideParty: "Depot"}))
	require.Empty(t, s.getOutsideParty())
}

func TestProposalsThatCannotBeConfirmedExpire(t *testing.T) {
	s := newScenario(t)
	s.commit(carrier, newHandoff(port, Event{}))
	reversalIndex, _ := s.commit(port, Operation{Kind: KindCorrect, Reverse: true})
	standingIndex, _ := s.commit(port, s.newCorrection(0, Event{Remark: "x"}))
	transferIndex, _ := s.commit(port, newHandoff(customs, Event{}))
	correctionIndex, _ := s.commit(port, s.newCorrection(0, Event{Remark: "y"}))
	s.requireState(correctionIndex, StateExpired, s.reverseLatest(port, customs))
	s.requireState(reversalIndex, StateExpired, transferIndex)
	s.requireState(standingIndex, StateOpen, 0)

	page, err := ListCorrections(s.GetScanFunc(Name), port, s.getClock(), "", 0)
	require.NoError(t, err)
	require.Len(t, page.Items, 3)
	for _, correction := range page.Items {
		require.Equal(t, correction.Index == standingIndex,
			correction.CanBeConfirmed(s.GetReader(Name), new(s.getContainer())))
	}
}

func TestOfferThatHadRunOutNamesNoLaterEntry(t *testing.T) {
	s := newScenario(t)
	firstIndex, _ := s.commit(carrier, newHandoff(insurer, Event{}))
	s.Time += 2 * DefaultOfferLifetime.Milliseconds()
	s.commit(carrier, newHandoff(insurer, Event{}))
	s.requireState(firstIndex, StateExpired, 0)
}
