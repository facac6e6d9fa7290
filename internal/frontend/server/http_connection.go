package server

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

// headerLineBytes is charged for each line of incomplete HTTP/1 headers, besides twice its size.
const headerLineBytes = 128

// meteredListener returns each *connection of its Listener as an *httpConnection.
type meteredListener struct {
	net.Listener
	config *tls.Config
}

func (l meteredListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &httpConnection{Conn: tls.Server(socket, l.config), connection: socket.(*connection)}, nil
}

// httpConnection ends TLS below net/http, which has no hook before a request's headers are complete, and charges the
// headers as they arrive. net/http takes it for an unencrypted connection.
type httpConnection struct {
	// Conn is a *tls.Conn.
	net.Conn
	connection *connection
	// The first Read sets tlsState, and frames if the protocol is HTTP/2.
	tlsState *tls.ConnectionState
	frames   *frameReader
	// unread holds the bytes that were read to find the protocol.
	unread []byte
	// isActive reports that an HTTP/1 request has complete headers. headerBytes is the memory of incomplete ones.
	isActive    atomic.Bool
	headerBytes int
}

func (c *httpConnection) Read(buffer []byte) (int, error) {
	if c.tlsState == nil {
		return c.readFirstBytes(buffer)
	}
	if len(c.unread) > 0 {
		byteCount := copy(buffer, c.unread)
		c.unread = c.unread[byteCount:]
		return byteCount, nil
	}
	if c.frames != nil {
		return c.frames.Read(buffer)
	}
	if c.isActive.Load() {
		return c.Conn.Read(buffer)
	}
	// Earlier data is charged only now that it has proved incomplete, because it can include the start of a body.
	c.connection.chargeArrivingHeaders(c.headerBytes - exemptAnonymousHeaderBytes)
	byteCount, err := c.Conn.Read(buffer)
	c.headerBytes += 2*byteCount + headerLineBytes*bytes.Count(buffer[:byteCount], []byte{'\n'})
	return byteCount, err
}

// readFirstBytes finds the protocol as net/http does, by the preface and not by the negotiation.
func (c *httpConnection) readFirstBytes(buffer []byte) (int, error) {
	if err := c.runHandshake(); err != nil {
		return 0, err
	}
	var prefix []byte
	for len(prefix) < len(http2.ClientPreface) && strings.HasPrefix(http2.ClientPreface, string(prefix)) {
		chunk := make([]byte, len(http2.ClientPreface)-len(prefix))
		byteCount, err := c.Conn.Read(chunk)
		if err != nil {
			return 0, err
		}
		prefix = append(prefix, chunk[:byteCount]...)
	}
	if c.unread = prefix; string(prefix) == http2.ClientPreface {
		c.frames = &frameReader{Conn: c.Conn, connection: c.connection}
	}
	return c.Read(buffer)
}

// runHandshake closes the connection if it fails. net/http has set the read deadline.
func (c *httpConnection) runHandshake() error {
	secured := c.Conn.(*tls.Conn)
	// Setting a deadline fails only on a closed connection.
	_ = secured.SetWriteDeadline(time.Now().Add(handshakeTimeout))
	if err := secured.Handshake(); err != nil { //nolint:noctx // The deadlines end it.
		if recordErr, isRecord := errors.AsType[tls.RecordHeaderError](err); isRecord && recordErr.Conn != nil {
			_, _ = io.WriteString(recordErr.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis port needs HTTPS.\n")
		}
		return errors.Join(err, c.connection.Close())
	}
	_ = secured.SetWriteDeadline(time.Time{})
	c.tlsState = new(secured.ConnectionState())
	return nil
}

// CloseWrite lets net/http deliver a response before it closes a connection with unread data.
func (c *httpConnection) CloseWrite() error { return c.Conn.(*tls.Conn).CloseWrite() }

// handleConnectionState is http.Server.ConnState.
func handleConnectionState(socket net.Conn, state http.ConnState) {
	if c, isHTTP := socket.(*httpConnection); isHTTP && c.frames == nil {
		if state == http.StateActive {
			c.headerBytes = 0
			c.connection.chargeArrivingHeaders(0)
		}
		c.isActive.Store(state == http.StateActive)
	}
}
