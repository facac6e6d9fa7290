package e2e_test

import (
	"crypto/rand"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func makeRegistrations(firstSerial, count int) []*nerovav1.Transaction {
	transactions := make([]*nerovav1.Transaction, count)
	for offset := range transactions {
		container := clustertest.FormatContainerNumber(firstSerial + offset)
		transactions[offset] = client.Register(&client.Custody{Container: container})
	}
	return transactions
}

func (c *testCluster) waitForStatus(company *cluster.Company, isExpected func(*nerovav1.NodeStatus) bool) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		status, err := c.clients[company].GetStatus(c.t.Context())
		return err == nil && isExpected(status)
	}, recoveryTimeout, 50*time.Millisecond)
}

// The bulk load would take minutes on the slow links.
func TestSaturatedLinksAreNamedAndStopNoOtherCompany(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	require.NoError(t, c.SetBandwidth(c.newContext(), c.ListNodes(), c.ListNodes(), 20_000))
	loader, ctx := c.Companies[1], c.newContext()
	var load errgroup.Group
	for index := range 100 {
		load.Go(func() error {
			_, err := c.clients[loader].Submit(ctx, makeRegistrations(1000*(1+index), 1000)...)
			return err
		})
	}
	c.waitForStatus(loader, func(status *nerovav1.NodeStatus) bool {
		return strings.Contains(status.GetStallReason(), "too slow for the load: "+c.Companies[0].Name)
	})
	for serial := range 3 {
		c.commit(c.clients[c.Companies[2]], makeRegistrations(serial, 1)...)
	}
	require.NoError(t, c.SetBandwidth(c.newContext(), c.ListNodes(), c.ListNodes(), 0))
	require.NoError(t, load.Wait())
}

// The request takes 2 s on each link, which is four election timeouts.
func TestLargeRequestCommitsOnSlowLinksInsideACompany(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useDefaultConfig)
	sender := c.connectToNode(c.findRole(c.Companies[0], "follower"))
	nodes := c.ListNodes()
	require.NoError(t, c.SetBandwidth(c.newContext(), nodes[:1], nodes[1:], 500_000))
	require.NoError(t, c.SetBandwidth(c.newContext(), nodes[1:2], nodes[2:], 500_000))
	value := make([]byte, 1_000_000)
	_, _ = rand.Read(value) // Compression must not shorten the transfer.
	c.commit(sender, client.Put("key", value))
}

func TestSenderOfCostlyMessagesStopsNoWrite(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	clustertest.RunCommand(t, c.Cluster,
		"cluster", "fault", "byzantine", c.Companies[0].Name, "--mode", "costly-messages,censor", "--dir", c.Directory)
	for serial := range 50 {
		c.commit(c.clients[c.Companies[3]], makeRegistrations(serial, 1)...)
	}
}
