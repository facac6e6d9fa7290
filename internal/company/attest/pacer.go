package attest

import (
	"io"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// maxHashingTime is the longest time over which the pages of one table are spread. Under load they then take an
	// even share of a processor. A client waits for a requested point, which takes at most half as long.
	maxHashingTime = commitment.TableInterval * 8 / 10
	// maxPageInterval is far more than a page takes, and a few changed pages still cause no delay.
	maxPageInterval = 120 * time.Microsecond
	// pagesPerBurst take about a quarter of a millisecond.
	pagesPerBurst = 128
)

// pagePacer spreads the hashing of a table over time. Every node starts it at the same slot, so at full speed it
// would take a processor from all of them at once, and no majority would be free to commit (journal/two-lanes.md).
type pagePacer struct {
	// isSuperseded reports that a later point is waiting.
	isSuperseded func() bool
	startTime    time.Time
	pageInterval time.Duration
	hashedCount  int
	hasher       custody.PageHasher
}

// start begins a table with pageCount changed pages. It will take less than the time since the previous start.
func (p *pagePacer) start(pageCount int, isRequested bool) {
	duration := min(maxHashingTime, min(time.Since(p.startTime), time.Hour)*8/10)
	p.pageInterval = min(maxPageInterval, duration/time.Duration(max(1, pageCount)))
	if isRequested {
		p.pageInterval /= 2
	}
	p.startTime, p.hashedCount = time.Now(), 0
}

func (p *pagePacer) hashPages(hashes []tlog.Hash, pages [][]byte) []tlog.Hash {
	p.hashedCount += len(pages)
	if p.hashedCount%pagesPerBurst < len(pages) && !p.isSuperseded() {
		time.Sleep(time.Until(p.startTime.Add(time.Duration(p.hashedCount) * p.pageInterval)))
	}
	return p.hasher.AppendPageHashes(hashes, pages)
}

// getSnapshotBusyFraction spreads the hashing of a snapshot over up to about a minute, unless a company waits for it.
func getSnapshotBusyFraction(capture *sharedlane.Capture) float64 {
	const rowsPerMinute, minBusyFraction = 150e6, 0.03
	if isSnapshotAwaited(capture) {
		return 1
	}
	return max(float64(capture.Rows.GetRowCount())/rowsPerMinute, minBusyFraction)
}

// isSnapshotAwaited reports whether capture is for a company that is joining, or has replaced its signing key.
func isSnapshotAwaited(capture *sharedlane.Capture) bool {
	position := &capture.Position
	return len(position.Config.NonVotingMembers) > 0 || position.Config.Epoch > position.Checkpoint.Epoch
}

// pacedWriter makes its caller take busyFraction of a processor.
type pacedWriter struct {
	io.Writer
	busyFraction float64
	dutyCycle    timing.DutyCycle
}

func (w *pacedWriter) Write(data []byte) (int, error) {
	w.dutyCycle.YieldProcessor(w.busyFraction)
	return w.Writer.Write(data)
}
