package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

// maxGapEntryCount tells a gap in one log from a restore, whose log starts at a multiple of 2^44.
const maxGapEntryCount = 1 << 40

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
	// nextEdges leads to end from each earlier point.
	nextEdges map[point]edge
	ancestry
}

// ancestry describes the private chain in a timeline's newest intact base backup.
type ancestry struct {
	// originTime is when the ledger was empty.
	originTime  time.Time
	lineages    ledger.Lineages
	privateSize uint64
}

// isRollbackOf reports whether a lacks entries of other, and no later restore has discarded them on purpose.
func (a ancestry) isRollbackOf(other ancestry) bool {
	hasAllEntries := other.privateSize == 0 || a.privateSize >= other.privateSize &&
		a.lineages.FindByIndex(other.privateSize-1).Generation == other.lineages.GetLast().Generation
	return !hasAllEntries && a.getLastRestoreGeneration() <= other.getLastRestoreGeneration()
}

// getLastRestoreGeneration returns 0 for a ledger that was never restored. Generations follow the clock.
func (a ancestry) getLastRestoreGeneration() uint64 {
	for _, lineage := range slices.Backward(a.lineages) {
		if lineage.IsRestore {
			return lineage.Generation
		}
	}
	return 0
}

// canSupersede reports whether t can replace other as the default, and expire it. A ledger that has started empty after
// that of other, as at a second bootstrap, holds none of its writes.
func (t Timeline) canSupersede(other Timeline) bool { return !t.originTime.After(other.originTime) }

// readAncestry takes timeline.End, an upper bound, as the origin time if no intact base backup has that.
func (r *Repository) readAncestry(ctx context.Context, timeline Timeline) (ancestry, error) {
	for _, base := range slices.Backward(timeline.bases) {
		if manifest, err := r.readManifest(ctx, base); err == nil {
			flushed := manifest.inventory.Manifest
			lineages := replica.GetFlushedLineages(flushed)
			originTime := cmp.Or(replica.GetOriginTime(lineages), timeline.End)
			return ancestry{originTime, lineages, flushed.Marks[storage.PrivateChain].GetSize()}, nil
		} else if ignoreCorruption(err) != nil {
			return ancestry{}, err
		}
	}
	return ancestry{originTime: timeline.End}, nil
}

// Contents is what a repository holds.
type Contents struct {
	// Timelines is sorted by End.
	Timelines []Timeline `json:"timelines"`
	// UnreachableEnd is the time of the last archived write, if that follows every timeline. An object that leads to it
	// is then missing or corrupt.
	UnreachableEnd time.Time `json:"unreachable_end,omitzero"`
}

// ListContents lists the repository. It reads only a few objects, so it does not prove that the others are intact.
func (r *Repository) ListContents(ctx context.Context) (Contents, error) {
	c, err := r.loadCatalog(ctx)
	if err != nil {
		return Contents{}, err
	}
	contents := Contents{Timelines: c.timelines}
	var lastEnd time.Time
	if count := len(contents.Timelines); count > 0 {
		lastEnd = contents.Timelines[count-1].End
	}
	for _, object := range c.listUnreachableObjects(c.bases) {
		if object.time.After(getLaterTime(lastEnd, time.UnixMilli(0))) {
			contents.UnreachableEnd = getLaterTime(contents.UnreachableEnd, object.time)
		}
	}
	return contents, nil
}

func (r *Repository) listTimelines(ctx context.Context, c *catalog) (_ []Timeline, err error) {
	timelines := []Timeline{}
	for end, edges := range c.outgoing {
		if len(edges) == 0 {
			timeline := c.getTimeline(end)
			if timeline.ancestry, err = r.readAncestry(ctx, timeline); err != nil {
				return nil, err
			}
			timelines = append(timelines, timeline)
		}
	}
	slices.SortFunc(timelines, func(a, b Timeline) int { return cmp.Or(a.End.Compare(b.End), cmp.Compare(a.ID, b.ID)) })
	return timelines, nil
}

// getTimeline returns the history up to end. It has no bases if end cannot be restored.
func (c *catalog) getTimeline(end point) Timeline {
	timeline := Timeline{ID: formatTimelineID(end), end: end, nextEdges: map[point]edge{}}
	visitPoints([]point{end}, func(current point) (previous []point) {
		for _, found := range c.incoming[current] {
			timeline.nextEdges[found.start] = found
			timeline.End = getLaterTime(timeline.End, found.object.time)
			previous = append(previous, found.start)
		}
		return previous
	})
	for _, base := range c.bases {
		if _, isEarlier := timeline.nextEdges[base.point]; isEarlier || base.point == end {
			timeline.bases, timeline.BaseTimes = append(timeline.bases, base), append(timeline.BaseTimes, base.time)
			timeline.Start, timeline.End = timeline.BaseTimes[0], getLaterTime(timeline.End, base.time)
		}
	}
	return timeline
}

func formatTimelineID(end point) string { return fmt.Sprintf("%016x", end.tag) }

// hadID reports whether id is that of the timeline, now or before it grew.
func (t Timeline) hadID(id string) bool {
	for earlier := range t.nextEdges {
		if formatTimelineID(earlier) == id {
			return true
		}
	}
	return t.ID == id
}

// Target selects what to restore.
type Target struct {
	// Until, unless zero, ends the restore before the first log entry with a later time.
	Until time.Time
	// TimelineID can be empty unless the history has branched.
	TimelineID string
}

func (t Target) includesTime(value time.Time) bool { return t.Until.IsZero() || !value.After(t.Until) }

// selectTimeline returns the timeline that target names, or else the only one that was current at target.Until.
func (c Contents) selectTimeline(target Target) (Timeline, error) {
	if len(c.Timelines) == 0 {
		return Timeline{}, errors.New("the archive holds no base backup of the company")
	}
	id := strings.ToLower(target.TimelineID)
	candidates := slices.DeleteFunc(slices.Clone(c.Timelines), func(t Timeline) bool { return id != "" && !t.hadID(id) })
	if len(candidates) == 0 {
		return Timeline{}, fmt.Errorf("the archive has no timeline %.40q; it holds %s", id, describeTimelines(c.Timelines))
	}
	candidates = slices.DeleteFunc(candidates, func(t Timeline) bool { return !target.includesTime(t.Start) })
	if len(candidates) == 0 {
		return Timeline{}, fmt.Errorf("--until is %s, which precedes the first base backup; the archive holds %s",
			FormatTime(target.Until), describeTimelines(c.Timelines))
	}
	selected := candidates[len(candidates)-1]
	candidates = slices.DeleteFunc(candidates, func(t Timeline) bool {
		return t.End.Before(selected.Start) && selected.canSupersede(t) && !selected.isRollbackOf(t.ancestry)
	})
	if len(candidates) > 1 {
		return Timeline{}, fmt.Errorf("the company's history has branched, as after a rollback or a start from an "+
			"empty ledger; choose with --timeline among %s", describeTimelines(candidates))
	}
	if id != "" || !target.includesTime(selected.End.Add(time.Millisecond)) {
		return selected, nil
	}
	return selected, c.checkNoWriteFollows(selected)
}

// checkNoWriteFollows returns an error if the archive shows that the log of selected went on after its end.
func (c Contents) checkNoWriteFollows(selected Timeline) error {
	for _, later := range c.Timelines {
		index := later.bases[0].point.index
		if later.Start.After(selected.End) && index > selected.end.index && index-selected.end.index < maxGapEntryCount {
			return fmt.Errorf("the archived log has a gap up to %s; %s", FormatTime(later.Start), adviseUntil(selected.End))
		}
	}
	if selected.end == c.Timelines[len(c.Timelines)-1].end && !c.UnreachableEnd.IsZero() {
		return fmt.Errorf("the archive has writes up to %s, but an object that leads to them is missing or corrupt; %s",
			FormatTime(c.UnreachableEnd), adviseUntil(selected.End))
	}
	return nil
}

func adviseUntil(lastTime time.Time) string {
	return "to restore without the later writes, pass --until " + FormatTime(lastTime)
}

func describeTimelines(timelines []Timeline) string {
	var descriptions []string
	for _, t := range timelines {
		descriptions = append(descriptions, fmt.Sprintf("%s (%s to %s)", t.ID, FormatTime(t.Start), FormatTime(t.End)))
	}
	return strings.Join(descriptions, ", ")
}
