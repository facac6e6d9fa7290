package server

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// limitMemory charges a request's body and its response to the memory budget.
func limitMemory(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		current := getCall(request.Context())
		if request.ContentLength != 0 && request.Method == http.MethodPost {
			// Setting a deadline fails only on a closed connection.
			_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(httpTransferTimeout))
			body, err := current.readBody(request)
			if err != nil {
				writeHTTPError(writer, request, err)
				return
			}
			request.Body = body
		}
		handler.ServeHTTP(&meteredWriter{ResponseWriter: writer, request: request}, request)
	})
}

// readBody charges the body as it arrives, so that a body of unknown length costs no more than it has.
func (c *call) readBody(request *http.Request) (*receivedBody, error) {
	if request.ContentLength > nerovav1.MaxRequestBytes {
		return nil, status.Errorf(codes.InvalidArgument, "the body has %d bytes, limit %d",
			request.ContentLength, nerovav1.MaxRequestBytes)
	}
	data, err := io.ReadAll(&meteredBody{source: request.Body, call: c})
	if err != nil {
		return nil, err
	}
	c.ticket.MarkBusy()
	maxElementCount := min(bytes.Count(data, []byte{','}), nerovav1.MaxElementCount)
	if err := c.reserveDecoding(request.Context(), len(data), maxElementCount); err != nil {
		return nil, err
	}
	return &receivedBody{data}, c.passGate(request.Context(), len(data))
}

type meteredBody struct {
	source    io.Reader
	call      *call
	byteCount int
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	count, err := b.source.Read(buffer)
	b.byteCount += count
	if b.byteCount > nerovav1.MaxRequestBytes {
		return 0, status.Errorf(codes.InvalidArgument, "the body has more than %d bytes", nerovav1.MaxRequestBytes)
	}
	if growth := b.byteCount - exemptReceiveBytes - b.call.bodyBytes; growth > 0 {
		if err := b.call.connection.table.received.addBodyBytes(growth); err != nil {
			return 0, err
		}
		b.call.bodyBytes += growth
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return 0, status.Errorf(codes.Unavailable, "the body was not received completely: %v", err)
	}
	return count, err
}

// receivedBody drops its data once that is read, so that a waiting write does not keep it.
type receivedBody struct{ unread []byte }

func (b *receivedBody) Read(buffer []byte) (int, error) {
	count := copy(buffer, b.unread)
	b.unread = b.unread[count:]
	if len(b.unread) > 0 {
		return count, nil
	}
	b.unread = nil
	return count, io.EOF
}

func (*receivedBody) Close() error { return nil }

// meteredWriter holds the memory of a response, which is written with one call, until the client has taken it.
type meteredWriter struct {
	http.ResponseWriter
	request *http.Request
}

func (w *meteredWriter) Write(data []byte) (int, error) {
	current := getCall(w.request.Context())
	current.releaseGateSlot() // The client of a malformed request may never read the refusal.
	// The handler still holds the message that data encodes.
	reserved, err := current.beginResponse(w.request.Context(), 2*len(data))
	if err != nil {
		w.Header().Del("Content-Length")
		writeHTTPError(w.ResponseWriter, w.request, err)
		return 0, err
	}
	defer reserved.Release()
	return w.ResponseWriter.Write(data)
}

type connectionKey struct{}

func addConnectionToContext(ctx context.Context, socket net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, socket.RemoteAddr().(connectionAddress).connection)
}
