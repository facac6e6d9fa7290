package bench

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRuntimeSettingsAreRestoredAfterARun(t *testing.T) {
	t.Setenv("GOMAXPROCS", "")
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(16))
	defer debug.SetGCPercent(debug.SetGCPercent(123))
	expectedLimit := debug.SetMemoryLimit(-1)

	restore := adjustRuntime(1000, 10*time.Second, minDeferringConnectionCount)
	require.Less(t, runtime.GOMAXPROCS(0), 16)
	require.Less(t, debug.SetMemoryLimit(-1), expectedLimit)
	restore()
	require.Equal(t, 16, runtime.GOMAXPROCS(0))
	require.Equal(t, expectedLimit, debug.SetMemoryLimit(-1))
	require.Equal(t, 123, debug.SetGCPercent(123))
}
