package continuous

import (
	"slices"
	"strings"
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

func TestStatusShowsACorruptLogObjectBeforeTheNextCheck(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		c.commitWrites(3, 2*time.Second, node)
		c.flipBit(getLast(c.listPaths("backup/log")))
		time.Sleep(2 * probeInterval)
		status := node.uploader.GetStatus()
		_, _, err := c.restoreLedger(Target{})
		knownbug.ExpectFailure(c, func(t require.TestingT) {
			require.True(t, err == nil || status.Err != nil || status.Lag > 0, "the status is healthy, but: %v", err)
		})
	})
}

func TestArchiveWithoutDuplicatesSurvivesACorruptSharedFile(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(follower)
		c.commitWrites(3, time.Second, node)
		node.SetRole(leader, "self")
		c.commitWrites(3, testBaseInterval/2, node)
		node.stop()
		require.Len(c, c.listTimelines()[0].bases, 2)
		// 0.4.0 stores no duplicate. A file has one if base backups share it.
		duplicates := slices.DeleteFunc(c.listPaths("backup/files"),
			func(path string) bool { return !strings.Contains(path, ".duplicate") })
		require.NotEmpty(c, duplicates)
		c.removeFiles(duplicates...)
		c.flipBit(strings.Replace(duplicates[0], ".duplicate", "", 1))
		_, _, err := c.restoreLedger(Target{})
		knownbug.ExpectFailure(c, func(t require.TestingT) { require.NoError(t, err) })
	})
}

func TestCopyOfAnArchiveRestoresTheTimesAfterAFastClock(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		c.commitWrites(2, 2*time.Second, node)
		c.commitMisdatedWrite(node, 2*time.Hour)
		time.Sleep(2 * time.Second)
		writes := c.commitWrites(4, 2*time.Second, node)
		c.copyArchive()
		_, _, err := c.restoreLedger(Target{Until: writes[2].time})
		knownbug.ExpectFailure(c, func(t require.TestingT) { require.NoError(t, err) })
	})
}
