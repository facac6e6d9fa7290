package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apijson"
)

// accessNotes stand in for details that the company cannot read.
var accessNotes = map[nerovav1.DetailsAccess]string{
	nerovav1.DetailsAccess_CONFIDENTIAL:  "[confidential]",
	nerovav1.DetailsAccess_UNDECRYPTABLE: "[undecryptable]",
	nerovav1.DetailsAccess_UNAVAILABLE:   "[unavailable, try again later]",
}

func formatHolder(holder string) string { return cmp.Or(holder, "none: the claim was annulled") }

// listContainerNotes returns a "label: text" for the container's outside party, operator, offer, requests and holds.
func listContainerNotes(container *nerovav1.Container) []string {
	notes := appendLabeled(nil, "outside party: ", cmp.Or(container.OutsideParty, accessNotes[container.DetailsAccess]))
	notes = appendLabeled(notes, "operator: ", container.Operator)
	if assignment := container.Assignment; assignment != nil {
		note := fmt.Sprintf("assignment: from %s to %s until %s (%s)",
			assignment.Assigner, assignment.To, apijson.FormatTime(assignment.Expiry), assignment.Position)
		if assignment.Uncertain {
			note += ", open at an offline recovery, so no company reads as the operator until it is accepted or cancelled"
		}
		notes = append(notes, note)
	}
	if offer := container.Offer; offer != nil {
		notes = append(notes, fmt.Sprintf("offer: to %s until %s (%s)",
			offer.To, apijson.FormatTime(offer.Expiry), offer.Position))
	}
	for _, request := range container.Requests {
		notes = append(notes, fmt.Sprintf("request: from %s until %s (%s)",
			request.Receiver, apijson.FormatTime(request.Expiry), request.Position))
	}
	for _, hold := range container.Holds {
		reason := cmp.Or(escapeText(hold.Reason), accessNotes[hold.DetailsAccess])
		note := fmt.Sprintf("hold: %s, by %s (%s)", reason, hold.Issuer, hold.Position)
		if hold.Scope == "all" {
			note += ", blocks every move"
		}
		if hold.Site != "" {
			note += ", only at " + hold.Site
		}
		notes = append(notes, note)
	}
	return notes
}

// listEventParts returns the fields of event as text. hasOutsideParty and access describe those that it lacks.
func listEventParts(event *nerovav1.CustodyOperation, hasOutsideParty bool, access nerovav1.DetailsAccess) []string {
	var parts []string
	outsideParty := event.GetOutsideParty()
	if hasOutsideParty && outsideParty == "" {
		outsideParty = "an outside party"
	}
	for _, field := range [][2]string{
		{"", event.GetEventType()}, {"at ", event.GetEventTime()}, {"in ", event.GetLocation()},
		{"facility ", event.GetFacility()}, {"vessel ", event.GetVessel()}, {"voyage ", event.GetVoyage()},
		{"", event.GetLoad()}, {"seal ", strings.Join(event.GetSeals(), " ")}, {"with ", outsideParty},
		{"clears ", strings.Join(event.GetClearFields(), " ")}, {"details ", accessNotes[access]},
		{"remark: ", event.GetRemark()},
	} {
		parts = appendLabeled(parts, field[0], field[1])
	}
	return parts
}

// summarizeEvent returns the parties and the event of a custody entry: as it stands now, if the entry has a status.
func summarizeEvent(entry *nerovav1.Entry) string {
	var parts []string
	if entry.Giver != "" {
		parts = append(parts, entry.Giver+" to "+entry.Receiver)
	}
	parts = appendLabeled(parts, "to ", entry.Transaction.GetDisclose().GetTo())
	parts = appendLabeled(parts, "to ", entry.Transaction.GetAssignOperator().GetTo())
	parts = appendLabeled(parts, "only at ", entry.Transaction.GetHold().GetHoldSite())
	if status := entry.CustodyStatus; status != nil {
		parts = append(parts, listEventParts(status.Event, status.WithOutsideParty, status.DetailsAccess)...)
	} else {
		_, arguments := entry.Transaction.GetCustody()
		parts = append(parts, listEventParts(arguments, entry.WithOutsideParty, entry.DetailsAccess)...)
	}
	parts = appendLabeled(parts, "refers to ", entry.FindLink(nerovav1.RelationReference))
	parts = appendLabeled(parts, "disclosed by ", entry.GetDisclosedBy())
	for _, disclosed := range entry.GetDisclosed().GetEntries() {
		_, arguments := disclosed.Transaction.GetCustody()
		event := listEventParts(arguments, disclosed.WithOutsideParty, disclosed.DetailsAccess)
		parts = append(parts, fmt.Sprintf("opens %s (%s)", disclosed.Position, strings.Join(event, ", ")))
	}
	return strings.Join(parts, ", ")
}

// summarizeHiddenDetails returns the decrypted details of entry that summarizeEvent does not show, or "".
func summarizeHiddenDetails(entry *nerovav1.Entry) string {
	status := entry.CustodyStatus
	if status == nil || entry.DetailsAccess != nerovav1.DetailsAccess_DECRYPTED {
		return ""
	}
	_, arguments := entry.Transaction.GetCustody()
	shown := listEventParts(status.Event, status.WithOutsideParty, status.DetailsAccess)
	public := &nerovav1.CustodyOperation{
		EventType: arguments.GetEventType(), EventTime: arguments.GetEventTime(), ClearFields: arguments.GetClearFields(),
	}
	shown = append(shown, listEventParts(public, false, entry.DetailsAccess)...)
	hidden := slices.DeleteFunc(listEventParts(arguments, false, entry.DetailsAccess),
		func(part string) bool { return slices.Contains(shown, part) })
	if len(hidden) == 0 {
		return ""
	}
	return "also reveals: " + strings.Join(hidden, ", ")
}

// summarizeStatus returns what later entries made of a custody entry, such as "released by shared:9", or "".
func summarizeStatus(status *nerovav1.CustodyStatus) string {
	switch {
	case status.GetChangedBy() == "":
		return status.GetState()
	case status.State == "corrected":
		return status.State + " by " + strings.Join(status.CorrectedBy, ", ")
	}
	return status.State + " by " + status.ChangedBy
}
