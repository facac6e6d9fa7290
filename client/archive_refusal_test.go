package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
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
