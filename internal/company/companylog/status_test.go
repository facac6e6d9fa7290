package companylog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

func TestLagOfADeadLeaderCountsTheEntriesSinceTheElection(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		c.commitRecords(50)
		dead := c.findLeader()
		dead.kill()
		c.commitRecords(5)
		status := c.findLeader().core.GetStatus()
		require.EqualValues(t, 5, status.CommitIndex-status.Members[slices.Index(c.nodes, dead)].AppliedIndex)
	})
}
