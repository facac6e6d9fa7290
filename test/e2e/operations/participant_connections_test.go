package operations

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestEachLeaderOfAParticipantDialsThreeVotersAndCallsNoOtherUnreachable(t *testing.T) {
	t.Parallel()
	spec := fiveVoterSpec
	spec.NodeCount, spec.NodeCounts = 0, []int{1, 1, 1, 1, 3}
	o := &outage{clustertest.Start(t, spec), t, t.TempDir()}
	voters, participant := o.Companies[:4], o.Companies[4]
	waitForPosition(t, participant, enactChange(t, o.Cluster, voters, "demote", participant.Name))
	waitForThreeConnections := func() (leader *cluster.Node) {
		o.registerContainer(participant)
		require.Eventually(t, func() bool {
			var err error
			if leader, err = participant.WaitForRole(newTestContext(t), cluster.RoleLeader); err != nil {
				return false
			}
			status := clustertest.RequestHTTP(t, leader, participant.Profile.Token, "/v1/status", "").Body
			metrics := clustertest.RequestHTTP(t, leader, participant.Profile.Token, "/metrics", "").Body
			return !strings.Contains(status, "unreachable") &&
				strings.Count(status, `"connected"`) == agent.RelayConnectionCount &&
				strings.Count(metrics, "nerova_peer_reachable{") == agent.RelayConnectionCount
		}, clustertest.Timeout+agent.RelayLingerTime, 200*time.Millisecond)
		return leader
	}
	require.NoError(t, o.Kill(t.Context(), waitForThreeConnections()))
	leader := waitForThreeConnections()

	require.NoError(t, o.Kill(t.Context(), voters[0].Nodes[0], voters[1].Nodes[0]))
	waitUntil(t, "the status names the voters that are down", func() bool {
		status := clustertest.RequestHTTP(t, leader, participant.Profile.Token, "/v1/status", "").Body
		return strings.Contains(status, "2 of the 4 voters are unreachable")
	})
}
