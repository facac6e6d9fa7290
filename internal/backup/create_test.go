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
