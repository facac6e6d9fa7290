package catchup

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
	"github.com/nerova-freight/ledger/test/knownbug"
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
		knownbug.ExpectFailureIf(t, lostNumber == 0, func(t require.TestingT) { require.Contains(t, sizes, lostNumber) })
	}
}
