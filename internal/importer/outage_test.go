package importer_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/importer"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// formatGateOut returns a report about the gate-out G1 at 08:00.
func formatGateOut(issueMinute int, function string, segments ...string) string {
	return formatInterchange(issueMinute, "36+G1+"+function, "020800", segments...)
}

// runTripAtPort runs test with a container that the port holds.
func (m *members) runTripAtPort(t *testing.T, name string, test func(*trip)) {
	m.runTrip(t, name, func(r *trip) {
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1", EventTime: "2026-07-01T14:00Z"})
		test(r)
	})
}

// runDuringOutage calls run while the shared chain has no quorum.
func (r *trip) runDuringOutage(run func()) {
	paused := slices.Concat(r.Companies[1].Nodes, r.Companies[3].Nodes)
	require.NoError(r.t, r.Pause(paused...))
	defer func() { require.NoError(r.t, r.Resume(paused...)) }()
	run()
}

// readIndexHead returns the head of the container's index at the port, or nil.
func (r *trip) readIndexHead() *nerovav1.Record {
	record, _ := r.port.GetRecord(r.t.Context(), &nerovav1.GetRecordRequest{Key: importer.IndexPrefix + r.number + "/0"})
	return record
}

// startImport imports text at the port in the background, and returns once it has written the container's index.
func (r *trip) startImport(attempts *errgroup.Group, text string) {
	version, sender := r.readIndexHead().GetVersion(), clustertest.NewClient(r.t, r.Companies[2])
	attempts.Go(func() error {
		_, err := sender.Import(r.t.Context(),
			completeRequest(strings.ReplaceAll(text, "#", r.number), &options{Timezone: "UTC"}))
		return err
	})
	require.Eventually(r.t, func() bool { return r.readIndexHead().GetVersion() != version },
		clustertest.Timeout, 10*time.Millisecond)
}

// importDuringOutage starts an import of each of texts during an outage, and returns when all have ended after it.
func (r *trip) importDuringOutage(texts ...string) {
	var attempts errgroup.Group
	r.runDuringOutage(func() {
		for _, text := range texts {
			r.startImport(&attempts, text)
		}
	})
	require.NoError(r.t, attempts.Wait())
	r.waitForMembers(r.port)
}

// TestFilesThatFollowAnOperationInFlight imports files while an outage delays the first one's transaction.
func TestFilesThatFollowAnOperationInFlight(t *testing.T) {
	m := startMembers(t)
	for _, test := range []struct {
		committed, files string
		expected         []string
	}{
		{"", "O1@8:A | X2@8:A", nil},
		{"", "O1@8:A | C2@8:A C3@9:A", []string{"09[3]"}},
		{"", "O1@8:A | X2@8:A O3@8:A C4@8:A", []string{"08[4]"}},
		{"O1@8:A", "C2@8:A | C3@8:A:1", []string{"08[1]"}},
		{"O1@8:A", "X2@8:A | O3@8:A:1", []string{"08[1]"}},
		{"O1@8:A", "C2@9:A | X3@9:A | O4@9:A", []string{"09[4]"}},
	} {
		m.runTripAtPort(t, test.files, func(r *trip) {
			if test.committed != "" {
				r.importAll(r.formatFiles(test.committed)...)
			}
			r.importDuringOutage(r.formatFiles(test.files)...)
			require.Equal(r.t, test.expected, r.listGateOuts())
			r.requireWaitingCount(0)
		})
	}
	m.runTripAtPort(t, "a new operator follows a proposed correction", func(r *trip) {
		formatLoad := func(issueMinute int, function, seal, operator string) string {
			return formatInterchange(issueMinute, "46+L1+"+function, "031000", "SEL+"+seal, "NAD+CF+"+operator)
		}
		r.importAll(formatLoad(2, "9", "1", "CARRIER1"))
		r.importDuringOutage(formatLoad(3, "4", "2", "CARRIER1"), formatLoad(4, "4", "2", "CARRIER2"))
		r.answerCorrection(r.carrier, client.ConfirmCorrection)
		r.requireWaitingRun("COMMITTED")
		require.Equal(r.t, "carrier2", r.getContainer().Holder)
		require.Equal(r.t, []string{"2"}, r.listEvents()[0].Seals)
	})
	m.runTripAtPort(t, "a correction whose result was not stored does not undo a manual one", func(r *trip) {
		files := r.formatFiles("O1@8:A | C2@8:A")
		r.importAll(files[0])
		position := r.getContainer().Position
		var attempts errgroup.Group
		var head *nerovav1.Record
		r.runDuringOutage(func() {
			r.startImport(&attempts, files[1])
			head = r.readIndexHead()
		})
		require.NoError(r.t, attempts.Wait())
		require.Contains(r.t, string(head.Value), `"pending"`)
		clustertest.Commit(r.t, r.port, client.Put(head.Key, head.Value))
		r.commit(r.port, client.Correct, &client.Custody{Reference: position, Seals: []string{"9"}})
		r.requireImport(r.port, files[1], "SKIPPED superseded")
		require.Equal(r.t, []string{"08[9]"}, r.listGateOuts())
	})
}
