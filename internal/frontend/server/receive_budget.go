package server

import (
	"bytes"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/credentials"

	"github.com/nerova-freight/ledger/internal/company/admission"
)

const (
	// exemptReceiveBytes of each gRPC connection or HTTP body are not counted, so that a small request takes
	// no shared lock, and large uploads cannot keep it out.
	exemptReceiveBytes = 8 << 10
	// frameHeaderBytes precede an HTTP/2 frame, and messageHeaderBytes a gRPC message.
	frameHeaderBytes   = 9
	messageHeaderBytes = 5
)

// receiveBudget bounds the bytes of the requests that are incomplete or wait to be decoded.
//
// grpc-go buffers a whole message for each stream, returns connection-level flow control credit at once, and
// has no hook before a message is complete. Past the limit, the gRPC connection with the most such bytes is
// therefore closed. Its client treats that as any lost connection.
type receiveBudget struct {
	limitBytes int

	mutex        sync.Mutex
	totalBytes   int
	bodyBytes    int
	chargedBytes map[*connection]int
}

func newReceiveBudget() *receiveBudget {
	return &receiveBudget{limitBytes: admission.ReceiveMemory.Max, chargedBytes: map[*connection]int{}}
}

// addBodyBytes charges or releases bytes of HTTP bodies.
func (b *receiveBudget) addBodyBytes(byteCount int) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if byteCount > 0 && (b.bodyBytes+byteCount > admission.HTTPBodyMemory.Max || b.totalBytes+byteCount > b.limitBytes) {
		return admission.OverloadError{Limit: admission.HTTPBodyMemory}
	}
	b.bodyBytes += byteCount
	b.totalBytes += byteCount
	return nil
}

// setCharge replaces a gRPC connection's charge, and returns the connection to close, if any.
func (b *receiveBudget) setCharge(charged *connection, byteCount int) (evicted *connection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.totalBytes += byteCount - b.chargedBytes[charged]
	b.chargedBytes[charged] = byteCount
	if byteCount == 0 {
		delete(b.chargedBytes, charged)
	}
	if b.totalBytes <= b.limitBytes {
		return nil
	}
	for candidate, candidateBytes := range b.chargedBytes {
		if candidateBytes > b.chargedBytes[evicted] {
			evicted = candidate
		}
	}
	b.totalBytes -= b.chargedBytes[evicted]
	delete(b.chargedBytes, evicted)
	return evicted
}

// streamMeter counts the message bytes that gRPC holds for the calls of one connection.
type streamMeter struct {
	mutex sync.Mutex
	// lastOpenedID is the stream of the last HEADERS frame.
	lastOpenedID uint32
	// bytesByID has an element for each call with streamReferences. gRPC discards the data of other streams.
	bytesByID  map[uint32]int
	totalBytes int
	upload     uploadProgress
}

// openStream starts counting for the call whose headers were read last. gRPC calls a tap handle on the
// goroutine that reads the connection, and without a read buffer it has then read no later frame.
func (c *connection) openStream() (streamID uint32) {
	meter := &c.streams
	meter.mutex.Lock()
	defer meter.mutex.Unlock()
	if meter.bytesByID == nil {
		meter.bytesByID = map[uint32]int{}
	}
	meter.bytesByID[meter.lastOpenedID] = 0
	return meter.lastOpenedID
}

func (c *connection) getStreamBytes(streamID uint32) int {
	c.streams.mutex.Lock()
	defer c.streams.mutex.Unlock()
	return c.streams.bytesByID[streamID]
}

// addStreamBytes charges or credits an open stream. With isClosing, it credits all and forgets the stream. A closed
// connection has no charge.
func (c *connection) addStreamBytes(streamID uint32, byteCount int, isClosing bool) {
	meter := &c.streams
	meter.mutex.Lock()
	previousBytes := meter.totalBytes
	if streamBytes, isOpen := meter.bytesByID[streamID]; isClosing {
		meter.totalBytes -= streamBytes
		delete(meter.bytesByID, streamID)
	} else if isOpen {
		meter.totalBytes += byteCount
		meter.bytesByID[streamID] += byteCount
	}
	var evicted *connection
	if max(previousBytes, meter.totalBytes) > exemptReceiveBytes {
		chargedBytes := max(0, meter.totalBytes-exemptReceiveBytes)
		if c.isClosed.Load() {
			chargedBytes = 0
		}
		evicted = c.table.received.setCharge(c, chargedBytes)
	}
	meter.mutex.Unlock()
	if evicted != nil {
		_ = evicted.Close() // Its reader reports the end.
	}
}

// meteredCredentials puts a frameReader between TLS and gRPC.
type meteredCredentials struct {
	credentials.TransportCredentials
}

func (m meteredCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := m.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		return nil, nil, err
	}
	return &frameReader{
		Conn:         secured,
		connection:   socket.(*connection),
		payloadBytes: len(http2.ClientPreface),
	}, info, nil
}

// frameReader follows the HTTP/2 frames that are read from it, and charges those with data to their streams.
type frameReader struct {
	net.Conn
	connection *connection
	// payloadBytes of the present frame are unread. After them, header collects the next frame's.
	payloadBytes int
	header       bytes.Buffer
	// hasHeaderDeadline is set while a header block that is large or has several frames is incomplete.
	hasHeaderDeadline, endsHeaderBlock bool
}

func (r *frameReader) Read(buffer []byte) (int, error) {
	if r.hasHeaderDeadline && r.endsHeaderBlock && r.payloadBytes == 0 {
		r.hasHeaderDeadline = false
		_ = r.SetReadDeadline(time.Time{}) // It fails only on a closed connection.
	}
	byteCount, err := r.Conn.Read(buffer)
	for data := buffer[:byteCount]; len(data) > 0; {
		skippedBytes := min(r.payloadBytes, len(data))
		r.payloadBytes -= skippedBytes
		headerEnd := min(skippedBytes+frameHeaderBytes-r.header.Len(), len(data))
		r.header.Write(data[skippedBytes:headerEnd])
		data = data[headerEnd:]
		if r.header.Len() == frameHeaderBytes {
			r.handleHeader()
		}
	}
	return byteCount, err
}

func (r *frameReader) handleHeader() {
	header, _ := http2.ReadFrameHeader(&r.header) // The header is complete.
	r.payloadBytes = int(header.Length)
	switch meter := &r.connection.streams; header.Type {
	case http2.FrameData:
		meter.mutex.Lock()
		hasUnreadBytes := meter.totalBytes > 0
		meter.mutex.Unlock()
		meter.upload.recordData(time.Now(), hasUnreadBytes)
		r.connection.addStreamBytes(header.StreamID, r.payloadBytes, false)
	case http2.FrameHeaders, http2.FrameContinuation:
		r.endsHeaderBlock = header.Flags.Has(http2.FlagHeadersEndHeaders)
		if !r.hasHeaderDeadline && (!r.endsHeaderBlock || r.payloadBytes > exemptReceiveBytes) {
			r.hasHeaderDeadline = true
			_ = r.SetReadDeadline(time.Now().Add(handshakeTimeout))
		}
		meter.mutex.Lock()
		meter.lastOpenedID = header.StreamID
		meter.mutex.Unlock()
	default:
	}
}
