package continuous

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

func TestPruningKeepsEveryTimeWithinTheRetention(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		c.commitWrites(2, time.Second, node)
		firstLogPath, firstFiles := c.listPaths("backup/log")[0], c.listPaths("backup/files")
		temporaryPath, foreignPath := firstLogPath+".1234.tmp", firstLogPath+"-notes"
		for _, path := range []string{temporaryPath, foreignPath} {
			require.NoError(c, durable.WriteBytes(c.store.FS, path, []byte{1}))
		}
		const writeInterval = 13 * time.Second
		for _, expected := range c.commitWrites(60, writeInterval, node) {
			if time.Since(expected.time) <= testRetention {
				c.requireRestoreEndsWith(expected, Target{Until: expected.time})
			}
		}
		const maxAge = testRetention + 2*testBaseInterval
		require.LessOrEqual(c, len(c.listPaths("backup/bases")), int(maxAge/testBaseInterval))
		require.LessOrEqual(c, len(c.listPaths("backup/log")), int(maxAge/writeInterval)+1)
		require.NotSubset(c, c.listPaths("backup/files"), firstFiles)
		require.NotContains(c, c.listPaths(""), temporaryPath)
		require.Contains(c, c.listPaths(""), foreignPath)
	})
}

func TestAbandonedBranchStaysForTheRetention(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		lost, _, node := c.createBranches()
		lostID := c.listTimelines()[0].ID
		c.commitWrites(10, testRetention/10, node)
		c.requireRestoreEndsWith(lost, Target{TimelineID: lostID})
		last := getLast(c.commitWrites(10, testRetention/10, node))
		require.Len(c, c.listTimelines(), 1)
		c.requireRestoreEndsWith(last, Target{})
	})
}

func TestRestoreAfterALongDowntimeDoesNotExpireItsSource(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		writes := c.commitWrites(3, time.Second, node)
		node.stop()
		time.Sleep(10 * testRetention)
		node = c.startRestoredNode(writes[0])
		c.commitWrites(9, testRetention/10, node)
		c.requireRestoreEndsWith(getLast(writes), Target{Until: getLast(writes).time})
		c.commitWrites(10, testRetention/10, node)
		require.Len(c, c.listTimelines(), 1)
	})
}

func TestNewLedgerNeverExpiresAnEarlierOne(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		last := getLast(c.commitWrites(3, time.Second, node))
		node.stop()
		c.commitWrites(40, testRetention/10, c.startNode(leader))
		c.requireRestoreEndsWith(last, Target{Until: last.time})
		require.Less(c, time.Since(getLast(c.listTimelines()).Start), 2*testRetention)
	})
}

func TestBackupGoesOnWithoutThePermissionToDelete(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		node.store.setInterceptor(func(_ context.Context, method, _ string, send func() error) error {
			if method == "delete" {
				return errStoreDown
			}
			return send()
		})
		c.requireRestoreEndsWith(getLast(c.commitWrites(20, testRetention/10, node)), Target{})
		status := node.uploader.GetStatus()
		require.ErrorContains(c, status.Err, "delete expired backups")
		require.Zero(c, status.Lag)
		require.Less(c, time.Since(status.BaseTime), testBaseInterval+time.Second)
	})
}

func TestSiteFromBeforeARestoreNeverExpiresIt(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		old := c.startNode(leader)
		restored := c.startRestoredNode(c.commitWrites(3, time.Second, old)...)
		last := getLast(c.commitWrites(3, time.Second, restored))
		restored.stop()
		id := c.listTimelines()[1].ID
		c.commitWrites(30, testRetention/10, old)
		c.requireRestoreEndsWith(last, Target{TimelineID: id})
	})
}
