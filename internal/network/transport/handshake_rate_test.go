package transport

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestFloodingHostsLeaveHandshakesForOtherHosts(t *testing.T) {
	for _, floodingHostCount := range []int{1, 50} {
		virtualtime.RunTest(t, func(t *testing.T) {
			const durationSeconds = 30
			limiter, floodCount := newHandshakeRateLimiter(), 0
			for step := range 10 * durationSeconds {
				for attempt := range participantHandshakeBurst {
					if limiter.allowHandshake(fmt.Sprint("flooder", attempt%floodingHostCount)) {
						floodCount++
					}
				}
				require.True(t, limiter.allowHandshake(fmt.Sprint("participant", step)))
				time.Sleep(time.Second / 10)
			}
			require.InDelta(t, participantHandshakeRate*durationSeconds, floodCount, participantHandshakeBurst)
			require.LessOrEqual(t, len(limiter.hosts), floodingHostCount+20)
		})
	}
}
