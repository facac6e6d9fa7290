package resolver_test

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
	"github.com/nerova-freight/ledger/test/parsercost"
)

// Each fact is the same line of another file. Comparing two such moves allocates, so the allocations count the pairs.
func TestResolutionOfTwiceTheFactsTakesAboutTwiceTheWork(t *testing.T) {
	countAllocations := func(factCount int) float64 {
		facts := parseFacts(strings.Repeat("row;", factCount-1) + "row")
		for index, fact := range facts {
			fact.Values.EventTime = time.Date(2026, 7, 1+index, 8, 0, 0, 0, time.UTC).Format(time.RFC3339)
			fact.Values.Remark, fact.Labels.LineDigest = fmt.Sprint(index), "line"
		}
		return testing.AllocsPerRun(1, func() { require.Len(t, resolveFacts(facts, ""), factCount) })
	}
	ratio := countAllocations(800) / countAllocations(400)
	require.Less(t, ratio, 2.5)
}

// newFactList returns factCount gate-outs at different times, after editFact has changed each. Their IDs are digests.
func newFactList(factCount int, editFact func(index int, fact *resolver.Fact)) []*resolver.Fact {
	facts := parseFacts(strings.Repeat("row;", factCount-1) + "row")
	for index, fact := range facts {
		fact.ID = importfile.ComputeDigest(index)
		fact.Values.EventTime = time.Date(2026, 7, 1+index, 8, 0, 0, 0, time.UTC).Format(time.RFC3339)
		editFact(index, fact)
	}
	return facts
}

func TestResolutionOfLongHistoriesAllocatesInProportionToTheirFacts(t *testing.T) {
	for name, editFact := range map[string]func(int, *resolver.Fact){
		"reports of one instant": func(index int, fact *resolver.Fact) {
			fact.Function, fact.Document, fact.Values.EventTime = "original", fmt.Sprint(index), "2026-07-01T08:00:00Z"
		},
		"changes with one issue time that each name the previous one": func(index int, fact *resolver.Fact) {
			fact.Function, fact.Document, fact.PreviousDocument = "change", fmt.Sprint(index), fmt.Sprint(index-1)
		},
		"readings of one row": func(_ int, fact *resolver.Fact) { fact.Labels.TextDigest, fact.Labels.Revision = "row", 1 },
		"discarded versions of one row": func(index int, fact *resolver.Fact) {
			fact.Labels.Key, fact.Decision.IsDiscarded = "ticket", index%2 == 0
		},
	} {
		countBytes := func(factCount int) float64 {
			facts := newFactList(factCount, editFact)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			require.NotEmpty(t, resolveFacts(facts, "document"))
			runtime.ReadMemStats(&after)
			return float64(after.TotalAlloc - before.TotalAlloc)
		}
		require.Less(t, countBytes(800)/countBytes(100), 16.0, name)
	}
}

func TestResolutionStopsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	moves, err := resolver.ResolveMoves(ctx, newFactList(100, func(int, *resolver.Fact) {}), nil)
	require.ErrorIs(t, err, context.Canceled)
	require.Empty(t, moves)
}

func TestResolutionOfRowsWithOneSealTakesLinearTime(t *testing.T) {
	for name, editFact := range map[string]func(int, *resolver.Fact){
		"files of 1,000 rows":      func(index int, fact *resolver.Fact) { fact.Sequence = 1 + index/1000 },
		"inspections":              func(_ int, fact *resolver.Fact) { fact.Values.EventType = "INSP" },
		"a batch for each row":     func(index int, fact *resolver.Fact) { fact.Options.Batch = fmt.Sprint(index) },
		"files with earlier times": func(index int, fact *resolver.Fact) { fact.Sequence = 1_000_000 - index },
	} {
		parsercost.RequireLinearCost(t, name, 10_000, func(factCount int) func() {
			facts := newFactList(factCount, func(index int, fact *resolver.Fact) {
				fact.Values.Seals = "7"
				editFact(index, fact)
			})
			return func() { resolveFacts(facts, "") }
		})
	}
}
