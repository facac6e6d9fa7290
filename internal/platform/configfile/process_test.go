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

func TestProcessLockWaitsForAnExitingHolder(t *testing.T) {
	const holderVariable = "NEROVA_TEST_LOCKED_CONFIG"
	if configFile := os.Getenv(holderVariable); configFile != "" {
		release, err := AcquireProcessLock(configFile)
		require.NoError(t, err)
		defer release()
		fmt.Println("locked")
		time.Sleep(exitTimeout / 20)
		return
	}
	configFile := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, os.WriteFile(configFile, nil, 0o600))
	holder := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	holder.Env = append(os.Environ(), holderVariable+"="+configFile)
	output, err := holder.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, holder.Start())
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "locked\n", line)

	release, err := AcquireProcessLock(configFile)
	require.NoError(t, err)
	release()
	require.NoError(t, holder.Wait())
}
