package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// importWithForgedPosition records a gate-out, imports text, and puts the gate-out's position in the record of that
// move. Up to release 0.4.0, a credential with the operation put could edit a move's record of format 2.
func (r *trip) importWithForgedPosition(text string, replacements ...string) {
	r.commit(r.port, client.Movement, &client.Custody{EventType: "GTOT", EventTime: "2026-07-02T08:00:00Z"})
	gateOutPosition := r.getContainer().Position
	r.importAll(text)
	r.downgradeRecords(text, append(replacements, `"`+r.getContainer().Position+`"`, `"`+gateOutPosition+`"`)...)
}

func TestForgedPositionInAMoveRecordRedirectsNoCorrection(t *testing.T) {
	m := startMembers(t)
	inspection, changedInspection := formatMovements("INSP,2026-07-03 08:00,"), formatMovements("INSP,2026-07-03 08:00,77")
	m.runTripAtPort(t, "an inspection names a gate-out", func(r *trip) {
		r.importWithForgedPosition(inspection)
		r.requireImport(r.port, changedInspection, "WAITING legacy_conflict")
		require.Equal(r.t, []string{"08[]"}, r.listGateOuts())
		r.requireDecision(r.port, changedInspection, &options{NewMove: true}, "COMMITTED, SKIPPED")
		require.Equal(r.t, []string{"08[]"}, r.listGateOuts())
		require.Len(r.t, r.listEvents(), 3)
		require.Equal(r.t, []string{"77"}, r.listEvents()[0].Seals)
	})
	m.runTripAtPort(t, "an operator confirms the record", func(r *trip) {
		r.importWithForgedPosition(inspection)
		r.requireImport(r.port, changedInspection, "WAITING legacy_conflict")
		r.requireDecision(r.port, changedInspection, &options{Apply: true}, "COMMITTED")
		require.Equal(r.t, []string{"08[77]"}, r.listGateOuts())
	})
	for name, amendment := range map[string]string{
		"change":       formatInterchange(2, "36+G2+4", "030900", "SEL+77"),
		"cancellation": removeMoveTime(formatInterchange(2, "36+G2+1", "030900")),
	} {
		m.runTripAtPort(t, "the "+name+" of another gate-out", func(r *trip) {
			r.importWithForgedPosition(formatInterchange(1, "36+G2+9", "030900"))
			r.requireImport(r.port, amendment, "WAITING legacy_conflict")
			require.ElementsMatch(r.t, []string{"08[]", "09[]"}, r.listGateOuts())
		})
	}
}

// The record has the bytes of an import of G2 with the time of the first gate-out, whose cancellation must commit.
func TestForgedRecordWithTheTimeOfItsEntryRedirectsNoAmendment(t *testing.T) {
	startMembers(t).runTripAtPort(t, "a cancellation without a time", func(r *trip) {
		r.importWithForgedPosition(formatInterchange(1, "36+G2+9", "030900"), "07-03T09", "07-02T08")
		r.importAll(removeMoveTime(formatInterchange(2, "36+G2+1", "030900")))
		gateOuts := r.listGateOuts()
		knownbug.ExpectFailure(r.t, func(t require.TestingT) { require.Contains(t, gateOuts, "08[]") })
	})
}

func TestConvertedRowGetsItsTimeOfDayFromALaterColumn(t *testing.T) {
	startMembers(t).runTripAtPort(t, "a gate-out", func(r *trip) {
		const text = "container,event_type,event_time,Clock\n#,GTOT,2026-07-02,10:00\n"
		r.importAll(text)
		key, fingerprint := r.downgradeRecords(text)
		clustertest.Commit(r.t, r.port, client.Put("import-alias/"+fingerprint, []byte(key)))
		r.requireImportWith(r.port, text, &options{Column: []string{"time_of_day=Clock"}}, "COMMITTED")
		require.Equal(r.t, []string{"10[]"}, r.listGateOuts())
	})
}
