package snapshot

import (
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/contract/custody"
)

const (
	// maxHashingTime is the longest time over which the pages of one table are spread.
	maxHashingTime = 4 * time.Second
	// maxPageInterval is about twenty times what a page takes, so a few changed pages cause no delay.
	maxPageInterval = 60 * time.Microsecond
	// pagesPerBurst take about half a millisecond.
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
}

// start begins a table with pageCount changed pages. It will take at most half of the time since the previous start.
func (p *pagePacer) start(pageCount int) {
	duration := min(maxHashingTime, time.Since(p.startTime)/2)
	p.pageInterval = min(maxPageInterval, duration/time.Duration(max(1, pageCount)))
	p.startTime, p.hashedCount = time.Now(), 0
}

func (p *pagePacer) hashPage(rows []byte) tlog.Hash {
	p.hashedCount++
	if p.hashedCount%pagesPerBurst == 0 && !p.isSuperseded() {
		time.Sleep(time.Until(p.startTime.Add(time.Duration(p.hashedCount) * p.pageInterval)))
	}
	return custody.HashPage(rows)
}
