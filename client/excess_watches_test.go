package client_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

func TestClientWithExcessWatchesLeavesANodeThatRefusesAll(t *testing.T) {
	nodes, profile := startFakeNodes(t, "other", "other")
	nodes[0].watchStatus.Store(status.New(codes.ResourceExhausted, "1024 watches"))
	reader := newClient(t, profile, client.Options{DisableLeaderPreference: true})
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var group sync.WaitGroup
	var hasEntry atomic.Bool
	for range nerovav1.MaxWatchCount + 1 {
		group.Go(func() {
			for _, err := range reader.Watch(ctx, nil) {
				if err == nil {
					hasEntry.Store(true)
					cancel()
				}
				return
			}
		})
	}
	group.Wait()
	require.True(t, hasEntry.Load(), "no watch has reached the other node")
}
