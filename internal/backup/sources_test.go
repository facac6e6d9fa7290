package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBackupForgetsTheNodesOfAnotherSite(t *testing.T) {
	nodesFile := filepath.Join(t.TempDir(), backupNodesFileName)
	require.NoError(t, os.WriteFile(nodesFile, []byte(`{"node1": "old1", "node2": "old2"}`), 0o600))
	restored := map[string]string{"node4": "new4"}
	require.Equal(t, restored, readKnownNodes(nodesFile, restored))
	require.Equal(t, map[string]string{"node1": "configured", "node2": "old2"},
		readKnownNodes(nodesFile, map[string]string{"node1": "configured"}))
}
