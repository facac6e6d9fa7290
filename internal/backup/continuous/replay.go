package continuous

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
)

// prefetchCount log objects are downloaded at once, because a day has up to 86,400.
const prefetchCount = 16

// replayLog applies the entries of timeline to the downloaded base, and flushes them.
func (j *restoreJob) replayLog(ctx context.Context, timeline Timeline, base baseBackup) error {
	options := j.Replica
	options.OpenStorage = j.openStorage
	restored, err := replica.Open(options)
	if err != nil {
		return err
	}
	j.lastTime = base.time
	if err = j.applyEntries(restored, j.readLog(ctx, timeline, base.point)); err == nil {
		err = restored.BeginFlush()()
	}
	return errors.Join(err, restored.Close())
}

func (j *restoreJob) applyEntries(restored *replica.Replica, entries iter.Seq2[companylog.Entry, error]) error {
	for entry, err := range entries {
		entryTime := replica.GetLogEntryTime(entry.Data)
		switch {
		case errors.Is(err, storage.ErrDamaged) && j.target.includesTime(j.lastTime.Add(time.Millisecond)):
			return fmt.Errorf("%w; %s", err, adviseUntil(j.lastTime))
		case err != nil || entry.Index > j.maxIndex || !j.target.includesTime(entryTime):
			return ignoreCorruption(err)
		}
		if _, err := restored.Apply(entry.Index, entry.Data); err != nil {
			return fmt.Errorf("archived entry of %s: %w", FormatTime(entryTime), err)
		}
		j.lastTime = getLaterTime(j.lastTime, entryTime)
		_ = restored.DrainSharedLane() // A paused lane keeps its blocks, and the next step repeats any other error.
		logDemand, sharedDemand := restored.GetFlushDemand()
		if logDemand >= 1 && restored.CanFlush() || sharedDemand >= 1 && restored.CanFlushSharedLane() {
			if err := restored.BeginFlush()(); err != nil {
				return err
			}
		}
	}
	return nil
}

// readLog returns the entries of timeline after start. An error ends the sequence.
func (r *Repository) readLog(ctx context.Context, timeline Timeline, start point) iter.Seq2[companylog.Entry, error] {
	return func(yield func(companylog.Entry, error) bool) {
		var downloads sync.WaitGroup
		defer downloads.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var queue []func() (logContents, error)
		for requested, lastIndex := start, start.index; lastIndex < timeline.end.index; queue = queue[1:] {
			for requested != timeline.end && len(queue) < prefetchCount {
				object := timeline.nextEdges[requested].object
				download := sync.OnceValues(func() (logContents, error) { return r.readLogObject(ctx, object) })
				downloads.Go(func() { _, _ = download() }) // The second call returns the result.
				queue, requested = append(queue, download), object.end
			}
			contents, err := queue[0]()
			if err != nil {
				yield(companylog.Entry{}, err)
				return
			}
			for _, entry := range contents.entries[lastIndex+1-contents.entries[0].Index:] {
				if lastIndex = entry.Index; !yield(entry, nil) {
					return
				}
			}
		}
	}
}
