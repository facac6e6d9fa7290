package importer_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/frontend/importer"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// formatGateOut returns a report about the gate-out G1 at 08:00.
func formatGateOut(issueMinute int, function string, segments ...string) string {
	return formatInterchange(issueMinute, "36+G1+"+function, "020800", segments...)
}

// runTripAtPort runs test with a container that the port holds.
func (m *members) runTripAtPort(t *testing.T, name string, test func(*trip)) {
	m.runTrip(t, name, func(r *trip) {
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1", EventTime: "2026-07-01T14:00Z"})
		test(r)
	})
}

// runDuringOutage calls run while the shared chain has no quorum.
func (r *trip) runDuringOutage(run func()) {
	paused := slices.Concat(r.Companies[1].Nodes, r.Companies[3].Nodes)
	require.NoError(r.t, r.Pause(paused...))
	defer func() { require.NoError(r.t, r.Resume(paused...)) }()
	run()
}

// findPendingRecord returns the container's PENDING record at the port, or nil.
func (r *trip) findPendingRecord() *nerovav1.Record {
	page, err := r.port.ListRecords(r.t.Context(), &nerovav1.ListRecordsRequest{Prefix: importer.KeyPrefix + r.number})
	require.NoError(r.t, err)
	for _, record := range page.Records {
		if strings.Contains(string(record.Value), `"status":"PENDING"`) {
			return record
		}
	}
	return nil
}

// requireGateOut checks the seal and the damage of the container's only gate-out.
func (r *trip) requireGateOut(expectedSeal, expectedDamage string) {
	r.t.Helper()
	events := slices.DeleteFunc(r.listEvents(), func(event *client.Custody) bool { return event.EventType != "GTOT" })
	require.Len(r.t, events, 1)
	require.Equal(r.t, []string{expectedSeal}, events[0].Seals)
	require.Equal(r.t, expectedDamage, strings.TrimPrefix(events[0].Remark, "Damage: "))
}

func TestUnsentCorrection(t *testing.T) { clustertest.RunFromRuleVersion2(t, testUnsentCorrection) }

// testUnsentCorrection has imports that time out on another container's new move, before they send their corrections.
func testUnsentCorrection(t *testing.T, ruleVersion int) {
	m := startMembers(t, ruleVersion)
	addTrip := func() *trip {
		m.containerCount++
		added := &trip{m, t, clustertest.FormatContainerNumber(m.containerCount)}
		added.commit(m.port, client.Register, &client.Custody{})
		return added
	}
	csvTrip, rolledBack, crashed, overtaken := addTrip(), addTrip(), addTrip(), addTrip()
	right, wrong := formatMovements("GTOT,2026-07-02 08:00,1"), formatMovements("GTOT,2026-07-02 08:00,2")
	csvTrip.importAll(right)
	files := map[*trip]string{csvTrip: wrong + addTrip().number + ",GTOT,2026-07-02 08:00,1\n"}
	changes := formatGateOut(4, "4", "SEL+1") + formatGateOut(5, "4", "FTX+DAR+++DENT")
	for _, r := range []*trip{rolledBack, crashed, overtaken} {
		r.importAll(formatGateOut(2, "9", "SEL+1", "NAD+CF+CARRIER1"), formatGateOut(3, "4", "SEL+2"))
		files[r] = changes + strings.ReplaceAll(gateOut, "#", addTrip().number)
	}
	// crashWrites has the writes that restore what a crash would have left.
	crashWrites := map[*trip]*nerovav1.Transaction{}
	csvTrip.runDuringOutage(func() {
		var attempts errgroup.Group
		for r, text := range files {
			r.startImport(&attempts, text, &options{})
			record := r.findPendingRecord()
			require.NotNil(t, record)
			crashWrites[r] = client.Put(record.Key, record.Value)
		}
		require.NoError(t, attempts.Wait())
	})

	csvTrip.requireImport(m.port, right, "SKIPPED")
	clustertest.Commit(t, m.port, crashWrites[csvTrip], crashWrites[crashed], crashWrites[overtaken])
	csvTrip.requireImport(m.port, right, "WAITING")
	csvTrip.requireImportWith(m.port, right, &options{RetryRejected: true}, "SKIPPED")
	csvTrip.requireImport(m.port, right, "SKIPPED")
	csvTrip.requireGateOut("1", "")

	overtaken.requireImport(m.port, formatGateOut(6, "4", "FTX+DAR+++HOLE"), "WAITING")
	for r, expectedDamage := range map[*trip]string{rolledBack: "DENT", crashed: "DENT", overtaken: "HOLE"} {
		r.requireGateOut("2", "")
		r.importAll(changes)
		r.requireGateOut("1", expectedDamage)
	}
	overtaken.requireWaitingCount(0)
}

func TestScopedImportRunsAnotherCredentialsWaitingChange(t *testing.T) {
	startMembers(t, 2).runTripAtPort(t, "a gate-out from the API", func(r *trip) {
		gate := r.issuePortToken("gate", token.Scope{
			Operations: []string{"read_shared", "read_records", "put", "delete", "movement", "correct"},
		})
		r.requireImport(r.port, formatGateOut(3, "4", "SEL+2"), "WAITING missing_move")
		r.commit(r.port, client.Movement,
			&client.Custody{EventType: "GTOT", EventTime: "2026-07-02T08:00Z", Seals: []string{"1"}})
		response := r.postToPort(gate, "/v1/import?timezone=UTC", formatInterchange(4, "34+G2+9", "030800"))
		require.NotContains(r.t, response.Body, importer.StatusFailed)
		r.requireGateOut("2", "")
	})
}

// removeRecordedResult turns the record of the container's only imported move into that of an interrupted import.
func (r *trip) removeRecordedResult() {
	page, err := r.port.ListRecords(r.t.Context(), &nerovav1.ListRecordsRequest{Prefix: importer.KeyPrefix + r.number})
	require.NoError(r.t, err)
	require.Len(r.t, page.Records, 1)
	var fields map[string]any
	require.NoError(r.t, json.Unmarshal(page.Records[0].Value, &fields))
	fields["status"] = importer.StatusPending
	delete(fields, "position")
	value, err := json.Marshal(fields)
	require.NoError(r.t, err)
	clustertest.Commit(r.t, r.port, client.Put(page.Records[0].Key, value))
}

// importDuringOutage starts an import of each of texts during an outage, and returns when all have ended after it.
func (r *trip) importDuringOutage(texts ...string) {
	var attempts errgroup.Group
	r.runDuringOutage(func() {
		for _, text := range texts {
			r.startImport(&attempts, text, &options{})
		}
	})
	require.NoError(r.t, attempts.Wait())
}

func TestReportsAfterAPendingStep(t *testing.T) {
	clustertest.RunFromRuleVersion2(t, testReportsAfterAPendingStep)
}

func testReportsAfterAPendingStep(t *testing.T, ruleVersion int) {
	m := startMembers(t, ruleVersion)
	original, remark := formatGateOut(2, "9", "SEL+1"), formatGateOut(8, "4", "FTX+DAR+++DENT")
	m.runTripAtPort(t, "a change keeps a manual correction", func(r *trip) {
		r.importAll(original + formatGateOut(3, "4", "SEL+2"))
		r.removeRecordedResult()
		r.commit(r.port, client.Correct, &client.Custody{Reference: r.getContainer().Position, Seals: []string{"9"}})
		r.requireImport(r.port, remark, "COMMITTED")
		r.requireGateOut("9", "DENT")
	})
	m.runTripAtPort(t, "a reissued original keeps its values", func(r *trip) {
		r.importDuringOutage(original, gateOutCancellation+formatGateOut(7, "9", "SEL+3")+remark)
		r.requireGateOut("3", "DENT")
	})
	m.runTripAtPort(t, "a waiting cancellation keeps its move", func(r *trip) {
		reissued := formatLaterGateOut(5, "9", "SEL+3")
		r.importDuringOutage(original, formatLaterGateOut(3, "4"), formatLaterGateOut(4, "1"), reissued)
		importText(r.t, r.port, "", &options{Waiting: true})
		r.importAll(reissued)
		r.requireGateOut("3", "")
		r.requireWaitingCount(0)
	})
	m.runTrip(t, "a change of the operator is listed", func(r *trip) {
		formatLoad := func(issueMinute int, function, seal, operator string) string {
			return formatInterchange(issueMinute, "46+L1+"+function, "031000", "SEL+"+seal, "NAD+CF+"+operator)
		}
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1", EventTime: "2026-07-01T14:00Z"})
		r.importAll(formatLoad(2, "9", "1", "CARRIER1"))
		r.importDuringOutage(formatLoad(3, "4", "2", "CARRIER1"), formatLoad(4, "4", "2", "CARRIER2"))
		for range 3 {
			r.waitForMembers(r.port)
			page, err := r.port.GetHistory(r.t.Context(), &nerovav1.GetHistoryRequest{Container: r.number})
			require.NoError(r.t, err)
			for _, entry := range slices.Backward(page.Entries) {
				if entry.CustodyStatus.State == "open" {
					r.commit(r.carrier, client.ConfirmCorrection, &client.Custody{Reference: entry.Position})
				}
			}
			importText(r.t, r.port, "", &options{Waiting: true})
		}
		require.Equal(r.t, "carrier2", r.getContainer().Holder)
		r.requireWaitingCount(0)
	})
}
