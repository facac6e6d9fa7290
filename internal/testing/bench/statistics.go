package bench

import (
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// failureLatency is recorded for an operation with no final answer, so that it misses every limit.
	failureLatency = time.Minute
	// minWindowSampleCount is the size below which a window is merged with its neighbour.
	minWindowSampleCount = 1000
)

// series is a class of operations whose latency is reported together.
type series uint8

const (
	seriesPrivate series = iota
	seriesShared
	seriesRead
	seriesBurst
	seriesCount
	// seriesNone marks retries and deliberate losers, which are checked but not measured.
	seriesNone = seriesCount
)

// histogram holds latencies to within 1%. The zero value is empty.
type histogram struct{ counts *hdrhistogram.Histogram }

func (h *histogram) allocate() {
	if h.counts == nil {
		h.counts = hdrhistogram.New(1, failureLatency.Microseconds(), 2)
	}
}

func (h *histogram) record(latency time.Duration) {
	h.allocate()
	_ = h.counts.RecordValue(min(max(latency, 0), failureLatency).Microseconds()) // Clamped, so never out of range.
}

func (h *histogram) merge(other histogram) {
	if other.counts != nil {
		h.allocate()
		h.counts.Merge(other.counts)
	}
}

func (h histogram) getCount() int64 {
	if h.counts == nil {
		return 0
	}
	return h.counts.TotalCount()
}

func (h histogram) getMeanMs() float64 {
	if h.getCount() == 0 {
		return 0
	}
	return roundFigure(h.counts.Mean() / 1000)
}

func (h histogram) getPercentileMs(percentile float64) float64 {
	if h.getCount() == 0 {
		return 0
	}
	return float64(h.counts.ValueAtQuantile(percentile)) / 1000
}

// mergeSmallWindows joins consecutive windows until each has minWindowSampleCount
// samples. A short remainder joins the last.
func mergeSmallWindows(windows []histogram) (merged []histogram) {
	remainingCount := int64(0)
	for _, window := range windows {
		remainingCount += window.getCount()
	}
	var group histogram
	for _, window := range windows {
		group.merge(window)
		remainingCount -= window.getCount()
		if group.getCount() >= minWindowSampleCount && remainingCount >= minWindowSampleCount {
			merged, group = append(merged, group), histogram{}
		}
	}
	return append(merged, group)
}

// getWorstP99Ms returns the highest p99 among windows, after mergeSmallWindows.
func getWorstP99Ms(windows []histogram) (worst float64) {
	for _, window := range mergeSmallWindows(windows) {
		worst = max(worst, window.getPercentileMs(99))
	}
	return worst
}

// seriesStatistics describes one company's operations of one series.
type seriesStatistics struct {
	// windows is indexed by intended send time.
	windows []histogram
	// recent holds the latencies since the last progress report.
	recent         histogram
	lastAnswerTime time.Duration
	pauseMeter
	// timeline is empty unless the run has faults.
	timeline faultTimeline
}

// pauseMeter finds the longest pause of a series.
type pauseMeter struct {
	longestPause time.Duration
	// gapStart and gapEnd bound the latest gap between answers that exceeded longestPause.
	gapStart, gapEnd time.Duration
}

// measurePause counts as a pause the part of a gap between answers in which an
// operation was due. The oldest such operation need not be answered first.
func (m *pauseMeter) measurePause(lastAnswerTime, intendedTime, now time.Duration) {
	if now-lastAnswerTime > m.longestPause {
		m.gapStart, m.gapEnd = lastAnswerTime, now
	}
	m.longestPause = max(m.longestPause, m.gapEnd-max(m.gapStart, intendedTime))
}

// companyStatistics collects one company's measurements. Times count from the run's start.
type companyStatistics struct {
	name                       string
	startTime, endTime, window time.Duration
	config                     *Config

	mutex                  sync.Mutex
	series                 [seriesCount]seriesStatistics
	sendLag, recentSendLag histogram
	// committedCounts is indexed by the window of the answer's time.
	committedCounts            []int64
	refusedCount, unknownCount int64
	firstFailure               string
	recentCommittedCount       int64
	lastProgressTime           time.Duration
}

func newCompanyStatistics(name string, config *Config, duration time.Duration) *companyStatistics {
	windowCount := (duration + config.Window - 1) / config.Window
	s := &companyStatistics{
		name: name, startTime: config.Warmup, endTime: config.Warmup + duration, window: config.Window,
		config: config, committedCounts: make([]int64, windowCount),
	}
	for index := range s.series {
		s.series[index].windows = make([]histogram, windowCount)
	}
	return s
}

func (s *companyStatistics) recordSendLag(lag time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sendLag.record(lag)
	s.recentSendLag.record(lag)
}

func (s *companyStatistics) recordAnswer(operation *Operation, now time.Duration, isCommitted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	series, latency := &s.series[operation.series], now-operation.intendedTime
	series.measurePause(series.lastAnswerTime, operation.intendedTime, now)
	if pauses := series.timeline.pauses; len(pauses) > 0 && now >= s.startTime {
		pauses[min(int((now-s.startTime)/s.config.FaultInterval), len(pauses)-1)].
			measurePause(series.lastAnswerTime, operation.intendedTime, now)
	}
	if status := operation.result.Status; status.isFinal() {
		series.lastAnswerTime = max(series.lastAnswerTime, now)
	} else {
		if status == StatusRefused {
			s.refusedCount++
		} else {
			s.unknownCount++
		}
		if latency = failureLatency; s.firstFailure == "" {
			s.firstFailure = s.name + ": " + operation.result.Reason
		}
	}
	series.recent.record(latency)
	if operation.intendedTime >= s.startTime {
		series.windows[(operation.intendedTime-s.startTime)/s.window].record(latency)
		if series.timeline.bins != nil {
			series.timeline.recordLatency(operation.intendedTime-s.startTime, latency)
		}
	}
	if isCommitted && operation.series <= seriesShared {
		s.recentCommittedCount++
		if now >= s.startTime && now < s.endTime {
			s.committedCounts[(now-s.startTime)/s.window]++
		}
	}
}

// takeProgress summarises the answers since its last call.
func takeProgress(now time.Duration, companies []*companyStatistics) Progress {
	progress := Progress{Elapsed: now}
	var recent [seriesCount]histogram
	var sendLag histogram
	for _, s := range companies {
		var taken [seriesCount]histogram
		s.mutex.Lock()
		for index := range s.series {
			taken[index], s.series[index].recent = s.series[index].recent, histogram{}
		}
		progress.CommittedPerSecond += float64(s.recentCommittedCount) / (now - s.lastProgressTime).Seconds()
		progress.FailedCount += s.refusedCount + s.unknownCount
		takenLag := s.recentSendLag
		s.recentCommittedCount, s.lastProgressTime, s.recentSendLag = 0, now, histogram{}
		s.mutex.Unlock()
		sendLag.merge(takenLag)
		for index := range taken {
			recent[index].merge(taken[index])
		}
	}
	progress.GeneratorLagP99Ms = sendLag.getPercentileMs(99)
	progress.PrivateP99Ms, progress.SharedP99Ms = recent[seriesPrivate].getPercentileMs(99),
		recent[seriesShared].getPercentileMs(99)
	return progress
}
