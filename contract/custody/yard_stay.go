package custody

import (
	"cmp"
	"math"
)

// This file derives Summary.InYardSince. The moves of a custody have the order of Projection.findLatestMove.

// moveOrder is the sort key of a move within a custody. The holder change has the zero value.
type moveOrder struct {
	second uint32
	index  uint64
}

func (o moveOrder) isAfter(other moveOrder) bool {
	return o.second > other.second || (o.second == other.second && o.index > other.index)
}

// timedMove is what a stay depends on of a move.
type timedMove struct {
	moveOrder
	// time is the effective event time, in Unix milliseconds.
	time        int64
	isDeparture bool
}

// findLastDeparture returns the order of the last departure in moves, if there is one.
func findLastDeparture(moves []timedMove) (last moveOrder, found bool) {
	for _, move := range moves {
		if move.isDeparture && (!found || move.isAfter(last)) {
			last, found = move.moveOrder, true
		}
	}
	return last, found
}

// findFirstMoveAfter returns the earliest of the moves that follow departure. Its index is 0 if there is none.
func findFirstMoveAfter(moves []timedMove, departure moveOrder) (first timedMove) {
	for _, move := range moves {
		if move.isAfter(departure) && (first.index == 0 || move.time < first.time) {
			first = move
		}
	}
	return first
}

func (r *Record) getTimedMove(order moveOrder) timedMove {
	return timedMove{order, r.GetEffectiveTime(), r.OutsideParty.IsPresent || isDepartureType(r.Event.Type)}
}

// listTimedMoves returns the holder change, the receiver's request if it follows that, and the effective movements.
func (p *Projection) listTimedMoves(t *tenure) []timedMove {
	moves := []timedMove{t.holderChange.getTimedMove(moveOrder{})}
	request, second := p.findLatestMove(&tenure{holderChange: t.holderChange}, math.MaxInt64)
	if request != t.holderChange {
		moves = append(moves, request.getTimedMove(moveOrder{second, request.Index}))
	}
	for _, movement := range t.movements {
		if movement.IsEffective {
			moves = append(moves, movement.getTimedMove(moveOrder{convertToSecond(movement.GetEffectiveTime()), movement.Index}))
		}
	}
	return moves
}

// findYardEntryTime returns Summary.InYardSince at the end of t.
func (p *Projection) findYardEntryTime(t *tenure) int64 {
	moves := p.listTimedMoves(t)
	departure, hasDeparted := findLastDeparture(moves)
	if !hasDeparted {
		return t.start
	}
	if arrival := findFirstMoveAfter(moves, departure); arrival.index != 0 {
		return max(arrival.time, t.start)
	}
	return 0
}

// keepsYardEntryTime reports whether a movement that precedes the latest move is known to leave InYardSince as it is.
func (s *Summary) keepsYardEntryTime(moveTime int64, isDeparture bool) bool {
	switch {
	case s.InYardSince == 0:
		return true
	case isDeparture:
		return s.InYardSince > s.HeldSince && convertToSecond(moveTime) < convertToSecond(s.InYardSince)
	}
	return moveTime >= s.InYardSince || (s.IsDated && s.InYardSince == s.HeldSince)
}

// advanceYardEntryTime updates InYardSince for the latest move, which has just been set, and happened at moveTime.
func (s *Summary) advanceYardEntryTime(moveTime int64) {
	if s.GetLocationState() != LocationInYard {
		s.InYardSince = 0
		return
	}
	s.InYardSince = min(cmp.Or(s.InYardSince, math.MaxInt64), max(moveTime, s.HeldSince))
}
