package bench

import (
	"errors"
	"fmt"
	"io"
	"math"
	"time"
)

// maxSearchRunCount ends a search that does not converge.
const maxSearchRunCount = 40

// SearchOptions configures SearchCapacity.
type SearchOptions struct {
	StartRate float64
	// ProbeDuration is the length of the runs that narrow the range.
	ProbeDuration time.Duration
	// Duration is the length of the run that confirms the result.
	Duration time.Duration
	// Precision is the relative width of the range at which probing stops, such as 0.05.
	Precision float64
}

// SearchStep is one run of a search.
type SearchStep struct {
	Rate            float64 `json:"rate"`
	DurationSeconds float64 `json:"duration_seconds"`
	Figures
	IsWithinLimits   bool `json:"within_limits"`
	IsBacklogGrowing bool `json:"backlog_growing"`
}

// SearchReport is the result of SearchCapacity.
type SearchReport struct {
	// Capacity is the highest rate that was confirmed within the limits, or 0.
	Capacity float64      `json:"capacity"`
	Steps    []SearchStep `json:"steps"`
	// Report is the last run: the confirming one, or the one with a violation.
	*Report
}

// SearchCapacity finds the highest rate that stays within the limits. It doubles
// or halves the rate until it has bracketed that rate, bisects with short runs, and
// confirms with a full one. After a failed confirmation it lowers the rate in
// growing steps. A violation ends the search.
func SearchCapacity(
	options SearchOptions, run func(rate float64, duration time.Duration, isConfirmation bool) (*Report, error),
) (*SearchReport, error) {
	if err := errors.Join(checkRange("start rate", options.StartRate, 1, MaxRate),
		checkRange("precision", options.Precision, 0.001, 0.5)); err != nil {
		return nil, err
	}
	search := &SearchReport{}
	rate, passedRate, failedRate := options.StartRate, 0.0, math.Inf(1)
	duration, isConfirmation, reduction := options.ProbeDuration, false, options.Precision
	for len(search.Steps) < maxSearchRunCount && rate >= 1 && rate <= MaxRate {
		report, err := run(math.Round(rate), duration, isConfirmation)
		if err != nil {
			return search, err
		}
		search.Report, search.Steps = report, append(search.Steps, SearchStep{
			Rate: report.Rate, DurationSeconds: report.DurationSeconds, IsWithinLimits: report.IsWithinLimits,
			Figures:          Figures{report.CommittedPerSecond, report.PrivateP99Ms, report.SharedP99Ms},
			IsBacklogGrowing: report.IsBacklogGrowing,
		})
		if report.IsWithinLimits {
			passedRate = rate
		} else {
			failedRate = rate
		}
		switch {
		case report.ViolationCount > 0:
			return search, nil
		case isConfirmation && report.IsWithinLimits:
			search.Capacity = report.Rate
			return search, nil
		case isConfirmation:
			rate, reduction = rate*(1-reduction), min(reduction*1.5, 0.5)
		case passedRate == 0:
			rate /= 2
		case math.IsInf(failedRate, 1):
			rate *= 2
		case failedRate > passedRate*(1+options.Precision):
			rate = math.Sqrt(passedRate * failedRate)
		default:
			rate, duration, isConfirmation = passedRate, options.Duration, true
		}
	}
	return search, nil
}

// WriteText prints the steps, the last run and the capacity. Tabs separate columns.
func (s *SearchReport) WriteText(output io.Writer) {
	fmt.Fprintln(output, "RATE\tSECONDS\tCOMMITTED/S\tPRIVATE P99 MS\tHANDOFF P99 MS\tWITHIN LIMITS\tBACKLOG GROWING")
	for _, step := range s.Steps {
		fmt.Fprintf(output, "%.0f\t%.0f\t%.0f\t%.1f\t%.1f\t%t\t%t\n", step.Rate, step.DurationSeconds,
			step.CommittedPerSecond, step.PrivateP99Ms, step.SharedP99Ms, step.IsWithinLimits, step.IsBacklogGrowing)
	}
	fmt.Fprintln(output)
	s.Report.WriteText(output)
	fmt.Fprintf(output, "Capacity\t%.0f writes/s\n", s.Capacity)
}
