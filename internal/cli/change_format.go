package cli

import (
	"cmp"
	"fmt"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apijson"
)

// summarizeRowChange returns one line for a change of the view events.
func summarizeRowChange(change *nerovav1.RowChange) string {
	var parts []string
	switch event, hold, summary := change.Event, change.Hold, change.Summary; {
	case event != nil:
		if event.Giver != "" {
			parts = append(parts, event.Giver+" to "+event.Receiver)
		}
		parts = append(parts, listEventParts(&nerovav1.CustodyOperation{
			EventType: event.EventType, EventTime: event.EventTime, Location: event.Location, Facility: event.Facility,
			Vessel: event.Vessel, Voyage: event.Voyage, Load: event.Load, Seals: event.Seals, Remark: event.Remark,
			OutsideParty: event.OutsideParty,
		}, event.WithOutsideParty, event.DetailsAccess)...)
	case hold != nil:
		parts = appendLabeled([]string{"by " + hold.Issuer}, "reason: ", cmp.Or(hold.Reason, accessNotes[hold.DetailsAccess]))
		parts = appendLabeled(parts, "only at ", hold.Site)
	case summary != nil:
		parts = appendLabeled(appendLabeled([]string{"holder " + summary.Holder}, "", summary.State), "in ", summary.Location)
		if summary.InYardSince != nil {
			parts[1] += " since " + apijson.FormatTime(summary.InYardSince)
		}
		if summary.HeldSince != nil {
			parts[0] += " since " + apijson.FormatTime(summary.HeldSince)
		}
		if strings.HasPrefix(change.Action, "operator_") {
			parts = appendLabeled(parts, "owner ", summary.Owner)
		}
	default:
		return fmt.Sprintf("%s %s: delete %s %s", change.Container, change.Action, change.Table, change.Key)
	}
	head := fmt.Sprintf("%s %s: upsert %s %s", change.Container, change.Action, change.Table, change.Key)
	return strings.Join(append([]string{head}, parts...), ", ")
}
