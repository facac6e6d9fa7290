package continuous

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

// prefetchCount log objects are downloaded at once, because a day has up to 86,400.
const prefetchCount = 16

// replayLog applies the entries of timeline to the downloaded base, and flushes them.
func (j *restoreJob) replayLog(ctx context.Context, timeline Timeline, attempt *restoreAttempt) error {
	base, options := attempt.base, j.Replica
	options.OpenStorage = j.openStorage
	restored, err := replica.Open(options)
	if err != nil {
		return err
	}
	// The log shows the times of what a later base backup holds.
	if maxTime := timeline.getMaxPlausibleTime(j.target); base.point == timeline.bases[0].point && !maxTime.IsZero() {
		err = checkBaseTime(ctx, restored, newAncestry(attempt.manifest.inventory.Manifest), j.target, maxTime)
	}
	if err == nil {
		err = j.applyEntries(ctx, restored, timeline, base.point.index)
	}
	if err == nil {
		err = restored.BeginFlush()()
	}
	if err != nil {
		return errors.Join(err, restored.Close())
	}
	progress, err := restored.GetProgress()
	if err == nil {
		j.restored = ancestry{progress.Lineages, progress.PrivateSize}
	}
	return errors.Join(err, restored.Close())
}

func (j *restoreJob) applyEntries(
	ctx context.Context, restored *replica.Replica, timeline Timeline, appliedIndex uint64,
) error {
	for entry, err := range j.readLog(ctx, timeline, appliedIndex, min(j.maxIndex, timeline.end.index)) {
		if err != nil {
			return ignoreCorruptionAfter(timeline.getTimeAt(appliedIndex, j.target), j.target, err)
		}
		if _, err := restored.Apply(entry.Index, entry.Data); err != nil {
			return fmt.Errorf("archived entry of %s: %w", FormatTime(replica.GetLogEntryTime(entry.Data)), err)
		}
		appliedIndex = entry.Index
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

// readLog returns the entries of timeline after lastIndex, up to endIndex. An error ends the sequence. It skips a
// corrupt object whose entries others have.
func (r *Repository) readLog(
	ctx context.Context, timeline Timeline, lastIndex, endIndex uint64,
) iter.Seq2[companylog.Entry, error] {
	return func(yield func(companylog.Entry, error) bool) {
		objects := slices.DeleteFunc(slices.Clone(timeline.objects),
			func(object logObject) bool { return object.end.index <= lastIndex || object.start.index >= endIndex })
		var downloads sync.WaitGroup
		defer downloads.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var queue []func() (logContents, error)
		var failure error
		for ; len(objects) > 0 && objects[0].start.index <= lastIndex; objects, queue = objects[1:], queue[1:] {
			for _, object := range objects[len(queue):min(len(objects), prefetchCount)] {
				download := sync.OnceValues(func() (logContents, error) { return r.readLogObject(ctx, object) })
				downloads.Go(func() { _, _ = download() }) // The second call returns the result.
				queue = append(queue, download)
			}
			contents, err := queue[0]()
			if err != nil {
				failure = err
			}
			if ignoreCorruption(err) != nil {
				break
			}
			for _, entry := range contents.entries {
				if entry.Index == lastIndex+1 && entry.Index <= endIndex {
					if lastIndex++; !yield(entry, nil) {
						return
					}
				}
			}
		}
		if lastIndex < endIndex {
			yield(companylog.Entry{}, fmt.Errorf("log entry %d: %w", lastIndex+1, failure))
		}
	}
}
