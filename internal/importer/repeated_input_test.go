package importer_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
)

func TestChangeCorrectsThePunctuationOfATransport(t *testing.T) {
	m := startMembers(t)
	m.runTripAtPort(t, "the letters and digits stay", func(r *trip) {
		r.requireImport(r.port, formatInterchange(1, "36+A+9", "020800", "TDT+20+1-12+1", "TDT+1++3+++++B-AB 1"), "COMMITTED")
		r.requireImport(r.port, formatInterchange(2, "36+A+4", "020800", "TDT+20+11-2+1", "TDT+1++3+++++BA-B 1"), "COMMITTED")
		event := r.listEvents()[0]
		require.Equal(r.t, []string{"11-2", "BA-B 1"}, []string{event.Voyage, event.OutsideParty})
	})
}

func TestRepeatedFileChangesNoOtherMove(t *testing.T) {
	m := startMembers(t)
	m.runTripAtPort(t, "a held row has the value of the file's id column", func(r *trip) {
		const header = "container,event_type,event_time,No\n"
		r.requireImportWith(r.port, header+"#,GTOT,2026-07-02 08:00,1", &options{Identity: "column:No"}, "COMMITTED")
		r.requireImport(r.port, header+"#,GTIN,2026-07-03 08:00,2", "COMMITTED")
		r.requireImport(r.port, header+"#,GTOT,2026-07-04 11:00,1", "WAITING repeated_event")
		importText(r.t, r.port, header+r.number+",GTOT,2026-07-02 08:00,1", &options{Identity: "column:No", Timezone: "UTC"})
		require.Equal(r.t, []string{"08[]"}, r.listGateOuts())
		r.requireWaitingRun("WAITING repeated_event")
	})
	m.runTripAtPort(t, "a rejected handoff row names no member", func(r *trip) {
		r.requireImport(r.port, formatLoadHandoff("carier1"), "REJECTED unknown_company")
		r.requireImport(r.port, formatLoad(2, "L1+9", "1", "CARRIER1"), "COMMITTED")
		require.Equal(r.t, "REJECTED", r.predictRow(r.port, formatLoadHandoff("carier1")).Status)
		importText(r.t, r.port, strings.ReplaceAll(formatLoadHandoff("carier1"), "#", r.number), &options{Timezone: "UTC"})
		r.requireImport(r.port, formatLoad(3, "L1+1", "1", "CARRIER1"), "WAITING")
		r.answerCorrection(r.carrier, client.ConfirmCorrection)
		require.Equal(r.t, "port1", r.getContainer().Holder)
	})
}
