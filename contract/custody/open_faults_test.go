package custody

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// These faults are outcomes of rule version 4, so only rule version 5 ends them.

func (s scenario) isBeforeVersion5() bool { return !s.Config.HasRuleVersion(consortium.RuleVersion5) }

func TestCancellationsCountAgainstTheAllowanceOfANonHolder(t *testing.T) {
	s := newScenarioFromVersion4(t)
	for range ProposalAllowance {
		s.execute(insurer, Operation{Kind: KindReceive})
		s.execute(insurer, Operation{Kind: KindCancel})
	}
	addedCount := len(s.readProjection().Records) - 1
	knownbug.ExpectFailureIf(t, s.isBeforeVersion5(), func(t require.TestingT) {
		require.LessOrEqual(t, addedCount, ProposalAllowance)
	})
}

func TestClosingEntriesCountAgainstTheAllowanceOfANonHolder(t *testing.T) {
	s := newScenarioFromVersion4(t)
	s.commit(carrier, newHandoff(port, Event{}))
	for range ProposalAllowance {
		index, _ := s.execute(carrier, Operation{Kind: KindCorrect, Event: Event{Remark: "dent"}})
		s.execute(carrier, Operation{Kind: KindDeclineCorrection, Reference: index})
	}
	addedCount := len(s.readProjection().Records) - 2
	knownbug.ExpectFailureIf(t, s.isBeforeVersion5(), func(t require.TestingT) {
		require.Equal(t, ProposalAllowance, addedCount)
	})
}

func TestCustomsPlacesAndReleasesAsManyHoldsAsItsAllowance(t *testing.T) {
	s := newScenarioFromVersion4(t)
	for range ProposalAllowance {
		s.commit(customs, Operation{Kind: KindHold})
		s.commit(customs, Operation{Kind: KindRelease})
	}
	_, outcome := s.execute(customs, Operation{Kind: KindHold})
	require.Equal(t, CodeTooManyEntries, outcome.Code)
}

func TestRequestAndHoldCanBeClosedBeyondTheAllowance(t *testing.T) {
	s := newScenarioFromVersion4(t)
	s.commit(customs, Operation{Kind: KindHold})
	for range ProposalAllowance - 1 {
		s.commit(customs, Operation{Kind: KindReceive, Event: Event{Type: "GTIN"}})
	}
	s.commit(customs, Operation{Kind: KindCancel})
	s.commit(customs, Operation{Kind: KindRelease})
}

// reportLogRun executes operations at chosen indexes of the chain.
type reportLogRun struct {
	scenario
	state bufferedState
	index uint64
}

func (r *reportLogRun) apply(origin, number string, operation Operation) (code string) {
	operation.Container = number
	payload, err := operation.Encode()
	require.NoError(r.t, err)
	r.index++
	changes := bufferedState{r.state, map[string][]byte{}}
	ctx := &contract.Context{Origin: origin, Index: r.index, Time: r.Time, Config: r.Config, State: changes}
	if code = (Contract{}).Apply(ctx, payload).Code; code == "" {
		maps.Copy(r.state.values, changes.values)
	}
	return code
}

// replacePage lets another container's transfers replace the page of the last entry, an hour later.
func (r *reportLogRun) replacePage() {
	r.index += reportPageCount*reportPageLength - 2
	r.Time += time.Hour.Milliseconds()
	require.Empty(r.t, r.apply(carrier, "OTHER", Operation{Kind: KindRegister, AsMarked: true}))
	require.Empty(r.t, r.apply(carrier, "OTHER", newHandoff(port, Event{Time: r.getTimeBefore(0)})))
	r.index += reportPageLength
	require.Empty(r.t, r.apply(port, "OTHER", newHandoff(customs, Event{Time: r.getTimeBefore(0)})))
}

func TestLostReportRejectsOnlyItsPossibleCopies(t *testing.T) {
	newRun := func() (*reportLogRun, Event) {
		s := newScenarioWithVersion(t, consortium.RuleVersion5)
		r := &reportLogRun{s, bufferedState{s.GetReader(Name), map[string][]byte{}}, reportPageLength}
		event := Event{Time: r.getTimeBefore(0)}
		require.Empty(t, r.apply(carrier, number, newHandoff(port, event)))
		r.replacePage()
		return r, event
	}
	newCheckedHandoff := func(r *reportLogRun, receiver string, event Event) Operation {
		handoff := newHandoff(receiver, event)
		handoff.HolderIndex = r.index
		return handoff
	}

	// The rest of the round is reported late, which moves the container's reports out of the log.
	r, event := newRun()
	require.Empty(t, r.apply(port, number, newCheckedHandoff(r, customs, event)))
	require.Empty(t, r.apply(customs, number, newCheckedHandoff(r, carrier, event)))
	require.Equal(t, CodeStaleEvent, r.apply(carrier, number, newHandoff(port, event)))

	// Two new transfers share a second, and the later one is pending for a minute.
	r, _ = newRun()
	event = Event{Time: r.getTimeBefore(0)}
	require.Empty(t, r.apply(port, number, newHandoff(customs, event)))
	r.Time += time.Minute.Milliseconds()
	require.Empty(t, r.apply(customs, number, newHandoff(carrier, event)))
}

func TestCopyThatStaysPendingBeyondTheReportLogMovesNothing(t *testing.T) {
	s := newScenarioFromVersion4(t)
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
	knownbug.ExpectFailureIf(t, s.isBeforeVersion5(), func(t require.TestingT) {
		require.Equal(t, CodeStaleEvent, code)
	})
}

func TestHandoffThatAnAnnulmentAndAReturnOvertakeIsCheckedAgainstTheNewCustody(t *testing.T) {
	s := newScenarioFromVersion4(t)
	s.commit(carrier, newHandoff(port, s.newDatedEvent(9)))
	handoff := s.addStaleBound(port, newHandoff(carrier, s.newDatedEvent(5)))
	for _, company := range []string{carrier, customs, insurer} {
		s.commit(company, Operation{Kind: KindAnnul})
	}
	registrationIndex, _ := s.commit(customs, Operation{Kind: KindRegister, Event: s.newDatedEvent(4)})
	s.commit(customs, newHandoff(port, s.newDatedEvent(2)))
	s.commit(customs, s.newCorrection(registrationIndex, Event{Time: s.getTimeBefore(4*day + time.Hour)}))
	_, outcome := s.execute(port, handoff)
	knownbug.ExpectFailureIf(t, s.isBeforeVersion5(), func(t require.TestingT) {
		require.Equal(t, CodeStaleEvent, outcome.Code)
	})
}
