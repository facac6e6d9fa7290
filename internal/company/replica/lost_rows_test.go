package replica_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
)

func TestRestoreWithoutItsRetiredKeysHasLostNoRequest(t *testing.T) {
	h := newHarnessWithApplyRules5(t)
	h.replica.RetireKeys()
	h.flush()
	require.ErrorContains(t, h.rebuildAlone("k"), "retired signing keys")
	rebuild := func(ctx context.Context, target *storage.Rebuild) error {
		err := h.getRebuildOptions().RebuildStateForRestore(ctx, target)
		require.False(t, target.HasLostRows)
		return err
	}
	err := storage.CloneDiscarded(t.Context(), h.fs, "ledger/discarded-1", "copy", getStorageOptions(), rebuild)
	require.NoError(t, err)
}
