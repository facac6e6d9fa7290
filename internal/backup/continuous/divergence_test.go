package continuous

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

// commitInOutage commits writes on a restored node while the store is down, and then lets it take a base backup.
func (c *testCompany) commitInOutage(node *testNode) []write {
	node.store.setInterceptor(failRequest)
	writes := c.commitWrites(10, 6*time.Second, node)
	node.store.setInterceptor(nil)
	c.commitWrites(2, 2*time.Second, node)
	return writes
}

func TestTimeAfterARestoreThatFollowsAFastLeaderIsRefused(t *testing.T) {
	for _, offset := range []time.Duration{45 * time.Second, 2 * time.Hour} {
		runWithCompany(t, func(c *testCompany) {
			node := c.startNode(leader)
			stamp := replica.Stamp{Time: time.Now().Add(offset), RequestWindow: time.Hour, Nonce: 7, Sequence: 1}
			fast := write{data: replica.EncodeLogEntry(stamp, nil)}
			require.NoError(c, node.CommitEntry(fast.data))
			time.Sleep(2 * time.Second)
			writes := c.commitWrites(3, time.Second, node)
			node.stop()
			unarchived := c.commitInOutage(c.startRestoredNode(fast, writes[0]))
			_, _, err := c.restoreLedger(Target{Until: unarchived[2].time})
			require.ErrorContains(c, err, "may have begun by --until", "offset %s", offset)
		})
	}
}

func TestTimeAfterARestoreUnderAFastClockIsRefused(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		writes := c.commitWrites(3, time.Second, node)
		node.stop()
		unarchived := c.commitInOutage(c.startMisdatedRestore(2, 2*time.Hour, writes[0]))
		_, _, err := c.restoreLedger(Target{Until: unarchived[2].time})
		require.ErrorContains(c, err, "may have begun by --until")
	})
}

func TestRestoreWhoseClockStaysFastIsDatedByItsFirstBaseBackup(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		writes := c.commitWrites(3, 10*time.Second, node)
		node.stop()
		restoreTime := time.Now()
		node = c.startMisdatedRestore(2, 8*time.Hour, writes[0])
		node.SetRole(follower, "other")
		c.commitMisdatedWrite(node, 8*time.Hour)
		time.Sleep(time.Minute)
		c.takeMisdatedBase(node, 8*time.Hour)
		c.requireRestoreEndsWith(getLast(writes), Target{Until: restoreTime.Add(-time.Second)})
		_, _, err := c.restoreLedger(Target{Until: restoreTime.Add(time.Second)})
		require.ErrorContains(c, err, "may have begun by --until")
	})
}

func TestTimeJustBeforeARestoreIsRestored(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		writes := c.commitWrites(3, time.Second, node)
		node.stop()
		time.Sleep(time.Minute)
		until := time.Now().Add(-20 * time.Millisecond)
		c.commitInOutage(c.startRestoredNode(writes[0]))
		c.requireRestoreEndsWith(getLast(writes), Target{Until: until})
	})
}

func TestCopyInAnyOrderRestoresTheTimeOfASecondRestore(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		writes := c.commitWrites(3, time.Second, node)
		var last []write
		for nonce := range uint64(2) {
			node.stop()
			node = c.startMisdatedRestore(2+nonce, 0, writes[0])
			last = c.commitWrites(4, 2*time.Second, node)
		}
		node.stop()
		copyTime := time.Now().Add(time.Hour)
		c.repository = c.newRepository(rewrittenStore{c.store, func(storeTime time.Time) time.Time {
			return copyTime.Add(copyTime.Sub(storeTime)) // The newest object was copied first.
		}})
		c.requireRestoreEndsWith(last[2], Target{Until: last[2].time})
	})
}

func TestLostBaseBackupWithinTheLastLogObjectFailsNoRestore(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		last := getLast(c.commitWrites(3, 2*time.Second, node))
		node.SetRole(follower, "other") // A leader would end a log object at the base backup.
		require.NoError(c, node.CommitEntry(nil))
		_, err := node.uploader.createBase(c.Context(), nil)
		require.NoError(c, err)
		require.NoError(c, node.CommitEntry(nil))
		time.Sleep(time.Second)
		node.SetRole(leader, "self")
		time.Sleep(2 * time.Second)
		node.stop()
		c.removeFiles(getLast(c.listPaths("backup/bases")))
		c.requireRestoreEndsWith(last, Target{})
	})
}

func TestTimeAfterARestoreIsRefusedAlthoughTheLostSiteHasReturned(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		lost := c.startNode(leader)
		writes := c.commitWrites(3, time.Second, lost)
		lost.stop()
		restored := c.startRestoredNode(writes...)
		unarchived := c.commitInOutage(restored)
		restored.stop()
		id := c.listTimelines()[0].ID
		c.startUploader(lost)
		c.commitWrites(1, 2*time.Second, lost)
		_, _, err := c.restoreLedger(Target{Until: unarchived[5].time})
		require.ErrorContains(c, err, "may have begun by --until")
		c.requireRestoreEndsWith(getLast(writes), Target{Until: unarchived[5].time, TimelineID: id})
		c.requireRestoreEndsWith(getLast(writes), Target{Until: getLast(writes).time})
	})
}

func TestSiteFromBeforeARestoreKeepsItWhileItsBaseBackupIsUnreadable(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		old := c.startNode(leader)
		c.commitWrites(3, time.Second, old)
		end := point{index: companylog.GetGenerationStart(2).Index + 1}
		base := baseBackup{point: end, time: time.Now()}
		require.NoError(c, c.repository.writeObject(c.Context(), base.getName(), nil))
		path := getLast(c.listPaths("backup/bases"))
		c.flipBit(path)
		c.commitWrites(30, testRetention/10, old)
		require.Contains(c, c.listPaths("backup/bases"), path)
	})
}
