package importer_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
)

func TestPrivateTruckerIdentifiesAnUndatedGateIn(t *testing.T) {
	m := startMembers(t)
	m.runTripAtPort(t, "two truckers bring the container", func(r *trip) {
		const text = "container,event_type,trucker\n#,GTIN,Jansen\n#,GTOT,Bakker\n#,GTIN,Smit"
		for _, expected := range []string{"COMMITTED, COMMITTED, COMMITTED", "SKIPPED, SKIPPED, SKIPPED"} {
			r.requireImportWith(r.port, text, &options{Column: []string{"outside_party=trucker"}}, expected)
		}
		require.NotRegexp(r.t, regexp.MustCompile("Jansen|Smit"), r.formatHistory(r.carrier))
	})
	m.runTripAtPort(t, "a file without a source reuses the value of an id column", func(r *trip) {
		const header = "container,event_type,event_time,No\n"
		r.requireImportWith(r.port, header+"#,GTOT,2026-07-02 08:00,1", &options{Identity: "column:No"}, "COMMITTED")
		r.requireImport(r.port, header+"#,GTIN,2026-07-03 08:00,1", "COMMITTED")
		r.requireImport(r.port, header+"#,GTOT,2026-07-04 11:00,1", "WAITING repeated_event")
		require.Equal(r.t, []string{"08[]"}, r.listGateOuts())
	})
}

func formatLoadHandoff(receiver string) string {
	return "container,to,event_type,event_time\n#," + receiver + ",LOAD,2026-07-03 10:00"
}

func TestLoadIgnoresRejectedAndDiscardedReports(t *testing.T) {
	m := startMembers(t)
	load := formatLoad(2, "L1+9", "1", "CARRIER1")
	for _, operator := range []string{"MSC", "CARRIER1"} {
		m.runTripAtPort(t, "a rejected row names another receiver than "+operator, func(r *trip) {
			r.runWithoutCustody(func() { r.requireImport(r.port, formatLoadHandoff("carrier2"), "REJECTED not_holder") })
			r.requireImportWith(r.port, formatLoad(2, "L1+9", "1", operator), &options{To: "carrier1"}, "COMMITTED")
			r.requireImport(r.port, formatLoadHandoff("carrier2"), "WAITING conflict")
			require.Equal(r.t, "carrier1", r.getContainer().Holder)
		})
	}
	m.runTripAtPort(t, "a repeated row contradicts the default receiver of a waiting message", func(r *trip) {
		r.runWithoutCustody(func() {
			r.requireImport(r.port, formatLoadHandoff("carrier2"), "REJECTED not_holder")
			r.requireImportWith(r.port, formatLoad(2, "L1+9", "1", "MSC"), &options{To: "carrier1"}, "WAITING not_holder")
		})
		r.requireImport(r.port, formatLoadHandoff("carrier2"), "WAITING conflict")
	})
	m.runTripAtPort(t, "a misspelled receiver is corrected", func(r *trip) {
		r.requireImport(r.port, formatLoadHandoff("carier1"), "REJECTED unknown_company")
		r.requireImport(r.port, formatLoadHandoff("carrier1"), "COMMITTED")
		r.requireImport(r.port, load, "WAITING")
	})
	for _, isReconciled := range []bool{false, true} {
		m.runTripAtPort(t, "the message that has added a seal is discarded", func(r *trip) {
			r.requireImport(r.port, formatLoadHandoff("carrier1"), "COMMITTED")
			r.requireImport(r.port, load, "WAITING")
			r.answerCorrection(r.carrier, client.ConfirmCorrection)
			if isReconciled {
				r.requireWaitingRun("SKIPPED")
			}
			r.requireDecision(r.port, load, &options{Discard: true}, "SKIPPED discarded, WAITING")
			r.answerCorrection(r.carrier, client.ConfirmCorrection)
			require.Empty(r.t, r.listEvents()[0].Seals)
		})
	}
	m.runTripAtPort(t, "the cancellation of another load is held", func(r *trip) {
		r.requireImport(r.port, formatInterchange(1, "46+L0+1", "021000", "NAD+CF+CARRIER1"), "WAITING missing_original")
		r.importAll(load, formatLoad(3, "L1+4", "1", "CARRIER2"))
		r.answerCorrection(r.carrier, client.ConfirmCorrection)
		r.requireWaitingRun("WAITING missing_original, COMMITTED")
		require.Equal(r.t, "carrier2", r.getContainer().Holder)
	})
}

// TestLaterFilesContinueTheFactsOfRelease040 has containers whose rows the present release sends with other values.
func TestLaterFilesContinueTheFactsOfRelease040(t *testing.T) {
	m, imports := startMembers(t), readFlaggedImports(t, "testdata/continued-0.4.0.json")
	runReleased := func(name string, test func(r *trip, files []string)) {
		t.Run(name, func(t *testing.T) {
			r := &trip{m, t, imports[name].Container}
			r.replayImport(imports[name].releasedImport)
			r.waitForMembers(r.port)
			test(r, imports[name].Files)
		})
	}
	importGateLog := func(r *trip, text, expected string) {
		r.requireImportWith(r.port, text, &options{Column: []string{"outside_party=Trucker"}}, expected)
	}
	runReleased("two undated gate-ins", func(r *trip, files []string) {
		position := r.getContainer().Position
		importGateLog(r, files[2], "SKIPPED")
		importGateLog(r, files[0], "REJECTED ambiguous_row")
		importGateLog(r, strings.Replace(files[0], "Jansen,", "Jansen,SL1", 1), "WAITING missing_key")
		require.Equal(r.t, position, r.getContainer().Position)
	})
	runReleased("discarded gate-in", func(r *trip, files []string) { importGateLog(r, files[0], "SKIPPED discarded") })
	runReleased("truck as vessel", func(r *trip, files []string) {
		r.requireImport(r.port, strings.Replace(files[0], "+A+9", "+A+7", 1), "SKIPPED")
		r.requireImport(r.port, strings.Replace(files[0], "DELTA", "GATE1", 1), "SKIPPED")
		require.Len(r.t, r.listEvents(), 1)
	})
	runReleased("local and absolute revisions", func(r *trip, _ []string) { r.requireUnrelatedImport() })
	runReleased("handoff row and waiting message", func(r *trip, files []string) {
		position := r.getContainer().Position
		r.requireWaitingRun("WAITING differs")
		require.Equal(r.t, position, r.getContainer().Position)
		r.requireImport(r.port, files[1], "WAITING")
		require.NotEqual(r.t, position, r.getContainer().Position)
	})
}
