package catchup

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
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
