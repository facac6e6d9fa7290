package importer_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/frontend/importer"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// importAll imports each of texts at the port, whatever its result.
func (r *trip) importAll(texts ...string) {
	for _, text := range texts {
		importText(r.t, r.port, strings.ReplaceAll(text, "#", r.number), &options{Timezone: "UTC"})
	}
	r.waitForMembers(r.port)
}

func TestReportsInAnyOrder(t *testing.T) {
	m := startMembers(t, 2)
	testUnansweredTransfers(t, m)
	clustertest.Commit(t, m.carrier, client.Agree(&client.Custody{Company: "port1", ReceiverReports: true}))
	testMissingLoad(t, m)
	testCombinedReports(t, m)
	testCancellationTargets(t, m)
}

func testUnansweredTransfers(t *testing.T, m *members) {
	for name, text := range map[string]string{
		"EDIFACT": discharge + gateOut + formatInterchange(3, "34+I1+9", "030800"),
		"CSV": "container,event_type,event_time\n#,DISC,2026-07-01 14:00\n#,GTOT,2026-07-02 08:00\n" +
			"#,GTIN,2026-07-03 08:00\n",
	} {
		m.runTrip(t, "a second arrival does not replace the request of the first in "+name, func(r *trip) {
			r.importAll(text)
			request := r.getContainer().Position
			r.importAll(text)
			require.Equal(r.t, request, r.getContainer().Position)
			r.commit(r.carrier, client.Accept, &client.Custody{Company: "port1"})
			r.requireImport(r.port, text, "SKIPPED, COMMITTED, COMMITTED")
			r.requireWaitingCount(0)
		})
	}
	m.runTrip(t, "a discharge accepts the carrier's offer", func(r *trip) {
		revocation := clustertest.Commit(r.t, r.port, client.Revoke(&client.Custody{Company: "carrier1"}))
		waitForEntry(r.t, r.carrier, revocation.Position)
		defer clustertest.Commit(r.t, r.port, client.Agree(&client.Custody{Company: "carrier1"}))
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1", EventType: "DISC", EventTime: "2026-07-01T14:00Z"})
		r.requireImport(r.port, discharge, "COMMITTED")
		r.requireImport(r.port, discharge, "SKIPPED")
		require.Equal(r.t, "port1", r.getContainer().Holder)
	})
}

func testMissingLoad(t *testing.T, m *members) {
	load := formatInterchange(2, "46+L1+9", "020900", "NAD+CF+CARRIER1")
	departure := formatInterchange(4, "36+G1+9", "110800", "TDT+1++3++Janssen")
	startVisit := func(r *trip) {
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1", EventType: "GTIN", EventTime: "2026-07-01T08:00Z"})
	}
	for _, beginning := range []string{"44+A1+9", "34+A1+9"} {
		arrival := formatInterchange(3, beginning, "100800")
		for _, order := range listPermutations([]string{load, arrival, departure}) {
			m.runTrip(t, "the moves after a late load are in the next custody", func(r *trip) {
				startVisit(r)
				r.importAll(order...)
				r.requireWaitingCount(0)
				for day, expected := range map[int]string{1: "port1/", 2: "carrier1/", 10: "port1/", 11: "port1/Janssen"} {
					r.requireCustodyAt(day, expected)
				}
				r.requireImport(r.port, load+arrival+departure, "SKIPPED, SKIPPED, SKIPPED")
				require.Len(r.t, r.listEvents(), 4)
			})
		}
	}
	m.runTrip(t, "a discharge waits for the load, and a gate-out for the discharge", func(r *trip) {
		startVisit(r)
		r.requireImport(r.port, formatInterchange(3, "44", "100800"), "WAITING missing_move")
		r.requireImport(r.port, departure, "WAITING missing_move, WAITING missing_move")
		r.requireImport(r.port, load, "COMMITTED, COMMITTED, COMMITTED")
	})
	m.runTrip(t, "a late load moves a gate-in of the API, and another late handoff is refused", func(r *trip) {
		startVisit(r)
		r.commit(r.port, client.Movement, &client.Custody{EventType: "GTIN", EventTime: "2026-07-10T08:00Z", Remark: "dent"})
		r.requireImport(r.port, "container,to,event_time\n#,carrier1,2026-07-02 09:00\n", "REJECTED stale_event")
		r.requireImport(r.port, load, "COMMITTED, COMMITTED")
		r.requireCustodyAt(10, "port1/")
		require.Equal(r.t, "dent", r.listEvents()[0].Remark)
	})
	for name, repeated := range map[string]string{
		"an outdated report": formatInterchange(3, "34+A1+9", "100800", "SEL+1"),
		"an earlier time":    formatInterchange(6, "34+A1+4", "100700"),
	} {
		m.runTrip(t, "a late load comes with "+name+" of the gate-in after it", func(r *trip) {
			startVisit(r)
			r.importAll(formatInterchange(3, "34+A1+9", "100800", "SEL+1"), formatInterchange(5, "34+A1+4", "100800", "SEL+2"))
			r.importAll(load + repeated)
			r.requireWaitingCount(0)
			r.requireCustodyAt(10, "port1/")
			require.Equal(r.t, []string{"2"}, r.listEvents()[0].Seals)
		})
	}
	m.runTrip(t, "a misplaced CSV row keeps the seal of a later file", func(r *trip) {
		startVisit(r)
		r.importAll(formatMovements("GTOT,2026-07-11 08:00:30,1"), load)
		r.importAll(formatMovements("GTIN,2026-07-10 08:00,", "GTOT,2026-07-11 08:00,2"))
		r.requireWaitingCount(0)
		require.Equal(r.t, []string{"2"}, r.listEvents()[0].Seals)
	})
	m.runTrip(t, "a gate-out outlives the reversal of its discharge", func(r *trip) {
		r.importAll(discharge+departure, dischargeCancellation)
		r.answerCorrection(r.carrier, client.ConfirmCorrection)
		r.importAll(formatInterchange(9, "44+D3+9", "050800"))
		r.requireWaitingCount(0)
		r.requireCustodyAt(11, "port1/Janssen")
	})
}

func testCombinedReports(t *testing.T, m *members) {
	original := formatInterchange(2, "36+G1+9", "020800", "TDT+1++3++Janssen", "SEL+1", "FTX+DAR+++dent", "RFF+BN:B1")
	changes := []string{
		formatInterchange(3, "36+G1+4", "020800", "LOC+165+NLRTM", "FTX+DAR+++OK"),
		formatInterchange(4, "36+G1+4", "020800", "SEL+2"),
	}
	for _, order := range listPermutations(append(changes, original)) {
		for _, files := range [][]string{order, {strings.Join(order, "")}} {
			m.runTrip(t, "changes keep the fields that they omit", func(r *trip) {
				r.importAll(append([]string{discharge}, files...)...)
				event := r.listEvents()[0]
				require.Equal(r.t, []string{"Janssen", "NLRTM", "", "2"},
					append([]string{event.OutsideParty, event.Location, event.Remark}, event.Seals...))
				r.requireWaitingCount(0)
			})
		}
	}
	m.runTrip(t, "a repeated original does not undo a correction by hand", func(r *trip) {
		r.importAll(discharge, original)
		r.commit(r.port, client.Correct, &client.Custody{Reference: r.getContainer().Position, OutsideParty: "Smit"})
		r.requireImport(r.port, original+changes[1], "SKIPPED, COMMITTED")
		require.Equal(r.t, "Smit", r.listEvents()[0].OutsideParty)
	})
	m.runTrip(t, "an old original does not undo a change that an earlier release has not kept", func(r *trip) {
		r.importAll(discharge, original, formatInterchange(3, "36+G1+4", "020800", "TDT+1++3++Smit"), changes[1])
		page, err := r.port.ListRecords(r.t.Context(), &nerovav1.ListRecordsRequest{Prefix: importer.KeyPrefix + r.number})
		require.NoError(r.t, err)
		for _, stored := range page.Records {
			var fields map[string]json.RawMessage
			require.NoError(r.t, json.Unmarshal(stored.Value, &fields))
			delete(fields, "reports")
			value, err := json.Marshal(fields)
			require.NoError(r.t, err)
			clustertest.Commit(r.t, r.port, client.Put(stored.Key, value))
		}
		r.requireImport(r.port, original, "REJECTED superseded")
		require.Equal(r.t, "Smit", r.listEvents()[0].OutsideParty)
	})
	m.runTrip(t, "a change back withdraws the open correction", func(r *trip) {
		r.requireImport(r.port, discharge, "COMMITTED")
		r.requireImport(r.port, formatInterchange(2, "44+D1+4", "011400", "SEL+008"), "WAITING")
		r.requireImport(r.port, formatInterchange(3, "44+D1+4", "011400", "SEL+007"), "SKIPPED")
		open, err := r.port.ListCorrections(r.t.Context(), &nerovav1.ListCorrectionsRequest{})
		require.NoError(r.t, err)
		require.Empty(r.t, open.Corrections)
	})
	m.runTrip(t, "another time zone corrects a report", func(r *trip) {
		r.importAll(discharge, gateOut)
		require.Equal(r.t, []string{"COMMITTED"},
			importText(r.t, r.port, strings.ReplaceAll(gateOut, "#", r.number), &options{Timezone: "+02:00"}))
		require.Len(r.t, r.listEvents(), 2)
	})
	m.runTrip(t, "a date alone does not make two reports one", func(r *trip) {
		formatMove := func(minute int, beginning string) string {
			return strings.Replace(formatInterchange(minute, beginning, "05"), ":203", ":102", 1)
		}
		second := formatMove(3, "34+I2+9")
		r.requireImport(r.port, formatMove(1, "34+I1+9")+formatMove(2, "36+G1+9")+second,
			"COMMITTED, COMMITTED, REJECTED ambiguous_row")
		r.requireImport(r.port, second, "REJECTED ambiguous_row")
		r.requireImportWith(r.port, second, &options{Batch: "second"}, "COMMITTED")
		r.requireImportWith(r.port, second, &options{Batch: "second"}, "SKIPPED")
	})
}

func testCancellationTargets(t *testing.T, m *members) {
	m.runTrip(t, "a discharge that replaces a cancelled later one waits for its reversal", func(r *trip) {
		r.requireImport(r.port, discharge, "COMMITTED")
		r.requireImport(r.port, formatInterchange(9, "44+D3+9", "011200")+dischargeCancellation,
			"WAITING missing_move, WAITING")
		r.answerCorrection(r.carrier, client.ConfirmCorrection)
		require.ElementsMatch(r.t, []string{"SKIPPED", "COMMITTED"}, importText(r.t, r.port, "", &options{Waiting: true}))
	})
	m.runTrip(t, "issue times count with their offsets", func(r *trip) {
		addIssueTime := func(text, issueTime string) string {
			return strings.NewReplacer("'EQD", "'DTM+137:20261025"+issueTime+":303'EQD", "CNT+16:1'", "").Replace(text)
		}
		r.importAll(discharge, addIssueTime(gateOut, "0250?+02")+addIssueTime(gateOutCancellation, "0210?+01"))
		require.Len(r.t, r.listEvents(), 1)
	})
	m.runTrip(t, "a cancellation without a time spares an old report with its number", func(r *trip) {
		delayIssue := func(text string) string { return strings.Replace(text, "260801", "260820", 1) }
		cancellation := strings.Replace(delayIssue(gateOutCancellation), "DTM+7:202607020800:203", "LOC+165+NLRTM", 1)
		r.importAll(discharge + gateOut)
		r.requireImport(r.port, cancellation, "WAITING missing_move")
		r.importAll(delayIssue(formatInterchange(2, "36+G1+9", "200800")))
		r.requireWaitingCount(0)
		r.requireCustodyAt(21, "port1/Janssen")
	})
	m.runTrip(t, "a repeated cancellation ignores the carrier's report", func(r *trip) {
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1", EventType: "DISC", EventTime: "2026-07-01T14:00Z"})
		r.requireImport(r.port, discharge, "COMMITTED")
		r.requireImport(r.port, dischargeCancellation, "COMMITTED")
		r.requireImport(r.port, dischargeCancellation, "SKIPPED")
	})
	m.runTrip(t, "a token that may not retract does not cancel through the waiting list", func(r *trip) {
		gate := r.issuePortToken("gate", token.Scope{
			Operations: []string{"read_shared", "read_records", "put", "delete", "movement"},
		})
		r.importAll(discharge)
		cancellation := strings.Replace(gateOutCancellation, ":203", "UTC:303", 1)
		require.Contains(r.t, r.postFile(gate, cancellation).Body, "WAITING")
		r.requireImport(r.port, gateOut, "COMMITTED, FAILED")
	})
}
