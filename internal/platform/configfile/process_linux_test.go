package configfile

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProcessLockOutlastsTheTimeoutOnlyForAKilledHolder(t *testing.T) {
	configFile := filepath.Join(t.TempDir(), "node.toml")
	holder := startLockHolder(t, configFile, time.Hour)
	require.False(t, isProcessExiting(holder.Process.Pid))
	_, err := AcquireProcessLock(configFile)
	require.ErrorContains(t, err, "another process already runs")

	// The holder counts as exiting, but keeps its lock for longer than exitTimeout.
	file, err := os.OpenFile(getProcessLockPath(configFile), os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	killTime := time.Now().Add(exitTimeout * 3 / 2)
	require.NoError(t, lockFile(file, func(processID int) bool {
		if processID == holder.Process.Pid && time.Now().After(killTime) {
			require.NoError(t, holder.Process.Kill())
			require.True(t, isProcessExiting(processID))
		}
		return processID == holder.Process.Pid
	}))
	require.ErrorContains(t, holder.Wait(), "killed")
}
