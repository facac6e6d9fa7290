package continuous

import (
	"context"
	"maps"
	"math"
	"path"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/internal/company/catchup"
)

// minBaseCount base backups outlast the retention, so that one corrupt object does not prevent a restore.
const minBaseCount = 2

// temporaryNamePattern matches the file of an interrupted upload to a directory.
var temporaryNamePattern = regexp.MustCompile(`\.(log|base|end|succession|times)\.`)

// retentionClock gives a present time that no single wrong clock can move ahead.
type retentionClock struct {
	// reading is the earliest time that the archive gives for its last upload. It was first seen at readingTime.
	reading, readingTime time.Time
}

// getTime takes the newest base backup for one that a fast clock has caused, since a directory can have the same clock.
func (k *retentionClock) getTime(c *catalog, current Timeline, baseInterval time.Duration) time.Time {
	var baseTime time.Time
	for _, base := range current.bases[:max(1, len(current.bases)-1)] {
		baseTime = getLaterTime(baseTime, base.time)
	}
	if reading := getEarlierTime(c.storeTime, baseTime.Add(2*baseInterval)); !reading.Equal(k.reading) {
		k.reading, k.readingTime = reading, time.Now()
	}
	// The monotonic clock lets objects expire while a full store takes no upload.
	return getEarlierTime(time.Now(), k.reading.Add(time.Since(k.readingTime)))
}

// pruneObjects deletes what no restore to a time after cutoff needs. current is the company's own timeline, and has a
// base backup. An object has expired only if the clocks of both its node and the store say so. Base backups go first,
// so an interrupted call leaves only objects that nothing refers to.
func (r *Repository) pruneObjects(ctx context.Context, c *catalog, current Timeline, cutoff time.Time) error {
	parts, err := r.listParts(ctx)
	if err != nil {
		return err
	}
	horizon, err := r.findHorizon(ctx, current, parts, cutoff)
	if err != nil {
		return err
	}
	var expiredBases []baseBackup
	var expiredNames, unreferenced, misdatedNames []string
	if horizon >= 0 {
		sourceEnds, err := r.listSegmentSources(ctx, c, current, current.bases[horizon])
		if err != nil {
			return err
		}
		expiredBases, unreferenced, misdatedNames = c.selectExpiredObjects(current, horizon, sourceEnds)
	}
	for _, base := range expiredBases {
		expiredNames = append(expiredNames, base.getName())
	}
	unreferenced = slices.Concat(unreferenced, current.listRedundantMarkers(), c.listObsoleteNames(cutoff))
	for _, info := range c.unparsed {
		if temporaryNamePattern.MatchString(info.Name) && info.ModificationTime.Before(cutoff) {
			unreferenced = append(unreferenced, info.Name)
		}
	}
	if err := r.excludeReferencedParts(ctx, c, expiredNames, parts); err != nil {
		return err
	}
	for name, info := range parts {
		if info.ModificationTime.Before(cutoff) { // A newer one may belong to a base backup in progress.
			unreferenced = append(unreferenced, name)
		}
	}
	if err := r.deleteObjects(ctx, expiredNames); err != nil {
		return err
	}
	// One at a time and first, so that after an interruption the names still link the remaining ones to current.
	for _, name := range misdatedNames {
		if err := r.deleteObjects(ctx, []string{name}); err != nil {
			return err
		}
	}
	return r.deleteObjects(ctx, slices.Compact(slices.Sorted(slices.Values(unreferenced))))
}

// listObsoleteNames returns those of the successions and corrections that precede cutoff, and whose point is pruned.
func (c *catalog) listObsoleteNames(cutoff time.Time) (names []string) {
	addName := func(name string, subject point, storeTime time.Time) {
		if _, isRestorable := c.outgoing[subject]; !isRestorable && storeTime.Before(cutoff) {
			names = append(names, name)
		}
	}
	for _, listed := range c.successions {
		addName(listed.getName(), listed.predecessorEnd, listed.storeTime)
	}
	for _, listed := range c.corrections {
		addName(listed.getName(), listed.lastPoint, listed.storeTime)
	}
	return names
}

// findHorizon returns the index of the last base backup of current that precedes cutoff and can replace all earlier
// ones, or -1. It cannot if it lacks a file, or a segment that a restore from an earlier one would rebuild.
func (r *Repository) findHorizon(ctx context.Context, current Timeline, parts partSet, cutoff time.Time) (int, error) {
	horizon := -1
	var oldest requirements
	points := listDatedPoints(current.objects, current.bases)
	for index, base := range current.bases[:max(1, len(current.bases)+1-minBaseCount)] {
		// As the first base backup, one of a slow clock would answer for the times before its last writes.
		isExpired := base.time.Before(cutoff) && base.storeTime.Before(cutoff) &&
			base.point.index < findFirstIndexSince(points, getEarlierTime(cutoff, base.time.Add(maxClockSkew)))
		if !isExpired && !oldest.base.time.IsZero() {
			continue
		}
		required, err := r.readRequirements(ctx, base)
		if ignoreCorruption(err) != nil {
			return 0, err
		} else if err != nil || !parts.containsFiles(required.files...) {
			continue
		}
		needsOldest := false
		if oldest.base.time.IsZero() {
			oldest = required
		} else if needsOldest, err = r.lacksRebuildableSegment(ctx, required, oldest); err != nil {
			return 0, err
		}
		if isExpired && !needsOldest {
			horizon = index
		}
	}
	return horizon, nil
}

// listSegmentSources returns the ends of the other timelines that may rebuild a segment which the archive lacks for
// horizon, as after a restore from a damaged ledger.
func (r *Repository) listSegmentSources(
	ctx context.Context, c *catalog, current Timeline, horizon baseBackup,
) (ends []point, _ error) {
	others := slices.DeleteFunc(slices.Clone(c.timelines),
		func(other Timeline) bool {
			return other.hasPoint[current.end] || other.getOrigin() != current.getOrigin()
		})
	if len(others) == 0 {
		return nil, nil
	}
	required, err := r.readRequirements(ctx, horizon)
	if err != nil {
		return nil, err
	}
	for _, other := range others {
		oldest, err := r.readRequirements(ctx, other.bases[0])
		if ignoreCorruption(err) != nil {
			return nil, err
		}
		isSource, err := r.lacksRebuildableSegment(ctx, required, oldest) // After corruption, oldest has no segment.
		if err != nil {
			return nil, err
		}
		if isSource {
			ends = append(ends, other.end)
		}
	}
	return ends, nil
}

// findFirstIndexSince returns the index of the first of points that both its clocks date from start to the present.
// A later base backup does not precede start, even if its leader and the store share a slow clock.
func findFirstIndexSince(points []datedPoint, start time.Time) uint64 {
	for _, dated := range points {
		if earlier := getEarlierTime(dated.time, dated.storeTime); !earlier.Before(start) && !earlier.After(time.Now()) {
			return dated.point.index
		}
	}
	return math.MaxUint64
}

// selectExpiredObjects keeps current from its base backup at horizonIndex on. Another timeline may hold the only copy
// of some writes. It stays whole until it ends before that base backup, and thus for at least the retention after a
// restore or a rollback. One that current cannot supersede never expires, and neither does one that has replaced it,
// or that ends at one of sourceEnds. misdatedNames, in the order of the log, lead to that base backup although a fast
// clock has dated them after it. A restore would take them for later writes.
func (c *catalog) selectExpiredObjects(
	current Timeline, horizonIndex int, sourceEnds []point,
) (bases []baseBackup, logNames, misdatedNames []string) {
	horizon := current.bases[horizonIndex]
	precedesHorizon := func(nodeTime, storeTime time.Time) bool {
		return nodeTime.Before(horizon.time) && !storeTime.After(horizon.storeTime)
	}
	expired, retained := slices.Clone(current.bases[:horizonIndex]), slices.Clone(current.bases[horizonIndex:])
	var retainedTimelines []Timeline
	for _, other := range c.timelines {
		// Without a readable base backup, only its generation shows a restore.
		mayBeRestore := other.isRestoreOf(current) ||
			other.privateSize == 0 && other.end.getGeneration() > current.end.getGeneration()
		switch {
		case other.hasPoint[current.end]:
		case precedesHorizon(other.End, other.lastStoreTime) && current.canSupersede(other) && !mayBeRestore &&
			!slices.Contains(sourceEnds, other.end):
			expired = append(expired, other.bases...)
		default:
			retained, retainedTimelines = append(retained, other.bases...), append(retainedTimelines, other)
		}
	}
	for _, base := range c.bases {
		if slices.Contains(expired, base) && !slices.Contains(retained, base) {
			bases = append(bases, base)
		} else {
			retained = append(retained, base)
		}
	}
	objects, leadsToCurrent := c.listUnreachableObjects(retained), maps.Clone(current.hasPoint)
	for _, object := range current.objects {
		leadsToCurrent[object.start] = true
	}
	slices.SortFunc(objects, compareLogObjects)
	for _, object := range slices.Backward(objects) {
		leadsToCurrent[object.start] = leadsToCurrent[object.start] || leadsToCurrent[object.end]
	}
	for _, object := range objects {
		// An object after a missing one shows that its timeline is incomplete.
		isEvidence := object.end.getGeneration() != current.end.getGeneration() &&
			slices.ContainsFunc(retainedTimelines, func(other Timeline) bool { return other.lacksObject(object) })
		if !isEvidence && precedesHorizon(object.time, object.storeTime) {
			logNames = append(logNames, object.getName())
		} else if !isEvidence && leadsToCurrent[object.end] && object.end.index <= horizon.point.index {
			misdatedNames = append(misdatedNames, object.getName())
		}
	}
	return bases, logNames, misdatedNames
}

// excludeReferencedParts removes from parts those of every base backup but expiredNames. It lists the base backups
// again, because one may have been added since c, and may reuse a part.
func (r *Repository) excludeReferencedParts(
	ctx context.Context, c *catalog, expiredNames []string, parts partSet,
) error {
	listed, err := r.listBases(ctx)
	if err != nil {
		return err
	}
	skippedNames := slices.Clone(expiredNames)
	for _, base := range slices.Concat(c.bases, listed.objects) {
		if slices.Contains(skippedNames, base.getName()) {
			continue
		}
		skippedNames = append(skippedNames, base.getName())
		required, err := r.readRequirements(ctx, base)
		if err != nil {
			clear(parts) // An operator may yet recover that object, so no part is known to be unused.
			return ignoreCorruption(err)
		}
		for _, file := range required.files {
			for _, name := range listPartNames(file, file.getDuplicate()) {
				delete(parts, name)
			}
		}
	}
	return nil
}

func (r *Repository) deleteObjects(ctx context.Context, names []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
	for _, name := range names {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			err := r.objects.DeleteObject(ctx, name)
			isBase := path.Dir(name) == baseDirectory
			r.reportAccess(catchup.Access{Operation: "DeleteBackupObject", Resource: name, IsRecurring: !isBase}, err)
			return err
		})
	}
	return group.Wait()
}
