package custody

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// drawReportOperation returns an operation without details, whose outcome is the same under rule versions 3 and 4.
// A quarter of them repeat an event of earlier.
func (s scenario) drawReportOperation(random *rand.Rand, earlier []Event) (origin string, _ Operation) {
	container, company := s.getContainer(), s.Config.Members[random.IntN(4)].Name
	offsetMillis := []int64{0, 0, 0, 0, 0, -1, -1000, 1000, -300_000, -700_000}[random.IntN(10)]
	event := Event{Type: []string{"", "DISC", "GTIN"}[random.IntN(3)], Time: EventTime{UnixMilli: s.Time + offsetMillis}}
	if random.IntN(4) == 0 {
		event = earlier[len(earlier)-1-random.IntN(min(len(earlier), 12))]
	}
	switch choice := random.IntN(24); {
	case container.Offer.Index != 0:
		return container.Offer.Receiver, Operation{Kind: KindAccept, Event: event}
	case choice == 0:
		return container.Holder, newMovement(event)
	case choice == 1:
		return container.Holder, newHandoff(company, Event{})
	case choice == 2:
		return container.Holder, Operation{Kind: KindCorrect, Event: event}
	case choice == 3:
		return container.Holder, Operation{Kind: KindCorrect, Reverse: true}
	case choice == 4:
		return company, Operation{Kind: KindReceive, Event: event}
	}
	return container.Holder, newHandoff(company, event)
}

func isRepetition(outcome contract.Outcome) bool {
	return strings.Contains(outcome.Reason, "has recorded the transfer")
}

func TestReportLogGivesTheOutcomesOfRuleVersion3(t *testing.T) {
	if scenarioRuleVersion < consortium.RuleVersion4 {
		t.Skip("earlier rule versions have no report log")
	}
	expected, actual := newScenarioWithVersion(t, consortium.RuleVersion3), newScenario(t)
	random, events := rand.New(rand.NewPCG(1, 2)), []Event{{Type: "DISC"}}
	repetitionCount, loggedCount := 0, 0
	for step := range 60_000 {
		execute := func(origin string, operation Operation) (uint64, contract.Outcome) {
			index, outcome := actual.execute(origin, operation)
			if isRepetition(outcome) && operation.Event.Time.UnixMilli < actual.Time-liveReportSpan.Milliseconds() {
				// Rule version 3 may have deleted that report. Another rejection keeps the indexes equal.
				expected.requireRejection(CodeAlreadyRegistered, origin, Operation{Kind: KindRegister})
				return index, outcome
			}
			_, expectedOutcome := expected.execute(origin, operation)
			require.Equal(t, expectedOutcome, outcome, "step %d", step)
			return index, outcome
		}
		if random.IntN(1+step/1000%30) == 0 {
			actual.Time += []int64{1000, 1000, 1000, 60_000, 500_000}[random.IntN(5)]
			expected.Time = actual.Time
		}
		isLogged := actual.getContainer().flags.has(flagLoggedReport)
		origin, operation := actual.drawReportOperation(random, events)
		index, outcome := execute(origin, operation)
		if operation.Kind == KindCorrect && outcome.IsCommitted() {
			execute(actual.getContainer().PreviousHolder, Operation{Kind: KindConfirmCorrection, Reference: index})
		}
		if outcome.IsCommitted() && !operation.Event.Time.IsZero() {
			events = append(events, operation.Event)
		}
		if isLogged {
			loggedCount++
		}
		if isLogged && isRepetition(outcome) {
			repetitionCount++
		}
	}
	require.Greater(t, loggedCount, 10_000)
	require.Greater(t, repetitionCount, 400)
}

func TestReportLogReusesItsPagesAndWritesNoRowForAContainer(t *testing.T) {
	s := newScenarioFromVersion4(t)
	state := bufferedState{s.GetReader(Name), map[string][]byte{}}
	handOff := func(index uint64, giver, receiver string) string {
		operation := newHandoff(receiver, Event{Time: EventTime{UnixMilli: s.Time}})
		operation.Container = number
		payload, err := operation.Encode()
		require.NoError(t, err)
		ctx := &contract.Context{Origin: giver, Index: index, Time: s.Time, Config: s.Config, State: state}
		return Contract{}.Apply(ctx, payload).Code
	}
	const logLength = reportPageCount * reportPageLength
	for start := uint64(logLength); start <= 5*logLength; start += logLength {
		s.Time += 1000
		require.Empty(t, handOff(start, carrier, port))
		require.Empty(t, handOff(start+reportPageLength, port, customs))
		require.Empty(t, handOff(start+logLength-2, customs, carrier))
		require.Equal(t, CodeStaleEvent, handOff(start+logLength-1, carrier, port))
	}
	// The first page of the last round is replaced, and its successor's link ends there.
	require.Empty(t, handOff(6*logLength, carrier, customs))
	require.Empty(t, handOff(6*logLength+2*reportPageLength, customs, port))
	require.Equal(t, CodeStaleEvent, handOff(6*logLength+2*reportPageLength+1, port, customs))
	require.Empty(t, handOff(6*logLength+2*reportPageLength+2, port, carrier))

	rowCounts := map[string]int{}
	for key, value := range state.values {
		if value != nil {
			rowCounts[key[:1]]++
		}
	}
	require.Equal(t, 4, rowCounts[reportLogPrefix])
	require.Zero(t, rowCounts[liveReportsPrefix])
}
