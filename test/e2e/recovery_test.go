package e2e_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

// blockedWriteTimeout is how long a write that must not commit is given to commit.
const blockedWriteTimeout = 3 * time.Second

// putRecords writes count records under prefix, and returns the result of the last.
func (c *testCluster) putRecords(sender *client.Client, prefix string, count int) *nerovav1.Result {
	var puts []*nerovav1.Transaction
	for index := range count {
		puts = append(puts, client.Put(fmt.Sprintf("%s/%d", prefix, index), []byte(prefix)))
	}
	return c.commit(sender, puts...)[count-1]
}

// requireRecordCount requires that the first answer of node lists count records.
func (c *testCluster) requireRecordCount(node *cluster.Node, count int) {
	c.t.Helper()
	response, err := c.connectToNode(node).ListRecords(c.newContext(),
		&nerovav1.ListRecordsRequest{PageSize: nerovav1.MaxPageSize})
	require.NoError(c.t, err)
	require.Len(c.t, response.Records, count, "node %s", node.Name)
}

func TestKilledFollowerNeverShowsLessThanItAcknowledged(t *testing.T) {
	forEachEngine(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, func(c *testCluster) {
		follower := c.findRole(c.Companies[0], cluster.RoleFollower)
		c.putRecords(c.connectToNode(follower), "flushed", 400)
		// A graceful stop flushes the state; a kill does not.
		require.NoError(c.t, c.Stop(c.newContext(), follower))
		c.startAndWaitUntilVoting(follower)
		c.putRecords(c.connectToNode(follower), "unflushed", 600)
		require.NoError(c.t, c.Kill(c.newContext(), follower))
		require.NoError(c.t, c.Start(c.newContext(), follower))
		c.requireRecordCount(follower, 1000)
	})
}

func TestWipedNodesOfFiveRecoverAndCountOnlyAfterwards(t *testing.T) {
	forEachEngine(t, cluster.Spec{CompanyCount: 1, NodeCount: 5}, func(c *testCluster) {
		company := c.Companies[0]
		sender, leader := c.clients[company], c.findRole(company, cluster.RoleLeader)
		followers := slices.DeleteFunc(slices.Clone(company.Nodes), func(node *cluster.Node) bool { return node == leader })
		c.putRecords(sender, "first", 100)

		c.t.Log("two nodes are wiped")
		require.NoError(c.t, c.Wipe(c.newContext(), leader, followers[0]))
		require.NoError(c.t, c.Start(c.newContext(), leader, followers[0]))
		c.requireRecordCount(leader, 100)
		c.startAndWaitUntilVoting(company.Nodes...)

		c.t.Log("one node is wiped and one is dead")
		require.NoError(c.t, c.Kill(c.newContext(), followers[1]))
		require.NoError(c.t, c.Wipe(c.newContext(), followers[2]))
		c.putRecords(sender, "second", 100)
		c.startAndWaitUntilVoting(followers[2])
		c.requireRecordCount(followers[2], 200)

		c.t.Log("one node is wiped and two are dead, which leaves two disks")
		require.NoError(c.t, c.Kill(c.newContext(), followers[3]))
		require.NoError(c.t, c.Wipe(c.newContext(), followers[0]))
		require.NoError(c.t, c.Start(c.newContext(), followers[0]))
		requestID, put := client.NewRequestID(), client.Put("third", nil)
		ctx, cancel := context.WithTimeout(c.t.Context(), blockedWriteTimeout)
		defer cancel()
		_, err := sender.SubmitWithID(ctx, requestID, put)
		require.Error(c.t, err, "a write was acknowledged on two disks")

		c.startAndWaitUntilVoting(company.Nodes...)
		response, err := sender.SubmitWithID(c.newContext(), requestID, put)
		require.NoError(c.t, err)
		require.Equal(c.t, nerovav1.Status_COMMITTED, response.Status)

		c.t.Log("the whole company loses power")
		require.NoError(c.t, c.CutPower(c.newContext(), company.Nodes...))
		require.NoError(c.t, c.Start(c.newContext(), company.Nodes...))
		for _, node := range company.Nodes {
			c.requireRecordCount(node, 201)
		}
	})
}
