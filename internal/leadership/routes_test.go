package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLargeProbesGrowRarerWhileTheLinksStayLate(t *testing.T) {
	var schedule largeProbeSchedule
	now := time.Unix(1000, 0)
	listStartSeconds := func(duration time.Duration, areLinksLate bool) (seconds []float64) {
		wereLarge := false
		for start := now; now.Sub(start) < duration; now = now.Add(conditionInterval) {
			areLarge := schedule.recordSample(now, areLinksLate)
			if areLarge && !wereLarge {
				seconds = append(seconds, now.Sub(start).Seconds())
			}
			wereLarge = areLarge
		}
		return seconds
	}
	require.Equal(t, []float64{0, 6, 16, 34, 68, 130}, listStartSeconds(135*time.Second, true))
	require.Empty(t, listStartSeconds(5*time.Second, false))
	require.Equal(t, []float64{0, 6}, listStartSeconds(10*time.Second, true))
}
