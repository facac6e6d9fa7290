package client

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protowire"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apiwire"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// GetRecord returns a private record, or an error that matches ErrNotFound. Concurrent calls share
// messages with each other and with writes.
func (c *Client) GetRecord(ctx context.Context, request *nerovav1.GetRecordRequest) (*nerovav1.Record, error) {
	readCall, err := newReadCall(apiwire.GetRecordField, request)
	if err != nil {
		return nil, err
	}
	reply, err := c.runCall(ctx, readCall)
	return reply.GetRecord(), err
}

// GetRecordAsync is like GetRecord, but never blocks. If it returns nil, callback is called exactly
// once, under the rules of Callback. It returns ErrQueueFull if there is no room.
func (c *Client) GetRecordAsync(request *nerovav1.GetRecordRequest, callback func(*nerovav1.Record, error)) error {
	readCall, err := newReadCall(apiwire.GetRecordField, request)
	if err != nil {
		return err
	}
	return c.startAsyncCall(readCall, func(reply *nerovav1.Reply, err error) { callback(reply.GetRecord(), err) })
}

// GetContainer returns a container's custody, or an error that matches ErrNotFound. Concurrent calls
// share messages with each other and with writes.
func (c *Client) GetContainer(ctx context.Context, request *nerovav1.GetContainerRequest) (*nerovav1.Container, error) {
	readCall, err := newReadCall(apiwire.GetContainerField, request)
	if err != nil {
		return nil, err
	}
	reply, err := c.runCall(ctx, readCall)
	return reply.GetContainer(), err
}

// GetContainerAsync is to GetContainer what GetRecordAsync is to GetRecord.
func (c *Client) GetContainerAsync(
	request *nerovav1.GetContainerRequest,
	callback func(*nerovav1.Container, error),
) error {
	readCall, err := newReadCall(apiwire.GetContainerField, request)
	if err != nil {
		return err
	}
	return c.startAsyncCall(readCall, func(reply *nerovav1.Reply, err error) { callback(reply.GetContainer(), err) })
}

func newReadCall(field protowire.Number, request interface{ MarshalVT() ([]byte, error) }) (*call, error) {
	encoded, err := request.MarshalVT()
	if len(encoded) > targetFrameBytes {
		return nil, newInvalidArgument("read request has %d bytes, limit %d", len(encoded), targetFrameBytes)
	}
	return &call{field: field, encoded: encoded, lane: laneRead, chargedBytes: len(encoded) + itemOverheadBytes}, err
}

func (c *Client) startAsyncCall(started *call, complete func(*nerovav1.Reply, error)) error {
	started.deadline, started.complete = time.Now().Add(c.options.RequestTimeout), complete
	return c.startCall(context.Background(), started, false)
}

// GetRequest returns the outcome of an earlier request, which may be PENDING. An error that matches
// ErrNotFound is not final, because the request may still be on its way: send it again instead.
func (c *Client) GetRequest(
	ctx context.Context,
	request *nerovav1.GetRequestRequest,
) (*nerovav1.SubmitResponse, error) {
	return invoke(ctx, c, nerovav1.LedgerClient.GetRequest, request)
}

// ListRecords returns one page of the private records under a prefix.
func (c *Client) ListRecords(
	ctx context.Context,
	request *nerovav1.ListRecordsRequest,
) (*nerovav1.ListRecordsResponse, error) {
	return invoke(ctx, c, nerovav1.LedgerClient.ListRecords, request)
}

// GetHolder returns who held a container at a given time.
func (c *Client) GetHolder(ctx context.Context, request *nerovav1.GetHolderRequest) (*nerovav1.Holder, error) {
	return invoke(ctx, c, nerovav1.LedgerClient.GetHolder, request)
}

// GetHistory returns one page of a container's entries, newest first.
func (c *Client) GetHistory(
	ctx context.Context,
	request *nerovav1.GetHistoryRequest,
) (*nerovav1.GetHistoryResponse, error) {
	return invoke(ctx, c, nerovav1.LedgerClient.GetHistory, request)
}

// ListContainers returns one page of the containers that match a filter. A page may be empty before
// the last; only an empty NextPageToken marks the end.
func (c *Client) ListContainers(
	ctx context.Context,
	request *nerovav1.ListContainersRequest,
) (*nerovav1.ListContainersResponse, error) {
	return invoke(ctx, c, nerovav1.LedgerClient.ListContainers, request)
}

// ListCorrections returns one page of the open corrections that a company proposed or must answer.
func (c *Client) ListCorrections(
	ctx context.Context,
	request *nerovav1.ListCorrectionsRequest,
) (*nerovav1.ListCorrectionsResponse, error) {
	return invoke(ctx, c, nerovav1.LedgerClient.ListCorrections, request)
}

// ListAgreements returns a company's standing agreements.
func (c *Client) ListAgreements(
	ctx context.Context,
	request *nerovav1.ListAgreementsRequest,
) (*nerovav1.ListAgreementsResponse, error) {
	return invoke(ctx, c, nerovav1.LedgerClient.ListAgreements, request)
}

// GetConfiguration returns the consortium's configuration and the open proposals to change it.
func (c *Client) GetConfiguration(
	ctx context.Context,
	request *nerovav1.GetConfigurationRequest,
) (*nerovav1.Configuration, error) {
	return invoke(ctx, c, nerovav1.LedgerClient.GetConfiguration, request)
}

// ListEvidence returns the recorded proofs that a company signed conflicting messages.
func (c *Client) ListEvidence(
	ctx context.Context,
	request *nerovav1.ListEvidenceRequest,
) (*nerovav1.ListEvidenceResponse, error) {
	return invoke(ctx, c, nerovav1.LedgerClient.ListEvidence, request)
}

// GetState returns one row of any contract's state, or an error that matches ErrNotFound.
func (c *Client) GetState(ctx context.Context, request *nerovav1.GetStateRequest) (*nerovav1.StateRow, error) {
	return invoke(ctx, c, nerovav1.LedgerClient.GetState, request)
}

// GetEntry returns the entry at a position, or an error that matches ErrNotFound.
func (c *Client) GetEntry(ctx context.Context, request *nerovav1.GetEntryRequest) (*nerovav1.Entry, error) {
	return invoke(ctx, c, nerovav1.LedgerClient.GetEntry, request)
}

// ListEntries returns one page of a view.
func (c *Client) ListEntries(ctx context.Context, request *nerovav1.ListEntriesRequest) (*nerovav1.EntryPage, error) {
	return invoke(ctx, c, nerovav1.LedgerClient.ListEntries, request)
}

// GetReceipt returns a JSON document that package receipt verifies offline.
func (c *Client) GetReceipt(ctx context.Context, request *nerovav1.GetReceiptRequest) ([]byte, error) {
	response, err := invoke(ctx, c, nerovav1.LedgerClient.GetReceipt, request)
	return response.GetDocument(), err
}

// GetStatus returns the status of the node that the Client is connected to.
func (c *Client) GetStatus(ctx context.Context) (*nerovav1.NodeStatus, error) {
	return invoke(ctx, c, nerovav1.LedgerClient.GetStatus, &nerovav1.GetStatusRequest{})
}

// invoke runs an idempotent unary method with retries, failover and monotonic reads.
func invoke[Request, Response any](
	ctx context.Context,
	c *Client,
	method func(nerovav1.LedgerClient, context.Context, *Request, ...grpc.CallOption) (*Response, error),
	request *Request,
) (*Response, error) {
	ctx, cancel := context.WithDeadline(ctx, c.getDeadline(ctx))
	defer cancel()
	var response *Response
	err := c.retryOnNodes(ctx, func(ctx context.Context, stub nerovav1.LedgerClient) (hasProgress bool, err error) {
		var header metadata.MD
		response, err = method(stub, ctx, request, grpc.Header(&header))
		for _, position := range header[nerovav1.PositionHeader] {
			c.observePosition(position)
		}
		return false, err
	})
	return response, err
}

// observePosition takes the position of a unary response or of a watch's page.
func (c *Client) observePosition(text string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.observePositionLocked(text)
	c.pingIfDueLocked()
}

// retryOnNodes calls attempt on the present connection until it succeeds, fails with a gRPC error
// that cannot be retried, or ctx ends. An attempt that reports progress resets the backoff.
func (c *Client) retryOnNodes(
	ctx context.Context,
	attempt func(context.Context, nerovav1.LedgerClient) (hasProgress bool, err error),
) error {
	c.addUnaryCount(1)
	defer c.addUnaryCount(-1)
	var lastError error
	unsupportedCount := 0
	for retryCount := 1; ; retryCount++ {
		current, minimumPosition, err := c.waitForConnection(ctx)
		if err != nil {
			return err
		}
		attemptContext := metadata.AppendToOutgoingContext(ctx, nerovav1.MinimumPositionHeader, minimumPosition)
		hasProgress, err := attempt(attemptContext, nerovav1.NewLedgerClient(current.transport))
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return joinLastError(ctx.Err(), lastError)
		}
		failure := convertError(err)
		c.refreshRefusedCredential(failure)
		switch {
		case failure.Code == codes.Unimplemented:
			unsupportedCount++
			if !c.leaveOutdatedNode(current, unsupportedCount) {
				return failure
			}
		case !isRetryable(failure.Code) && current.lifetime.Err() == nil:
			return failure
		}
		c.mutex.Lock()
		c.leaveRefusingNodeLocked(current, failure.Code, false)
		c.mutex.Unlock()
		if lastError = failure; hasProgress {
			retryCount = 1
		}
		if !timing.Sleep(ctx, computeBackoff(retryCount)) {
			return joinLastError(ctx.Err(), failure)
		}
	}
}

func (c *Client) addUnaryCount(delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unaryCount += delta
	c.ensureProgressLocked()
}
