package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/internal/platform/stage"
)

// The values of HistogramKey.Group.
const (
	GroupPrivate = "private"
	GroupShared  = "shared"
	GroupStep    = "step"
	GroupVote    = "vote"
)

// RequestName is the HistogramKey.Name of the whole time for which a node holds a request, traced or not.
const RequestName = "request"

// diskLimitQuantile of the synced writes counts as the disk's own latency, without a queue.
const diskLimitQuantile = 0.1

// HistogramKey names a stage of a scope, a step, or the vote delay of a voter.
type HistogramKey struct{ Group, Name string }

// StageReport describes one HistogramKey during the windows, over the honest companies.
type StageReport struct {
	Group string `json:"group"`
	Name  string `json:"name"`
	// LimitMs is the least time that the disks and the network allow, by Report.Hardware.
	LimitMs float64 `json:"limit_ms"`
	P50Ms   float64 `json:"p50_ms"`
	P99Ms   float64 `json:"p99_ms"`
	// MeanMs of a stage is taken over all traced writes of its scope, so the means add up to that of RequestName.
	MeanMs       float64 `json:"mean_ms"`
	SampleCount  int64   `json:"sample_count"`
	CompanyP50Ms Spread  `json:"company_p50_ms"`
	CompanyP99Ms Spread  `json:"company_p99_ms"`
}

// Spread holds the values that half of the companies or nodes, 90% and all of them do not exceed.
type Spread struct {
	Half   float64 `json:"half"`
	Ninety float64 `json:"ninety"`
	Last   float64 `json:"last"`
	// LastName is the company or node with the highest value.
	LastName string `json:"last_name"`
}

// computeSpread needs at least one value.
func computeSpread(valueByName map[string]float64) Spread {
	names := slices.Sorted(maps.Keys(valueByName))
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(valueByName[a], valueByName[b]) })
	getValue := func(fraction float64) float64 {
		return roundFigure(valueByName[names[int(math.Ceil(fraction*float64(len(names))))-1]])
	}
	return Spread{getValue(0.5), getValue(0.9), getValue(1), names[len(names)-1]}
}

// Hardware holds the measured times from which the limits of the stages follow. Each is that of the median company.
type Hardware struct {
	// DiskWriteMs is the 10th percentile of a synced write of the company log.
	DiskWriteMs float64 `json:"disk_write_ms"`
	// The round trips are the least recent ones from a leader to the median node of its company, and to the median voter.
	LocalRoundTripMs      float64 `json:"local_round_trip_ms"`
	ConsortiumRoundTripMs float64 `json:"consortium_round_trip_ms"`
}

// getLimitMs returns the limit of a stage or a step. A commit needs a local round trip and one synced write. The
// proposer's commit overlaps that of the voters, so it counts only for the proposer's own writes.
func (h Hardware) getLimitMs(limited stage.Stage) float64 {
	switch limited {
	case stage.Commit, stage.OwnProposal, stage.VoteCommit, stage.SecondVoteCommit, stage.WeaveCommit:
		return h.LocalRoundTripMs + h.DiskWriteMs
	case stage.Proposal, stage.ProposalExchange:
		return h.ConsortiumRoundTripMs
	case stage.VoteExchange, stage.SecondVoteExchange, stage.Certificate:
		return h.ConsortiumRoundTripMs / 2
	case stage.LogSync, stage.DiskWrite:
		return h.DiskWriteMs
	default:
		return 0
	}
}

// stageTable collects the histograms of the honest companies during the windows.
type stageTable struct {
	// histograms is keyed by company too.
	histograms                            map[HistogramKey]map[string]*Durations
	localRoundTrips, consortiumRoundTrips map[string]float64
}

func newStageTable() *stageTable {
	return &stageTable{map[HistogramKey]map[string]*Durations{}, map[string]float64{}, map[string]float64{}}
}

// addNode takes the samples of one node, in order.
func (t *stageTable) addNode(samples []NodeSample) {
	for previousIndex, sample := range samples[1:] {
		for key, histogram := range sample.Histograms {
			if t.histograms[key] == nil {
				t.histograms[key] = map[string]*Durations{}
			}
			total := cmp.Or(t.histograms[key][sample.Company], new(Durations))
			total.add(histogram, 1)
			if previous := &samples[previousIndex]; previous.ProcessStartSeconds == sample.ProcessStartSeconds {
				total.add(previous.Histograms[key], -1)
			}
			if total.getCount() > 0 {
				t.histograms[key][sample.Company] = total
			}
		}
		if sample.IsLeader {
			t.localRoundTrips[sample.Company] = 1000 * getMedian(sample.LocalRoundTripSeconds)
			roundTrips := slices.Collect(maps.Values(sample.ConsortiumRoundTripSeconds))
			t.consortiumRoundTrips[sample.Company] = 1000 * getMedian(roundTrips)
		}
	}
}

// getMedian returns 0 for no values.
func getMedian(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}

func (t *stageTable) measureHardware() Hardware {
	var diskWrites []float64
	for _, histogram := range t.histograms[HistogramKey{GroupStep, stage.DiskWrite.String()}] {
		diskWrites = append(diskWrites, histogram.getQuantileMs(diskLimitQuantile))
	}
	return Hardware{
		roundFigure(getMedian(diskWrites)), roundFigure(getMedian(slices.Collect(maps.Values(t.localRoundTrips)))),
		roundFigure(getMedian(slices.Collect(maps.Values(t.consortiumRoundTrips)))),
	}
}

// summarizeRow merges the companies' histograms of key. Each sample has the weight that getWeight returns for its
// company, and the mean is taken over totalWeight, or over the samples if that is 0.
func (t *stageTable) summarizeRow(
	key HistogramKey, getWeight func(company string) float64, totalWeight float64,
) (row StageReport, hasSamples bool) {
	if len(t.histograms[key]) == 0 {
		return row, false
	}
	row.Group, row.Name = key.Group, key.Name
	var merged Durations
	medians, tails := map[string]float64{}, map[string]float64{}
	for company, histogram := range t.histograms[key] {
		merged.add(*histogram, getWeight(company))
		medians[company], tails[company] = histogram.getQuantileMs(0.5), histogram.getQuantileMs(0.99)
		row.SampleCount += int64(histogram.getCount())
	}
	row.P50Ms, row.P99Ms = merged.getQuantileMs(0.5), merged.getQuantileMs(0.99)
	row.MeanMs = roundFigure(1000 * merged.SumSeconds / cmp.Or(totalWeight, merged.getCount(), 1))
	row.CompanyP50Ms, row.CompanyP99Ms = computeSpread(medians), computeSpread(tails)
	return row, true
}

// summarizeScope returns the stages of one scope, and then RequestName. The companies count by their rates, as in the
// clients' latencies, although each node traces equally many writes.
func (t *stageTable) summarizeScope(group string, hardware Hardware, rateByCompany map[string]float64) []StageReport {
	summarize := func(name, countedName string) (StageReport, bool) {
		counted, totalWeight := t.histograms[HistogramKey{group, countedName}], 0.0
		for company := range counted {
			totalWeight += rateByCompany[company]
		}
		return t.summarizeRow(HistogramKey{group, name}, func(company string) float64 {
			if counted[company] == nil {
				return 0
			}
			return rateByCompany[company] / counted[company].getCount()
		}, totalWeight)
	}
	var rows []StageReport
	var totalLimitMs float64
	for current := range stage.FirstStep {
		if row, hasSamples := summarize(current.String(), stage.Dispatch.String()); hasSamples {
			row.LimitMs = roundFigure(hardware.getLimitMs(current))
			rows = append(rows, row)
			if current != stage.OwnProposal && current != stage.ProposalExchange { // The total is that of the other companies.
				totalLimitMs += row.LimitMs
			}
		}
	}
	if row, hasSamples := summarize(RequestName, RequestName); hasSamples && len(rows) > 0 {
		row.LimitMs = roundFigure(totalLimitMs)
		rows = append(rows, row)
	}
	return rows
}

// addStages sets Stages and Hardware.
func (r *Report) addStages(table *stageTable) {
	r.Hardware = table.measureHardware()
	rateByCompany := map[string]float64{}
	for _, company := range r.Companies {
		rateByCompany[company.Name] = company.CommittedPerSecond
	}
	r.Stages = slices.Concat(table.summarizeScope(GroupPrivate, r.Hardware, rateByCompany),
		table.summarizeScope(GroupShared, r.Hardware, rateByCompany))
	addRow := func(key HistogramKey, limitMs float64) {
		if row, hasSamples := table.summarizeRow(key, func(string) float64 { return 1 }, 0); hasSamples {
			row.LimitMs = roundFigure(limitMs)
			r.Stages = append(r.Stages, row)
		}
	}
	for step := stage.FirstStep; step < stage.Count; step++ {
		addRow(HistogramKey{GroupStep, step.String()}, r.Hardware.getLimitMs(step))
	}
	for _, key := range slices.SortedFunc(maps.Keys(table.histograms), func(a, b HistogramKey) int {
		return cmp.Compare(a.Name, b.Name)
	}) {
		if key.Group == GroupVote {
			addRow(key, r.Hardware.getLimitMs(stage.VoteCommit)+r.Hardware.getLimitMs(stage.VoteExchange))
		}
	}
}

var groupHeadings = map[string]string{
	GroupPrivate: "PRIVATE WRITE", GroupShared: "HANDOFF", GroupStep: "WITHIN THE STAGES", GroupVote: "VOTE DELAY OF",
}

// WriteStages prints where the time went, for a person. Tabs separate columns.
func (r *Report) WriteStages(output io.Writer) {
	if len(r.Stages) == 0 {
		return
	}
	fmt.Fprintf(output, "Times are in ms. The limits follow from a synced write of %.2f, and round trips of %.2f "+
		"inside a company and %.2f between two.\n", r.Hardware.DiskWriteMs, r.Hardware.LocalRoundTripMs,
		r.Hardware.ConsortiumRoundTripMs)
	fmt.Fprint(output, "A mean is over all writes, also those without the stage. Half, 90% and all of the companies or "+
		"nodes are within a spread.\n\n")
	var sumMs float64
	for index, row := range r.Stages {
		if index == 0 || row.Group != r.Stages[index-1].Group {
			fmt.Fprintf(output, "%s\tLIMIT\tP50\tP99\tMEAN\tSPREAD OF P50\tSPREAD OF P99\n", groupHeadings[row.Group])
			sumMs = 0
		}
		isTotal := row.Name == RequestName && (row.Group == GroupPrivate || row.Group == GroupShared)
		name := row.Name
		if isTotal {
			fmt.Fprintf(output, "  sum of the stages\t\t\t\t%.2f\t\t\n", sumMs)
			name = "on the node"
		}
		sumMs += row.MeanMs
		fmt.Fprintf(output, "  %s\t%.1f\t%.2f\t%.1f\t%.2f\t%s\t%s\n", name, row.LimitMs, row.P50Ms, row.P99Ms, row.MeanMs,
			row.CompanyP50Ms.format("%.1f"), row.CompanyP99Ms.format("%.1f"))
		if isTotal {
			latency := map[string]Latency{GroupPrivate: r.Private, GroupShared: r.Shared}[row.Group]
			fmt.Fprintf(output, "  at the client\t%.1f\t%.2f\t%.1f\t%.2f\t\t\n", row.LimitMs+r.Hardware.LocalRoundTripMs,
				latency.P50Ms, latency.P99Ms, latency.MeanMs)
		}
	}
	fmt.Fprintln(output)
	r.writeNodeTimes(output)
}

func (s Spread) format(verb string) string {
	return fmt.Sprintf(verb+" / "+verb+" / "+verb+" %s", s.Half, s.Ninety, s.Last, s.LastName)
}
