package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/assembly/assemblytest"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/config"
)

func TestInterruptedRestoreCanBeRepeatedButNotStarted(t *testing.T) {
	s := createTestSettings(t, "node1")
	backupDirectory := assemblytest.CreateLedger(t, s.Settings)
	restore := func() error {
		_, err := Restore(t.Context(), RestoreOptions{ConfigFile: s.Config.File, Directory: backupDirectory})
		return err
	}
	require.NoError(t, restore())
	// Each round leaves one step less of the restore.
	for _, directories := range [][]string{nil, {s.GetLogDirectory()}, {s.GetLogDirectory(), s.GetStorageDirectory()}} {
		require.ErrorIs(t, s.RunSetup(2, func() error { return os.ErrClosed }), os.ErrClosed)
		for _, directory := range directories {
			require.NoError(t, os.RemoveAll(directory))
		}
		require.ErrorContains(t, s.CheckSetupComplete(), "was interrupted")
		require.NoError(t, restore())
		require.NoError(t, s.CheckSetupComplete())
		require.ErrorIs(t, companylog.CheckNotBootstrapped(s.FS, s.GetLogDirectory()), companylog.ErrAlreadyBootstrapped)
	}
	require.ErrorContains(t, restore(), "must not exist")
}

func TestRepetitionOfACompleteRestoreNamesItsID(t *testing.T) {
	s := createTestSettings(t, "node1")
	options := RestoreOptions{ConfigFile: s.Config.File, Directory: assemblytest.CreateLedger(t, s.Settings)}
	id, err := Restore(t.Context(), options)
	require.NoError(t, err)
	_, err = Restore(t.Context(), options)
	require.ErrorContains(t, err, "--restore-id "+id.String())
}

func TestRestoreWithoutABackupNeedsAnotherFounder(t *testing.T) {
	s := createTestSettings(t, "node1")
	_, err := Restore(t.Context(), RestoreOptions{ConfigFile: s.Config.File, HasNoBackup: true})
	require.ErrorContains(t, err, "under another name")
	require.NoDirExists(t, s.GetLogDirectory())
}

func TestEachRestoreDrawsAnIDAboveTheGenerationOfItsBackup(t *testing.T) {
	s := createTestSettings(t, "node1")
	options := RestoreOptions{ConfigFile: s.Config.File, Directory: assemblytest.CreateLedger(t, s.Settings)}
	for _, step := range []struct{ minimum, expected uint64 }{{0, 2}, {0, 3}, {500, 500}, {2, 501}} {
		options.Generation = step.minimum
		id, err := Restore(t.Context(), options)
		require.NoError(t, err)
		require.True(t, id.IsRandom())
		require.Equal(t, step.expected, id.GetGeneration())
		stored, err := config.ReadRestoreID(s.Config.DataDirectory)
		require.NoError(t, err)
		require.Equal(t, id, stored)
		options.Directory = filepath.Join(t.TempDir(), "ledger")
		require.NoError(t, os.Rename(s.GetStorageDirectory(), options.Directory))
		require.NoError(t, os.RemoveAll(s.GetLogDirectory()))
	}
}

func TestOnlyTheOtherNodesTakeARestoreID(t *testing.T) {
	id := consortium.NewRestoreID(3, 7)
	require.ErrorContains(t, (&RestoreOptions{HasNoBackup: true, RestoreID: id}).checkForNode("node1", "node1"), "draws")
	for options, expected := range map[*RestoreOptions]string{
		{}: "needs --restore-id", {RestoreID: 3, Generation: 3}: "needs --restore-id", {Generation: 1}: "expected 2 to",
		{RestoreID: id, Generation: 4}: "at least 4", {RestoreID: consortium.NewRestoreID(1, 7)}: "at least 2",
	} {
		require.ErrorContains(t, options.checkForNode("node2", "node1"), expected)
	}
	for _, options := range []RestoreOptions{{RestoreID: id}, {Generation: 3}, {RestoreID: id, Generation: 2}} {
		require.NoError(t, options.checkForNode("node2", "node1"))
	}
}

func TestRestoreRefusesAFirstNodeWhoseCertificateIsRevoked(t *testing.T) {
	s := createTestSettings(t, "node1")
	options := RestoreOptions{ConfigFile: s.Config.File, Directory: assemblytest.CreateLedger(t, s.Settings)}
	restoreAfterRemoval := func(removalTime time.Time) error {
		list := revocation.List{RemovalTimes: map[string]time.Time{s.Config.Name: removalTime}}
		require.NoError(t, revocation.WriteList(s.FS, options.Directory, list))
		_, err := Restore(t.Context(), options)
		return err
	}
	require.ErrorContains(t, restoreAfterRemoval(time.Now().Add(time.Minute)), "delete it from peers")
	require.NoDirExists(t, s.GetLogDirectory())
	require.NoError(t, restoreAfterRemoval(time.Now().Add(-24*time.Hour)), "the certificate is newer than the removal")
}
