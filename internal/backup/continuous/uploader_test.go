package continuous

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/platform/durable"
)

const (
	leader   = companylog.RoleLeader
	follower = companylog.RoleFollower
)

func TestWriteIsRestorableAfterOneSecond(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		c.commitWrites(1, time.Second, node)
		for range 10 {
			last := getLast(c.commitWrites(1, uploadInterval, node))
			require.Equal(c, last.time, c.requireRestoreEndsWith(last, Target{}).LastTime)
			require.Zero(c, node.uploader.GetStatus().Lag)
		}
		for _, path := range c.listPaths("") {
			require.NotContains(c, string(c.readFile(path)), secretValue)
			require.NotContains(c, string(c.readFile(path)), "booking/")
		}
	})
}

func TestIdleCompanyStoresNoObject(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		c.commitWrites(1, time.Second, c.startNode(leader))
		paths := c.listPaths("")
		time.Sleep(2 * testRetention)
		require.Equal(c, paths, c.listPaths(""))
	})
}

func TestSuccessorContinuesTheTimelineWithoutABaseBackup(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		first, second := c.startNode(leader), c.startNode(follower)
		c.commitWrites(50, 300*time.Millisecond, first, second)
		first.stop()
		require.Positive(c, second.uploader.GetArchivedIndex())
		require.LessOrEqual(c, second.uploader.GetArchivedIndex(), first.uploader.GetArchivedIndex())
		require.Equal(c, Status{}, second.uploader.GetStatus())
		second.SetRole(leader, "second")
		c.requireRestoreEndsWith(getLast(c.commitWrites(1, uploadInterval, second)), Target{})
		require.Len(c, c.listPaths("backup/bases"), 1)
	})
}

func TestDeposedLeaderThatStillUploadsCreatesNoBranch(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		first, second := c.startNode(leader), c.startNode(follower)
		c.commitWrites(5, 300*time.Millisecond, first, second)
		second.SetRole(leader, "second")
		c.commitWrites(10, 300*time.Millisecond, first, second)
		last := getLast(c.commitWrites(10, 300*time.Millisecond, second))
		time.Sleep(uploadInterval)
		require.Len(c, c.listTimelines(), 1)
		c.requireRestoreEndsWith(last, Target{})
	})
}

func TestNodeWithoutALeaderUploadsItsCommittedEntries(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		first, second := c.startNode(leader), c.startNode(follower)
		c.commitWrites(2, time.Second, first, second)
		first.stop()
		second.SetRole(follower, "")
		c.requireRestoreEndsWith(getLast(c.commitWrites(1, uploadInterval, second)), Target{})
	})
}

func TestStoppingLeaderUploadsItsLastEntries(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		c.commitWrites(1, time.Second, node)
		last := getLast(c.commitWrites(1, 0, node))
		node.uploader.UploadLastEntries(c.Context())
		c.requireRestoreEndsWith(last, Target{})
	})
}

func TestOutageShowsItsLagAndLeavesNoGap(t *testing.T) {
	for _, outage := range []interceptor{failRequest, hangRequest} {
		runWithCompany(t, func(c *testCompany) {
			nodes := []*testNode{c.startNode(leader), c.startNode(follower)}
			c.commitWrites(2, 2*pollInterval, nodes...)
			for _, node := range nodes {
				node.store.setInterceptor(outage)
			}
			writes := c.commitWrites(30, time.Second, nodes...)
			for _, node := range nodes {
				status := node.uploader.GetStatus()
				require.InDelta(c, 30, status.Lag.Seconds(), tickInterval.Seconds())
				require.Error(c, status.Err)
				require.EqualValues(c, 2, node.uploader.GetArchivedIndex())
				node.store.setInterceptor(nil)
			}
			time.Sleep(requestTimeout + pollInterval + uploadInterval)
			for _, node := range nodes {
				require.Zero(c, node.uploader.GetStatus().Lag)
				require.NoError(c, node.uploader.GetStatus().Err)
			}
			c.requireRestoreEndsWith(writes[15], Target{Until: writes[15].time})
			c.requireRestoreEndsWith(getLast(writes), Target{})
		})
	}
}

func TestRestartDuringAnOutageKeepsTheLag(t *testing.T) {
	for name, outage := range map[string]interceptor{
		"failure": failRequest, "hang": hangRequest, "no log upload": failKeys(".log"), "no base upload": failKeys(".base"),
	} {
		for _, isTrimmed := range []bool{false, true} {
			if name == "no log upload" && isTrimmed || name == "no base upload" && !isTrimmed {
				continue // The backup needs no such upload.
			}
			t.Run(fmt.Sprint(name, " ", isTrimmed), func(t *testing.T) {
				runWithCompany(t, func(c *testCompany) {
					node := c.startNode(leader)
					c.commitWrites(20, time.Second, node)
					node.store.setInterceptor(failRequest)
					first := c.commitWrites(3, time.Minute, node)[0]
					if isTrimmed {
						node.TrimLog()
					}
					node.store.setInterceptor(outage)
					for _, uptime := range []time.Duration{time.Second, time.Minute} {
						node.stop()
						c.startUploader(node)
						time.Sleep(uptime)
						require.InDelta(c, time.Since(first.time).Seconds(), node.uploader.GetStatus().Lag.Seconds(), 1.1)
					}
					node.store.setInterceptor(nil)
					time.Sleep(2 * maxRetryInterval)
					require.Zero(c, node.uploader.GetStatus().Lag)
				})
			})
		}
	}
}

func TestNodeThatStartsDuringAnOutageDatesTheLagFromItsLog(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		c.commitWrites(2, time.Minute, node)
		node.stop()
		node.store.setInterceptor(failRequest)
		first := c.commitWrites(3, time.Minute, node)[0]
		c.startUploader(node)
		time.Sleep(uploadInterval)
		require.Equal(c, time.Since(first.time), node.uploader.GetStatus().Lag)
	})
}

func TestSuccessorDatesAGapFromTheArchive(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		first, second := c.startNode(leader), c.startNode(follower)
		first.store.setInterceptor(failKeys(".base"))
		second.store.setInterceptor(failKeys(".base"))
		c.commitWrites(30, time.Second, first, second)
		first.stop()
		second.SetRole(leader, "second")
		c.commitWrites(2, time.Second, second)
		require.InDelta(c, 32, second.uploader.GetStatus().Lag.Seconds(), 1.1)
	})
}

func TestTrimmedLogLagsUntilANewBaseBackup(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		beforeGap := getLast(c.commitWrites(3, time.Second, node))
		node.store.setInterceptor(failRequest)
		inGap := c.commitWrites(10, time.Second, node)
		node.TrimLog()
		node.store.setInterceptor(failKeys(".base"))
		last := getLast(c.commitWrites(5, time.Second, node))
		require.InDelta(c, 15, node.uploader.GetStatus().Lag.Seconds(), tickInterval.Seconds())
		_, _, err := c.restoreLedger(Target{})
		require.ErrorContains(c, err, "--until "+FormatTime(beforeGap.time))

		node.store.setInterceptor(nil)
		time.Sleep(maxRetryInterval)
		require.Zero(c, node.uploader.GetStatus().Lag)
		require.Len(c, c.listTimelines(), 2)
		c.requireRestoreEndsWith(last, Target{})
		c.requireRestoreEndsWith(beforeGap, Target{Until: beforeGap.time})
		_, _, err = c.restoreLedger(Target{Until: inGap[5].time})
		require.ErrorContains(c, err, "has a gap")
	})
}

func TestBaseBackupUploadsNoFileTwice(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		var putCount atomic.Int64
		node.store.setInterceptor(func(_ context.Context, method, key string, send func() error) error {
			if method == "put" && !isMarkerPath(key) {
				putCount.Add(1)
			}
			return send()
		})
		c.commitWrites(30, 5*time.Second, node)
		require.Len(c, c.listPaths("backup/bases"), 3)
		require.NotEmpty(c, c.listPaths("private"))
		require.Len(c, c.listPathsWithoutMarkers(""), int(putCount.Load()))
	})
}

func TestLeaderReplacesDeletedObjects(t *testing.T) {
	for _, directory := range []string{"backup/files", "backup/bases", "backup/log", ""} {
		runWithCompany(t, func(c *testCompany) {
			node := c.startNode(leader)
			last := getLast(c.commitWrites(20, time.Second, node))
			time.Sleep(2 * testBaseInterval)
			for _, path := range c.listPaths(directory) {
				require.NoError(c, c.store.FS.Remove(path))
			}
			time.Sleep(2 * testBaseInterval)
			c.requireRestoreEndsWith(last, Target{})
		})
	}
}

func TestBaseBackupReplacesACorruptFile(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		last := getLast(c.commitWrites(3, time.Second, node))
		for _, path := range c.listPaths("backup/files") {
			require.NoError(c, durable.WriteBytes(c.store.FS, path, c.readFile(path)[1:]))
		}
		time.Sleep(testBaseInterval)
		c.requireRestoreEndsWith(last, Target{})
	})
}

// The leader dies after each of its changes of the store in turn. Those include base backups and deletions.
func TestKillAtEachStepLosesOnlyTheLag(t *testing.T) {
	for changeLimit, isKilled := int64(0), true; isKilled; changeLimit++ {
		isKilled = false
		t.Run(fmt.Sprint(changeLimit), func(t *testing.T) {
			runWithCompany(t, func(c *testCompany) {
				first, second := c.startNode(leader), c.startNode(follower)
				var changeCount, deleteCount atomic.Int64
				first.store.setInterceptor(func(_ context.Context, method, _ string, send func() error) error {
					if method != "list" && changeCount.Add(1) > changeLimit {
						return errStoreDown
					} else if method == "delete" {
						deleteCount.Add(1)
					}
					return send()
				})
				var writes []write
				for len(writes) < 12 && changeCount.Load() <= changeLimit {
					writes = append(writes, c.commitWrites(1, 29*time.Second, first, second)...)
				}
				first.stop()
				if count := len(writes); count > 1 {
					stateDigest, _, err := c.restoreLedger(Target{})
					require.NoError(c, err)
					require.Contains(c, []uint64{writes[count-2].stateDigest, writes[count-1].stateDigest}, stateDigest)
				}
				second.SetRole(leader, "second")
				c.requireRestoreEndsWith(getLast(c.commitWrites(1, 2*uploadInterval, second)), Target{})
				isKilled = changeCount.Load() > changeLimit
				require.True(c, isKilled || deleteCount.Load() > 0)
			})
		})
	}
}
