package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// ChangedLimit is a limit or a node setting whose value differs from that of a new production consortium.
type ChangedLimit struct {
	Name    string `json:"name"`
	Value   string `json:"value"`
	Default string `json:"default"`
}

// ReachedLimit is a limit that refused or delayed the writes of honest companies during the windows.
type ReachedLimit struct {
	Name      string   `json:"name"`
	Companies []string `json:"companies"`
}

// includeReachedLimits adds the limits whose counters grew between the samples of one node.
func (r *Report) includeReachedLimits(samples []NodeSample) {
	for previousIndex, sample := range samples[1:] {
		for _, name := range slices.Sorted(maps.Keys(sample.LimitCounters)) {
			if getIncrease(samples[previousIndex].LimitCounters[name], sample.LimitCounters[name]) == 0 {
				continue
			}
			index := slices.IndexFunc(r.ReachedLimits, func(limit ReachedLimit) bool { return limit.Name == name })
			if index < 0 {
				index, r.ReachedLimits = len(r.ReachedLimits), append(r.ReachedLimits, ReachedLimit{Name: name})
			}
			if limit := &r.ReachedLimits[index]; !slices.Contains(limit.Companies, sample.Company) {
				limit.Companies = append(limit.Companies, sample.Company)
			}
		}
	}
}

func (r *Report) writeChangedAndReachedLimits(output io.Writer) {
	if len(r.Nodes) == 0 {
		return
	}
	var changed, reached []string
	for _, limit := range r.ChangedLimits {
		changed = append(changed, fmt.Sprintf("%s is %s instead of %s", limit.Name, limit.Value, limit.Default))
	}
	for _, limit := range r.ReachedLimits {
		reached = append(reached, fmt.Sprintf("%s: %s", limit.Name, strings.Join(limit.Companies, ", ")))
	}
	writeList(output, "Changed", changed, "no limit differs from its default")
	writeList(output, "Reached", reached, "no limit refused or delayed a write")
}

// writeList prints one line for each of items, or emptyText if there is none.
func writeList(output io.Writer, heading string, items []string, emptyText string) {
	if len(items) == 0 {
		items = []string{emptyText}
	}
	fmt.Fprintf(output, "%s\t%s\n", heading, strings.Join(items, "\n\t"))
}
