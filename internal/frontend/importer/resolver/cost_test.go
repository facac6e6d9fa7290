package resolver_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/knownbug"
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
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Less(t, ratio, 2.5) })
}
