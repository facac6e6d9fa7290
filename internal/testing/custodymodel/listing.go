package custodymodel

import (
	"slices"
	"time"
)

// ListedRow is what a list shows of a container that has a holder.
type ListedRow struct {
	Holder, Owner, State string
	HeldSince            time.Time
	LastMove             *Move
	// InYardSince is the Unix epoch unless State is "in-yard".
	InYardSince time.Time
}

// GetListedRow returns the zero value if the container has no holder. No prefix is reserved.
func (t *Timeline) GetListedRow() ListedRow {
	holder, latest := t.FindCustody(time.Now())
	if holder == "" {
		return ListedRow{}
	}
	row := ListedRow{holder, t.custodies[0].arrival.Sender, "in-yard", t.getLastCustody().start, latest, time.Time{}}
	row.InYardSince = time.Unix(0, 0).UTC()
	if latest.EventType == "LOAD" {
		row.State = "on-vessel"
	} else if latest.isDeparture() {
		row.State = "departed"
	} else {
		row.InYardSince = t.findYardEntryTime()
	}
	return row
}

// findYardEntryTime goes back from the latest move until it finds a departure or the start of the custody.
func (t *Timeline) findYardEntryTime() time.Time {
	last := t.getLastCustody()
	moves := slices.DeleteFunc(slices.Clone(last.movements), func(move *Move) bool { return move.IsWithdrawn })
	slices.SortFunc(moves, func(a, b *Move) int { return b.Time.Compare(a.Time) })
	moves = append(moves, last.arrival)
	if index := slices.IndexFunc(moves, (*Move).isDeparture); index > 0 && moves[index-1].Time.After(last.start) {
		return moves[index-1].Time
	}
	return last.start
}
