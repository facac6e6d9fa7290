package node

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/snapshot"
	"github.com/nerova-freight/ledger/internal/storage"
)

func TestOnlyAWrongStateIsMarkedWhenItIsDiscarded(t *testing.T) {
	for cause, expectedNames := range map[error][]string{
		snapshot.ErrWrongState: {"wrong-state"}, storage.ErrDamaged: nil,
	} {
		s := &settings{Settings: &assembly.Settings{
			Config: &config.Node{DataDirectory: "data"}, FS: vfs.NewMem(), Logger: slog.New(slog.DiscardHandler),
		}}
		require.NoError(t, s.FS.MkdirAll(s.GetStorageDirectory()+"/current", 0o700))
		require.NoError(t, s.moveLedgerAside(fmt.Errorf("apply: %w", cause)))
		names, err := s.FS.List(s.GetStorageDirectory() + "/discarded-1")
		require.NoError(t, err)
		require.ElementsMatch(t, expectedNames, names)
		require.False(t, s.hasContractReportedDamage)
	}
}
