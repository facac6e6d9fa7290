package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

// sendBatch returns the frame of an automatic batch of three puts.
func sendBatch(t *testing.T, supportsMaySplit bool) (*receivedFrame, []*client.Future) {
	nodes, profile := startFakeNodes(t, "node0")
	nodes[0].report.Store(&nerovav1.MultiplexResponse{Node: "node0", Leader: "node0", SupportsMaySplit: supportsMaySplit})
	ledgerClient := newClient(t, profile, client.Options{BatchInterval: time.Hour})
	startPuts(t, ledgerClient, "first")
	firstFrame := receiveValue(t, nodes[0].frames)
	futures := startPuts(t, ledgerClient, "a", "archived", "c")
	firstFrame.commit("")
	return receiveValue(t, nodes[0].frames), futures
}

func TestTransactionsThatWaitForTheArchiveLeaveTheirBatch(t *testing.T) {
	whole, futures := sendBatch(t, true)
	whole.refuseCalls(codes.Aborted, &nerovav1.InvalidTransaction{Index: 1})
	var lengths []int
	for len(lengths) < 2 {
		frame := receiveValue(t, whole.node.frames)
		for ; len(frame.Calls) > 0; frame.Calls = frame.Calls[1:] {
			require.NotEqual(t, whole.getSubmit().RequestId, frame.getSubmit().RequestId)
			lengths = append(lengths, len(frame.getSubmit().Transactions))
			frame.commit("")
		}
	}
	require.Equal(t, []int{2, 1}, lengths)
	for index, key := range []string{"a", "archived", "c"} {
		requireCommitted(t, futures[index], key)
	}
}

func TestMaySplitNeedsSupportAndABatchThatCannotHaveBeenWritten(t *testing.T) {
	for _, isSupported := range []bool{false, true} {
		frame, _ := sendBatch(t, isSupported)
		require.Equal(t, isSupported, frame.getSubmit().MaySplit != nil)
		frame.reportPending()
		retry := receiveValue(t, frame.node.frames)
		require.Nil(t, retry.getSubmit().MaySplit)
		retry.commit("")
	}
}
