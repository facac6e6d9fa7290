package custody

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
)

func TestSubjectProjectionShowsWhetherACorrectedMovementWasWithdrawn(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion3)
	transferIndex, _ := s.commit(carrier, newHandoff(port, Event{}))
	movementIndex, _ := s.commit(port, newMovement(Event{Type: "GTOT"}))
	requireState := func(expected State, sender string, subjectIndex uint64) {
		t.Helper()
		lastIndex, _ := s.commit(sender, s.newCorrection(subjectIndex, Event{Remark: "dent"}))
		projection, err := s.newHistoryReader().ReadSubjectProjection(number, lastIndex, subjectIndex)
		require.NoError(t, err)
		require.Equal(t, expected, projection.FindRecord(subjectIndex).State)
	}
	s.commit(port, newHandoff(customs, Event{}))
	s.reverseLatest(port, customs)
	requireState(StateCorrected, port, movementIndex)
	s.agreeOn(carrier, port, s.prepare(Operation{Kind: KindCorrect, Reference: transferIndex, Reverse: true}))
	requireState(StateReversed, port, movementIndex)

	movementIndex, _ = s.commit(carrier, newMovement(Event{Type: "GTOT"}))
	for _, company := range []string{port, customs, insurer} {
		s.commit(company, Operation{Kind: KindAnnul})
	}
	s.commit(port, Operation{Kind: KindRegister})
	requireState(StateAnnulled, carrier, movementIndex)
}
