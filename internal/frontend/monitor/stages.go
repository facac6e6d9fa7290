package monitor

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nerova-freight/ledger/internal/platform/stage"
)

// newLatencyHistogram returns a histogram with a few classic buckets, and native ones that are 9% apart.
func newLatencyHistogram(name, help string, labelNames ...string) *prometheus.HistogramVec {
	return prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Namespace: namespace, Name: name, Help: help,
		Buckets:                     []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 10},
		NativeHistogramBucketFactor: 1.1, NativeHistogramZeroThreshold: 10e-6,
	}, labelNames)
}

// StageMetrics is the stage.Observer that fills the histograms of the stages.
type StageMetrics struct {
	stages, steps, voteDelays *prometheus.HistogramVec
	// stepObservers saves each sync the lookup of its label. It is set from stage.FirstStep on.
	stepObservers [stage.Count]prometheus.Observer
}

// NewStageMetrics returns empty histograms.
func NewStageMetrics() *StageMetrics {
	metrics := &StageMetrics{
		stages: newLatencyHistogram("stage_duration_seconds",
			"Time that a sample of this node's acknowledged writes spent in each stage.", "scope", "stage"),
		steps: newLatencyHistogram("step_duration_seconds",
			"Duration of the syncs of the company log, and of the proposer's steps.", "step"),
		voteDelays: newLatencyHistogram("peer_vote_delay_seconds",
			"Time from when this company has a proposal until a voter's vote for it arrives.", "peer"),
	}
	// The stages that every write has, and the steps, are exported from the start.
	for common := range stage.Apply + 1 {
		metrics.stages.WithLabelValues("private", common.String())
		metrics.stages.WithLabelValues("shared", common.String())
	}
	for step := stage.FirstStep; step < stage.Count; step++ {
		metrics.stepObservers[step] = metrics.steps.WithLabelValues(step.String())
	}
	return metrics
}

// ObserveTrace implements stage.Observer.
func (m *StageMetrics) ObserveTrace(trace stage.Trace) {
	scope := "private"
	if trace.IsShared {
		scope = "shared"
	}
	for _, span := range trace.Spans {
		m.stages.WithLabelValues(scope, span.Stage.String()).Observe(span.Duration.Seconds())
	}
}

// ObserveStep implements stage.Observer.
func (m *StageMetrics) ObserveStep(step stage.Stage, duration time.Duration) {
	m.stepObservers[step].Observe(duration.Seconds())
}

// ObserveVoteDelay implements stage.Observer.
func (m *StageMetrics) ObserveVoteDelay(peer string, delay time.Duration) {
	m.voteDelays.WithLabelValues(peer).Observe(delay.Seconds())
}
