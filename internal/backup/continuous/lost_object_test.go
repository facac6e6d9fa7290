package continuous

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/backup/continuous/continuoustest"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
)

func (c *testCompany) flipBit(path string) {
	contents := c.readFile(path)
	contents[len(contents)-20] ^= 1
	require.NoError(c, durable.WriteBytes(c.store.FS, path, contents))
}

func (c *testCompany) removeFiles(paths ...string) {
	for _, path := range paths {
		require.NoError(c, c.store.FS.Remove(path))
	}
}

func (c *testCompany) getPath(object logObject) string {
	paths := c.listPaths("backup/log")
	return paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasSuffix(path, object.getName()) })]
}

func TestMissingLogObjectFailsARestoreOfAnEarlierTimeline(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		writes := c.commitWrites(8, 2*time.Second, node)
		node.stop()
		until, missingPath := time.Now(), c.listPaths("backup/log")[3]
		time.Sleep(time.Minute)
		c.commitWrites(3, time.Second, c.startRestoredNode(writes[0]))
		c.requireRestoreEndsWith(getLast(writes), Target{Until: until})
		c.removeFiles(missingPath)
		for _, target := range []Target{{Until: until}, {TimelineID: c.listTimelines()[0].ID}} {
			_, _, err := c.restoreLedger(target)
			require.ErrorContains(c, err, "--until "+FormatTime(writes[3].time))
		}
		contents, err := c.repository.ListContents(c.Context())
		require.NoError(c, err)
		require.Equal(c, getLast(writes).time, contents.UnreachableEnd)
	})
}

func TestTimeBetweenARestoreAndItsFirstBaseBackupIsRefused(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		writes := c.commitWrites(3, time.Second, node)
		node.stop()
		node = c.startRestoredNode(writes[0])
		node.store.setInterceptor(failRequest)
		unarchived := c.commitWrites(10, time.Second, node)
		node.store.setInterceptor(nil)
		c.requireRestoreEndsWith(getLast(c.commitWrites(2, 2*time.Second, node)), Target{})
		_, _, err := c.restoreLedger(Target{Until: unarchived[5].time})
		require.ErrorContains(c, err, "may have begun by --until")
	})
}

func TestCorruptLogObjectAroundABaseBackupIsNoBranch(t *testing.T) {
	for _, hasLaterBase := range []bool{false, true} {
		runWithCompany(t, func(c *testCompany) {
			node := c.startNode(leader)
			before := getLast(c.commitWrites(3, 2*time.Second, node))
			c.commitWrites(1, time.Millisecond, node)
			node.SetRole(follower, "other") // A leader would end a log object at the base backup.
			c.takeMisdatedBase(node, 0)
			node.SetRole(leader, "self")
			last := getLast(c.commitWrites(2, 2*time.Second, node))
			if hasLaterBase {
				c.takeMisdatedBase(node, 0)
			}
			node.stop()
			c.flipBit(c.listPaths("backup/log")[2])
			if hasLaterBase {
				require.Len(c, c.listTimelines(), 1)
				c.requireRestoreEndsWith(last, Target{})
				return
			}
			_, _, err := c.restoreLedger(Target{})
			require.ErrorContains(c, err, "--until "+FormatTime(before.time))
		})
	}
}

func TestRestoreUsesTheDuplicateOfACorruptLogObject(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		last := getLast(c.commitWrites(5, 2*time.Second, node))
		node.stop()
		objects := c.listTimelines()[0].objects
		entries, err := node.ReadCommitted(objects[1].start.index+1, objects[2].end.index+1, maxLogObjectBytes)
		require.NoError(c, err)
		duplicate, data := c.repository.encodeLogObject(objects[1].start, logContents{entries, []byte("{}")})
		for _, corrupt := range []logObject{duplicate, objects[1]} {
			require.NoError(c, c.repository.writeObject(c.Context(), duplicate.getName(), data))
			c.flipBit(c.getPath(corrupt))
			c.requireRestoreEndsWith(last, Target{})
		}
	})
}

func TestRemovalAfterAMissingLogObjectIsKept(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		c.commitWrites(4, 2*time.Second, node)
		c.revocations.Store(&revocation.List{RemovalTimes: map[string]time.Time{"node4": time.Now()}})
		c.commitWrites(1, 2*time.Second, node)
		node.stop()
		c.removeFiles(c.listPaths("backup/log")[1])
		summary, err := c.repository.ReadSummary(c.Context())
		require.NoError(c, err)
		require.Contains(c, summary.Revocations.RemovalTimes, "node4")
	})
}

func TestConsentDropsOnlyTheSegmentsThatCannotBeRebuilt(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(follower)
		c.commitWrites(10, 0, node)
		node.SetRole(leader, "self")
		last := getLast(c.commitWrites(30, 5*time.Second, node))
		node.stop()
		var lostNumbers []uint64
		c.onLostSegment = func(_ storage.ChainID, number uint64, _ error) { lostNumbers = append(lostNumbers, number) }
		paths := c.listPaths("private")
		c.removeFiles(paths[2])
		c.requireRestoreEndsWith(last, Target{})
		require.Empty(c, lostNumbers)
		c.removeFiles(paths[0])
		c.requireRestoreEndsWith(last, Target{})
		require.Equal(c, []uint64{0}, lostNumbers)
	})
}

func TestLeaderNoticesDeletedObjectsBetweenTwoChecks(t *testing.T) {
	for _, directory := range []string{"backup", "backup/files", "backup/bases", "backup/log", "private"} {
		runWithCompany(t, func(c *testCompany) {
			node := c.startNode(follower)
			c.commitWrites(20, 0, node)
			node.SetRole(leader, "self")
			last := getLast(c.commitWrites(10, time.Second, node))
			c.removeFiles(c.listPaths(directory)...)
			time.Sleep(probeInterval + time.Second)
			c.requireRestoreEndsWith(last, Target{})
		})
	}
}

func TestCheckReplacesAMissingSegmentOrReportsIt(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(follower)
		c.commitWrites(40, 0, node)
		node.SetRole(leader, "self")
		time.Sleep(time.Second)
		paths := c.listPaths("private")
		node.store.setInterceptor(failKeys(".segment"))
		c.removeFiles(paths[0])
		time.Sleep(testBaseInterval)
		require.ErrorContains(c, node.uploader.GetStatus().Err, "segment 0")
		node.store.setInterceptor(nil)
		time.Sleep(probeInterval + time.Second)
		require.NoError(c, node.uploader.GetStatus().Err)
		require.Equal(c, paths, c.listPaths("private"))
	})
}

func TestPruningKeepsTheBaseBackupThatRebuildsALostSegment(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		c.commitWrites(20, testBaseInterval/10, node)
		require.NoError(c, node.replica.UseStorage(func(opened *storage.Storage) error {
			return opened.Private.RemoveLocalSegment(0)
		}))
		c.removeFiles(c.listPaths("private")[0])
		c.requireRestoreEndsWith(getLast(c.commitWrites(20, testRetention/10, node)), Target{})
	})
}

func TestListingWithoutTheBaseBackupsDeletesNoFile(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		writes := c.commitWrites(12, testRetention/10, node)
		var isHidden atomic.Bool
		node.store.setInterceptor(func(_ context.Context, method, key string, send func() error) error {
			if method == "list" && strings.HasSuffix(key, baseDirectory) && !isHidden.Swap(true) {
				return nil
			}
			return send()
		})
		node.SetRole(leader, "self")
		time.Sleep(time.Second)
		require.True(c, isHidden.Load())
		c.requireRestoreEndsWith(writes[3], Target{Until: writes[3].time})
	})
}

func TestFullArchiveIsPruned(t *testing.T) {
	for _, isTrimmed := range []bool{false, true} {
		runWithCompany(t, func(c *testCompany) {
			node := c.startNode(leader)
			c.commitWrites(20, testRetention/10, node)
			maxCount := len(c.listPaths("backup"))
			node.store.setInterceptor(func(_ context.Context, method, _ string, send func() error) error {
				if method == "put" && len(c.listPaths("backup")) >= maxCount-3 {
					return errors.New("the quota is exceeded")
				}
				return send()
			})
			last := getLast(c.commitWrites(2, time.Second, node))
			if require.Error(c, node.uploader.GetStatus().Err); isTrimmed {
				node.TrimLog()
			}
			time.Sleep(2 * testRetention)
			require.Zero(c, node.uploader.GetStatus().Lag)
			c.requireRestoreEndsWith(last, Target{})
		})
	}
}

func TestLaterRestoreShowsThatTheNewestLogObjectIsMissing(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		writes := c.commitWrites(4, 2*time.Second, node)
		node.stop()
		until, newestPath := time.Now(), getLast(c.listPaths("backup/log"))
		time.Sleep(time.Minute)
		c.commitWrites(3, time.Second, c.startRestoredNode(writes...))
		c.requireRestoreEndsWith(getLast(writes), Target{Until: until})
		c.removeFiles(append(c.listPaths("backup/ends"), newestPath)...) // 0.4.0 stores no end marker.
		_, _, err := c.restoreLedger(Target{Until: until})
		require.ErrorContains(c, err, "--until "+FormatTime(writes[2].time))
	})
}

// createArchiveWithoutDuplicates returns the last write, and the path of a state file that both base backups share.
func (c *testCompany) createArchiveWithoutDuplicates() (last write, sharedPath string) {
	node := c.startNode(follower)
	c.commitWrites(3, time.Second, node)
	node.SetRole(leader, "self")
	last = getLast(c.commitWrites(3, testBaseInterval/2, node))
	node.stop()
	require.Len(c, c.listTimelines()[0].bases, 2)
	// 0.4.0 stores no duplicate. A file has one if base backups share it.
	duplicates := slices.DeleteFunc(c.listPaths("backup/files"),
		func(path string) bool { return !strings.Contains(path, ".duplicate") })
	require.NotEmpty(c, duplicates)
	c.removeFiles(duplicates...)
	return last, strings.Replace(duplicates[0], ".duplicate", "", 1)
}

func TestArchiveWithoutDuplicatesSurvivesACorruptSharedFile(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		last, sharedPath := c.createArchiveWithoutDuplicates()
		intact := c.readFile(sharedPath)
		c.flipBit(sharedPath)
		c.requireRestoreEndsWith(last, Target{})

		const headerBytes = 300
		for _, contents := range [][]byte{
			intact[:len(intact)-100], slices.Concat(intact[:headerBytes], make([]byte, 512), intact[headerBytes+512:]),
		} {
			require.NoError(c, durable.WriteBytes(c.store.FS, sharedPath, contents))
			c.requireRestoreEndsWith(last, Target{})
		}
		beyondRepair := slices.Concat(intact[:headerBytes], make([]byte, len(intact)-headerBytes))
		require.NoError(c, durable.WriteBytes(c.store.FS, sharedPath, beyondRepair))
		c.requireRestoreEndsWith(last, Target{})
	})
}

func TestArchiveWithoutDuplicatesSurvivesAMissingSharedFile(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		last, sharedPath := c.createArchiveWithoutDuplicates()
		c.removeFiles(sharedPath)
		c.requireRestoreEndsWith(last, Target{})
	})
}

func TestCorruptSegmentThatOnlyTheArchiveHasIsReportedAndReplaced(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		var isReported atomic.Bool
		destination := c.newDestination()
		destination.Storage.OnSegmentDamage = func(storage.ChainID, uint64, error) { isReported.Store(true) }
		node := &testNode{replica: c.openReplica(destination), store: &faultyStore{Store: c.store}, fs: vfs.NewMem()}
		node.Node = continuoustest.NewNode(node.replica)
		require.NoError(c, node.replica.ActivateLatestRules())
		c.startUploader(node)
		c.commitWrites(20, testBaseInterval/10, node)
		intact := c.readFileFrom(destination.FS, "ledger/current/private/0000000000.segment")
		require.NoError(c, node.replica.UseStorage(func(opened *storage.Storage) error {
			return opened.Private.RemoveLocalSegment(0)
		}))
		path := c.listPaths("private")[0]
		c.flipBit(path)
		corrupt := c.readFile(path)
		for !isReported.Load() {
			require.Less(c, c.writeCount, 50, "no scrub has reported the segment")
			c.commitWrites(1, testBaseInterval/10, node)
		}

		require.NoError(c, node.replica.UseStorage(func(opened *storage.Storage) error {
			openCopy := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(intact)), nil }
			return opened.Private.RepairSegment(c.Context(), 0, openCopy)
		}))
		time.Sleep(probeInterval + time.Second)
		require.False(c, bytes.Equal(corrupt, c.readFile(path)), "the archive still has the corrupt object")
	})
}
