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

func TestCompanyRecoversAfterEveryNodeHasLostAllThreeManifests(t *testing.T) {
	c := newUpgradedCompany(t, 1, 10, 0, 0)
	for _, node := range c.nodes {
		require.NoError(t, node.fs.Remove(tablesDirectory+"/manifest"))
		require.NoError(t, node.fs.Remove(tablesDirectory+"/manifest-spare"))
		require.NoError(t, node.fs.Remove("ledger/current/manifest-copy"))
	}
	c.expectFailedFetch(t)
}
