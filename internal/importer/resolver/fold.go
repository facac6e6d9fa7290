package resolver

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/internal/importer/importfile"
)

const (
	// maxSearchStateCount limits the partial orders of tied facts that are evaluated at once.
	maxSearchStateCount = 256
	// maxTiedCount limits the facts of one rank that can be ordered.
	maxTiedCount = 64
)

// version is a move after some of its facts.
type version struct {
	state  State
	isLive bool
	// lastEventType is that of the last fact that has one.
	lastEventType string
	// creator is the fact that began the present version, and latest the last one with an effect.
	creator, latest *node
	// repetitionCount counts the facts that only repeat an earlier one. An order without them is preferred.
	repetitionCount int
	// providers has only facts of credentials with a list of operations, so that others add no orders to evaluate.
	providers Providers
	// isRemoved marks the fields that an amendment has emptied.
	isRemoved [FieldCount]bool
}

// setState replaces the state by the result of next, and records which values next has provided or removed.
func (v *version) setState(state State, next *node) {
	var provider *Fact
	if next.Operations != "" {
		provider = next.Fact
	}
	for field := range FieldCount {
		isChanged := !state.Values.HasEqualField(&v.state.Values, field)
		if isChanged || (next.Values.GetField(field) != "" && v.providers.Fields[field] != nil) {
			v.providers.Fields[field] = provider
		}
		v.isRemoved[field] = next.IsAmendment() && state.Values.GetField(field) == "" &&
			(isChanged || v.isRemoved[field] || slices.Contains(strings.Fields(next.ClearedFields), field.String()))
	}
	if !state.hasSameParties(&v.state) || (next.state.hasSameParties(&state) && v.providers.Receiver != nil) {
		v.providers.Receiver = provider
	}
	v.state, v.lastEventType = state, cmp.Or(state.Values.EventType, v.lastEventType)
}

func mergeStates(base, change State, clearedNames []string) State {
	base.Values.MergeFields(&change.Values, clearedNames)
	if base.OperatorCode != "" && change.OperatorCode != "" && change.OperatorCode != base.OperatorCode {
		base.Receiver = "" // It stood for the previous operator.
	}
	base.Receiver = cmp.Or(change.Receiver, base.Receiver)
	if change.OperatorCode != "" && (change.OperatorCode != base.OperatorCode || change.Operator != "") {
		base.OperatorCode, base.Operator = change.OperatorCode, change.Operator
	}
	return base
}

func isSameState(left, right *State) bool {
	return left.OperatorCode == right.OperatorCode && left.Values.ListDifferences(&right.Values) == nil
}

// applyFact returns the version after next, and whether next is valid in v.
func (v version) applyFact(next *node) (version, bool) {
	switch {
	case next.isLegacyState():
		v = version{state: next.state, isLive: !next.IsCancellation(), creator: next, lastEventType: next.Values.EventType}
	case v.isRepeatedBy(next):
		v.repetitionCount++
		return v, true
	case !v.isLive && (!next.IsAmendment() || (next.Decision.IsNewMove && !next.IsCancellation())):
		v = version{isLive: true, creator: next, repetitionCount: v.repetitionCount}
		v.setState(next.state, next)
	case !v.isLive:
		return v, false
	case next.IsCancellation():
		v.isLive = false
	case next.Function == importfile.FunctionChange:
		v.setState(mergeStates(v.state, next.state, strings.Fields(next.ClearedFields)), next)
	case next.Function == importfile.FunctionReplacement || next.Decision.SameAs != "" || v.isEditedBy(next):
		// A replacement without an operator does not hand the container to another one.
		state := mergeStates(v.state, next.state, nil)
		state.Values = next.state.Values
		v.setState(state, next)
	default:
		return v, false
	}
	v.latest = next
	return v, true
}

// isEditedBy reports whether next is a CSV row that can replace the version. It inherits no value, because that of a
// row which was never sent can be a private one in the wrong column.
func (v version) isEditedBy(next *node) bool {
	eventType, nextType := v.state.Values.EventType, next.Values.EventType
	return !next.IsMessage() && (eventType == nextType || eventType == "" || nextType == "") &&
		(next.Mode == v.creator.Mode || v.creator.Legacy != "")
}

// isRepeatedBy reports whether next is a retransmission of the version's cancellation or original.
func (v version) isRepeatedBy(next *node) bool {
	switch {
	case v.creator == nil || !next.IsMessage() || next.Decision.SameAs != "":
		return false
	case next.IsAmendment():
		return next.IsCancellation() && !v.isLive
	case !v.isLive && next.Function != importfile.FunctionDuplicate:
		return false
	case !HasTimeOfDay(next.time) && !next.hasDeclaredKey() && next.Document != v.creator.Document:
		return false
	}
	return isSameState(&next.state, &v.creator.state) || isSameState(&next.state, &v.state)
}

// foldGroup applies the facts of a move in every order that their ranks allow. With a hold, the version is only that of
// one fact, an original if there is any.
func foldGroup(ctx context.Context, group []*node) (version, *Hold) {
	original := group[max(0, slices.IndexFunc(group, func(next *node) bool { return !next.IsAmendment() }))]
	undecided := version{state: original.state, latest: original}
	versions, predecessors := []version{{}}, listPredecessors(ctx, group)
	for _, tied := range listTies(group, predecessors) {
		next, isComplete := applyTiedFacts(versions, tied, predecessors)
		if !isComplete || ctx.Err() != nil {
			return undecided, describeTie(ctx, [][]*node{tied}, predecessors)
		}
		if len(next) == 0 {
			return undecided, describeInvalidSequence(versions[0], tied)
		}
		versions = next
	}
	result := slices.MinFunc(versions, func(left, right version) int {
		return left.repetitionCount - right.repetitionCount
	})
	for _, other := range versions {
		if other.repetitionCount == result.repetitionCount && (other.isLive != result.isLive ||
			(other.isLive && (!isSameState(&other.state, &result.state) || other.state.Receiver != result.state.Receiver))) {
			return undecided, describeTie(ctx, listTies(group, predecessors), predecessors)
		}
	}
	return result, nil
}

// applyTiedFacts returns the results of all valid orders of tied after any of versions. isComplete is false if there
// are too many.
func applyTiedFacts(versions []version, tied []*node, predecessors precedence) (results []version, isComplete bool) {
	type searchState struct {
		version
		// appliedMask has a bit for each element of tied.
		appliedMask uint64
	}
	if len(tied) > maxTiedCount {
		return nil, false
	}
	requiredMasks := make([]uint64, len(tied))
	for index, next := range tied {
		for _, predecessor := range predecessors[next] {
			if predecessorIndex := slices.Index(tied, predecessor); predecessorIndex >= 0 {
				requiredMasks[index] |= 1 << predecessorIndex
			}
		}
	}
	var states []searchState
	for _, start := range versions {
		states = append(states, searchState{version: start})
	}
	for range tied {
		var successors []searchState
		for _, state := range states {
			for index, next := range tied {
				if state.appliedMask&(1<<index) != 0 || requiredMasks[index]&^state.appliedMask != 0 {
					continue
				}
				applied, isValid := state.applyFact(next)
				successor := searchState{applied, state.appliedMask | 1<<index}
				if isValid && !slices.Contains(successors, successor) {
					successors = append(successors, successor)
				}
			}
			if len(successors) > maxSearchStateCount {
				return nil, false
			}
		}
		states = successors
	}
	for _, state := range states {
		results = append(results, state.version)
	}
	return results, true
}

// describeTie names two facts whose order is unknown, from the last of ties that has any.
func describeTie(ctx context.Context, ties [][]*node, predecessors precedence) *Hold {
	for _, tied := range slices.Backward(ties) {
		// The position of an original usually follows from the functions. The latest decision ends the known order.
		slices.SortStableFunc(tied, func(left, right *node) int {
			return cmp.Or(getFunctionRank(right)-getFunctionRank(left), right.Decision.Sequence-left.Decision.Sequence)
		})
		candidates := tied[:min(len(tied), maxTiedCount)]
		predecessors := predecessors.restrictTo(tied)
		for _, earlier := range candidates {
			for _, later := range candidates {
				if ctx.Err() != nil {
					break
				}
				// A new --after replaces the fact's previous one, and so must imply it.
				isLost := func(next *node) bool {
					return next.ID == later.Decision.After && !predecessors.hasPath(next, earlier)
				}
				if !predecessors.hasPath(earlier, later) && !predecessors.hasPath(later, earlier) &&
					!slices.ContainsFunc(predecessors[later], isLost) {
					return describeUnorderedPair(earlier, later)
				}
			}
		}
	}
	return newHold(CodeUnordered, "too many facts of the move have one rank; run %s, or use --new-move",
		FormatCommand(ties[0][0].Fact, "--discard"))
}

func describeUnorderedPair(earlier, later *node) *Hold {
	hold := newHold(CodeUnordered, "nothing orders %s and %s, and the result depends on their order; run %s, "+
		"swap the two, or use --new-move or --discard", earlier.ID, later.ID,
		FormatCommand(later.Fact, "--after "+earlier.ID))
	if (earlier.issueTime.LacksZone || later.issueTime.LacksZone) && earlier.IssueTime != later.IssueTime {
		hold.Reason += "; their issue times need a zone, so importing the file again with --timezone can order them"
	}
	return hold
}

func getFunctionRank(fact *node) int {
	if fact.IsAmendment() {
		return 1
	}
	return 0
}

// describeInvalidSequence names a fact of tied that cannot follow start.
func describeInvalidSequence(start version, tied []*node) *Hold {
	slices.SortStableFunc(tied, func(left, right *node) int {
		return cmp.Or(getFunctionRank(left)-getFunctionRank(right), left.Sequence-right.Sequence)
	})
	invalid := tied[len(tied)-1]
	for _, next := range tied[:len(tied)-1] {
		applied, isValid := start.applyFact(next)
		if !isValid {
			invalid = next
			break
		}
		start = applied
	}
	switch {
	case start.latest == nil:
		return newHold(CodeMissingOriginal, "no original precedes the %s %s; import the original, or run %s, "+
			"or use --same-as FACT or --new-move", invalid.Function, invalid.ID, FormatCommand(invalid.Fact, "--discard"))
	case !start.isLive:
		return newHold(CodeInvalidSequence, "the %s %s follows the cancellation %s; import the reissue, or run %s",
			invalid.Function, invalid.ID, start.latest.ID, FormatCommand(invalid.Fact, "--discard"))
	}
	code := CodeInvalidSequence
	if !invalid.IsMessage() {
		code = CodeConflict
	}
	return newHold(code, "%s states another move with the key of %s, which is not cancelled; "+
		"to correct that move run %s, and for another move use --new-move", invalid.ID, start.latest.ID,
		FormatCommand(invalid.Fact, "--same-as "+start.latest.ID))
}
