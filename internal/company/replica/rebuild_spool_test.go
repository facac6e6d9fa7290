package replica_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// fetchShared is a storage.FetchSharedFunc that reads the shared chain of h in place of another company's.
func (h *harness) fetchShared(
	ctx context.Context, start, size uint64, root chain.Hash, visit func(uint64, []byte) error,
) error {
	return h.replica.UseStorage(func(opened *storage.Storage) error {
		expectedRoot, err := opened.Shared.GetRootAt(ctx, size)
		require.NoError(h, err)
		require.Equal(h, expectedRoot, root)
		return opened.Shared.Read(ctx, start, size, visit)
	})
}

func failFetch(context.Context, uint64, uint64, chain.Hash, func(uint64, []byte) error) error {
	return errors.New("no other company is reachable")
}

// restoreDiscarded replaces the ledger of h with a restored copy of its discarded one.
func (h *harness) restoreDiscarded(fetch storage.FetchSharedFunc) error {
	rebuild := func(ctx context.Context, target *storage.Rebuild) error {
		target.FetchShared = fetch
		return h.getRebuildOptions().RebuildStateForRestore(ctx, target)
	}
	require.NoError(h, h.fs.RemoveAll("restored"))
	err := storage.CloneDiscarded(h.Context(), h.fs, "ledger/discarded-1", "restored", getStorageOptions(), rebuild)
	if err != nil {
		return err
	}
	return h.replica.Reload(func() error {
		return errors.Join(h.fs.RemoveAll("ledger"), h.fs.Rename("restored", "ledger"))
	})
}

func TestDiscardedLedgerWithoutItsSpooledBlocksCanBeRestored(t *testing.T) {
	c := newDamagedCompany(t, 1, 10, 0)
	for range 5 {
		c.checkOutput(c.apply(c.drawWeave()))
		c.runStep()
	}
	node := c.nodes[0]
	c.advanceFollower(node, 0)
	node.flush()
	expectedRows := node.readRows()
	node.removeStateFiles(node.listStateFiles("pw")...)
	c.discardLedgers()
	require.ErrorIs(t, node.restoreDiscarded(failFetch), replica.ErrRowsLost)
	require.NoError(t, node.restoreDiscarded(c.fetchShared))
	require.NoError(t, node.replica.CompleteSpool(t.Context(), failFetch))
	require.Equal(t, expectedRows, node.readRows())
	require.NoError(t, node.replica.DrainSharedLane())
	require.Equal(t, c.getProgress().Executed, node.getProgress().Executed)
	node.requireAuditPasses()
}

func TestRestoreFetchesOrDropsALostBlockThatHadNoMarkerAtTheFlush(t *testing.T) {
	for _, isMarkedInLog := range []bool{false, true} {
		c := newDamagedCompany(t, 1, 10, 0)
		node := c.nodes[0]
		c.advanceFollower(node, 100)
		require.NoError(t, node.replica.DrainSharedLane())
		previous, weaveIndex := node.getProgress().Executed, uint64(len(c.log))+1
		c.checkOutput(c.apply(c.drawWeave()))
		_, err := node.replica.Apply(weaveIndex, c.log[weaveIndex-1])
		require.NoError(t, err)
		node.flush()
		require.NotEmpty(t, node.listStateFiles("w"))
		node.removeStateFiles(node.listStateFiles("pw")...)
		c.discardLedgers()
		require.NoError(t, node.restoreDiscarded(failFetch))

		expected, fetch := previous, failFetch
		if isMarkedInLog {
			expected, fetch = c.getProgress().Executed, c.fetchShared
			require.Greater(t, expected.Slot, previous.Slot)
			c.advanceFollower(node, 0)
		}
		require.NoError(t, node.replica.CompleteSpool(t.Context(), fetch))
		node.flush()
		require.NoError(t, node.crash())
		require.NoError(t, node.replica.DrainSharedLane())
		require.Equal(t, expected, node.getProgress().Executed)
		node.requireAuditPasses()
	}
}
