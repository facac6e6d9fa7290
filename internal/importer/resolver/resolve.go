package resolver

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
)

// State is what the facts say about a move.
type State struct {
	Values Values
	// Receiver is that of a handoff row, or of a load whose operator is no member.
	Receiver string
	// Operator is the member that is declared for OperatorCode, or "".
	OperatorCode, Operator string
}

func (s *State) hasSameParties(other *State) bool {
	return s.Receiver == other.Receiver && s.OperatorCode == other.OperatorCode && s.Operator == other.Operator
}

// Providers has the facts that gave a move its values, where those may be sent only on a condition: the fact's
// credential has a list of operations, or the fact is a CSV row of another report of the move. The others are nil.
type Providers struct {
	Fields [FieldCount]*Fact
	// Receiver gave the move its receiver or its operator.
	Receiver *Fact
}

// Move is a group of facts about one move.
type Move struct {
	State
	// Facts is sorted by ID, and includes superseded and discarded facts.
	Facts []*Fact
	// Superseded has those of Facts that State or IsCancelled contradicts.
	Superseded []*Fact
	// Creator began the move's present version, and Latest is the last fact with an effect. Neither is nil.
	Creator, Latest *Fact
	Providers       Providers
	// IsCancelled means that the ledger must not have the move.
	IsCancelled bool
	// IsCopy means that the facts are, or can be, another company's reports, so the move is only compared with the
	// ledger. IsOwn means that they are known to be the company's.
	IsCopy, IsOwn bool
	// Hold, unless nil, means that State is unknown, so nothing may be sent.
	Hold *Hold
	// CreationHold, unless nil, only forbids a new entry.
	CreationHold *Hold
	// Time is that of State, and Times has that of each fact.
	Time  custody.EventTime
	Times []custody.EventTime
	// HasKey means that a declared key or a decision identifies the move, and not only its event.
	HasKey bool
	// IsNewMove means that an operator has separated the move from all others.
	IsNewMove bool
	// ApplySequence is the highest Decision.ApplySequence of Facts.
	ApplySequence int
	// UntypedTrucker is the trucker of a row without an event type. Values has it unless the facts make the move an
	// arrival, but the event type of the move's entry takes precedence over those.
	UntypedTrucker string

	// lastEventType is that of State, or else of the last fact that has one.
	lastEventType string
	// issueTime is that of Latest.
	issueTime importfile.IssueTime
	// isRemoved marks the fields that an amendment has emptied.
	isRemoved [FieldCount]bool
	// isContradictory means that Hold is set because the facts state the move, but not in one way.
	isContradictory bool
	// isRejected means that all facts of the move are discarded, or rejected handoff rows.
	isRejected bool
	// creators has the Creator of each report that the move joins.
	creators []*Fact
}

// ResolveMoves partitions the facts of one container into moves, which are sorted by their first facts.
// rejectedIDs lists the handoff rows that have no entry, and that run only if a request repeats them. The only error is
// that of ctx, after whose end each step returns early with an incomplete result.
func ResolveMoves(
	ctx context.Context, facts []*Fact, sources map[string]*importfile.Source, rejectedIDs ...string,
) ([]*Move, error) {
	facts = slices.SortedFunc(slices.Values(facts), compareIDs)
	facts = slices.CompactFunc(facts, func(left, right *Fact) bool { return left.ID == right.ID })
	nodes := make([]*node, len(facts))
	for index, fact := range facts {
		nodes[index] = newNode(fact, cmp.Or(sources[fact.Source], &importfile.Source{}))
	}
	rejectedIDs = slices.Sorted(slices.Values(rejectedIDs))
	var moves []*Move
	for _, group := range groupNodes(ctx, nodes) {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		move := resolveGroup(ctx, group)
		move.isRejected = !slices.ContainsFunc(group, func(member *node) bool {
			_, isRejected := slices.BinarySearch(rejectedIDs, member.ID)
			return !member.Decision.IsDiscarded && !isRejected
		})
		moves = append(moves, move)
	}
	if len(moves) > 1 {
		moves = holdReportsOfHeldMoves(holdDivergedMoves(mergeEqualMoves(moves)))
		holdEditedRows(ctx, moves)
		holdPossiblyAmendedMoves(moves, nodes)
	}
	for _, move := range moves {
		slices.SortFunc(move.Facts, compareIDs)
		move.omitPrivateTrucker()
	}
	return moves, ctx.Err()
}

// GetIssueTime returns that of Latest, or the zero time if it has none.
func (m *Move) GetIssueTime() time.Time { return m.issueTime.Time }

// omitPrivateTrucker removes an outside party that only identifies the move.
func (m *Move) omitPrivateTrucker() {
	isTrucker := func(fact *Fact) bool {
		return fact.HasPrivateTrucker() && fact.Values.OutsideParty == m.Values.OutsideParty
	}
	if !isTrucker(m.Latest) && (m.Latest.Values.OutsideParty != "" || !slices.ContainsFunc(m.Facts, isTrucker)) {
		return
	}
	if m.Values.EventType == "" {
		m.UntypedTrucker = m.Values.OutsideParty
	}
	if (&custody.Event{Type: cmp.Or(m.Values.EventType, m.lastEventType)}).IsArrival() {
		m.Values.OutsideParty = ""
	}
}

func compareIDs(left, right *Fact) int { return strings.Compare(left.ID, right.ID) }

func resolveGroup(ctx context.Context, group []*node) *Move {
	move := &Move{State: group[0].state, Creator: group[0].Fact, Latest: group[0].Fact, IsCancelled: true}
	shareIssueZone(group)
	var effective []*node
	hasTime := map[custody.EventTime]bool{}
	for _, member := range group {
		move.Facts = append(move.Facts, member.Fact)
		move.ApplySequence = max(move.ApplySequence, member.Decision.ApplySequence)
		if !member.time.IsZero() && !member.Decision.IsDiscarded && !hasTime[member.time] {
			move.Times, hasTime[member.time] = append(move.Times, member.time), true
		}
		if member.isEffective() {
			effective = append(effective, member)
			move.IsNewMove = move.IsNewMove || member.Decision.IsNewMove
			move.HasKey = move.HasKey || member.hasDeclaredKey() || member.isAssigned()
			move.Hold = cmp.Or(move.Hold, member.hold)
		}
	}
	if len(effective) > 0 && move.Hold == nil {
		var result version
		result, move.Hold = foldGroup(ctx, effective)
		move.isContradictory = move.Hold != nil && move.Hold.Code != CodeMissingOriginal
		move.State, move.IsCancelled = result.state, !result.isLive
		move.Providers, move.isRemoved, move.lastEventType = result.providers, result.isRemoved, result.lastEventType
		move.Creator, move.Latest = cmp.Or(result.creator, result.latest).Fact, result.latest.Fact
		move.CreationHold, move.issueTime = findCreationHold(move, result.latest), result.latest.issueTime
	}
	move.IsCancelled = move.IsCancelled && move.Hold == nil
	for _, member := range group {
		if member.Fact != move.Latest && (member.IsCancellation() != move.IsCancelled ||
			(!move.IsCancelled && !isSameState(new(mergeStates(move.State, member.state, nil)), &move.State))) {
			move.Superseded = append(move.Superseded, member.Fact)
		}
	}
	move.Time, move.creators = ParseTime(move.Values.EventTime), []*Fact{move.Creator}
	return move
}

func findCreationHold(move *Move, latest *node) *Hold {
	switch {
	case latest.Legacy == LegacyRejected:
		return newHold(CodeLegacyConflict, "an earlier release has not recorded this row; record it with %s",
			FormatCommand(latest.Fact, "--apply"))
	case latest.Legacy == "" && !move.HasKey && latest.identity != "" && latest.identity != IdentityEvent:
		return newHold(CodeMissingKey, "the row has no value for the identity %.80q; run %s, or use --same-as FACT",
			latest.identity, FormatCommand(latest.Fact, "--new-move"))
	}
	return nil
}

func (m *Move) isLive() bool { return m.Hold == nil && !m.IsCancelled }

// holdPossiblyAmendedMoves keeps a move out of the ledger while an amendment with its document number has no move.
func holdPossiblyAmendedMoves(moves []*Move, nodes []*node) {
	amendments := map[key][]*node{}
	for _, next := range nodes {
		if number := cmp.Or(next.PreviousDocument, next.Document); next.hold != nil && next.IsAmendment() && number != "" {
			document := key{source: next.Source, eventType: next.Values.EventType, value: number}
			amendments[document] = append(amendments[document], next)
		}
	}
	for _, move := range moves {
		original := move.Creator
		document := key{source: original.Source, eventType: original.Values.EventType, value: original.Document}
		for _, amendment := range slices.Backward(amendments[document]) {
			if move.isLive() &&
				(amendment.AllowsOperation(amendment.getAmendmentKind()) || amendment.Operations == original.Operations) {
				move.CreationHold = newHold(amendment.hold.Code, "the held %s %s has this row's document number; "+
					"run %s, or %s", amendment.Function, amendment.ID,
					FormatCommand(amendment.Fact, "--same-as "+original.ID), FormatCommand(original, "--apply"))
				break
			}
		}
	}
}
