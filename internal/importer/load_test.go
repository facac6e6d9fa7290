package importer_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// formatLoad returns a report about a load at 10:00 on 3 July. document has its number and its function.
func formatLoad(issueMinute int, document, seal, operator string) string {
	return formatInterchange(issueMinute, "46+"+document, "031000", "SEL+"+seal, "NAD+CF+"+operator)
}

// formatHistory returns the container's history as reader sees it.
func (r *trip) formatHistory(reader *client.Client) string {
	r.waitForMembers(r.port)
	page, err := reader.GetHistory(r.t.Context(), &nerovav1.GetHistoryRequest{Container: r.number})
	require.NoError(r.t, err)
	return string(apijson.Marshal(page))
}

func TestLoadsLeaveTheRightHolderOrAHold(t *testing.T) {
	m := startMembers(t)
	testLoadsThatBothPartiesReport(t, m)
	clustertest.Commit(t, m.carrier, client.Agree(&client.Custody{Company: "port1", ReceiverReports: true}))
	testLoadsInTwoFormats(t, m)
	testCancelledLoads(t, m)
	testDeniedValues(t, m)
}

func testLoadsThatBothPartiesReport(t *testing.T, m *members) {
	_, err := m.carrier.Import(t.Context(), &options{SetSource: true, Source: "DELTA", File: []byte("kind = 'own'")})
	require.NoError(t, err)
	load, change := formatLoad(2, "L1+9", "1", "CARRIER1"), formatLoad(3, "L1+4", "2", "CARRIER1")
	for _, isPortFirst := range []bool{true, false} {
		m.runTripAtPort(t, "the change of both is no second load", func(r *trip) {
			r.requireImport(r.port, load, "COMMITTED")
			r.requireImport(r.carrier, load, "SKIPPED")
			first, second := r.port, r.carrier
			if !isPortFirst {
				first, second = second, first
			}
			r.requireImport(first, change, "WAITING")
			proposal := r.getContainer().Position
			r.requireImport(second, change, "WAITING")
			require.Equal(r.t, proposal, r.getContainer().Position)
			r.answerCorrection(second, client.ConfirmCorrection)
			r.requireImport(r.port, change, "SKIPPED")
			r.requireImport(r.carrier, change, "SKIPPED")
			require.Len(r.t, r.listEvents(), 2)
		})
	}
	m.runTrip(t, "the carrier's load waits for the answer to the discharge", func(r *trip) {
		r.requireImport(r.port, discharge, "WAITING")
		r.requireImport(r.carrier, discharge+load, "WAITING, WAITING missing_move")
	})
	for _, text := range []string{load, "container,event_type,event_time\n#,LOAD,2026-07-03 10:00"} {
		m.runTrip(t, "a load does not adopt a movement of the former holder", func(r *trip) {
			r.requireImport(r.port, discharge, "WAITING")
			r.commit(r.carrier, client.Movement, &client.Custody{EventType: "LOAD", EventTime: "2026-07-03T10:00Z"})
			r.commit(r.carrier, client.Accept, &client.Custody{Company: "port1"})
			r.requireImport(r.port, text, "COMMITTED, SKIPPED")
		})
	}
	m.runTripAtPort(t, "the request of a load does not replace that of a gate-in", func(r *trip) {
		r.commit(r.port, client.Movement, &client.Custody{EventType: "GTOT", EventTime: "2026-07-01T16:00Z"})
		r.requireImport(r.carrier, formatInterchange(1, "34+I1+9", "020800")+load, "WAITING, WAITING missing_move")
		require.Equal(r.t, 1, strings.Count(r.formatHistory(r.carrier), `"requested"`))
	})
}

func testLoadsInTwoFormats(t *testing.T, m *members) {
	const movement = "container,event_type,event_time\n#,LOAD,2026-07-03 10:00"
	const handoff = "container,to,event_type,event_time,seal,load\n#,carrier1,LOAD,2026-07-03 10:00,1,F"
	load := formatLoad(2, "L1+9", "1", "CARRIER1")
	importHandoff := func(r *trip, text, expected string) {
		r.requireImportWith(r.port, text, &options{Column: []string{"load=load"}}, expected)
	}
	m.runTripAtPort(t, "a message follows a movement row", func(r *trip) {
		r.requireImport(r.port, movement, "COMMITTED")
		r.requireImport(r.port, load, "WAITING differs")
		r.requireDecision(r.port, load, &options{Apply: true}, "COMMITTED")
		require.Equal(r.t, "carrier1", r.getContainer().Holder)
		require.Len(r.t, r.listEvents(), 2)
	})
	m.runTripAtPort(t, "a message with an unknown operator follows a movement row", func(r *trip) {
		r.requireImport(r.port, movement, "COMMITTED")
		r.requireImport(r.port, formatLoad(2, "L1+9", "1", "MSC"), "REJECTED unknown_company")
	})
	m.runTripAtPort(t, "a message follows a handoff row", func(r *trip) {
		importHandoff(r, handoff, "COMMITTED")
		r.requireImport(r.port, load, "SKIPPED")
		r.requireImport(r.port, formatInterchange(3, "44+D2+9", "091000", "NAD+CF+CARRIER1"), "COMMITTED")
		r.requireImport(r.port, formatLoad(4, "L1+1", "1", "CARRIER1"), "WAITING conflict")
	})
	m.runTripAtPort(t, "a message follows a movement row and a handoff row", func(r *trip) {
		r.requireImport(r.port, movement, "COMMITTED")
		importHandoff(r, handoff, "COMMITTED")
		r.requireNoNewEntry(load)
		r.requireImport(r.port, load, "SKIPPED")
	})
	m.runTripAtPort(t, "a handoff row follows a message", func(r *trip) {
		r.requireImport(r.port, load, "COMMITTED")
		importHandoff(r, handoff, "SKIPPED")
	})
	m.runTripAtPort(t, "a handoff row and a message name different receivers", func(r *trip) {
		r.requireImport(r.port, load, "COMMITTED")
		other := strings.Replace(handoff, "carrier1", "carrier2", 1)
		importHandoff(r, other, "WAITING conflict")
		require.Equal(r.t, "carrier1", r.getContainer().Holder)
	})
	m.runTrip(t, "the copy of a discharge does not undo the carrier's handoff row", func(r *trip) {
		r.requireImport(r.carrier, "container,to,event_type,event_time\n#,port1,DISC,2026-07-01 14:00", "COMMITTED")
		r.requireImport(r.carrier, formatInterchange(1, "44+D1+9", "011400"), "WAITING conflict")
	})
}

func testCancelledLoads(t *testing.T, m *members) {
	m.runTripAtPort(t, "a reissue for an unknown operator keeps no cancelled load", func(r *trip) {
		r.requireImport(r.port, formatLoad(1, "L1+9", "1", "CARRIER2"), "COMMITTED")
		r.requireImport(r.port, formatLoad(2, "L1+1", "1", "CARRIER2")+formatLoad(3, "L2+9", "1", "MSC"),
			"WAITING, WAITING not_holder")
		r.answerCorrection(r.rival, client.ConfirmCorrection)
		require.Equal(r.t, "port1", r.getContainer().Holder)
	})
	m.runTripAtPort(t, "a reissue shows no correction to the new receiver", func(r *trip) {
		r.requireImport(r.port, formatLoad(1, "L1+9", "1", "CARRIER2"), "COMMITTED")
		r.commit(r.rival, client.Correct, &client.Custody{Remark: "claim 118"})
		r.answerCorrection(r.port, client.ConfirmCorrection)
		r.requireImport(r.port, formatLoad(2, "L1+1", "1", "CARRIER2"), "WAITING")
		r.answerCorrection(r.rival, client.ConfirmCorrection)
		r.requireImport(r.port, formatLoad(3, "L1+9", "1", "CARRIER1"), "COMMITTED")
		require.Equal(r.t, "carrier1", r.getContainer().Holder)
		require.NotContains(r.t, r.formatHistory(r.carrier), "claim 118")
	})
	for _, isReversed := range []bool{false, true} {
		m.runTripAtPort(t, "a converted change shows no correction to the new receiver", func(r *trip) {
			change := formatLoad(2, "L1+4", "2", "CARRIER2")
			r.importAll(formatLoad(1, "L1+9", "1", "CARRIER2"), change)
			r.answerCorrection(r.rival, client.ConfirmCorrection)
			r.requireImport(r.port, change, "SKIPPED")
			r.commit(r.rival, client.Correct, &client.Custody{Remark: "claim 118"})
			r.answerCorrection(r.port, client.ConfirmCorrection)
			r.downgradeRecords(change)
			expected := "WAITING ledger_changed"
			if isReversed {
				r.commit(r.port, client.Correct, &client.Custody{Reverse: true})
				r.answerCorrection(r.rival, client.ConfirmCorrection)
				expected = "COMMITTED"
			}
			r.requireImport(r.port, formatLoad(3, "L1+4", "2", "CARRIER1"), expected)
			require.NotContains(r.t, r.formatHistory(r.carrier), "claim 118")
		})
	}
	m.runTrip(t, "two transfers are reversed in turn", func(r *trip) {
		r.requireImport(r.port, discharge+formatLoad(2, "L1+9", "1", "CARRIER1"), "COMMITTED, COMMITTED")
		cancellations := dischargeCancellation + formatLoad(9, "L1+1", "1", "CARRIER1")
		for _, expected := range []string{"WAITING transfer_order, WAITING", "WAITING, SKIPPED"} {
			r.requireImport(r.port, cancellations, expected)
			r.answerCorrection(r.carrier, client.ConfirmCorrection)
		}
		r.requireImport(r.port, cancellations, "SKIPPED, SKIPPED")
		require.Empty(r.t, r.listEvents())
	})
}

func testDeniedValues(t *testing.T, m *members) {
	operations := []string{"read_shared", "read_records", "put", "delete"}
	m.runTripAtPort(t, "a token without handoff chooses no receiver", func(r *trip) {
		gate := r.issuePortToken("gate", token.Scope{Operations: append(operations, "movement", "correct")})
		denied := formatLoad(2, "L1+4", "1", "CARRIER2")
		r.runWithoutCustody(func() {
			r.requireImport(r.port, formatLoad(1, "L1+9", "1", "CARRIER1"), "WAITING not_holder")
			require.Contains(r.t, r.postFile(gate, denied).Body, "not_holder")
		})
		r.requireImport(r.port, formatInterchange(3, "46+L1+4", "031000", "SEL+2"), "FAILED")
		r.requireDecision(r.port, denied, &options{Discard: true}, "COMMITTED")
		require.Equal(r.t, "carrier1", r.getContainer().Holder)
	})
	m.runTripAtPort(t, "a token without operations chooses no id column for later rows", func(r *trip) {
		const header = "container,event_type,event_time,booking\n#,INSP,2026-07-02 "
		reader := r.issuePortToken("reader", token.Scope{Operations: operations})
		require.Contains(r.t, r.postToPort(reader, "/v1/import?timezone=UTC&identity=column:booking", header+"07:00,B0").Body,
			"permission denied")
		r.importAll(header+"08:00,B1", header+"09:00,B1")
		require.Len(r.t, r.listEvents(), 3)
	})
	m.runTripAtPort(t, "a token without operations adds no remark as another sender", func(r *trip) {
		yard := r.issuePortToken("yard", token.Scope{Operations: operations})
		r.requireImport(r.port, formatGateOut(1, "9", "SEL+1"), "COMMITTED")
		denied := strings.Replace(formatGateOut(2, "9", "FTX+DAR+++DENT"), "DELTA", "YARD", 1)
		require.Contains(r.t, r.postFile(yard, denied).Body, "permission denied")
		r.requireImport(r.port, formatGateOut(3, "4", "SEL+2"), "FAILED")
		require.Equal(r.t, []string{"08[1]"}, r.listGateOuts())
	})
}
