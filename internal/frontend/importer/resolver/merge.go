package resolver

import (
	"cmp"
	"slices"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
)

// Several senders, or one sender under several keys, can report one move. Only its type and instant show that.

func (m *Move) isLoadReport() bool { return m.Creator.IsMessage() && m.Values.EventType == "LOAD" }

func (m *Move) mayBeLoadHandoff() bool {
	return m.Creator.Mode == importfile.ModeHandoff && cmp.Or(m.Values.EventType, "LOAD") == "LOAD" && !m.isRejected
}

func (m *Move) canMerge() bool {
	return m.isLive() && !m.IsNewMove && HasTimeOfDay(m.Time) && m.Latest.Legacy == ""
}

// mergeEqualMoves joins the moves with one type and instant, and holds them if their values contradict each other.
// The message about a load is a handoff too, and so joins the only handoff row of its instant.
func mergeEqualMoves(moves []*Move) []*Move {
	type eventKey struct {
		mode, eventType, receiver string
		unixMilli                 int64
	}
	moves = mergeGroups(moves, func(move *Move) (eventKey, bool) {
		return eventKey{move.Creator.Mode, move.Values.EventType, move.Creator.Receiver, move.Time.UnixMilli}, true
	})
	handoffCounts := map[int64]int{}
	for _, move := range moves {
		if move.canMerge() && move.mayBeLoadHandoff() {
			handoffCounts[move.Time.UnixMilli]++
		}
	}
	return mergeGroups(moves, func(move *Move) (int64, bool) {
		return move.Time.UnixMilli,
			handoffCounts[move.Time.UnixMilli] == 1 && (move.isLoadReport() || move.mayBeLoadHandoff())
	})
}

// mergeGroups replaces the moves with one key by their sum, which has the index of the first.
func mergeGroups[Key comparable](moves []*Move, getKey func(*Move) (key Key, hasKey bool)) (merged []*Move) {
	groups := map[Key][]*Move{}
	for _, move := range moves {
		key, hasKey := getKey(move)
		if hasKey = hasKey && move.canMerge(); hasKey {
			groups[key] = append(groups[key], move)
		}
		if !hasKey || len(groups[key]) == 1 {
			merged = append(merged, move)
		}
	}
	for _, group := range groups {
		first := group[0]
		slices.SortStableFunc(group, func(left, right *Move) int { return left.Latest.Sequence - right.Latest.Sequence })
		for _, later := range group[1:] {
			group[0].mergeMove(later)
		}
		*first = *group[0]
	}
	return merged
}

// mergeMove adds later, whose latest fact was not imported before that of m.
func (m *Move) mergeMove(later *Move) {
	earlier := *m
	m.State, m.Latest, m.issueTime = mergeStates(earlier.State, later.State, nil), later.Latest, later.issueTime
	// The creator decides which operation records the move, and only these two name a receiver.
	if later.Creator.Mode == importfile.ModeHandoff && earlier.Creator.Mode != importfile.ModeHandoff ||
		later.isLoadReport() && earlier.Creator.Mode == importfile.ModeMovement && !earlier.Creator.IsMessage() {
		m.Creator = later.Creator
	}
	m.Receiver = cmp.Or(m.Creator.Receiver, m.Receiver)
	isContradicted := !earlier.Values.IsSubsetOf(&m.Values) ||
		cmp.Or(earlier.OperatorCode, m.OperatorCode) != m.OperatorCode
	for field := range FieldCount {
		m.isRemoved[field] = earlier.isRemoved[field] || later.isRemoved[field]
		isContradicted = isContradicted || (m.isRemoved[field] && m.Values.GetField(field) != "")
		switch provider := &m.Providers.Fields[field]; {
		case earlier.Values.GetField(field) == "" || (later.Values.GetField(field) != "" && *provider != nil):
			*provider = later.Providers.Fields[field]
		case later.Values.GetField(field) == "" && *provider == nil && !earlier.Latest.IsMessage() &&
			earlier.Latest.Values.GetField(field) != "":
			*provider = earlier.Latest
		}
	}
	if !m.hasSameParties(&earlier.State) {
		m.Providers.Receiver = later.Providers.Receiver
	}
	if isContradicted {
		m.isContradictory = true
		m.Hold = newHold(CodeConflict, "%s and %s have one event type and time, but different keys and values; "+
			"run %s, or use --new-move or --discard", earlier.Latest.ID, later.Latest.ID,
			FormatCommand(later.Creator, "--same-as "+earlier.Latest.ID))
	}
	m.creators = slices.Concat(earlier.creators, later.creators)
	m.addFacts(later)
}

// holdDivergedMoves joins and holds two moves if one still has the type and the instant that an amendment has taken
// from the other. They were one move until then, so the amendment may concern both.
func holdDivergedMoves(moves []*Move) []*Move {
	for index := 0; index < len(moves); index++ {
		move := moves[index]
		if !move.canMerge() && (!move.isContradictory || move.IsNewMove || !HasTimeOfDay(move.Time)) {
			continue
		}
		amendedIndex := slices.IndexFunc(moves, func(other *Move) bool {
			return (other.IsCancelled || other.Time.UnixMilli != move.Time.UnixMilli) &&
				(other.Hold == nil || other.Hold.Code == CodeConflict) &&
				other.hasHadEventOf(move) && !other.IsNewMove && other.Latest.Legacy == "" &&
				(!move.Latest.IsMessage() || !other.Latest.IsMessage() || move.issueTime.Compare(other.issueTime) < 0 ||
					move.Creator.Function == importfile.FunctionDuplicate)
		})
		if amendedIndex < 0 {
			continue
		}
		amended := moves[amendedIndex]
		amended.IsCancelled, amended.Hold = false, newHold(CodeConflict, "%s amends a move that %s also states; "+
			"if that is a copy, run %s, or else use --new-move", amended.Latest.ID, move.Latest.ID,
			FormatCommand(move.Creator, "--discard"))
		amended.isContradictory = amended.isContradictory || move.isContradictory
		amended.addFacts(move)
		moves = slices.Delete(moves, index, index+1)
		index--
	}
	return moves
}

// holdReportsOfHeldMoves joins a move to a held one that may have its type and instant. Alone, it would be recorded
// again, or lose the values of the other's facts.
func holdReportsOfHeldMoves(moves []*Move) []*Move {
	held := slices.DeleteFunc(slices.Clone(moves), func(move *Move) bool {
		return !move.isContradictory || move.IsNewMove
	})
	return slices.DeleteFunc(moves, func(move *Move) bool {
		index := slices.IndexFunc(held, func(other *Move) bool { return move.canMerge() && other.hasHadEventOf(move) })
		if index >= 0 {
			held[index].addFacts(move)
		}
		return index >= 0
	})
}

// hasHadEventOf reports whether one of the facts of m has the instant of other, and both are moves of one kind.
func (m *Move) hasHadEventOf(other *Move) bool {
	isSameKind := (m.Values.EventType == other.Values.EventType && m.Creator.Mode == other.Creator.Mode) ||
		(m.isLoadReport() && other.mayBeLoadHandoff()) || (m.mayBeLoadHandoff() && other.isLoadReport())
	return isSameKind &&
		slices.ContainsFunc(m.Times, func(next custody.EventTime) bool { return next.UnixMilli == other.Time.UnixMilli })
}

func (m *Move) addFacts(other *Move) {
	m.Facts = slices.SortedFunc(slices.Values(slices.Concat(m.Facts, other.Facts)), compareIDs)
	m.Times, m.Superseded = append(m.Times, other.Times...), append(m.Superseded, other.Superseded...)
	m.isRejected = m.isRejected && other.isRejected
	m.HasKey, m.ApplySequence = m.HasKey || other.HasKey, max(m.ApplySequence, other.ApplySequence)
	if other.CreationHold == nil {
		m.CreationHold = nil
	}
}
