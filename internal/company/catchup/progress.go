package catchup

import (
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/storage"
)

// Progress describes one Fetch.
type Progress struct {
	// DoneBytes counts the downloaded and the reused part of TotalBytes.
	DoneBytes, TotalBytes int64
	// DownloadedBytes counts what crossed the network, failed transfers included.
	DownloadedBytes int64
	Elapsed         time.Duration
	// TimeLeft extrapolates the download rate so far. It is zero while unknown.
	TimeLeft time.Duration
}

type progressCounter struct {
	startTime                              time.Time
	doneBytes, totalBytes, downloadedBytes atomic.Int64
}

// newProgressCounter counts the state files and the active segments as to do.
func newProgressCounter(inventory *storage.Inventory) *progressCounter {
	counter := &progressCounter{startTime: time.Now()}
	for _, file := range inventory.Manifest.State.ListFiles() {
		counter.totalBytes.Add(file.GetFileBytes())
	}
	for _, mark := range inventory.Manifest.Marks {
		counter.totalBytes.Add(mark.GetActiveBytes())
	}
	return counter
}

func (c *progressCounter) getProgress() Progress {
	progress := Progress{TotalBytes: c.totalBytes.Load(), DownloadedBytes: c.downloadedBytes.Load(), Elapsed: time.Since(c.startTime)}
	progress.DoneBytes = min(c.doneBytes.Load(), progress.TotalBytes)
	if progress.DownloadedBytes > 0 {
		progress.TimeLeft = time.Duration(float64(progress.Elapsed) * float64(progress.TotalBytes-progress.DoneBytes) / float64(progress.DownloadedBytes))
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
