package companylog

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

func TestOldDiskFromBeforeAnyGrowthCannotLead(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for oldCount := 1; oldCount < 7; oldCount++ {
			for newCount := oldCount + 1; newCount <= 7; newCount++ {
				t.Run(fmt.Sprint(oldCount, " to ", newCount), func(t *testing.T) {
					checkOldDiskAfterGrowth(startCluster(t, engine, oldCount), newCount)
				})
			}
		}
	})
}

// checkOldDiskAfterGrowth restores one founder, and lets it reach only the minority of founders that missed the growth.
func checkOldDiskAfterGrowth(c *cluster, newCount int) {
	restored := c.findLeader()
	outdated := c.listFollowers()[:(len(c.nodes)-1)/2]
	oldDisk := restored.copyDisk()
	for _, node := range outdated {
		node.kill()
	}
	restored.isConfiguredAlone = false
	for len(c.nodes) < newCount {
		added := c.createNode()
		require.NoError(c.t, c.applyChange(restored, Change{ChangeAddNode, Member{Name: added.name}}))
		added.start()
		c.waitUntilHealthy()
	}
	c.commitRecords(1)
	restored.cutPower()
	restored.disk = oldDisk
	outdated = append(outdated, restored)
	c.packets = nil
	c.partition(outdated...)
	for _, node := range outdated {
		node.start()
	}
	c.requireNoLeader(outdated...)
	if newCount > 2 { // Two voters tolerate no lost disk.
		c.heal()
		c.commitRecords(1)
		c.waitUntilHealthy()
	}
}

func TestSoleVoterNeedsItsConfigurationToAgree(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 1)
		node := c.nodes[0]
		require.ErrorContains(t, c.applyChange(node, Change{ChangeAddNode, Member{Name: "b"}}), "add it to the peers")
		node.cutPower()
		node.isConfiguredAlone = false
		node.start()
		c.requireNoLeader(node)
		require.Contains(t, node.core.GetStatus().Reason, "the only voter")
		node.isConfiguredAlone = true
		c.commitRecords(1)
	})
}
