package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMoveWaitsAsLongAsTheCallsInFlightUsuallyTake(t *testing.T) {
	c := &Client{options: Options{SilenceTimeout: 750 * time.Millisecond}}
	handoffs := &c.samplers[laneShared]
	handoffs.medianLatency = 100 * time.Millisecond
	require.Equal(t, 5*time.Millisecond, c.getMoveDelayLocked(), "no handoff is in flight")
	handoffs.sample = &call{}
	require.Equal(t, 100*time.Millisecond, c.getMoveDelayLocked())
	handoffs.medianLatency = time.Minute
	require.Equal(t, 150*time.Millisecond, c.getMoveDelayLocked(), "an outage must not keep the client at a paused node")
}
