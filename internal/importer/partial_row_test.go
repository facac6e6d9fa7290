package importer_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
)

var moveTimePattern = regexp.MustCompile(`DTM\+7:\d+:203`)

// removeMoveTime keeps the number of segments of an interchange.
func removeMoveTime(text string) string { return moveTimePattern.ReplaceAllString(text, "MEA+AAE") }

func TestChangeWithoutATimeCorrectsTheFieldsThatItHas(t *testing.T) {
	m := startMembers(t)
	original, change := formatGateOut(1, "9", "SEL+1"), removeMoveTime(formatGateOut(2, "4", "SEL+2"))
	m.runTripAtPort(t, "in order", func(r *trip) {
		r.requireImport(r.port, original, "COMMITTED")
		r.requireImport(r.port, change, "COMMITTED")
		r.requireNoNewEntry(original, change)
		require.Equal(r.t, []string{"08[2]"}, r.listGateOuts())
		r.requireImport(r.port, removeMoveTime(formatGateOut(3, "5", "SEL+3")), "INVALID")
	})
	m.runTripAtPort(t, "before its original", func(r *trip) {
		r.requireImport(r.port, change, "WAITING missing_original")
		r.importAll(original)
		require.Equal(r.t, []string{"08[2]"}, r.listGateOuts())
	})
	m.runTripAtPort(t, "under the identity event", func(r *trip) {
		request := &options{Source: "by-event", Identity: "event"}
		r.requireImportWith(r.port, original, request, "COMMITTED")
		r.requireImportWith(r.port, change, &options{Source: "by-event", Identity: "event"}, "WAITING missing_key")
	})
}

// Without --timezone, only the offset of an event time gives the zone of a message's issue time.
func TestAmendmentWithoutATimeIsOrderedInTheZoneOfItsMove(t *testing.T) {
	m := startMembers(t)
	for _, offset := range []string{"?+02", "-05"} {
		for _, functions := range [][2]string{{"1", "9"}, {"4", "4"}} {
			m.runTripAtPort(t, fmt.Sprint(offset, functions), func(r *trip) {
				for _, text := range []string{
					formatGateOut(1, "9", "SEL+1"), removeMoveTime(formatGateOut(2, functions[0], "SEL+2")),
					formatGateOut(3, functions[1], "SEL+1"),
				} {
					text = strings.NewReplacer("#", r.number, ":203", offset+":303").Replace(text)
					require.Equal(r.t, []string{"COMMITTED"}, importText(r.t, r.port, text, &options{}))
				}
				require.Equal(r.t, []string{"08[1]"}, r.listGateOuts())
			})
		}
	}
}

func TestRowIsHeldIfOnlyAMissingEventTypeTellsItFromAManualMovement(t *testing.T) {
	m := startMembers(t)
	for manualType, rowType := range map[string]string{"GTIN": "", "": "GTOT"} {
		m.runTripAtPort(t, manualType+" and "+rowType, func(r *trip) {
			r.commit(r.port, client.Movement, &client.Custody{EventType: manualType, EventTime: "2026-07-05T08:00:00Z"})
			position := r.getContainer().Position
			r.requireImportWith(r.port, "container,event_type,event_time,Trucker\n#,"+rowType+",2026-07-05 08:00,Smit",
				&options{Column: []string{"outside_party=Trucker"}}, "WAITING conflict")
			require.Equal(r.t, position, r.getContainer().Position)
		})
	}
}
