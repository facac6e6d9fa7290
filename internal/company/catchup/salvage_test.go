package catchup

import (
	"context"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

func (n *testNode) discardStorage(t *testing.T) {
	require.NoError(t, n.Storage.Close())
	require.NoError(t, storage.Discard(n.FS, storagetest.Directory))
	n.Reopen()
}

func (c testCompany) restoreNode(t *testing.T, name string, writeCount int, sources ...string) {
	t.Helper()
	target := Target{MinimumIndex: uint64(writeCount), Sources: sources}
	_, err := c.newClient(t, c[name].Fixture).Fetch(t.Context(), target)
	require.NoError(t, err)
	installCopy(t, c[name].Fixture)
	c[name].RequireWrites(writeCount)
}

// repairAllDamage alternates between finding and repairing the damage of a node.
func (c testCompany) repairAllDamage(t *testing.T, node *testNode) {
	for round := range 2 * (node.Storage.Private.GetDurableSegmentCount() + 1) {
		_ = scrubStorage(t.Context(), node.Storage, round)
		c.repairNode(t, node)
	}
}

func TestIntactDiscardedStorageIsTakenBack(t *testing.T) {
	for _, sources := range [][]string{nil, {"down"}} {
		company := newCompany(t, map[string]int{"alone": 500})
		company["alone"].discardStorage(t)
		company.restoreNode(t, "alone", 500, sources...)
	}
}

func TestStorageThatHasLostItsManifestIsTakenBack(t *testing.T) {
	company := newCompany(t, map[string]int{"alone": 500})
	require.NoError(t, company["alone"].FS.Remove(currentPath+"tables/manifest"))
	company["alone"].Reopen()
	company["alone"].RequireWrites(0)
	company.restoreNode(t, "alone", 500)
}

func TestDiscardedStorageIsTakenBackIfTheOnlySnapshotLacksABlock(t *testing.T) {
	company := newCompany(t, map[string]int{"behind": 100, "damaged": 500})
	number := company["damaged"].Storage.Private.GetDurableSegmentCount() - 1
	company["damaged"].FlipBit(fmt.Sprintf("current/private/%010d.segment", number))
	company["behind"].discardStorage(t)
	company.restoreNode(t, "behind", 100, "damaged")
}

func TestEachDiscardedStorageIsTried(t *testing.T) {
	company := newCompany(t, map[string]int{"alone": 500})
	node := company["alone"]
	node.discardStorage(t)
	node.WriteAndFlush(600)
	require.NoError(t, node.FS.Remove(currentPath+"private/0000000007.segment"))
	node.discardStorage(t)
	company.restoreNode(t, "alone", 500)
}

func TestDiscardedStorageWithoutCatalogsIsTakenBack(t *testing.T) {
	company := newCompany(t, map[string]int{"first": 500, "second": 500})
	require.NoError(t, company["first"].FS.Remove(currentPath+"private/catalog"))
	require.NoError(t, company["first"].FS.RemoveAll(currentPath+"shared"))
	for _, node := range company {
		node.discardStorage(t)
	}
	company.restoreNode(t, "first", 500, "second")
}

func TestCatalogIsRebuiltFromTheSegments(t *testing.T) {
	company := newCompany(t, map[string]int{"alone": 500})
	node := company["alone"]
	node.FlipBit("current/private/catalog")
	require.NoError(t, node.FS.Remove(currentPath+"shared/catalog"))
	node.Reopen()
	testCompany{}.repairAllDamage(t, node)
	node.RequireWrites(500)
}

func TestMissingChainDirectoryIsRepairedFromADiscardedStorage(t *testing.T) {
	for _, id := range storage.ChainIDs {
		company := newCompany(t, map[string]int{"damaged": 500, "discarded": 500})
		company["discarded"].discardStorage(t)
		node := company["damaged"]
		require.NoError(t, node.FS.RemoveAll(currentPath+id.String()))
		node.Reopen()
		company.repairAllDamage(t, node)
		node.RequireWrites(500)
	}
}

func TestDamagedFilesOfAnInterruptedCopyAreReplaced(t *testing.T) {
	company := newCompany(t, map[string]int{"source": 500, "target": 0})
	target := company["target"]
	for attempt := range 2 {
		_, err := company.newClient(t, target.Fixture).Fetch(t.Context(),
			Target{Sources: []string{"source"}, MustVerifyLocal: true})
		require.NoError(t, err)
		if attempt == 0 {
			target.FlipBit("incoming/private/0000000001.segment")
			target.FlipBit("incoming/tables/*.blob")
		}
	}
	installCopy(t, target.Fixture)
	for _, file := range target.Storage.State.GetTree().GetManifest().ListFiles() {
		expected, err := company["source"].FS.UnsafeGetFileDataBuffer(currentPath + "tables/" + file.GetName())
		require.NoError(t, err)
		actual, err := target.FS.UnsafeGetFileDataBuffer(currentPath + "tables/" + file.GetName())
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	target.RequireWrites(500)
}

func TestDiscardedSegmentStaysUntilItsReplacementIsIntact(t *testing.T) {
	for _, id := range storage.ChainIDs {
		company := newCompany(t, map[string]int{"alone": 500})
		node := company["alone"]
		node.discardStorage(t)
		node.WriteAndFlush(600)
		node.FlipBit(fmt.Sprintf("current/%s/0000000001.segment", id))
		require.ErrorIs(t, node.Storage.RemoveDiscarded(t.Context()), storage.ErrDamaged)
		testCompany{}.repairNode(t, node)
		require.NoError(t, node.Storage.RemoveDiscarded(t.Context()))
		names, err := node.FS.List(storagetest.Directory)
		require.NoError(t, err)
		require.NotContains(t, names, "discarded-1")
		node.RequireWrites(600)
	}
}

func TestDiscardedStorageIsNotTakenBackIfTheTargetIgnoresIt(t *testing.T) {
	company := newCompany(t, map[string]int{"alone": 500})
	company["alone"].discardStorage(t)
	_, err := company.newClient(t, company["alone"].Fixture).Fetch(t.Context(),
		Target{MinimumIndex: 500, IgnoresDiscarded: true})
	require.Error(t, err)
	company.restoreNode(t, "alone", 500)
}

func TestTakeBackLeavesNoEmptyDiscardedStorage(t *testing.T) {
	company := newCompany(t, map[string]int{"alone": 500})
	node := company["alone"]
	node.discardStorage(t)
	err := storage.SalvagePrivateEntries(t.Context(), node.FS, currentPath, node.Options.Secret, 0, nil)
	require.ErrorContains(t, err, "holds no entries")
	company.restoreNode(t, "alone", 500)
	names, err := node.FS.List(storagetest.Directory)
	require.NoError(t, err)
	require.Contains(t, names, "discarded-1")
	require.NotContains(t, names, "discarded-2")
}

func TestDiscardedStorageWithAnUnrepairableBlockIsTakenBack(t *testing.T) {
	company := newCompany(t, map[string]int{"damaged": 500, "down": 500})
	node := company["damaged"]
	node.FlipBit("current/private/0000000001.segment")
	node.discardStorage(t)
	client := company.newClient(t, node.Fixture)
	_, err := client.Fetch(t.Context(), Target{MinimumIndex: 500})
	require.Error(t, err)
	_, err = client.Fetch(t.Context(), Target{MinimumIndex: 500, AcceptsDamagedSegments: true})
	require.NoError(t, err)
	installCopy(t, node.Fixture)
	company.repairAllDamage(t, node)
	node.RequireWrites(500)
}

func TestDiscardedStorageWithAnUnrepairableBlockCanBeRestored(t *testing.T) {
	company := newCompany(t, map[string]int{"restored": 500, "empty": 0, "late": 500})
	node, options := company["restored"], storagetest.GetOptions()
	node.FlipBit("current/private/0000000001.segment")
	node.discardStorage(t)
	require.NoError(t, node.Storage.Close())
	require.NoError(t, node.FS.Rename(storagetest.Directory, "old"))
	var damagedNumbers []uint64
	options.OnSegmentDamage = func(_ storage.ChainID, number uint64, _ error) {
		damagedNumbers = append(damagedNumbers, number)
	}
	err := storage.CloneDiscarded(t.Context(), node.FS, "old/discarded-1", storagetest.Directory, options, nil)
	require.NoError(t, err)
	require.Equal(t, []uint64{1}, damagedNumbers)
	node.Reopen()

	// The company's other nodes copy the restored ledger, and a later repair completes each copy.
	client := company.newClient(t, company["empty"].Fixture)
	target := Target{MinimumIndex: 500, Sources: []string{"restored"}}
	_, err = client.Fetch(t.Context(), target)
	require.Error(t, err)
	target.AcceptsDamagedSegments, target.IntactPrivateEnd = true, 1
	_, err = client.Fetch(t.Context(), target)
	require.ErrorContains(t, err, "segment 1 of the private chain")
	target.IntactPrivateEnd = 0
	_, err = client.Fetch(t.Context(), target)
	require.NoError(t, err)
	installCopy(t, company["empty"].Fixture)
	for _, name := range []string{"empty", "restored"} {
		company.repairAllDamage(t, company[name])
		company[name].RequireWrites(500)
	}
}

func TestCopyUsesTheBlocksThatFollowedTheLastFlush(t *testing.T) {
	company := newCompany(t, map[string]int{"source": 500})
	node := &testNode{Fixture: storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())}
	company["crashed"] = node
	node.Write(500)
	node.Storage.Private.BeginFlush() // It writes the blocks, and is never committed.
	node.Reopen()
	node.WriteAndFlush(120)
	node.Reopen()
	company["source"].FlipBit("current/private/0000000004.segment")
	company.restoreNode(t, "crashed", 500, "source")

	node.Write(600)
	node.Storage.Private.BeginFlush()
	node.Reopen()
	require.True(t, node.hasFile(currentPath+"private/truncated-blocks"))
	node.WriteAndFlush(600)
	require.False(t, node.hasFile(currentPath+"private/truncated-blocks"))
}

func (n *testNode) hasFile(path string) bool {
	_, err := n.FS.Stat(path)
	return err == nil
}

func TestRestoreFetchesLostBlocksOfTheSharedChain(t *testing.T) {
	node, options := newCompany(t, map[string]int{"restored": 540})["restored"], storagetest.GetOptions()
	node.FlipBit("current/shared/*.segment")
	node.discardStorage(t)
	require.NoError(t, node.Storage.Close())
	require.NoError(t, node.FS.Rename(storagetest.Directory, "old"))
	options.FetchShared = func(
		_ context.Context, start, size uint64, _ chain.Hash, visit func(uint64, []byte) error,
	) (err error) {
		for index := start; index < size && err == nil; index++ {
			err = visit(index, []byte(storagetest.MakeEntry(storage.SharedChain, int(index))))
		}
		return err
	}
	err := storage.CloneDiscarded(t.Context(), node.FS, "old/discarded-1", storagetest.Directory, options, nil)
	require.NoError(t, err)
	node.Reopen()
	node.RequireWrites(540)
}

func TestDiscardedStorageWithALostBlockInItsActivePrivateSegmentCanBeRestored(t *testing.T) {
	node := newCompany(t, map[string]int{"restored": 50})["restored"]
	node.FlipBit("current/private/0000000000.segment")
	node.discardStorage(t)
	err := storage.CloneDiscarded(t.Context(), node.FS, "ledger/discarded-1", "restored", storagetest.GetOptions(), nil)
	require.NoError(t, err)
}

// directoryArchive serves the segment files in the directory "archive/private" of fs.
type directoryArchive struct {
	chain.Archive
	fs vfs.FS
}

func (a directoryArchive) FindSegment(context.Context, chain.Segment) error { return nil }

func (a directoryArchive) OpenSegment(_ context.Context, segment chain.Segment) (chain.SegmentFile, error) {
	return chain.OpenFile(a.fs, fmt.Sprintf("archive/private/%010d.segment", segment.Number))
}

func (a directoryArchive) OpenCopy(_ context.Context, segment chain.Segment) (io.ReadCloser, error) {
	return chain.GetLocalCopy(a.fs, "archive/private", segment.Number)()
}

func TestRebuildReplacesADamagedArchiveObjectWithAnotherNodesSegment(t *testing.T) {
	company := newCompany(t, map[string]int{"rebuilt": 500, "other": 500})
	node := company["rebuilt"]
	node.FlipBit("current/private/0000000000.segment")
	require.NoError(t, node.FS.MkdirAll("archive/private", 0o700))
	require.NoError(t, node.FS.Rename(currentPath+"private/0000000000.segment", "archive/private/0000000000.segment"))
	node.Options.Archives[storage.PrivateChain] = directoryArchive{fs: node.FS}
	for _, member := range company {
		for _, file := range member.Storage.State.GetTree().GetManifest().ListFiles() {
			require.NoError(t, member.FS.Remove(currentPath+"tables/"+file.GetName()))
		}
		member.discardStorage(t)
	}
	target := Target{MinimumIndex: 500, Sources: []string{"other"}}
	target.RebuildState = func(ctx context.Context, rebuild *storage.Rebuild) error {
		return rebuild.Private.Read(ctx, 0, 500, func(uint64, []byte) error { return nil })
	}
	client := company.newClient(t, node.Fixture)
	_, err := client.Fetch(t.Context(), target)
	require.ErrorIs(t, err, storage.ErrDamaged)
	_, err = client.Fetch(t.Context(), target)
	require.NoError(t, err)
}
