package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/knownbug"
)

// TestCorrectionCommitsAfterARestoreThatLostItsArrival has a new row that nothing tells from an older one which was
// rejected before the arrival.
func TestCorrectionCommitsAfterARestoreThatLostItsArrival(t *testing.T) {
	m := startMembers(t)
	r, lostRow := &trip{members: m, t: t}, formatMovements("GTOT,2026-07-02 08:00,1")
	m.runTripAtPort(t, "before the backup", func(started *trip) { r.number = started.number })
	m.restorePort(t, func() {
		r.runWithoutCustody(func() {})
		r.requireImport(r.port, lostRow, "COMMITTED")
	})
	r.requireImport(r.port, lostRow, "SKIPPED")
	result := r.predictRow(r.port, formatMovements("GTOT,2026-07-02 08:00,2"))
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, "VALID", result.Status, result.Reason) })
}

// The ledger and the first two files are the same if the second is new, and must then commit.
func TestRepeatedChangeThatWasNeverSentWritesNoEntry(t *testing.T) {
	m := startMembers(t)
	r := &trip{members: m, t: t}
	m.runTripAtPort(t, "before the backup", func(started *trip) { r.number = started.number })
	files := r.formatFiles("O1@8:A:1 | C2@8:A:2 | C3@8:A:1")
	m.restorePort(t, func() {
		r.runWithoutCustody(func() { r.importAll(files...) })
		r.requireWaitingRun("COMMITTED")
	})
	position := r.getContainer().Position
	r.importAll(files...)
	require.Equal(t, []string{"08[1]"}, r.listGateOuts())
	actual := r.getContainer().Position
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, position, actual) })
}
