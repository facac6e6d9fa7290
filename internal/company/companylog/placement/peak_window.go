package placement

import (
	"slices"
	"time"
)

// peakWindow gives the highest sample of a recent period of up to peakDelayWindow.
type peakWindow struct {
	// samples have rising times and falling values.
	samples []timedSample
}

type timedSample struct {
	time  time.Time
	value time.Duration
}

func (w *peakWindow) addSample(now time.Time, value time.Duration) {
	w.samples = append(slices.DeleteFunc(w.samples, func(sample timedSample) bool {
		return sample.value <= value || now.Sub(sample.time) >= peakDelayWindow
	}), timedSample{now, value})
}

// getPeak returns 0 if the last period has no sample.
func (w *peakWindow) getPeak(now time.Time, period time.Duration) time.Duration {
	for _, sample := range w.samples {
		if now.Sub(sample.time) < period {
			return sample.value
		}
	}
	return 0
}
