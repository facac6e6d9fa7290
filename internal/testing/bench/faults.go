package bench

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// binDuration is the resolution of Impact.RecoverySeconds, and binsPerWindow of them make the window of its p99.
	binDuration   = 100 * time.Millisecond
	binsPerWindow = 10
	// faultTimeout bounds the end of a fault, which a cancelled run needs too.
	faultTimeout = time.Minute
)

// Fault is a fault that has started.
type Fault struct {
	Name string `json:"name"`
	// Target names the nodes or companies for a person. Company is the one whose own clients are reported apart.
	Target  string `json:"target"`
	Company string `json:"company"`
	// End removes the fault.
	End func(context.Context) error `json:"-"`
}

// FaultReport describes one Config.FaultInterval.
type FaultReport struct {
	Fault
	// StartSeconds counts from the start of the windows.
	StartSeconds    float64 `json:"start_seconds"`
	DurationSeconds float64 `json:"duration_seconds"`
	// The impacts are those on the clients of Company, and on those of the worst other company.
	OwnPrivate    Impact `json:"own_private"`
	OwnShared     Impact `json:"own_shared"`
	OthersPrivate Impact `json:"others_private"`
	OthersShared  Impact `json:"others_shared"`
}

// Impact is what one fault did to one kind of write.
type Impact struct {
	LongestPauseMs float64 `json:"longest_pause_ms"`
	// RecoverySeconds runs from the start of the fault until the last write that missed the latency limit was due. Up to
	// 1% of a company's writes in each second may miss it.
	RecoverySeconds float64 `json:"recovery_seconds"`
	// IsLasting means that the limit was still missed in the last second of the interval.
	IsLasting bool `json:"lasting"`
}

// faultTimeline holds what one series of one company needs for its Impacts. Times count from the start of the windows.
type faultTimeline struct {
	latencyLimit time.Duration
	// pauses is indexed by the fault interval in which a pause ends, and bins by the intended send time.
	pauses []pauseMeter
	bins   []struct{ count, lateCount int32 }
}

func (t *faultTimeline) allocate(config *Config, duration, latencyLimit time.Duration) {
	t.latencyLimit = latencyLimit
	t.pauses = make([]pauseMeter, duration/config.FaultInterval)
	t.bins = make([]struct{ count, lateCount int32 }, duration/binDuration+1)
}

func (t *faultTimeline) recordLatency(intendedTime, latency time.Duration) {
	bin := &t.bins[intendedTime/binDuration]
	if bin.count++; latency > t.latencyLimit {
		bin.lateCount++
	}
}

// includeImpact raises impact to that of the fault with index, which has started at startTime.
func (t *faultTimeline) includeImpact(impact *Impact, index int, startTime, endTime time.Duration) {
	impact.LongestPauseMs = max(impact.LongestPauseMs, toMilliseconds(t.pauses[index].longestPause))
	// The next fault can delay the writes that were due shortly before it.
	firstBin, endBin := int(startTime/binDuration), int((endTime-2*t.latencyLimit)/binDuration)
	for last := endBin - 1; last >= firstBin; last-- {
		var count, lateCount int32
		for _, bin := range t.bins[max(0, last+1-binsPerWindow) : last+1] {
			count, lateCount = count+bin.count, lateCount+bin.lateCount
		}
		if t.bins[last].lateCount > 0 && 100*lateCount > count {
			recoveryTime := time.Duration(last+1)*binDuration - startTime
			impact.RecoverySeconds = max(impact.RecoverySeconds, roundFigure(recoveryTime.Seconds()))
			impact.IsLasting = impact.IsLasting || last >= endBin-binsPerWindow
			return
		}
	}
}

// injectFaults starts one fault in each whole Config.FaultInterval of the windows, which begin at startTime.
func (r *Runner) injectFaults(
	ctx context.Context, startTime time.Time, duration time.Duration,
) (reports []FaultReport, err error) {
	for index := range int(duration / r.config.FaultInterval) {
		if !timing.Sleep(ctx, time.Until(startTime.Add(time.Duration(index)*r.config.FaultInterval))) {
			break
		}
		fault, err := r.StartFault(ctx)
		if err != nil {
			return reports, fmt.Errorf("start fault %d: %w", index+1, err)
		}
		faultTime := time.Now()
		timing.Sleep(ctx, r.config.FaultDuration)
		endContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), faultTimeout)
		err = fault.End(endContext)
		if cancel(); err != nil {
			return reports, fmt.Errorf("end %s of %s: %w", fault.Name, fault.Target, err)
		}
		reports = append(reports, FaultReport{
			Fault: fault, StartSeconds: roundFigure(faultTime.Sub(startTime).Seconds()),
			DurationSeconds: roundFigure(time.Since(faultTime).Seconds()),
		})
	}
	return reports, nil
}

// addFaults completes faults with their impacts.
func (r *Report) addFaults(faults []FaultReport, companies []*companyStatistics) {
	for index := range faults {
		fault := &faults[index]
		startTime := time.Duration(fault.StartSeconds * float64(time.Second))
		endTime := time.Duration(index+1) * r.Config.FaultInterval
		for _, company := range companies {
			private, shared := &fault.OthersPrivate, &fault.OthersShared
			if company.name == fault.Company {
				private, shared = &fault.OwnPrivate, &fault.OwnShared
			}
			company.series[seriesPrivate].timeline.includeImpact(private, index, startTime, endTime)
			company.series[seriesShared].timeline.includeImpact(shared, index, startTime, endTime)
		}
	}
	r.Faults = faults
}

// WriteFaults prints the impact of each fault for a person. Tabs separate columns.
func (r *Report) WriteFaults(output io.Writer) {
	if len(r.Faults) == 0 {
		return
	}
	fmt.Fprint(output, "A cell has the longest pause, and the time from the fault's start until the limit held again.\n\n"+
		"AT\tFOR\tFAULT\tTARGET\tITS PRIVATE WRITES\tITS HANDOFFS\tOTHERS' PRIVATE WRITES\tOTHERS' HANDOFFS\n")
	for _, fault := range r.Faults {
		fmt.Fprintf(output, "%.0f s\t%.1f s\t%s\t%s\t%v\t%v\t%v\t%v\n", fault.StartSeconds, fault.DurationSeconds, fault.Name,
			fault.Target, fault.OwnPrivate, fault.OwnShared, fault.OthersPrivate, fault.OthersShared)
	}
	fmt.Fprintln(output)
}

func (i Impact) String() string {
	if i.IsLasting {
		return fmt.Sprintf("%.0f ms, never", i.LongestPauseMs)
	}
	return fmt.Sprintf("%.0f ms, %.1f s", i.LongestPauseMs, i.RecoverySeconds)
}
