package importer_test

import (
	"testing"
)

func TestDiscardedRowExplainsNoLostMoveWithAnotherTime(t *testing.T) {
	m := startMembers(t)
	r := &trip{members: m, t: t}
	m.runTripAtPort(t, "before the backup", func(started *trip) { r.number = started.number })
	discarded, lost := formatMovements("GTOT,2026-07-02 08:00,1"), formatMovements("GTOT,2026-07-04 08:00,2")
	r.requireImport(r.port, discarded, "COMMITTED")
	r.requireDecision(r.port, discarded, &options{Discard: true}, "COMMITTED")
	m.restorePort(t, func() { r.requireImport(r.port, lost, "COMMITTED") })
	r.requireImport(r.port, formatMovements("INSP,2026-07-03 08:00,"), "WAITING unordered")
	r.requireImport(r.port, lost, "SKIPPED, COMMITTED")
}

func TestRepeatedMessagesAreOrderedByTheInstantsOfTheirIssueTimes(t *testing.T) {
	m := startMembers(t)
	r := &trip{members: m, t: t}
	m.runTripAtPort(t, "before the backup", func(started *trip) { r.number = started.number })
	formatIssuedMessage := func(function, issueTime, seal string) string {
		return formatGateOut(0, function+"'DTM+137:20260801"+issueTime+":303", "SEL+"+seal)
	}
	files := []string{formatIssuedMessage("9", "1000?+02", "1"), formatIssuedMessage("4", "0900?+00", "2")}
	m.restorePort(t, func() { r.importAll(files...) })
	r.requireNoNewEntry(files...)
	r.requireImport(r.port, formatIssuedMessage("4", "1100?+00", "3"), "COMMITTED")
}
