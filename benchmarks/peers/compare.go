package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/nerova-freight/ledger/internal/testing/bench"
)

var errTimeLimit = errors.New("--time-limit is reached")

// load describes one run.
type load struct {
	rate     float64
	duration time.Duration
	seed     uint64
	// isProbe marks a search step that only narrows the range.
	isProbe bool
}

// system is one side of the comparison.
type system struct {
	name string
	// run starts new nodes, offers the load, and deletes the nodes.
	run       func(context.Context, load) (*bench.Report, error)
	startRate float64
	runCount  uint64
	// overhead is the time that the latest run took beyond its measured time.
	overhead time.Duration
	outcomes []outcome
}

// outcome is the result of one round of one system.
type outcome struct {
	// report is the run at the fixed rate, or at the capacity. It is nil if a search found no rate within the limits.
	report *bench.Report
	// isUnconfirmed marks a search that ended before a confirmation passed. report is then the best probe.
	isUnconfirmed bool
}

// comparison alternates between its systems, one run at a time.
type comparison struct {
	*options
	systems   []*system
	output    io.Writer
	startTime time.Time
}

// compareSystems prints a line for each run and then a summary, which covers the finished runs after an error too.
func compareSystems(ctx context.Context, o *options, output io.Writer) error {
	c := &comparison{options: o, output: output, startTime: time.Now()}
	if slices.Contains(o.systemNames, systemNerova) && o.nerovaExecutable == "" {
		directory, err := os.MkdirTemp("", "nerova-build-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
		if o.nerovaExecutable, err = buildNerova(ctx, directory); err != nil {
			return err
		}
	}
	for _, name := range o.systemNames {
		if name == systemPeers {
			c.systems = append(c.systems, &system{name: name, run: o.runPeers, startRate: o.rate})
		} else {
			c.systems = append(c.systems, &system{name: name, run: o.runNerova, startRate: cmp.Or(o.nerovaRate, o.rate)})
		}
	}
	fmt.Fprintf(output, "%d companies of %d nodes, seed %d.\n", o.companyCount, o.nodeCount, o.workload.Seed)
	err := c.runRounds(ctx)
	c.writeSummary()
	return err
}

func (c *comparison) runRounds(ctx context.Context) error {
	for range c.roundCount {
		var steppers []func() (error, bool)
		for _, s := range c.systems {
			runNextStep, stop := iter.Pull(c.iterateRound(ctx, s))
			defer stop()
			steppers = append(steppers, runNextStep)
		}
		for len(steppers) > 0 {
			runNextStep := steppers[0]
			err, hasStep := runNextStep()
			if err != nil {
				return err
			}
			if steppers = steppers[1:]; hasStep {
				steppers = append(steppers, runNextStep)
			}
		}
	}
	return nil
}

// iterateRound returns one round of s. It yields nil between two runs, or the error that ends the round.
func (c *comparison) iterateRound(ctx context.Context, s *system) iter.Seq[error] {
	return func(yield func(error) bool) {
		var err error
		isStopped := false
		if c.shouldSearch {
			err = c.searchCapacity(ctx, s, func() bool {
				isStopped = !yield(nil)
				return !isStopped
			})
		} else {
			var report *bench.Report
			if report, err = c.runOnce(ctx, s, load{rate: c.rate, duration: c.search.Duration}); err == nil {
				s.outcomes = append(s.outcomes, outcome{report: report})
			}
		}
		switch {
		case errors.Is(err, errTimeLimit):
			fmt.Fprintf(c.output, "%-6s stops: %v.\n", s.name, err)
		case err != nil && !isStopped:
			yield(fmt.Errorf("%s: %w", s.name, err))
		}
	}
}

// searchCapacity adds an outcome to s unless no run finished. It calls waitForTurn between two runs, and stops if
// that returns false.
func (c *comparison) searchCapacity(ctx context.Context, s *system, waitForTurn func() bool) error {
	searchOptions := c.search
	searchOptions.StartRate = s.startRate
	var reports []*bench.Report
	search, err := bench.SearchCapacity(searchOptions,
		func(rate float64, duration time.Duration, isConfirmation bool) (*bench.Report, error) {
			if len(reports) > 0 && !waitForTurn() {
				return nil, context.Canceled
			}
			report, err := c.runOnce(ctx, s, load{rate: rate, duration: duration, isProbe: !isConfirmation})
			if err == nil {
				reports = append(reports, report)
			}
			return report, err
		})
	if err == nil && search.Capacity > 0 {
		s.outcomes = append(s.outcomes, outcome{report: search.Report})
	} else if len(reports) > 0 {
		s.outcomes = append(s.outcomes, outcome{report: findBestProbe(reports), isUnconfirmed: true})
	}
	return err
}

// findBestProbe returns the run with the highest rate that is below every rate that missed the limits, or nil.
func findBestProbe(reports []*bench.Report) (best *bench.Report) {
	for _, report := range reports {
		isRefuted := slices.ContainsFunc(reports, func(other *bench.Report) bool {
			return !other.IsWithinLimits && other.Rate <= report.Rate
		})
		if !isRefuted && (best == nil || report.Rate > best.Rate) {
			best = report
		}
	}
	return best
}

// runOnce runs s and prints the result. The systems' runs with the same ordinal share a seed.
func (c *comparison) runOnce(ctx context.Context, s *system, l load) (*bench.Report, error) {
	startTime := time.Now()
	if c.timeLimit > 0 && startTime.Sub(c.startTime)+s.overhead+l.duration > c.timeLimit {
		return nil, errTimeLimit
	}
	l.seed = c.workload.Seed + s.runCount
	s.runCount++
	report, err := s.run(ctx, l)
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return nil, err
	}
	s.overhead = time.Since(startTime) - l.duration
	if c.isVerbose {
		table := tabwriter.NewWriter(c.output, 0, 0, 2, ' ', 0)
		report.WriteText(table)
		_ = table.Flush() // The other writes to output ignore errors too.
	}
	fmt.Fprintf(c.output, "%-6s %s (at %.0f s)\n", s.name, formatRun(report), time.Since(c.startTime).Seconds())
	return report, report.CheckViolations()
}
