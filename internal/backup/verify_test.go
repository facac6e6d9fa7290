package backup

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/assembly/assemblytest"
)

func createTestSettings(t *testing.T, nodeNames ...string) *settings {
	return &settings{Settings: assemblytest.CreateSettings(t, nodeNames...)}
}

func TestAuditOfABackupExecutesItsWovenBlocks(t *testing.T) {
	s := createTestSettings(t, "node1")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	directory := assemblytest.CreateLedger(t, s.Settings)
	options := VerifyOptions{ConfigFile: s.Config.File, Directory: directory, ShouldAudit: true}
	_, err := Verify(ctx, options)
	require.NoError(t, err)
}

func TestVerificationDeletesTheCopyOfAKilledOneOnly(t *testing.T) {
	s := createTestSettings(t, "node1")
	backupDirectory := assemblytest.CreateLedger(t, s.Settings)
	running, runningLock, err := s.createWorkDirectory(filepath.Dir(backupDirectory), backupDirectory)
	require.NoError(t, err)
	defer runningLock.Close()
	killed, killedLock, err := s.createWorkDirectory(filepath.Dir(backupDirectory), backupDirectory)
	require.NoError(t, err)
	for _, directory := range []string{running, killed} {
		require.NoError(t, os.Mkdir(filepath.Join(directory, workDataDirectoryName, "ledger"), 0o700))
	}
	require.NoError(t, killedLock.Close())

	_, err = Verify(t.Context(), VerifyOptions{ConfigFile: s.Config.File, Directory: backupDirectory})
	require.NoError(t, err)
	require.DirExists(t, running)
	require.NoDirExists(t, killed)
}

func TestVerificationDeletesACopyWhoseMarkerAPowerLossHasEmptied(t *testing.T) {
	s := createTestSettings(t, "node1")
	backupDirectory := assemblytest.CreateLedger(t, s.Settings)
	interrupted, lock, err := s.createWorkDirectory(filepath.Dir(backupDirectory), backupDirectory)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(filepath.Join(interrupted, workMarkerFileName), 0))
	require.NoError(t, lock.Close())

	_, err = Verify(t.Context(), VerifyOptions{ConfigFile: s.Config.File, Directory: backupDirectory})
	require.NoError(t, err)
	require.NoDirExists(t, interrupted)
}

func TestVerificationDeletesNoFileOfTheUser(t *testing.T) {
	s := createTestSettings(t, "node1")
	created := assemblytest.CreateLedger(t, s.Settings)
	parent := filepath.Dir(created)
	backupDirectory := filepath.Join(parent, workDirectoryPrefix+"weekly")
	require.NoError(t, os.Rename(created, backupDirectory))
	extended, extendedLock, err := s.createWorkDirectory(parent, backupDirectory)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(extended, "notes.txt"), nil, 0o600))
	killed, killedLock, err := s.createWorkDirectory(parent, backupDirectory)
	require.NoError(t, err)
	renamed := filepath.Join(parent, workDirectoryPrefix+"kept")
	require.NoError(t, os.Rename(killed, renamed))
	require.NoError(t, extendedLock.Close())
	require.NoError(t, killedLock.Close())

	_, err = Verify(t.Context(), VerifyOptions{ConfigFile: s.Config.File, Directory: backupDirectory})
	require.NoError(t, err)
	require.DirExists(t, backupDirectory)
	require.FileExists(t, filepath.Join(extended, "notes.txt"))
	require.DirExists(t, filepath.Join(renamed, workDataDirectoryName))

	// The copy of a killed run can itself be verified.
	killed, killedLock, err = s.createWorkDirectory(parent, backupDirectory)
	require.NoError(t, err)
	require.NoError(t, killedLock.Close())
	source := filepath.Join(killed, workDataDirectoryName, "ledger")
	require.NoError(t, os.Rename(backupDirectory, source))
	_, err = Verify(t.Context(), VerifyOptions{ConfigFile: s.Config.File, Directory: source, WorkDirectory: parent})
	require.NoError(t, err)
	require.DirExists(t, source)
}

func TestTemporaryFileOfAFirstBackupIsNoForeignFile(t *testing.T) {
	s := createTestSettings(t, "node1")
	for name, isAccepted := range map[string]bool{"backup.json.tmp": true, "notes.txt": false} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("{"), 0o600))
		_, err := s.prepareBackupDirectory(directory)
		require.Equal(t, isAccepted, err == nil, "%s: %v", name, err)
	}
}

func TestVerificationWaitsWhileABackupIsReplaced(t *testing.T) {
	s := createTestSettings(t, "node1")
	directory := assemblytest.CreateLedger(t, s.Settings)
	current, moved := filepath.Join(directory, "current"), filepath.Join(directory, "moved")
	unlock := lockBackupContents(directory)
	require.NoError(t, os.Rename(current, moved))
	results := make(chan error, 1)
	go func() {
		_, err := Verify(t.Context(), VerifyOptions{ConfigFile: s.Config.File, Directory: directory})
		results <- err
	}()
	require.Eventually(t, func() bool {
		stacks := make([]byte, 1<<20)
		return len(results) > 0 || bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("LockDirectoryOf"))
	}, time.Minute, time.Millisecond)
	require.NoError(t, os.Rename(moved, current))
	unlock()
	require.NoError(t, <-results)
}
