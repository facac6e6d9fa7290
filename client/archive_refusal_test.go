package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

// moveWithBatchInFlight refuses an increment until the client uses another node. It returns the frame of an unanswered
// batch of two puts on the first node, their futures, and the channel of both nodes' frames.
func moveWithBatchInFlight(t *testing.T) (*receivedFrame, []*client.Future, chan *receivedFrame) {
	t.Helper()
	nodes, profile := startFakeNodes(t, "other", "other")
	nodes[1].frames = nodes[0].frames
	ledgerClient := newClient(t, profile, client.Options{DisableLeaderPreference: true})
	var batchFrame *receivedFrame
	var futures []*client.Future
	// Two transactions share a batch unless the sender runs between them.
	for batchFrame == nil {
		futures = startPuts(t, ledgerClient, "archived", "b")
		if frame := receive(t, nodes[0].frames); len(frame.getSubmit().Transactions) == 2 {
			batchFrame = frame
		} else {
			commitCalls(t, frame, nodes[0].frames, 2)
		}
	}
	ledgerClient.Start(t.Context(), client.Increment(&nerovav1.Increment{Key: "old"}))
	frame := receive(t, nodes[0].frames)
	for ; frame.node == batchFrame.node; frame = receive(t, nodes[0].frames) {
		frame.refuse(codes.Unavailable, &nerovav1.InvalidTransaction{Index: 0})
	}
	require.Len(t, frame.Calls, 1, "the batch was sent again")
	require.NotNil(t, frame.getSubmit().Transactions[0].GetIncrement())
	frame.commit("")
	return batchFrame, futures, nodes[0].frames
}

// commitCalls commits callCount requests of one transaction each, from frame and those that follow it.
func commitCalls(t *testing.T, frame *receivedFrame, frames chan *receivedFrame, callCount int) {
	t.Helper()
	for range callCount {
		if len(frame.Calls) == 0 {
			frame = receive(t, frames)
		}
		require.Len(t, frame.getSubmit().Transactions, 1)
		frame.commit("")
		frame.Calls = frame.Calls[1:]
	}
}

func TestBatchInFlightIsDividedAfterAnArchiveRefusalHasMovedTheClient(t *testing.T) {
	batchFrame, futures, frames := moveWithBatchInFlight(t)
	batchFrame.refuse(codes.Unavailable, &nerovav1.InvalidTransaction{Index: 0})
	commitCalls(t, receive(t, frames), frames, 2)
	requireCommitted(t, futures[0], "archived")
	requireCommitted(t, futures[1], "b")
}

func TestBatchIsSentAgainIfTheNodeThatTheClientLeftStaysSilent(t *testing.T) {
	t.Parallel()
	batchFrame, futures, frames := moveWithBatchInFlight(t)
	frame := receive(t, frames)
	require.NotEqual(t, batchFrame.node.name, frame.node.name)
	require.Equal(t, batchFrame.getSubmit().RequestId, frame.getSubmit().RequestId)
	frame.commit("")
	requireCommitted(t, futures[1], "b")
}

// TestArchiveRefusalMovesTheClientUnderSteadyIncrements commits each batch of increments when the next one arrives, so
// that one is always in flight.
func TestArchiveRefusalMovesTheClientUnderSteadyIncrements(t *testing.T) {
	const maxSearchCount = 5
	nodes, profile := startFakeNodes(t, "other", "other")
	nodes[1].frames = nodes[0].frames
	ledgerClient := newClient(t, profile, client.Options{DisableLeaderPreference: true, RequestTimeout: time.Hour})
	receiveNextFrame := func() *receivedFrame {
		for range 2 {
			ledgerClient.Start(t.Context(), client.Increment(&nerovav1.Increment{Key: "recent"}))
		}
		return receive(t, nodes[0].frames)
	}
	isArchived := func(transaction *nerovav1.Transaction) bool { return transaction.GetIncrement().GetKey() == "old" }
	var unansweredBatch *receivedFrame
	answerCalls := func(frame *receivedFrame) {
		for _, call := range frame.Calls {
			single := *frame
			single.MultiplexRequest = &nerovav1.MultiplexRequest{Calls: []*nerovav1.Call{call}}
			transactions := single.getSubmit().Transactions
			switch index := slices.IndexFunc(transactions, isArchived); {
			case index >= 0:
				single.refuse(codes.Unavailable, &nerovav1.InvalidTransaction{Index: uint32(index)})
			case len(transactions) == 1:
				single.commit("")
			default:
				if unansweredBatch != nil {
					unansweredBatch.commit("")
				}
				unansweredBatch = &single
			}
		}
	}
	for unansweredBatch == nil {
		answerCalls(receiveNextFrame())
	}
	refusing, other := unansweredBatch.node, nodes[0]
	if other == refusing {
		other = nodes[1]
	}

	// Each search opens one connection to the other node.
	initialCount, deadline := other.connectionCount.Load(), time.Now().Add(testTimeout)
	ledgerClient.Start(t.Context(), client.Increment(&nerovav1.Increment{Key: "old"}))
	frame := receiveNextFrame()
	for frame.node == refusing && other.connectionCount.Load() <= initialCount+maxSearchCount {
		require.True(t, time.Now().Before(deadline))
		answerCalls(frame)
		frame = receiveNextFrame()
	}
	require.Equal(t, other.name, frame.node.name)
}
