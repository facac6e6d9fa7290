package dcsa_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestPollerGetsADisclosedEventOfAVeryLongHistory(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 1})
	holder, recipient := clustertest.NewClient(t, testCluster.Companies[0]), testCluster.Companies[1]
	event := newPublicEvent("STUF", "")
	event.Visibility = ""
	registration := clustertest.Commit(t, holder, client.Register(event))
	exceedScanLimit(t, holder)
	follower := &poller{node: recipient.Nodes[0], link: "/v2/events"}
	require.Empty(t, follower.pollEvents(t))

	disclosure := clustertest.Commit(t, holder,
		client.Disclose(&client.Custody{Container: containerNumber, Reference: registration.Position, To: recipient.Name}))
	clustertest.WaitForDisclosures(t, clustertest.NewClient(t, recipient), disclosure.Position)
	require.Equal(t, "STUF", joinTypeCodes(follower.pollEvents(t)))
}
