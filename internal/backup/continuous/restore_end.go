package continuous

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// checkedEntryCount is how many of a base backup's last dated private entries checkBaseTime reads.
	checkedEntryCount = 1000
	// maxScannedEntryCount bounds its search among the undated ones, of which a company can have nothing else.
	maxScannedEntryCount = 1 << 20
)

// restoreEnd is the last log entry that a restore applies, with the latest time up to it.
type restoreEnd struct {
	index uint64
	time  time.Time
	// isInferred reports that the target lies beyond index, and that only the absence of later objects ends the restore.
	isInferred bool
}

// findRestoreEnd translates target to a position in the log of t. The times of base backups have no part in that.
func (r *Repository) findRestoreEnd(ctx context.Context, c Contents, t Timeline, target Target) (restoreEnd, error) {
	next := slices.IndexFunc(t.objects,
		func(object logObject) bool { return !target.includesTime(t.correctTime(object.end, object.time)) })
	if next < 0 {
		end := restoreEnd{index: t.end.index, time: t.getTimeAt(t.end.index, target)}
		if end.isInferred = target.exceedsTime(end.time) && !t.endsWithUnchangedBase(target); end.isInferred {
			return end, c.checkNoWriteFollows(t, target)
		}
		return end, nil
	}
	object := t.objects[next]
	end := restoreEnd{index: object.start.index, time: t.getTimeAt(object.start.index, target)}
	entries, err := r.readEntries(ctx, t, object)
	if err := ignoreCorruptionAfter(end.time, target, err); err != nil {
		return end, err
	}
	for ; len(entries) > 0 && target.includesTime(replica.GetLogEntryTime(entries[0].Data)); entries = entries[1:] {
		end.index, end.time = entries[0].Index, getLaterTime(end.time, replica.GetLogEntryTime(entries[0].Data))
	}
	laterTimes, err := r.listTimesAfter(ctx, t, next)
	if err != nil {
		return end, err
	}
	for _, unreachable := range c.unreachable {
		if t.lacksObject(unreachable) {
			laterTimes = append(laterTimes, unreachable.time)
		}
	}
	// An omitted entry that is dated well before the last restored one is from a slow clock. Any other may be right.
	for _, value := range appendEntryTimes(laterTimes, entries) {
		if target.includesTime(value) && end.time.Sub(value) < maxClockSkew {
			return end, newAmbiguityError(target, object.time, value)
		}
	}
	if before, after, found := t.findSharedStepBack(end.index, target); found {
		return end, newAmbiguityError(target, before, after)
	}
	return end, nil
}

// newAmbiguityError takes the times of two writes, in the order of the log.
func newAmbiguityError(target Target, first, second time.Time) error {
	return fmt.Errorf("--until is %s, which is ambiguous: a clock was wrong, so a write of %s follows one of %s; "+
		"pass a time outside that period", FormatTime(target.Until), FormatTime(second), FormatTime(first))
}

// endsWithUnchangedBase reports whether a base backup at the end shows that no write followed it within target.
func (t Timeline) endsWithUnchangedBase(target Target) bool {
	last := t.bases[len(t.bases)-1]
	return last.point == t.end && !target.exceedsTime(getEarlierTime(last.time, last.storeTime))
}

// ignoreCorruptionAfter takes the error of the log after lastTime. It returns nil for corruption that target excludes.
func ignoreCorruptionAfter(lastTime time.Time, target Target, err error) error {
	if err != nil && ignoreCorruption(err) == nil && target.exceedsTime(lastTime) {
		return fmt.Errorf("%w; %s", err, adviseUntil(lastTime))
	}
	return ignoreCorruption(err)
}

// readEntries returns the entries of object, which it takes from other objects of t if necessary.
func (r *Repository) readEntries(
	ctx context.Context, t Timeline, object logObject,
) (entries []companylog.Entry, _ error) {
	for entry, err := range r.readLog(ctx, t, object.start.index, object.end.index) {
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// listTimesAfter returns the times of the objects after t.objects[index]. A name has only the latest time of its
// entries, so it adds the others where a clock may have stepped back.
func (r *Repository) listTimesAfter(ctx context.Context, t Timeline, index int) (times []time.Time, _ error) {
	objects := slices.DeleteFunc(slices.Clone(t.objects[index:]),
		func(object logObject) bool { return !object.hasStamp() })
	for i := 1; i < len(objects); i++ {
		object := objects[i]
		if object.end.index <= objects[0].end.index {
			continue
		}
		times = append(times, object.time)
		if i+1 == len(objects) || object.time.Before(objects[i-1].time) || objects[i+1].time.Before(object.time) {
			contents, err := r.readLogObject(ctx, object)
			if ignoreCorruption(err) != nil {
				return nil, err
			}
			times = appendEntryTimes(times, slices.DeleteFunc(contents.entries,
				func(entry companylog.Entry) bool { return entry.Index <= objects[0].end.index }))
		}
	}
	return times, nil
}

func appendEntryTimes(times []time.Time, entries []companylog.Entry) []time.Time {
	for _, entry := range entries {
		times = append(times, replica.GetLogEntryTime(entry.Data))
	}
	return times
}

// getMaxPlausibleTime returns the latest time after target that a write in the first base backup can truly have, or
// zero if there is none. If the store dates that backup within target, it must share the slow clock, whose correction
// has then skipped the times up to the next one in the log.
func (t Timeline) getMaxPlausibleTime(target Target) time.Time {
	if !target.includesTime(t.bases[0].storeTime) {
		return time.UnixMilli(math.MaxInt64)
	}
	lastTime := t.Start
	for _, dated := range listDatedPoints(t.objects, t.bases) {
		nextTime := t.correctTime(dated.point, dated.time)
		if !target.includesTime(nextTime) && nextTime.Sub(lastTime) > maxClockSkew {
			return nextTime
		} else if !target.includesTime(nextTime) {
			break
		}
		lastTime = nextTime
	}
	return time.Time{}
}

// checkBaseTime returns an error if a slow clock has dated the base backup in restored before a write that it holds.
// It reads the last entries, and the last one of the previous leader. A time after maxTime is that of a fast clock.
func checkBaseTime(
	ctx context.Context, restored *replica.Replica, flushed ancestry, target Target, maxTime time.Time,
) error {
	var lastTime time.Time
	var datedCount int
	visitEntry := func(_ uint64, data []byte) error {
		entry, err := ledger.DecodeEntry(data)
		if entry.Kind == ledger.KindPrivate || entry.Kind == ledger.KindLineage {
			if datedCount++; entry.Time <= maxTime.UnixMilli() {
				lastTime = getLaterTime(lastTime, time.UnixMilli(entry.Time))
			}
		}
		return err
	}
	err := restored.UseStorage(func(opened *storage.Storage) error {
		for _, end := range []uint64{flushed.lineages.GetLast().Start, flushed.privateSize} {
			minIndex := end - min(end, maxScannedEntryCount)
			for datedCount = 0; end > minIndex && datedCount < checkedEntryCount; {
				start := end - min(end, checkedEntryCount)
				if err := opened.Private.Read(ctx, start, end, visitEntry); ignoreCorruption(err) != nil {
					return err
				}
				end = start
			}
		}
		return nil
	})
	if err == nil && !target.includesTime(lastTime) {
		return fmt.Errorf("--until is %s, which precedes the first base backup: it is misdated, and holds a write of %s",
			FormatTime(target.Until), FormatTime(lastTime))
	}
	return err
}
