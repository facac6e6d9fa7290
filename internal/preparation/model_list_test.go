package preparation_test

import (
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/testing/custodymodel"
)

// formatVoyage returns a voyage that only move has.
func (r *modelRun) formatVoyage(move *custodymodel.Move) string {
	return fmt.Sprintf("%s-%p", r.number, move)
}

// describeExpectedMove returns what company must see of move.
func (r *modelRun) describeExpectedMove(company string, move *custodymodel.Move) string {
	voyage := map[bool]string{true: r.formatVoyage(move)}[move.IsReadableBy(company)]
	return fmt.Sprintln(move.Position, move.EventType, move.Time.Format(time.RFC3339), voyage)
}

// describeExpectedRow returns "" if the container has no holder.
func (r *modelRun) describeExpectedRow(company string) string {
	row := r.timeline.GetListedRow()
	if row.Holder == "" {
		return ""
	}
	return fmt.Sprintln(row.Holder, row.Owner, row.State, row.HeldSince, row.InYardSince,
		r.describeExpectedMove(company, row.LastMove))
}

func describeSummary(row *nerovav1.ContainerSummary) string {
	event := row.LastEvent
	return fmt.Sprintln(row.Holder, row.Owner, row.State, row.HeldSince.AsTime(), row.InYardSince.AsTime(),
		fmt.Sprintln(event.Position, event.EventType, event.EventTime, row.Voyage))
}

// findListedRow returns the description of the container's row in the list of request, or "".
func (r *modelRun) findListedRow(company string, request *nerovav1.ListContainersRequest) string {
	for request.PageSize = 5; ; {
		page, err := r.clients[company].ListContainers(r.t.Context(), request)
		require.NoError(r.t, err)
		for _, row := range page.Containers {
			if row.Container == r.number {
				return describeSummary(&nerovav1.ContainerSummary{
					Holder: row.Holder, Owner: row.GetOwner(), State: row.GetState(), HeldSince: row.HeldSince,
					InYardSince: row.InYardSince, Voyage: row.GetVoyage(), LastEvent: row.LastEvent,
				})
			}
		}
		if request.PageToken = page.NextPageToken; request.PageToken == "" {
			return ""
		}
	}
}

// checkLists compares the lists of company with the model.
func (r *modelRun) checkLists(company string) {
	row, expected := r.timeline.GetListedRow(), r.describeExpectedRow(company)
	checkList := func(isListed bool, request *nerovav1.ListContainersRequest) {
		require.Equal(r.t, map[bool]string{true: expected}[isListed], r.findListedRow(company, request), "%v", request)
	}
	checkList(true, &nerovav1.ListContainersRequest{})
	if onHold := (&nerovav1.ListContainersRequest{OnHold: true}); r.timeline.IsOnHold && row.Holder == "" {
		require.NotEmpty(r.t, r.findListedRow(company, onHold), "a hold outlasts an annulment")
	} else {
		checkList(r.timeline.IsOnHold, onHold)
	}
	checkList(row.Holder == port && row.State == "in-yard",
		&nerovav1.ListContainersRequest{Holder: port, State: "in-yard"})
	lastChanged := r.timeline.Moves[len(r.timeline.Moves)-1]
	checkList(row.LastMove == lastChanged && lastChanged.IsReadableBy(company),
		&nerovav1.ListContainersRequest{Voyage: r.formatVoyage(lastChanged)})
	// Event times are whole hours.
	cutoff := lastChanged.Time.Add(-30 * time.Minute)
	checkList(row.Owner == carrier && row.HeldSince.Before(cutoff),
		&nerovav1.ListContainersRequest{Owner: carrier, HeldLongerThan: time.Since(cutoff).String()})
	checkList(row.State == "in-yard" && row.InYardSince.Before(cutoff),
		&nerovav1.ListContainersRequest{InYardLongerThan: time.Since(cutoff).String()})
}

// checkChanges applies the view EVENTS to the copy of company, and compares that with the model.
func (r *modelRun) checkChanges(company string, copied *feedCopy) {
	if copied.rows == nil {
		copied.rows = map[string]string{}
	}
	for isAtEnd := false; !isAtEnd; {
		page, err := r.clients[company].ListEntries(r.t.Context(), &nerovav1.ListEntriesRequest{
			View: nerovav1.View_EVENTS, Container: r.number, After: copied.cursor, PageSize: 3,
		})
		require.NoError(r.t, err)
		for _, entry := range page.Entries {
			switch change := entry.Change; {
			case change.Table == "holds":
				copied.isOnHold = !change.Deleted
			case change.Deleted:
				delete(copied.rows, change.Key)
			case change.Table == "containers":
				copied.rows[change.Key] = describeSummary(change.Summary)
			default:
				event := change.Event
				copied.rows[change.Key] = fmt.Sprintln(event.Position, event.EventType, event.EventTime, event.Voyage)
			}
		}
		copied.cursor, isAtEnd = page.Cursor, page.AtEnd
	}
	expected := map[string]string{}
	isWithdrawn := func(move *custodymodel.Move) bool { return move.IsWithdrawn }
	for _, move := range slices.DeleteFunc(slices.Clone(r.timeline.Moves), isWithdrawn) {
		expected[move.Position], expected[r.number] = r.describeExpectedMove(company, move), r.describeExpectedRow(company)
	}
	for _, remark := range r.remarks {
		expected[remark.Position] = fmt.Sprintln(remark.Position, "", "", "")
	}
	require.Equal(r.t, expected, copied.rows, company)
	require.Equal(r.t, r.timeline.IsOnHold, copied.isOnHold, company)
}
