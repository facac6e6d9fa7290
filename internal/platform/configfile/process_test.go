package configfile

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const configFileVariable, lockDurationVariable = "NEROVA_TEST_LOCKED_CONFIG", "NEROVA_TEST_LOCK_DURATION"

// startLockHolder creates configFile, and returns another process that holds its lock for duration.
func startLockHolder(t *testing.T, configFile string, duration time.Duration) *exec.Cmd {
	require.NoError(t, os.WriteFile(configFile, nil, 0o600))
	holder := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestProcessLockWaitsForAnExitingHolder$")
	holder.Env = append(os.Environ(), configFileVariable+"="+configFile, lockDurationVariable+"="+duration.String())
	output, err := holder.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, holder.Start())
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "locked\n", line)
	return holder
}

func TestProcessLockWaitsForAnExitingHolder(t *testing.T) {
	if configFile := os.Getenv(configFileVariable); configFile != "" {
		duration, err := time.ParseDuration(os.Getenv(lockDurationVariable))
		require.NoError(t, err)
		release, err := AcquireProcessLock(configFile)
		require.NoError(t, err)
		defer release()
		fmt.Println("locked")
		time.Sleep(duration)
		return
	}
	configFile := filepath.Join(t.TempDir(), "node.toml")
	holder := startLockHolder(t, configFile, exitTimeout/20)
	release, err := AcquireProcessLock(configFile)
	require.NoError(t, err)
	release()
	require.NoError(t, holder.Wait())
}
