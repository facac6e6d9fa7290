package founding

import (
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/config"
)

func TestPeersOfASoleVoterFollowTheVotersAndNotTheReadReplicas(t *testing.T) {
	company := createTestCompany(t, "carrier1")
	requirePeers := func(expected ...string) {
		t.Helper()
		nodeConfig, err := config.Load(company.GetConfigFile("node1"))
		require.NoError(t, err)
		require.Equal(t, expected, slices.Sorted(maps.Keys(nodeConfig.GetPeerAddresses())))
		company, err = OpenCompany(company.Directory)
		require.NoError(t, err)
	}
	require.NoError(t, company.AddReadReplica(Node{"replica1", "127.0.0.3", DefaultPort}))
	require.NoError(t, company.RemoveNode("node2"))
	requirePeers("node1")
	require.ErrorContains(t, company.RemoveNode("node1"), "last node")
	require.NoError(t, company.AddNode(Node{"node3", "127.0.0.4", DefaultPort}))
	requirePeers("node1", "node3")
	require.NoError(t, company.RemoveNode("node3"))
	require.NoError(t, company.PromoteNode("replica1"))
	requirePeers("node1", "replica1")
	require.NoError(t, company.PromoteNode("replica1"))
	requirePeers("node1", "replica1")
	require.ErrorContains(t, company.PromoteNode("node3"), "has no node named")
}

func TestReadReplicaOfAnEarlierReleaseCanBePromoted(t *testing.T) {
	company := createTestCompany(t, "carrier1")
	require.NoError(t, company.RemoveNode("node2"))
	require.NoError(t, company.AddReadReplica(Node{"replica1", "127.0.0.3", DefaultPort}))
	require.NoError(t, company.AddReadReplica(Node{"replica2", "127.0.0.4", DefaultPort}))
	company.ReadReplicas = nil
	require.NoError(t, company.writeSettings())

	company, err := OpenCompany(company.Directory)
	require.NoError(t, err)
	require.NoError(t, company.PromoteNode("replica2"))
	nodeConfig, err := config.Load(company.GetConfigFile("node1"))
	require.NoError(t, err)
	require.Equal(t, []string{"node1", "replica2"}, slices.Sorted(maps.Keys(nodeConfig.GetPeerAddresses())))
	company, err = OpenCompany(company.Directory)
	require.NoError(t, err)
	require.Equal(t, []string{"replica1"}, company.ReadReplicas)
}

func TestFoundingNodeCanPreferALeaderThatWasAddedLater(t *testing.T) {
	company := createTestCompany(t, "carrier1")
	require.NoError(t, company.AddNode(Node{"node3", "127.0.0.3", DefaultPort}))
	path := company.GetConfigFile("node1")
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append([]byte("preferred_leaders = ['node3']\n"), text...), 0o600))
	_, err = config.Load(path)
	require.NoError(t, err)
}
