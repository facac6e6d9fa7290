package server

import (
	"context"
	"sync/atomic"
)

const (
	// callOverheadBytes is charged for a unary call besides its messages.
	callOverheadBytes = 4 << 10
	// smallResponseBytes of a response are sent even if their pool is full.
	smallResponseBytes = 1 << 10
	// Decoding takes decodingFactor times a request's size, and decodedElementBytes for each list element.
	decodingFactor      = 4
	decodedElementBytes = 340
	// exemptDecodingBytes are not reserved, so that a small request never waits for a large one.
	exemptDecodingBytes = 256 << 10
)

// call holds the resources of one authenticated gRPC stream or HTTP request. Its handler's goroutine owns it,
// except that a stream's receiver owns decoding.
type call struct {
	credential credential
	// authorized is set for gRPC. It ends with the call, or with the refusal of its credential as the cause.
	authorized      context.Context
	hasUnaryRequest atomic.Bool

	budget     *memoryBudget
	connection *connection
	// streamID is set for gRPC, and bodyBytes, the charge to the receive budget, for HTTP.
	streamID  uint32
	bodyBytes int
	decoding  *reservation
	// response is nil until the handler has reserved memory.
	response *reservation
	// isWritten reports that a request was admitted, so that the response must not be replaced with a refusal.
	isWritten bool
}

type callKey struct{}

func getCall(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// reserveDecoding waits for the memory to decode a request, and holds it until releaseRequest.
func (c *call) reserveDecoding(ctx context.Context, byteCount, elementCount int) (err error) {
	if estimate := decodingFactor*byteCount + decodedElementBytes*elementCount; estimate > exemptDecodingBytes {
		c.decoding.release()
		c.decoding, err = c.budget.decoding.reserve(ctx, estimate)
	}
	return err
}

// releaseRequest reports that the handler no longer refers to the request.
func (c *call) releaseRequest() {
	c.decoding.release()
	c.decoding = nil
	if c.bodyBytes > 0 {
		_ = c.budget.received.addBodyBytes(-c.bodyBytes) // A release never fails.
		c.bodyBytes = 0
	}
}

// reserveResponse waits for the memory to build a response.
func (c *call) reserveResponse(ctx context.Context, pool *memoryPool, byteCount int) (err error) {
	c.releaseResponse()
	c.response, err = pool.reserve(ctx, byteCount)
	return err
}

func (c *call) releaseResponse() {
	c.response.release()
	c.response = nil
}

// beginResponse fits the reserved memory to a response that is about to be sent, and passes it to the caller.
func (c *call) beginResponse(byteCount int) (*reservation, error) {
	reserved := c.response
	c.response = nil
	if reserved == nil {
		reserved = &reservation{pool: c.budget.points}
	}
	if err := reserved.resize(
		byteCount + callOverheadBytes,
	); err != nil && !c.isWritten &&
		byteCount > smallResponseBytes {
		reserved.release()
		return nil, err
	}
	reserved.beginSending(c.connection)
	return reserved, nil
}
