package continuous

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/ledger"
)

const day = 24 * time.Hour

// rewrittenStore changes the times in listings.
type rewrittenStore struct {
	archive.Store
	getTime func(storeTime time.Time) time.Time
}

func (s rewrittenStore) List(ctx context.Context, keys archive.KeyRange) ([]archive.ObjectInfo, error) {
	objects, err := s.Store.List(ctx, keys)
	for index, object := range objects {
		objects[index].ModificationTime = s.getTime(object.ModificationTime)
	}
	return objects, err
}

// copyArchive gives the restores an archive whose objects were all stored now.
func (c *testCompany) copyArchive() {
	copyTime := time.Now()
	c.repository = c.newRepository(rewrittenStore{c.store, func(time.Time) time.Time { return copyTime }})
}

// commitMisdatedWrite commits a put under a clock that is off by offset.
func (c *testCompany) commitMisdatedWrite(node *testNode, offset time.Duration) write {
	c.writeCount++
	stamp := replica.Stamp{
		Time: time.Now().Add(offset), RequestWindow: time.Hour, Nonce: 1, Sequence: uint64(c.writeCount),
	}
	data := replica.EncodeLogEntry(stamp, [][]byte{c.encodePut(stamp.Time.String(), "misdated")})
	require.NoError(c, node.CommitEntry(data))
	return write{data, stamp.Time.UTC(), node.replica.GetStateDigest()}
}

// misdateBase renames a base backup as if its leader's clock had been off by offset.
func (c *testCompany) misdateBase(base baseBackup, offset time.Duration) {
	data, err := c.repository.objects.ReadObject(c.Context(), base.getName())
	require.NoError(c, err)
	require.NoError(c, c.repository.objects.DeleteObject(c.Context(), base.getName()))
	base.time = base.time.Add(offset)
	require.NoError(c, c.repository.writeObject(c.Context(), base.getName(), data))
}

// takeMisdatedBase stores a base backup of node, as a leader does whose clock is off by offset.
func (c *testCompany) takeMisdatedBase(node *testNode, offset time.Duration) {
	required, err := node.uploader.createBase(c.Context(), nil)
	require.NoError(c, err)
	c.misdateBase(required.base, offset)
}

// startMisdatedRestore is startRestoredNode under a clock that is off by offset. nonce tells restores apart.
func (c *testCompany) startMisdatedRestore(nonce uint64, offset time.Duration, writes ...write) *testNode {
	node := c.newNode(leader, append(make([]write, nonce), writes...))
	seed := replica.LineageSeed{Nonce: nonce, Time: time.Now().Add(offset)}
	require.NoError(c, node.replica.StartGeneration(nonce+uint64(len(writes)), seed))
	c.startUploader(node)
	return node
}

func TestSlowLeaderChangesNeitherRetentionNorRestores(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		runWithCompany(t, func(c *testCompany) {
			node := c.startNode(leader)
			writes := c.commitWrites(4, 2*time.Second, node)
			paths := c.listPathsWithoutMarkers("backup")
			c.commitMisdatedWrite(node, -8*day)
			c.takeMisdatedBase(node, -8*day)
			last := getLast(c.commitWrites(2, testBaseInterval, node))
			require.Subset(c, c.listPaths("backup"), paths)
			if isCopy {
				c.copyArchive()
			}
			for _, expected := range writes[1:3] {
				c.requireRestoreEndsWith(expected, Target{Until: expected.time.Add(time.Second)})
			}
			c.requireRestoreEndsWith(last, Target{})
			_, _, err := c.restoreLedger(Target{Until: writes[0].time.Add(-day)})
			require.ErrorContains(c, err, "precedes the first base backup")
		})
	}
}

func TestMisdatedFirstBaseBackupRestoresNoLaterWrite(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(follower)
		writes := c.commitWrites(3, time.Minute, node)
		last := c.commitMisdatedWrite(node, -2*day)
		c.takeMisdatedBase(node, -2*day)
		_, _, err := c.restoreLedger(Target{Until: writes[1].time})
		require.ErrorContains(c, err, "misdated")
		c.requireRestoreEndsWith(last, Target{Until: time.Now()})
	})
}

func TestFastLeaderShortensNoRestore(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		before := getLast(c.commitWrites(2, 2*time.Second, node))
		c.commitMisdatedWrite(node, 2*time.Hour)
		c.takeMisdatedBase(node, 2*time.Hour)
		time.Sleep(2 * time.Second)
		writes := c.commitWrites(4, 2*time.Second, node)
		c.requireRestoreEndsWith(before, Target{Until: before.time})
		c.requireRestoreEndsWith(writes[2], Target{Until: writes[2].time})
		require.Equal(c, writes[3].time, c.requireRestoreEndsWith(writes[3], Target{}).LastTime)

		c.copyArchive()
		c.requireRestoreEndsWith(writes[2], Target{Until: writes[2].time})
		c.removeFiles(c.listPaths("backup/corrections")...) // Nothing then shows which clock was wrong.
		_, _, err := c.restoreLedger(Target{Until: writes[2].time})
		require.ErrorContains(c, err, "ambiguous")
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
		c.requireRestoreEndsWith(writes[2], Target{Until: writes[2].time})
	})
}

func TestSuccessorOfAFastLeaderStoresItsCorrectionsOnceAndPrunesThem(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		first, second := c.startNode(leader), c.startNode(follower)
		before := getLast(c.commitWrites(2, 2*time.Second, first, second))
		require.NoError(c, second.CommitEntry(c.commitMisdatedWrite(first, 2*time.Hour).data))
		time.Sleep(2 * time.Second)
		first.stop()
		second.SetRole(leader, "second")
		time.Sleep(2 * time.Second) // Its first check sees no later write.
		writes := c.commitWrites(4, 2*time.Second, second)
		c.copyArchive()
		for _, expected := range []write{before, writes[0], writes[2]} {
			c.requireRestoreEndsWith(expected, Target{Until: expected.time})
		}
		c.commitWrites(5, testRetention/10, second)
		require.Len(c, c.listPaths("backup/corrections"), 1)
		c.commitWrites(20, testRetention/10, second)
		require.Empty(c, c.listPaths("backup/corrections"))
	})
}

func TestAbandonedRestoreWithAFastClockIsNotTheDefault(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		writes := c.commitWrites(3, time.Second, node)
		node.stop()
		node = c.startMisdatedRestore(2, 8*time.Hour, writes...)
		node.SetRole(follower, "other")
		c.commitMisdatedWrite(node, 8*time.Hour)
		c.takeMisdatedBase(node, 8*time.Hour)
		node.stop()
		time.Sleep(time.Minute)
		last := getLast(c.commitWrites(3, time.Second, c.startMisdatedRestore(3, 0, writes...)))
		c.requireRestoreEndsWith(last, Target{})
	})
}

func TestEmptyLedgerWithASlowClockExpiresNoEarlierOne(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		c.commitWrites(3, time.Second, node)
		node.stop()
		paths := c.listPaths("backup")
		c.commitWrites(30, testRetention/10, c.startMisdatedRestore(2, -time.Hour))
		require.Subset(c, c.listPaths("backup"), paths)
		_, _, err := c.restoreLedger(Target{})
		require.ErrorContains(c, err, "--timeline")
	})
}

func TestWrongStoreClockExpiresNoRetainedObject(t *testing.T) {
	for _, offset := range []time.Duration{-30 * day, 30 * day} {
		runWithCompany(t, func(c *testCompany) {
			node, stepTime := c.newNode(leader, nil), time.Now().Add(testRetention/2)
			node.store.Store = rewrittenStore{c.store, func(storeTime time.Time) time.Time {
				if storeTime.After(stepTime) == (offset > 0) {
					return storeTime.Add(offset)
				}
				return storeTime
			}}
			c.startUploader(node)
			writes := c.commitWrites(10, testRetention/10+100*time.Millisecond, node)
			c.requireRestoreEndsWith(writes[1], Target{Until: writes[1].time})
		})
	}
}

func TestStoreClockThatStepsChangesNoRestore(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		writes := c.commitWrites(6, 20*time.Second, c.startNode(leader))
		for _, offset := range []time.Duration{-day, day} {
			c.repository = c.newRepository(rewrittenStore{c.store, func(storeTime time.Time) time.Time {
				if storeTime.After(writes[3].time) {
					return storeTime.Add(offset)
				}
				return storeTime
			}})
			for _, expected := range writes {
				c.requireRestoreEndsWith(expected, Target{Until: expected.time.Add(time.Second)})
			}
		}
	})
}

func TestRestoredLedgerFromBeforeLineagesSupersedesItsUpgrade(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		startNode := func(isRestore bool) *testNode {
			node := c.newUnactivatedNode()
			stamp := replica.Stamp{Time: time.Now().Add(-day).Truncate(day), RequestWindow: time.Hour}
			require.NoError(c, node.CommitEntry(replica.EncodeLogEntry(stamp, [][]byte{c.encodePut("old", "value")})))
			require.NoError(c, node.replica.ActivateLatestRules())
			if isRestore {
				require.NoError(c, node.CommitEntry(nil))
				require.NoError(c, node.replica.StartGeneration(2, replica.NewLineageSeed(0)))
			}
			c.startUploader(node)
			return node
		}
		upgraded := startNode(false)
		c.commitWrites(3, time.Second, upgraded)
		upgraded.stop()
		restored := startNode(true)
		c.requireRestoreEndsWith(getLast(c.commitWrites(3, time.Second, restored)), Target{})
		c.commitWrites(20, testRetention/10, restored)
		require.Len(c, c.listTimelines(), 1)
	})
}

func TestFastEntryHidesNoGapAfterIt(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		c.commitWrites(2, 2*time.Second, node)
		c.commitMisdatedWrite(node, time.Hour)
		time.Sleep(2 * time.Second)
		writes := c.commitWrites(2, 2*time.Second, node)
		node.stop()
		c.removeFiles(c.listPaths("backup/log")[2])
		_, _, err := c.restoreLedger(Target{Until: writes[0].time})
		require.ErrorContains(c, err, "missing or corrupt")
	})
}

func TestWriteOfAFastClockCountsFromTheEndOfTheSecondOfItsUpload(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		store := rewrittenStore{c.store, func(storeTime time.Time) time.Time { return storeTime.Truncate(time.Second) }}
		node := c.newNode(leader, nil)
		node.store.Store, c.repository = store, c.newRepository(store)
		c.startUploader(node)
		before := getLast(c.commitWrites(2, 2*time.Second+300*time.Millisecond, node))
		until := time.Now().Add(-4 * time.Millisecond)
		c.commitMisdatedWrite(node, time.Hour)
		time.Sleep(2 * time.Second)
		c.commitWrites(2, 2*time.Second, node)
		c.requireRestoreEndsWith(before, Target{Until: until})
	})
}

func TestMisdatedFirstBaseBackupIsNoticedBehindManyUndatedEntries(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(follower)
		writes := c.commitWrites(3, time.Minute, node)
		require.NoError(c, node.replica.UseStorage(func(opened *storage.Storage) error {
			for range 2 * checkedEntryCount {
				opened.Private.Append(ledger.AppendEntry(nil, &ledger.Entry{Kind: ledger.KindRequestRows}))
			}
			return nil
		}))
		c.commitMisdatedWrite(node, -2*day)
		c.takeMisdatedBase(node, -2*day)
		_, _, err := c.restoreLedger(Target{Until: writes[1].time})
		require.ErrorContains(c, err, "misdated")
	})
}
