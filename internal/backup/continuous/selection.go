package continuous

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// Contents is what a repository holds.
type Contents struct {
	// Timelines is sorted by generation, and then by End.
	Timelines []Timeline `json:"timelines"`
	// UnreachableEnd is the time of the last archived write that follows a timeline, and that no base backup leads to. An
	// object is then missing or corrupt.
	UnreachableEnd time.Time `json:"unreachable_end,omitzero"`

	unreachable []logObject
}

// ListContents lists the repository. It reads only a few objects, so it does not prove that the others are intact.
func (r *Repository) ListContents(ctx context.Context) (Contents, error) {
	c, err := r.loadCatalog(ctx)
	if err != nil {
		return Contents{}, err
	}
	isPrefix := func(t Timeline) bool { return slices.ContainsFunc(c.timelines, t.isPrefixOf) }
	contents := Contents{
		Timelines: slices.DeleteFunc(slices.Clone(c.timelines), isPrefix), unreachable: c.listUnreachableObjects(c.bases),
	}
	for _, object := range contents.unreachable {
		isFollowed := func(t Timeline) bool { return t.lacksObject(object) }
		isLast := !slices.ContainsFunc(c.timelines, func(t Timeline) bool { return !t.precedesObject(object) })
		if object.hasStamp() && (isLast || slices.ContainsFunc(contents.Timelines, isFollowed)) {
			contents.UnreachableEnd = getLaterTime(contents.UnreachableEnd, object.time)
		}
	}
	return contents, nil
}

// ListTimelinesByPrecedence returns the default timeline, if there is one, and then the others from the last one back.
func (c Contents) ListTimelinesByPrecedence() []Timeline {
	timelines := slices.Clone(c.Timelines)
	slices.Reverse(timelines)
	if selected, err := c.selectTimeline(Target{}); err == nil {
		others := slices.DeleteFunc(timelines, func(t Timeline) bool { return t.end == selected.end })
		return append([]Timeline{selected}, others...)
	}
	return timelines
}

// Target selects what to restore.
type Target struct {
	// Until, unless zero, ends the restore before the first log entry with a later time.
	Until time.Time
	// TimelineID can be empty unless the history has branched.
	TimelineID string
}

func (t Target) includesTime(value time.Time) bool { return t.Until.IsZero() || !value.After(t.Until) }

// exceedsTime reports whether the target includes a write that is dated after value.
func (t Target) exceedsTime(value time.Time) bool { return t.includesTime(value.Add(time.Millisecond)) }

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
	named := slices.Clone(candidates)
	candidates = slices.DeleteFunc(candidates, func(t Timeline) bool { return !target.includesTime(t.Start) })
	if len(candidates) == 0 {
		return Timeline{}, fmt.Errorf("--until is %s, which precedes the first base backup; the archive holds %s",
			FormatTime(target.Until), describeTimelines(c.Timelines))
	}
	for _, selected := range candidates {
		isCompeting := func(other Timeline) bool {
			if other.end == selected.end || !selected.supersedes(other, target) {
				return other.end != selected.end && target.includesTime(other.Start)
			}
			// A slow clock, which the store may share, can date the start of selected before the end of other.
			return !target.includesTime(other.End) && !selected.spansEndOf(other)
		}
		if !slices.ContainsFunc(named, isCompeting) {
			return selected, nil
		}
	}
	return Timeline{}, fmt.Errorf("the company's history has branched, as after a rollback, a start from an empty ledger "+
		"or a wrong clock; choose with --timeline among %s", describeTimelines(named))
}

// checkNoWriteFollows returns an error if the archive shows that the company may have had, within target, another
// ledger than that at the end of selected.
func (c Contents) checkNoWriteFollows(selected Timeline, target Target) error {
	hasTimeline := map[uint64]bool{}
	for _, later := range c.Timelines {
		hasTimeline[later.end.getGeneration()] = true
		if later.followsGapAfter(selected) {
			return fmt.Errorf("the archived log has a gap up to %s; %s", FormatTime(later.Start), adviseUntil(selected.End))
		}
		if target.TimelineID == "" && !target.includesTime(later.Start) && !selected.supersedes(later, target) &&
			target.includesTime(later.getDivergenceTime(selected)) {
			return fmt.Errorf("timeline %s may have begun by --until, but its first base backup is of %s; %s",
				later.ID, FormatTime(later.Start), adviseUntil(selected.End))
		}
	}
	var lastTime time.Time
	for _, object := range c.unreachable {
		isLaterHistory := target.TimelineID == "" && selected.precedesObject(object) &&
			(target.includesTime(object.time) || !hasTimeline[object.end.getGeneration()])
		if isLaterHistory || selected.lacksObject(object) {
			lastTime = getLaterTime(lastTime, object.time)
		}
	}
	if !lastTime.IsZero() {
		return fmt.Errorf("the archive has writes up to %s, but an object that leads to them is missing or corrupt; %s",
			FormatTime(lastTime), adviseUntil(selected.End))
	}
	return nil
}

// checkNoRestorePrecedes returns an error if selected has gone on after a restore that target includes. selectTimeline
// overlooks that restore until its first base backup.
func (c Contents) checkNoRestorePrecedes(selected Timeline, target Target) error {
	for _, later := range c.Timelines {
		restores := later.listRestoresMissingIn(selected.ancestry)
		if target.TimelineID != "" || len(restores) == 0 || target.includesTime(later.Start) ||
			selected.supersedes(later, target) {
			continue
		}
		restoreTime := later.getOpeningTime(restores[0], selected)
		if !restoreTime.IsZero() && target.includesTime(restoreTime) {
			return fmt.Errorf("timeline %s may have begun by --until, but its first base backup is of %s; "+
				"to restore the earlier one, which has gone on, pass --timeline %s", later.ID, FormatTime(later.Start), selected.ID)
		}
	}
	return nil
}

// checkNoRestoreHasMore returns an error if a timeline was restored from a later state of the ledger than restored,
// which is that at the end of selected.
func (c Contents) checkNoRestoreHasMore(selected Timeline, restored ancestry) error {
	for _, later := range c.Timelines {
		restores := later.listRestoresMissingIn(restored)
		if len(restores) > 0 && restores[0].Start > restored.privateSize && later.hasAllEntriesOf(restored) &&
			restored.isIdentified() {
			return fmt.Errorf("timeline %s lacks its last %d private entries, which the restore of timeline %s had; %s",
				selected.ID, restores[0].Start-restored.privateSize, later.ID, adviseUntil(selected.End))
		}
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
