package resolver

import (
	"context"
	"slices"

	"github.com/nerova-freight/ledger/internal/importer/importfile"
)

// baseline is a move in a record of format 1 or 2. Those records lack the sender and some of the reports, so their
// reports are not folded again: the move starts from its recorded state.
type baseline struct {
	state *node
	// index is that in baselineList.all.
	index int
	// aliases has state, and the facts whose effect it includes.
	aliases []*node
}

// baselineList holds a container's baselines, in the order of their IDs.
type baselineList struct {
	all []*baseline
	// indexes has, for each result of listAliasKeys, the indexes in all of the baselines with such an alias.
	indexes map[key][]int
}

func listBaselines(nodes []*node) (l baselineList) {
	indexByID := map[string]int{}
	for _, state := range nodes {
		if state.isLegacyState() {
			indexByID[state.ID], l.all = len(l.all), append(l.all, &baseline{state: state, index: len(l.all)})
		}
	}
	if len(l.all) == 0 {
		return l
	}
	l.indexes = map[key][]int{}
	for _, alias := range nodes {
		if alias.isLegacyState() {
			l.addAlias(l.all[indexByID[alias.ID]], alias)
		} else if index, isKnown := indexByID[alias.Baseline]; isKnown && alias.Legacy == LegacyAlias {
			l.addAlias(l.all[index], alias)
		}
	}
	return l
}

// listAliasKeys returns keys of which a fact and an alias share one if a test of listMatches is true of them. id is the
// Baseline of a fact, or the ID of an alias.
func (n *node) listAliasKeys(id string) []key {
	keys := []key{{rule: "id", value: id}}
	if n.Mode == importfile.ModeRegister {
		keys = append(keys, key{mode: n.Mode})
	} else if !n.time.IsZero() {
		keys = append(keys, key{mode: n.Mode, unixMilli: n.time.UnixMilli})
	}
	numbers := n.listDocumentNumbers()
	if n.IsMessage() && n.Document == "" {
		numbers = append(numbers, "")
	}
	for _, number := range numbers {
		keys = append(keys, key{rule: IdentityDocument, eventType: n.Values.EventType, value: number})
	}
	return keys
}

func (l baselineList) addAlias(owner *baseline, alias *node) {
	owner.aliases = append(owner.aliases, alias)
	joinNodes(owner.state, alias)
	for _, own := range alias.listAliasKeys(alias.ID) {
		l.indexes[own] = append(l.indexes[own], owner.index)
	}
}

// listMatches returns the baselines for which the first successful one of tests is true of an alias and one of facts.
func (l baselineList) listMatches(facts []*node, tests ...func(fact, alias *node) bool) (matches []*baseline) {
	var indexes []int
	for _, fact := range facts {
		for _, own := range fact.listAliasKeys(fact.Baseline) {
			indexes = append(indexes, l.indexes[own]...)
		}
	}
	slices.Sort(indexes)
	indexes = slices.Compact(indexes)
	for _, isMatch := range tests {
		for _, index := range indexes {
			if slices.ContainsFunc(facts, func(fact *node) bool { return l.all[index].hasAlias(fact, isMatch) }) {
				matches = append(matches, l.all[index])
			}
		}
		if matches != nil {
			break
		}
	}
	return matches
}

func (b *baseline) hasAlias(fact *node, isMatch func(fact, alias *node) bool) bool {
	return slices.ContainsFunc(b.aliases, func(alias *node) bool { return isMatch(fact, alias) })
}

func hasRecordKey(fact, alias *node) bool { return fact.Baseline == alias.ID }

// hasKnownValues reports whether alias has all values of fact. Releases differ in how they read a message's location.
func hasKnownValues(fact, alias *node) bool {
	values := fact.state.Values
	if fact.IsMessage() {
		values.Location, values.Facility = "", ""
	}
	return values.IsSubsetOf(&alias.state.Values)
}

func isSameReport(fact, alias *node) bool {
	return fact.IsMessage() && fact.IsAmendment() == alias.IsAmendment() && fact.Document == alias.Document &&
		fact.IsCancellation() == alias.IsCancellation() && alias.IsMessage() &&
		fact.Values.EventType == alias.Values.EventType && fact.issueTime.Compare(alias.issueTime) == 0 &&
		(fact.IsCancellation() || hasKnownValues(fact, alias))
}

func hasSameEvent(fact, alias *node) bool {
	return fact.Mode == alias.Mode && fact.getBatch() == "" && (fact.Mode == importfile.ModeRegister ||
		(!fact.time.IsZero() && fact.time.UnixMilli == alias.time.UnixMilli && fact.Receiver == alias.Receiver &&
			fact.Values.EventType == alias.Values.EventType))
}

func hasSameDocument(fact, alias *node) bool {
	return fact.identity == IdentityDocument && fact.Values.EventType == alias.Values.EventType &&
		slices.ContainsFunc(fact.listDocumentNumbers(), func(number string) bool {
			return slices.Contains(alias.listDocumentNumbers(), number)
		})
}

// precedesFact reports whether fact is known to be newer than the recorded state.
func (b *baseline) precedesFact(fact *node) bool {
	return !fact.IsMessage() || !b.state.IsMessage() || fact.Decision.Sequence != 0 ||
		(fact.issueTime.Compare(b.state.issueTime) > 0 && !fact.issueTime.NeedsZoneToCompare(b.state.issueTime))
}

// includesFact reports whether the recorded state includes the effect of fact.
func (b *baseline) includesFact(fact *node) bool {
	switch {
	case fact.Decision.Sequence != 0:
		return false
	case !fact.IsMessage() || !b.state.IsMessage():
		return !fact.IsCancellation() && b.hasAlias(fact, hasKnownValues)
	case b.precedesFact(fact):
		return false
	case b.hasAlias(fact, isSameReport):
		return true
	case fact.issueTime.NeedsZoneToCompare(b.state.issueTime):
		return false
	case fact.issueTime.Compare(b.state.issueTime) < 0 && b.state.Function != importfile.FunctionChange:
		return true
	}
	return b.state.IsAmendment() && !fact.IsCancellation() &&
		(b.hasAlias(fact, hasKnownValues) || (!fact.IsAmendment() && !b.state.IsCancellation()))
}

// markObsoleteFacts finds the facts that an earlier release has imported. That needs no identity rule.
func (l baselineList) markObsoleteFacts(ctx context.Context, nodes []*node) {
	owners := map[*node]*baseline{}
	for _, next := range nodes {
		if len(l.all) == 0 || next.Legacy != "" || next.hold != nil || ctx.Err() != nil {
			continue
		}
		matches := l.listMatches([]*node{next}, isSameReport, hasRecordKey, hasSameEvent)
		if index := slices.IndexFunc(matches, func(match *baseline) bool { return match.includesFact(next) }); index >= 0 {
			owners[next] = matches[index]
		}
	}
	for next, owner := range owners {
		next.isObsolete = true
		l.addAlias(owner, next)
	}
}

// joinGroups adds each group of new facts to the baseline that it continues, if any.
func (l baselineList) joinGroups(ctx context.Context, nodes []*node) {
	if len(l.all) == 0 {
		return
	}
	// The root of a baseline does not change, because a group that has one is joined to no other.
	baselinesByRoot := map[*node][]*baseline{}
	for _, next := range l.all {
		baselinesByRoot[next.state.findRoot()] = append(baselinesByRoot[next.state.findRoot()], next)
	}
	for _, group := range listGroups(nodes) {
		group = slices.DeleteFunc(group, func(next *node) bool { return next.Legacy != "" || !next.isEffective() })
		if len(group) == 0 || ctx.Err() != nil ||
			slices.ContainsFunc(group, func(next *node) bool { return next.Decision.IsNewMove }) {
			continue
		}
		matches := baselinesByRoot[group[0].findRoot()]
		if matches == nil {
			matches = l.listMatches(group, hasSameDocument, hasRecordKey, hasSameEvent)
		}
		for _, next := range group {
			l.assignFact(next, matches)
		}
	}
}

func (l baselineList) assignFact(fact *node, matches []*baseline) {
	newConflict := func(cause string, other *baseline) *Hold {
		return newHold(CodeLegacyConflict, "the row %s that an earlier release has imported; run %s if the ledger has "+
			"its effect, or else use --same-as %s or --new-move", cause, FormatCommand(fact.Fact, "--discard"), other.state.ID)
	}
	switch {
	case len(matches) > 1:
		fact.hold = newConflict("matches several moves, such as "+matches[1].state.ID+",", matches[0])
	case len(matches) == 0 && (!fact.IsMessage() || fact.Sequence <= 0):
	case len(matches) == 0:
		for _, other := range slices.Backward(l.all) {
			if other.state.Values.EventType == fact.Values.EventType && !other.precedesFact(fact) {
				fact.hold = newConflict("is not newer than a message of its type", other)
				break
			}
		}
	case matches[0].includesFact(fact):
		fact.isObsolete = true
		joinNodes(matches[0].state, fact)
	case matches[0].precedesFact(fact):
		joinNodes(matches[0].state, fact)
	default:
		fact.hold = newConflict("is not newer than a message about its move", matches[0])
	}
}
