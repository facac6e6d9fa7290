package catchup

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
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
