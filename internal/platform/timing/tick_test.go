package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestTasksWithDifferentStartTimesShareTheirTicks(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		require.True(t, WaitForTick(t.Context(), time.Second))
		start := time.Now()
		for _, step := range []struct{ work, interval, expectedEnd time.Duration }{
			{0, 0, 0}, {0, 100, 100}, {30, 100, 200}, {1, 250, 250}, {260, 250, 750},
		} {
			time.Sleep(step.work * time.Millisecond)
			require.True(t, WaitForTick(t.Context(), step.interval*time.Millisecond))
			require.Equal(t, step.expectedEnd*time.Millisecond, time.Since(start))
		}
		SetMinTickInterval(500 * time.Millisecond)
		defer SetMinTickInterval(0)
		require.True(t, WaitForTick(t.Context(), 50*time.Millisecond))
		require.Equal(t, time.Second, time.Since(start))
	})
}
