package reconciler

import (
	"slices"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// No trucker has a container after an arrival, so an arrival's entry gets none, and keeps none from an earlier type.

func isArrivalType(eventType string) bool { return (&custody.Event{Type: eventType}).IsArrival() }

// endsAppliedOutsideParty reports whether the move becomes an arrival, and the outside party that it has had took the
// container away or is a trucker.
func (t *task) endsAppliedOutsideParty() bool {
	applied := &t.anchor.Binding.Applied
	return isArrivalType(t.Values.EventType) && !isArrivalType(applied.EventType) &&
		((&custody.Event{Type: applied.EventType}).IsDeparture() ||
			slices.ContainsFunc(t.Facts, func(fact *resolver.Fact) bool {
				return fact.HasPrivateTrucker() && (fact == t.Latest || fact.Values.OutsideParty == applied.OutsideParty)
			}))
}

// decideUntypedTrucker shares the trucker of a row without an event type unless the move's entry is an arrival, which a
// correction outside the import can have changed.
func (t *task) decideUntypedTrucker() {
	if t.UntypedTrucker == "" || t.record == nil {
		return
	}
	values := t.Values
	if isArrivalType(t.record.Event.Type) {
		if values.OutsideParty == t.UntypedTrucker {
			values.OutsideParty = t.anchor.Binding.Applied.OutsideParty
		}
	} else if isStanding(t.record) && t.record.Event.Type != "" && !t.isForced() { // --apply can restore an arrival.
		values.OutsideParty = t.UntypedTrucker
	}
	t.setValues(values)
}

// addsOutsidePartyToArrival reports whether a CSV row of another event type has a new outside party for an entry with
// actual, which is an arrival. That party can be a trucker, so the row cannot be sent without its event type.
func (t *task) addsOutsidePartyToArrival(actual *resolver.Values) bool {
	party, rowType := t.Values.OutsideParty, t.Latest.Values.EventType
	return !t.Latest.IsMessage() && rowType != "" && !isArrivalType(rowType) && isArrivalType(actual.EventType) &&
		party != "" && party != actual.OutsideParty && party != t.anchor.Binding.Applied.OutsideParty
}
