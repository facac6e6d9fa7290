package client

import (
	"context"
	"fmt"
	"iter"
	"time"

	"google.golang.org/grpc/codes"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	feedPageSize = 1000
	// feedWait is how long a node may hold a request for changes, and feedPause the time between two
	// at the chain's end.
	feedWait  = time.Second
	feedPause = 20 * time.Millisecond
)

// Increment returns a private transaction that adds to an integer in a record.
func Increment(increment *nerovav1.Increment) *nerovav1.Transaction {
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Increment{Increment: increment}}
}

// ListRecordVersions returns one page of a record's versions, newest first.
func (c *Client) ListRecordVersions(
	ctx context.Context, request *nerovav1.ListRecordVersionsRequest,
) (*nerovav1.ListRecordVersionsResponse, error) {
	return invoke(ctx, c, nerovav1.LedgerClient.ListRecordVersions, request)
}

// GetRecordAt returns a record as it was at a position of the private chain, or an error that matches ErrNotFound.
func (c *Client) GetRecordAt(ctx context.Context, key, position string) (*nerovav1.Record, error) {
	page, err := c.ListRecordVersions(ctx, &nerovav1.ListRecordVersionsRequest{Key: key, At: position, PageSize: 1})
	if err != nil {
		return nil, err
	}
	if len(page.Versions) == 0 || page.Versions[0].GetDeleted() {
		return nil, &StatusError{Code: codes.NotFound, Message: fmt.Sprintf("record %q not found at %s", key, position)}
	}
	return page.Versions[0], nil
}

// ListRecordChanges returns one page of the changes of the records under a prefix, oldest first.
func (c *Client) ListRecordChanges(
	ctx context.Context, request *nerovav1.ListRecordChangesRequest,
) (*nerovav1.ListRecordChangesResponse, error) {
	return invoke(ctx, c, nerovav1.LedgerClient.ListRecordChanges, request)
}

// WatchRecords yields the pages that keep a mirror of the records under prefix, until ctx ends or it yields an error.
//
// If after is empty, the first pages hold a consistent list of those records, and only the last of them has a cursor.
// After each page with a cursor, the mirror equals the ledger at that position, and the cursor is a valid after.
func (c *Client) WatchRecords(
	ctx context.Context, prefix, after string,
) iter.Seq2[*nerovav1.ListRecordChangesResponse, error] {
	return func(yield func(*nerovav1.ListRecordChangesResponse, error) bool) {
		list := &nerovav1.ListRecordsRequest{Prefix: prefix, PageSize: feedPageSize}
		for cursor := after; ; {
			page, err := c.readFeedPage(ctx, list, cursor)
			if !yield(page, err) || err != nil {
				return
			}
			cursor = page.Cursor
			if page.AtEnd {
				timing.Sleep(ctx, feedPause)
			}
		}
	}
}

// readFeedPage returns the changes after cursor or, without one, the next page of list.
func (c *Client) readFeedPage(
	ctx context.Context, list *nerovav1.ListRecordsRequest, cursor string,
) (*nerovav1.ListRecordChangesResponse, error) {
	if cursor != "" {
		wait := max(0, min(feedWait, time.Until(c.getDeadline(ctx))/2))
		return c.ListRecordChanges(ctx, &nerovav1.ListRecordChangesRequest{
			Prefix: list.Prefix, After: cursor, PageSize: feedPageSize, WaitMs: uint32(wait.Milliseconds()),
		})
	}
	listed, err := c.ListRecords(ctx, list)
	if err != nil {
		return nil, err
	}
	list.PageToken = listed.NextPageToken
	if listed.NextPageToken == "" {
		cursor = listed.Position
	}
	return &nerovav1.ListRecordChangesResponse{Changes: listed.Records, Cursor: cursor}, nil
}
