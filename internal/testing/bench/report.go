package bench

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"strings"
	"time"
)

// Report is the result of one run. Latencies run from the intended send time to
// the final answer, and an operation without one counts as a minute.
type Report struct {
	// Rate is the requested number of writes a second, and OfferedPerSecond the generated one.
	Rate             float64 `json:"rate"`
	DurationSeconds  float64 `json:"duration_seconds"`
	OfferedPerSecond float64 `json:"offered_per_second"`
	// CommittedPerSecond counts the distinct writes acknowledged during the windows.
	CommittedPerSecond float64 `json:"committed_per_second"`
	// PrivateP99Ms and SharedP99Ms are those of the worst company and window.
	PrivateP99Ms float64 `json:"private_p99_ms"`
	SharedP99Ms  float64 `json:"shared_p99_ms"`
	// IsWithinLimits means that both are within the Config's limits, with no violation and no growing backlog.
	IsWithinLimits bool `json:"within_limits"`
	// WindowsWithinLimits is the fraction of the windows in which every company was within both limits.
	WindowsWithinLimits float64 `json:"windows_within_limits"`
	// Backlogs holds the largest of an honest company's node, for each kind of background work.
	Backlogs         map[string]Backlog `json:"backlog"`
	IsBacklogGrowing bool               `json:"backlog_growing"`
	ChangedLimits    []ChangedLimit     `json:"changed_limits"`
	ReachedLimits    []ReachedLimit     `json:"reached_limits"`
	// CompaniesWithElection names the honest voters that elected a leader during the windows.
	CompaniesWithElection []string `json:"companies_with_election"`
	// StolenCPUCores is the processor time that the hypervisor withheld from the generator's machine, or nil.
	StolenCPUCores *float64 `json:"stolen_cpu_cores"`
	// NodeCPUCores and NodeMemoryMaxBytes are nil unless Runner.GetNodeUsage is set.
	NodeCPUCores       *float64 `json:"node_cpu_cores"`
	NodeMemoryMaxBytes *int64   `json:"node_memory_max_bytes"`
	GeneratorCPUCores  float64  `json:"generator_cpu_cores"`
	// GeneratorLagP99Ms is how late the generator woke for a due operation. The latencies include it.
	GeneratorLagP99Ms float64 `json:"generator_lag_p99_ms"`

	// The counts and pauses include the warmup.
	ViolationCount     int      `json:"violation_count"`
	Violations         []string `json:"violations,omitempty"`
	VerifiedEntryCount int      `json:"verified_entry_count"`
	RefusedCount       int64    `json:"refused_count"`
	UnknownCount       int64    `json:"unknown_count"`
	FirstFailure       string   `json:"first_failure,omitempty"`
	Pauses

	// These cover all companies and windows.
	Private Latency `json:"private"`
	Shared  Latency `json:"shared"`
	Read    Latency `json:"read"`
	Burst   Latency `json:"burst,omitzero"`

	// Participants, unless nil, holds their latencies and usage, which the fields above then omit.
	Participants *ParticipantReport `json:"participants,omitempty"`

	// Stages holds the rows of WriteStages, which come from the nodes' metrics.
	Stages   []StageReport `json:"stages"`
	Hardware Hardware      `json:"hardware"`

	Faults []FaultReport `json:"faults,omitempty"`

	Companies []CompanyReport `json:"companies"`
	Nodes     []NodeReport    `json:"nodes"`
	Windows   []WindowReport  `json:"windows"`
	Config    Config          `json:"config"`
}

// Pauses holds the longest times for which a company had a write due and got no final answer.
type Pauses struct {
	LongestPrivatePauseMs float64 `json:"longest_private_pause_ms"`
	LongestSharedPauseMs  float64 `json:"longest_shared_pause_ms"`
}

// Latency summarises a latency distribution.
type Latency struct {
	Count  int64   `json:"count"`
	MeanMs float64 `json:"mean_ms"`
	P50Ms  float64 `json:"p50_ms"`
	P99Ms  float64 `json:"p99_ms"`
	P999Ms float64 `json:"p999_ms"`
	MaxMs  float64 `json:"max_ms"`
}

// Figures holds the throughput and the worst p99 of one company or one window.
type Figures struct {
	CommittedPerSecond float64 `json:"committed_per_second"`
	PrivateP99Ms       float64 `json:"private_p99_ms"`
	SharedP99Ms        float64 `json:"shared_p99_ms"`
}

// CompanyReport describes one company over all windows.
type CompanyReport struct {
	Name string `json:"name"`
	Figures
	Pauses
	FailedCount int64 `json:"failed_count"`
}

// WindowReport describes one window over all companies, from its own samples however few they are.
type WindowReport struct {
	StartSeconds float64 `json:"start_seconds"`
	Figures
}

func (f *Figures) include(committedPerSecond, privateP99Ms, sharedP99Ms float64) {
	f.CommittedPerSecond = roundFigure(f.CommittedPerSecond + committedPerSecond)
	f.PrivateP99Ms, f.SharedP99Ms = max(f.PrivateP99Ms, privateP99Ms), max(f.SharedP99Ms, sharedP99Ms)
}

func roundFigure(value float64) float64 { return math.Round(value*1000) / 1000 }

func toMilliseconds(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }

func summarizeLatency(h histogram) Latency {
	return Latency{
		Count: h.getCount(), P50Ms: h.getPercentileMs(50), P99Ms: h.getPercentileMs(99), P999Ms: h.getPercentileMs(99.9),
		MaxMs: h.getPercentileMs(100), MeanMs: h.getMeanMs(),
	}
}

func buildReport(config *Config, rate float64, duration time.Duration, companies []*companyStatistics) *Report {
	report := &Report{Rate: rate, DurationSeconds: duration.Seconds(), Config: *config}
	for start := time.Duration(0); start < duration; start += config.Window {
		report.Windows = append(report.Windows, WindowReport{StartSeconds: start.Seconds()})
	}
	var total Figures
	var totals [seriesCount]histogram
	var sendLag histogram
	for _, s := range companies {
		company := report.addCompany(s, duration)
		total.include(company.CommittedPerSecond, company.PrivateP99Ms, company.SharedP99Ms)
		sendLag.merge(s.sendLag)
		for index := range totals {
			for _, window := range s.series[index].windows {
				totals[index].merge(window)
			}
		}
	}
	report.CommittedPerSecond, report.PrivateP99Ms, report.SharedP99Ms = total.CommittedPerSecond, total.PrivateP99Ms,
		total.SharedP99Ms
	report.Private, report.Shared = summarizeLatency(totals[seriesPrivate]), summarizeLatency(totals[seriesShared])
	report.Read, report.Burst = summarizeLatency(totals[seriesRead]), summarizeLatency(totals[seriesBurst])
	report.OfferedPerSecond = roundFigure(float64(report.Private.Count+report.Shared.Count) / duration.Seconds())
	report.GeneratorLagP99Ms = sendLag.getPercentileMs(99)
	privateLimitMs, sharedLimitMs := toMilliseconds(config.PrivateLimit), toMilliseconds(config.SharedLimit)
	passedCount := 0
	for _, window := range report.Windows {
		if window.PrivateP99Ms <= privateLimitMs && window.SharedP99Ms <= sharedLimitMs {
			passedCount++
		}
	}
	report.IsWithinLimits = report.PrivateP99Ms <= privateLimitMs && report.SharedP99Ms <= sharedLimitMs
	report.WindowsWithinLimits = roundFigure(float64(passedCount) / float64(len(report.Windows)))
	return report
}

// addCompany adds a company's figures to the report's windows, counts and pauses.
func (r *Report) addCompany(s *companyStatistics, duration time.Duration) CompanyReport {
	private, shared := &s.series[seriesPrivate], &s.series[seriesShared]
	company := CompanyReport{
		Name: s.name, FailedCount: s.refusedCount + s.unknownCount,
		Pauses: Pauses{toMilliseconds(private.longestPause), toMilliseconds(shared.longestPause)},
	}
	committedCount := 0.0
	for index := range r.Windows {
		count, length := float64(s.committedCounts[index]), min(s.window, duration-time.Duration(index)*s.window)
		r.Windows[index].include(count/length.Seconds(), private.windows[index].getPercentileMs(99),
			shared.windows[index].getPercentileMs(99))
		committedCount += count
	}
	company.include(committedCount/duration.Seconds(), getWorstP99Ms(private.windows), getWorstP99Ms(shared.windows))
	r.RefusedCount, r.UnknownCount, r.FirstFailure = r.RefusedCount+s.refusedCount, r.UnknownCount+s.unknownCount,
		cmp.Or(r.FirstFailure, s.firstFailure)
	r.Pauses = Pauses{
		max(r.LongestPrivatePauseMs, company.LongestPrivatePauseMs),
		max(r.LongestSharedPauseMs, company.LongestSharedPauseMs),
	}
	r.Companies = append(r.Companies, company)
	return company
}

// setUsage sets the CPU figures. A process that ended between the samples is not counted.
func (r *Report) setUsage(start, end usageSample) {
	seconds := max(end.time.Sub(start.time), time.Millisecond).Seconds()
	r.GeneratorCPUCores = roundFigure((end.generatorCPUTime - start.generatorCPUTime).Seconds() / seconds)
	if start.stolenSeconds != nil && end.stolenSeconds != nil {
		r.StolenCPUCores = new(roundFigure((*end.stolenSeconds - *start.stolenSeconds) / seconds))
	}
	if start.nodes == nil || end.nodes == nil {
		return
	}
	r.NodeCPUCores = new(roundFigure(getCPUSeconds(start.nodes, end.nodes) / seconds))
	r.NodeMemoryMaxBytes = &end.nodes.MaxMemoryBytes
	if usage := end.nodes.Participants; usage != nil && r.Participants != nil {
		cores := getCPUSeconds(start.nodes.Participants, usage) / seconds / float64(max(1, len(usage.CPUTimeByPID)))
		r.Participants.MeanCPUCores, r.Participants.MemoryMaxBytes = new(roundFigure(cores)), &usage.MaxMemoryBytes
	}
}

func getCPUSeconds(start, end *Usage) (seconds float64) {
	for pid, endTime := range end.CPUTimeByPID {
		seconds += (endTime - start.CPUTimeByPID[pid]).Seconds()
	}
	return seconds
}

// WriteText prints the report for a person. Tabs separate columns.
func (r *Report) WriteText(output io.Writer) {
	fmt.Fprintf(output, "Committed\t%.0f writes/s of %.0f offered, over %.0f s\n", r.CommittedPerSecond,
		r.OfferedPerSecond, r.DurationSeconds)
	writeLatency(output, "Private", r.Private,
		fmt.Sprintf("; worst company and window p99 %.1f ms; longest pause %.0f ms", r.PrivateP99Ms, r.LongestPrivatePauseMs))
	writeLatency(output, "Handoffs", r.Shared,
		fmt.Sprintf("; worst company and window p99 %.1f ms; longest pause %.0f ms", r.SharedP99Ms, r.LongestSharedPauseMs))
	writeLatency(output, "Reads", r.Read, "")
	writeLatency(output, "Bursts", r.Burst, "")
	if r.NodeCPUCores != nil {
		fmt.Fprintf(output, "Nodes\t%.1f cores in all; the largest holds %d MiB\n", *r.NodeCPUCores,
			*r.NodeMemoryMaxBytes>>20)
	}
	r.writeParticipants(output)
	fmt.Fprintf(output, "Generator\t%.1f cores; lag p99 %.1f ms; seed %d\n", r.GeneratorCPUCores, r.GeneratorLagP99Ms,
		r.Config.Seed)
	if r.StolenCPUCores != nil {
		fmt.Fprintf(output, "Stolen\t%.1f cores of this machine\n", *r.StolenCPUCores)
	}
	if len(r.CompaniesWithElection) > 0 {
		fmt.Fprintf(output, "Elections\t%s\n", strings.Join(r.CompaniesWithElection, ", "))
	}
	r.writeSentBytes(output)
	r.writeBacklogs(output)
	r.writeChangedAndReachedLimits(output)
	if r.FirstFailure != "" {
		fmt.Fprintf(output, "Failures\t%d refused, %d with an unknown outcome; the first: %s\n", r.RefusedCount,
			r.UnknownCount, r.FirstFailure)
	}
	verdict := "missed"
	if r.IsWithinLimits {
		verdict = "met"
	} else if r.IsBacklogGrowing {
		verdict = "missed, with a growing backlog"
	}
	fmt.Fprintf(output, "Limits\t%s (p99 of %s private, %s for handoffs); %.0f%% of the windows within both\n",
		verdict, r.Config.PrivateLimit, r.Config.SharedLimit, 100*r.WindowsWithinLimits)
	fmt.Fprintf(output, "Violations\t%d; every answer checked, and %d entries read back from the ledgers\n",
		r.ViolationCount, r.VerifiedEntryCount)
	for _, violation := range r.Violations {
		fmt.Fprintf(output, "\t%s\n", violation)
	}
}

func writeLatency(output io.Writer, name string, latency Latency, suffix string) {
	if latency.Count > 0 {
		fmt.Fprintf(output, "%s\tp50 %.1f ms, p99 %.1f ms, max %.0f ms%s\n", name, latency.P50Ms, latency.P99Ms,
			latency.MaxMs, suffix)
	}
}

// String returns one line for a terminal.
func (p Progress) String() string {
	line := fmt.Sprintf("%4.0f s  %8.0f writes/s   p99: private %6.1f ms, handoff %6.1f ms, generator lag %5.1f ms",
		p.Elapsed.Seconds(), p.CommittedPerSecond, p.PrivateP99Ms, p.SharedP99Ms, p.GeneratorLagP99Ms)
	if p.FailedCount > 0 {
		line += fmt.Sprintf("   %d failed so far", p.FailedCount)
	}
	return line
}

// CheckViolations returns an error if any answer was wrong.
func (r *Report) CheckViolations() error {
	if r.ViolationCount == 0 {
		return nil
	}
	return fmt.Errorf("%d violations; the first: %s", r.ViolationCount, r.Violations[0])
}

// CheckFailures returns an error if any operation got no final answer.
func (r *Report) CheckFailures() error {
	if count := r.RefusedCount + r.UnknownCount; count > 0 {
		return fmt.Errorf("%d operations got no final answer; the first: %s", count, r.FirstFailure)
	}
	return nil
}
