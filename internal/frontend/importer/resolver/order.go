package resolver

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// precedence maps a fact to those that a decision or an RFF+ACW puts before it. It has no cycle.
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

// listPredecessors returns the explicit order within group. A newer decision overrides an older one, and any decision
// a reference.
func listPredecessors(group []*node) precedence {
	if len(group) == 1 {
		return nil
	}
	predecessors := precedence{}
	addEdge := func(earlier, later *node) {
		if earlier != nil && !later.isLegacyState() && !predecessors.hasPath(later, earlier) {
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
	documents := map[string][]*node{}
	for _, next := range group {
		documents[next.Document] = append(documents[next.Document], next)
	}
	for _, next := range group {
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

// newRankFunction orders messages by their issue times, at the precision that all have. It orders CSV rows by their
// revisions, and those without one before them, by their first import.
func newRankFunction(group []*node) func(*node) int64 {
	hasRow, hasIssueTimes, unitSeconds := false, true, int64(1)
	// An old row that is read with other options does not overtake the rows that have followed it.
	textSequences := map[string]int{}
	for _, next := range group {
		if text := next.Labels.TextDigest; text != "" {
			textSequences[text] = min(cmp.Or(textSequences[text], next.Sequence), next.Sequence)
		}
		if !next.isLegacyState() {
			hasRow, hasIssueTimes = hasRow || !next.IsMessage(), hasIssueTimes && !next.issueTime.Time.IsZero()
			if !next.issueTime.HasSeconds {
				unitSeconds = 60
			}
		}
	}
	return func(next *node) int64 {
		switch {
		case next.isLegacyState():
			return math.MinInt64
		case hasRow && next.Labels.Revision != 0:
			return 1<<60 + next.Labels.Revision
		case hasRow:
			sequence := cmp.Or(next.Decision.ApplySequence, textSequences[next.Labels.TextDigest], next.Sequence)
			return int64(sequence)<<30 + int64(next.Sequence)
		case hasIssueTimes:
			return next.issueTime.Time.Unix() / unitSeconds
		}
		return 0
	}
}
