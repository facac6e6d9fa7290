package resolver

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/platform/timetext"
)

// maxOffset is the greatest UTC offset of any zone.
const maxOffset = 14 * time.Hour

// precedence maps a fact to its earlier readings, and to those that a decision or an RFF+ACW puts before it. It has no
// cycle.
type precedence map[*node][]*node

// hasPath reports whether earlier is later, or precedes it.
func (p precedence) hasPath(earlier, later *node) bool {
	isVisited := map[*node]bool{}
	var visitNode func(*node) bool
	visitNode = func(next *node) bool {
		if isVisited[next] {
			return false
		}
		isVisited[next] = true
		return next == earlier || slices.ContainsFunc(p[next], visitNode)
	}
	return visitNode(later)
}

// restrictTo returns the order among tied, the facts of one rank. No path between those has a fact of another rank.
func (p precedence) restrictTo(tied []*node) precedence {
	restricted := precedence{}
	for _, next := range tied {
		restricted[next] = nil
	}
	for _, next := range tied {
		for _, predecessor := range p[next] {
			if _, isTied := restricted[predecessor]; isTied {
				restricted[next] = append(restricted[next], predecessor)
			}
		}
	}
	return restricted
}

// listPredecessors returns the explicit order within group. A newer decision overrides an older one, and any decision
// a reference.
func listPredecessors(ctx context.Context, group []*node) precedence {
	if len(group) == 1 {
		return nil
	}
	predecessors := precedence{}
	addEdge := func(earlier, later *node) {
		if ctx.Err() == nil && !later.isLegacyState() && !predecessors.hasPath(later, earlier) {
			predecessors[later] = append(predecessors[later], earlier)
		}
	}
	for _, next := range slices.SortedStableFunc(slices.Values(group), func(left, right *node) int {
		return right.Decision.Sequence - left.Decision.Sequence
	}) {
		for _, id := range []string{next.Decision.After, next.Decision.SameAs} {
			if earlier := findNode(group, id); earlier != nil && !earlier.isRestoredAfter(next) {
				addEdge(earlier, next)
			}
		}
	}
	documents, readings := map[string][]*node{}, map[string][]*node{}
	for _, next := range group {
		documents[next.Document] = append(documents[next.Document], next)
		readings[next.Labels.TextDigest] = append(readings[next.Labels.TextDigest], next)
	}
	// No order helps more readings than one rank can have.
	maps.DeleteFunc(readings, func(text string, rows []*node) bool { return text == "" || len(rows) > maxTiedCount })
	for _, next := range group {
		// The readings of one row have one revision, and so need an order of their own.
		for _, earlier := range readings[next.Labels.TextDigest] {
			if earlier.hasRevision() && next.hasRevision() && earlier.Sequence < next.Sequence {
				addEdge(earlier, next)
			}
		}
		if named := documents[next.PreviousDocument]; next.IsAmendment() && next.PreviousDocument != "" && len(named) == 1 {
			addEdge(named[0], next)
		}
	}
	return predecessors
}

// isRestoredAfter reports whether the CSV row n was made the latest version after the decision about other, a row of
// another file. other must then not follow it there.
func (n *node) isRestoredAfter(other *node) bool {
	return !n.IsMessage() && n.Sequence != other.Sequence && n.Decision.Sequence > other.Decision.Sequence &&
		(n.Decision.After != "" || n.Decision.ApplySequence == n.Decision.Sequence)
}

// listTies returns the facts of group for each rank, lowest first. No fact ranks below one of its predecessors.
func listTies(group []*node, predecessors precedence) (ties [][]*node) {
	if len(group) == 1 {
		return [][]*node{group}
	}
	ranks, getOwnRank := map[*node]int64{}, newRankFunction(group)
	var getRank func(*node) int64
	getRank = func(next *node) int64 {
		rank, isKnown := ranks[next]
		if !isKnown {
			rank = getOwnRank(next)
			for _, predecessor := range predecessors[next] {
				rank = max(rank, getRank(predecessor))
			}
			ranks[next] = rank
		}
		return rank
	}
	tiesByRank := map[int64][]*node{}
	for _, next := range group {
		tiesByRank[getRank(next)] = append(tiesByRank[getRank(next)], next)
	}
	for _, rank := range slices.Sorted(maps.Keys(tiesByRank)) {
		ties = append(ties, tiesByRank[rank])
	}
	return ties
}

// newRankFunction orders the facts of a move with a CSV row as rankRows does, and any others as rankMessages does.
// Facts whose order is unknown have one rank.
func newRankFunction(group []*node) func(*node) int64 {
	group = slices.DeleteFunc(slices.Clone(group), (*node).isLegacyState)
	rankFacts := rankMessages
	if slices.ContainsFunc(group, func(next *node) bool { return !next.IsMessage() }) {
		rankFacts = rankRows
	}
	ranks := rankFacts(group)
	return func(next *node) int64 {
		if next.isLegacyState() {
			return math.MinInt64
		}
		return ranks[next]
	}
}

// interval has the lowest and the highest value that an issue time or a revision can have.
type interval struct{ start, end int64 }

// rankIntervals gives each fact the start of its interval, or the rank of an earlier one that overlaps it.
func rankIntervals(intervals map[*node]interval) map[*node]int64 {
	ranks, rank, end := map[*node]int64{}, int64(0), int64(math.MinInt64)
	for _, next := range slices.SortedFunc(maps.Keys(intervals), func(left, right *node) int {
		return cmp.Compare(intervals[left].start, intervals[right].start)
	}) {
		if intervals[next].start > end {
			rank = intervals[next].start
		}
		ranks[next], end = rank, max(end, intervals[next].end)
	}
	return ranks
}

// shareIssueZone reads the issue times of group that have no zone in that which another of its messages was given.
func shareIssueZone(group []*node) {
	var location *time.Location
	for _, next := range group {
		location = cmp.Or(location, next.location)
	}
	for _, next := range group {
		if next.issueTime.LacksZone && location != nil {
			next.issueTime = importfile.ParseIssueTime(next.IssueTime, location)
		}
	}
}

// rankMessages orders messages by their issue times, at the precision that all have. One in an hour that can repeat has
// either of its instants. Beside a time with a UTC offset, one without a zone can have any offset.
func rankMessages(messages []*node) map[*node]int64 {
	intervals, unitSeconds, hasInstant := map[*node]interval{}, int64(1), false
	for _, next := range messages {
		if next.issueTime.Time.IsZero() {
			return nil
		}
		if !next.issueTime.HasSeconds {
			unitSeconds = 60
		}
		hasInstant = hasInstant || !next.issueTime.LacksZone
	}
	for _, next := range messages {
		start, end := next.issueTime.Time, next.issueTime.Time.Add(next.issueTime.GetUncertainty())
		if next.issueTime.LacksZone && hasInstant {
			start, end = start.Add(-maxOffset), start.Add(maxOffset)
		}
		intervals[next] = interval{start.Unix() / unitSeconds, end.Unix() / unitSeconds}
	}
	return rankIntervals(intervals)
}

func (n *node) hasRevision() bool { return n.Labels.Revision != 0 }

// rankRevisions ranks those of rows that have a revision in the column of the first. A local time is in its row's
// zone, or else in that of another row. Without any, it is comparable only with other local times.
func rankRevisions(rows []*node) map[*node]int64 {
	var column string
	var defaultLocation *time.Location
	var hasInstant bool
	rows = slices.DeleteFunc(slices.Clone(rows), func(row *node) bool { return !row.hasRevision() })
	for _, next := range rows {
		column, defaultLocation = cmp.Or(column, next.Labels.getRevisionColumn()), cmp.Or(defaultLocation, next.location)
		hasInstant = hasInstant || !next.Labels.HasLocalRevision
	}
	intervals := map[*node]interval{}
	for _, next := range rows {
		revision, location := next.Labels.Revision, cmp.Or(next.location, defaultLocation)
		var instants []time.Time
		if next.Labels.HasLocalRevision && location != nil {
			instants = timetext.ListInstants(time.UnixMilli(revision).UTC(), location)
		}
		switch {
		case !strings.EqualFold(next.Labels.getRevisionColumn(), column):
		case len(instants) > 0:
			intervals[next] = interval{instants[0].UnixMilli(), instants[len(instants)-1].UnixMilli()}
		case next.Labels.HasLocalRevision && (hasInstant || location != nil):
			intervals[next] = interval{revision - maxOffset.Milliseconds(), revision + maxOffset.Milliseconds()}
		default:
			intervals[next] = interval{revision, revision}
		}
	}
	return rankIntervals(intervals)
}

// rankRows orders rows by their revisions, and those without one by their first import. A row without a comparable
// revision that was imported after rows with one has the highest rank of those. It sorts rows.
func rankRows(rows []*node) map[*node]int64 {
	const revisionOffset = 1 << 60
	slices.SortStableFunc(rows, func(left, right *node) int { return left.Sequence - right.Sequence })
	// An old row that is read with other options does not rank above the rows that have followed it.
	textSequences, revisions := map[string]int{}, rankRevisions(rows)
	for _, next := range rows {
		if text := next.Labels.TextDigest; text != "" {
			textSequences[text] = cmp.Or(textSequences[text], next.Sequence)
		}
	}
	getSequence := func(row *node) int { return cmp.Or(textSequences[row.Labels.TextDigest], row.Sequence) }
	slices.SortStableFunc(rows, func(left, right *node) int { return getSequence(left) - getSequence(right) })
	ranks, maxRevision := map[*node]int64{}, int64(0)
	for _, next := range rows {
		revision := cmp.Or(revisions[next], maxRevision)
		maxRevision = max(maxRevision, revision)
		if ranks[next] = revisionOffset + revision; revision == 0 {
			ranks[next] = int64(cmp.Or(next.Decision.ApplySequence, getSequence(next)))<<30 + int64(next.Sequence)
		}
	}
	return ranks
}
