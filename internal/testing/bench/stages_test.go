package bench

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// newDurations returns count durations within 1% of each of valuesMs.
func newDurations(count float64, valuesMs ...float64) Durations {
	durations := Durations{Counts: map[Bucket]float64{}}
	for _, valueMs := range valuesMs {
		durations.SumSeconds += count * valueMs / 1000
		durations.Counts[Bucket{0.99 * valueMs / 1000, 1.01 * valueMs / 1000}] += count
	}
	return durations
}

func TestStagesCoverOnlyTheWindowsAndWeighCompaniesByRate(t *testing.T) {
	newSample := func(company string, commits Durations) NodeSample {
		return NodeSample{
			Company: company, IsLeader: true, LocalRoundTripSeconds: []float64{0.003, 0.001, 0.002},
			Histograms: map[HistogramKey]Durations{
				{GroupPrivate, "commit"}: commits, {GroupPrivate, RequestName}: commits,
				{GroupPrivate, "dispatch"}: newDurations(commits.getCount(), 0),
				{GroupStep, "disk_write"}:  newDurations(commits.getCount(), 1),
			},
		}
	}
	report := Report{Config: Config{FaultyCompanies: []string{"faulty"}}, Companies: []CompanyReport{
		{Name: "large", Figures: Figures{CommittedPerSecond: 900}},
		{Name: "restarted", Figures: Figures{CommittedPerSecond: 100}},
	}}
	warmup, restarted := newDurations(100, 500), newSample("restarted", newDurations(200, 20))
	restarted.ProcessStartSeconds, restarted.Term = 1, 2
	report.addNodes([][]NodeSample{
		{newSample("large", warmup), newSample("restarted", warmup), newSample("faulty", warmup)},
		{
			newSample("large", newDurations(100, 500, 4)), restarted,
			newSample("faulty", newDurations(100, 500, 900)),
		},
	})
	require.InDelta(t, 1, report.Hardware.DiskWriteMs, 0.01)
	require.Equal(t, 2.0, report.Hardware.LocalRoundTripMs)
	require.Equal(t, []string{"restarted"}, report.CompaniesWithElection)
	commit, request := report.Stages[1], report.Stages[2]
	require.Equal(t, []string{"commit", RequestName}, []string{commit.Name, request.Name})
	require.InDelta(t, 3, commit.LimitMs, 0.01)
	require.Equal(t, commit.LimitMs, request.LimitMs)
	require.EqualValues(t, 300, commit.SampleCount)
	require.InDelta(t, 4, commit.P50Ms, 0.04)
	require.InDelta(t, 20, commit.P99Ms, 0.2)
	require.InDelta(t, 0.9*4+0.1*20, commit.MeanMs, 0.001)
	require.Equal(t, Spread{Half: 4, Ninety: 20, Last: 20, LastName: "restarted"}, commit.CompanyP50Ms)

	var text strings.Builder
	report.WriteStages(&text)
	require.Contains(t, text.String(), "sum of the stages\t\t\t\t5.60")
}
