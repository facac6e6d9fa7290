package attest

import (
	"time"

	"github.com/nerova-freight/ledger/contract/commitment"
)

// replayPointCount consecutive early points show a replay. One can follow from a jump of the shared time.
const replayPointCount = 2

// replayDetector recognizes a node that executes old slots. The other companies have certified their points long ago,
// and hashing them would take a processor and keep a copy of every row that changes meanwhile.
type replayDetector struct {
	// sharedTime and arrivalTime are those of the last point of commitment.KindTable.
	sharedTime  int64
	arrivalTime time.Time
	// earlyCount counts the consecutive points that arrived in less than half of the shared time between them.
	earlyCount int
}

func (d *replayDetector) recordPoint(point commitment.Point, now time.Time) {
	if point.Kind != commitment.KindTable {
		return
	}
	d.earlyCount++
	if now.Sub(d.arrivalTime).Milliseconds() >= (point.Time-d.sharedTime)/2 {
		d.earlyCount = 0
	}
	d.sharedTime, d.arrivalTime = point.Time, now
}

func (d *replayDetector) isReplaying(now time.Time) bool {
	return d.earlyCount >= replayPointCount && now.Sub(d.arrivalTime) < commitment.TableInterval/2
}
