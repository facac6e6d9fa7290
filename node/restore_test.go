package node

import (
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/companylog"
)

func TestInterruptedRestoreCanBeRepeatedButNotStarted(t *testing.T) {
	s := createTestSettings(t, "node1")
	backupDirectory := createTestBackup(t, s)
	restore := func() error { return RestoreBackup(t.Context(), s.config.File, Extensions{}, backupDirectory, 2) }
	require.NoError(t, restore())
	// Each round leaves one step less of the restore.
	for _, directories := range [][]string{nil, {s.getLogDirectory()}, {s.getLogDirectory(), s.getStorageDirectory()}} {
		require.ErrorIs(t, s.runSetup(2, func() error { return os.ErrClosed }), os.ErrClosed)
		for _, directory := range directories {
			require.NoError(t, os.RemoveAll(directory))
		}
		require.ErrorContains(t, Run(t.Context(), Options{ConfigFile: s.config.File}), "was interrupted")
		require.NoError(t, restore())
		require.NoError(t, s.checkSetupComplete())
		require.ErrorIs(t, companylog.CheckNotBootstrapped(s.fs, s.getLogDirectory()), companylog.ErrAlreadyBootstrapped)
	}
	require.ErrorContains(t, restore(), "must not exist")
}

func TestRestoreWithoutABackupNeedsAnotherFounder(t *testing.T) {
	s := createTestSettings(t, "node1")
	require.ErrorContains(t, RestoreWithoutBackup(t.Context(), s.config.File, Extensions{}, 2), "under another name")
	require.NoDirExists(t, s.getLogDirectory())
}

func TestUnreadableStateIsNotTakenForALackOfSigningKeys(t *testing.T) {
	s := createTestSettings(t, "node1")
	opened, err := s.openReplicaIn(createTestBackup(t, s), s.getStorageOptions(), nil)
	require.NoError(t, err)
	n := &node{settings: s, replica: opened}
	n.revocations.Store(&revocationList{})
	require.NoError(t, opened.Close())
	synctest.Test(t, func(t *testing.T) {
		n.ctx = t.Context()
		keyCounts := make(chan int, 1)
		go func() { keyCounts <- len(n.loadSigningKeys()) }()
		synctest.Wait()
		require.Empty(t, keyCounts)
		require.NoError(t, opened.Reload(func() error { return nil }))
		require.Equal(t, 1, <-keyCounts)
		require.NoError(t, opened.Close())
	})
}

func TestKeyThatAnotherNodeHasRetiredIsNotUsed(t *testing.T) {
	s := createTestSettings(t, "node1")
	opened, err := s.openReplicaIn(createTestBackup(t, s), s.getStorageOptions(), nil)
	require.NoError(t, err)
	defer opened.Close()
	n := &node{settings: s, replica: opened, ctx: t.Context()}
	n.revocations.Store(&revocationList{})
	require.Len(t, n.loadSigningKeys(), 1)
	n.revocations.Store(&revocationList{RetiredKeys: n.listPublicSigningKeys()})
	require.Empty(t, n.loadSigningKeys())
}
