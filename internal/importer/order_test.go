package importer_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/config/token"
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
	m := startMembers(t)
	testUnansweredTransfers(t, m)
	testRetriesWithoutAnAgreement(t, m)
	clustertest.Commit(t, m.carrier, client.Agree(&client.Custody{Company: "port1", ReceiverReports: true}))
	testMissingLoad(t, m)
	testMovementsOutsideTheirCustody(t, m)
	testRestoredMovements(t, m)
	testCombinedReports(t, m)
	testCancellationTargets(t, m)
}

// requirePlan imports text at the port, checks that its row is held as transfer_order, and returns the positions that
// its plan retracts.
func (r *trip) requirePlan(text string) (positions []string) {
	r.t.Helper()
	r.importAll(text)
	result := r.predictRow(r.port, text)
	require.Equal(r.t, "WAITING transfer_order", result.Status+" "+result.Code)
	for _, match := range regexp.MustCompile(`retract (shared:\d+)`).FindAllStringSubmatch(result.Reason, -1) {
		positions = append(positions, match[1])
	}
	return positions
}

// retractLaterMovements checks that load is held because of expectedCount movements, and retracts those.
func (r *trip) retractLaterMovements(load string, expectedCount int) {
	r.t.Helper()
	positions := r.requirePlan(load)
	require.Len(r.t, positions, expectedCount)
	r.retractEntries(positions)
}

func (r *trip) retractEntries(positions []string) {
	for _, position := range positions {
		r.commit(r.port, client.Retract, &client.Custody{Reference: position})
	}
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
	const committed, waiting = "COMMITTED", "WAITING missing_move"
	// Only a discharge waits for the load, and a gate-out for that discharge. Each order has the outcomes of its
	// imports, which end before a load that the movements before it make stale.
	arrivalOutcomes := map[string]map[string][]string{
		"44+A1+9": {
			"LAD": {committed, committed, committed}, "LDA": {committed, "WAITING not_holder", "COMMITTED, COMMITTED"},
			"ALD": {waiting, "COMMITTED, COMMITTED", committed},
			"ADL": {waiting, waiting + ", " + waiting, "COMMITTED, COMMITTED, COMMITTED"},
			"DAL": {committed, waiting}, "DLA": {committed},
		},
		"34+A1+9": {
			"LAD": {committed, committed, committed}, "LDA": {committed, "WAITING not_holder", "COMMITTED, COMMITTED"},
			"ALD": {committed}, "ADL": {committed, committed}, "DAL": {committed, committed}, "DLA": {committed},
		},
	}
	for _, beginning := range []string{"44+A1+9", "34+A1+9"} {
		arrival := formatInterchange(3, beginning, "100800")
		files := map[string]string{"L": load, "A": arrival, "D": departure}
		for _, order := range listPermutations([]string{"L", "A", "D"}) {
			name := strings.Join(order, "")
			m.runTrip(t, "the moves after a late load are in the next custody: "+beginning+" "+name, func(r *trip) {
				startVisit(r)
				outcomes := arrivalOutcomes[beginning][name]
				for index, expected := range outcomes {
					r.requireImport(r.port, files[order[index]], expected)
				}
				if len(outcomes) < len(order) {
					r.retractLaterMovements(load, strings.Count(strings.Join(outcomes, ""), committed))
					r.requireCustodyAt(2, "port1/")
					r.importAll(load + arrival + departure)
					for _, text := range []string{arrival, departure} {
						importText(r.t, r.port, "", &options{Resolve: r.predictRow(r.port, text).Fact, Apply: true})
					}
				}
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
		r.requireImport(r.port, formatInterchange(3, "44+N3", "100800"), "WAITING missing_move")
		r.requireImport(r.port, departure, "WAITING missing_move, WAITING missing_move")
		r.requireImport(r.port, load, "COMMITTED, COMMITTED, COMMITTED")
	})
}

func testMovementsOutsideTheirCustody(t *testing.T, m *members) {
	load := formatInterchange(2, "46+L1+9", "020900", "NAD+CF+CARRIER1")
	gateIn, departure := formatMovements("GTIN,2026-07-10 08:00,1"),
		formatInterchange(4, "36+G1+9", "110800", "TDT+1++3++Janssen")
	m.runTrip(t, "a late load rewrites no restricted or corrected movement", func(r *trip) {
		r.importAll(discharge, gateIn)
		r.commit(r.port, client.Correct, &client.Custody{Reference: r.getContainer().Position, Seals: []string{"2"}})
		r.commit(r.port, client.Movement,
			&client.Custody{EventType: "GTOT", EventTime: "2026-07-11T08:00Z", Remark: "dent", Visibility: "parties"})
		position := r.getContainer().Position
		const handoff = "container,to,event_time\n#,carrier1,2026-07-02 09:00\n"
		require.Len(r.t, r.requirePlan(handoff), 1)
		r.requireDecision(r.port, handoff, &options{Discard: true}, "SKIPPED discarded")
		r.requireImport(r.port, load, "WAITING transfer_order")
		r.requireDecision(r.port, load, &options{Apply: true}, "WAITING transfer_order")
		r.requireImport(r.port, gateIn, "SKIPPED superseded, WAITING transfer_order")
		r.requireImport(r.port, formatInterchange(5, "46+L1+1", "020900"), "SKIPPED")
		require.Equal(r.t, position, r.getContainer().Position)
	})
	m.runTrip(t, "a retracted row stays retracted after a late load", func(r *trip) {
		r.importAll(discharge, gateIn)
		r.retractLaterMovements(load, 1)
		r.requireImport(r.port, load, "COMMITTED")
		r.requireImport(r.port, gateIn, "REJECTED retracted")
	})
	m.runTrip(t, "a row is rejected while an earlier load of the API has ended its custody", func(r *trip) {
		r.importAll(discharge, gateIn)
		r.commit(r.port, client.Handoff, &client.Custody{To: "carrier1", EventType: "LOAD", EventTime: "2026-07-02T09:00Z"})
		r.retractEntries(r.requirePlan(gateIn))
		r.requireDecision(r.port, gateIn, &options{Apply: true}, "COMMITTED")
		r.requireCustodyAt(10, "port1/")
	})
	m.runTrip(t, "the cancellation of a discharge withdraws its gate-out only on request", func(r *trip) {
		r.importAll(discharge + departure)
		require.Equal(r.t, []string{r.getContainer().Position}, r.requirePlan(dischargeCancellation))
		r.requireDecision(r.port, dischargeCancellation, &options{Apply: true}, "WAITING")
		r.answerCorrection(r.carrier, client.ConfirmCorrection)
		r.importAll(formatInterchange(9, "44+D3+9", "050800"))
		r.requireImport(r.port, departure, "WAITING reversed")
		r.requireDecision(r.port, departure, &options{Apply: true}, "COMMITTED")
		r.requireWaitingCount(0)
		require.Len(r.t, r.listEvents(), 2)
		r.requireCustodyAt(11, "port1/Janssen")
	})
	m.runTrip(t, "the retry of a cancellation does not apply to a waiting discharge", func(r *trip) {
		r.importAll(discharge+departure, dischargeCancellation)
		r.requireImport(r.port, formatInterchange(9, "44+D3+9", "011500"),
			"WAITING missing_move, WAITING transfer_order")
		r.requireDecision(r.port, dischargeCancellation, &options{Apply: true}, "WAITING, WAITING missing_move")
		r.answerCorrection(r.carrier, client.ConfirmCorrection)
		r.requireWaitingRun("SKIPPED, COMMITTED, WAITING reversed")
		r.requireCustodyAt(2, "port1/")
	})
	m.runTrip(t, "the retry of a file does not apply to a discharge that waits for its load", func(r *trip) {
		r.importAll(discharge, formatInterchange(9, "44+D3+9", "100800"))
		r.requireDecision(r.port, discharge, &options{Apply: true}, "SKIPPED, WAITING missing_move")
		r.requireDecision(r.port, formatInterchange(9, "44+D3+9", "100800"), &options{Apply: true}, "COMMITTED")
	})
	m.runTrip(t, "a late load is rejected after the reversal of another load", func(r *trip) {
		r.importAll(discharge, gateIn, formatInterchange(5, "46+L2+9", "120900", "NAD+CF+CARRIER1"),
			formatInterchange(6, "46+L2+1", "120900"))
		r.answerCorrection(r.carrier, client.ConfirmCorrection)
		r.requireWaitingRun("SKIPPED")
		r.retractLaterMovements(load, 1)
	})
	m.runTrip(t, "a late load is rejected before a gate-in of the next date", func(r *trip) {
		r.importAll(discharge, formatDateOnly(formatInterchange(3, "34+A1+9", "03")))
		r.retractLaterMovements(formatDateOnly(formatInterchange(2, "46+L1+9", "02", "NAD+CF+CARRIER1")), 1)
	})
}

func formatDateOnly(interchange string) string {
	return strings.Replace(interchange, ":203", ":102", 1)
}

func testRetriesWithoutAnAgreement(t *testing.T, m *members) {
	m.runTrip(t, "a retried gate-in waits for the offer of the late load", func(r *trip) {
		load, gateIn := formatInterchange(2, "46+L1+9", "020900", "NAD+CF+CARRIER1"), formatInterchange(3, "34+N3", "100800")
		revocation := clustertest.Commit(r.t, r.carrier, client.Revoke(&client.Custody{Company: "port1"}))
		waitForEntry(r.t, r.port, revocation.Position)
		defer clustertest.Commit(r.t, r.carrier, client.Agree(&client.Custody{Company: "port1"}))
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1", EventType: "GTIN", EventTime: "2026-07-01T08:00Z"})
		r.requireImport(r.port, gateIn, "COMMITTED")
		r.retractLaterMovements(load, 1)
		r.requireDecision(r.port, load+gateIn, &options{Apply: true}, "WAITING missing_move, WAITING")
		r.commit(r.carrier, client.Accept, &client.Custody{})
		r.requireWaitingRun("SKIPPED, WAITING")
		r.waitForMembers(r.port)
		r.commit(r.carrier, client.Accept, &client.Custody{Company: "port1"})
		r.requireWaitingRun("SKIPPED")
		r.requireCustodyAt(2, "carrier1/")
		r.requireCustodyAt(10, "port1/")
	})
}

func testRestoredMovements(t *testing.T, m *members) {
	load := formatInterchange(2, "46+L1+9", "020900", "NAD+CF+CARRIER1")
	original := formatInterchange(3, "34+A1+9", "100800", "SEL+1")
	for _, test := range [][3]string{
		{"an outdated report", original, "2026-07-10T08:00:00Z"},
		{"an earlier time", formatInterchange(6, "34+A1+4", "100700"), "2026-07-10T07:00:00Z"},
	} {
		m.runTrip(t, "a late load comes with "+test[0]+" of the gate-in after it", func(r *trip) {
			r.importAll(discharge, original, formatInterchange(5, "34+A1+4", "100800", "SEL+2"))
			r.retractLaterMovements(load, 1)
			r.requireImport(r.port, load+test[1], "COMMITTED, REJECTED retracted")
			r.requireDecision(r.port, test[1], &options{Apply: true}, "COMMITTED")
			r.requireWaitingCount(0)
			r.requireCustodyAt(2, "carrier1/")
			r.requireCustodyAt(10, "port1/")
			require.Equal(r.t, []string{"2"}, r.listEvents()[0].Seals)
			require.Equal(r.t, test[2], r.listEvents()[0].EventTime)
		})
	}
	m.runTrip(t, "a restored CSV row has the seal of a later file", func(r *trip) {
		r.importAll(discharge, formatMovements("GTOT,2026-07-11 08:00:30,1"))
		r.retractLaterMovements(load, 1)
		r.requireImport(r.port, load, "COMMITTED")
		later := formatMovements("GTIN,2026-07-10 08:00,", "GTOT,2026-07-11 08:00,2")
		r.requireImport(r.port, later, "COMMITTED, REJECTED retracted")
		r.requireDecision(r.port, later, &options{Apply: true}, "COMMITTED")
		r.requireWaitingCount(0)
		r.requireCustodyAt(11, "port1/")
		require.Len(r.t, r.listEvents(), 4)
		require.Equal(r.t, []string{"2"}, r.listEvents()[0].Seals)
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
		r.requireImport(r.port, original+changes[1], "SKIPPED superseded, COMMITTED")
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
	m.runTrip(t, "a date alone does not make two reports one", func(r *trip) {
		formatMove := func(minute int, beginning string) string {
			return formatDateOnly(formatInterchange(minute, beginning, "05"))
		}
		second := formatMove(3, "34+I2+9")
		r.requireImport(r.port, formatMove(1, "34+I1+9")+formatMove(2, "36+G1+9")+second,
			"COMMITTED, COMMITTED, COMMITTED")
		r.requireImport(r.port, second, "SKIPPED")
		r.requireImportWith(r.port, second, &options{Batch: "second"}, "SKIPPED")
		require.Len(r.t, r.listEvents(), 3)
	})
}

func testCancellationTargets(t *testing.T, m *members) {
	m.runTrip(t, "a discharge that replaces a cancelled later one waits for its reversal", func(r *trip) {
		r.requireImport(r.port, discharge, "COMMITTED")
		r.requireImport(r.port, formatInterchange(9, "44+D3+9", "011200")+dischargeCancellation,
			"WAITING missing_move, WAITING")
		r.answerCorrection(r.carrier, client.ConfirmCorrection)
		r.requireWaitingRun("COMMITTED, SKIPPED")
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
		for _, test := range [][2]string{
			{discharge + gateOut, "COMMITTED, COMMITTED"}, {cancellation, "WAITING missing_key"},
			{delayIssue(formatInterchange(2, "36+G1+9", "200800")), "WAITING missing_key, WAITING missing_key"},
		} {
			r.requireImportWith(r.port, test[0], &options{Source: "reused", Identity: "event"}, test[1])
		}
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
		r.requireImport(r.port, gateOut, "COMMITTED, WAITING not_authorized")
	})
}

func TestMoveThatAPlanRecordsAgainKeepsItsManualCorrection(t *testing.T) {
	startMembers(t).runTripAtPort(t, "a gate-in", func(r *trip) {
		agreement := client.Agree(&client.Custody{Company: "port1", ReceiverReports: true})
		waitForEntry(r.t, r.port, clustertest.Commit(r.t, r.carrier, agreement).Position)
		gateIn := formatInterchange(3, "34+N3", "100800")
		r.importAll(gateIn)
		correction := &client.Custody{Reference: r.getContainer().Position, Remark: "RUST", Location: "BEANR"}
		r.commit(r.port, client.Correct, correction)
		load := formatInterchange(2, "46+L1+9", "020900", "NAD+CF+CARRIER1")
		r.retractLaterMovements(load, 1)
		r.requireWaitingRun("COMMITTED")
		r.requireDecision(r.port, gateIn, &options{Apply: true}, "COMMITTED")
		r.requireImport(r.port, gateIn, "SKIPPED")
		event := r.listEvents()[0]
		require.Equal(r.t, []string{"GTIN", "RUST", "BEANR"}, []string{event.EventType, event.Remark, event.Location})
	})
}
