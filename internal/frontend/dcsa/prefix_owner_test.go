package dcsa_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestPrefixOwnerPollsTheDetailsOfAThirdPartysEvents(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 1})
	holder, owner := clustertest.NewClient(t, testCluster.Companies[0]), testCluster.Companies[1]
	clustertest.Commit(t, holder, client.Register(&client.Custody{Container: containerNumber}))
	for _, voter := range testCluster.Companies {
		clustertest.RunCommand(t, testCluster,
			"governance", "set", owner.Name, "--prefixes", containerNumber[:4], "--wait", "1m", "--profile", voter.ProfileFile)
	}
	follower := &poller{node: owner.Nodes[0], link: "/v2/events"}
	requireLocation := func(position, expected string) {
		clustertest.WaitForDisclosures(t, clustertest.NewClient(t, owner), position)
		for _, reader := range []*poller{follower, {node: owner.Nodes[0], link: "/v2/events"}} {
			events := reader.pollEvents(t)
			require.Len(t, events, 1)
			require.Equal(t, expected, events[0].EventLocation.UNLocationCode)
		}
	}
	movement := clustertest.Commit(t, holder, client.Movement(&client.Custody{
		Container: containerNumber, EventType: "GTIN", EventTime: "2026-07-01T14:00Z", Load: "laden", Location: "NLRTM",
	}))
	requireLocation(movement.Position, "NLRTM")
	correction := clustertest.Commit(t, holder,
		client.Correct(&client.Custody{Container: containerNumber, Reference: movement.Position, Location: "BEANR"}))
	requireLocation(correction.Position, "BEANR")
}
