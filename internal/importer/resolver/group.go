package resolver

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
)

// key identifies a move within its container. Facts with a common key are about one move.
type key struct {
	source, rule, eventType, value                string
	mode, receiver, batch, location, outsideParty string
	unixMilli                                     int64
	isMessage                                     bool
}

func (n *node) findRoot() *node {
	if n.parent == nil {
		return n
	}
	n.parent = n.parent.findRoot()
	return n.parent
}

func joinNodes(left, right *node) {
	if leftRoot, rightRoot := left.findRoot(), right.findRoot(); leftRoot != rightRoot {
		rightRoot.parent = leftRoot
	}
}

// listDocumentNumbers returns the fact's own number, and that of the message which it amends.
func (n *node) listDocumentNumbers() (numbers []string) {
	if n.Document != "" {
		numbers = append(numbers, n.Document)
	}
	if n.PreviousDocument != "" && n.IsAmendment() {
		numbers = append(numbers, n.PreviousDocument)
	}
	return numbers
}

func (n *node) hasDeclaredKey() bool {
	return n.Labels.Key != "" || (n.identity == IdentityDocument && n.listDocumentNumbers() != nil)
}

// listKeys returns the fact's keys under its identity rule. An original without a declared key has that of its event.
func (n *node) listKeys() (keys []key) {
	values := &n.state.Values
	switch {
	case n.Labels.Key != "" && !n.IsMessage():
		return []key{{source: n.Source, rule: IdentityColumnPrefix, value: n.Labels.Key}}
	case n.Labels.Key != "":
		return []key{{source: n.Source, rule: IdentityReferencePrefix, eventType: values.EventType, value: n.Labels.Key}}
	case n.hasDeclaredKey():
		for _, number := range n.listDocumentNumbers() {
			keys = append(keys, key{source: n.Source, rule: IdentityDocument, eventType: values.EventType, value: number})
		}
		return keys
	case n.IsAmendment() && (n.identity != IdentityEvent || n.time.IsZero()):
		return nil
	case n.Mode == importfile.ModeRegister:
		return []key{{mode: n.Mode, batch: n.Options.Batch}}
	}
	event := key{
		source: n.Source, mode: n.Mode, eventType: values.EventType, receiver: n.Receiver, unixMilli: n.time.UnixMilli,
		isMessage: n.IsMessage(), batch: n.getBatch(),
	}
	if n.time.IsZero() && n.Mode == importfile.ModeMovement {
		event.location, event.outsideParty = values.Location, values.OutsideParty
	}
	return []key{event}
}

// getBatch returns the batch if it is part of the fact's identity.
func (n *node) getBatch() string {
	if HasTimeOfDay(n.time) {
		return ""
	}
	return n.Options.Batch
}

// groupNodes returns the facts of each move, in the order of nodes. A fact with a hold is a group of its own.
func groupNodes(ctx context.Context, nodes []*node) [][]*node {
	if len(nodes) > 1 {
		restoreSeconds(nodes)
	}
	baselines := listBaselines(nodes)
	baselines.markObsoleteFacts(ctx, nodes)
	joinByKeys(nodes)
	if len(nodes) > 1 {
		joinRereadRows(nodes)
		for _, next := range nodes {
			if target := findNode(nodes, next.Decision.SameAs); target != nil {
				joinNodes(target, next)
			}
		}
		baselines.joinGroups(ctx, nodes)
		for _, group := range listGroups(nodes) {
			holdUnauthorizedAmendments(group)
			holdCopiesOfDiscardedFacts(ctx, group)
		}
	}
	return listGroups(nodes)
}

// restoreSeconds gives a CSV row whose time has no seconds those of another file's row with its type and minute, if all
// such rows agree. A spreadsheet drops the seconds of every row when it saves a file.
func restoreSeconds(nodes []*node) {
	minutes := map[key][]*node{}
	for _, next := range nodes {
		if !next.IsMessage() && HasTimeOfDay(next.time) && !next.isAssigned() {
			minute := key{
				mode: next.Mode, eventType: next.Values.EventType, receiver: next.Receiver, value: next.Labels.Key,
				unixMilli: next.time.UnixMilli - next.time.UnixMilli%minuteMilliseconds,
			}
			minutes[minute] = append(minutes[minute], next)
		}
	}
	for _, rows := range minutes {
		precise := slices.MaxFunc(rows, func(left, right *node) int {
			return int(left.time.UnixMilli - right.time.UnixMilli)
		})
		if slices.ContainsFunc(rows, func(next *node) bool {
			return !IsSameInstant(next.time, precise.time) ||
				(next.time != precise.time && (next.Sequence == precise.Sequence || next.Legacy != ""))
		}) {
			continue
		}
		for _, next := range rows {
			if next.Legacy == "" && next.time.UnixMilli != precise.time.UnixMilli {
				next.time, next.state.Values.EventTime = precise.time, precise.state.Values.EventTime
			}
		}
	}
}

// findNode returns the node with id, or nil. nodes is sorted by ID.
func findNode(nodes []*node, id string) *node {
	index, isFound := slices.BinarySearchFunc(nodes, id, func(next *node, id string) int {
		return strings.Compare(next.ID, id)
	})
	if !isFound {
		return nil
	}
	return nodes[index]
}

func listGroups(nodes []*node) (groups [][]*node) {
	groupIndexes := map[*node]int{}
	for _, next := range nodes {
		index, isKnown := groupIndexes[next.findRoot()]
		if !isKnown || next.hold != nil {
			index, groups = len(groups), append(groups, nil)
		}
		if next.hold == nil {
			groupIndexes[next.findRoot()] = index
		}
		groups[index] = append(groups[index], next)
	}
	return groups
}

// joinByKeys joins the facts with a common key. An original with --same-as keeps its keys, so that its amendments
// follow it. After --new-move a key names several moves, and so identifies no later fact.
func joinByKeys(nodes []*node) {
	owners, separated := map[key]*node{}, map[key][]*node{}
	for _, next := range nodes {
		if next.Decision.IsNewMove && next.isEffective() {
			for _, own := range next.listKeys() {
				separated[own] = append(separated[own], next)
			}
		}
	}
	var followers []*node
	for _, next := range nodes {
		if next.hold != nil || next.isObsolete || next.Legacy != "" || next.Decision.IsNewMove ||
			(next.isAssigned() && next.IsAmendment()) {
			continue
		}
		keys := next.listKeys()
		switch {
		case keys == nil && next.isEffective():
			next.hold = describeMissingKey(next)
		case slices.ContainsFunc(keys, func(own key) bool { return slices.ContainsFunc(separated[own], next.mayJoin) }):
			followers = append(followers, next)
		default:
			addKeys(owners, next)
		}
	}
	var assigned []*node
	for _, next := range followers {
		for _, own := range next.listKeys() {
			switch candidates := separated[own]; {
			case len(candidates) == 1 && (owners[own] == nil || owners[own].IsAmendment()):
				joinNodes(candidates[0], next)
				assigned = append(assigned, next)
			case len(candidates) > 0 && next.isEffective():
				next.hold = describeReusedKey(next, append([]*node{owners[own]}, candidates...))
			}
		}
	}
	for _, next := range assigned {
		if next.hold == nil {
			addKeys(owners, next)
		}
	}
}

// addKeys joins next with the owners of its keys. An original is preferred as an owner.
func addKeys(owners map[key]*node, next *node) {
	for _, own := range next.listKeys() {
		if owners[own] != nil {
			joinNodes(owners[own], next)
		}
		if owners[own] == nil || !next.IsAmendment() {
			owners[own] = next
		}
	}
}

// mayJoin reports whether the fact can amend other, which --new-move has separated, or be the original that other
// lacked at that decision.
func (n *node) mayJoin(other *node) bool {
	if !n.IsMessage() {
		return n.Sequence > other.Sequence
	}
	order := n.issueTime.Compare(other.issueTime)
	return order > 0 || (order == 0 && n.IsAmendment()) ||
		(other.IsAmendment() && !n.IsAmendment() && n.Sequence > other.Decision.Sequence)
}

// describeReusedKey lists the first of candidates, which can have nil, and suggests none of them.
func describeReusedKey(fact *node, candidates []*node) *Hold {
	const maxListedCount = 20
	var names []string
	for _, next := range candidates[:min(len(candidates), maxListedCount)] {
		if next != nil {
			names = append(names, next.ID+" at "+cmp.Or(next.state.Values.EventTime, "no time"))
		}
	}
	return newHold(CodeConflict, "several moves have the row's key: %s; run %s with one of them, or use --new-move",
		strings.Join(names, ", "), FormatCommand(fact.Fact, "--same-as FACT"))
}

func describeMissingKey(amendment *node) *Hold {
	if amendment.identity == "" {
		return newHold(CodeIdentityUndeclared, "no rule says which move this sender's %s concerns; import the file "+
			"again with --identity document, --identity event or --identity reference:QUALIFIER", amendment.Function)
	}
	return newHold(CodeMissingKey, "the %s has no value for the identity %.80q; run %s, or use --discard",
		amendment.Function, amendment.identity, FormatCommand(amendment.Fact, "--same-as FACT"))
}

// joinRereadRows joins the readings of one CSV row under different options. A row can hold two events, so different
// event types stay apart unless they have one time.
func joinRereadRows(nodes []*node) {
	readings := map[key][]*node{}
	for _, next := range nodes {
		if next.Labels.TextDigest != "" && next.hold == nil && !next.Decision.IsNewMove {
			text := key{value: next.Labels.TextDigest, mode: next.Mode, receiver: next.Receiver, batch: next.getBatch()}
			readings[text] = append(readings[text], next)
		}
	}
	for _, rows := range readings {
		slices.SortStableFunc(rows, func(left, right *node) int { return left.Sequence - right.Sequence })
		for _, next := range rows {
			index := slices.IndexFunc(rows, func(other *node) bool {
				eventType := other.Values.EventType
				return eventType != "" && (next.Values.EventType == "" || next.Values.EventType == eventType ||
					(HasTimeOfDay(next.time) && next.time == other.time))
			})
			joinNodes(rows[max(index, 0)], next)
		}
	}
}

// holdUnauthorizedAmendments separates an amendment of another credential's fact from its group, unless its own
// credential may amend. The two would otherwise be folded without the operation for which a scope is checked.
func holdUnauthorizedAmendments(group []*node) {
	// firstSequences has the lowest sequence of each credential's effective facts, by its operations.
	firstSequences := map[string]int{}
	for _, next := range group {
		if first, isKnown := firstSequences[next.Operations]; next.isEffective() && (!isKnown || next.Sequence < first) {
			firstSequences[next.Operations] = next.Sequence
		}
	}
	for _, next := range group {
		kind, amendsOther := next.getAmendmentKind(), false
		for operations, first := range firstSequences {
			amendsOther = amendsOther ||
				(operations != next.Operations && (next.IsAmendment() || (!next.IsMessage() && first < next.Sequence)))
		}
		if next.isEffective() && amendsOther && !next.AllowsOperation(kind) {
			next.hold = newHold(custody.CodeNotAuthorized, "the credential that imported the row lacks the operation %s; "+
				"run %s, or use --discard", kind, FormatCommand(next.Fact, "--apply"))
		}
	}
}

// holdCopiesOfDiscardedFacts separates a fact from its group if it would restore what was discarded before it arrived.
func holdCopiesOfDiscardedFacts(ctx context.Context, group []*node) {
	if !slices.ContainsFunc(group, func(next *node) bool { return next.Decision.IsDiscarded }) {
		return
	}
	nodesByValues := map[Values][]*node{}
	for _, next := range group {
		if values := next.state.Values.normalizeFields(); next.isEffective() {
			nodesByValues[values] = append(nodesByValues[values], next)
		}
	}
	for _, discarded := range group {
		if !discarded.Decision.IsDiscarded || ctx.Err() != nil {
			continue
		}
		candidates := slices.Clone(nodesByValues[discarded.state.Values.normalizeFields()])
		copies := slices.DeleteFunc(candidates, func(next *node) bool {
			return !isSameState(&next.state, &discarded.state) || next.Receiver != discarded.Receiver ||
				((next.IsAmendment() || discarded.IsAmendment()) && next.Function != discarded.Function)
		})
		if slices.ContainsFunc(copies, func(next *node) bool {
			return next.Sequence <= discarded.Decision.Sequence || next.Decision.Sequence != 0
		}) {
			continue // The operator has kept a fact with these values.
		}
		for _, next := range copies {
			next.hold = newHold(CodeConflict, "the row has the shared values of the discarded row %s; run %s, or use --apply",
				discarded.ID, FormatCommand(next.Fact, "--discard"))
		}
	}
}

// getAmendmentKind returns the operation with which the fact would amend a recorded move.
func (n *node) getAmendmentKind() custody.Kind {
	if eventType := n.Values.EventType; n.IsCancellation() && eventType != "DISC" && eventType != "LOAD" {
		return custody.KindRetract
	}
	return custody.KindCorrect
}
