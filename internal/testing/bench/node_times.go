package bench

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/internal/platform/stage"
)

// NodeTimes divides the time of a node's threads. Each figure is a mean number of threads, or of syncs.
type NodeTimes struct {
	// IsLeader and ThreadLimit, which is GOMAXPROCS, are those of the last sample.
	IsLeader    bool    `json:"leader"`
	ThreadLimit float64 `json:"thread_limit"`
	// UserCores is computation, and SystemCores is mostly sending, receiving, writing and wake-ups.
	UserCores   float64 `json:"user_cores"`
	SystemCores float64 `json:"system_cores"`
	// RunnableCores waited for a processor.
	RunnableCores float64 `json:"runnable_cores"`
	// IdleCores is the rest of ThreadLimit, which waited for syncs, messages and timers.
	IdleCores float64 `json:"idle_cores"`
	// RunningSyncCount is the mean number of frames of the company log that were on their way to the disk.
	RunningSyncCount float64 `json:"running_sync_count"`
}

func computeNodeTimes(samples []NodeSample, seconds float64) NodeTimes {
	getRate := func(getCounter func(*NodeSample) float64) (rate float64) {
		for index := 1; index < len(samples); index++ {
			rate += getIncrease(getCounter(&samples[index-1]), getCounter(&samples[index])) / seconds
		}
		return roundFigure(rate)
	}
	last := &samples[len(samples)-1]
	times := NodeTimes{
		IsLeader: last.IsLeader, ThreadLimit: last.ThreadLimit,
		UserCores:     getRate(func(sample *NodeSample) float64 { return sample.UserSeconds }),
		SystemCores:   getRate(func(sample *NodeSample) float64 { return sample.SystemSeconds }),
		RunnableCores: getRate(func(sample *NodeSample) float64 { return sample.RunnableSeconds }),
		RunningSyncCount: getRate(func(sample *NodeSample) float64 {
			return sample.Histograms[HistogramKey{GroupStep, stage.LogSync.String()}].SumSeconds
		}),
	}
	times.IdleCores = roundFigure(max(0, times.ThreadLimit-times.UserCores-times.SystemCores-times.RunnableCores))
	return times
}

// writeNodeTimes prints the spread of each figure over the leaders and over the followers of the honest companies.
func (r *Report) writeNodeTimes(output io.Writer) {
	fmt.Fprintln(output, "CORES OF A NODE\tSPREAD OF THE LEADERS\tSPREAD OF THE FOLLOWERS")
	for _, row := range []struct {
		name     string
		getValue func(*NodeFigures) float64
	}{
		{"computing", func(node *NodeFigures) float64 { return node.UserCores }},
		{"in system calls", func(node *NodeFigures) float64 { return node.SystemCores }},
		{"waiting for a processor", func(node *NodeFigures) float64 { return node.RunnableCores }},
		{"idle, of GOMAXPROCS", func(node *NodeFigures) float64 { return node.IdleCores }},
		{"stolen from its machine", func(node *NodeFigures) float64 { return node.StolenCPUCores }},
		{"syncs in progress", func(node *NodeFigures) float64 { return node.RunningSyncCount }},
	} {
		fmt.Fprint(output, "  ", row.name)
		for _, isLeader := range []bool{true, false} {
			valueByNode := map[string]float64{}
			for _, node := range r.Nodes {
				if node.NodeFigures != nil && node.IsLeader == isLeader &&
					!slices.Contains(r.Config.FaultyCompanies, node.Company) {
					valueByNode[node.Company+"-"+strings.TrimPrefix(node.Node, node.Company+"-")] = row.getValue(node.NodeFigures)
				}
			}
			if fmt.Fprint(output, "\t"); len(valueByNode) > 0 {
				fmt.Fprint(output, computeSpread(valueByNode).format("%.2f"))
			}
		}
		fmt.Fprintln(output)
	}
	fmt.Fprintln(output)
}
