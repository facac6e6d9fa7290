package companylog

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/network/identity"
)

func TestRestoredNodeIgnoresTheMembershipOfASurvivor(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		restored, survivor := c.nodes[0], c.nodes[1]
		lost := survivor.core.saved.configuration.buildSuccessor()
		lost.members = lost.members[1:]

		members := []Member{{Name: "a"}, {Name: "d"}, {Name: "e"}}
		restored.disk, restored.counter = diskImage{fs: vfs.NewCrashableMem()}, new(MemorySyncCounter)
		require.NoError(t, BootstrapAt(restored.disk.fs, logDirectory, restored.name, members, GetGenerationStart(2)))
		restored.start()
		expected := restored.core.GetStatus().Members
		bundle := []message{&preVoteRequest{term: 1, configuration: lost}}
		restored.core.Receive(survivor.name, encodeBundle(survivor.core.getBundleHeader(), bundle))
		require.Equal(t, expected, restored.core.GetStatus().Members)
	})
}

func TestRestoreOfOneNodeChangesNothingOnTheOthers(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		leader, restored := c.findLeader(), c.listFollowers()[0]
		term := leader.core.saved.Term
		restored.wipe()
		members := []Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}
		require.NoError(t, BootstrapAt(restored.disk.fs, logDirectory, restored.name, members, GetGenerationStart(2)))
		restored.start()
		require.NoError(t, restored.core.Vouch())
		c.requireNoLeader(restored)
		require.Contains(t, restored.core.GetStatus().Reason, "holds generation 1")
		c.commitRecords(1)
		require.Equal(t, term, leader.core.saved.Term)
	})
}

func TestNoRecordCommitsUntilAMajorityHasTheBaseState(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, generation := range []uint64{1, 2} { // A snapshot join and a restore.
			c, start := newCluster(t, engine, 3, 1), GetGenerationStart(generation)
			c.indexOffset, c.committed = start.Index-1, []string{"base state"}
			first, members := c.nodes[0], []Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}
			for _, node := range c.nodes {
				node.wipe()
				require.NoError(t, BootstrapAt(node.disk.fs, logDirectory, node.name, members, start))
				node.isRestoreStalled = true
			}
			first.disk.durableRecords = c.committed
			for _, node := range c.nodes {
				node.start()
			}
			c.runFor(10 * time.Second)
			require.ErrorIs(t, first.core.Propose([]byte("record")), ErrNotLeader)
			require.Contains(t, first.core.GetStatus().Reason, "waiting for a majority of the nodes to copy")

			c.nodes[1].isRestoreStalled = false
			c.commitRecords(1)
			first.wipe()
			first.start()
			first.isRestoreStalled, c.nodes[2].isRestoreStalled = false, false
			c.commitRecords(1)
			c.waitUntilHealthy()
		}
	})
}

func TestLogOfAnotherGenerationThanItsStateIsRefused(t *testing.T) {
	node := startCluster(t, engines[0], 1).nodes[0]
	options := node.core.options
	options.FS = vfs.NewMem()
	require.NoError(t, BootstrapAt(options.FS, logDirectory, "a", []Member{{Name: "a"}}, GetGenerationStart(2)))
	_, err := OpenCore(options)
	require.ErrorContains(t, err, "the log is of generation 2, but the ledger beside it is of generation 1")
}

func TestLogOfAnotherIdentityIsRefused(t *testing.T) {
	node := startCluster(t, engines[0], 1).nodes[0]
	for field, modify := range map[string]func(*identity.Identity){
		"consortium is":  func(other *identity.Identity) { other.Consortium[0]++ },
		"company is":     func(other *identity.Identity) { other.Company = "port1" },
		"company secret": func(other *identity.Identity) { other.Secret[0]++ },
	} {
		options := node.core.options
		options.FS = node.copyDisk().fs
		modify(&options.Identity)
		_, err := OpenCore(options)
		require.ErrorIs(t, err, identity.ErrMismatch)
		require.ErrorContains(t, err, field)
	}
}

func TestLogOfAnotherNodeIsRefused(t *testing.T) {
	c := startCluster(t, engines[0], 3)
	options := c.nodes[0].core.options
	options.FS = c.nodes[1].copyDisk().fs
	_, err := OpenCore(options)
	require.ErrorContains(t, err, "the log belongs to node b, expected a")
}

func TestRestoredNodeSendsEntriesOnlyToMembers(t *testing.T) {
	c := newCluster(t, engines[0], 3, 1)
	node := c.nodes[0]
	node.wipe()
	members := []Member{{Name: "a"}, {Name: "b"}}
	require.NoError(t, BootstrapAt(node.disk.fs, logDirectory, node.name, members, GetGenerationStart(2)))
	node.start()
	node.core.TakePackets()
	request := encodeBundle(node.core.getBundleHeader(), []message{&entryRequest{index: GetGenerationStart(2).Index}})
	node.core.Receive("c", request)
	require.Empty(t, node.core.TakePackets())
	node.core.Receive("b", request)
	require.NotEmpty(t, node.core.TakePackets())
}
