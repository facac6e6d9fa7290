package continuous

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestRestoreKeepsAWriteThatWasNotUploadedYet(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		c.commitWrites(2, time.Second, node)
		last := getLast(c.commitWrites(1, 0, node))
		node.stop()
		stateDigest, _, err := c.restoreLedger(Target{})
		require.NoError(c, err)
		knownbug.ExpectFailure(c, func(t require.TestingT) { require.Equal(t, last.stateDigest, stateDigest) })
	})
}

func TestRestoreNoticesThatTheNewestLogObjectIsMissing(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		c.commitWrites(3, time.Second, node)
		node.stop()
		c.removeFiles(getLast(c.listPaths("backup/log")))
		_, _, err := c.restoreLedger(Target{})
		knownbug.ExpectFailure(c, func(t require.TestingT) { require.Error(t, err) })
	})
}
