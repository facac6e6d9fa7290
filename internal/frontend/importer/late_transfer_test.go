package importer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// requireRejection sends an operation that must be rejected with code, and returns its position.
func (r *trip) requireRejection(
	code string, sender *client.Client, build transactionBuilder, fields *client.Custody,
) string {
	r.t.Helper()
	fields.Container = r.number
	response, err := sender.Submit(r.t.Context(), build(fields))
	require.NoError(r.t, err)
	require.Equal(r.t, code, response.Results[0].Code)
	return response.Results[0].Position
}

func TestTransferThatArrivesAfterALaterOne(t *testing.T) {
	m := startMembers(t, 3)
	gateIn := formatInterchange(3, "34+I1+9", "030800")
	m.runTrip(t, "without an agreement it awaits the giver", func(r *trip) {
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "carrier2", EventTime: "2026-07-05T08:00Z"})
		r.requireImport(r.port, discharge+gateOut, "WAITING, WAITING stale_event")
		r.requireImport(r.port, discharge+gateOut, "WAITING, WAITING stale_event")
		open, err := r.carrier.ListCorrections(r.t.Context(), &nerovav1.ListCorrectionsRequest{})
		require.NoError(r.t, err)
		require.Len(r.t, open.Corrections, 1)
		require.Equal(r.t, "carrier1 port1", open.Corrections[0].Giver+" "+open.Corrections[0].Receiver)
		r.answerCorrection(r.carrier, client.ConfirmCorrection)
		r.waitForWaitingReports()
		r.requireCustodyAt(1, "port1/")
		r.requireCustodyAt(2, "port1/Janssen")
		r.requireCustodyAt(5, "carrier2/")
		require.Equal(r.t, "port1", r.getContainer().PreviousHolder)
		r.requireImport(r.port, discharge+gateOut, "SKIPPED, SKIPPED")
		require.Contains(r.t, r.readFeed(), `"DISC"`)

		r.requireImport(r.port, gateOutCancellation+dischargeCancellation, "COMMITTED, WAITING")
		open, err = r.carrier.ListCorrections(r.t.Context(), &nerovav1.ListCorrectionsRequest{})
		require.NoError(r.t, err)
		r.commit(r.carrier, client.ConfirmCorrection, &client.Custody{Reference: open.Corrections[0].Position})
		r.waitForWaitingReports()
		require.Len(r.t, r.listEvents(), 1)
		require.NotContains(r.t, r.readFeed(), `"DISC"`)
	})
	for _, carrier := range []*client.Client{m.carrier, m.competitor} {
		clustertest.Commit(t, carrier, client.Agree(&client.Custody{Company: "port1", ReceiverReports: true}))
	}
	load := formatInterchange(4, "46", "040900", "NAD+CF+CARRIER2")
	testEveryOrder(t, m, []string{discharge, gateOut, gateIn, load}, "port1/", "port1/Janssen", "port1/", "carrier2/")
	testEveryOrder(t, m, []string{
		discharge, formatInterchange(2, "46", "020900", "NAD+CF+CARRIER1"), gateIn,
		formatInterchange(4, "36", "040800", "TDT+1++3++Smit"),
	}, "port1/", "carrier1/", "port1/", "port1/Smit")
	m.runTrip(t, "API and CSV", func(r *trip) {
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "carrier2", EventTime: "2026-07-05T08:00Z"})
		r.requireRejection("not_holder", r.carrier, client.Handoff,
			&client.Custody{To: "port1", EventTime: "2026-07-01T08:00Z", Immediate: true})
		r.requireRejection("not_holder", r.carrier, client.Handoff,
			&client.Custody{To: "carrier2", EventTime: "2026-07-05T06:00Z"})
		late := &client.Custody{EventTime: "2026-07-01T08:00Z", Seals: []string{"007"}}
		r.commit(r.port, client.Receive, late)
		require.Equal(r.t, "carrier1 port1", r.listReaders(r.port, r.getContainer().Position))
		r.requireRejection("stale_event", r.port, client.Receive, late)
		for _, expected := range []string{"COMMITTED", "SKIPPED"} {
			r.requireImport(r.port, "container,to,event_time\n#,carrier1,2026-07-03 08:00\n", expected)
		}
		r.requireCustodyAt(2, "port1/")
		r.requireCustodyAt(4, "carrier1/")
		r.requireCustodyAt(5, "carrier2/")
		require.EqualValues(r.t, 2, r.getContainer().Version)
	})
}

func (r *trip) readFeed() string {
	company := r.Companies[2]
	profile, err := client.LoadProfile(company.ProfileFile)
	require.NoError(r.t, err)
	return r.postToPort(profile.Token, "/v2/events?equipmentReference="+r.number, "").Body
}

// testEveryOrder imports texts in every order. expected has the custody on each day from 1 July.
func testEveryOrder(t *testing.T, m *members, texts []string, expected ...string) {
	for _, order := range listPermutations(texts) {
		m.runTrip(t, strings.Join(expected, " "), func(r *trip) {
			for _, text := range order {
				importText(r.t, r.port, strings.ReplaceAll(text, "#", r.number), &options{Timezone: "UTC"})
			}
			r.waitForWaitingReports()
			for index, custody := range expected {
				r.requireCustodyAt(index+1, custody)
			}
			container := r.getContainer()
			require.Equal(r.t, expected[len(expected)-1], container.Holder+"/"+container.OutsideParty)
			require.Len(r.t, r.listEvents(), len(texts))
			r.requireImport(r.port, strings.Join(order, ""), "SKIPPED"+strings.Repeat(", SKIPPED", len(texts)-1))
		})
	}
}

func TestReportDoesNotRepeatAfterACycleWithinTheClockSkew(t *testing.T) {
	m := startMembers(t, 3)
	for _, age := range []time.Duration{48 * time.Hour, 5 * time.Minute, 0, -5 * time.Minute} {
		for _, gap := range []time.Duration{0, time.Minute} {
			m.runTrip(t, fmt.Sprint(age, gap), func(r *trip) {
				startTime := time.Now().Add(-age)
				newHandoff := func(receiver string, gapCount time.Duration) *client.Custody {
					return &client.Custody{To: receiver, EventTime: startTime.Add(gapCount * gap).Format(time.RFC3339)}
				}
				movement := newHandoff("", 0)
				movement.OutsideParty = "Janssen"
				r.commit(r.carrier, client.Movement, movement)
				r.commit(r.carrier, client.Handoff, newHandoff("port1", 0))
				r.commit(r.port, client.Handoff, newHandoff("carrier2", 1))
				r.commit(r.competitor, client.Handoff, newHandoff("carrier1", 2))
				r.requireRejection("stale_event", r.carrier, client.Handoff, newHandoff("port1", 0))
				r.requireRejection("stale_event", r.carrier, client.Movement, movement)
				r.commit(r.carrier, client.Handoff, newHandoff("carrier2", -1))
			})
		}
	}
}

func TestRowWithAnEditedTimeIsNoSecondMove(t *testing.T) {
	m := startMembers(t, 3)
	formatFile := func(rows ...string) string {
		return "container,event_type,event_time,seal\n#," + strings.Join(rows, "\n#,") + "\n"
	}
	const original = "GTOT,2026-07-02 08:00,1"
	for _, edited := range []string{"GTOT,2026-07-02 07:00,2", "GTOT,2026-07-20 08:00,1"} {
		m.runTrip(t, edited, func(r *trip) {
			r.requireImport(r.carrier, formatFile(original), "COMMITTED")
			r.requireImport(r.carrier, formatFile(edited), "REJECTED ambiguous_row")
			r.requireImportWith(r.carrier, formatFile(edited), &options{RetryRejected: true}, "COMMITTED")
			r.requireImport(r.carrier, formatFile(edited), "SKIPPED")
			r.requireImport(r.carrier, formatFile(original), "REJECTED superseded")
			require.Len(r.t, r.listEvents(), 1)
		})
	}
	for name, rows := range map[string][]string{
		"with its seal":          {"GTOT,2026-07-02 08:00,1", "GTIN,2026-07-03 08:00,1"},
		"within the file's days": {"GTOT,2026-07-02 08:00,", "GTIN,2026-07-03 08:00,", "INSP,2026-07-01 08:00,"},
	} {
		m.runTrip(t, "past another move, "+name, func(r *trip) {
			r.requireImport(r.carrier, formatFile(rows...), "COMMITTED"+strings.Repeat(", COMMITTED", len(rows)-1))
			edited := strings.Replace(formatFile(rows...), "07-02", "07-04", 1)
			others := strings.Repeat(", SKIPPED", len(rows)-1)
			r.requireImport(r.carrier, edited, "REJECTED ambiguous_row"+others)
			r.requireImportWith(r.carrier, edited, &options{RetryRejected: true}, "COMMITTED"+others)
			require.Len(r.t, r.listEvents(), len(rows))
		})
	}
	m.runTrip(t, "a handoff past the container's return", func(r *trip) {
		const file = "container,to,event_time,seal\n#,port1,2026-07-02 08:00,1\n"
		r.requireImport(r.carrier, file, "COMMITTED")
		r.commit(r.port, client.Handoff, &client.Custody{To: "carrier1", EventTime: "2026-07-05T08:00Z"})
		r.requireImport(r.carrier, strings.Replace(file, "07-02", "07-06", 1), "REJECTED ambiguous_row")
	})
	m.runTrip(t, "second moves", func(r *trip) {
		r.requireImport(r.carrier, formatFile(original), "COMMITTED")
		r.requireImport(r.carrier, formatFile(original, "GTOT,2026-07-02 09:00,1"), "SKIPPED, COMMITTED")
		r.requireImport(r.carrier, formatFile("GTOT,2026-07-02 11:00,1", "GTIN,2026-07-02 10:00,1"),
			"COMMITTED, COMMITTED")
		r.requireImport(r.carrier, formatFile("GTOT,2026-07-09 11:00,2"), "COMMITTED")
		r.requireImportWith(r.carrier, formatFile("GTOT,2026-07-09 12:00,2"), &options{Batch: "second"}, "COMMITTED")
		require.Len(r.t, r.listEvents(), 6)
	})
}
