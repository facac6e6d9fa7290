package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// Watch yields each entry of a view once, in order, and then waits for more. After a failover it
// resumes where it was. It ends by yielding an error: ctx's, or one that retrying cannot fix. To resume
// in another process, store the last entry's Cursor, or its Position if it has none, and pass it as After.
func (c *Client) Watch(ctx context.Context, request *nerovav1.WatchRequest) iter.Seq2[*nerovav1.Entry, error] {
	request = proto.CloneOf(cmp.Or(request, &nerovav1.WatchRequest{}))
	return func(yield func(*nerovav1.Entry, error) bool) {
		resumed := proto.CloneOf(request)
		err := c.retryOnNodes(ctx, func(ctx context.Context, stub nerovav1.LedgerClient) (bool, error) {
			return c.receivePages(ctx, stub, resumed, yield)
		})
		if err != nil {
			yield(nil, err)
		}
	}
}

// receivePages follows one Watch stream and advances request.After. It returns a nil error only if
// yield has returned false.
func (c *Client) receivePages(
	ctx context.Context,
	stub nerovav1.LedgerClient,
	request *nerovav1.WatchRequest,
	yield func(*nerovav1.Entry, error) bool,
) (hasProgress bool, err error) {
	c.watchStreamCount.Add(1)
	defer c.watchStreamCount.Add(-1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := stub.Watch(ctx, request)
	for err == nil {
		var page *nerovav1.EntryPage
		if page, err = stream.Recv(); err != nil {
			break
		}
		if !hasProgress {
			c.servedWatchCount.Add(1)
			defer c.servedWatchCount.Add(-1)
		}
		c.observePosition(page.NodePosition)
		for _, entry := range page.Entries {
			if !yield(entry, nil) {
				return true, nil
			}
		}
		request.After, hasProgress = page.Cursor, true
	}
	if errors.Is(err, io.EOF) {
		err = status.Error(codes.Unavailable, "the node ended the watch")
	}
	// A node stays at its limit of watches for as long as they last, so the Client must try another. That would
	// only interrupt its other watches if their streams alone fill the node.
	refusal := status.Convert(err)
	if refusal.Code() == codes.ResourceExhausted && c.watchStreamCount.Load() <= nerovav1.MaxWatchCount &&
		c.shouldLeaveFullNode() {
		err = status.Error(codes.Unavailable, refusal.Message())
	}
	return hasProgress, err
}
