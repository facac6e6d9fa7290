package join

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func newEmptyHistoryNode(sources Sources, segments *archive.Archive) *historyNode {
	fs := vfs.NewMem()
	return &historyNode{fs: fs, History: NewHistory(HistoryOptions{
		FS: fs, Directory: "history", Sources: sources, Archive: segments, Logger: slog.New(slog.DiscardHandler),
		ListPeerCopies: func(context.Context, uint64) []chain.OpenCopyFunc { return nil },
		CheckDiskSpace: func() error { return nil },
	})}
}

func TestHistoryReturnsFromTheArchiveWithoutAnySource(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		c, store := newHistoryCompany(t, 0), archive.DirectoryStore{FS: vfs.NewMem(), Root: "archive"}
		require.NoError(t, durable.CreateDirectory(store.FS, store.Root))
		require.NoError(t, durable.WriteBytes(store.FS, "archive/"+archive.MarkerFileName, nil))
		segments := archive.New(store, consortium.ID{}, "company", storage.SharedChain, ledger.NewSecret([32]byte{1}))
		var backfills sync.WaitGroup
		defer backfills.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		// The node without a source starts first, as it would during an outage of the archive.
		nodes := []*historyNode{
			newEmptyHistoryNode(Sources{ListCompanies: func() []string { return nil }}, segments),
			newEmptyHistoryNode(c.newSources(c.answerHonestly), segments),
		}
		for _, node := range nodes {
			backfills.Go(func() { node.Backfill(ctx, historyEntryCount, c.shared.GetRoot()) })
			time.Sleep(time.Minute)
		}
		nodes[0].requireAllEntries(t)
	})
}

func TestUpdateCompletesAndRepairsACopyOfTheHistory(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		c := newHistoryCompany(t, 0)
		isolated := newEmptyHistoryNode(Sources{ListCompanies: func() []string { return nil }}, nil)
		require.Error(t, isolated.Update(t.Context(), historyEntryCount, c.shared.GetRoot()))
		node := newEmptyHistoryNode(c.newSources(c.answerHonestly), nil)
		for range 2 {
			require.NoError(t, node.Update(t.Context(), historyEntryCount, c.shared.GetRoot()))
			end, err := node.CheckCopy(t.Context())
			require.NoError(t, err)
			require.EqualValues(t, historyEntryCount, end)
			node.flipBit(t, "0000000000.segment", 50)
			_, err = node.CheckCopy(t.Context())
			require.ErrorIs(t, err, chain.ErrDamaged)
		}
	})
}

func TestNodeReplacesAMissingOrCorruptTail(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		c, store := newHistoryCompany(t, 0), archive.DirectoryStore{FS: vfs.NewMem(), Root: "archive"}
		require.NoError(t, durable.CreateDirectory(store.FS, store.Root))
		require.NoError(t, durable.WriteBytes(store.FS, "archive/"+archive.MarkerFileName, nil))
		newArchive := func(secret byte) *archive.Archive {
			return archive.New(store, consortium.ID{}, "company", storage.SharedChain, ledger.NewSecret([32]byte{secret}))
		}
		segments, name := newArchive(1), formatTailName(historyEntryCount, c.shared.GetRoot())
		var backfills sync.WaitGroup
		defer backfills.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		node := newEmptyHistoryNode(c.newSources(c.answerHonestly), segments)
		backfills.Go(func() { node.Backfill(ctx, historyEntryCount, c.shared.GetRoot()) })
		requireTailAfter := func(delay time.Duration) {
			time.Sleep(delay)
			restored := newEmptyHistoryNode(Sources{}, segments)
			require.NoError(t, restored.DownloadTail(ctx, historyEntryCount, c.shared.GetRoot()))
			end, err := restored.CheckCopy(ctx)
			require.NoError(t, err)
			require.EqualValues(t, historyEntryCount, end)
		}
		requireTailAfter(maintenanceInterval / 2)
		require.NoError(t, segments.DeleteObject(ctx, name))
		requireTailAfter(maintenanceInterval)
		require.NoError(t, newArchive(2).WriteObject(ctx, name, []byte("unreadable")))
		requireTailAfter(archiveCheckInterval + maintenanceInterval)
	})
}
