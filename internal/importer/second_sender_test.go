package importer_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
)

// runWithoutCustody calls run while the port has lent its container to the carrier.
func (r *trip) runWithoutCustody(run func()) {
	r.commit(r.port, client.Handoff, &client.Custody{To: "carrier1", EventTime: "2026-07-01T16:00Z"})
	run()
	r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1", EventTime: "2026-07-01T18:00Z"})
}

func TestReportsOfTwoSendersKeepEveryValue(t *testing.T) {
	m := startMembers(t)
	const row = "container,event_type,event_time,trucker\n#,GTOT,2026-07-02 08:00,Smit"
	message := formatGateOut(1, "9", "SEL+1")
	importRow := func(r *trip, expected string) {
		r.requireImportWith(r.port, row, &options{Source: "gate", Column: []string{"outside_party=trucker"}}, expected)
	}
	for _, isMessageRepeatedFirst := range []bool{false, true} {
		m.runTripAtPort(t, "a rejected row's value is sent once the row is repeated", func(r *trip) {
			r.runWithoutCustody(func() {
				importRow(r, "REJECTED not_holder")
				r.requireImport(r.port, message, "WAITING not_holder")
			})
			if isMessageRepeatedFirst {
				r.requireImport(r.port, message, "COMMITTED")
				r.requireImport(r.port, message, "SKIPPED")
				require.Empty(r.t, r.getContainer().OutsideParty)
			}
			importRow(r, "COMMITTED")
			r.requireImport(r.port, message, "SKIPPED")
			require.Equal(r.t, "Smit", r.getContainer().OutsideParty)
			require.Equal(r.t, []string{"08[1]"}, r.listGateOuts())
		})
	}
	for _, isRowFirst := range []bool{true, false} {
		m.runTripAtPort(t, "one report becomes unordered", func(r *trip) {
			if isRowFirst {
				importRow(r, "COMMITTED")
			}
			r.requireImport(r.port, message, "COMMITTED")
			importRow(r, map[bool]string{true: "SKIPPED", false: "COMMITTED"}[isRowFirst])
			position := r.getContainer().Position
			r.requireImport(r.port, formatGateOut(2, "4", "SEL+2")+formatGateOut(2, "4", "SEL+3"),
				"WAITING unordered, WAITING unordered")
			importRow(r, "WAITING unordered")
			require.Equal(r.t, position, r.getContainer().Position)
		})
	}
	m.runTripAtPort(t, "a replacement removes a value that another sender states", func(r *trip) {
		r.requireImport(r.port, message, "COMMITTED")
		r.requireImport(r.port, strings.Replace(message, "DELTA", "GATE1", 1), "SKIPPED")
		r.requireImport(r.port, formatGateOut(2, "5"), "WAITING conflict")
		command := commandPattern.FindStringSubmatch(r.predictRow(r.port, formatGateOut(2, "5")).Reason)[1]
		r.runPortCommand(strings.Fields(command)...)
		require.Equal(r.t, []string{"08[]"}, r.listGateOuts())
	})
}

func TestDiscardPublishesNoUnsentValue(t *testing.T) {
	m := startMembers(t)
	const header = "container,event_type,event_time,notes\n#,GTOT,2026-07-02 08:00,"
	importRejectedNote := func(r *trip) {
		r.runWithoutCustody(func() {
			r.requireImportWith(r.port, header+"owes 12000", &options{Column: []string{"remark=notes"}}, "REJECTED not_holder")
		})
	}
	m.runTripAtPort(t, "an earlier reading shared a column", func(r *trip) {
		importRejectedNote(r)
		r.requireImport(r.port, header+"owes 12000", "COMMITTED")
		r.requireDecision(r.port, header+"owes 12000", &options{Discard: true}, "COMMITTED")
		require.Empty(r.t, r.listGateOuts())
		require.NotContains(r.t, r.formatHistory(r.carrier), "owes")
	})
	m.runTripAtPort(t, "an earlier row was rejected", func(r *trip) {
		importRejectedNote(r)
		r.requireImport(r.port, header+"paid", "COMMITTED")
		r.requireDecision(r.port, header+"paid", &options{Discard: true}, "REJECTED superseded")
		r.requireWaitingRun("")
		require.NotContains(r.t, r.formatHistory(r.carrier), "owes")
	})
}
