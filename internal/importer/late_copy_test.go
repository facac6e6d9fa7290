package importer_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/test/clustertest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// formatCarrierReport is formatInterchange for a container that carrier1 operates.
func formatCarrierReport(issueMinute int, beginning, moveTime string, segments ...string) string {
	return formatInterchange(issueMinute, beginning, moveTime, append(segments, "NAD+CF+CARRIER1")...)
}

// requireUnsentCopy imports text at the carrier, and checks that it writes no shared entry.
func (r *trip) requireUnsentCopy(text, expected string) {
	r.t.Helper()
	position := r.getContainer().Position
	r.requireImport(r.carrier, text, expected)
	require.Equal(r.t, position, r.getContainer().Position)
}

// importAcceptedArrival imports text at the port, and accepts its request at the carrier.
func (r *trip) importAcceptedArrival(text string) {
	r.importAll(text)
	r.commit(r.carrier, client.Accept, &client.Custody{Company: "port1"})
}

// startMembersWithOffers starts a consortium in which the port's handoffs to the carrier are offers.
func startMembersWithOffers(t *testing.T) *members {
	m := startMembers(t, consortium.LatestRuleVersion)
	waitForEntry(t, m.port, clustertest.Commit(t, m.carrier, client.Revoke(&client.Custody{Company: "port1"})).Position)
	return m
}

// importCopy imports text at the carrier, whatever its result.
func (r *trip) importCopy(text string) {
	importText(r.t, r.carrier, strings.ReplaceAll(text, "#", r.number), &options{Timezone: "UTC"})
	r.waitForMembers(r.carrier)
}

func TestCarriersReportAcceptsAnOffer(t *testing.T) {
	m := startMembersWithOffers(t)
	original, change := formatLoad(1, "L1+9", "1", "CARRIER1"), formatLoad(2, "L1+4", "2", "CARRIER1")
	m.runTripAtPort(t, "it is newer than the offer, and is changed again", func(r *trip) {
		reversion := formatLoad(3, "L1+4", "1", "CARRIER1")
		r.importAll(original, change, reversion)
		r.requireImport(r.carrier, original+change, "SKIPPED superseded, COMMITTED")
		r.requireImport(r.carrier, reversion, "WAITING")
		r.answerCorrection(r.port, client.ConfirmCorrection)
		require.Equal(r.t, []string{"1"}, r.listEvents()[0].Seals)
	})
	m.runTripAtPort(t, "the offer has only a date", func(r *trip) {
		r.importAll("container,to,event_type,event_time\n#,carrier1,LOAD,2026-07-03")
		r.requireImport(r.carrier, original, "COMMITTED")
	})
	m.runTrip(t, "it is a depot's gate-in, from the sender of the terminal's reports", func(r *trip) {
		arrival := formatCarrierReport(0, "34+G1+9", "020800")
		r.importAcceptedArrival(arrival)
		r.requireUnsentCopy(arrival, "SKIPPED")
		r.commit(r.port, client.Handoff, &client.Custody{To: "carrier1", EventType: "GTOT", EventTime: "2026-07-04T08:00Z"})
		r.requireImport(r.carrier, formatCarrierReport(1, "34+G2+9", "041000"), "COMMITTED")
	})
}

// The carrier has the same ledger and file if its copy is the newer one, and must then send its values.
func TestOutdatedCopySendsNoReplacedValue(t *testing.T) {
	m, original := startMembersWithOffers(t), formatCarrierReport(1, "46+L1+9", "031000")
	change := formatCarrierReport(2, "46+L1+4", "031003")
	m.runTripAtPort(t, "it accepts an offer with the corrected time", func(r *trip) {
		r.importAll(original + change)
		r.importCopy(original)
		events := r.listEvents()
		knownbug.ExpectFailure(r.t, func(t require.TestingT) {
			require.NotEqual(t, "2026-07-03T10:00:00Z", events[0].EventTime)
		})
	})
	requireNoEntry := func(r *trip, text string) {
		position := r.getContainer().Position
		r.importCopy(text)
		actual := r.getContainer().Position
		knownbug.ExpectFailure(r.t, func(t require.TestingT) { require.Equal(t, position, actual) })
	}
	for name, amendment := range map[string]string{
		"change": change, "reversal": formatCarrierReport(2, "46+L1+1", "031000"),
	} {
		m.runTripAtPort(t, "it proposes a "+name+" that the carrier has declined", func(r *trip) {
			r.importAll(original)
			r.requireImport(r.carrier, original, "COMMITTED")
			r.requireImport(r.port, amendment, "WAITING")
			r.answerCorrection(r.carrier, client.DeclineCorrection)
			requireNoEntry(r, amendment)
		})
	}
	m.runTrip(t, "it proposes a seal that the terminal has replaced", func(r *trip) {
		gateIn := formatCarrierReport(1, "34+G1+9", "020800", "SEL+1")
		r.importAcceptedArrival(gateIn + formatCarrierReport(2, "34+G1+4", "020800", "SEL+2"))
		requireNoEntry(r, gateIn)
	})
	waitForEntry(t, m.port, clustertest.Commit(t, m.carrier, client.Agree(&client.Custody{Company: "port1"})).Position)
	m.runTripAtPort(t, "it records the seal of a handoff at the gate as a movement", func(r *trip) {
		r.commit(r.port, client.Handoff,
			&client.Custody{To: "carrier1", EventType: "GTOT", EventTime: "2026-07-02T08:00Z", Seals: []string{"2"}})
		requireNoEntry(r, formatGateOut(1, "9", "SEL+1"))
	})
}

func TestRowIsHeldIfAFormerHoldersMovementHasHadItsTime(t *testing.T) {
	startMembers(t, consortium.LatestRuleVersion).runTripAtPort(t, "a gate-out", func(r *trip) {
		r.commitMisdatedGateOut()
		r.commit(r.port, client.Handoff, &client.Custody{To: "carrier1", EventType: "LOAD", EventTime: "2026-07-05T08:00Z"})
		row := formatMovements("GTOT,2026-07-20 08:00,")
		r.requireUnsentCopy(row, "WAITING conflict")
		r.requireDecision(r.carrier, row, &options{NewMove: true}, "COMMITTED")
	})
}

// The carrier has the same ledger and file if the row is about a depot that is no member, and must then record it.
func TestCopyThatMatchesNoEntryIsNoSecondEvent(t *testing.T) {
	m := startMembers(t, consortium.LatestRuleVersion)
	requireOneEvent := func(r *trip) {
		events := r.listEvents()
		knownbug.ExpectFailure(r.t, func(t require.TestingT) { require.Len(t, events, 1) })
	}
	m.runTrip(t, "it precedes the terminal's import", func(r *trip) {
		gateIn := formatCarrierReport(1, "34+G1+9", "020800")
		r.importCopy(gateIn)
		r.importAcceptedArrival(gateIn)
		requireOneEvent(r)
	})
	m.runTrip(t, "the terminal's row waits", func(r *trip) {
		gateOut := formatCarrierReport(2, "36+G2+9", "030800")
		r.importAcceptedArrival(formatCarrierReport(1, "34+G1+9", "040800"))
		r.importCopy(formatCarrierReport(1, "34+G1+9", "040800"))
		r.requireImport(r.port, gateOut, "WAITING stale_event, SKIPPED")
		r.importCopy(gateOut)
		requireOneEvent(r)
	})
	clustertest.Commit(t, m.port, client.Agree(&client.Custody{Company: "carrier1", ReceiverReports: true}))
	m.runTrip(t, "it has no time", func(r *trip) {
		r.importAcceptedArrival(formatMovements("GTIN,,"))
		r.importCopy(formatMovements("GTIN,,"))
		requireOneEvent(r)
	})
	m.runTrip(t, "it has a time that the terminal has never sent", func(r *trip) {
		original := formatCarrierReport(1, "34+G1+9", "040800")
		r.importAcceptedArrival(original + formatCarrierReport(2, "34+G1+4", "020800"))
		r.importAll(formatCarrierReport(3, "36+G2+9", "030800"))
		r.importCopy(original)
		holder := r.getContainer().Holder
		knownbug.ExpectFailure(r.t, func(t require.TestingT) { require.Equal(t, "port1", holder) })
	})
}
