package catchup

import (
	"context"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
	"github.com/nerova-freight/ledger/test/knownbug"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestScrubberWarnsOfAFailedRoundButNotOfACancelledOne(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		runRounds := func(result error) string {
			ctx, cancel := context.WithTimeout(t.Context(), 2*scrubInterval)
			defer cancel()
			var log strings.Builder
			runScrubRounds(ctx, slog.New(slog.NewTextHandler(&log, nil)), func(uint64) error { return result })
			return log.String()
		}
		require.Contains(t, runRounds(storage.ErrDamaged), "the background check of the storage failed")
		require.Empty(t, runRounds(context.Canceled))
	})
}

func TestCheckOfLocalSegmentsCoversTheActiveOne(t *testing.T) {
	repairer, options := NewRepairer(), storagetest.GetOptions()
	options.OnSegmentDamage = repairer.ReportDamage
	fixture := storagetest.New(t, vfs.NewMem(), options)
	fixture.WriteAndFlush(50)
	CheckLocalSegments(t.Context(), fixture.Storage)
	require.Zero(t, repairer.GetDamagedCount())

	require.Zero(t, fixture.Storage.Private.GetDurableSegmentCount())
	fixture.FlipBit("current/private/0000000000.segment")
	CheckLocalSegments(t.Context(), fixture.Storage)
	require.Equal(t, 1, repairer.GetDamagedCount())
}

// lookupArchive is an archive that implements only FindSegment.
type lookupArchive struct {
	chain.Archive
	findSegment func(ctx context.Context, number uint64) error
}

func (a lookupArchive) FindSegment(ctx context.Context, segment chain.Segment) error {
	return a.findSegment(ctx, segment.Number)
}

// A node permits a removal if this check reports no damage within its timeout.
func TestCheckBeforeARemovalFindsAllDamage(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second // It equals node.chainCheckDuration.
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
			CheckLocalSegments(ctx, fixture.Storage)
			damagedCount := repairer.GetDamagedCount()
			knownbug.ExpectFailure(t, func(t require.TestingT) { require.Positive(t, damagedCount) })

			if test.hasCorruptSegment {
				require.ErrorIs(t, fixture.Storage.Private.CheckSegment(t.Context(), 2, io.Discard), storage.ErrDamaged)
			} else {
				require.ErrorIs(t, fixture.Storage.Private.CheckSegmentExists(t.Context(), 0), storage.ErrDamaged)
			}
		})
	}
}
