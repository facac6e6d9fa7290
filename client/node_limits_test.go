package client_test

import (
	"context"
	"iter"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

func TestSubmitRequestClampsTheTimeoutOfAnAttempt(t *testing.T) {
	nodes, profile := startFakeNodes(t, "node0")
	ledgerClient := newClient(t, profile, client.Options{})
	for timeoutMs, expected := range map[uint32]uint32{500: 500, 120_000: 60_000} {
		result := startSubmit(func() (*nerovav1.SubmitResponse, error) {
			return ledgerClient.SubmitRequest(t.Context(),
				&nerovav1.SubmitRequest{TimeoutMs: timeoutMs, Transactions: []*nerovav1.Transaction{client.Put("a", nil)}})
		})
		frame := receive(t, nodes[0].frames)
		require.Equal(t, expected, frame.getSubmit().TimeoutMs)
		frame.commit("")
		require.NoError(t, <-result)
	}
}

func TestClientWithMoreWatchesThanAnyNodeAllowsKeepsItsNode(t *testing.T) {
	nodes, profile := startFakeNodes(t, "other", "other")
	reader := newClient(t, profile, client.Options{DisableLeaderPreference: true, SilenceTimeout: time.Hour})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 1024 {
		next, stop := iter.Pull2(reader.Watch(ctx, nil))
		t.Cleanup(stop)
		_, err, _ := next()
		require.NoError(t, err)
	}
	nodes[0].watchStatus.Store(status.New(codes.ResourceExhausted, "1024 watches"))
	origins := make(chan string, 1)
	go func() {
		for entry, err := range reader.Watch(ctx, nil) {
			assert.NoError(t, err)
			origins <- entry.GetOrigin()
			return
		}
	}()
	require.Eventually(t, func() bool { return nodes[0].watchCount.Load() >= 1024+5 || len(origins) > 0 },
		testTimeout, time.Millisecond)
	nodes[0].watchStatus.Store(nil)
	require.Equal(t, "node0", <-origins)
}

// The watches of other clients leave no node room for all of this one's.
func TestClientStaysOnceEveryNodeHasRefusedSomeOfItsWatches(t *testing.T) {
	nodes, profile := startFakeNodes(t, "other", "other")
	reader := newClient(t, profile, client.Options{DisableLeaderPreference: true, SilenceTimeout: time.Hour})
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	next, stop := iter.Pull2(reader.Watch(ctx, nil))
	defer stop()
	_, err, _ := next()
	require.NoError(t, err)
	for _, node := range nodes {
		node.watchStatus.Store(status.New(codes.ResourceExhausted, "1024 watches"))
	}
	startTime := time.Now()
	countConnections := func() int { return int(nodes[0].connectionCount.Load() + nodes[1].connectionCount.Load()) }
	initialCount := countConnections()
	group.Go(func() {
		for _, err := range reader.Watch(ctx, nil) {
			assert.ErrorIs(t, err, context.Canceled)
		}
	})
	require.Eventually(t, func() bool { return nodes[0].watchCount.Load()+nodes[1].watchCount.Load() > 10 },
		5*time.Minute, time.Millisecond)
	require.LessOrEqual(t, countConnections()-initialCount, len(nodes)+int(time.Since(startTime)/(30*time.Second)))
}
