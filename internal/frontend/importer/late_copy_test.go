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

func TestCopyAmendsNoReportOfTheTerminal(t *testing.T) {
	m := startMembers(t, consortium.LatestRuleVersion)
	formatGateIn := func(issueMinute int, function, seal string) string {
		return formatCarrierReport(issueMinute, "34+G1+"+function, "020800", "SEL+"+seal)
	}
	original, change, cancellation := formatGateIn(1, "9", "1"), formatGateIn(2, "4", "2"), formatGateIn(2, "1", "1")
	importAnsweredAmendment := func(r *trip, text string, answer transactionBuilder) {
		r.requireImport(r.port, text, "WAITING")
		r.answerCorrection(r.carrier, answer)
	}
	m.runTrip(t, "the terminal has replaced the change", func(r *trip) {
		r.importAcceptedArrival(original)
		r.requireUnsentCopy(original, "SKIPPED")
		importAnsweredAmendment(r, change, client.ConfirmCorrection)
		importAnsweredAmendment(r, formatGateIn(3, "4", "1"), client.ConfirmCorrection)
		r.requireUnsentCopy(change, "WAITING differs")
		r.requireUnsentCopy(formatGateIn(3, "4", "1"), "SKIPPED")
	})
	m.runTrip(t, "the terminal has reissued the move", func(r *trip) {
		r.importAcceptedArrival(original)
		importAnsweredAmendment(r, cancellation, client.ConfirmCorrection)
		r.importAcceptedArrival(formatGateIn(3, "9", "3"))
		r.requireUnsentCopy(original, "WAITING differs")
		require.NotContains(r.t, r.predictRow(r.carrier, original).Reason, "--discard")
		r.requireUnsentCopy(cancellation, "WAITING differs")
		require.Contains(r.t, r.predictRow(r.carrier, cancellation).Reason, "--discard")
		r.requireUnsentCopy(formatGateIn(3, "9", "3"), "SKIPPED")
	})
	m.runTrip(t, "the copy is a CSV row", func(r *trip) {
		r.importAcceptedArrival(original)
		r.requireUnsentCopy(formatMovements("GTIN,2026-07-02 08:00,2"), "WAITING differs")
	})
	for name, amendment := range map[string]string{"change": change, "cancellation": cancellation} {
		m.runTrip(t, "the carrier has declined the "+name, func(r *trip) {
			r.importAcceptedArrival(original)
			r.requireUnsentCopy(original, "SKIPPED")
			importAnsweredAmendment(r, amendment, client.DeclineCorrection)
			r.requireUnsentCopy(amendment, "WAITING differs")
			r.requireDecision(r.carrier, amendment, &options{Apply: true}, "WAITING")
			r.answerCorrection(r.port, client.ConfirmCorrection)
			r.requireUnsentCopy(amendment, "SKIPPED")
		})
		m.runTrip(t, "the copy of the "+name+" precedes the terminal's import", func(r *trip) {
			r.importAcceptedArrival(original)
			r.requireUnsentCopy(original, "SKIPPED")
			r.requireUnsentCopy(amendment, "WAITING differs")
			importAnsweredAmendment(r, amendment, client.ConfirmCorrection)
			r.requireUnsentCopy(amendment, "SKIPPED")
		})
	}
	load, loadChange := formatLoad(1, "L1+9", "1", "CARRIER1"), formatLoad(2, "L1+4", "2", "CARRIER1")
	importCarriersLoad := func(r *trip) {
		r.requireImport(r.carrier, load, "WAITING")
		r.commit(r.port, client.Accept, &client.Custody{Company: "carrier1"})
	}
	m.runTripAtPort(t, "the terminal has only proposed a remark, so the carrier sends its reports", func(r *trip) {
		importCarriersLoad(r)
		r.commit(r.port, client.Correct,
			&client.Custody{Reference: r.getContainer().Position, Company: "carrier1", Remark: "dent"})
		r.answerCorrection(r.carrier, client.DeclineCorrection)
		r.requireImport(r.carrier, loadChange, "WAITING")
		r.answerCorrection(r.port, client.ConfirmCorrection)
		require.Equal(r.t, []string{"2"}, r.listEvents()[0].Seals)
		r.requireImport(r.carrier, formatCarrierReport(3, "44+D1+9", "090800"), "COMMITTED, SKIPPED")
	})
	m.runTripAtPort(t, "the terminal has handed the container off at its gate", func(r *trip) {
		r.commit(r.port, client.Handoff,
			&client.Custody{To: "carrier1", EventType: "GTOT", EventTime: "2026-07-02T08:00Z", Seals: []string{"2"}})
		r.requireUnsentCopy(formatGateOut(1, "9", "SEL+1"), "WAITING differs")
	})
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
func TestOutdatedCopyOfALoadSendsNoReplacedValue(t *testing.T) {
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
	m.runTripAtPort(t, "it proposes a change that the carrier has declined", func(r *trip) {
		r.importAll(original)
		r.requireImport(r.carrier, original, "COMMITTED")
		r.requireImport(r.port, change, "WAITING")
		r.answerCorrection(r.carrier, client.DeclineCorrection)
		position := r.getContainer().Position
		r.importCopy(change)
		actual := r.getContainer().Position
		knownbug.ExpectFailure(r.t, func(t require.TestingT) { require.Equal(t, position, actual) })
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
