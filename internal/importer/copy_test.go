package importer_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// formatCarrierReport is formatInterchange for a container that carrier1 operates.
func formatCarrierReport(issueMinute int, beginning, moveTime string, segments ...string) string {
	return formatInterchange(issueMinute, beginning, moveTime, append(segments, "NAD+CF+CARRIER1")...)
}

// requireUnsentImport imports text at the carrier, and checks that it writes no shared entry.
func (r *trip) requireUnsentImport(text string, request *options, expected string) {
	r.t.Helper()
	position := r.getContainer().Position
	r.requireImportWith(r.carrier, text, request, expected)
	require.Equal(r.t, position, r.getContainer().Position)
}

// requireCopy is requireUnsentImport for a copy, under a source that no other trip has.
func (r *trip) requireCopy(text, expected string) {
	r.t.Helper()
	r.requireUnsentImport(text, &options{Source: r.number, Kind: "copy"}, expected)
}

// requireHeldCopy is requireCopy after the same import without the declaration, whose rows must all be held.
func (r *trip) requireHeldCopy(text, expected string) {
	r.t.Helper()
	held := slices.Repeat([]string{"WAITING kind_undeclared"}, strings.Count(text, "UNH+"))
	r.requireUnsentImport(text, &options{Source: r.number}, strings.Join(held, ", "))
	r.requireCopy(text, expected)
}

// importAcceptedArrival imports text at the port, and accepts its request at the carrier.
func (r *trip) importAcceptedArrival(text string) {
	r.importAll(text)
	r.commit(r.carrier, client.Accept, &client.Custody{Company: "port1"})
}

// startMembersWithOffers starts a consortium in which the port's handoffs to the carrier are offers.
func startMembersWithOffers(t *testing.T) *members {
	m := startMembers(t)
	waitForEntry(t, m.port, clustertest.Commit(t, m.carrier, client.Revoke(&client.Custody{Company: "port1"})).Position)
	return m
}

func TestRowIsHeldIfAFormerHoldersMovementHasHadItsTime(t *testing.T) {
	startMembers(t).runTripAtPort(t, "a gate-out", func(r *trip) {
		r.commitMisdatedGateOut()
		r.commit(r.port, client.Handoff, &client.Custody{To: "carrier1", EventType: "LOAD", EventTime: "2026-07-05T08:00Z"})
		row := formatMovements("GTOT,2026-07-20 08:00,")
		r.requireImport(r.carrier, row, "WAITING conflict")
		r.requireDecision(r.carrier, row, &options{NewMove: true}, "COMMITTED")
	})
}

func TestOutdatedCopySendsNoReplacedValue(t *testing.T) {
	m, original := startMembersWithOffers(t), formatCarrierReport(1, "46+L1+9", "031000")
	change := formatCarrierReport(2, "46+L1+4", "031003")
	m.runTripAtPort(t, "the offer has the corrected time", func(r *trip) {
		r.importAll(original + change)
		r.requireHeldCopy(original, "WAITING missing_move")
		r.requireCopy(change, "WAITING")
		r.commit(r.carrier, client.Accept, &client.Custody{})
		r.requireCopy(change, "SKIPPED")
		require.Equal(r.t, "2026-07-03T10:03:00Z", r.listEvents()[0].EventTime)
	})
	for name, amendment := range map[string]string{
		"change": change, "reversal": formatCarrierReport(2, "46+L1+1", "031000"),
	} {
		m.runTripAtPort(t, "the carrier has declined the "+name, func(r *trip) {
			r.importAll(original)
			r.commit(r.carrier, client.Accept, &client.Custody{})
			r.requireHeldCopy(original, "SKIPPED")
			r.requireImport(r.port, amendment, "WAITING")
			r.answerCorrection(r.carrier, client.DeclineCorrection)
			r.requireCopy(amendment, "WAITING differs")
		})
	}
	m.runTrip(t, "the terminal has replaced the seal", func(r *trip) {
		gateIn := formatCarrierReport(1, "34+G1+9", "020800", "SEL+1")
		change := formatCarrierReport(2, "34+G1+4", "020800", "SEL+2")
		r.importAcceptedArrival(gateIn + change)
		r.requireHeldCopy(gateIn, "WAITING differs")
		r.requireCopy(change, "SKIPPED")
	})
	waitForEntry(t, m.port, clustertest.Commit(t, m.carrier, client.Agree(&client.Custody{Company: "port1"})).Position)
	m.runTripAtPort(t, "a handoff at the gate has another seal, and the message names no operator", func(r *trip) {
		r.commit(r.port, client.Handoff,
			&client.Custody{To: "carrier1", EventType: "GTOT", EventTime: "2026-07-02T08:00Z", Seals: []string{"2"}})
		r.requireHeldCopy(formatGateOut(1, "9", "SEL+1"), "WAITING differs")
	})
}

func TestCopyThatMatchesNoEntryIsNoSecondEvent(t *testing.T) {
	m, gateIn := startMembers(t), formatCarrierReport(1, "34+G1+9", "040800")
	m.runTrip(t, "it precedes the terminal's import", func(r *trip) {
		r.requireHeldCopy(gateIn, "WAITING missing_move")
		r.importAcceptedArrival(gateIn)
		r.requireUnsentImport("", &options{Waiting: true}, "SKIPPED")
		r.requireUnsentImport("", &options{Waiting: true}, "")
		require.Len(r.t, r.listEvents(), 1)
	})
	clustertest.Commit(t, m.port, client.Agree(&client.Custody{Company: "carrier1", ReceiverReports: true}))
	m.runTrip(t, "the terminal's row waits", func(r *trip) {
		gateOut := formatCarrierReport(2, "36+G2+9", "030800")
		r.importAcceptedArrival(gateIn)
		r.requireImport(r.port, gateOut, "WAITING stale_event, SKIPPED")
		r.requireHeldCopy(gateIn+gateOut, "SKIPPED, WAITING missing_move")
	})
	m.runTrip(t, "it has no time", func(r *trip) {
		r.importAcceptedArrival(formatMovements("GTIN,,"))
		r.requireUnsentImport(formatMovements("GTIN,,"), &options{Source: r.number}, "WAITING conflict")
		r.requireCopy(formatMovements("GTIN,,"), "SKIPPED")
	})
	m.runTrip(t, "it has a time that the terminal has never sent", func(r *trip) {
		r.importAcceptedArrival(gateIn + formatCarrierReport(2, "34+G1+4", "020800"))
		r.importAll(formatCarrierReport(3, "36+G2+9", "030800"))
		r.requireHeldCopy(gateIn, "WAITING missing_move")
	})
}
