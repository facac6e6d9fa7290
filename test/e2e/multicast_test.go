package e2e_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

// The values are large enough for a follower to compress and multicast each request.
func TestMulticastValuesReachEveryNodeDespiteCutLinksAndKills(t *testing.T) {
	forEachEngine(t, cluster.Spec{CompanyCount: 1, NodeCount: 5}, func(c *testCluster) {
		company := c.Companies[0]
		leader := c.findRole(company, cluster.RoleLeader)
		followers := slices.DeleteFunc(slices.Clone(company.Nodes), func(node *cluster.Node) bool { return node == leader })
		sender, values := c.connectToNode(followers[0]), map[string][]byte{}
		putDuringFault := func(injectFault func() error) {
			var futures []*client.Future
			for index := range 20 {
				key, value := fmt.Sprint("key/", len(values)), make([]byte, 20<<10)
				_, _ = rand.Read(value)
				values[key] = value
				futures = append(futures, sender.Start(c.newContext(), client.Put(key, value)))
				if index == 10 {
					require.NoError(c.t, injectFault())
				}
				<-futures[max(0, index-2)].Done()
			}
			for _, future := range futures {
				_, err := future.Wait()
				require.NoError(c.t, err)
			}
		}
		putDuringFault(func() error { return c.Partition(c.newContext(), followers[:1], followers[1:]) })
		putDuringFault(func() error { return c.ClearFaults(c.newContext(), company.Nodes...) })
		putDuringFault(func() error { return c.Kill(c.newContext(), leader) })
		c.startAndWaitUntilVoting(leader)
		for _, node := range company.Nodes {
			reader := c.connectToNode(node)
			for key, value := range values {
				record, err := reader.GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: key, Linearizable: true})
				require.NoError(c.t, err)
				require.Equal(c.t, value, record.Value, "%s on %s", key, node.Name)
			}
		}
	})
}
