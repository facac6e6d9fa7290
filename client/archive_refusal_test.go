package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestArchiveRefusalMovesTheClientOnlyWithoutADivisibleBatchInFlight(t *testing.T) {
	nodes, profile := startFakeNodes(t, "other", "other")
	nodes[1].frames = nodes[0].frames
	ledgerClient := newClient(t, profile, client.Options{DisableLeaderPreference: true})
	increment := client.Increment(&nerovav1.Increment{Key: "old"})
	// Two transactions share a batch unless the sender runs between them.
	var batchFrame *receivedFrame
	for batchFrame == nil {
		ledgerClient.Start(t.Context(), increment)
		put := startPuts(t, ledgerClient, "b")[0]
		for transactionCount := 0; transactionCount < 2; {
			frame := receive(t, nodes[0].frames)
			if len(frame.getSubmit().Transactions) == 2 {
				batchFrame = frame
				break
			}
			for ; len(frame.Calls) > 0; frame.Calls = frame.Calls[1:] {
				frame.commit("")
				transactionCount++
			}
		}
		if batchFrame == nil {
			requireCommitted(t, put, "b")
		}
	}
	refusing, other := batchFrame.node, nodes[0]
	if other == refusing {
		other = nodes[1]
	}

	// A second connection to the other node shows that the first search has ended without a move.
	ledgerClient.Start(t.Context(), increment)
	initialCount, deadline := other.connectionCount.Load(), time.Now().Add(testTimeout)
	frame := receive(t, nodes[0].frames)
	for ; other.connectionCount.Load() < initialCount+2; frame = receive(t, nodes[0].frames) {
		require.Equal(t, refusing.name, frame.node.name)
		require.True(t, time.Now().Before(deadline))
		frame.refuse(codes.Unavailable, &nerovav1.InvalidTransaction{Index: 0})
	}
	batchFrame.commit("")
	for ; frame.node == refusing; frame = receive(t, nodes[0].frames) {
		frame.refuse(codes.Unavailable, &nerovav1.InvalidTransaction{Index: 0})
	}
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
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, other.name, frame.node.name) })
}
