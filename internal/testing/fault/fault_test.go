package fault

import (
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/network/transport"
)

func TestInjectorLoadsAtStartAndOnSignal(t *testing.T) {
	configFile := filepath.Join(t.TempDir(), "node.toml")
	peer := pki.Identity{Company: "port1", Node: "node2"}
	const delay = 20 * time.Millisecond
	_, err := UpdateState(configFile, func(state *State) {
		state.DropsTo, state.Delays, state.DiskDelay = []string{FormatPeer(peer)},
			map[string]time.Duration{FormatPeer(peer): delay}, delay
	})
	require.NoError(t, err)
	injector, err := Start(t.Context(), configFile, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.Equal(t, transport.Condition{DropsSend: true, Delay: delay}, injector.GetCondition(peer))
	require.Zero(t, injector.GetCondition(pki.Identity{Company: "port2", Node: "node2"}))

	file, err := injector.WrapFS(vfs.NewMem()).Create("file", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	startTime := time.Now()
	require.NoError(t, file.Sync())
	require.GreaterOrEqual(t, time.Since(startTime), delay)

	sequence, err := UpdateState(configFile, func(state *State) { *state = State{IsDiskFull: true} })
	require.NoError(t, err)
	require.False(t, IsApplied(configFile, sequence))
	require.NoError(t, syscall.Kill(os.Getpid(), ReloadSignal))
	require.Eventually(t, func() bool { return IsApplied(configFile, sequence) }, 20*time.Second, time.Millisecond)
	require.Zero(t, injector.GetCondition(peer))
	_, err = file.WriteAt([]byte{1}, 0)
	require.ErrorIs(t, err, syscall.ENOSPC)
}
