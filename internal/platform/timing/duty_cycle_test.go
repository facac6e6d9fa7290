package timing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDutyCycleStretchesWorkToItsFraction(t *testing.T) {
	for fraction, expectedSeconds := range map[float64]float64{0.25: 4, 0.5: 2, 1: 1, 3: 1} {
		synctest.Test(t, func(t *testing.T) {
			startTime, dutyCycle := time.Now(), DutyCycle{}
			for range 1000 {
				time.Sleep(time.Millisecond)
				dutyCycle.YieldProcessor(fraction)
			}
			require.InDelta(t, expectedSeconds, time.Since(startTime).Seconds(), 0.01, "fraction %v", fraction)
		})
	}
}
