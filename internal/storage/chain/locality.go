package chain

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// GetOrRequestCopy requests a copy after copyRequestDelay, and then checks for it every copyPollInterval.
const (
	copyRequestDelay = 3 * time.Second
	copyPollInterval = 50 * time.Millisecond
)

// IsLocal reports whether the entry at index can be read without the archive.
func (c *Chain) IsLocal(index uint64) (bool, error) {
	_, isArchived, err := c.findArchivedSegment(index)
	return !isArchived && err == nil, err
}

// GetOrRequestCopy is Get, but calls RequestLocalCopy if the read fails or outlasts copyRequestDelay. The arrival of
// the copy cancels a pending read of the archive, so the caller must retry after an error.
func (c *Chain) GetOrRequestCopy(ctx context.Context, index uint64) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	timer := time.AfterFunc(copyRequestDelay, func() {
		defer close(done)
		if isLocal, err := c.IsLocal(index); !isLocal && err == nil {
			c.RequestLocalCopy(index, fmt.Errorf("the archive has not returned entry %d in %s", index, copyRequestDelay))
			c.waitUntilLocal(ctx, index)
			cancel()
		}
	})
	data, err := c.Get(ctx, index)
	cancel()
	if !timer.Stop() {
		<-done
	}
	if err != nil && !errors.Is(err, ErrRedacted) {
		c.RequestLocalCopy(index, err)
	}
	return data, err
}

func (c *Chain) waitUntilLocal(ctx context.Context, index uint64) {
	for timing.Sleep(ctx, copyPollInterval) {
		if isLocal, _ := c.IsLocal(index); isLocal {
			return
		}
	}
}

// RequestLocalCopy passes cause to OnDamage if the entry at index is only in the archive, so that a repair copies its
// segment from another node.
func (c *Chain) RequestLocalCopy(index uint64, cause error) {
	// A read of the entry reports a damaged catalog itself.
	number, isArchived, _ := c.findArchivedSegment(index)
	if !isArchived {
		return
	}
	if !c.IsRequestedCopy(number) {
		cause = errors.Join(cause, durable.WriteBytes(c.fs, getCopyMarkerPath(c.fs, c.directory, number), nil))
	}
	if c.options.OnDamage != nil {
		c.options.OnDamage(number, cause)
	}
}

func getCopyMarkerPath(fs vfs.FS, directory string, number uint64) string {
	return fs.PathJoin(directory, fmt.Sprintf("copied-%010d", number))
}

// IsRequestedCopy reports whether RequestLocalCopy has requested a segment since it was last archived.
func (f Files) IsRequestedCopy(number uint64) bool {
	_, err := f.FS.Stat(getCopyMarkerPath(f.FS, f.Directory, number))
	return err == nil
}

// IsRequestedCopy is Files.IsRequestedCopy for an open chain.
func (c *Chain) IsRequestedCopy(number uint64) bool {
	return Files{FS: c.fs, Directory: c.directory}.IsRequestedCopy(number)
}

// findArchivedSegment returns the number of the segment with the entry at index, if that has no local file.
func (c *Chain) findArchivedSegment(index uint64) (number uint64, isArchived bool, err error) {
	if unwritten, err := c.findUnwritten(index); unwritten != nil || err != nil {
		return 0, false, err
	}
	c.mutex.Lock()
	active := c.active
	c.mutex.Unlock()
	if c.options.Archive == nil || active.handle != nil && index >= active.getStart() {
		return 0, false, nil
	}
	segment, err := c.findSegment(active.number, index)
	if err == nil {
		_, err = c.fs.Stat(getSegmentPath(c.fs, c.directory, segment.Number))
	}
	if errors.Is(err, os.ErrNotExist) {
		return segment.Number, true, nil
	}
	return 0, false, err
}
