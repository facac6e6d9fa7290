package bench

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestEachFaultReportsItsOwnPauseAndRecovery(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		config := newTestConfig()
		config.FaultDuration, config.FaultInterval = 2*time.Second, 6*time.Second
		// The stall of company d starts with the second fault, and outlasts it by a second.
		stallTime := time.Now().Add(config.Warmup + config.FaultInterval)
		runner, _ := loadRunner(t, config, &stallingTarget{newMemoryTarget(), stallTime, stallTime.Add(3 * time.Second)})
		var endCount int
		runner.StartFault = func(context.Context) (Fault, error) {
			return Fault{Company: "d", End: func(context.Context) error { endCount++; return nil }}, nil
		}
		report, err := runner.Run(t.Context(), 2200, 20*time.Second)
		require.NoError(t, err)
		require.Len(t, report.Faults, 3)
		require.Equal(t, 3, endCount)
		stalled := &report.Faults[1].OwnPrivate
		require.InDelta(t, 3000, stalled.LongestPauseMs, 40)
		require.InDelta(t, 3, stalled.RecoverySeconds, 0.11)
		stalled.LongestPauseMs, stalled.RecoverySeconds = 0, 0
		for index, fault := range report.Faults {
			require.Equal(t, []float64{6 * float64(index), 2}, []float64{fault.StartSeconds, fault.DurationSeconds})
			for _, impact := range []Impact{fault.OwnPrivate, fault.OwnShared, fault.OthersPrivate, fault.OthersShared} {
				require.Less(t, impact.LongestPauseMs, 1.0)
				require.Zero(t, impact.RecoverySeconds)
				require.False(t, impact.IsLasting)
			}
		}
	})
}

func TestFaultWithoutRecoveryIsLasting(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		config := newTestConfig()
		config.FaultDuration, config.FaultInterval = time.Second, 4*time.Second
		runner, _ := loadRunner(t, config, &stallingTarget{newMemoryTarget(), time.Now(), time.Now().Add(7 * time.Second)})
		runner.StartFault = func(context.Context) (Fault, error) {
			return Fault{Company: "a", End: func(context.Context) error { return nil }}, nil
		}
		_, err := runner.Run(t.Context(), 2200, 3*time.Second)
		require.ErrorContains(t, err, "fault interval is 4s")
		report, err := runner.Run(t.Context(), 2200, 4*time.Second)
		require.NoError(t, err)
		require.True(t, report.Faults[0].OthersPrivate.IsLasting)
		require.False(t, report.Faults[0].OwnPrivate.IsLasting)
	})
}
