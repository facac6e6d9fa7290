package custody

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestTimeCorrectedToAfterTheOriginalCommitTakesEffect(t *testing.T) {
	s := newScenario(t)
	transferIndex, _ := s.commit(carrier, newHandoff(port, s.newDatedEvent(0)))
	s.Time += 10 * day.Milliseconds()
	s.agreeOn(carrier, port, s.newCorrection(transferIndex, s.newDatedEvent(8)))
	require.Equal(t, carrier+"/", s.findCustody(9*day))
	require.Equal(t, port+"/", s.findCustody(8*day))

	gateInIndex, _ := s.commit(port, newMovement(s.newDatedEvent(0)))
	s.Time += 10 * day.Milliseconds()
	s.commit(port, s.newCorrection(gateInIndex, s.newDatedEvent(2)))
	s.commit(port, newMovement(Event{Time: s.getTimeBefore(5 * day), OutsideParty: "Trucker"}))
	require.Empty(t, s.getOutsideParty())
	require.Equal(t, port+"/Trucker", s.findCustody(3*day))
}

func TestCorrectedTimeShiftsNoTransferThatAMovementDates(t *testing.T) {
	s := newScenario(t)
	registrationIndex := s.getContainer().HolderIndex
	s.commit(carrier, s.newCorrection(registrationIndex, s.newDatedEvent(20)))
	firstIndex, _ := s.commit(carrier, newHandoff(port, s.newDatedEvent(16)))
	s.commit(port, newHandoff(customs, Event{}))
	s.commit(customs, newMovement(s.newDatedEvent(12)))
	s.agreeOn(carrier, port, s.newCorrection(firstIndex, s.newDatedEvent(2)))
	s.requireHolders(map[int]string{13: carrier, 12: customs, 4: customs})

	// The corrected time does not limit a transfer that is reported after it either.
	lastIndex, _ := s.commit(customs, newHandoff(carrier, s.newDatedEvent(8)))
	s.requireHolders(map[int]string{9: customs, 8: carrier})
	s.agreeOn(carrier, port, s.newCorrection(firstIndex, s.newDatedEvent(16)))
	s.agreeOn(customs, carrier, s.newCorrection(lastIndex, s.newDatedEvent(14)))
	s.requireHolders(map[int]string{16: port, 13: port, 12: carrier})
}

func TestCorrectedRegistrationShiftsNoUndatedTransfer(t *testing.T) {
	s := newScenario(t)
	registrationIndex := s.getContainer().HolderIndex
	s.commit(carrier, s.newCorrection(registrationIndex, s.newDatedEvent(10)))
	s.commit(carrier, newHandoff(port, Event{}))
	s.commit(port, newMovement(s.newDatedEvent(8)))
	s.commit(port, newHandoff(customs, Event{}))
	s.commit(customs, newMovement(s.newDatedEvent(6)))
	s.commit(carrier, s.newCorrection(registrationIndex, s.newDatedEvent(1)))
	s.requireHolders(map[int]string{9: "", 7: port, 5: customs})
}

func TestHolderQueryOfPartOfTheHistoryAgreesWithTheWhole(t *testing.T) {
	forEachRandomHistory(t, func(s scenario, seed uint64, entries []HistoryEntry) {
		whole := Project(entries, s.getClock())
		for age := time.Duration(0); age < 4*time.Hour; age += 5 * time.Minute {
			expected := formatCustody(whole.FindCustody(s.getTimeBefore(age).UnixMilli))
			require.Equal(t, expected, s.findCustody(age), "seed %d, age %s", seed, age)
		}
	})
}

func TestLateMovementCommitsInACustodyThatACorrectionExtends(t *testing.T) {
	s := newScenario(t)
	transferIndex, _ := s.commit(carrier, newHandoff(port, s.newDatedEvent(0)))
	s.Time += 10 * day.Milliseconds()
	s.agreeOn(carrier, port, s.newCorrection(transferIndex, s.newDatedEvent(8)))
	require.Equal(t, carrier+"/", s.findCustody(9*day))
	_, outcome := s.execute(carrier, s.newLateMovement(transferIndex, s.newDatedEvent(9)))
	knownbug.ExpectFailureIf(t, s.isBeforeVersion5(), func(t require.TestingT) {
		require.Empty(t, outcome.Code, outcome.Reason)
	})
}
