package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGatePausesClientsAndThenRefusesOnlyUnderALastingOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := &frameGate{slots: make(chan struct{}, 1), startTime: time.Now()}
		_, err := gate.acquireSlot()
		require.NoError(t, err)
		requireWait := func(delay, expectedPause time.Duration, expectedRefusal error) {
			t.Helper()
			time.AfterFunc(delay, gate.releaseSlot)
			pause, refusal := gate.acquireSlot()
			require.Equal(t, expectedPause, pause)
			require.Equal(t, expectedRefusal, refusal)
		}
		requireWait(time.Second, 0, nil) // One stall is no overload.
		requireWait(0, 0, nil)
		requireWait(2*gateOverloadTime, 0, nil)
		requireWait(2*targetGateDelay, pauseFactor*targetGateDelay, nil)
		requireWait(time.Second+targetGateDelay, pauseFactor*time.Second, errProcessorsOverloaded)
		requireWait(0, 0, nil)
	})
}
