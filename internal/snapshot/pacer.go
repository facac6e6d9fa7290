package snapshot

import (
	"time"

	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/platform/background"
)

// urgentAfter is the time from which the hashing of a point no longer pauses. It is 40% of the time between two points
// under load, or during a join.
var urgentAfter = map[commitment.Kind]time.Duration{
	commitment.KindTable:    commitment.TableInterval * 2 / 5,
	commitment.KindSnapshot: commitment.JoinSnapshotInterval * 2 / 5,
}

// recordsPerStep pages take about half a millisecond.
const recordsPerStep = 128

// pacer charges the hashing of one point to the background budget. Every node starts it at the same slot, so at full
// speed it would take a processor from all of them at once (journal/two-lanes.md).
type pacer struct {
	job         background.Job
	getMinShare func() float64
	recordCount int
}

func (c *Committer) newPacer(kind commitment.Kind) *pacer {
	startTime := time.Now()
	return &pacer{job: c.budget.NewJob(), getMinShare: func() float64 {
		if len(c.queues[kind]) > 0 { // A later point is waiting.
			return 1
		}
		return background.GetRisingShare(startTime, urgentAfter[kind])
	}}
}

// countRecord is called for each page or row.
func (p *pacer) countRecord() {
	if p.recordCount++; p.recordCount%recordsPerStep == 0 {
		p.job.Yield(p.getMinShare())
	}
}
