package custody

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
)

// lookaheadContract passes each payload through AddPayload, unless skipsLookahead is set.
type lookaheadContract struct {
	BatchContract
	skipsLookahead bool
	// pageReadCount counts the reads of the report log's completed pages.
	pageReadCount int
}

type pageReadCounter struct {
	contract.State
	count *int
}

func (c pageReadCounter) Get(key []byte) ([]byte, bool) {
	if len(key) > 1 && string(key[:1]) == reportLogPrefix {
		*c.count++
	}
	return c.State.Get(key)
}

func (c *lookaheadContract) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	if c.StartBatch(ctx.Config); !c.skipsLookahead {
		c.AddPayload(ctx.Origin, payload, func([]byte) {})
	}
	counted := *ctx
	counted.State = pageReadCounter{ctx.State, &c.pageReadCount}
	return c.BatchContract.Apply(&counted, payload)
}

func newLookaheadScenario(t *testing.T, batch *lookaheadContract) scenario {
	s := scenario{contracttest.NewWithVersion(t, scenarioRuleVersion, batch), t}
	s.commit(carrier, Operation{Kind: KindRegister})
	return s
}

func TestReportFiltersChangeNoOutcome(t *testing.T) {
	if scenarioRuleVersion < consortium.RuleVersion4 {
		t.Skip("earlier rule versions have no report log")
	}
	unfiltered, filtered := &lookaheadContract{skipsLookahead: true}, &lookaheadContract{}
	expected, actual := newLookaheadScenario(t, unfiltered), newLookaheadScenario(t, filtered)
	random, events := rand.New(rand.NewPCG(3, 4)), []Event{{Type: "DISC"}}
	execute := func(origin string, operation Operation) (uint64, contract.Outcome) {
		filtered.skipsLookahead = random.IntN(50) == 0
		_, expectedOutcome := expected.execute(origin, operation)
		index, outcome := actual.execute(origin, operation)
		require.Equal(t, expectedOutcome, outcome, "entry %d", index)
		return index, outcome
	}
	repetitionCount := 0
	for step := range reportFilterCount + 10_000 {
		if random.IntN(1+step/1000%30) == 0 {
			actual.Time += []int64{1, 999, 1000, 1000, 500_000}[random.IntN(5)]
			expected.Time = actual.Time
		}
		origin, operation := actual.drawReportOperation(random, events)
		index, outcome := execute(origin, operation)
		if operation.Kind == KindCorrect && outcome.IsCommitted() {
			execute(actual.getContainer().PreviousHolder, Operation{Kind: KindConfirmCorrection, Reference: index})
		}
		if outcome.IsCommitted() && !operation.Event.Time.IsZero() {
			events = append(events, operation.Event)
		}
		if isRepetition(outcome) {
			repetitionCount++
		}
	}
	require.Greater(t, repetitionCount, 1000)
	require.Less(t, filtered.pageReadCount, unfiltered.pageReadCount)
}

func TestReportFilterIsNotUsedForAnotherRecordAtItsPosition(t *testing.T) {
	const eventTime, second = 5000, 5
	var filters reportFilters
	filters.addRecord(7, reportLogHead{index: 3, maxSecond: second - 1}, carrier, port, eventTime)
	require.Equal(t, ^computeReportBits(carrier, port, eventTime), filters.getAbsentBits(reportLogHead{7, second}, second))
	require.Zero(t, filters.getAbsentBits(reportLogHead{7, second}, second-1))
	require.Zero(t, filters.getAbsentBits(reportLogHead{7 + reportFilterCount, second}, second))
	require.Zero(t, filters.getAbsentBits(reportLogHead{8, second}, second))
}
