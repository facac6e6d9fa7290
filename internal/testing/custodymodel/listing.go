package custodymodel

import "time"

// ListedRow is what a list shows of a container that has a holder.
type ListedRow struct {
	Holder, Owner, State string
	HeldSince            time.Time
	LastMove             *Move
}

// GetListedRow returns the zero value if the container has no holder. No prefix is reserved.
func (t *Timeline) GetListedRow() ListedRow {
	holder, latest := t.FindCustody(time.Now())
	if holder == "" {
		return ListedRow{}
	}
	row := ListedRow{holder, t.custodies[0].arrival.Sender, "in-yard", t.getLastCustody().start, latest}
	if latest.EventType == "LOAD" {
		row.State = "on-vessel"
	} else if latest.isDeparture() {
		row.State = "departed"
	}
	return row
}
