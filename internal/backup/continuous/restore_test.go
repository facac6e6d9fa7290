package continuous

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/backup/continuous/continuoustest"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

func TestRestoreEndsAtEachRequestedTime(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		_, _, err := c.restoreLedger(Target{})
		require.ErrorContains(c, err, "no base backup")
		node := c.startNode(leader)
		first := c.commitWrites(1, testBaseInterval-3*time.Second, node)[0]
		writes := c.commitWrites(20, 310*time.Millisecond, node)
		time.Sleep(uploadInterval)
		require.Len(c, c.listTimelines()[0].BaseTimes, 2)
		for _, expected := range writes {
			c.requireRestoreEndsWith(expected, Target{Until: expected.time})
			c.requireRestoreEndsWith(expected, Target{Until: expected.time.Add(309 * time.Millisecond)})
		}
		_, _, err = c.restoreLedger(Target{Until: first.time.Add(-time.Second)})
		require.ErrorContains(c, err, "precedes the first base backup")
	})
}

// createBranches rolls a company back to the middle of a log object, and returns the last write of each branch.
func (c *testCompany) createBranches() (lost, current write, node *testNode) {
	node = c.startNode(leader)
	writes := c.commitWrites(20, 300*time.Millisecond, node)
	time.Sleep(testBaseInterval)
	node.stop()
	node = c.startNode(leader, writes[:9]...)
	return getLast(writes), getLast(c.commitWrites(3, time.Second, node)), node
}

func TestOperatorChoosesAmongTheBranchesOfARollback(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		lost, current, node := c.createBranches()
		timelines := c.listTimelines()
		require.Len(c, timelines, 2)
		_, _, err := c.restoreLedger(Target{})
		require.ErrorContains(c, err, "--timeline among "+timelines[0].ID)
		_, _, err = c.restoreLedger(Target{TimelineID: "other"})
		require.ErrorContains(c, err, `no timeline "other"`)
		c.requireRestoreEndsWith(lost, Target{TimelineID: timelines[0].ID})
		c.requireRestoreEndsWith(current, Target{TimelineID: timelines[1].ID})
		c.requireRestoreEndsWith(getLast(c.commitWrites(20, time.Second, node)), Target{TimelineID: timelines[1].ID})
	})
}

func TestRollbackToBeforeEveryBaseBackupIsNotTheDefault(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		writes := c.commitWrites(20, testRetention/10, node)
		node.stop()
		node = c.startNode(leader, writes[0])
		c.commitWrites(25, testBaseInterval/20, node) // Its next base backup has more entries than the lost history.
		node.stop()
		lostID := c.listTimelines()[0].ID
		_, _, err := c.restoreLedger(Target{})
		require.ErrorContains(c, err, "--timeline among "+lostID)
		c.requireRestoreEndsWith(getLast(writes), Target{TimelineID: lostID})
		c.requireRestoreEndsWith(getLast(c.commitWrites(3, time.Second, c.startRestoredNode(writes...))), Target{})
	})
}

func TestBaseBackupReplacesACorruptArchivedSegment(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		c.commitWrites(20, testBaseInterval/10, node)
		path := c.listPaths("private")[0]
		contents := c.readFile(path)
		contents[len(contents)/2] ^= 1
		require.NoError(c, durable.WriteBytes(c.store.FS, path, contents))
		c.requireRestoreEndsWith(getLast(c.commitWrites(10, testBaseInterval/2, node)), Target{})
		require.NoError(c, node.uploader.GetStatus().Err)
	})
}

func TestTimelineOfARestoredLedgerIsTheDefault(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		earlier := c.commitWrites(5, time.Second, node)
		node.stop()
		later := c.commitWrites(3, time.Second, c.startRestoredNode(earlier[:2]...))
		c.requireRestoreEndsWith(getLast(later), Target{})
		c.requireRestoreEndsWith(earlier[2], Target{Until: earlier[2].time})
		c.requireRestoreEndsWith(getLast(earlier), Target{TimelineID: c.listTimelines()[0].ID})
	})
}

func TestTimelineOfANewLedgerIsNotTheDefault(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		writeAndStop := func(node *testNode) []write {
			defer node.stop()
			return c.commitWrites(3, time.Second, node)
		}
		original := writeAndStop(c.startNode(leader))
		mistaken := writeAndStop(c.startNode(leader))
		originalID := c.listTimelines()[0].ID
		_, _, err := c.restoreLedger(Target{})
		require.ErrorContains(c, err, "--timeline among "+originalID)
		c.requireRestoreEndsWith(getLast(mistaken), Target{TimelineID: c.listTimelines()[1].ID})

		writeAndStop(c.startRestoredNode(mistaken...))
		_, _, err = c.restoreLedger(Target{Until: time.Now()})
		require.ErrorContains(c, err, "--timeline among "+originalID)
		c.requireRestoreEndsWith(getLast(original), Target{TimelineID: originalID})

		c.requireRestoreEndsWith(getLast(writeAndStop(c.startRestoredNode(original...))), Target{})
	})
}

func TestLossOfAnyObjectShortensNoRestoreSilently(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		writes := c.commitWrites(14, 7*time.Second, node)
		node.stop()
		refusalCount := 0
		for _, path := range c.listPaths("") {
			original := c.readFile(path)
			flipped := slices.Clone(original)
			flipped[len(flipped)-20] ^= 1
			for _, contents := range [][]byte{nil, {}, flipped, original[:len(original)-1]} {
				require.NoError(c, c.store.FS.Remove(path))
				if contents != nil {
					require.NoError(c, durable.WriteBytes(c.store.FS, path, contents))
				}
				stateDigest, _, err := c.restoreLedger(Target{})
				switch {
				case err == nil:
					require.Equal(c, getLast(writes).stateDigest, stateDigest, path)
				case strings.HasSuffix(path, ".log"):
					refusalCount++
					until, parseErr := time.Parse(time.RFC3339, getLast(strings.Fields(err.Error())))
					require.NoError(c, parseErr, err)
					lostIndex := slices.IndexFunc(writes, func(w write) bool { return w.time.After(until) })
					require.Contains(c, path, formatLogBound(uint64(lostIndex+1)))
					c.requireRestoreEndsWith(writes[lostIndex-1], Target{Until: until})
				default:
					require.NoError(c, err, path)
				}
				require.NoError(c, durable.WriteBytes(c.store.FS, path, original))
			}
		}
		require.Positive(c, refusalCount)
	})
}

func TestRestoreToAnyTimeKeepsEveryArchivedRemoval(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		// Neither timeline knows the other's removal, and no base backup follows either.
		var writes []write
		removeAndStop := func(name string, node *testNode) {
			writes = append(writes, c.commitWrites(2, time.Second, node)...)
			c.revocations.Store(&revocation.List{RemovalTimes: map[string]time.Time{name: time.Now()}})
			require.NoError(c, node.CommitEntry(nil))
			time.Sleep(uploadInterval)
			node.stop()
			c.revocations.Store(&revocation.List{})
		}
		removeAndStop("node4", c.startNode(leader))
		removeAndStop("node5", c.startRestoredNode(writes...))
		for _, target := range []Target{{}, {Until: writes[1].time}} {
			destination := c.newDestination()
			_, err := c.repository.Restore(c.Context(), target, destination)
			require.NoError(c, err)
			list := c.readFileFrom(destination.FS, destination.Directory+"/"+revocation.FileName)
			require.Regexp(c, "node4.*node5", string(list))
		}
	})
}

func TestLostSegmentNeedsTheOperatorsConsent(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(follower)
		c.commitWrites(20, 0, node)
		node.SetRole(leader, "self")
		last := getLast(c.commitWrites(3, time.Second, node))
		require.NoError(c, c.store.FS.Remove(getLast(c.listPaths("private"))))
		_, _, err := c.restoreLedger(Target{})
		require.ErrorContains(c, err, "--accept-lost-segments")
		c.onLostSegment = func(storage.ChainID, uint64, error) {}
		c.requireRestoreEndsWith(last, Target{})
	})
}

func TestBaseBackupIsMadeDespiteALostBlock(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		destination := c.newDestination()
		node := &testNode{replica: c.openReplica(destination), store: &faultyStore{Store: c.store}, fs: vfs.NewMem()}
		node.Node = continuoustest.NewNode(node.replica)
		require.NoError(c, node.replica.ActivateLatestRules())
		node.SetRole(follower, "leader")
		c.startUploader(node)
		c.commitWrites(20, 0, node)
		path := destination.Directory + "/current/private/0000000000.segment"
		contents := c.readFileFrom(destination.FS, path)
		contents[len(contents)/2] ^= 1
		require.NoError(c, durable.WriteBytes(destination.FS, path, contents))

		node.SetRole(leader, "self")
		last := getLast(c.commitWrites(3, time.Second, node))
		_, _, err := c.restoreLedger(Target{})
		require.ErrorContains(c, err, "--accept-lost-segments")
		require.ErrorContains(c, node.uploader.GetStatus().Err, "lacks 1 of the private chain's segments")
		c.onLostSegment = func(storage.ChainID, uint64, error) {}
		c.requireRestoreEndsWith(last, Target{})
	})
}

func TestRestoreNeedsTheCompanySecret(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		c.commitWrites(3, time.Second, c.startNode(leader))
		c.options.Secret = ledger.NewSecret([32]byte{2})
		c.repository = c.newRepository(c.store)
		_, _, err := c.restoreLedger(Target{})
		require.ErrorContains(c, err, "another company secret")
	})
}

func TestFileIsCompleteOnlyIfItsSourceWasIntact(t *testing.T) {
	for _, size := range []int{1, partBytes, partBytes + 1} {
		runWithCompany(t, func(c *testCompany) {
			expected := bytes.Repeat([]byte("0123456"), size/7+1)[:size]
			for _, sourceErr := range []error{storage.ErrDamaged, nil} {
				file, err := c.repository.uploadFile(c.Context(), "id", func(output io.Writer) error {
					_, err := output.Write(expected)
					require.NoError(c, err)
					return sourceErr
				})
				require.Equal(c, sourceErr, err)
				parts, err := c.repository.listParts(c.Context())
				require.NoError(c, err)
				require.Equal(c, sourceErr == nil, parts.containsFiles(storedFile{"id", int64(size)}))
				require.NoError(c, c.repository.readFile(c.Context(), file, func(open func() io.Reader) error {
					actual, err := io.ReadAll(open())
					require.Equal(c, sourceErr == nil, bytes.Equal(expected, actual))
					return err
				}))
			}
		})
	}
}
