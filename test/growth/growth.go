// Package growth decides which figures of an age test grow with the ledger's age. See journal/age-test.md.
package growth

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// IsLarge selects the large scale of each age test.
var IsLarge = flag.Bool("large-age", false, "run the age tests at their large scale")

// toleratedFraction of a figure's early value is taken for noise.
const toleratedFraction = 0.15

// Sample holds the figures at one age, by name. An absent figure is 0.
type Sample map[string]int64

// Rule says when a figure counts as growing. The zero value tolerates only toleratedFraction.
type Rule struct {
	// Noise is a rise that is tolerated in addition.
	Noise int64
	// Limit, unless 0, is a budget that the test cannot fill, or that the figure fills and empties in turn. The figure
	// then grows only if it exceeds that.
	Limit int64
}

// Series holds samples at equal distances in age, oldest first. It needs at least three.
type Series struct {
	// SamplesPerYear converts a rise to a slope, for the log.
	SamplesPerYear float64
	Samples        []Sample
}

func (s *Series) listValues(name string) (values []int64) {
	for _, sample := range s.Samples {
		values = append(values, sample[name])
	}
	return values
}

// CheckIsBounded fails t if all of the last third of a figure's values exceed all of the first third by more than the
// tolerance, and the minimum has risen by a part of that in each third. A sawtooth or a single step thus passes.
func (s *Series) CheckIsBounded(t require.TestingT, name string, rule Rule) {
	values := s.listValues(name)
	if rule.Limit != 0 {
		require.LessOrEqual(t, slices.Max(values), rule.Limit, "%q exceeds its limit: %d", name, values)
		return
	}
	count := len(values) / 3
	first, middle, last := values[:count], values[count:len(values)-count], values[len(values)-count:]
	tolerance := int64(toleratedFraction*float64(slices.Max(first))) + rule.Noise
	leastRise := min(slices.Min(middle)-slices.Min(first), slices.Min(last)-slices.Min(middle))
	isGrowing := slices.Min(last) > slices.Max(first)+tolerance && leastRise > tolerance/4
	require.False(t, isGrowing, "%q grows with the ledger's age: %d", name, values)
}

// RunForEachFigure logs all values, and calls check in a subtest for each figure that a sample or expectedNames has.
func (s *Series) RunForEachFigure(t *testing.T, expectedNames []string, check func(t *testing.T, name string)) {
	require.GreaterOrEqual(t, len(s.Samples), 3)
	names := slices.Clone(expectedNames)
	for _, sample := range s.Samples {
		names = slices.AppendSeq(names, maps.Keys(sample))
	}
	slices.Sort(names)
	names = slices.Compact(names)
	var table strings.Builder
	for _, name := range names {
		values := s.listValues(name)
		slope := float64(values[len(values)-1]-values[0]) / float64(len(values)-1) * s.SamplesPerYear
		fmt.Fprintf(&table, "\n%-64s %+15.0f a year  %d", name, slope, values)
	}
	t.Log(table.String())
	for _, name := range names {
		t.Run(name, func(t *testing.T) { check(t, name) })
	}
}
