package continuous

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// undatedIDKeyspace has the request ids of commitWrites.
const undatedIDKeyspace = 'n'

// restoreRows returns the records and the request ids of the restored ledger.
func (c *testCompany) restoreRows() (map[string]string, error) {
	destination, rows := c.newDestination(), map[string]string{}
	if _, err := c.repository.Restore(c.Context(), Target{}, destination); err != nil {
		return nil, err
	}
	return rows, c.openReplica(destination).UseStorage(func(opened *storage.Storage) error {
		for _, keyspace := range []byte{execution.PrivateKeyPrefix, undatedIDKeyspace} {
			iterator := opened.State.NewIterator([]byte{keyspace}, []byte{keyspace + 1})
			for iterator.Next() {
				rows[string(iterator.Key())] = string(iterator.Value())
			}
			require.NoError(c, iterator.Close())
		}
		return nil
	})
}

// loseSharedStateFile archives a ledger under ruleVersion, and removes a file of keyspace that all its base backups
// have. It returns the rows that a restore gave before.
func (c *testCompany) loseSharedStateFile(ruleVersion int, keyspace byte) map[string]string {
	node := c.newUnactivatedNode()
	node.SetRole(follower, "leader")
	require.NoError(c, node.CommitEntry(replica.EncodeLogEntry(replica.Stamp{Time: time.Now(), RequestWindow: time.Hour},
		[][]byte{replica.EncodeActivationRecord(replica.Rules{Version: ruleVersion})})))
	c.startUploader(node)
	c.commitWrites(12, time.Second, node)
	node.SetRole(leader, "self")
	c.commitWrites(3, testBaseInterval/2, node)
	node.stop()
	rows, err := c.restoreRows()
	require.NoError(c, err)
	require.GreaterOrEqual(c, len(rows), 2*c.writeCount)

	manifest, err := c.repository.readManifest(c.Context(), c.listTimelines()[0].bases[0])
	require.NoError(c, err)
	tables := manifest.inventory.Manifest.State
	files := slices.DeleteFunc(tables.ListFiles(), func(file blob.Descriptor) bool {
		_, lost := tables.RemoveFiles([]blob.Descriptor{file})
		return !slices.Contains(lost.Keyspaces, keyspace)
	})
	paths := slices.DeleteFunc(c.listPaths("backup/files"),
		func(path string) bool { return !strings.Contains(path, c.repository.getStateFile(files[0]).id) })
	require.Len(c, paths, 2, "only a shared file has a duplicate")
	c.removeFiles(paths...)
	return rows
}

func TestRestoreComputesAStateFileThatEveryBaseBackupLacks(t *testing.T) {
	for _, lost := range []struct {
		ruleVersion int
		keyspace    byte
	}{{5, execution.PrivateKeyPrefix}, {replica.LatestRuleVersion, undatedIDKeyspace}} {
		runWithCompany(t, func(c *testCompany) {
			expected := c.loseSharedStateFile(lost.ruleVersion, lost.keyspace)
			rows, err := c.restoreRows()
			require.NoError(c, err)
			require.Equal(c, expected, rows)
			require.NoError(c, c.repository.RestoreTimeline(c.Context(), c.listTimelines()[0], c.newDestination()))
		})
	}
}

func TestArchiveWithoutAJournalSurvivesAMissingFileOfRequestIDs(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		c.loseSharedStateFile(5, undatedIDKeyspace)
		_, err := c.restoreRows()
		if err != nil {
			require.ErrorIs(c, err, replica.ErrRowsLost)
			require.ErrorContains(c, err, "backup/files/")
		}
		knownbug.ExpectFailure(c, func(t require.TestingT) { require.NoError(t, err) })
	})
}
