package diskspace

import (
	"slices"
	"sync"
	"time"
)

const (
	// A forecast extends the trend of the last minTrendDuration to maxTrendDuration.
	minTrendDuration = 30 * time.Second
	maxTrendDuration = 48 * time.Hour
	// maxSampleCount periods cover the trend. They get longer as it does.
	maxSampleCount = 256
	// maxForecastDuration is the time beyond which a disk does not count as filling.
	maxForecastDuration = 10 * 365 * 24 * time.Hour
)

// sample is the most spare space of one period, which leaves out what merges and copies take briefly.
type sample struct {
	time       time.Time
	spareBytes int64
}

// forecaster estimates when a disk reaches its reserve. It is safe for concurrent use.
type forecaster struct {
	mutex   sync.Mutex
	samples []sample
	// period is the length of the last sample, which started at periodStart.
	period      time.Duration
	periodStart time.Time
}

func selectMoreSpare(earlier, later sample) sample {
	if later.spareBytes >= earlier.spareBytes {
		return later
	}
	return earlier
}

func (f *forecaster) addSample(added sample) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if last := len(f.samples) - 1; last >= 0 && added.time.Sub(f.periodStart) < f.period {
		f.samples[last] = selectMoreSpare(f.samples[last], added)
		return
	}
	switch {
	case len(f.samples) < maxSampleCount:
	case f.period*maxSampleCount >= maxTrendDuration/2:
		f.samples = slices.Delete(f.samples, 0, 1)
	default:
		for index := range maxSampleCount / 2 {
			f.samples[index] = selectMoreSpare(f.samples[2*index], f.samples[2*index+1])
		}
		f.samples, f.period = f.samples[:maxSampleCount/2], 2*max(f.period, checkInterval)
	}
	f.samples, f.periodStart = append(f.samples, added), added.time
}

// estimateFullTime returns the zero time unless the spare space shrinks, and the length of the trend.
func (f *forecaster) estimateFullTime() (fullTime time.Time, trendDuration time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.samples) < 2 {
		return time.Time{}, 0
	}
	// One large deletion or copy changes at most a third of these rates, and so not their median.
	last, distance := f.samples[len(f.samples)-1], max(len(f.samples)/4, 1)
	var rates []float64
	for index, later := range f.samples[distance:] {
		earlier := f.samples[index]
		rates = append(rates, float64(earlier.spareBytes-later.spareBytes)/later.time.Sub(earlier.time).Seconds())
	}
	slices.Sort(rates)
	trendDuration = last.time.Sub(f.samples[0].time)
	bytesPerSecond := rates[len(rates)/2]
	seconds := float64(max(last.spareBytes, 0)) / bytesPerSecond
	if trendDuration < minTrendDuration || bytesPerSecond <= 0 || seconds > maxForecastDuration.Seconds() {
		return time.Time{}, trendDuration
	}
	return last.time.Add(time.Duration(seconds * float64(time.Second))), trendDuration
}

// A disk that fills within warningDuration needs an operator, if the trend has lasted minWarningTrend.
const (
	warningDuration = 7 * 24 * time.Hour
	minWarningTrend = time.Hour
)

// EstimateFullTime returns when the disk reaches its reserve at the rate of up to the last two days, or the zero time
// if it is not filling. isUrgent reports that an operator should act.
func (m *Monitor) EstimateFullTime() (fullTime time.Time, isUrgent bool) {
	fullTime, trendDuration := m.forecast.estimateFullTime()
	return fullTime, !fullTime.IsZero() && trendDuration >= minWarningTrend && time.Until(fullTime) < warningDuration
}
