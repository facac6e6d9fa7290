package resolver

import (
	"slices"

	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

// baseline is a move in a record of format 1 or 2. Those records lack the sender and some of the reports, so their
// reports are not folded again: the move starts from its recorded state.
type baseline struct {
	state *node
	// aliases has state, and the facts whose effect it includes.
	aliases []*node
}

type baselineList []*baseline

func listBaselines(nodes []*node) (baselines baselineList) {
	for _, state := range nodes {
		if !state.isLegacyState() {
			continue
		}
		added := &baseline{state: state}
		for _, alias := range nodes {
			if alias == state || (alias.Legacy == LegacyAlias && alias.Baseline == state.ID) {
				added.addAlias(alias)
			}
		}
		baselines = append(baselines, added)
	}
	return baselines
}

func (b *baseline) addAlias(alias *node) {
	b.aliases = append(b.aliases, alias)
	joinNodes(b.state, alias)
}

// listMatches returns the baselines for which the first successful one of tests is true of an alias and one of facts.
func (l baselineList) listMatches(facts []*node, tests ...func(fact, alias *node) bool) (matches baselineList) {
	for _, isMatch := range tests {
		for _, next := range l {
			if slices.ContainsFunc(facts, func(fact *node) bool { return next.hasAlias(fact, isMatch) }) {
				matches = append(matches, next)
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

func isInSameGroup(fact, alias *node) bool { return fact.findRoot() == alias.findRoot() }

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
		fact.issueTime.Compare(b.state.issueTime) > 0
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
	case fact.issueTime.Compare(b.state.issueTime) < 0 && b.state.Function != importfile.FunctionChange:
		return true
	}
	return b.state.IsAmendment() && !fact.IsCancellation() &&
		(b.hasAlias(fact, hasKnownValues) || (!fact.IsAmendment() && !b.state.IsCancellation()))
}

// markObsoleteFacts finds the facts that an earlier release has imported. That needs no identity rule.
func (l baselineList) markObsoleteFacts(nodes []*node) {
	owners := map[*node]*baseline{}
	for _, next := range nodes {
		if len(l) == 0 || next.Legacy != "" || next.hold != nil {
			continue
		}
		matches := l.listMatches([]*node{next}, isSameReport, hasRecordKey, hasSameEvent)
		if index := slices.IndexFunc(matches, func(match *baseline) bool { return match.includesFact(next) }); index >= 0 {
			owners[next] = matches[index]
		}
	}
	for next, owner := range owners {
		next.isObsolete = true
		owner.addAlias(next)
	}
}

// joinGroups adds each group of new facts to the baseline that it continues, if any.
func (l baselineList) joinGroups(nodes []*node) {
	if len(l) == 0 {
		return
	}
	for _, group := range listGroups(nodes) {
		group = slices.DeleteFunc(group, func(next *node) bool { return next.Legacy != "" || !next.isEffective() })
		if slices.ContainsFunc(group, func(next *node) bool { return next.Decision.IsNewMove }) {
			continue
		}
		matches := l.listMatches(group, isInSameGroup, hasSameDocument, hasRecordKey, hasSameEvent)
		for _, next := range group {
			l.assignFact(next, matches)
		}
	}
}

func (l baselineList) assignFact(fact *node, matches baselineList) {
	newConflict := func(cause string, other *baseline) *Hold {
		return newHold(CodeLegacyConflict, "the row %s that an earlier release has imported; run %s if the ledger has "+
			"its effect, or else use --same-as %s or --new-move", cause, FormatCommand(fact.Fact, "--discard"), other.state.ID)
	}
	switch {
	case len(matches) > 1:
		fact.hold = newConflict("matches several moves, such as "+matches[1].state.ID+",", matches[0])
	case len(matches) == 0:
		for _, other := range l {
			if other.state.Values.EventType == fact.Values.EventType && !other.precedesFact(fact) && fact.Sequence > 0 {
				fact.hold = newConflict("is not newer than a message of its type", other)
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
