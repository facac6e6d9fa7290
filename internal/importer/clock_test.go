package importer_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// addIssueTime replaces the count of a result of formatInterchange with a DTM+137 on 1 August 2026.
func addIssueTime(text, issueTime string) string {
	return strings.NewReplacer("'EQD", "'DTM+137:20260801"+issueTime+"'EQD", "CNT+16:1'", "").Replace(text)
}

func (r *trip) requireImportInZone(sender *client.Client, text, timezone, expected string) {
	r.t.Helper()
	outcomes := importText(r.t, sender, strings.ReplaceAll(text, "#", r.number), &options{Timezone: timezone})
	require.Equal(r.t, []string{expected}, outcomes)
	r.waitForMembers(sender)
}

// TestAmbiguousClockTimesAreNotGuessed has second files whose clock times do not identify their instants.
func TestAmbiguousClockTimesAreNotGuessed(t *testing.T) {
	m := startMembers(t)
	m.runTrip(t, "a cancellation at 03:00 without an offset follows an original at 10:00+08:00", func(r *trip) {
		r.requireImport(r.carrier, addIssueTime(gateOut, "1000?+08:303"), "COMMITTED")
		r.requireImport(r.carrier, addIssueTime(gateOutCancellation, "0300:203"), "COMMITTED")
	})
	for _, issueTimes := range [][2]string{{"1000?+08:303", "0300:203"}, {"0300:203", "1000?+08:303"}} {
		m.runTripAtPort(t, "the source's zone orders two changes: "+issueTimes[1], func(r *trip) {
			r.importAll(addIssueTime(gateOut, "0100?+08:303"))
			for _, issueTime := range issueTimes {
				r.importAll(addIssueTime(formatGateOut(2, "4", "SEL+"+issueTime[:4]), issueTime))
			}
			require.Equal(r.t, []string{"08[0300]"}, r.listGateOuts())
		})
	}
	m.runTrip(t, "two moves have one clock time and different offsets", func(r *trip) {
		first, second := formatMovements("INSP,2026-10-25T02:10+02:00,1"), formatMovements("INSP,2026-10-25T02:10+01:00,2")
		r.requireImport(r.carrier, first, "COMMITTED")
		r.requireImport(r.carrier, second, "WAITING repeated_event")
		r.requireImportWith(r.carrier, second, &options{Batch: "new"}, "COMMITTED")
		r.requireImport(r.carrier, first, "SKIPPED")
		r.requireImport(r.carrier, second, "SKIPPED")
		require.Len(r.t, r.listEvents(), 2)
	})
	m.runTripAtPort(t, "two documents have one clock time and different offsets", func(r *trip) {
		for _, expected := range []string{"COMMITTED", "SKIPPED"} {
			for _, offset := range []string{"02", "01"} {
				text := formatInterchange(1, "36+G"+offset+"+9", "020210")
				r.requireImport(r.port, strings.Replace(text, "0210:203", "0210?+"+offset+":303", 1), expected)
			}
		}
		require.Len(r.t, r.listGateOuts(), 2)
	})
	for _, text := range []string{formatMovements("GTOT,2026-07-02 08:00,1"), removeEnvelope(gateOut)} {
		m.runTrip(t, "the same file without a source corrects its move under each time zone", func(r *trip) {
			for _, timezone := range []string{"UTC", "+02:00", "-05:00"} {
				r.requireImportInZone(r.carrier, text, timezone, "COMMITTED")
				r.requireImportInZone(r.carrier, text, timezone, "SKIPPED")
			}
			require.Len(r.t, r.listEvents(), 1)
		})
	}
}

// removeEnvelope returns the message of interchange, which then has no sender.
func removeEnvelope(interchange string) string {
	return interchange[strings.Index(interchange, "UNH"):strings.Index(interchange, "UNZ")]
}

func TestCarriersCopyInAnotherTimezoneTakesNoCustody(t *testing.T) {
	m := startMembers(t)
	clustertest.Commit(t, m.port, client.Agree(&client.Custody{Company: "carrier1", ReceiverReports: true}))
	for expected, text := range map[string]string{
		"WAITING conflict":        formatMovements("GTIN,2026-07-02 08:00,"),
		"WAITING kind_undeclared": removeEnvelope(formatInterchange(1, "34+N1", "020800", "NAD+CF+CARRIER1")),
	} {
		m.runTrip(t, text[:3], func(r *trip) {
			r.commit(r.carrier, client.Handoff,
				&client.Custody{To: "port1", EventType: "DISC", EventTime: "2026-07-01T14:00Z"})
			r.requireImportInZone(r.port, text, "+02:00", "COMMITTED")
			r.requireUnsentImport(text, &options{}, expected)
			r.requireUnsentImport(text, &options{Kind: "copy"}, "WAITING missing_move")
			r.requireImportInZone(r.carrier, text, "+02:00", "SKIPPED")
		})
	}
}
