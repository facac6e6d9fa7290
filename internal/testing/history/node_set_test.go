package history

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
)

// A recording can end right after a node has left the profile, and must not ask that node for its ledger.
func TestEndpointsFollowAProfileThatWasJustChanged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "profile.toml")
	saveProfile := func(nodeName string) {
		profile := client.Profile{
			Company: "a", Token: "test", Nodes: []client.Node{{Name: nodeName, GRPCAddress: "127.0.0.1:0"}},
		}
		require.NoError(t, profile.Save(path))
	}
	saveProfile("removed")
	profile, err := client.LoadProfile(path)
	require.NoError(t, err)
	nodes := &nodeSet{profile: profile}
	saveProfile("added")
	_, err = nodes.refreshEndpoints()
	require.NoError(t, err)
	require.Equal(t, "a/added", nodes.listEndpoints()[0].name)
	require.NoError(t, nodes.close())
}
