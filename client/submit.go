package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apiwire"
	"github.com/nerova-freight/ledger/internal/api/requestid"
)

// NewRequestID returns a new UUIDv7, dated by the local clock. A node refuses such an id once it may have
// forgotten its outcome, so even a very late retry cannot run the request again.
func NewRequestID() string { return requestid.New(time.Now()) }

// newRequestID is NewRequestID, but dates the id later if the company has refused one from the local clock.
func (c *Client) newRequestID() string {
	return requestid.New(time.UnixMilli(max(time.Now().UnixMilli(), c.minRequestIDTime.Load())))
}

// Submit sends transactions, all private or all shared, as one request under a new id. See
// SubmitWithID.
func (c *Client) Submit(ctx context.Context, transactions ...*nerovav1.Transaction) (*nerovav1.SubmitResponse, error) {
	return c.submitWithNewID(ctx, &nerovav1.SubmitRequest{Transactions: transactions})
}

// SubmitAtomic is Submit for custody operations that commit together or not at all. After a rejection, the response's
// ListObstacles names each transaction that cannot commit.
func (c *Client) SubmitAtomic(
	ctx context.Context, transactions ...*nerovav1.Transaction,
) (*nerovav1.SubmitResponse, error) {
	return c.submitWithNewID(ctx, &nerovav1.SubmitRequest{Transactions: transactions, Atomic: true})
}

// SubmitAtomicWithID is SubmitAtomic under requestID, as for SubmitWithID.
func (c *Client) SubmitAtomicWithID(
	ctx context.Context, requestID string, transactions ...*nerovav1.Transaction,
) (*nerovav1.SubmitResponse, error) {
	request := &nerovav1.SubmitRequest{RequestId: requestID, Transactions: transactions, Atomic: true}
	return c.submitRequest(ctx, request, true)
}

// SubmitRequest sends request with all of its fields. It is SubmitWithID if request has an id, and otherwise Submit.
// timeout_ms applies to each attempt, and is clamped to nerovav1.MaxTimeoutMs.
func (c *Client) SubmitRequest(ctx context.Context, request *nerovav1.SubmitRequest) (*nerovav1.SubmitResponse, error) {
	if request.GetRequestId() == "" {
		return c.submitWithNewID(ctx, proto.CloneOf(cmp.Or(request, &nerovav1.SubmitRequest{})))
	}
	return c.submitRequest(ctx, request, true)
}

func (c *Client) submitWithNewID(
	ctx context.Context, request *nerovav1.SubmitRequest,
) (*nerovav1.SubmitResponse, error) {
	deadline := c.getDeadline(ctx)
	request.RequestId = c.newRequestID()
	response, err := c.submitRequest(ctx, request, false)
	if isUnusedIDExpired(err) {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		request.RequestId = c.newRequestID()
		return c.submitRequest(ctx, request, false)
	}
	return response, err
}

// SubmitWithID sends transactions, all private or all shared, as one request, and retries until the
// outcome is final. The transactions run in order and each has its own result, so a nil error does
// not mean that they committed: check the response's Status. If the outcome is unknown when ctx or
// Options.RequestTimeout ends, the error is a *PendingError.
//
// An earlier call may have sent the same request, so a refusal that depends on the ledger's state or on the credential
// is made final before it is returned. Those transactions then need a new id.
//
// One Handoff or Receive may also be followed by Put and Delete transactions. It then transfers at once or is
// rejected, and they run exactly if it commits. An expected version is checked then, and rejects only its own write.
func (c *Client) SubmitWithID(
	ctx context.Context,
	requestID string,
	transactions ...*nerovav1.Transaction,
) (*nerovav1.SubmitResponse, error) {
	return c.submitRequest(ctx, &nerovav1.SubmitRequest{RequestId: requestID, Transactions: transactions}, true)
}

func (c *Client) submitRequest(
	ctx context.Context, request *nerovav1.SubmitRequest, hasCallerID bool,
) (*nerovav1.SubmitResponse, error) {
	submitCall, err := newExplicitCall(request, hasCallerID)
	if err != nil {
		return nil, err
	}
	reply, err := c.runCall(ctx, submitCall)
	if err != nil {
		return nil, err
	}
	return getSubmitResponse(request.RequestId, len(request.Transactions), reply)
}

// SubmitAsync is like SubmitWithID, but never blocks. If it returns nil, callback is called exactly
// once, under the rules of Callback. It returns ErrQueueFull if there is no room.
func (c *Client) SubmitAsync(
	requestID string,
	transactions []*nerovav1.Transaction,
	callback func(*nerovav1.SubmitResponse, error),
) error {
	submitCall, err := newExplicitCall(&nerovav1.SubmitRequest{RequestId: requestID, Transactions: transactions}, true)
	if err != nil {
		return err
	}
	transactionCount := len(transactions)
	return c.startAsyncCall(submitCall, func(reply *nerovav1.Reply, err error) {
		if err != nil {
			callback(nil, err)
			return
		}
		callback(getSubmitResponse(requestID, transactionCount, reply))
	})
}

// newExplicitCall checks what would make a node close the stream instead of refusing one request.
func newExplicitCall(request *nerovav1.SubmitRequest, hasCallerID bool) (*call, error) {
	if request.RequestId == "" {
		return nil, newInvalidArgument("request id is empty")
	}
	if count := len(request.Transactions); count < 1 || count > nerovav1.MaxTransactionCount {
		return nil, newInvalidArgument(
			"request has %d transactions, expected 1 to %d",
			count,
			nerovav1.MaxTransactionCount,
		)
	}
	encodedBytes := request.SizeVT()
	if encodedBytes > nerovav1.MaxSubmitBytes {
		return nil, newInvalidArgument("request has %d bytes, limit %d", encodedBytes, nerovav1.MaxSubmitBytes)
	}
	if err := checkElementCount(encodedBytes, request.Transactions...); err != nil {
		return nil, err
	}
	encoded := make([]byte, 0, encodedBytes)
	for _, transaction := range request.Transactions {
		encoded = appendTransaction(encoded, transaction, transaction.SizeVT())
	}
	options := nerovav1.SubmitRequest{
		TimeoutMs: min(request.TimeoutMs, nerovav1.MaxTimeoutMs), FinalRefusal: request.FinalRefusal, Atomic: request.Atomic,
	}
	encodedOptions, _ := options.MarshalVT() // It has no field whose encoding can fail.
	created := newSubmitCall(request.RequestId, getLane(request.Transactions[0]), append(encoded, encodedOptions...),
		len(request.Transactions))
	created.hasCallerID, created.needsFinalRefusal = hasCallerID, request.FinalRefusal
	created.mayBeWritten = hasCallerID && request.FinalRefusal
	return created, nil
}

// getFieldBytes returns the most that appendTransaction appends for a transaction of encodedBytes.
func getFieldBytes(encodedBytes int) int {
	return apiwire.GetFieldBytes(apiwire.TransactionsField, encodedBytes)
}

// appendTransaction appends transaction, whose SizeVT is encodedBytes, as a field of a SubmitRequest.
// Encoding it on the caller's goroutine finds it in the processor's cache, and leaves the garbage
// collector nothing to scan while it is in flight.
func appendTransaction(buffer []byte, transaction *nerovav1.Transaction, encodedBytes int) []byte {
	buffer = slices.Grow(buffer, getFieldBytes(encodedBytes))
	tagged := protowire.AppendTag(buffer, apiwire.TransactionsField, protowire.BytesType)
	header := protowire.AppendVarint(tagged, uint64(encodedBytes))
	extended := header[:len(header)+encodedBytes]
	// The API's messages have no field whose encoding can fail.
	writtenBytes, _ := transaction.MarshalToSizedBufferVT(extended[len(header):])
	if writtenBytes < encodedBytes {
		// The encoder writes from the end, and SizeVT counts one byte too many for a nil message in a oneof.
		return protowire.AppendBytes(tagged, extended[len(extended)-writtenBytes:])
	}
	return extended
}

// newSubmitCall returns the call of a request whose transactions appendTransaction has encoded.
func newSubmitCall(requestID string, kind laneKind, encoded []byte, transactionCount int) *call {
	return &call{
		field: apiwire.SubmitField, requestID: requestID, encoded: encoded, lane: kind,
		chargedBytes: len(encoded) + transactionCount*itemOverheadBytes,
	}
}

func checkTransaction(transaction *nerovav1.Transaction, encodedBytes int) error {
	if transaction.GetOperation() == nil {
		return newInvalidArgument("transaction has no operation")
	}
	if encodedBytes > nerovav1.MaxSubmitBytes/2 {
		return newInvalidArgument("transaction has %d bytes, limit %d", encodedBytes, nerovav1.MaxSubmitBytes/2)
	}
	return checkElementCount(encodedBytes, transaction)
}

// checkElementCount counts the list elements of a frame with one call of transactions.
func checkElementCount(encodedBytes int, transactions ...*nerovav1.Transaction) error {
	if encodedBytes < nerovav1.MaxElementCount {
		return nil
	}
	count := 1
	for _, transaction := range transactions {
		update := transaction.GetUpdate()
		_, custody := transaction.GetCustody()
		count += 1 + len(custody.GetSeals()) + len(custody.GetReaders()) + len(custody.GetClearFields()) +
			len(update.GetPuts()) + len(update.GetDeletes()) + len(update.GetIncrements()) +
			len(update.GetVersionConditions()) + len(update.GetHolderConditions())
	}
	if count > nerovav1.MaxElementCount {
		return newInvalidArgument("request has %d list elements, limit %d", count, nerovav1.MaxElementCount)
	}
	return nil
}

func getLane(transaction *nerovav1.Transaction) laneKind {
	if transaction.IsShared() {
		return laneShared
	}
	return lanePrivate
}

// getSubmitResponse returns the final response in reply, which has a result for each transaction.
func getSubmitResponse(
	requestID string,
	transactionCount int,
	reply *nerovav1.Reply,
) (*nerovav1.SubmitResponse, error) {
	response := reply.GetSubmit()
	if resultCount := len(response.GetResults()); resultCount != transactionCount {
		cause := fmt.Errorf("node returned %d results for %d transactions", resultCount, transactionCount)
		return nil, &PendingError{RequestID: requestID, Cause: cause}
	}
	return response, nil
}

func newInvalidArgument(format string, arguments ...any) error {
	return &StatusError{Code: codes.InvalidArgument, Message: fmt.Sprintf(format, arguments...)}
}
