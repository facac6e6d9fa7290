package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"
)

// The honest participants together send these fractions of the handoffs and of the private writes, in equal shares.
const (
	participantHandoffShare = 0.5
	participantPrivateShare = 0.01
)

// ParticipantReport describes all honest participants as one company, because each alone has too few samples for a p99.
type ParticipantReport struct {
	Figures
	Pauses
	IsWithinLimits bool    `json:"within_limits"`
	Private        Latency `json:"private"`
	Shared         Latency `json:"shared"`
	Read           Latency `json:"read"`
	// MeanCPUCores and MemoryMaxBytes are those of one node. They are nil unless Runner.GetNodeUsage is set.
	MeanCPUCores   *float64 `json:"mean_cpu_cores"`
	MemoryMaxBytes *int64   `json:"memory_max_bytes"`
}

func (c *Config) isParticipant(company int) bool {
	return slices.Contains(c.Participants, c.Companies[company])
}

// computeSenderShares returns, for each of senders, its element of the Runner's fields with these names.
func (c *Config) computeSenderShares(senders []int) (shares, handoffShares, voterShares []float64) {
	voterCount := len(slices.DeleteFunc(slices.Clone(senders), c.isParticipant))
	privateFraction, handoffFraction := participantPrivateShare, participantHandoffShare
	switch voterCount {
	case len(senders):
		privateFraction, handoffFraction = 0, 0
	case 0:
		privateFraction, handoffFraction = 1, 1
	}
	private := computeShares(voterCount, c.LargestShare, c.SmallestShare)
	handoffs, participantCount := computeHandoffShares(private), float64(len(senders)-voterCount)
	for _, company := range senders {
		if c.isParticipant(company) {
			shares, voterShares = append(shares, privateFraction/participantCount), append(voterShares, 0)
			handoffShares = append(handoffShares, handoffFraction/participantCount)
			continue
		}
		shares, voterShares = append(shares, (1-privateFraction)*private[0]), append(voterShares, handoffs[0])
		handoffShares = append(handoffShares, (1-handoffFraction)*handoffs[0])
		private, handoffs = private[1:], handoffs[1:]
	}
	if voterCount == 0 {
		voterShares = handoffShares
	}
	return shares, handoffShares, voterShares
}

// addParticipants sets r.Participants, and adds their writes and failures to the totals.
func (r *Report) addParticipants(duration time.Duration, statistics *companyStatistics) {
	if len(r.Config.Participants) == 0 {
		return
	}
	config := r.Config
	config.SharedLimit = config.ParticipantLimit
	own := buildReport(&config, r.Rate, duration, []*companyStatistics{statistics})
	r.Participants = &ParticipantReport{
		Figures: own.Companies[0].Figures, Pauses: own.Pauses, IsWithinLimits: own.IsWithinLimits,
		Private: own.Private, Shared: own.Shared, Read: own.Read,
	}
	r.OfferedPerSecond = roundFigure(r.OfferedPerSecond + own.OfferedPerSecond)
	r.CommittedPerSecond = roundFigure(r.CommittedPerSecond + own.CommittedPerSecond)
	for index, window := range own.Windows {
		r.Windows[index].include(window.CommittedPerSecond, 0, 0)
	}
	r.RefusedCount, r.UnknownCount = r.RefusedCount+own.RefusedCount, r.UnknownCount+own.UnknownCount
	r.FirstFailure, r.IsWithinLimits = cmp.Or(r.FirstFailure, own.FirstFailure), r.IsWithinLimits && own.IsWithinLimits
}

func (r *Report) writeParticipants(output io.Writer) {
	p := r.Participants
	if p == nil {
		return
	}
	fmt.Fprintf(output, "Participants\t%d, with %.0f of those writes/s", len(r.Config.Participants), p.CommittedPerSecond)
	if p.MeanCPUCores != nil {
		fmt.Fprintf(output, "; %.3f cores each; the largest holds %d MiB", *p.MeanCPUCores, *p.MemoryMaxBytes>>20)
	}
	fmt.Fprintln(output)
	const suffix = "; worst window p99 %.1f ms, limit %s"
	writeLatency(output, "  private", p.Private, fmt.Sprintf(suffix, p.PrivateP99Ms, r.Config.PrivateLimit))
	writeLatency(output, "  handoffs", p.Shared, fmt.Sprintf(suffix, p.SharedP99Ms, r.Config.ParticipantLimit))
}
