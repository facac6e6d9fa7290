package node

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestFailedEntryReadIsRepeatedAndNeverCondemnsTheLedger(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		n := &node{settings: &settings{Settings: &assembly.Settings{Logger: slog.New(slog.DiscardHandler)}}, ctx: ctx}
		attemptCount := 0
		require.NoError(t, n.retryEntryRead(func(ctx context.Context) error {
			switch attemptCount++; attemptCount {
			case 1:
				return storage.ErrDamaged
			case 2:
				<-ctx.Done()
				return ctx.Err()
			}
			return nil
		}))
		require.Equal(t, 3, attemptCount)

		err := n.retryEntryRead(func(context.Context) error { return storage.ErrDamaged })
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.False(t, needsNewLedger(err))
	})
}

func TestWaitForAnEntryForgetsOldRestarts(t *testing.T) {
	wait := entryWait{restartCount: 8, restartTime: time.Now()}
	require.Equal(t, 8, wait.countRecentRestarts(wait.restartTime.Add(minEntryWait<<maxEntryWaitShift)))
	require.Zero(t, wait.countRecentRestarts(wait.restartTime.Add(entryWaitResetTime)))
}
