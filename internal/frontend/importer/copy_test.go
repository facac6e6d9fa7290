package importer_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/frontend/importer"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func formatMovements(rows ...string) string {
	return "container,event_type,event_time,seal\n#," + strings.Join(rows, "\n#,") + "\n"
}

func TestCopyOfARowIsNoSecondMove(t *testing.T) {
	for ruleVersion := 1; ruleVersion <= 2; ruleVersion++ {
		t.Run(fmt.Sprint("rule version ", ruleVersion), func(t *testing.T) {
			m := startMembers(t, ruleVersion)
			corrected := map[int]string{1: "REJECTED not_correctable", 2: "COMMITTED"}[ruleVersion]
			testRereadRows(t, m, corrected)
			testEditedTimes(t, m)
			testEditedCells(t, m, corrected)
		})
	}
}

// testRereadRows takes the outcome of a correction of the company's own entry.
func testRereadRows(t *testing.T, m *members, corrected string) {
	m.runTrip(t, "a spreadsheet drops the seconds", func(r *trip) {
		r.requireImport(r.carrier, formatMovements("GTIN,2026-07-01 08:15:37,1"), "COMMITTED")
		r.requireImport(r.carrier, formatMovements("GTIN,2026-07-01 08:15,1"), "SKIPPED")
		r.requireImport(r.carrier, formatMovements("GTIN,2026-07-01 08:15,2"), corrected)
		r.requireImport(r.carrier, formatMovements("GTIN,2026-07-01,"), "REJECTED ambiguous_row")
		require.Len(r.t, r.listEvents(), 1)
		require.Equal(r.t, "2026-07-01T08:15:37Z", r.listEvents()[0].EventTime)
	})
	for _, eventTime := range []string{"2026-07-01 08:15", "2026-07-01"} {
		m.runTrip(t, "the event type is mapped later, at "+eventTime, func(r *trip) {
			text := "container,event_time,Move\n#," + eventTime + ",Gate Out\n"
			r.requireImport(r.carrier, text, "COMMITTED")
			r.requireImportWith(r.carrier, text, &options{Column: []string{"event_type=Move"}}, corrected)
			require.Len(r.t, r.listEvents(), 1)
		})
	}
	m.runTrip(t, "a date does not make a row without an event type a copy", func(r *trip) {
		const text, inspection = "container,event_time,Move\n#,2026-07-01,Gate Out\n", "INSP,2026-07-01,1"
		r.requireImport(r.carrier, text, "COMMITTED")
		r.requireImport(r.carrier, formatMovements(inspection), "REJECTED ambiguous_row")
		r.requireImportWith(r.carrier, formatMovements(inspection), &options{Batch: "new"}, "COMMITTED")
		require.Len(r.t, r.listEvents(), 2)
	})
	m.runTrip(t, "a clock time occurs twice at the end of daylight saving time", func(r *trip) {
		second := formatMovements("GTIN,2026-10-25T02:10+01:00,")
		r.requireImport(r.carrier, formatMovements("GTIN,2026-10-25T02:10+02:00,", "GTOT,2026-10-25T02:40+02:00,"),
			"COMMITTED, COMMITTED")
		r.requireImport(r.carrier, second, "REJECTED ambiguous_row")
		r.requireImportWith(r.carrier, second, &options{Batch: "new"}, "COMMITTED")
		r.requireImport(r.carrier, second, "SKIPPED")
		require.Len(r.t, r.listEvents(), 3)
	})
	m.runTrip(t, "an edited row gets another time zone", func(r *trip) {
		r.requireImport(r.carrier, formatMovements("GTOT,2026-07-01 08:15,1"), "COMMITTED")
		edited := formatMovements("GTOT,2026-07-01 08:15,2")
		r.requireImport(r.carrier, edited, corrected)
		require.Equal(r.t, []string{corrected},
			importText(r.t, r.carrier, strings.ReplaceAll(edited, "#", r.number), &options{Timezone: "+02:00"}))
		r.waitForMembers(r.carrier)
		require.Len(r.t, r.listEvents(), 1)
	})
}

func testEditedTimes(t *testing.T, m *members) {
	const original, gateIn = "GTOT,2026-07-02 08:00,1", "GTIN,2026-07-03 08:00,1"
	for _, edited := range []string{"GTOT,2026-07-02 07:00,2", "GTOT,2026-07-20 08:00,1", "GTOT,2026-07-04 08:00,1"} {
		m.runTrip(t, "an edited time: "+edited, func(r *trip) {
			r.requireImport(r.carrier, formatMovements(original, gateIn), "COMMITTED, COMMITTED")
			r.requireImport(r.carrier, formatMovements(edited, gateIn), "REJECTED ambiguous_row, SKIPPED")
			r.requireImportWith(r.carrier, formatMovements(edited, gateIn), &options{Batch: "new"}, "COMMITTED, SKIPPED")
		})
	}
	for _, column := range []string{"seal", "ticket"} {
		m.runTrip(t, "a handoff is edited past the container's return, with its "+column, func(r *trip) {
			text, request := "container,to,event_time,"+column+"\n#,port1,2026-07-02 08:00,81\n", &options{FileName: "a.csv"}
			r.requireImportWith(r.carrier, text, request, "COMMITTED")
			r.commit(r.port, client.Handoff, &client.Custody{To: "carrier1", EventTime: "2026-07-05T08:00Z"})
			text, request = strings.Replace(text, "07-02", "07-06", 1), &options{FileName: "a.csv"}
			r.requireImportWith(r.carrier, text, request, "REJECTED ambiguous_row")
			r.requireImportWith(r.carrier, strings.Replace(text, ",81", ",82", 1), request, "COMMITTED")
		})
	}
	m.runTrip(t, "second moves commit", func(r *trip) {
		r.requireImport(r.carrier, formatMovements(original), "COMMITTED")
		r.requireImport(r.carrier, formatMovements(original, "GTOT,2026-07-02 09:00,1"), "SKIPPED, COMMITTED")
		r.requireImport(r.carrier, formatMovements("GTOT,2026-07-02 11:00,1", "GTIN,2026-07-02 10:00,1"),
			"COMMITTED, COMMITTED")
		r.requireImport(r.carrier, formatMovements("GTOT,2026-07-09 11:00,2"), "COMMITTED")
	})
}

func testEditedCells(t *testing.T, m *members, corrected string) {
	m.runTrip(t, "the location of an undated row", func(r *trip) {
		const text = "container,event_type,location\n#,GTIN,NLRTN\n#,GTOT,NLRTM\n"
		r.requireImport(r.carrier, text, "COMMITTED, COMMITTED")
		r.requireImport(r.carrier, strings.Replace(text, "NLRTN", "NLRTM", 1), "REJECTED ambiguous_row, SKIPPED")
		r.requireImport(r.carrier, "container,event_type,location\n#,GTOT,BEANR\n", "REJECTED ambiguous_row")
		r.requireImport(r.carrier, "container,event_type,location\n#,GTIN,BEANR\n", "COMMITTED")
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
		r.requireImport(r.carrier, datedHandoff, "REJECTED superseded")
		r.requireImportWith(r.carrier, datedHandoff, &options{RetryRejected: true}, "SKIPPED")
		open, err := r.carrier.ListCorrections(r.t.Context(), &nerovav1.ListCorrectionsRequest{})
		require.NoError(r.t, err)
		require.Empty(r.t, open.Corrections)
	})
	t.Run("the seal of a registration", func(t *testing.T) {
		m.containerCount++
		text := "container,seal\n" + clustertest.FormatContainerNumber(m.containerCount)
		requireOutcomes(t, m.carrier, text+",1", "COMMITTED")
		requireOutcomes(t, m.carrier, text+",2", corrected)
	})
}

func TestAnotherCompanysMoveIsNotTheRows(t *testing.T) {
	m := startMembers(t, 2)
	for _, carrier := range []*client.Client{m.carrier, m.rival} {
		clustertest.Commit(t, carrier, client.Agree(&client.Custody{Company: "port1", ReceiverReports: true}))
	}
	for _, test := range []struct {
		build                   transactionBuilder
		to, eventTime, expected string
	}{
		{client.Handoff, "carrier2", "2026-07-01T00:00Z", "COMMITTED"},
		{client.Movement, "", "2026-07-01T14:00Z", "COMMITTED"},
		{client.Handoff, "carrier2", "2026-07-01T14:00Z", "REJECTED ambiguous_row"},
	} {
		m.runTrip(t, test.to+" "+test.eventTime, func(r *trip) {
			r.commit(r.carrier, test.build, &client.Custody{To: test.to, EventType: "DISC", EventTime: test.eventTime})
			text := formatMovements("DISC," + test.eventTime + ",")
			r.requireImport(r.port, text, test.expected)
			if test.expected != "COMMITTED" {
				r.requireImportWith(r.port, text, &options{RetryRejected: true}, "COMMITTED")
			}
			require.Equal(r.t, "port1", r.getContainer().Holder)
			r.requireImport(r.port, text, "SKIPPED")
		})
	}
}

func TestCarriersCopyOfAGateInTakesNoCustody(t *testing.T) {
	m := startMembers(t, 2)
	clustertest.Commit(t, m.port, client.Agree(&client.Custody{Company: "carrier1", ReceiverReports: true}))
	for _, test := range [][3]string{
		{"DISC", "2026-07-02 08:00", "SKIPPED"}, {"DISC", "2026-07-02", "SKIPPED"},
		{"", "2026-07-02 08:00", "REJECTED ambiguous_row"},
	} {
		m.runTrip(t, test[0]+" "+test[1], func(r *trip) {
			r.commit(r.carrier, client.Handoff,
				&client.Custody{To: "port1", EventType: test[0], EventTime: "2026-07-01T14:00Z"})
			text := formatMovements("GTIN," + test[1] + ",")
			r.requireImport(r.port, text, "COMMITTED")
			r.requireImport(r.carrier, text, test[2])
			require.Equal(r.t, "port1", r.getContainer().Holder)
		})
	}
}

// TestUnmarkedRowWithAnEditedTimeMovesNothingTwice has a row with no seal and no private cell, and so nothing that
// tells it from the next voyage.
func TestUnmarkedRowWithAnEditedTimeMovesNothingTwice(t *testing.T) {
	startMembers(t, 2).runTrip(t, "after the container's return", func(r *trip) {
		const text = "container,to,event_time\n#,port1,2026-07-02 08:00\n"
		r.requireImport(r.carrier, text, "COMMITTED")
		r.commit(r.port, client.Handoff, &client.Custody{To: "carrier1", EventTime: "2026-07-05T08:00Z"})
		edited := strings.NewReplacer("#", r.number, "07-02", "07-06").Replace(text)
		outcomes := importText(r.t, r.carrier, edited, &options{Timezone: "UTC"})
		knownbug.ExpectFailure(r.t, func(t require.TestingT) {
			require.Equal(t, []string{"REJECTED ambiguous_row"}, outcomes)
		})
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
		response, err := sender.Import(t.Context(), &options{File: file, Column: []string{"remark=remark"}})
		require.NoError(t, err)
		require.Equal(t, nerovav1.Status_COMMITTED, response.Status, "file %d: %v", index, response.Rows[0])
	}
}
