package continuous

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"
)

// maxClockSkew is how far the clocks of the nodes and of the store may differ without one of them being wrong.
const maxClockSkew = 10 * time.Second

// Timeline is one history of the company that can be restored, at any time from Start to End. A rollback, a restore
// and a gap in the archived log each begin another.
type Timeline struct {
	ID    string    `json:"id"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// BaseTimes has the time of each base backup, the oldest first.
	BaseTimes []time.Time `json:"base_backups"`

	end   point
	bases []baseBackup
	// objects leads from the first base backup to end, and can hold an entry twice. It is sorted by start index.
	objects []logObject
	// markers has the end markers of its points, and successions those whose predecessor it is.
	markers     []logObject
	successions []succession
	// hasPoint has end, and each point that leads to it.
	hasPoint map[point]bool
	// correctedTimes has the true time of each point that a fast clock has dated.
	correctedTimes map[point]time.Time
	// corruptSuccessors are the unreadable objects that span the index of end.
	corruptSuccessors []logObject
	// The store has received the timeline from firstStoreTime to lastStoreTime, and the first timeline of its ledger at
	// originStoreTime. In a copy of an archive, all are the time of the copy.
	firstStoreTime, lastStoreTime, originStoreTime time.Time
	ancestry
}

func (r *Repository) listTimelines(ctx context.Context, c *catalog) (_ []Timeline, err error) {
	timelines := []Timeline{}
	for end, edges := range c.outgoing {
		if len(edges) == 0 {
			timeline := c.getTimeline(end)
			if timeline.ancestry, err = r.readAncestry(ctx, timeline.bases); err != nil {
				return nil, err
			}
			timelines = append(timelines, timeline)
		}
	}
	for index := range timelines {
		timelines[index].setOriginStoreTime(timelines)
	}
	slices.SortFunc(timelines, func(a, b Timeline) int {
		return cmp.Or(cmp.Compare(a.end.getGeneration(), b.end.getGeneration()), a.End.Compare(b.End),
			cmp.Compare(a.ID, b.ID))
	})
	return timelines, nil
}

func (t *Timeline) setOriginStoreTime(timelines []Timeline) {
	t.originStoreTime = t.firstStoreTime
	for _, other := range timelines {
		if other.getOrigin() == t.getOrigin() {
			t.originStoreTime = getEarlierTime(t.originStoreTime, other.firstStoreTime)
		}
	}
}

// getTimeline returns the history up to end, without its ancestry. It has no bases if end cannot be restored.
func (c *catalog) getTimeline(end point) Timeline {
	t := Timeline{ID: formatTimelineID(end), end: end, hasPoint: map[point]bool{}}
	hasObject := map[logObject]bool{}
	visitPoints([]point{end}, func(current point) (previous []point) {
		t.hasPoint[current] = true
		for _, found := range c.incoming[current] {
			hasObject[found.object], previous = true, append(previous, found.start)
		}
		return previous
	})
	t.objects = slices.SortedFunc(maps.Keys(hasObject), compareLogObjects)
	t.bases = slices.DeleteFunc(slices.Clone(c.bases), func(base baseBackup) bool { return !t.hasPoint[base.point] })
	t.markers = slices.DeleteFunc(slices.Clone(c.markers), func(marker logObject) bool { return !t.hasPoint[marker.end] })
	t.successions = slices.DeleteFunc(slices.Clone(c.successions),
		func(listed succession) bool { return listed.predecessorEnd != end })
	if t.corruptSuccessors = c.corruptSuccessors[end]; len(t.bases) > 0 {
		t.setTimes(c)
	}
	return t
}

// datedPoint is a base backup or the end of a log object, with the times of a node and of the store.
type datedPoint struct {
	point           point
	time, storeTime time.Time
}

// listDatedPoints is sorted by index.
func listDatedPoints(objects []logObject, bases []baseBackup) (points []datedPoint) {
	for _, object := range objects {
		if object.hasStamp() {
			points = append(points, datedPoint{object.end, object.time, object.storeTime})
		}
	}
	for _, base := range bases {
		points = append(points, datedPoint(base))
	}
	slices.SortStableFunc(points, func(a, b datedPoint) int { return cmp.Compare(a.point.index, b.point.index) })
	return points
}

// setTimes takes a time for that of a fast clock only if two others contradict it: the store's for that object, and
// that of a later point of the timeline, or of a later upload to c with a higher index. The store's times of later
// objects do not count, because a directory can share the slow clock of their leader.
func (t *Timeline) setTimes(c *catalog) {
	points := listDatedPoints(t.objects, t.bases)
	uploads := slices.Clone(points)
	// An object that was stored again, or late, is not newer than those after it.
	for index := len(points) - 2; index >= 0; index-- {
		points[index].storeTime = getEarlierTime(points[index].storeTime, points[index+1].storeTime)
	}
	minLaterTime, endIndex := points[len(points)-1].time, points[len(points)-1].point.index
	last := points[slices.IndexFunc(points, func(dated datedPoint) bool { return dated.point.index == endIndex })]
	t.correctedTimes, t.firstStoreTime, t.lastStoreTime = map[point]time.Time{}, points[0].storeTime, last.storeTime
	for _, dated := range listDatedPoints(c.logObjects, c.bases) {
		if dated.point.index > t.end.index && dated.storeTime.After(t.lastStoreTime) {
			minLaterTime = getEarlierTime(minLaterTime, dated.time)
		}
	}
	for index, dated := range slices.Backward(points) {
		if corrected, isStored := c.correctedTimes[dated.point]; isStored {
			t.correctedTimes[dated.point] = corrected
		} else if dated.time.Sub(getLaterTime(minLaterTime, uploads[index].storeTime)) > maxClockSkew {
			t.correctedTimes[dated.point] = dated.storeTime
		}
		minLaterTime = getEarlierTime(minLaterTime, dated.time)
	}
	var agreedTime time.Time // Both clocks had reached it at an earlier point.
	for index, dated := range points {
		// The store's clock is no witness if it has stepped back too.
		if c.correctedTimes[dated.point].IsZero() && agreedTime.Sub(dated.storeTime) > maxClockSkew {
			delete(t.correctedTimes, dated.point)
		}
		agreedTime = getLaterTime(agreedTime, getEarlierTime(dated.time, uploads[index].storeTime))
		t.End = getLaterTime(t.End, t.correctTime(dated.point, dated.time))
	}
	for _, base := range t.bases {
		t.BaseTimes = append(t.BaseTimes, t.correctTime(base.point, base.time))
	}
	t.Start = t.BaseTimes[0]
}

// correctTime takes the time in the name of an object at dated.
func (t Timeline) correctTime(dated point, nameTime time.Time) time.Time {
	if corrected, isAhead := t.correctedTimes[dated]; isAhead && nameTime.Sub(corrected) > maxClockSkew {
		if corrected.Nanosecond() == 0 { // An S3 store lists whole seconds, and the upload may have ended in any part.
			corrected = corrected.Add(time.Second - time.Millisecond)
		}
		return corrected.UTC().Truncate(time.Millisecond)
	}
	return nameTime
}

// getTimeAt returns the latest time within target of the objects that end at or before index.
func (t Timeline) getTimeAt(index uint64, target Target) time.Time {
	lastTime := t.Start
	for _, dated := range listDatedPoints(t.objects, t.bases) {
		if value := t.correctTime(dated.point, dated.time); dated.point.index <= index && target.includesTime(value) {
			lastTime = getLaterTime(lastTime, value)
		}
	}
	return lastTime
}

// findSharedStepBack returns the times before and after a step back of a clock that the store shares, if that step can
// have undone an earlier one ahead. The point after it follows index, and target includes both its times.
func (t Timeline) findSharedStepBack(index uint64, target Target) (before, after time.Time, found bool) {
	var maxStepAhead time.Duration
	points := listDatedPoints(t.objects, t.bases[:1])
	for i := 1; i < len(points); i++ {
		previous, dated := points[i-1], points[i]
		before, after = t.correctTime(previous.point, previous.time), t.correctTime(dated.point, dated.time)
		if step := before.Sub(after); step > maxClockSkew && step <= maxStepAhead+maxClockSkew &&
			dated.point.index > index && target.includesTime(after) && target.includesTime(dated.storeTime) {
			return before, after, true
		}
		maxStepAhead = max(maxStepAhead, after.Sub(before))
	}
	return before, after, false
}

// precedesObject reports whether at least two of the log position, the nodes' clocks and the store's clock put object
// after the end of the timeline.
func (t Timeline) precedesObject(object logObject) bool {
	if object.end.index > t.end.index {
		return object.hasStamp() && (!object.time.Before(t.End) || !object.storeTime.Before(t.lastStoreTime))
	}
	return object.time.After(t.End) && object.storeTime.After(t.lastStoreTime)
}

// lacksObject reports whether object, which is unreachable, seems to continue the log of the timeline.
func (t Timeline) lacksObject(object logObject) bool {
	return object.end.getGeneration() == t.end.getGeneration() && object.end.index > t.end.index &&
		t.precedesObject(object)
}

func formatTimelineID(end point) string { return fmt.Sprintf("%016x", end.tag) }

// hadID reports whether id is that of the timeline, now or before it grew.
func (t Timeline) hadID(id string) bool {
	for earlier := range t.hasPoint {
		if formatTimelineID(earlier) == id {
			return true
		}
	}
	return false
}
