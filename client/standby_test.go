package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

// startBusyClient returns a client of two nodes that has a standby, its present node, and the other node.
func startBusyClient(t *testing.T) (_ *client.Client, present, other *fakeNode) {
	nodes, profile := startFakeNodes(t, "leader", "leader")
	nodes[1].frames = nodes[0].frames
	busy, err := client.New(profile, client.Options{SilenceTimeout: 3 * time.Second})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, busy.Close()) })
	// An unanswered handoff keeps the monitor running.
	busy.Start(t.Context(), client.Register(&client.Custody{Container: "MSKU0000006"}))
	present, other = receiveValue(t, nodes[0].frames).node, nodes[0]
	if other == present {
		other = nodes[1]
	}
	puts := slices.Repeat([]*nerovav1.Transaction{client.Put("key", nil)}, 1000)
	for deadline := time.Now().Add(testTimeout); other.pingCount.Load() < 2; time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline))
		outcome := make(chan error, 1)
		require.NoError(t,
			busy.SubmitAsync(client.NewRequestID(), puts, func(_ *nerovav1.SubmitResponse, err error) { outcome <- err }))
		receiveValue(t, present.frames).commit("")
		require.NoError(t, receiveValue(t, outcome))
	}
	return busy, present, other
}

// putUntilReceived starts puts, and answers none, until target gets one.
func putUntilReceived(t *testing.T, sender *client.Client, target *fakeNode) (*client.Future, *receivedFrame) {
	for deadline := time.Now().Add(testTimeout); ; {
		require.True(t, time.Now().Before(deadline))
		future := startPuts(t, sender, "a")[0]
		if frame := receiveValue(t, target.frames); frame.node == target {
			return future, frame
		}
	}
}

func TestBusyClientWritesThroughAnotherNodeWhileItsOwnIsLate(t *testing.T) {
	busy, present, other := startBusyClient(t)
	future, frame := putUntilReceived(t, busy, other)
	frame.commit("carrier1:7")
	requireCommitted(t, future, "a")

	_, frame = putUntilReceived(t, busy, present)
	require.Equal(t, "carrier1:7", frame.MinimumPosition, "a read on the late node must cover the standby's answer")
}

func TestStandbyStaysOpenWhileAStallStopsAllResults(t *testing.T) {
	busy, _, other := startBusyClient(t)
	startPuts(t, busy, "a")
	// The pings are a monitor tick or more apart, so these span several intervals without a result.
	expectedCount := other.pingCount.Load() + 4
	require.Eventually(t, func() bool { return other.pingCount.Load() >= expectedCount }, testTimeout, 10*time.Millisecond)
}

func TestCallOnAFailedStandbyIsSentAgainUnderItsRequestID(t *testing.T) {
	busy, present, other := startBusyClient(t)
	future, lost := putUntilReceived(t, busy, other)
	other.server.Stop()
	resent := receiveValue(t, present.frames)
	require.Same(t, present, resent.node)
	require.Equal(t, lost.getSubmit().RequestId, resent.getSubmit().RequestId)
	resent.commit("")
	requireCommitted(t, future, "a")
}
