package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// Options configures a Mesh or a Link.
type Options struct {
	// Listener is a bound TCP listener. Run closes it.
	Listener    net.Listener
	Credentials *pki.Credentials
	// Faults is nil unless fault injection is enabled.
	Faults Faults
	Logger *slog.Logger
}

var errPartitioned = errors.New("an injected partition blocks the peer")

// endpoint performs the handshakes of a Mesh or a Link.
type endpoint struct {
	Options
	// protocol is the ALPN name, which makes a connection to the wrong listener fail.
	protocol string
	// getTrustAnchors returns nil for a company that is not accepted.
	getTrustAnchors func(company string) *pki.TrustAnchors
	rejectionLog    rate.Sometimes

	mutex                 sync.Mutex
	handshakeCount        int
	handshakeCountsByHost map[string]int
}

func newEndpoint(options Options, protocol string, getTrustAnchors func(string) *pki.TrustAnchors) *endpoint {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	options.Logger = options.Logger.With("transport", protocol)
	return &endpoint{
		Options:               options,
		protocol:              protocol,
		getTrustAnchors:       getTrustAnchors,
		rejectionLog:          rate.Sometimes{Interval: 10 * time.Second},
		handshakeCountsByHost: map[string]int{},
	}
}

// verifyPeer authenticates certificate against the CAs of the company that it names.
func (e *endpoint) verifyPeer(certificate *x509.Certificate) (pki.Identity, error) {
	peer, err := pki.GetIdentity(certificate)
	if err != nil {
		return peer, err
	}
	anchors := e.getTrustAnchors(peer.Company)
	if anchors == nil {
		return peer, fmt.Errorf("company %q is not accepted on this listener", peer.Company)
	}
	if err := anchors.VerifyCertificate(certificate); err != nil {
		return peer, fmt.Errorf("node %q of company %q: %w", peer.Node, peer.Company, err)
	}
	return peer, nil
}

// newTLSConfig returns a configuration that stores the verified peer in c.
func (e *endpoint) newTLSConfig(c *connection) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  []string{e.protocol},
		Certificates:                []tls.Certificate{*e.Credentials.GetCertificate()},
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // VerifyConnection checks the node identity instead of a host name.
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			c.certificate = state.PeerCertificates[0]
			if c.peer, err = e.verifyPeer(c.certificate); err != nil {
				e.rejectionLog.Do(func() {
					e.Logger.Warn("peer certificate rejected", "address", c.socket.RemoteAddr().String(), "error", err)
				})
				return err
			}
			if getCondition(e.Faults, c.peer).isPartitioned() {
				return errPartitioned
			}
			return nil
		},
	}
}

// runHandshake runs TLS and exchanges hellos. It closes the socket if it fails or ctx ends first.
func (e *endpoint) runHandshake(ctx context.Context, tcp net.Conn, isDialer bool, own hello) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	keepOpen := context.AfterFunc(ctx, func() { _ = tcp.Close() })

	c := &connection{socket: &socket{TCPConn: tcp.(*net.TCPConn)}, isDialer: isDialer, faults: e.Faults}
	var err error
	if isDialer {
		c.tls = tls.Client(c.socket, e.newTLSConfig(c))
		if err = writeHello(c.tls, own); err == nil {
			c.peerHello, err = readHello(c.tls)
		}
	} else {
		c.tls = tls.Server(c.socket, e.newTLSConfig(c))
		if c.peerHello, err = readHello(c.tls); err == nil {
			err = writeHello(c.tls, own)
		}
	}
	if err != nil {
		return nil, err
	}
	if !keepOpen() {
		return nil, ctx.Err()
	}
	return c, nil
}

func (e *endpoint) dial(ctx context.Context, address string, own hello) (*connection, error) {
	dialer := net.Dialer{Timeout: handshakeTimeout, KeepAlive: -1}
	tcp, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return e.runHandshake(ctx, tcp, true, own)
}

// runListener accepts connections until ctx ends. It completes each handshake for the pool that getPool returns, and
// passes the result to serve on a goroutine of its own. While getPool returns nil, it refuses connections before TLS.
func (e *endpoint) runListener(ctx context.Context, getPool func() *pool, serve func(*pool, *connection)) error {
	defer context.AfterFunc(ctx, func() { _ = e.Listener.Close() })()
	for {
		tcp, err := e.Listener.Accept()
		if ctx.Err() != nil {
			if err == nil {
				_ = tcp.Close()
			}
			return nil
		}
		if errors.Is(err, net.ErrClosed) {
			return err
		}
		if err != nil { // for example, the process is out of file descriptors
			e.rejectionLog.Do(func() { e.Logger.Warn("accept failed", "error", err) })
			timing.Sleep(ctx, minRedialDelay)
			continue
		}
		host, _, _ := net.SplitHostPort(tcp.RemoteAddr().String())
		peers := getPool()
		if peers == nil || !e.beginHandshake(host) {
			_ = tcp.Close()
			continue
		}
		go func() {
			c, err := e.runHandshake(peers.ctx, tcp, false, peers.hello)
			e.endHandshake(host)
			if err == nil {
				serve(peers, c)
			}
		}()
	}
}

func (e *endpoint) beginHandshake(host string) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.handshakeCount >= maxHandshakeCount || e.handshakeCountsByHost[host] >= maxHandshakeCountPerHost {
		return false
	}
	e.handshakeCount++
	e.handshakeCountsByHost[host]++
	return true
}

func (e *endpoint) endHandshake(host string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.handshakeCount--
	if e.handshakeCountsByHost[host]--; e.handshakeCountsByHost[host] == 0 {
		delete(e.handshakeCountsByHost, host)
	}
}
