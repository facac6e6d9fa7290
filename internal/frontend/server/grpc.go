package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apiwire"
	"github.com/nerova-freight/ledger/internal/company/admission"
)

// The server decodes and encodes messages itself. gRPC would report any error of its codec as INTERNAL, and
// its codec knows no call to charge for the memory.

// wrapMethods returns a copy of description whose unary methods use receiveRequest and encodeResponse.
func wrapMethods(description grpc.ServiceDesc) *grpc.ServiceDesc {
	description.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		description.Methods[index].Handler = wrapMethod(method.Handler)
	}
	return &description
}

func wrapMethod(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(
		server any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor,
	) (_ any, err error) {
		current := getCall(ctx)
		defer func() { current.access.logCall(getErrorCode(err)) }()
		defer current.releaseRequest()
		defer current.releaseResponse()
		receiveUnary := func(request any) error {
			defer current.hasUnaryRequest.Store(true)
			defer current.access.describeRequest(request)
			return receiveRequest(ctx, receive, request)
		}
		response, err := handler(server, ctx, receiveUnary, nil)
		if err != nil {
			return nil, err
		}
		encoded, err := encodeResponse(response.(proto.Message))
		if err != nil {
			return nil, convertError(err)
		}
		reserved, err := current.beginResponse(ctx, encoded.Len())
		if err != nil {
			return nil, convertError(err)
		}
		return releaseWhenSent(ctx, encoded, reserved), nil
	}
}

// decodingStream uses receiveRequest, and ends with its credential.
type decodingStream struct{ grpc.ServerStream }

func (s decodingStream) Context() context.Context {
	return getCall(s.ServerStream.Context()).authorized
}

func (s decodingStream) RecvMsg(request any) error {
	err := receiveRequest(s.Context(), s.ServerStream.RecvMsg, request)
	if _, isFrame := request.(*requestFrame); err != nil || !isFrame {
		getCall(s.Context()).releaseRequest()
	}
	return err
}

func wrapStream(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	err := handler(server, decodingStream{stream})
	getCall(stream.Context()).access.logCall(getErrorCode(err))
	return err
}

// receiveRequest decodes the next message into a *requestFrame or a proto.Message. The caller must call
// releaseRequest.
func receiveRequest(ctx context.Context, receive func(any) error, request any) error {
	var encoded mem.BufferSlice
	if err := receive(&encoded); err != nil {
		return err
	}
	defer encoded.Free()
	current := getCall(ctx)
	if !current.ticket.IsStream {
		current.ticket.MarkBusy()
	}
	current.idleTime.Store(0)
	defer current.connection.addStreamBytes(current.streamID, -(encoded.Len() + messageHeaderBytes), false)
	return convertError(current.decodeRequest(ctx, encoded, request))
}

func (c *call) decodeRequest(ctx context.Context, encoded mem.BufferSlice, request any) error {
	if err := c.reserveDecoding(ctx, encoded.Len(), 0); err != nil {
		return err
	}
	if frame, isFrame := request.(*requestFrame); isFrame {
		return frame.decode(encoded, func(count int) error { return c.reserveDecoding(ctx, encoded.Len(), count) })
	}
	message := request.(proto.Message)
	if !hasVariableSize(message) && encoded.Len() > maxReadRequestBytes {
		return convertDecodingError(newFieldSizeError(encoded.Len()))
	}
	data := encoded.Materialize()
	elementCount, err := checkMessage(apiwire.GetSchema(message), data, nerovav1.MaxElementCount)
	if err != nil {
		return convertDecodingError(err)
	}
	if err := c.reserveDecoding(ctx, len(data), elementCount); err != nil {
		return err
	}
	if err := c.passGate(ctx, len(data)); err != nil {
		return err
	}
	return convertDecodingError(message.(decodable).UnmarshalVTUnsafe(data))
}

// hasVariableSize reports whether request holds a list or a document, so that only MaxRequestBytes limits it.
func hasVariableSize(request proto.Message) bool {
	switch request.(type) {
	case *nerovav1.SubmitRequest, *nerovav1.ImportRequest, *nerovav1.GetReceiptRequest,
		*nerovav1.AcceptRecoveryPlanRequest, *nerovav1.ApplyRecoveryRequest:
		return true
	}
	return false
}

// decodable is a message of the API. Its fields alias the decoded data.
type decodable interface{ UnmarshalVTUnsafe(data []byte) error }

// checkMessage refuses what the generated decoders accept: unknown fields, which may be a newer client's
// conditions, invalid UTF-8, and so many list elements that they would exhaust the memory.
func checkMessage(schema *apiwire.Schema, data []byte, maxElementCount int) (elementCount int, err error) {
	elementCount, err = schema.Check(data)
	if elementCount > maxElementCount {
		return 0, fmt.Errorf("message has %d list elements, limit %d", elementCount, maxElementCount)
	}
	return elementCount, err
}

// encodeResponse replaces invalid UTF-8, for which a standard Protobuf client would refuse the whole response.
// A rejected transaction or another company can put such text in the ledger.
func encodeResponse(response proto.Message) (mem.BufferSlice, error) {
	encoded, err := nerovav1.Codec{}.Marshal(response)
	if err != nil {
		return nil, err
	}
	if byteCount := encoded.Len(); byteCount > nerovav1.MaxResponseBytes {
		return nil, status.Errorf(
			codes.FailedPrecondition,
			"the response has %d bytes, limit %d; request a smaller page",
			byteCount,
			nerovav1.MaxResponseBytes,
		)
	}
	if _, err := apiwire.GetSchema(response).Check(encoded[0].ReadOnlyData()); errors.Is(err, apiwire.ErrInvalidText) {
		encoded.Free()
		return nerovav1.Codec{}.Marshal(apiwire.ReplaceInvalidText(response))
	}
	return encoded, nil
}

// emptyBuffer has enough capacity for gRPC to return it to its pool.
var emptyBuffer = make([]byte, 0, 64<<10)

// releasingPool is the mem.BufferPool of emptyBuffer.
type releasingPool struct {
	mem.NopBufferPool
	reservations []*admission.Reservation
	call         *call
	isReleased   atomic.Bool
}

func (p *releasingPool) Put(*[]byte) {
	if p.isReleased.Swap(true) {
		return
	}
	p.call.releaseStream()
	for _, reserved := range p.reservations {
		reserved.Release()
	}
}

// releasingBuffer covers a message whose stream is reset while it is being queued, which gRPC drops without freeing its
// own reference. The first Free precedes the normal end of the stream, so ctx has then ended only by a cancellation.
type releasingBuffer struct {
	mem.Buffer
	ctx     context.Context
	pool    releasingPool
	isFreed atomic.Bool
}

func (b *releasingBuffer) Free() {
	if !b.isFreed.Swap(true) && b.ctx.Err() != nil {
		b.pool.Put(nil)
	}
	b.Buffer.Free()
}

// releaseWhenSent appends an empty buffer to a message of the stream with ctx. gRPC frees it once it has written the
// message or reset the stream, which releases the reservations.
func releaseWhenSent(
	ctx context.Context, encoded mem.BufferSlice, reservations ...*admission.Reservation,
) mem.BufferSlice {
	last := &releasingBuffer{ctx: ctx, pool: releasingPool{reservations: reservations, call: getCall(ctx)}}
	last.pool.call.streamReferences.Add(1)
	last.Buffer = mem.NewBuffer(&emptyBuffer, &last.pool)
	return append(encoded, last)
}
