package importer_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestRowAdoptsNoEarlierTripAcrossAnUndatedMove(t *testing.T) {
	m, row := startMembers(t), formatMovements("GTOT,2026-07-20 08:00,")
	m.runTripAtPort(t, "an undated gate-in", func(r *trip) {
		r.commitMisdatedGateOut()
		r.commit(r.port, client.Movement, &client.Custody{EventType: "GTIN"})
		r.requireImport(r.port, row, "WAITING conflict")
		r.requireDecision(r.port, row, &options{NewMove: true}, "COMMITTED")
	})
	m.runTripAtPort(t, "the gate-in is in the row's file", func(r *trip) {
		r.commitMisdatedGateOut()
		r.requireImport(r.port, formatMovements("GTIN,,", "GTOT,2026-07-20 08:00,"), "COMMITTED, WAITING conflict")
	})
	m.runTripAtPort(t, "an undated move before the entry is not between its times", func(r *trip) {
		r.commit(r.port, client.Movement, &client.Custody{EventType: "GTIN"})
		r.commitMisdatedGateOut()
		r.requireImport(r.port, row, "SKIPPED superseded")
	})
}

func TestLoadThatIsCorrectedToBeforeAnArrivalIsHeld(t *testing.T) {
	m := startMembers(t)
	clustertest.Commit(t, m.carrier, client.Agree(&client.Custody{Company: "port1", ReceiverReports: true}))
	load, change := formatCarrierReport(1, "46+L1+9", "060800"), formatCarrierReport(2, "46+L1+4", "020800")
	gateIn := formatCarrierReport(3, "34+G1+9", "040800")
	for name, files := range map[string][]string{"before": {gateIn, load}, "after": {load, gateIn}} {
		m.runTripAtPort(t, "the gate-in is imported "+name+" the load", func(r *trip) {
			r.importAll(append(files, change)...)
			r.answerCorrection(r.carrier, client.ConfirmCorrection)
			r.requireImport(r.port, change, "WAITING transfer_order")
			r.commit(r.port, client.Retract, &client.Custody{Reference: r.predictRow(r.port, gateIn).Position})
			r.requireDecision(r.port, gateIn, &options{Apply: true}, "COMMITTED, SKIPPED")
			require.Equal(r.t, "port1", r.getContainer().Holder)
		})
	}
	m.runTripAtPort(t, "the carrier has moved the container since", func(r *trip) {
		r.importAll(gateIn, load, change)
		r.answerCorrection(r.carrier, client.ConfirmCorrection)
		r.commit(r.carrier, client.Movement, &client.Custody{EventType: "DISC", EventTime: "2026-07-20T08:00Z"})
		r.requireImport(r.port, change, "SKIPPED")
	})
}

// The sender's clocks can have gone back between the two changes, which are issued at 02:50 and 02:10.
func TestChangesOfTheRepeatedHourAreNotMisorderedWithoutAZone(t *testing.T) {
	m := startMembers(t)
	for zone, expected := range map[string]string{
		"Europe/Amsterdam": "WAITING unordered", "+02:00": "SKIPPED superseded",
	} {
		m.runTripAtPort(t, zone, func(r *trip) {
			var text string
			var outcomes []string
			for index, issueTime := range []string{"0100", "0250", "0210"} {
				text = removeSender(formatGateOut(0, []string{"9", "4", "4"}[index], "SEL+"+issueTime))
				text = strings.NewReplacer("#", r.number, ":203", "?+02:303", "260801:1000", "261025:"+issueTime).Replace(text)
				outcomes = append(outcomes, importText(r.t, r.port, text, &options{})...)
			}
			require.Equal(r.t, []string{"COMMITTED", "COMMITTED", "WAITING unordered"}, outcomes)
			response, err := r.port.Import(r.t.Context(), completeRequest(text, &options{}))
			require.NoError(r.t, err)
			require.Contains(r.t, response.Rows[0].Reason, "--timezone")
			r.requireImportInZone(r.port, text, zone, expected)
			require.Equal(r.t, []string{"08[0250]"}, r.listGateOuts())
		})
	}
}

// removeSender returns interchange without a source, which would store its zone.
func removeSender(interchange string) string { return strings.Replace(interchange, "DELTA", "", 1) }
