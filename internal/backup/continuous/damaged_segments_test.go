package continuous

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/backup/continuous/continuoustest"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
)

// startWithDamagedSegment returns a leader whose base backup lacks its first private segment, because damage has
// changed that file. repairedContents has lost only the segment's first block.
func (c *testCompany) startWithDamagedSegment(
	damage func(contents []byte),
) (node *testNode, writeSegment func([]byte), repairedContents []byte) {
	destination := c.newDestination()
	node = &testNode{replica: c.openReplica(destination), store: &faultyStore{Store: c.store}, fs: vfs.NewMem()}
	node.Node = continuoustest.NewNode(node.replica)
	require.NoError(c, node.replica.ActivateLatestRules())
	node.SetRole(follower, "leader")
	c.startUploader(node)
	c.commitWrites(20, 0, node)
	path := destination.Directory + "/current/private/0000000000.segment"
	writeSegment = func(contents []byte) { require.NoError(c, durable.WriteBytes(destination.FS, path, contents)) }
	contents, repairedContents := c.readFileFrom(destination.FS, path), c.readFileFrom(destination.FS, path)
	repairedContents[len(contents)/4] ^= 1
	copy(contents, repairedContents)
	damage(contents)
	writeSegment(contents)
	node.SetRole(leader, "self")
	c.commitWrites(3, time.Second, node)
	c.onLostSegment = func(storage.ChainID, uint64, error) {}
	return node, writeSegment, repairedContents
}

// readLastEntryOfFirstSegment reads the private chain of opened.
func (c *testCompany) readLastEntryOfFirstSegment(opened *storage.Storage) error {
	segment, err := opened.Private.GetSegment(0)
	require.NoError(c, err)
	_, err = opened.Private.Get(c.Context(), segment.End-1)
	return err
}

func TestPartlyRepairedSegmentIsStoredBeforeTheNextBaseBackup(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		_, writeSegment, repairedContents := c.startWithDamagedSegment(func(contents []byte) { clear(contents) })
		writeSegment(repairedContents)
		time.Sleep(2 * probeInterval)
		require.Len(c, c.listTimelines()[0].bases, 1)
		destination := c.newDestination()
		_, err := c.repository.Restore(c.Context(), Target{}, destination)
		require.NoError(c, err)
		require.NoError(c, c.openReplica(destination).UseStorage(c.readLastEntryOfFirstSegment))
	})
}

func TestReplayCanReadTheIntactBlocksOfALostSegment(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		c.startWithDamagedSegment(func([]byte) {})
		destination, readCount := c.newDestination(), 0
		destination.Replica.IsAwaited = func(replica.RequestKey) bool { // The replay calls it for each write.
			_, err := destination.FS.Stat(destination.Directory + "/current/private/0000000000.segment")
			require.NoError(c, err)
			readCount++
			return false
		}
		_, err := c.repository.Restore(c.Context(), Target{}, destination)
		require.NoError(c, err)
		require.Positive(c, readCount)
	})
}

func TestCorruptCopyOfADamagedSegmentIsReplacedAtTheNextCheck(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node, _, _ := c.startWithDamagedSegment(func([]byte) {})
		segment := node.uploader.getState().missingSegments[storage.PrivateChain][0]
		c.flipBit(c.listPaths("backup/" + getDamagedCopyDirectory(storage.PrivateChain, segment))[0])
		time.Sleep(testBaseInterval + probeInterval)
		destination := c.newDestination()
		_, err := c.repository.Restore(c.Context(), Target{}, destination)
		require.NoError(c, err)
		require.NoError(c, c.openReplica(destination).UseStorage(c.readLastEntryOfFirstSegment))
	})
}
