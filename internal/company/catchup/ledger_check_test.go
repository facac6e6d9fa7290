package catchup

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

func runFullCheck(ctx context.Context, opened *storage.Storage) error {
	return new(LedgerCheck).Run(ctx, Ledger{Storage: opened}, GetFullRanges())
}

func TestCheckOfLocalSegmentsCoversTheActiveOne(t *testing.T) {
	repairer, options := NewRepairer(), storagetest.GetOptions()
	options.OnSegmentDamage = repairer.ReportDamage
	fixture := storagetest.New(t, vfs.NewMem(), options)
	fixture.WriteAndFlush(50)
	require.NoError(t, runFullCheck(t.Context(), fixture.Storage))
	require.Zero(t, repairer.GetDamagedCount())

	require.Zero(t, fixture.Storage.Private.GetDurableSegmentCount())
	fixture.FlipBit("current/private/0000000000.segment")
	require.ErrorIs(t, runFullCheck(t.Context(), fixture.Storage), storage.ErrDamaged)
	require.Equal(t, 1, repairer.GetDamagedCount())
}

// lookupArchive is an archive that implements only FindSegment and VerifyCopy.
type lookupArchive struct {
	chain.Archive
	findSegment func(ctx context.Context, number uint64) error
}

func (a lookupArchive) FindSegment(ctx context.Context, segment chain.Segment) error {
	return a.findSegment(ctx, segment.Number)
}

func (a lookupArchive) VerifyCopy(ctx context.Context, _ *chain.Chain, segment chain.Segment) error {
	return a.findSegment(ctx, segment.Number)
}

// A node permits a removal only if this check succeeds.
func TestCheckBeforeARemovalFindsAllDamage(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	for name, test := range map[string]struct {
		findSegment       func(ctx context.Context, number uint64) error
		hasCorruptSegment bool
	}{
		"hung archive": {func(ctx context.Context, _ uint64) error { <-ctx.Done(); return ctx.Err() }, true},
		"first archived segment is missing": {func(_ context.Context, number uint64) error {
			if number == 0 {
				return chain.ErrNotArchived
			}
			return nil
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			repairer, options := NewRepairer(), storagetest.GetOptions()
			options.OnSegmentDamage = repairer.ReportDamage
			options.Archives[storage.PrivateChain] = lookupArchive{findSegment: test.findSegment}
			fixture := storagetest.New(t, vfs.NewMem(), options)
			fixture.WriteAndFlush(400)
			for _, file := range []string{"0000000000.segment", "0000000001.segment"} {
				require.NoError(t, fixture.FS.Remove(storagetest.Directory+"/current/private/"+file))
			}
			if test.hasCorruptSegment {
				fixture.FlipBit("current/private/0000000002.segment")
			}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			require.Error(t, runFullCheck(ctx, fixture.Storage))
			require.Positive(t, repairer.GetDamagedCount())

			if test.hasCorruptSegment {
				require.ErrorIs(t, fixture.Storage.Private.CheckSegment(t.Context(), 2, io.Discard), storage.ErrDamaged)
			} else {
				require.ErrorIs(t, fixture.Storage.Private.CheckSegmentExists(t.Context(), 0), storage.ErrDamaged)
			}
		})
	}
}

func TestCheckReadsOnlyTheArchivedSegmentsThatTheOtherNodeHas(t *testing.T) {
	var readNumbers []uint64
	options := storagetest.GetOptions()
	options.Archives[storage.PrivateChain] = lookupArchive{findSegment: func(_ context.Context, number uint64) error {
		readNumbers = append(readNumbers, number)
		return nil
	}}
	checked, other := storagetest.New(t, vfs.NewMem(), options), storagetest.New(t, vfs.NewMem(), options)
	for fixture, archivedNumbers := range map[*storagetest.Fixture][]uint64{checked: {0, 1, 2, 3}, other: {0, 2}} {
		fixture.WriteAndFlush(900)
		for _, number := range archivedNumbers {
			require.NoError(t, fixture.Storage.Private.RemoveLocalSegment(number))
		}
	}
	var check LedgerCheck
	require.NoError(t, check.Run(t.Context(), Ledger{Storage: checked.Storage},
		Ledger{Storage: other.Storage}.ListLocalRanges()))
	require.Equal(t, []uint64{1, 3}, readNumbers)
	require.Equal(t, check.SegmentCount.Load(), check.CheckedCount.Load())

	require.NoError(t, other.FS.MkdirAll(storagetest.Directory+"/discarded-1", 0o700))
	require.Equal(t, GetFullRanges(), Ledger{Storage: other.Storage}.ListLocalRanges())
}

func TestCheckFindsALostStateFile(t *testing.T) {
	fixture := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	fixture.WriteAndFlush(50)
	file := fixture.Storage.State.GetTree().GetManifest().ListFiles()[0]
	require.NoError(t, fixture.FS.Remove(currentPath+"tables/"+file.GetName()))
	require.ErrorIs(t, runFullCheck(t.Context(), fixture.Storage), storage.ErrDamaged)
}
