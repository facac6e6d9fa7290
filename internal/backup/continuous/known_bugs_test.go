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

func TestRestoreNoticesThatTheWholeArchiveWasRolledBack(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		c.commitWrites(3, time.Second, node)
		node.stop()
		c.removeFiles(getLast(c.listPaths("backup/log")), getLast(c.listPaths("backup/ends")))
		_, _, err := c.restoreLedger(Target{})
		knownbug.ExpectFailure(c, func(t require.TestingT) { require.Error(t, err) })
	})
}

func TestStatusShowsACorruptObjectBeforeItIsRead(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		c.commitWrites(3, time.Second, node)
		c.flipBit(getLast(c.listPaths("backup/log")))
		knownbug.ExpectFailure(c, func(t require.TestingT) { c.requireRestorableIfHealthy(t, node) })
	})
}

// The archive is that of TestSiteFromBeforeARestoreNeverExpiresIt, so a fix needs a record of the abandonment.
func TestAbandonedRestoreWithAHigherGenerationExpires(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		abandoned := c.startRestoredNode(c.commitWrites(3, time.Second, node)...)
		c.commitWrites(3, time.Second, abandoned)
		abandoned.stop()
		require.Len(c, c.listTimelines(), 2)
		c.commitWrites(30, testRetention/10, node)
		timelineCount := len(c.listTimelines())
		knownbug.ExpectFailure(c, func(t require.TestingT) { require.Equal(t, 1, timelineCount) })
	})
}

func TestTimeAfterASharedFastClockIsRestored(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		_, _, after := c.commitUnderSharedClock(time.Hour)
		_, _, err := c.restoreLedger(Target{Until: after[1].time})
		knownbug.ExpectFailure(c, func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestRestartsUnderASharedFastClockExpireNothingWithinTheRetention(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		writes := c.commitWrites(4, 5*time.Second, node)
		for range 4 {
			c.stepSharedClock(node, time.Hour)
			node.stop()
			c.startUploader(node)
			c.commitWrites(2, 5*time.Second, node)
		}
		_, _, err := c.restoreLedger(Target{Until: writes[1].time})
		knownbug.ExpectFailure(c, func(t require.TestingT) { require.NoError(t, err) })
	})
}
