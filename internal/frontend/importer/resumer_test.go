package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestWaitingReportRunsWhenItsMoveComesDuringAnOutage(t *testing.T) {
	m := connectMembers(t, clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 3}))
	for _, target := range []string{"port1", "port1/leader"} {
		m.runTrip(t, target, func(r *trip) {
			r.requireImport(r.port, gateOut, "WAITING not_holder")
			nodes, err := m.SelectNodes(r.t.Context(), target)
			require.NoError(r.t, err)
			require.NoError(r.t, m.Kill(r.t.Context(), nodes...))
			clustertest.Commit(r.t, r.carrier,
				client.Handoff(&client.Custody{Container: r.number, To: "port1", EventTime: "2026-07-01T14:00Z"}))
			if len(nodes) > 1 {
				require.NoError(r.t, m.StartAndWait(r.t.Context(), nodes...))
			}
			r.waitForWaitingReports()
			require.Equal(r.t, "Janssen", r.getContainer().OutsideParty)
			require.Len(r.t, r.listEvents(), 2)
		})
	}
}
