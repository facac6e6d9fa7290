package continuous

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/revocation"
)

func isMarkerPath(path string) bool { return strings.Contains(path, "/backup/"+markerDirectory+"/") }

func (c *testCompany) listPathsWithoutMarkers(directory string) []string {
	return slices.DeleteFunc(c.listPaths(directory), isMarkerPath)
}

func TestRestoreNoticesThatTheNewestLogObjectIsMissing(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		writes := c.commitWrites(3, time.Second, node)
		node.stop()
		c.removeFiles(getLast(c.listPaths("backup/log")))
		_, _, err := c.restoreLedger(Target{})
		require.ErrorContains(c, err, "--until "+FormatTime(writes[1].time))
		c.requireRestoreEndsWith(writes[1], Target{Until: writes[1].time})
	})
}

func TestPruningKeepsTheEndMarkerOfTheLastWrite(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		c.commitWrites(5, time.Second, node)
		require.NoError(c, node.CommitEntry(nil)) // It has no stamp.
		time.Sleep(2 * uploadInterval)
		node.SetRole(leader, "self") // A new term starts with a check.
		time.Sleep(time.Second)
		node.stop()
		require.Len(c, c.listPaths("backup/ends"), 2)
		c.removeFiles(c.listPaths("backup/log")[1:]...)
		_, _, err := c.restoreLedger(Target{})
		require.ErrorContains(c, err, "missing or corrupt")
	})
}

func TestRestoreNoticesThatTheBaseBackupAfterAGapIsMissing(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		beforeGap := getLast(c.commitWrites(3, time.Second, node))
		node.store.setInterceptor(failRequest)
		c.commitWrites(3, time.Second, node)
		node.TrimLog()
		node.store.setInterceptor(nil)
		time.Sleep(maxRetryInterval / 2)
		node.stop()
		require.Len(c, c.listTimelines(), 2)
		c.removeFiles(getLast(c.listPaths("backup/bases")))
		_, _, err := c.restoreLedger(Target{})
		require.ErrorContains(c, err, "--until "+FormatTime(beforeGap.time))
	})
}

func TestFailedEndMarkerDelaysNoWriteAndIsRepeated(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		node.store.setInterceptor(failKeys(".end"))
		c.requireRestoreEndsWith(getLast(c.commitWrites(3, time.Second, node)), Target{})
		require.Zero(c, node.uploader.GetStatus().Lag)
		require.ErrorIs(c, node.uploader.GetStatus().Err, errStoreDown)
		node.store.setInterceptor(nil)
		time.Sleep(2 * uploadInterval)
		require.NoError(c, node.uploader.GetStatus().Err)
		require.Len(c, c.listPaths("backup/ends"), 1)
	})
}

func TestRemovalInAnUnreadableNewestObjectIsKeptOrReported(t *testing.T) {
	for _, directories := range [][]string{{"backup/log"}, {"backup/ends"}, {"backup/log", "backup/ends"}} {
		runWithCompany(t, func(c *testCompany) {
			node := c.startNode(leader)
			c.commitWrites(2, time.Second, node)
			c.revocations.Store(&revocation.List{RemovalTimes: map[string]time.Time{"node4": time.Now()}})
			require.NoError(c, node.CommitEntry(nil))
			time.Sleep(2 * uploadInterval)
			node.stop()
			for _, directory := range directories {
				c.flipBit(getLast(c.listPaths(directory)))
			}
			summary, err := c.repository.ReadSummary(c.Context())
			require.NoError(c, err)
			if len(directories) == 1 {
				require.Contains(c, summary.Revocations.RemovalTimes, "node4")
				require.NoError(c, summary.RevocationsErr)
			} else {
				require.ErrorContains(c, summary.RevocationsErr, "is corrupt")
			}
		})
	}
}
