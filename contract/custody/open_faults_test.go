package custody

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// These faults are outcomes of rule version 4, so only a new rule version can end them.

func TestCancellationsCountAgainstTheAllowanceOfANonHolder(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion4)
	for range ProposalAllowance {
		s.execute(insurer, Operation{Kind: KindReceive})
		s.execute(insurer, Operation{Kind: KindCancel})
	}
	addedCount := len(s.readProjection().Records) - 1
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, addedCount, ProposalAllowance) })
}

func TestCopyThatStaysPendingBeyondTheReportLogMovesNothing(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion4)
	state, event := bufferedState{s.GetReader(Name), map[string][]byte{}}, Event{Time: s.getTimeBefore(0)}
	apply := func(index uint64, origin, number string, operation Operation) string {
		operation.Container = number
		payload, err := operation.Encode()
		require.NoError(t, err)
		ctx := &contract.Context{Origin: origin, Index: index, Time: s.Time, Config: s.Config, State: state}
		return Contract{}.Apply(ctx, payload).Code
	}
	const firstIndex, logLength, otherNumber = reportPageLength, reportPageCount * reportPageLength, "OTHER"
	require.Empty(t, apply(firstIndex, carrier, number, newHandoff(port, event)))
	require.Empty(t, apply(firstIndex+1, port, number, newHandoff(customs, event)))
	require.Empty(t, apply(firstIndex+2, customs, number, newHandoff(carrier, event)))
	require.Equal(t, CodeStaleEvent, apply(firstIndex+3, carrier, number, newHandoff(port, event)))

	// The transfers of another container replace the page of that round.
	require.Empty(t, apply(firstIndex+4, carrier, otherNumber, Operation{Kind: KindRegister, AsMarked: true}))
	require.Empty(t, apply(firstIndex+logLength, carrier, otherNumber, newHandoff(port, event)))
	require.Empty(t, apply(firstIndex+logLength+reportPageLength, port, otherNumber, newHandoff(customs, event)))
	code := apply(firstIndex+logLength+reportPageLength+1, carrier, number, newHandoff(port, event))
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, CodeStaleEvent, code) })
}

func TestHandoffThatAnAnnulmentAndAReturnOvertakeIsCheckedAgainstTheNewCustody(t *testing.T) {
	s := newScenarioWithVersion(t, consortium.RuleVersion4)
	s.commit(carrier, newHandoff(port, s.newDatedEvent(9)))
	handoff := s.addStaleBound(port, newHandoff(carrier, s.newDatedEvent(5)))
	for _, company := range []string{carrier, customs, insurer} {
		s.commit(company, Operation{Kind: KindAnnul})
	}
	registrationIndex, _ := s.commit(customs, Operation{Kind: KindRegister, Event: s.newDatedEvent(4)})
	s.commit(customs, newHandoff(port, s.newDatedEvent(2)))
	s.commit(customs, s.newCorrection(registrationIndex, Event{Time: s.getTimeBefore(4*day + time.Hour)}))
	_, outcome := s.execute(port, handoff)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, CodeStaleEvent, outcome.Code) })
}
