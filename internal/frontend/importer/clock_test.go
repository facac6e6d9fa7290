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
	clustertest.RunFromRuleVersion2(t, testAmbiguousClockTimesAreNotGuessed)
}

func testAmbiguousClockTimesAreNotGuessed(t *testing.T, ruleVersion int) {
	m := startMembers(t, ruleVersion)
	m.runTrip(t, "a cancellation at 03:00 without an offset follows an original at 10:00+08:00", func(r *trip) {
		r.requireImport(r.carrier, addIssueTime(gateOut, "1000?+08:303"), "COMMITTED")
		r.requireImport(r.carrier, addIssueTime(gateOutCancellation, "0300:203"), "COMMITTED")
	})
	for _, issueTimes := range [][2]string{{"1000?+08:303", "0300:203"}, {"0300:203", "1000?+08:303"}} {
		m.runTrip(t, "the order of two changes depends on the zone: "+issueTimes[1], func(r *trip) {
			r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1", EventTime: "2026-07-01T14:00Z"})
			first := addIssueTime(formatInterchange(2, "36+G1+4", "020800", "SEL+1"), issueTimes[0])
			second := addIssueTime(formatInterchange(3, "36+G1+4", "020800", "SEL+2"), issueTimes[1])
			r.requireImport(r.port, addIssueTime(gateOut, "0100?+08:303"), "COMMITTED")
			r.requireImport(r.port, first, "COMMITTED")
			r.requireImport(r.port, second, "REJECTED ambiguous_row")
			r.requireImportWith(r.port, second, &options{RetryRejected: true}, "COMMITTED")
			r.requireImport(r.port, second, "SKIPPED")
			r.requireImport(r.port, first, "REJECTED superseded")
			require.Equal(r.t, []string{"2"}, r.listEvents()[0].Seals)
		})
	}
	formatGateOut := func(document, offset string) string {
		return strings.Replace(formatInterchange(1, "36+"+document+"+9", "020210"), "0210:203", "0210?"+offset+":303", 1)
	}
	for _, files := range [][2]string{
		{formatMovements("INSP,2026-10-25T02:10+02:00,1"), formatMovements("INSP,2026-10-25T02:10+01:00,2")},
		{formatGateOut("G1", "+02"), formatGateOut("G2", "+01")},
	} {
		m.runTrip(t, "two moves have one clock time and different offsets", func(r *trip) {
			r.requireImport(r.carrier, files[0], "COMMITTED")
			r.requireImport(r.carrier, files[1], "REJECTED ambiguous_row")
			r.requireImportWith(r.carrier, files[1], &options{Batch: "new"}, "COMMITTED")
			r.requireImport(r.carrier, files[0], "SKIPPED")
			r.requireImport(r.carrier, files[1], "SKIPPED")
			require.Len(r.t, r.listEvents(), 2)
		})
	}
	for _, text := range []string{formatMovements("GTOT,2026-07-02 08:00,1"), gateOut} {
		m.runTrip(t, "the same file corrects its move under each time zone", func(r *trip) {
			for _, timezone := range []string{"UTC", "+02:00", "-05:00"} {
				r.requireImportInZone(r.carrier, text, timezone, "COMMITTED")
				r.requireImportInZone(r.carrier, text, timezone, "SKIPPED")
			}
			require.Len(r.t, r.listEvents(), 1)
		})
	}
}

func TestCarriersCopyInAnotherTimezoneTakesNoCustody(t *testing.T) {
	clustertest.RunFromRuleVersion2(t, testCarriersCopyInAnotherTimezoneTakesNoCustody)
}

func testCarriersCopyInAnotherTimezoneTakesNoCustody(t *testing.T, ruleVersion int) {
	m := startMembers(t, ruleVersion)
	clustertest.Commit(t, m.port, client.Agree(&client.Custody{Company: "carrier1", ReceiverReports: true}))
	for _, text := range []string{
		formatMovements("GTIN,2026-07-02 08:00,"), formatInterchange(1, "34", "020800", "NAD+CF+CARRIER1"),
	} {
		m.runTrip(t, text[:3], func(r *trip) {
			r.commit(r.carrier, client.Handoff,
				&client.Custody{To: "port1", EventType: "DISC", EventTime: "2026-07-01T14:00Z"})
			r.requireImportInZone(r.port, text, "+02:00", "COMMITTED")
			r.requireImport(r.carrier, text, "REJECTED ambiguous_row")
			require.Equal(r.t, "port1", r.getContainer().Holder)
			r.requireImportInZone(r.carrier, text, "+02:00", "SKIPPED")
		})
	}
}
