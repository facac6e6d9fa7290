package backup

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/revocation"
)

func TestBackupWithoutAnAnswerKeepsTheDamageOfItsRevocationsVisible(t *testing.T) {
	s := createTestSettings(t, "node1")
	mesh, err := s.NewDialOnlyMesh()
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // No node is dialed.
	for _, fileName := range []string{revocation.FileName, backupNodesFileName} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, fileName), []byte("{"), 0o600))
		_, updateErr := s.updateBackupNodes(ctx, mesh, directory, 0)
		_, err = readRevocations(directory)
		require.ErrorContains(t, err, "damaged")
		require.ErrorContains(t, updateErr, revocation.FileName)
	}
}

func TestBackupStartsOnANewVolumeButNotAmongOtherFiles(t *testing.T) {
	s := createTestSettings(t, "node1")
	volume, used := t.TempDir(), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(volume, "lost+found"), 0o700))
	for range 2 {
		backup, err := s.prepareBackupDirectory(volume)
		require.NoError(t, err)
		require.Equal(t, s.Config.Company, backup.Company)
	}
	require.NoError(t, os.WriteFile(filepath.Join(used, "notes.txt"), nil, 0o600))
	_, err := s.prepareBackupDirectory(used)
	require.ErrorContains(t, err, `is not empty (it holds "notes.txt"); expected an empty directory`)
}
