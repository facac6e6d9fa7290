package resolver

import (
	"cmp"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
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
// rejectedIDs lists the handoff rows that have no entry, and that run only if a request repeats them.
func ResolveMoves(facts []*Fact, sources map[string]*importfile.Source, rejectedIDs ...string) []*Move {
	facts = slices.SortedFunc(slices.Values(facts), compareIDs)
	facts = slices.CompactFunc(facts, func(left, right *Fact) bool { return left.ID == right.ID })
	nodes := make([]*node, len(facts))
	for index, fact := range facts {
		nodes[index] = newNode(fact, cmp.Or(sources[fact.Source], &importfile.Source{}))
	}
	var moves []*Move
	for _, group := range groupNodes(nodes) {
		move := resolveGroup(group)
		move.isRejected = !slices.ContainsFunc(group, func(member *node) bool {
			return !member.Decision.IsDiscarded && !slices.Contains(rejectedIDs, member.ID)
		})
		moves = append(moves, move)
	}
	if len(moves) > 1 {
		moves = holdReportsOfHeldMoves(holdDivergedMoves(mergeEqualMoves(moves)))
		holdPossibleCopies(moves)
		holdPossiblyAmendedMoves(moves, nodes)
	}
	for _, move := range moves {
		move.omitPrivateTrucker()
	}
	return moves
}

// omitPrivateTrucker removes an outside party that only identifies the move.
func (m *Move) omitPrivateTrucker() {
	// A row without an event type leaves the move an arrival.
	hasArrival := slices.ContainsFunc(m.Facts, func(fact *Fact) bool {
		return fact.isArrival() && !fact.Decision.IsDiscarded
	})
	isPrivate := func(fact *Fact) bool {
		return fact.HasPrivateTrucker() && fact.Values.OutsideParty == m.Values.OutsideParty &&
			(hasArrival || fact.isArrival())
	}
	if isPrivate(m.Latest) || (m.Latest.Values.OutsideParty == "" && slices.ContainsFunc(m.Facts, isPrivate)) {
		m.Values.OutsideParty = ""
	}
}

func compareIDs(left, right *Fact) int { return strings.Compare(left.ID, right.ID) }

func resolveGroup(group []*node) *Move {
	move := &Move{State: group[0].state, Creator: group[0].Fact, Latest: group[0].Fact, IsCancelled: true}
	var effective []*node
	for _, member := range group {
		move.Facts = append(move.Facts, member.Fact)
		move.ApplySequence = max(move.ApplySequence, member.Decision.ApplySequence)
		if !member.time.IsZero() && !member.Decision.IsDiscarded && !slices.Contains(move.Times, member.time) {
			move.Times = append(move.Times, member.time)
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
		result, move.Hold = foldGroup(effective)
		move.isContradictory = move.Hold != nil && move.Hold.Code != CodeMissingOriginal
		move.State, move.IsCancelled = result.state, !result.isLive
		move.Providers, move.isRemoved = result.providers, result.isRemoved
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

// MayBeCopyOf reports whether nothing but its values tells the move from an edited copy of the row of other.
func (m *Move) MayBeCopyOf(other *Move) bool {
	batch := m.Latest.Options.Batch
	return m != other && !m.hasOtherKey(other) && !m.Latest.IsMessage() && !m.Creator.IsMessage() && !other.IsCancelled &&
		m.Creator.Mode != importfile.ModeRegister && (batch == "" || batch == other.Latest.Options.Batch)
}

// hasOtherKey reports whether a decision, or a key that both have from one source, tells the move from other.
func (m *Move) hasOtherKey(other *Move) bool {
	return m.HasKey && slices.ContainsFunc(m.Facts, func(fact *Fact) bool {
		return fact.isAssigned() || (fact.Labels.Key != "" && slices.ContainsFunc(other.Facts, func(next *Fact) bool {
			return next.Labels.Key != "" && next.Source == fact.Source
		}))
	})
}

// hasKeyOf reports whether the move has the value of other in its id column, and no decision separates the two.
func (m *Move) hasKeyOf(other *Move) bool {
	return m != other && !m.IsNewMove && !other.IsCancelled && slices.ContainsFunc(m.Facts, func(fact *Fact) bool {
		return fact.Labels.KeyOriginal != "" &&
			slices.ContainsFunc(other.Facts, func(next *Fact) bool { return next.ID == fact.Labels.KeyOriginal })
	})
}

// NewCopyHold returns the hold of a CSV row that may be an edited copy of the fact original. relation says why.
func NewCopyHold(move *Move, original *Fact, relation string) *Hold {
	hold := newHold(CodeRepeatedEvent, "the row may be an edited copy of %s, %s; to correct that move run %s, "+
		"and for another move use --new-move", original.ID, relation, FormatCommand(move.Creator, "--same-as "+original.ID))
	hold.Original = original
	return hold
}

// holdPossibleCopies holds the CSV rows that have a unique value of a row in an earlier file, from which no key tells
// them. It never assigns a row to a move.
func holdPossibleCopies(moves []*Move) {
	for _, move := range moves {
		if !move.isLive() {
			continue
		}
		isEarlierOfSameKind := func(other *Fact) bool {
			own := move.Creator
			return other.Sequence < own.Sequence && other.Mode == own.Mode && other.Receiver == own.Receiver
		}
		for _, other := range moves {
			if move.hasKeyOf(other) {
				move.CreationHold = NewCopyHold(move, other.Latest, "which has the same value in the id column")
			}
			if move.CreationHold != nil || !other.isLive() || !slices.ContainsFunc(other.creators, isEarlierOfSameKind) ||
				!move.MayBeCopyOf(other) {
				continue
			}
			if relation := describeCopy(move, other, moves); relation != "" {
				move.CreationHold = NewCopyHold(move, other.Latest, relation)
			}
		}
	}
}

// describeCopy returns why move may be an edited copy of other, or "".
func describeCopy(move, other *Move, moves []*Move) string {
	event, otherType := custody.Event{Type: move.Values.EventType}, other.Values.EventType
	// A move between the two, from the same file, shows that the container has returned.
	isBetween := func(next *Move) bool {
		return next.Creator.Sequence == move.Creator.Sequence &&
			cmp.Compare(next.Time.UnixMilli, move.Time.UnixMilli)*cmp.Compare(next.Time.UnixMilli, other.Time.UnixMilli) < 0
	}
	hasSameSeal := strings.ContainsAny(move.Values.Seals, "123456789") && event.Type == otherType &&
		move.Values.HasEqualField(&other.Values, FieldSeals) &&
		(move.Creator.Mode == importfile.ModeHandoff || event.IsArrival() || event.IsDeparture())
	line := move.Creator.Labels.LineDigest
	switch {
	case move.Time.IsZero() && !other.Time.IsZero() && move.Creator.Mode == importfile.ModeHandoff:
		return "which has the same receiver and a time"
	case move.Time.IsZero() || other.Time.IsZero() || (event.Type != otherType && event.Type != "" && otherType != ""):
	case IsSameReading(move.Time, other.Time) ||
		isTruncation(getClockTime(move.Time), getClockTime(other.Time), dayMilliseconds):
		return "whose time differs at most in its precision or UTC offset"
	case hasSameSeal && !slices.ContainsFunc(moves, isBetween):
		return "which has the same seal"
	case line != "" && line == other.Latest.Labels.LineDigest && len(move.Values.ListDifferences(&other.Values)) == 1 &&
		!slices.ContainsFunc(moves, isBetween):
		return "which has the same file name, line and private cells"
	}
	return ""
}

// holdPossiblyAmendedMoves keeps a move out of the ledger while an amendment with its document number has no move.
func holdPossiblyAmendedMoves(moves []*Move, nodes []*node) {
	for _, amendment := range nodes {
		if amendment.hold == nil || !amendment.IsAmendment() {
			continue
		}
		for _, move := range moves {
			if original := move.Creator; move.isLive() && original.Source == amendment.Source && original.Document != "" &&
				original.Document == cmp.Or(amendment.PreviousDocument, amendment.Document) &&
				original.Values.EventType == amendment.Values.EventType &&
				(amendment.AllowsOperation(amendment.getAmendmentKind()) || amendment.Operations == original.Operations) {
				move.CreationHold = newHold(amendment.hold.Code, "the held %s %s has this row's document number; "+
					"run %s, or %s", amendment.Function, amendment.ID,
					FormatCommand(amendment.Fact, "--same-as "+original.ID), FormatCommand(original, "--apply"))
			}
		}
	}
}
