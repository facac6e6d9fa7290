package fault

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/wal"
)

func TestSyncDelayAppliesToTheLogWithAndWithoutDirectIO(t *testing.T) {
	const delay = 20 * time.Millisecond
	injector := new(Injector)
	injector.current.Store(&activeState{State: &State{SyncDelay: delay}})
	for _, fileSystem := range []vfs.FS{vfs.Default, vfs.NewMem()} {
		log, err := wal.Open(injector.WrapFS(fileSystem), filepath.Join(t.TempDir(), "log"), wal.Options{})
		require.NoError(t, err)
		for range 2 {
			require.NoError(t, log.SetHardState([]byte("vote")))
			startTime := time.Now()
			require.NoError(t, log.Sync())
			require.GreaterOrEqual(t, time.Since(startTime), delay)
		}
		require.NoError(t, log.SyncDescribedEndMarker(wal.EndMarker{Number: log.GetSyncCount(), AllowsCopies: true}))
		require.NoError(t, log.SetHardState([]byte("vote")))
		frame, err := log.PrepareSync()
		require.NoError(t, err)
		startTime := time.Now()
		require.NoError(t, frame.PrepareCopy(wal.LogEnd{}).Execute())
		require.GreaterOrEqual(t, time.Since(startTime), delay, "the copy of a frame")
		require.NoError(t, log.Close())
	}
}
