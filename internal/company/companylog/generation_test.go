package companylog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

func TestRestoredNodeIgnoresTheMembershipOfASurvivor(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		restored, survivor := c.nodes[0], c.nodes[1]
		lost := survivor.core.saved.configuration.buildSuccessor()
		lost.members = lost.members[1:]

		members := []Member{{Name: "a"}, {Name: "d"}, {Name: "e"}}
		restored.disk, restored.counter = diskImage{fs: vfs.NewCrashableMem()}, new(MemorySyncCounter)
		require.NoError(t, BootstrapAt(restored.disk.fs, logDirectory, restored.name, members, wal.Snapshot{Index: 2 << 44, Term: 2 << 32}))
		restored.start()
		expected := restored.core.GetStatus().Members
		restored.core.Receive(survivor.name, encodeBundle(restored.core.engineChecksum, []message{&preVoteRequest{term: 1, configuration: lost}}))
		require.Equal(t, expected, restored.core.GetStatus().Members)
	})
}
