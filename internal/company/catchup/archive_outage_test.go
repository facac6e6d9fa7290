package catchup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

func (unreachableArchive) ListMissingSegments(context.Context, []chain.Segment) ([]chain.Segment, error) {
	return nil, chain.ErrArchiveUnavailable
}

func TestCopyInAnOutageSkipsTheSegmentsAfterADamagedOneButNotADeletedOne(t *testing.T) {
	for _, isBackup := range []bool{false, true} {
		company := newCompany(t, map[string]int{"source": 700, "other": 700})
		for name, numbers := range map[string][]int{"source": {0, 2, 3, 5}, "other": {0, 2, 3}} {
			node := company[name]
			node.FlipBit("current/private/0000000001.segment")
			for _, number := range numbers {
				require.NoError(t, node.FS.Remove(fmt.Sprintf("%sprivate/%010d.segment", currentPath, number)))
			}
			node.Options.Archives[storage.PrivateChain] = unreachableArchive{}
			node.Reopen()
		}
		options := storagetest.GetOptions()
		options.Archives[storage.PrivateChain] = unreachableArchive{}
		copied := storagetest.New(t, vfs.NewMem(), options)
		_, err := company.newClient(t, copied).Fetch(t.Context(), Target{
			Sources: []string{"source", "other"}, AcceptsDamagedSegments: true,
			MustCheckArchive: isBackup, MustKeepAllIntactBlocks: isBackup,
		})
		require.NoError(t, err)
		installCopy(t, copied)
		sizes, err := copied.Storage.Private.ListLocalSegments()
		require.NoError(t, err)
		for number, isLocal := range []bool{false, true, false, false, true, true, true} {
			require.Equal(t, isLocal, sizes[uint64(number)] > 0, "segment %d", number)
		}
	}
}

func (a listedArchive) ListMissingSegments(ctx context.Context, segments []chain.Segment) ([]chain.Segment, error) {
	isArchived := func(segment chain.Segment) bool { return a.FindSegment(ctx, segment) == nil }
	return slices.DeleteFunc(slices.Clone(segments), isArchived), nil
}

func TestCopyTakesASegmentThatItsSourceAndTheArchiveLackFromAnotherNode(t *testing.T) {
	for _, fault := range []string{"none", "damaged", "lost"} {
		company := newCompany(t, map[string]int{"source": 500, "other": 500})
		source, other := company["source"], company["other"]
		require.NoError(t, source.FS.MkdirAll("archive/private", 0o700))
		for _, name := range []string{"private/0000000000.segment", "private/0000000002.segment"} {
			require.NoError(t, source.FS.Rename(currentPath+name, "archive/"+name))
		}
		require.NoError(t, source.FS.Remove(secondSegmentPath))
		switch fault {
		case "damaged":
			other.FlipBit("current/private/0000000001.segment")
		case "lost":
			require.NoError(t, other.FS.Remove(secondSegmentPath))
		}
		options := storagetest.GetOptions()
		options.Archives[storage.PrivateChain] = listedArchive{directoryArchive{fs: source.FS}}
		source.Options.Archives = options.Archives
		source.Reopen()
		copied := storagetest.New(t, vfs.NewMem(), options)
		_, err := company.newClient(t, copied).Fetch(t.Context(),
			Target{Sources: []string{"source", "other"}, AcceptsDamagedSegments: true})
		require.NoError(t, err, fault)
		installCopy(t, copied)
		require.Equal(t, countUnreadableEntries(t, other.Storage), countUnreadableEntries(t, copied.Storage), fault)
	}
}

func TestCopyInAnOutageTakesASegmentThatOnlyItsSourceHasLost(t *testing.T) {
	for _, lostNumber := range []uint64{0, 1} {
		company := newCompany(t, map[string]int{"source": 500, "other": 500})
		source, options := company["source"], storagetest.GetOptions()
		options.Archives[storage.PrivateChain] = unreachableArchive{}
		source.FlipBit("current/private/0000000000.segment")
		require.NoError(t, source.FS.Remove(fmt.Sprintf("%sprivate/%010d.segment", currentPath, lostNumber)))
		source.Options.Archives = options.Archives
		source.Reopen()
		copied := storagetest.New(t, vfs.NewMem(), options)
		_, err := company.newClient(t, copied).Fetch(t.Context(),
			Target{Sources: []string{"source", "other"}, HedgeDelay: time.Hour, AcceptsDamagedSegments: true})
		require.NoError(t, err)
		installCopy(t, copied)
		sizes, err := copied.Storage.Private.ListLocalSegments()
		require.NoError(t, err)
		require.Contains(t, sizes, lostNumber)
	}
}

// removeSegments deletes the files of private segments, and opens the storage again with archive.
func (n *testNode) removeSegments(t *testing.T, archive chain.Archive, numbers ...int) {
	for _, number := range numbers {
		require.NoError(t, n.FS.Remove(fmt.Sprintf("%sprivate/%010d.segment", currentPath, number)))
	}
	n.Options.Archives[storage.PrivateChain] = archive
	n.Reopen()
}

// copyWithArchive adds a node with an installed copy from the first of sources.
func (c testCompany) copyWithArchive(
	t *testing.T, name string, archive chain.Archive, isBackup bool, sources ...string,
) error {
	maps.Copy(c, newCompany(t, map[string]int{name: 0}))
	c[name].removeSegments(t, archive)
	_, err := c.newClient(t, c[name].Fixture).Fetch(t.Context(), Target{
		Sources: sources, HedgeDelay: time.Hour, AcceptsDamagedSegments: true,
		MustCheckArchive: isBackup, MustKeepAllIntactBlocks: isBackup,
	})
	if err == nil {
		installCopy(t, c[name].Fixture)
	}
	return err
}

func (n *testNode) listLocalNumbers(t *testing.T) []uint64 {
	sizes, err := n.Storage.Private.ListLocalSegments()
	require.NoError(t, err)
	return slices.Sorted(maps.Keys(sizes))
}

// unlistableArchive responds to a lookup, and then has an outage.
type unlistableArchive struct{ unreachableArchive }

func (unlistableArchive) FindSegment(_ context.Context, segment chain.Segment) error {
	if segment.Number == 2 {
		return nil
	}
	return chain.ErrArchiveUnavailable
}

func TestReplacingEveryNodeInAnOutageKeepsEachSegmentThatOneHad(t *testing.T) {
	for _, archive := range []chain.Archive{unreachableArchive{}, unlistableArchive{}} {
		for _, isBackup := range []bool{false, true} {
			company := newCompany(t, map[string]int{"source": 500, "other": 500})
			company["source"].removeSegments(t, archive, 0, 1, 2)
			company["other"].removeSegments(t, archive, 0, 2)
			require.NoError(t, company.copyWithArchive(t, "first", archive, isBackup, "source", "other"))
			require.NoError(t, company.copyWithArchive(t, "second", archive, isBackup, "source", "first"))
			require.NoError(t, company.copyWithArchive(t, "third", archive, isBackup, "second", "first"))
			require.Equal(t, []uint64{1, 3, 4, 5}, company["third"].listLocalNumbers(t))
		}
	}
}

func TestCopyInAnOutageFailsIfAStoppedNodeMayHaveADeletedSegment(t *testing.T) {
	company := newCompany(t, map[string]int{"source": 500})
	company["source"].removeSegments(t, unreachableArchive{}, 2)
	require.ErrorContains(t, company.copyWithArchive(t, "copy", unreachableArchive{}, false, "source", "stopped"),
		"segment 2 of the private chain")
}

// cachingArchive is in an outage, but has cached the index of segment 0.
type cachingArchive struct {
	unreachableArchive
	fs vfs.FS
}

func (a cachingArchive) OpenSegment(_ context.Context, segment chain.Segment) (chain.SegmentFile, error) {
	if segment.Number > 0 {
		return nil, chain.ErrArchiveUnavailable
	}
	return chain.OpenFile(a.fs, currentPath+"private/0000000000.segment")
}

func TestNodeInAnOutageFetchesASegmentWhoseHolderWasDownDuringItsCopy(t *testing.T) {
	company := newCompany(t, map[string]int{"source": 500, "holder": 500})
	archive := cachingArchive{fs: company["holder"].FS}
	company["source"].removeSegments(t, archive, 0, 1, 2)
	company["holder"].removeSegments(t, archive, 2)
	require.NoError(t, company.copyWithArchive(t, "copy", archive, false, "source", "stopped"))
	copied := company["copy"]
	require.Equal(t, []uint64{3, 4, 5}, copied.listLocalNumbers(t))

	client, listSources := company.newClient(t, copied.Fixture), func() []string { return []string{"source", "holder"} }
	require.NoError(t, copied.repairer.checkOutage(t.Context(), copied.Storage, client, listSources()))
	copied.repairer.repairSegments(t.Context(), copied, client, listSources)
	// Segment 0 is known to be archived, and no node has segment 2.
	require.Equal(t, []uint64{1, 3, 4, 5}, copied.listLocalNumbers(t))
	require.Zero(t, copied.repairer.GetDamagedCount())
}

func TestBackupInAnOutageCountsNoSegmentAsLostWhoseOnlyFileHasNoBlock(t *testing.T) {
	company := newCompany(t, map[string]int{"source": 500, "other": 500})
	require.NoError(t, durable.WriteBytes(company["other"].FS, currentPath+"private/0000000000.segment", []byte("rest")))
	company["source"].removeSegments(t, unreachableArchive{}, 0)
	options := storagetest.GetOptions()
	options.Archives[storage.PrivateChain] = unreachableArchive{}
	company["other"].removeSegments(t, unreachableArchive{})
	// A backup accepts damage only after it has tried each source.
	for source, acceptsDamage := range map[string]bool{"source": false, "other": true} {
		progress, err := company.newClient(t, storagetest.New(t, vfs.NewMem(), options)).Fetch(t.Context(), Target{
			Sources: []string{source, "other"}, HedgeDelay: time.Hour, AcceptsDamagedSegments: acceptsDamage,
			MustCheckArchive: true, MustKeepAllIntactBlocks: true,
		})
		require.NoError(t, err, source)
		require.Zero(t, progress.LostSegmentCount, source)
	}
}
