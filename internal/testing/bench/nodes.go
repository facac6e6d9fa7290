package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// agedSampleCount is the number of times that an aged run samples the nodes. Other runs do so at the start and the end.
const agedSampleCount = 12

// The kinds of background work. Each name ends with the unit of its backlog.
const (
	BacklogHistoryIndex = "history_index_entries"
	BacklogFlushes      = "flushes"
	BacklogMerges       = "merge_runs"
	BacklogBackup       = "backup_lag_seconds"
)

// backlogKinds gives the growth from one third of a run to the next that periodic work can show while it keeps up.
var backlogKinds = []struct {
	name      string
	tolerance float64
}{{BacklogHistoryIndex, 5000}, {BacklogFlushes, 0.5}, {BacklogMerges, 4}, {BacklogBackup, 3}}

// NodeSample holds the metrics of one node at one time.
type NodeSample struct {
	Company, Node string
	// Err, unless nil, is why the other fields are missing.
	Err error
	// Time is that of the response.
	RequestTime, Time time.Time
	// The counters restart with the node or its machine.
	CompanySentBytes, ConsortiumSentBytes, StolenSeconds float64
	UserSeconds, SystemSeconds, RunnableSeconds          float64
	Histograms                                           map[HistogramKey]Durations
	// ProcessStartSeconds changes with a restart.
	ProcessStartSeconds float64
	IsLeader            bool
	ThreadLimit         float64
	// IsFlushPending reports work that the node would flush if it were idle.
	IsFlushPending bool
	// Term rises with each election.
	Term float64
	// Only a leader has round trips: to each other node of its company, and to each other company.
	LocalRoundTripSeconds      []float64
	ConsortiumRoundTripSeconds map[string]float64
	// Backlogs is keyed by the kind of work, and lacks those that the node does not do.
	Backlogs map[string]float64
	// LimitCounters is keyed by the name of a limit. A value grows while that limit refuses or delays writes.
	LimitCounters map[string]float64
}

// NodeReport describes one node during the windows.
type NodeReport struct {
	Company string `json:"company"`
	Node    string `json:"node"`
	// Error says why the node has no figures.
	Error string `json:"error,omitempty"`
	*NodeFigures
}

// NodeFigures covers the time from the first to the last sample that a node answered.
type NodeFigures struct {
	// The bytes are TCP payload to the nodes of the same company, and to those of other companies.
	CompanySentBytes             float64            `json:"company_sent_bytes"`
	CompanySentBytesPerSecond    float64            `json:"company_sent_bytes_per_second"`
	ConsortiumSentBytes          float64            `json:"consortium_sent_bytes"`
	ConsortiumSentBytesPerSecond float64            `json:"consortium_sent_bytes_per_second"`
	StolenCPUCores               float64            `json:"stolen_cpu_cores"`
	Backlogs                     map[string]Backlog `json:"backlog"`
	NodeTimes
}

// Backlog is the amount of one kind of unfinished background work.
type Backlog struct {
	Start float64 `json:"start"`
	End   float64 `json:"end"`
	// IsGrowing is determined only for the aged mix.
	IsGrowing bool `json:"growing,omitempty"`
}

// collectSamples returns the results of Runner.SampleNodes at even intervals from startTime until duration later.
func (r *Runner) collectSamples(
	ctx context.Context, startTime time.Time, duration time.Duration,
) (rounds [][]NodeSample) {
	sampleCount := 2
	if r.config.isAged() {
		sampleCount = agedSampleCount
	}
	interval := duration / time.Duration(sampleCount-1)
	rounds = make([][]NodeSample, 0, sampleCount)
	// The rounds overlap, so that a node that does not answer delays no sample of another.
	var running sync.WaitGroup
	for len(rounds) < sampleCount && ctx.Err() == nil {
		timing.Sleep(ctx, time.Until(startTime.Add(time.Duration(len(rounds))*interval)))
		rounds = append(rounds, nil)
		round := &rounds[len(rounds)-1]
		// A cancelled run also needs its last sample.
		running.Go(func() { *round = r.SampleNodes(context.WithoutCancel(ctx)) })
	}
	running.Wait()
	return rounds
}

// addNodes adds the figures of each node, and the largest backlogs of the honest companies.
func (r *Report) addNodes(rounds [][]NodeSample) {
	if len(rounds) < 2 {
		return
	}
	r.Backlogs = map[string]Backlog{}
	stages := newStageTable()
	for index, first := range rounds[0] {
		node := NodeReport{Company: first.Company, Node: first.Node, Error: "its first response came after the last request"}
		var samples []NodeSample
		for _, round := range rounds {
			if err := round[index].Err; err != nil {
				node.Error = err.Error()
			} else if len(samples) == 0 || !round[index].RequestTime.Before(samples[len(samples)-1].Time) {
				// Overlapping requests can be answered out of order, which would resemble a restart.
				samples = append(samples, round[index])
			}
		}
		if len(samples) >= 2 {
			node.Error, node.NodeFigures = "", summarizeNode(samples)
			if !slices.Contains(r.Config.FaultyCompanies, node.Company) {
				r.includeBacklogs(node.Backlogs)
				r.includeReachedLimits(samples)
				stages.addNode(samples)
				if samples[len(samples)-1].Term > samples[0].Term && !slices.Contains(r.CompaniesWithElection, node.Company) {
					r.CompaniesWithElection = append(r.CompaniesWithElection, node.Company)
				}
			}
		}
		r.Nodes = append(r.Nodes, node)
	}
	r.addStages(stages)
}

func (r *Report) includeBacklogs(backlogs map[string]Backlog) {
	for kind, backlog := range backlogs {
		largest := r.Backlogs[kind]
		r.Backlogs[kind] = Backlog{
			max(largest.Start, backlog.Start), max(largest.End, backlog.End), largest.IsGrowing || backlog.IsGrowing,
		}
		if backlog.IsGrowing {
			r.IsBacklogGrowing, r.IsWithinLimits = true, false
		}
	}
}

func summarizeNode(samples []NodeSample) *NodeFigures {
	figures, stolenSeconds := &NodeFigures{Backlogs: map[string]Backlog{}}, 0.0
	for index, sample := range samples[1:] {
		figures.CompanySentBytes += getIncrease(samples[index].CompanySentBytes, sample.CompanySentBytes)
		figures.ConsortiumSentBytes += getIncrease(samples[index].ConsortiumSentBytes, sample.ConsortiumSentBytes)
		stolenSeconds += getIncrease(samples[index].StolenSeconds, sample.StolenSeconds)
	}
	seconds := max(samples[len(samples)-1].Time.Sub(samples[0].Time), time.Millisecond).Seconds()
	figures.CompanySentBytesPerSecond = roundFigure(figures.CompanySentBytes / seconds)
	figures.ConsortiumSentBytesPerSecond = roundFigure(figures.ConsortiumSentBytes / seconds)
	figures.StolenCPUCores = roundFigure(stolenSeconds / seconds)
	figures.NodeTimes = computeNodeTimes(samples, seconds)
	for _, kind := range backlogKinds {
		var values []float64
		for _, sample := range samples {
			if value, found := sample.Backlogs[kind.name]; found {
				values = append(values, roundFigure(value))
			}
		}
		if len(values) > 0 {
			figures.Backlogs[kind.name] = Backlog{values[0], values[len(values)-1], isBacklogGrowing(values, kind.tolerance)}
		}
	}
	return figures
}

// getIncrease returns the growth of a counter that may have restarted from 0.
func getIncrease(previous, current float64) float64 {
	if current < previous {
		return current
	}
	return current - previous
}

// isBacklogGrowing reports whether the minimum of each third of values exceeds that of the third before by more than
// tolerance. Minima ignore the peaks of periodic work, and two comparisons ignore a single long job.
func isBacklogGrowing(values []float64, tolerance float64) bool {
	count := len(values) / 3
	if count == 0 {
		return false
	}
	middle := slices.Min(values[count : len(values)-count])
	return middle > slices.Min(values[:count])+tolerance && slices.Min(values[len(values)-count:]) > middle+tolerance
}

func (r *Report) writeBacklogs(output io.Writer) {
	var parts []string
	for _, kind := range backlogKinds {
		if backlog, found := r.Backlogs[kind.name]; found {
			part := fmt.Sprintf("%s %.10g to %.10g", strings.ReplaceAll(kind.name, "_", " "), backlog.Start, backlog.End)
			if backlog.IsGrowing {
				part += " (growing)"
			}
			parts = append(parts, part)
		}
	}
	if len(parts) > 0 {
		fmt.Fprintf(output, "Backlog\t%s\n", strings.Join(parts, "; "))
	}
}

// writeSentBytes prints one line for each company.
func (r *Report) writeSentBytes(output io.Writer) {
	if len(r.Nodes) == 0 {
		return
	}
	fmt.Fprint(output, "Sent\tkB/s of each node, inside its company / to other companies")
	for index, node := range r.Nodes {
		separator := ", "
		if index == 0 || node.Company != r.Nodes[index-1].Company {
			separator = "\n\t" + node.Company + ": "
		}
		if node.NodeFigures == nil {
			fmt.Fprintf(output, "%s%s unknown (%s)", separator, node.Node, node.Error)
		} else {
			fmt.Fprintf(output, "%s%s %.0f / %.0f", separator, node.Node, node.CompanySentBytesPerSecond/1000,
				node.ConsortiumSentBytesPerSecond/1000)
		}
	}
	fmt.Fprintln(output)
}
