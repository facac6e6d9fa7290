package main

import (
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/internal/testing/bench"
)

func getCPUCores(report *bench.Report) float64 {
	if report.NodeCPUCores == nil {
		return 0
	}
	return *report.NodeCPUCores
}

func formatRun(report *bench.Report) string {
	verdict := "within limits"
	if !report.IsWithinLimits {
		verdict = "OVER LIMITS"
	}
	if report.IsBacklogGrowing {
		verdict += ", growing backlog"
	}
	if report.StolenCPUCores != nil {
		verdict += fmt.Sprintf(", %.1f cores stolen", *report.StolenCPUCores)
	}
	if failedCount := report.RefusedCount + report.UnknownCount; failedCount > 0 {
		verdict += fmt.Sprintf(", %d unanswered", failedCount)
	}
	return fmt.Sprintf("%7.0f/s for %.0f s: committed %.0f/s, p99 private %.1f ms, handoff %.1f ms, nodes %.1f cores, "+
		"generator %.1f, %s",
		report.Rate, report.DurationSeconds, report.CommittedPerSecond, report.PrivateP99Ms, report.SharedP99Ms,
		getCPUCores(report), report.GeneratorCPUCores, verdict)
}

// figure is one row of the summary.
type figure struct {
	name      string
	format    string
	getValue  func(*bench.Report) float64
	pickWorst func([]float64) float64
}

var (
	capacityFigures = []figure{
		{"capacity", "%.0f/s", func(report *bench.Report) float64 { return report.Rate }, slices.Min[[]float64]},
	}
	fixedRateFigures = []figure{
		{"private p99", "%.1f ms", func(report *bench.Report) float64 { return report.PrivateP99Ms }, slices.Max[[]float64]},
		{"handoff p99", "%.1f ms", func(report *bench.Report) float64 { return report.SharedP99Ms }, slices.Max[[]float64]},
		{"node CPU", "%.1f cores", getCPUCores, slices.Max[[]float64]},
	}
)

// writeSummary prints each system's worst round for each figure, and the ratio of the two.
func (c *comparison) writeSummary() {
	figures, title := fixedRateFigures, fmt.Sprintf("Summary at %.0f/s", c.rate)
	if c.shouldSearch {
		figures, title = capacityFigures, "Summary"
	}
	fmt.Fprintf(c.output, "\n%s (each system's worst round):\n", title)
	for _, f := range figures {
		fmt.Fprintf(c.output, "%s:", f.name)
		valueByName := map[string]float64{}
		for _, s := range c.systems {
			value, text := f.summarize(s.outcomes)
			valueByName[s.name] = value
			fmt.Fprintf(c.output, "  %s %s", s.name, text)
		}
		if peers, nerova := valueByName[systemPeers], valueByName[systemNerova]; peers > 0 && nerova > 0 {
			fmt.Fprintf(c.output, "  nerova/peers %.2f", nerova/peers)
		}
		fmt.Fprintln(c.output)
	}
}

// summarize returns the worst value in outcomes, or 0 if there is none, and its text. Unconfirmed outcomes count
// only if there is no confirmed one.
func (f *figure) summarize(outcomes []outcome) (float64, string) {
	suffix := ""
	if confirmed := slices.DeleteFunc(slices.Clone(outcomes), func(o outcome) bool {
		return o.isUnconfirmed
	}); len(confirmed) > 0 {
		outcomes = confirmed
	} else {
		suffix = " (unconfirmed)"
	}
	var values []float64
	for _, o := range outcomes {
		if o.report != nil {
			values = append(values, f.getValue(o.report))
		}
	}
	if len(values) == 0 {
		return 0, "no result"
	}
	worst := f.pickWorst(values)
	return worst, fmt.Sprintf(f.format, worst) + suffix
}
