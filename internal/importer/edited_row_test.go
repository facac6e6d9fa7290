package importer_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/importer"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func formatMovements(rows ...string) string {
	return "container,event_type,event_time,seal\n#," + strings.Join(rows, "\n#,") + "\n"
}

func TestCopyOfARowIsNoSecondMove(t *testing.T) {
	m := startMembers(t)
	testRereadRows(t, m)
	testEditedTimes(t, m)
	testEditedCells(t, m)
}

func testRereadRows(t *testing.T, m *members) {
	m.runTrip(t, "a spreadsheet drops the seconds", func(r *trip) {
		r.requireImport(r.carrier, formatMovements("GTIN,2026-07-01 08:15:37,1"), "COMMITTED")
		r.requireImport(r.carrier, formatMovements("GTIN,2026-07-01 08:15,1"), "SKIPPED")
		r.requireImport(r.carrier, formatMovements("GTIN,2026-07-01 08:15,2"), "COMMITTED")
		r.requireImport(r.carrier, formatMovements("GTIN,2026-07-01,"), "WAITING repeated_event")
		require.Len(r.t, r.listEvents(), 1)
		require.Equal(r.t, "2026-07-01T08:15:37Z", r.listEvents()[0].EventTime)
	})
	for _, eventTime := range []string{"2026-07-01 08:15", "2026-07-01"} {
		m.runTrip(t, "the event type is mapped later, at "+eventTime, func(r *trip) {
			text := "container,event_time,Move\n#," + eventTime + ",Gate Out\n"
			r.requireImport(r.carrier, text, "COMMITTED")
			r.requireImportWith(r.carrier, text, &options{Column: []string{"event_type=Move"}}, "COMMITTED")
			require.Len(r.t, r.listEvents(), 1)
		})
	}
	m.runTrip(t, "a date does not make a row without an event type a copy", func(r *trip) {
		const text, inspection = "container,event_time,Move\n#,2026-07-01,Gate Out\n", "INSP,2026-07-01,1"
		r.requireImport(r.carrier, text, "COMMITTED")
		r.requireImport(r.carrier, formatMovements(inspection), "WAITING repeated_event")
		r.requireDecision(r.carrier, formatMovements(inspection), &options{NewMove: true}, "COMMITTED")
		require.Len(r.t, r.listEvents(), 2)
	})
	m.runTrip(t, "a clock time occurs twice at the end of daylight saving time", func(r *trip) {
		second := formatMovements("GTIN,2026-10-25T02:10+01:00,")
		r.requireImport(r.carrier, formatMovements("GTIN,2026-10-25T02:10+02:00,", "GTOT,2026-10-25T02:40+02:00,"),
			"COMMITTED, COMMITTED")
		r.requireImport(r.carrier, second, "WAITING repeated_event")
		r.requireImportWith(r.carrier, second, &options{Batch: "new"}, "COMMITTED")
		r.requireImport(r.carrier, second, "SKIPPED")
		require.Len(r.t, r.listEvents(), 3)
	})
	m.runTrip(t, "the second file of a repeated hour has the move between", func(r *trip) {
		r.requireImport(r.carrier, formatMovements("GTIN,2026-10-25T02:10+02:00,1"), "COMMITTED")
		r.requireImport(r.carrier, formatMovements("GTOT,2026-10-25T02:40+02:00,", "GTIN,2026-10-25T02:10+01:00,2"),
			"COMMITTED, WAITING repeated_event")
	})
	for _, rows := range [][2]string{{"GTIN,T1", ",T2"}, {",T1", "GTIN,T2"}, {"GTIN,", ","}} {
		m.runTrip(t, "another file has the same name and date: "+rows[1], func(r *trip) {
			const text = "container,event_time,event_type,ticket\n#,2026-07-01,"
			r.requireImport(r.carrier, text+rows[0], "COMMITTED")
			r.requireImport(r.carrier, text+rows[1], "WAITING repeated_event")
		})
	}
	m.runTrip(t, "a file is imported again in its batch", func(r *trip) {
		const text = "container,event_time,Move,Trucker\n#,2026-07-01,Gate Out,Janssen\n"
		r.requireImportWith(r.carrier, text, &options{Batch: "week1"}, "COMMITTED")
		r.requireImportWith(r.carrier, strings.Replace(text, "Janssen", "Smit", 1),
			&options{Batch: "week1", Column: []string{"event_type=Move"}}, "WAITING repeated_event")
		r.requireImportWith(r.carrier, text,
			&options{Batch: "week1", Column: []string{"event_type=Move", "outside_party=Trucker"}},
			"COMMITTED")
		require.Len(r.t, r.listEvents(), 1)
	})
	m.runTrip(t, "an edited row gets another time zone", func(r *trip) {
		r.requireImport(r.carrier, formatMovements("GTOT,2026-07-01 08:15,1"), "COMMITTED")
		edited := formatMovements("GTOT,2026-07-01 08:15,2")
		r.requireImport(r.carrier, edited, "COMMITTED")
		r.requireImportInZone(r.carrier, edited, "+02:00", "COMMITTED")
		require.Len(r.t, r.listEvents(), 1)
	})
}

func testEditedTimes(t *testing.T, m *members) {
	const original, gateIn = "GTOT,2026-07-02 08:00,1", "GTIN,2026-07-03 08:00,1"
	for _, edited := range []string{"GTOT,2026-07-02 07:00,2", "GTOT,2026-07-20 08:00,1", "GTOT,2026-07-04 08:00,1"} {
		m.runTrip(t, "an edited time: "+edited, func(r *trip) {
			r.requireImport(r.carrier, formatMovements(original, gateIn), "COMMITTED, COMMITTED")
			r.requireImport(r.carrier, formatMovements(edited, gateIn), "WAITING repeated_event, SKIPPED")
			r.requireImportWith(r.carrier, formatMovements(edited, gateIn), &options{Batch: "new"}, "COMMITTED, SKIPPED")
		})
	}
	for _, seal := range []string{"", "1"} {
		m.runTrip(t, "the original's file does not release its held copy with the seal "+seal, func(r *trip) {
			text := formatMovements("GTOT,2026-07-02 08:00," + seal)
			r.requireImport(r.carrier, text, "COMMITTED")
			r.requireImport(r.carrier, strings.Replace(text, "08:00", "09:00", 1), "WAITING repeated_event")
			r.requireImport(r.carrier, text, "SKIPPED, WAITING repeated_event")
		})
	}
	for _, column := range []string{"seal", "ticket"} {
		m.runTrip(t, "a handoff is edited past the container's return, with its "+column, func(r *trip) {
			text, request := "container,to,event_time,"+column+"\n#,port1,2026-07-02 08:00,81\n", &options{FileName: "a.csv"}
			r.requireImportWith(r.carrier, text, request, "COMMITTED")
			r.commit(r.port, client.Handoff, &client.Custody{To: "carrier1", EventTime: "2026-07-05T08:00Z"})
			text, request = strings.Replace(text, "07-02", "07-06", 1), &options{FileName: "a.csv"}
			r.requireImportWith(r.carrier, text, request, "WAITING repeated_event")
			r.requireImportWith(r.carrier, strings.Replace(text, "08:00,81", "09:00,82", 1), request,
				"COMMITTED, WAITING repeated_event")
		})
	}
	m.runTrip(t, "second moves commit", func(r *trip) {
		r.requireImport(r.carrier, formatMovements(original), "COMMITTED")
		r.requireImport(r.carrier, formatMovements(original, "GTOT,2026-07-02 09:00,1"), "SKIPPED, COMMITTED")
		r.requireImport(r.carrier, formatMovements("GTOT,2026-07-02 11:00,1", "GTIN,2026-07-02 10:00,1"),
			"COMMITTED, COMMITTED")
		r.requireImport(r.carrier, formatMovements("GTOT,2026-07-09 11:00,2"), "WAITING repeated_event")
	})
}

func testEditedCells(t *testing.T, m *members) {
	m.runTrip(t, "the location of an undated row", func(r *trip) {
		const text = "container,event_type,location\n#,GTIN,NLRTN\n#,GTOT,NLRTM\n"
		r.requireImport(r.carrier, text, "COMMITTED, COMMITTED")
		r.requireImport(r.carrier, strings.Replace(text, "NLRTN", "NLRTM", 1), "WAITING repeated_event, SKIPPED")
		r.requireImport(r.carrier, "container,event_type,location\n#,GTOT,BEANR\n",
			"WAITING repeated_event, WAITING stale_row")
		r.requireImport(r.carrier, "container,event_type,location\n#,GTIN,BEANR\n",
			"COMMITTED, WAITING repeated_event, WAITING stale_row")
	})
	m.runTrip(t, "swapped private cells", func(r *trip) {
		const text = "container,to,event_time,shipper,consignee\n#,port1,2026-07-01 08:00,"
		r.requireImport(r.carrier, text+"Globex,Acme", "COMMITTED")
		r.requireImport(r.carrier, text+"Acme,Globex", "COMMITTED")
		page, err := r.carrier.ListRecords(r.t.Context(), &nerovav1.ListRecordsRequest{Prefix: importer.KeyPrefix + r.number})
		require.NoError(r.t, err)
		require.Contains(r.t, string(page.Records[0].Value), `"shipper":"Acme"`)
	})
	m.runTrip(t, "an open correction is replaced, but not by the old file", func(r *trip) {
		r.requireImport(r.carrier, datedHandoff, "COMMITTED")
		r.requireImport(r.carrier, strings.Replace(datedHandoff, "007", "008", 1), "WAITING")
		r.requireImport(r.carrier, strings.Replace(datedHandoff, "007", "009", 1), "WAITING")
		r.requireImport(r.carrier, datedHandoff, "WAITING")
		r.requireDecision(r.carrier, datedHandoff, &options{Apply: true}, "SKIPPED")
		open, err := r.carrier.ListCorrections(r.t.Context(), &nerovav1.ListCorrectionsRequest{})
		require.NoError(r.t, err)
		require.Empty(r.t, open.Corrections)
	})
	t.Run("the seal of a registration", func(t *testing.T) {
		m.containerCount++
		text := "container,seal\n" + clustertest.FormatContainerNumber(m.containerCount)
		requireOutcomes(t, m.carrier, text+",1", "COMMITTED")
		requireOutcomes(t, m.carrier, text+",2", "COMMITTED")
	})
}

// A row without an id, a seal or a private cell has nothing that tells an edited time from the next voyage.
func TestOnlyAnIDTellsAnEditedTimeFromTheNextVoyage(t *testing.T) {
	m := startMembers(t)
	for identity, expectedHolder := range map[string]string{"": "port1", "column:id": "carrier1"} {
		m.runTrip(t, "identity "+identity, func(r *trip) {
			text := "container,to,event_time,id\n#,port1,2026-07-02 08:00,A\n"
			r.requireImportWith(r.carrier, text, &options{Identity: identity}, "COMMITTED")
			r.commit(r.port, client.Handoff, &client.Custody{To: "carrier1", EventTime: "2026-07-05T08:00Z"})
			text = strings.NewReplacer("#", r.number, "07-02", "07-06").Replace(text)
			importText(r.t, r.carrier, text, &options{Timezone: "UTC", Identity: identity})
			r.waitForMembers(r.carrier)
			require.Equal(r.t, expectedHolder, r.getContainer().Holder)
		})
	}
}

func TestAnotherCompanysMoveIsNotTheRows(t *testing.T) {
	m := startMembers(t)
	for _, carrier := range []*client.Client{m.carrier, m.rival} {
		clustertest.Commit(t, carrier, client.Agree(&client.Custody{Company: "port1", ReceiverReports: true}))
	}
	for _, test := range []struct {
		build         transactionBuilder
		to, eventTime string
	}{
		{client.Handoff, "carrier2", "2026-07-01T00:00Z"},
		{client.Movement, "", "2026-07-01T14:00Z"},
		{client.Handoff, "carrier2", "2026-07-01T14:00Z"},
	} {
		m.runTrip(t, test.to+" "+test.eventTime, func(r *trip) {
			r.commit(r.carrier, test.build, &client.Custody{To: test.to, EventType: "DISC", EventTime: test.eventTime})
			text := formatMovements("DISC," + test.eventTime + ",")
			r.requireImport(r.port, text, "WAITING conflict")
			r.requireDecision(r.port, text, &options{Apply: true}, "COMMITTED")
			require.Equal(r.t, "port1", r.getContainer().Holder)
			r.requireImport(r.port, text, "SKIPPED")
		})
	}
	m.runTrip(t, "the operator has recorded the discharge as its movement", func(r *trip) {
		r.commit(r.carrier, client.Movement, &client.Custody{EventType: "DISC", EventTime: "2026-07-01T14:00Z"})
		r.requireImport(r.port, formatInterchange(1, "44+N1", "011400", "NAD+CF+CARRIER1"), "COMMITTED")
		require.Equal(r.t, "port1", r.getContainer().Holder)
	})
}

func TestWithdrawnAndForeignMovesLeaveTheCorrectHolder(t *testing.T) {
	m := startMembers(t)
	for sender, companies := range map[*client.Client][]string{
		m.carrier: {"port1"}, m.port: {"carrier1"}, m.rival: {"carrier1", "port1"},
	} {
		for _, company := range companies {
			clustertest.Commit(t, sender, client.Agree(&client.Custody{Company: company, ReceiverReports: true}))
		}
	}
	m.runTrip(t, "a repeated cancellation restores no movement", func(r *trip) {
		r.importAll(discharge, gateOut, gateOutCancellation, formatInterchange(9, "36+G1+9", "020800"))
		r.answerCorrection(r.port, client.Retract)
		r.requireImport(r.port, gateOutCancellation, "REJECTED retracted")
		require.Len(r.t, r.listEvents(), 1)
	})
	for _, test := range []struct {
		documentName, holder string
		otherParty           *client.Client
	}{{"46", "port1", m.carrier}, {"34", "carrier2", m.rival}} {
		m.runTrip(t, "a copy of the reversed transfer "+test.documentName, func(r *trip) {
			r.commit(r.carrier, client.Handoff,
				&client.Custody{To: test.holder, EventType: "DISC", EventTime: "2026-07-01T14:00Z"})
			original := formatInterchange(1, test.documentName+"+T1+9", "020800", "NAD+CF+CARRIER1")
			r.requireImport(r.port, original, "COMMITTED")
			r.requireImport(r.port, formatInterchange(2, test.documentName+"+T1+1", "020800", "NAD+CF+CARRIER1"), "WAITING")
			r.answerCorrection(test.otherParty, client.ConfirmCorrection)
			r.requireCopy(original, "WAITING reversed")
			require.Equal(r.t, test.holder, r.getContainer().Holder)
		})
	}
	for _, test := range [][3]string{
		{"DISC", formatMovements("DISC,2026-07-09 14:00,"), "WAITING conflict"},
		{"DISC", formatInterchange(2, "44+D9+9", "091400", "NAD+CF+CARRIER1"), "WAITING missing_move"},
		{"GTIN", formatInterchange(2, "34+G9+9", "091400", "NAD+CF+CARRIER1"), "COMMITTED"},
	} {
		m.runTrip(t, "the carrier has recorded the terminal's arrival after its own: "+test[2], func(r *trip) {
			r.requireImport(r.port, discharge, "COMMITTED")
			r.requireImport(r.carrier, formatMovements("GTIN,2026-07-02 08:00,"), "COMMITTED")
			r.commit(r.carrier, client.Movement, &client.Custody{EventType: test[0], EventTime: "2026-07-09T14:00Z"})
			r.requireImport(r.port, test[1], test[2])
			if test[2] != "COMMITTED" {
				r.requireDecision(r.port, test[1], &options{Apply: true}, "COMMITTED")
			}
			require.Equal(r.t, "port1", r.getContainer().Holder)
		})
	}
	m.runTrip(t, "a discarded cancellation restores its move", func(r *trip) {
		r.importAll(discharge, gateOut, gateOutCancellation)
		r.requireDecision(r.port, gateOutCancellation, &options{Discard: true}, "COMMITTED")
		require.Len(r.t, r.listEvents(), 2)
	})
	m.runTrip(t, "a reversed load leaves the earlier movements protected", func(r *trip) {
		r.importAll(discharge, gateOut, formatInterchange(3, "46+L1+9", "030900", "NAD+CF+CARRIER1"))
		cancellation := formatInterchange(4, "46+L1+1", "030900", "NAD+CF+CARRIER1")
		r.requireImport(r.port, cancellation, "WAITING")
		r.answerCorrection(r.carrier, client.ConfirmCorrection)
		r.requireImport(r.port, cancellation, "SKIPPED")
		require.Len(r.t, r.requirePlan(dischargeCancellation), 1)
	})
}

// TestCorrectionsWithProofsFitTheirRequests corrects so many older moves that their proofs exceed one shared request.
func TestCorrectionsWithProofsFitTheirRequests(t *testing.T) {
	const rowCount = 3000
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	sender, remark := clustertest.NewClient(t, started.Companies[0]), strings.Repeat("x", 1000)
	const header = "container,event_type,event_time,seal,remark"
	for index, file := range [][]byte{
		formatTable("container,remark", ",", rowCount),
		formatTable(header, ",GTIN,2026-07-01T08:00Z,1,"+remark, rowCount),
		formatTable(header, ",GTOT,2026-07-02T08:00Z,1,", rowCount),
		formatTable(header, ",GTIN,2026-07-01T08:00Z,2,", rowCount),
	} {
		response, err := sender.Import(t.Context(), &options{File: file, Mode: chooseMode(string(file)),
			Column: []string{"remark=remark"}, Pattern: []string{"remark=any"}})
		require.NoError(t, err)
		require.Equal(t, nerovav1.Status_COMMITTED, response.Status, "file %d: %v", index, response.Rows[0])
	}
}

func TestRepeatedRestorationKeepsALaterChange(t *testing.T) {
	startMembers(t).runTrip(t, "a retracted gate-out", func(r *trip) {
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1", EventTime: "2026-07-01T14:00Z"})
		original := formatInterchange(1, "36+G1+9", "020800", "SEL+1")
		r.requireImport(r.port, original, "COMMITTED")
		position := r.getContainer().Position
		r.requireImport(r.port, formatInterchange(2, "36+G1+4", "020800", "SEL+2"), "COMMITTED")
		r.commit(r.port, client.Retract, &client.Custody{Reference: position})
		for _, expected := range []string{"COMMITTED", "SKIPPED superseded"} {
			r.requireDecision(r.port, original, &options{Apply: true}, expected)
			require.Equal(r.t, []string{"2"}, r.listEvents()[0].Seals)
		}
	})
}
