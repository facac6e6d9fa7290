package resolver

import (
	"cmp"
	"slices"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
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
	m.Receiver, m.lastEventType = cmp.Or(m.Creator.Receiver, m.Receiver), cmp.Or(later.lastEventType, m.lastEventType)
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
	m.creators = append(earlier.creators, later.creators...)
	m.addFacts(later)
}

// timeIndex has the indexes of the moves that have had each instant, in Unix milliseconds, in ascending order.
type timeIndex map[int64][]int

func (t timeIndex) addTimes(times []custody.EventTime, moveIndex int) {
	for _, next := range times {
		if position, isFound := slices.BinarySearch(t[next.UnixMilli], moveIndex); !isFound {
			t[next.UnixMilli] = slices.Insert(t[next.UnixMilli], position, moveIndex)
		}
	}
}

// mergeIntoMatch adds the facts of moves[index] to the first move of its kind that has had its instant and for which
// isMatch is true, and replaces it with nil. It returns that move, or nil.
func (t timeIndex) mergeIntoMatch(moves []*Move, index int, isMatch func(*Move) bool) *Move {
	move := moves[index]
	for _, otherIndex := range t[move.Time.UnixMilli] {
		if other := moves[otherIndex]; other != nil && other.hasKindOf(move) && isMatch(other) {
			other.addFacts(move)
			t.addTimes(move.Times, otherIndex)
			moves[index] = nil
			return other
		}
	}
	return nil
}

func removeMergedMoves(moves []*Move) []*Move {
	return slices.DeleteFunc(moves, func(move *Move) bool { return move == nil })
}

// holdDivergedMoves joins and holds two moves if one still has the type and the instant that an amendment has taken
// from the other. They were one move until then, so the amendment may concern both.
func holdDivergedMoves(moves []*Move) []*Move {
	times := timeIndex{}
	for index, move := range moves {
		times.addTimes(move.Times, index)
	}
	for index, move := range moves {
		if !move.canMerge() && (!move.isContradictory || move.IsNewMove || !HasTimeOfDay(move.Time)) {
			continue
		}
		amended := times.mergeIntoMatch(moves, index, func(other *Move) bool {
			return (other.IsCancelled || other.Time.UnixMilli != move.Time.UnixMilli) &&
				(other.Hold == nil || other.Hold.Code == CodeConflict) && !other.IsNewMove && other.Latest.Legacy == "" &&
				(!move.Latest.IsMessage() || !other.Latest.IsMessage() || move.issueTime.Compare(other.issueTime) < 0 ||
					move.issueTime.NeedsZoneToCompare(other.issueTime) || move.Creator.Function == importfile.FunctionDuplicate)
		})
		if amended == nil {
			continue
		}
		amended.IsCancelled, amended.Hold = false, newHold(CodeConflict, "%s amends a move that %s also states; "+
			"if that is a copy, run %s, or else use --new-move", amended.Latest.ID, move.Latest.ID,
			FormatCommand(move.Creator, "--discard"))
		amended.isContradictory = amended.isContradictory || move.isContradictory
	}
	return removeMergedMoves(moves)
}

// holdReportsOfHeldMoves joins a move to a held one that may have its type and instant. Alone, it would be recorded
// again, or lose the values of the other's facts.
func holdReportsOfHeldMoves(moves []*Move) []*Move {
	heldTimes := timeIndex{}
	for index, move := range moves {
		if move.isContradictory && !move.IsNewMove {
			heldTimes.addTimes(move.Times, index)
		}
	}
	for index, move := range moves {
		if move.canMerge() {
			heldTimes.mergeIntoMatch(moves, index, func(*Move) bool { return true })
		}
	}
	return removeMergedMoves(moves)
}

// hasKindOf reports whether m and other can be one move if they have one instant.
func (m *Move) hasKindOf(other *Move) bool {
	return (m.Values.EventType == other.Values.EventType && m.Creator.Mode == other.Creator.Mode) ||
		(m.isLoadReport() && other.mayBeLoadHandoff()) || (m.mayBeLoadHandoff() && other.isLoadReport())
}

// addFacts leaves Facts unsorted.
func (m *Move) addFacts(other *Move) {
	m.Facts = append(m.Facts, other.Facts...)
	m.Times, m.Superseded = append(m.Times, other.Times...), append(m.Superseded, other.Superseded...)
	m.isRejected = m.isRejected && other.isRejected
	m.HasKey, m.ApplySequence = m.HasKey || other.HasKey, max(m.ApplySequence, other.ApplySequence)
	if other.CreationHold == nil {
		m.CreationHold = nil
	}
}
