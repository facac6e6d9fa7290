package leadership

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestPollEndsOnlyOnceTheVotersHavePassedTheNodesClock(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		// The slot is the voters' time, and is unknown while the node lags.
		poll := func(clockError, lagDuration time.Duration) (coveredTime time.Time, err error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			startTime := time.Now()
			slot, err := selectIdleSlot(ctx, startTime.Add(clockError).UnixMilli(), func(context.Context) (wire.IdleSlot, bool) {
				now := time.Now().UnixMilli()
				return wire.IdleSlot{Slot: uint64(now), Time: now}, time.Since(startTime) >= lagDuration
			})
			return time.UnixMilli(int64(slot)), err
		}
		nodeTime := time.Now().Add(9 * time.Second)
		coveredTime, err := poll(9*time.Second, 0)
		require.NoError(t, err)
		require.WithinRange(t, coveredTime, nodeTime, nodeTime.Add(time.Second))
		_, err = poll(time.Hour, 15*time.Second)
		require.ErrorContains(t, err, "ahead of the voters' clocks")
		_, err = poll(-time.Hour, time.Hour)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
