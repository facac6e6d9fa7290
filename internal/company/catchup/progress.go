package catchup

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/storage"
)

// Progress describes one Fetch.
type Progress struct {
	// Source is the node that supplies the state.
	Source string
	// DoneBytes counts the downloaded and the reused part of TotalBytes.
	DoneBytes, TotalBytes int64
	// DownloadedBytes counts what crossed the network, failed transfers included.
	DownloadedBytes int64
	Elapsed         time.Duration
	// TimeLeft extrapolates the download rate so far. It is zero while unknown.
	TimeLeft time.Duration
	// DamagedSegmentDigests identifies the damaged files that a copy with Target.MustKeepAllIntactBlocks has kept.
	DamagedSegmentDigests []string
	// LostSegmentCount is the number of sealed segments of which the copy has no file, and the archive none either.
	LostSegmentCount int
}

type progressCounter struct {
	source                                 string
	startTime                              time.Time
	doneBytes, totalBytes, downloadedBytes atomic.Int64
	// damagedDigests has a key for each element of Progress.DamagedSegmentDigests.
	damagedDigests   sync.Map
	lostSegmentCount atomic.Int64
}

// newProgressCounter counts the state files and the active segments as to do.
func newProgressCounter(source string, inventory *storage.Inventory) *progressCounter {
	counter := &progressCounter{source: source, startTime: time.Now()}
	for _, file := range inventory.Manifest.State.ListFiles() {
		counter.totalBytes.Add(file.GetFileBytes())
	}
	for _, mark := range inventory.Manifest.Marks {
		counter.totalBytes.Add(mark.GetActiveBytes())
	}
	return counter
}

// countDownload counts the bytes that download reports while they arrive, and on success expectedBytes as done.
func (c *progressCounter) countDownload(expectedBytes int64, download func(onRead func(byteCount int)) error) error {
	var receivedBytes int64
	err := download(func(byteCount int) {
		receivedBytes += int64(byteCount)
		c.downloadedBytes.Add(int64(byteCount))
		c.doneBytes.Add(int64(byteCount))
	})
	if err != nil {
		expectedBytes = 0
	}
	c.doneBytes.Add(expectedBytes - receivedBytes)
	return err
}

func (c *progressCounter) getProgress() Progress {
	progress := Progress{
		Source: c.source, Elapsed: time.Since(c.startTime),
		TotalBytes: c.totalBytes.Load(), DownloadedBytes: c.downloadedBytes.Load(),
		LostSegmentCount: int(c.lostSegmentCount.Load()),
	}
	for key := range c.damagedDigests.Range {
		digest, _ := key.(string)
		progress.DamagedSegmentDigests = append(progress.DamagedSegmentDigests, digest)
	}
	slices.Sort(progress.DamagedSegmentDigests)
	progress.DoneBytes = min(c.doneBytes.Load(), progress.TotalBytes)
	if progress.DownloadedBytes > 0 {
		ratio := float64(progress.TotalBytes-progress.DoneBytes) / float64(progress.DownloadedBytes)
		progress.TimeLeft = time.Duration(float64(progress.Elapsed) * ratio)
	}
	return progress
}

// GetProgress returns the progress of the running Fetch. It is safe for
// concurrent use.
func (c *Client) GetProgress() (progress Progress, isRunning bool) {
	if counter := c.progress.Load(); counter != nil {
		return counter.getProgress(), true
	}
	return Progress{}, false
}
