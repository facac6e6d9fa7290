package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent/wire"
)

func TestIdleSlotDependsOnTheVotersClocksAndNotOnTheNodes(t *testing.T) {
	const startAt, appliedSlot = time.Minute, 7
	trueTime := time.Unix(1_800_000_000, 0)
	for _, clockError := range []time.Duration{-time.Hour, 0, time.Hour} {
		startTime := trueTime.Add(clockError)
		findIdleSlot := func(idleAt, checkedAt time.Duration, sharedTime time.Time) (wire.IdleSlot, bool) {
			runner := &Runner{start: startTime.Add(-startAt)}
			runner.status.Store(&Status{
				AppliedSlot: appliedSlot, IdleAt: idleAt, ClockOrigin: trueTime.Add(-startAt), ClockCheckedAt: checkedAt,
			})
			return runner.FindIdleSlot(startTime, appliedSlot, sharedTime.UnixMilli())
		}
		earlierTime, laterTime := trueTime.Add(-time.Second), trueTime.Add(time.Second)
		_, isKnown := findIdleSlot(0, startAt+time.Second, earlierTime)
		require.False(t, isKnown, "the node lags")
		_, isKnown = findIdleSlot(0, startAt-time.Second, laterTime)
		require.False(t, isKnown, "the clock reports may be from before a suspension of the machine")

		expected := wire.IdleSlot{Slot: appliedSlot, Time: laterTime.UnixMilli()}
		busy, isKnown := findIdleSlot(0, startAt+time.Second, laterTime)
		require.True(t, isKnown)
		require.Equal(t, expected, busy)
		idle, isKnown := findIdleSlot(startAt+time.Second, 0, earlierTime)
		require.True(t, isKnown)
		require.Equal(t, expected, idle)
	}
}
