package client

import (
	"context"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// Import records the moves in a CSV or EDIFACT file. A nil error does not mean that every row is in the ledger: check
// the response's Status. After an error, some rows may have committed. Repeating the call moves nothing twice.
func (c *Client) Import(ctx context.Context, request *nerovav1.ImportRequest) (*nerovav1.ImportResponse, error) {
	if byteCount := request.SizeVT(); byteCount > nerovav1.MaxRequestBytes {
		return nil, newInvalidArgument("request has %d bytes, limit %d", byteCount, nerovav1.MaxRequestBytes)
	}
	return invoke(ctx, c, nerovav1.LedgerClient.Import, request)
}
