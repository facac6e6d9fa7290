package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apijson"
)

// printHolderSources prints who reported and who changed the moves on which holder rests, and when.
func printHolderSources(output io.Writer, holder *nerovav1.Holder) {
	if move := holder.MoveEntry; move != nil {
		fmt.Fprintf(output, "latest move\t%s by %s, committed %s, event time %s\n", move.Position, move.Origin,
			apijson.FormatTime(move.Time), cmp.Or(holder.Event.GetEventTime(), "none"))
	}
	for _, correction := range holder.Corrections {
		consent := "alone"
		if correction.ConfirmedBy != "" {
			consent = "with the confirmation of " + correction.ConfirmedBy
		}
		fmt.Fprintf(output, "correction\t%s by %s %s, committed %s: %s\n", correction.Position, correction.Author, consent,
			apijson.FormatTime(correction.CommitTime), summarizeCorrection(correction))
	}
}

func summarizeCorrection(correction *nerovav1.AppliedCorrection) string {
	var changes []string
	previousTime := cmp.Or(correction.PreviousEventTime, "none")
	if correction.EventTime != "" {
		changes = append(changes,
			fmt.Sprintf("changed the time of %s from %s to %s", correction.Reference, previousTime, correction.EventTime))
	}
	if correction.ChangesOutsideParty {
		changes = append(changes, "changed the outside party of "+correction.Reference)
	}
	return cmp.Or(strings.Join(changes, ", and "),
		fmt.Sprintf("%s %s, event time %s", correction.Action, correction.Reference, previousTime))
}
