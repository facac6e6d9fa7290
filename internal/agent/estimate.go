package agent

import (
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// averageSampleCount is about how many samples a movingAverage covers.
const averageSampleCount = 16

// peakEstimate follows a rise at once and a fall slowly.
type peakEstimate struct{ value time.Duration }

func (p *peakEstimate) observe(sample time.Duration) { p.value = max(p.value, min(sample, maxLatency)) }

func (p *peakEstimate) decay() { p.value -= p.value / 4 }

// movingAverage is an exponentially weighted average that starts at its first sample.
type movingAverage struct{ value time.Duration }

// observe caps sample at four times the average, so that one stall has little effect.
func (a *movingAverage) observe(sample time.Duration) {
	if a.value == 0 {
		a.value = sample
	}
	a.value = timing.UpdateAverage(a.value, min(sample, 4*a.value), averageSampleCount)
}
