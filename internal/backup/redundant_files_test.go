package backup

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/assembly/assemblytest"
	"github.com/nerova-freight/ledger/internal/company/revocation"
)

// Verify reports no damage in these files, so none may change a restore.
func TestFlippedBitInARedundantFileChangesNoRestore(t *testing.T) {
	s := createTestSettings(t, "node1")
	directory := assemblytest.CreateLedger(t, s.Settings)
	require.NoError(t, revocation.WriteList(s.FS, directory, revocation.List{}))
	require.NoError(t, os.WriteFile(filepath.Join(directory, backupNodesFileName), []byte(`{"node1":"host:1"}`), 0o600))
	verifyOptions := VerifyOptions{ConfigFile: s.Config.File, Directory: directory, ShouldAudit: true}
	expected, err := Verify(t.Context(), verifyOptions)
	require.NoError(t, err)
	for _, name := range []string{backupNodesFileName, "format", "current/tables/manifest", "current/manifest-copy"} {
		path := filepath.Join(directory, name)
		intact, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, offset := range []int{0, len(intact) / 2, len(intact) - 1} {
			flipped := slices.Clone(intact)
			flipped[offset] ^= 1
			require.NoError(t, os.WriteFile(path, flipped, 0o600))
			actual, err := Verify(t.Context(), verifyOptions)
			require.NoError(t, err, "%s at %d", name, offset)
			require.Equal(t, expected, actual, "%s at %d", name, offset)
			_, err = Restore(t.Context(), RestoreOptions{ConfigFile: s.Config.File, Directory: directory})
			require.NoError(t, err, "%s at %d", name, offset)
			require.NoError(t, os.RemoveAll(s.Config.DataDirectory))
		}
		require.NoError(t, os.WriteFile(path, intact, 0o600))
	}
}
