package growth

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type failureFlag bool

func (f *failureFlag) Errorf(string, ...any) { *f = true }

func (f *failureFlag) FailNow() {}

func TestOnlySustainedGrowthAndAnExceededLimitFail(t *testing.T) {
	for name, test := range map[string]struct {
		values    []int64
		rule      Rule
		isGrowing bool
	}{
		"line":                {[]int64{100, 200, 300, 400, 500, 600}, Rule{}, true},
		"line with a merge":   {[]int64{100, 200, 700, 400, 500, 600}, Rule{}, true},
		"line within noise":   {[]int64{100, 200, 300, 400, 500, 600}, Rule{Noise: 300}, false},
		"line within a limit": {[]int64{100, 200, 300, 400, 500, 600}, Rule{Limit: 600}, false},
		"peak above a limit":  {[]int64{100, 700, 100, 100, 100, 100}, Rule{Limit: 600}, true},
		"step":                {[]int64{0, 0, 0, 900, 900, 900}, Rule{}, false},
		"sawtooth":            {[]int64{100, 500, 200, 600, 300, 500}, Rule{}, false},
	} {
		var series Series
		for _, value := range test.values {
			series.Samples = append(series.Samples, Sample{"figure": value})
		}
		var hasFailed failureFlag
		series.CheckIsBounded(&hasFailed, "figure", test.rule)
		require.EqualValues(t, test.isGrowing, hasFailed, name)
	}
}
