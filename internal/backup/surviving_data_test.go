package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/assembly/assemblytest"
)

func TestRestoreKeepsALedgerWithATemporaryName(t *testing.T) {
	for _, isSource := range []bool{false, true} {
		s := createTestSettings(t, "node1")
		survivor := s.GetStorageDirectory() + ".tmp"
		require.NoError(t, os.MkdirAll(s.Config.DataDirectory, 0o700))
		require.NoError(t, os.Rename(assemblytest.CreateLedger(t, s.Settings), survivor))
		options := RestoreOptions{ConfigFile: s.Config.File, Directory: survivor}
		if !isSource {
			options.Directory = assemblytest.CreateLedger(t, s.Settings)
		}
		_, err := Restore(t.Context(), options)
		require.NoError(t, err)
		_, err = Verify(t.Context(), VerifyOptions{ConfigFile: s.Config.File, Directory: survivor})
		require.NoError(t, err)
	}
}

func TestRepeatedRestoreKeepsALedgerThatWasMovedBack(t *testing.T) {
	s := createTestSettings(t, "node1")
	require.ErrorIs(t, s.RunSetup(2, func() error { return os.ErrClosed }), os.ErrClosed)
	require.NoError(t, os.Rename(assemblytest.CreateLedger(t, s.Settings), s.GetStorageDirectory()))
	_, err := Restore(t.Context(), RestoreOptions{ConfigFile: s.Config.File, Directory: s.GetStorageDirectory()})
	require.ErrorContains(t, err, "move the data directory aside")
	_, err = Restore(t.Context(), RestoreOptions{
		ConfigFile: s.Config.File, Directory: assemblytest.CreateLedger(t, s.Settings),
	})
	require.NoError(t, err)
	kept, err := filepath.Glob(filepath.Join(s.Config.DataDirectory, "interrupted-setup-*", "ledger"))
	require.NoError(t, err)
	require.Len(t, kept, 1)
	_, err = Verify(t.Context(), VerifyOptions{ConfigFile: s.Config.File, Directory: kept[0]})
	require.NoError(t, err)
}
