package client_test

import (
	"context"
	"iter"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

func TestWatchDoesNotRetryAMalformedPosition(t *testing.T) {
	const after = "shared:seven"
	nodes, profile := startFakeNodes(t, "node0", "node0", "node0")
	for _, node := range nodes {
		node.watchStatus.Store(status.Newf(codes.InvalidArgument,
			"after: position %q is not of the form shared:N or <company>:N", after))
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	reader := newClient(t, profile, client.Options{DisableLeaderPreference: true})
	next, stop := iter.Pull2(reader.Watch(ctx, &nerovav1.WatchRequest{After: after}))
	defer stop()
	_, err, _ := next()
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	require.EqualValues(t, 1, nodes[0].watchCount.Load()+nodes[1].watchCount.Load()+nodes[2].watchCount.Load())
}
