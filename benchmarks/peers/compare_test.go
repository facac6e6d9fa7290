package main

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/bench"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

// fakeComparison searches two systems with the capacities 100 and 400, and records the order of their runs.
type fakeComparison struct {
	comparison
	text     strings.Builder
	runNames []string
}

func newFakeComparison() *fakeComparison {
	f := &fakeComparison{}
	f.comparison = comparison{output: &f.text, startTime: time.Now(), options: &options{
		shouldSearch: true, roundCount: 1,
		search: bench.SearchOptions{ProbeDuration: time.Second, Duration: time.Minute, Precision: 0.5},
	}}
	for index, capacity := range []float64{100, 400} {
		name := []string{systemPeers, systemNerova}[index]
		f.systems = append(f.systems,
			&system{name: name, startRate: 100, run: func(_ context.Context, l load) (*bench.Report, error) {
				time.Sleep(l.duration)
				f.runNames = append(f.runNames, name)
				return &bench.Report{Rate: l.rate, IsWithinLimits: l.rate <= capacity}, nil
			}})
	}
	return f
}

func TestSearchesAlternate(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFakeComparison()
		require.NoError(t, f.runRounds(t.Context()))
		f.writeSummary()
		require.Equal(t, "peers nerova peers nerova peers nerova peers nerova nerova nerova", strings.Join(f.runNames, " "))
		require.Contains(t, f.text.String(), "capacity:  peers 100/s  nerova 400/s  nerova/peers 4.00\n")
	})
}

func TestTimeLimitLeavesCapacityUnconfirmed(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		f := newFakeComparison()
		f.timeLimit = 90 * time.Second
		require.NoError(t, f.runRounds(t.Context()))
		f.writeSummary()
		require.LessOrEqual(t, time.Since(f.startTime), f.timeLimit)
		require.Contains(t, f.text.String(), "capacity:  peers 100/s  nerova 400/s (unconfirmed)  nerova/peers 4.00\n")
	})
}

func TestFailedRunEndsComparison(t *testing.T) {
	for expected, run := range map[string]func(context.Context, load) (*bench.Report, error){
		"disk full": func(context.Context, load) (*bench.Report, error) { return nil, errors.New("disk full") },
		"wrong holder": func(context.Context, load) (*bench.Report, error) {
			return &bench.Report{ViolationCount: 1, Violations: []string{"wrong holder"}}, nil
		},
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			f := newFakeComparison()
			f.systems[1].run = run
			require.ErrorContains(t, f.runRounds(t.Context()), expected)
			require.Equal(t, []string{systemPeers}, f.runNames)
		})
	}
}

func TestBestProbeIsBelowFailedConfirmation(t *testing.T) {
	reports := []*bench.Report{
		{Rate: 100, IsWithinLimits: true}, {Rate: 200, IsWithinLimits: true}, {Rate: 400}, {Rate: 200},
	}
	require.Same(t, reports[0], findBestProbe(reports))
	require.Nil(t, findBestProbe(reports[2:]))
}
