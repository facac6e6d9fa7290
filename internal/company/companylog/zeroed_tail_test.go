package companylog

import (
	"errors"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// zeroFramesAfter is damageFramesAfter for damage that leaves no header.
func (n *testNode) zeroFramesAfter(number uint64) {
	t, path := n.cluster.t, n.disk.fs.PathJoin(logDirectory, currentDirectory, "00000001.wal")
	file, err := n.disk.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	contents, err := io.ReadAll(file)
	require.NoError(t, err)
	clear(contents[int(number)*2*blockBytes:])
	_, err = file.WriteAt(contents, 0)
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

func TestVouchRefusesAZeroedLogThatEndsBeforeItsLedger(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := damageTermChangeOnTwoNodes(t, engine, (*testNode).zeroFramesAfter)
		c.requireNoLeader(c.nodes...)
		core := c.nodes[1].core
		if err := core.Vouch(); err == nil {
			require.Less(t, core.log.GetLastIndex(), core.applies.appliedIndex)
		}
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.NotEqual(t, diskVerified, core.diskState) })
	})
}
