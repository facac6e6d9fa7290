package importer_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/frontend/importer"
	"github.com/nerova-freight/ledger/test/clustertest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// startImport imports text at the port in the background, and returns once it has written a record of the container.
func (r *trip) startImport(attempts *errgroup.Group, text string, request *options) {
	r.t.Helper()
	require.True(r.t, r.tryStartImport(attempts, text, request), "the import has ended without writing a record")
}

// tryStartImport is startImport for a file that may write nothing. It reports whether a record was written.
func (r *trip) tryStartImport(attempts *errgroup.Group, text string, request *options) bool {
	r.t.Helper()
	getVersions := func() (sum uint64) {
		for _, prefix := range []string{importer.KeyPrefix, importer.WaitingPrefix} {
			page, err := r.port.ListRecords(r.t.Context(), &nerovav1.ListRecordsRequest{Prefix: prefix + r.number})
			require.NoError(r.t, err)
			for _, record := range page.Records {
				sum += record.Version
			}
		}
		return sum
	}
	before, sender := getVersions(), clustertest.NewClient(r.t, r.Companies[2])
	request.File, request.Timezone = []byte(strings.ReplaceAll(text, "#", r.number)), "UTC"
	var hasEnded atomic.Bool
	attempts.Go(func() error {
		defer hasEnded.Store(true)
		_, err := sender.Import(r.t.Context(), request)
		return err
	})
	require.Eventually(r.t, func() bool { return hasEnded.Load() || getVersions() != before },
		clustertest.Timeout, 10*time.Millisecond)
	return getVersions() != before
}

// predictImport returns the outcome of a dry run of text at the port.
func (r *trip) predictImport(text string, request *options) string {
	request.DryRun, request.Timezone = true, "UTC"
	return strings.Join(importText(r.t, r.port, strings.ReplaceAll(text, "#", r.number), request), ", ")
}

// TestRowFollowsAPendingStep plans each last file while an outage keeps the step of the file before it in flight.
func TestRowFollowsAPendingStep(t *testing.T) {
	clustertest.RunFromRuleVersion2(t, testRowFollowsAPendingStep)
}

func testRowFollowsAPendingStep(t *testing.T, ruleVersion int) {
	m := startMembers(t, ruleVersion)
	clustertest.Commit(t, m.carrier, client.Agree(&client.Custody{Company: "port1", ReceiverReports: true}))
	formatReport := func(issueMinute int, function, seal string) string {
		return formatInterchange(issueMinute, "36+G1+"+function, "020800", "SEL+"+seal)
	}
	formatRow := func(seal string) string { return formatMovements("GTOT,2026-07-02 08:00," + seal) }
	original := formatReport(2, "9", "1")
	for _, test := range []struct {
		name, committed, pending, last string
		// isRecorded means that last writes its record during the outage.
		isRecorded                 bool
		expectedPlan, expectedSeal string
	}{
		{"a cancellation", "", original, gateOutCancellation, true, "WAITING missing_move", ""},
		{
			"changes of the seal and the time", "", original,
			formatReport(3, "4", "2") + formatInterchange(4, "36+G1+4", "020900"), true, "SKIPPED, VALID", "2",
		},
		{"a change back", original, formatReport(3, "4", "2"), formatReport(4, "4", "1"), true, "WAITING", "1"},
		{"an original after a cancellation", original, gateOutCancellation, formatReport(9, "9", "1"), true, "WAITING", "1"},
		{"an old CSV row", formatRow("1"), formatRow("2"), formatRow("1"), false, "WAITING", "2"},
	} {
		m.runTrip(t, test.name, func(r *trip) {
			r.importAll(discharge)
			if test.committed != "" {
				r.importAll(test.committed)
			}
			paused := slices.Concat(m.Companies[1].Nodes, m.Companies[3].Nodes)
			require.NoError(r.t, m.Pause(paused...))
			var attempts errgroup.Group
			r.startImport(&attempts, test.pending, &options{})
			plan := r.predictImport(test.last, &options{})
			if test.isRecorded {
				r.startImport(&attempts, test.last, &options{})
			} else {
				attempts.Go(func() error {
					_, err := r.port.Import(r.t.Context(),
						&options{File: []byte(strings.ReplaceAll(test.last, "#", r.number)), Timezone: "UTC"})
					return err
				})
			}
			require.NoError(r.t, m.Resume(paused...))
			require.NoError(r.t, attempts.Wait())
			require.Equal(r.t, test.expectedPlan, plan)
			importText(r.t, r.port, "", &options{Waiting: true})
			r.requireWaitingCount(0)
			if !test.isRecorded {
				r.requireImport(r.port, test.last, "REJECTED superseded")
			}
			var seals []string
			for _, event := range r.listEvents() {
				if event.EventType == "GTOT" {
					seals = append(seals, event.Seals...)
				}
			}
			require.Equal(r.t, test.expectedSeal, strings.Join(seals, ","))
		})
	}
}

func TestSupersededChangeOfARestoredMoveCanBeRetried(t *testing.T) {
	clustertest.RunFromRuleVersion2(t, testSupersededChangeOfARestoredMoveCanBeRetried)
}

func testSupersededChangeOfARestoredMoveCanBeRetried(t *testing.T, ruleVersion int) {
	startMembers(t, ruleVersion).runTrip(t, "a retracted gate-out", func(r *trip) {
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1", EventTime: "2026-07-01T14:00Z"})
		original := formatInterchange(1, "36+G1+9", "020800", "SEL+1")
		change := formatInterchange(2, "36+G1+4", "020800", "SEL+2")
		r.requireImport(r.port, original, "COMMITTED")
		position := r.getContainer().Position
		r.importAll(change, formatInterchange(3, "36+G1+4", "020800", "SEL+3"))
		r.commit(r.port, client.Retract, &client.Custody{Reference: position})
		r.requireImportWith(r.port, original, &options{RetryRejected: true}, "COMMITTED")
		for _, test := range [][2]string{{change, "2"}, {original, "1"}} {
			r.requireImport(r.port, test[0], "REJECTED superseded")
			r.requireImportWith(r.port, test[0], &options{RetryRejected: true}, "COMMITTED")
			require.Equal(r.t, []string{test[1]}, r.listEvents()[0].Seals)
		}
	})
}

// TestSupersededReportLeavesTheWaitingList restores a waiting record, as if a concurrent import had written it late.
func TestSupersededReportLeavesTheWaitingList(t *testing.T) {
	clustertest.RunFromRuleVersion2(t, testSupersededReportLeavesTheWaitingList)
}

func testSupersededReportLeavesTheWaitingList(t *testing.T, ruleVersion int) {
	startMembers(t, ruleVersion).runTrip(t, "a change", func(r *trip) {
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1", EventTime: "2026-07-01T14:00Z"})
		r.requireImport(r.port, formatInterchange(3, "36+G1+4", "020800", "SEL+2"), "WAITING missing_move")
		page, err := r.port.ListRecords(r.t.Context(), &nerovav1.ListRecordsRequest{Prefix: importer.WaitingPrefix})
		require.NoError(r.t, err)
		r.importAll(gateOut, formatInterchange(4, "36+G1+4", "020800", "SEL+3"))
		clustertest.Commit(r.t, r.port, client.Put(page.Records[0].Key, page.Records[0].Value))
		r.requireImportWith(r.port, "", &options{Waiting: true}, "SKIPPED")
		r.requireWaitingCount(0)
		require.Equal(r.t, []string{"3"}, r.listEvents()[0].Seals)
	})
}

// TestEarlyChangeLeavesAnotherMoveAlone has the change of a second gate-out, which arrives before its original.
func TestEarlyChangeLeavesAnotherMoveAlone(t *testing.T) {
	clustertest.RunFromRuleVersion2(t, testEarlyChangeLeavesAnotherMoveAlone)
}

func testEarlyChangeLeavesAnotherMoveAlone(t *testing.T, ruleVersion int) {
	startMembers(t, ruleVersion).runTrip(t, "two gate-outs on one day", func(r *trip) {
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1", EventTime: "2026-07-01T14:00Z"})
		r.importAll(gateOut, formatInterchange(4, "36+G2+4", "021500", "SEL+2"))
		r.requireImport(r.port, formatInterchange(3, "36+G2+9", "021500"), "REJECTED ambiguous_row")
		eventTime := r.listEvents()[0].EventTime
		knownbug.ExpectFailure(r.t, func(t require.TestingT) { require.Equal(t, "2026-07-02T08:00:00Z", eventTime) })
	})
}
