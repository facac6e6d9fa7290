package importer_test

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
)

// importTruckerRow imports cells, which are an event type, a time and a trucker, as a version of one move.
func (r *trip) importTruckerRow(cells string) {
	r.t.Helper()
	r.requireImportWith(r.port, "container,event_type,event_time,Trucker,ticket\n#,"+cells+",T1",
		&options{Identity: "column:ticket", Column: []string{"outside_party=Trucker"}}, "COMMITTED")
}

func TestTruckerOfAnArrivalIsNotShared(t *testing.T) {
	m := startMembers(t)
	for _, eventType := range []string{"GTIN", "DROP", "DISC", "GTOT"} {
		for _, header := range []string{"Trucker", "Haulier", "Depot"} {
			m.runTripAtPort(t, eventType+" "+header, func(r *trip) {
				text := fmt.Sprintf("container,event_type,event_time,%s\n#,%s,2026-07-05 08:00,Smit", header, eventType)
				r.requireImportWith(r.port, text, &options{Column: []string{"outside_party=" + header}}, "COMMITTED")
				require.Equal(r.t, eventType == "GTOT" || header == "Depot", r.listEvents()[0].OutsideParty == "Smit")
			})
		}
	}
	for _, trucker := range []string{"Jansen", "Smit"} {
		m.runTripAtPort(t, "a correction without an event type names "+trucker, func(r *trip) {
			r.importTruckerRow("GTIN,2026-07-05 08:00,Jansen")
			r.importTruckerRow(",2026-07-05 09:00," + trucker)
			event := r.listEvents()[0]
			require.Equal(r.t, []string{"2026-07-05T09:00:00Z", ""}, []string{event.EventTime, event.OutsideParty})
		})
	}
}

func TestTruckerThatARowWithoutAnEventTypeAddsToAnArrivalIsNotShared(t *testing.T) {
	startMembers(t).runTripAtPort(t, "the arrival has no trucker", func(r *trip) {
		r.importTruckerRow("GTIN,2026-07-05 08:00,")
		r.importTruckerRow(",2026-07-05 09:00,Smit")
		event := r.listEvents()[0]
		require.Empty(r.t, event.OutsideParty)
	})
}

func TestRowWithoutAnEventTypeSharesAnyOutsidePartyButTheTruckerOfAnArrival(t *testing.T) {
	m := startMembers(t)
	m.runTripAtPort(t, "the depot of an arrival with a private trucker", func(r *trip) {
		r.importTruckerRow("GTIN,2026-07-05 08:00,Jansen")
		r.requireImportWith(r.port, "container,event_type,event_time,Depot,ticket\n#,,2026-07-05 09:00,Waalhaven,T1",
			&options{Identity: "column:ticket", Column: []string{"outside_party=Depot"}}, "COMMITTED")
		require.Equal(r.t, "Waalhaven", r.listEvents()[0].OutsideParty)
		r.importTruckerRow(",2026-07-05 10:00,Smit")
		require.Equal(r.t, "Waalhaven", r.listEvents()[0].OutsideParty)
	})
	for _, cells := range []string{"GTOT,2026-07-05 08:00,", "GTOT,2026-07-05 08:00,Jansen", ",2026-07-05 08:00,Jansen"} {
		m.runTripAtPort(t, "the trucker after "+cells, func(r *trip) {
			r.importTruckerRow(cells)
			r.importTruckerRow(",2026-07-05 09:00,Smit")
			require.Equal(r.t, "Smit", r.listEvents()[0].OutsideParty)
		})
	}
}

func TestDiscardingAnArrivalSharesNoTruckerOfItsRowWithoutAnEventType(t *testing.T) {
	startMembers(t).runTripAtPort(t, "a gate-in", func(r *trip) {
		response, err := r.port.Import(r.t.Context(), &options{
			File:     []byte("container,event_type,event_time,ticket\n" + r.number + ",GTIN,2026-07-05T08:00Z,T1"),
			Identity: "column:ticket",
		})
		require.NoError(r.t, err)
		r.importTruckerRow(",2026-07-05 09:00,Smit")
		r.requireImportWith(r.port, "", &options{Resolve: response.Rows[0].Fact, Discard: true}, "WAITING differs")
		require.Empty(r.t, r.listEvents()[0].OutsideParty)
		r.importTruckerRow("GTIN,2026-07-05 10:00,Smit")
		require.Empty(r.t, r.listEvents()[0].OutsideParty)
		r.requireWaitingCount(0)
	})
}

// importDecidedRow imports cells as in importTruckerRow, and decides that they correct the move's other event type.
func (r *trip) importDecidedRow(cells string) {
	response, err := r.port.Import(r.t.Context(), completeRequest(
		"container,event_type,event_time,Trucker,ticket\n"+r.number+","+cells+",T1",
		&options{Identity: "column:ticket", Column: []string{"outside_party=Trucker"}, Timezone: "UTC"}))
	require.NoError(r.t, err)
	original := regexp.MustCompile(`--same-as ([^" ]+)`).FindStringSubmatch(response.Rows[0].Reason)
	require.NotNil(r.t, original, response)
	r.requireImportWith(r.port, "", &options{Resolve: response.Rows[0].Fact, SameAs: original[1]}, "COMMITTED")
}

// Each step has an event type and a trucker. "decided" needs --same-as, and "manual" is an operator's correction.
func TestTruckerFollowsThePresentEventTypeOfItsMove(t *testing.T) {
	m := startMembers(t)
	for steps, expected := range map[string]string{
		"row GTIN, | decided GTOT,Jansen | row ,Smit": "GTOT,Smit",
		"row GTOT, | decided GTIN, | row ,Smit":       "GTIN,",
		"row , | manual GTIN, | row ,Smit":            "GTIN,",
		"row GTOT, | manual GTIN, | row ,Smit":        "GTIN,",
		"row GTIN, | manual GTOT, | row ,Smit":        "GTOT,Smit",
		"row GTIN, | manual GTOT, | row GTIN,Smit":    "GTOT,",
		"row ,Jansen | row GTIN,Smit":                 "GTIN,",
		"row ,Jansen | row GTIN,":                     "GTIN,",
		"row ,Jansen | row GTOT,":                     "GTOT,Jansen",
		"row GTOT,Jansen | decided GTIN,Smit":         "GTIN,",
		"row GTOT,Jansen | decided GTIN,":             "GTIN,",
	} {
		m.runTripAtPort(t, steps, func(r *trip) {
			position := ""
			for index, step := range strings.Split(steps, " | ") {
				kind, values, _ := strings.Cut(step, " ")
				eventType, trucker, _ := strings.Cut(values, ",")
				switch cells := fmt.Sprintf("%s,2026-07-05 08:0%d,%s", eventType, index, trucker); kind {
				case "row":
					r.importTruckerRow(cells)
				case "decided":
					r.importDecidedRow(cells)
				default:
					r.commit(r.port, client.Correct, &client.Custody{Reference: position, EventType: eventType})
				}
				position = cmp.Or(position, r.getContainer().Position)
			}
			event := r.listEvents()[0]
			require.Equal(r.t, expected, event.EventType+","+event.OutsideParty)
			r.requireUnrelatedImport()
		})
	}
}

func TestDepartureRowAddsNoTruckerToAManuallyCorrectedArrival(t *testing.T) {
	const row = "container,event_type,event_time,Trucker,ticket\n#,GTOT,2026-07-05 09:00,Smit,T1"
	m := startMembers(t)
	for expected, decision := range map[string]*options{"GTOT,Smit": {Apply: true}, "GTIN,": {Discard: true}} {
		m.runTripAtPort(t, expected, func(r *trip) {
			r.importTruckerRow("GTOT,2026-07-05 08:00,")
			r.commit(r.port, client.Correct, &client.Custody{Reference: r.getContainer().Position, EventType: "GTIN"})
			response, err := r.port.Import(r.t.Context(), completeRequest(strings.ReplaceAll(row, "#", r.number),
				&options{Identity: "column:ticket", Column: []string{"outside_party=Trucker"}, Timezone: "UTC"}))
			require.NoError(r.t, err)
			require.Equal(r.t, "ledger_changed", response.Rows[0].Code)
			require.Empty(r.t, r.listEvents()[0].OutsideParty)
			decision.Resolve = response.Rows[0].Fact
			_, err = r.port.Import(r.t.Context(), decision)
			require.NoError(r.t, err)
			event := r.listEvents()[0]
			require.Equal(r.t, expected, event.EventType+","+event.OutsideParty)
			r.requireWaitingCount(0)
		})
	}
}
