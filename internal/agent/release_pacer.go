package agent

import "time"

const (
	// For each busyTimePerCredit for which the quorum's links are busy, they may idle for one unit of time, and for at
	// most maxReleaseCredit at once. While a member catches up, they may idle for as long as they were busy.
	busyTimePerCredit = 3
	maxReleaseCredit  = time.Second
)

// releasePacer decides when the company's next batch may be sent. While the links are the limit, it keeps them in step.
// Otherwise the members behind the f slowest links would fall ever further behind the quorum, and then fetch the same
// batches over links that are full too. A faulty member can use this to idle saturated links for half of the
// time, but cannot delay a batch that the quorum's links take at once.
type releasePacer struct {
	// releasedNumber is the last batch that may be sent.
	releasedNumber uint64
	// credit is how long the quorum's links may still idle. It was computed at updatedAt.
	credit, updatedAt time.Duration
	wasQuorumBusy     bool
}

// updateCredit takes whether every quorum includes a link with queued batches.
func (p *releasePacer) updateCredit(now time.Duration, isQuorumBusy, isMemberBehind bool) {
	if elapsed := now - p.updatedAt; isQuorumBusy && p.wasQuorumBusy {
		if !isMemberBehind {
			elapsed /= busyTimePerCredit
		}
		p.credit = min(p.credit+elapsed, maxReleaseCredit)
	} else if !isQuorumBusy {
		p.credit = max(p.credit-elapsed, 0)
	}
	p.updatedAt, p.wasQuorumBusy = now, isQuorumBusy
}

// canRelease takes the number of links whose queues are full.
func (p *releasePacer) canRelease(fullCount, faultCount int) bool {
	return fullCount == 0 || fullCount <= faultCount && p.credit == 0
}
