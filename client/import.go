package client

import (
	"context"
	"crypto/rand"
	"fmt"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// Import records the moves in a CSV or EDIFACT file. A nil error does not mean that every row is in the ledger: check
// the response's Status. After an error that matches ErrPending, some rows may have committed. Repeating the call moves
// nothing twice, except that each call with Resolve is a decision of its own.
func (c *Client) Import(ctx context.Context, request *nerovav1.ImportRequest) (*nerovav1.ImportResponse, error) {
	if byteCount := request.SizeVT(); byteCount > nerovav1.MaxRequestBytes {
		return nil, newInvalidArgument("request has %d bytes, limit %d", byteCount, nerovav1.MaxRequestBytes)
	}
	c.addImportCount(1)
	defer c.addImportCount(-1)
	if request.GetResolve() != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, nerovav1.DecisionIDHeader, rand.Text())
	}
	mayBeWritten := false
	runAttempt := func(
		stub nerovav1.LedgerClient, ctx context.Context, request *nerovav1.ImportRequest, options ...grpc.CallOption,
	) (*nerovav1.ImportResponse, error) {
		var header metadata.MD
		response, err := stub.Import(ctx, request, append(options, grpc.Header(&header))...)
		if err == nil && len(header[nerovav1.RetryHeader]) > 0 {
			response, err = nil, status.Error(codes.Unavailable, response.StopReason)
		}
		mayBeWritten = mayBeWritten || !isNodeRefusal(status.Code(err))
		return response, err
	}
	response, err := invoke(ctx, c, runAttempt, request)
	if err != nil && mayBeWritten && !request.GetDryRun() {
		err = fmt.Errorf("%w: the import may be incomplete, so send it again: %w", ErrPending, err)
	}
	return response, err
}

func (c *Client) addImportCount(delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.importCount += delta
}

// isNodeRefusal reports whether code comes from a node, and not from a failed connection.
func isNodeRefusal(code codes.Code) bool {
	return code == codes.InvalidArgument || code == codes.PermissionDenied || code == codes.Unauthenticated ||
		code == codes.Unimplemented || code == codes.FailedPrecondition
}
