package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// newConnectedClient returns a locked Client whose connection has no socket. Its searches dial no node.
func newConnectedClient(t *testing.T) (*Client, *connection) {
	connected, err := New(&Profile{Nodes: []Node{{GRPCAddress: "127.0.0.1:1"}}}, Options{})
	require.NoError(t, err)
	connected.mutex.Lock()
	connected.cancel()
	connected.connection = &connection{firstReply: &nerovav1.MultiplexResponse{}}
	t.Cleanup(func() {
		connected.connection = nil
		connected.mutex.Unlock()
		require.NoError(t, connected.Close())
	})
	return connected, connected.connection
}

func TestNodeThatSendsALargeResponseIsNotSilent(t *testing.T) {
	connected, current := newConnectedClient(t)
	for range 10 * ticksPerSilenceTimeout {
		current.sockets.receivedBytes.Add(minProgressBytes)
		connected.checkSilenceLocked(current)
		require.Nil(t, connected.search)
	}
	for range ticksPerSilenceTimeout {
		current.sockets.receivedBytes.Add(1)
		connected.checkSilenceLocked(current)
	}
	require.NotNil(t, connected.search)
}

func TestTimelyPingRestoresTheSilenceTimeout(t *testing.T) {
	connected, current := newConnectedClient(t)
	connected.silenceDoublingCount = maxSilenceDoublings
	reply := &nerovav1.MultiplexResponse{Node: "follower", Leader: "leader"}
	current.silentTickCount = ticksPerSilenceTimeout + 1
	connected.observeNodeLocked(current, reply)
	require.Equal(t, maxSilenceDoublings, connected.silenceDoublingCount)
	current.silentTickCount = silentTicksBeforePing
	connected.observeNodeLocked(current, reply)
	require.Zero(t, connected.silenceDoublingCount)
}

func TestOverloadPauseFallsAfterASuccess(t *testing.T) {
	connected, current := newConnectedClient(t)
	throttled := &connected.lanes[lanePrivate]
	throttled.pause = maxOverloadPause
	connected.handleReplyLocked(current, &call{lane: lanePrivate}, &nerovav1.Reply{})
	connected.throttleCallLocked(&call{lane: lanePrivate})
	require.Equal(t, maxOverloadPause/2, throttled.pause)
}
