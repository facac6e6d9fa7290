package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/knownbug"
)

func (c *damagedCompany) expectFailedFetch(t *testing.T) {
	c.discardLedgers()
	err := c.fetchState(0, "1", "2")
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

func TestCompanyRecoversAfterEveryNodeHasLostItsRequestIDs(t *testing.T) {
	c := newUpgradedCompany(t, 1, 10, 0, 0)
	for _, node := range c.nodes {
		node.removeStateFiles(node.listStateFiles("dn")...)
	}
	c.expectFailedFetch(t)
}

func TestCompanyRecoversAfterEveryNodeHasLostAllThreeManifests(t *testing.T) {
	c := newUpgradedCompany(t, 1, 10, 0, 0)
	for _, node := range c.nodes {
		require.NoError(t, node.fs.Remove(tablesDirectory+"/manifest"))
		require.NoError(t, node.fs.Remove(tablesDirectory+"/manifest-spare"))
		require.NoError(t, node.fs.Remove("ledger/current/manifest-copy"))
	}
	c.expectFailedFetch(t)
}

func TestUncountedIDsAreTakenFromANodeThatHasExpiredButNotPurgedThem(t *testing.T) {
	// A merge on the other nodes may have purged the ids.
	for seed := range uint64(10) {
		c := newDamagedCompany(t, seed, 90, 0)
		c.nodes[0].removeStateFiles(c.nodes[0].listStateFiles("d")...)
		if c.hasIntactRequestIDs(0) {
			c.expectFailedFetch(t)
			return
		}
	}
	t.Fatal("no seed leaves an intact copy of each id")
}
