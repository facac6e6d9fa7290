package placement

import (
	"slices"
	"time"
)

// lossWindow is the time within which packet loss at one node shows on most of its links.
const lossWindow = 1500 * time.Millisecond

// attributeLinkDelays takes a sample of each link to voters, and returns the delay that this node causes. Either end
// can delay a link. The delay is this node's if a majority's links have it now. It is also this node's if they had it
// within lossWindow, and one to a punctual node has it now, because packets are not lost on all links at once.
func attributeLinkDelays(now time.Time, voters []*peer) time.Duration {
	if len(voters) < 2 {
		return 0
	}
	var currentDelays, recentDelays []time.Duration
	var highestDelay time.Duration
	for _, p := range voters {
		delay := p.inboundDelays.getPeak(now, currentDelayWindow) + p.report.InboundDelay
		p.linkDelays.addSample(now, delay)
		currentDelays = append(currentDelays, delay)
		recentDelays = append(recentDelays, p.linkDelays.getPeak(now, lossWindow))
		if delay > 2*p.report.PeakDelay {
			highestDelay = max(highestDelay, delay)
		}
	}
	return max(getLowerMedian(currentDelays), min(highestDelay, getLowerMedian(recentDelays)))
}

// getLowerMedian sorts delays. Among a node's links, the result is that of the last one that a majority needs.
func getLowerMedian(delays []time.Duration) time.Duration {
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}
