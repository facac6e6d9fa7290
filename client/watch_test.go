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

// watchWithRefusal returns the first entry after the cursor after, which every node but node2 refuses as malformed.
func watchWithRefusal(t *testing.T, after string) (*nerovav1.Entry, error) {
	nodes, profile := startFakeNodes(t, "node0", "node0", "node0")
	for _, node := range nodes[:2] {
		node.watchStatus.Store(status.Newf(codes.InvalidArgument,
			"after: position %q is not of the form shared:N or <company>:N", after))
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	reader := newClient(t, profile, client.Options{DisableLeaderPreference: true})
	next, stop := iter.Pull2(reader.Watch(ctx, &nerovav1.WatchRequest{After: after}))
	defer stop()
	entry, err, _ := next()
	return entry, err
}

func TestWatchDoesNotRetryAMalformedPosition(t *testing.T) {
	_, err := watchWithRefusal(t, "shared:seven")
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}
