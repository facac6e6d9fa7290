package server

import (
	"context"
	"sync/atomic"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

const (
	// maxGatedFrameBytes exempts the frames of clients that batch. They are few, and would hold a slot for long.
	maxGatedFrameBytes = 16 << 10
	// callOverheadBytes is charged for a unary call besides its messages.
	callOverheadBytes = 4 << 10
	// smallResponseBytes of a response are sent even if their pool is full.
	smallResponseBytes = 1 << 10
	// Decoding takes decodingFactor times a request's size, and decodedElementBytes for each list element.
	decodingFactor      = 4
	decodedElementBytes = 340
	// exemptDecodingBytes are not reserved, so that a small request never waits for a large one.
	exemptDecodingBytes = 256 << 10
	// A response of up to exemptJSONBytes is charged only once it is encoded.
	exemptJSONBytes = 4 << 10
)

// call holds the resources of one authenticated gRPC stream or HTTP request. Its handler's goroutine owns it,
// except that a stream's receiver owns decoding.
type call struct {
	credential credential
	access     callAccess
	// authorized is set for gRPC. It ends with the call, or with the refusal of its credential as the cause.
	authorized      context.Context
	hasUnaryRequest atomic.Bool

	ticket admission.Ticket
	// idleTime counts from the stream's last message. checkedBytes had arrived at the last checkIdleTime.
	idleTime     atomic.Int64
	checkedBytes int

	policy     *admission.Policy
	connection *connection
	// streamID is set for gRPC, and bodyBytes, the charge to the receive budget, for HTTP.
	streamID  uint32
	bodyBytes int
	decoding  *admission.Reservation
	// streamReferences counts the open gRPC call and its unsent messages.
	streamReferences atomic.Int32
	// response is nil until the handler has reserved memory.
	response *admission.Reservation
	// gate is set for a unary write. heldGate is the one of which the call has a slot, and belongs to a stream's receiver.
	gate, heldGate *admission.WriteQueue
	// isAbandonable is set for a unary write over gRPC or HTTP/2, whose cancellation means that nobody reads the answer.
	isAbandonable bool
	// isJSON reports that the response will be encoded as JSON.
	isJSON bool
	// isWritten reports that a request was admitted, so that the response must not be replaced with a refusal.
	isWritten bool
}

type callKey struct{}

func getCall(ctx context.Context) *call { return ctx.Value(callKey{}).(*call) }

// releaseStream ends the stream's charge to the receive budget with its last reference. gRPC buffers the data of an
// ended call for as long as one of its messages waits for the client.
func (c *call) releaseStream() {
	if c.streamReferences.Add(-1) == 0 {
		c.connection.addStreamBytes(c.streamID, 0, true)
	}
}

// reserveDecoding waits for the memory to decode a request, and holds it until releaseRequest.
func (c *call) reserveDecoding(ctx context.Context, byteCount, elementCount int) (err error) {
	if estimate := decodingFactor*byteCount + decodedElementBytes*elementCount; estimate > exemptDecodingBytes {
		c.decoding.Release()
		c.decoding, err = c.policy.Memory.Decoding.Reserve(ctx, estimate)
	}
	return err
}

// passGate waits until a unary write of byteCount bytes may be decoded. It holds a slot until releaseRequest.
func (c *call) passGate(ctx context.Context, byteCount int) error {
	if c.gate == nil || byteCount > maxGatedFrameBytes {
		return nil
	}
	pause, refusal := c.acquireGateSlot(c.gate)
	if refusal != nil {
		c.releaseRequest()
		delayRefusal(ctx, pause)
	}
	return refusal
}

// delayRefusal applies a pause to a unary call, within its deadline. Clients that retry at once would otherwise keep
// the queue long, and all be refused.
func delayRefusal(ctx context.Context, pause time.Duration) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		pause = min(pause, time.Until(deadline)/2-replyMargin)
	}
	if pause > 0 {
		timing.Sleep(ctx, min(pause, admission.PauseFactor*admission.ProcessorDelay.GetDuration()))
	}
}

func (c *call) acquireGateSlot(gate *admission.WriteQueue) (pause time.Duration, refusal error) {
	c.heldGate = gate
	return gate.AcquireSlot()
}

// releaseGateSlot does nothing unless the call has a slot.
func (c *call) releaseGateSlot() {
	if c.heldGate != nil {
		c.heldGate.ReleaseSlot()
		c.heldGate = nil
	}
}

// releaseRequest reports that the handler no longer refers to the request.
func (c *call) releaseRequest() {
	c.releaseGateSlot()
	c.decoding.Release()
	c.decoding = nil
	if c.bodyBytes > 0 {
		_ = c.connection.table.received.addBodyBytes(-c.bodyBytes) // A release never fails.
		c.bodyBytes = 0
	}
}

// reserveResponse waits for the memory to build a response.
func (c *call) reserveResponse(ctx context.Context, pool *admission.MemoryPool, byteCount int) (err error) {
	c.releaseResponse()
	c.response, err = pool.Reserve(ctx, byteCount)
	return err
}

// reserveJSON charges the JSON text of a large response before it is built, since escapes can make it six times as
// large as the message.
func (c *call) reserveJSON(ctx context.Context, response any) error {
	message, isMessage := response.(interface {
		SizeVT() int
		MarshalVT() ([]byte, error)
	})
	_, isReceipt := response.(*nerovav1.Receipt) // It is JSON already.
	if !c.isJSON || !isMessage || isReceipt || message.SizeVT() <= exemptJSONBytes {
		return nil
	}
	encoded, err := message.MarshalVT()
	if err != nil {
		return err
	}
	textBytes := len(encoded)
	for _, character := range encoded {
		if character < ' ' || character == '<' || character == '>' || character == '&' {
			textBytes += len(`\u0000`) - 1
		}
	}
	return c.resizeResponse(ctx, max(c.getResponseMemory().GetBytes(), 2*textBytes))
}

// resizeResponse changes the reservation of the response. A page that its pool has no room for waits for the pool of
// receipts, because pages that waited for more of their own pool would wait for each other.
func (c *call) resizeResponse(ctx context.Context, byteCount int) error {
	reserved := c.getResponseMemory()
	if err := reserved.Resize(byteCount); err == nil || reserved.GetPool() != c.policy.Memory.Pages {
		return err
	}
	enlarged, err := c.policy.Memory.Receipts.Reserve(ctx, byteCount)
	if err == nil {
		reserved.Release()
		c.response = enlarged
	}
	return err
}

// getResponseMemory returns the reservation of the response, which is in the pool of point reads by default.
func (c *call) getResponseMemory() *admission.Reservation {
	if c.response == nil {
		c.response = c.policy.Memory.Points.NewReservation()
	}
	return c.response
}

func (c *call) releaseResponse() {
	c.response.Release()
	c.response = nil
}

// beginResponse fits the reserved memory to a response that is about to be sent, and passes it to the caller.
func (c *call) beginResponse(ctx context.Context, byteCount int) (*admission.Reservation, error) {
	err := c.resizeResponse(ctx, byteCount+callOverheadBytes)
	reserved := c.response
	c.response = nil
	if err != nil && !c.isWritten && byteCount > smallResponseBytes {
		reserved.Release()
		return nil, err
	}
	reserved.BeginSending(c.connection)
	return reserved, nil
}

// meterEntries returns a context under which a point read of a large entry first grows memory, or is refused.
func meterEntries(ctx context.Context, memory *admission.Reservation) context.Context {
	const copyCount = 3 // the block, the entry and the response
	return chain.WithMemoryMeter(ctx, func(byteCount int) error {
		return memory.Resize(max(memory.GetBytes(), copyCount*byteCount))
	})
}
