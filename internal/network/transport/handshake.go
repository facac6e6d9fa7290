package transport

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/platform/release"
)

// ALPN names make a connection to the wrong listener fail.
const (
	meshProtocol       = "nerova-mesh"
	linkProtocol       = "nerova-link"
	linkStreamProtocol = "nerova-link-stream"
)

var (
	// ErrDuplicateNode means that a peer is connected to an older process with this node's name.
	ErrDuplicateNode = errors.New("two processes run with one node name")

	errRedundant   = errors.New("a better connection to the peer exists")
	errPartitioned = errors.New("an injected partition blocks the peer")
)

// verifyCertificate authenticates certificate against the CAs of the company that it names.
func (e *endpoint) verifyCertificate(certificate *x509.Certificate) (pki.Identity, error) {
	peer, err := pki.GetIdentity(certificate)
	if err != nil {
		return peer, err
	}
	anchors := e.getTrustAnchors(peer.Company)
	if anchors == nil {
		return peer, fmt.Errorf("company %.80q is not accepted on this listener", peer.Company)
	}
	if err := anchors.VerifyCertificate(certificate); err != nil {
		return peer, fmt.Errorf("node %.80q of company %q: %w", peer.Node, peer.Company, err)
	}
	return peer, nil
}

// newTLSConfig returns a configuration that stores the verified peer in c.
func (e *endpoint) newTLSConfig(c *connection, protocol string) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		NextProtos:                  []string{protocol},
		Certificates:                []tls.Certificate{*e.Credentials.GetCertificate()},
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // VerifyConnection checks the node identity instead of a host name.
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			c.certificate = state.PeerCertificates[0]
			c.peer, err = e.verifyCertificate(c.certificate)
			if err != nil {
				e.rejectionLog.Do(func() {
					e.Logger.Warn("peer certificate rejected", "address", c.socket.RemoteAddr().String(), "error", err)
				})
				return err
			}
			if c.getCondition().isPartitioned() {
				return errPartitioned
			}
			return nil
		},
	}
}

// dial opens a connection with the given ALPN name. ctx covers the handshake only.
func (e *endpoint) dial(ctx context.Context, address, protocol string, own hello) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	tcp, err := e.Dial(ctx, "tcp", address)
	if _, isLookupFailure := errors.AsType[*net.DNSError](err); isLookupFailure && !errors.Is(err, context.Canceled) {
		e.lookupLog.Do(func() { e.Logger.Warn("a peer's host name is not resolved", "peer", own.target, "error", err) })
	}
	if err != nil {
		return nil, err
	}
	c := &connection{endpoint: e, socket: newSocket(tcp, &e.sentBytes), isDialer: true}
	config := e.newTLSConfig(c, protocol)
	if e.isAnonymous {
		config.Certificates = nil
		c.tls = tls.Client(c.socket, config)
		return c, c.runHandshake(ctx, c.tls.Handshake)
	}
	c.tls = tls.Client(c.socket, config)
	return c, c.runHandshake(ctx, func() error { return e.exchangeHellosAsDialer(c, own) })
}

// runHandshake calls exchange, and closes the socket if it fails or ctx ends first.
func (c *connection) runHandshake(ctx context.Context, exchange func() error) error {
	keepOpen := context.AfterFunc(ctx, func() { _ = c.socket.Close() })
	err := exchange()
	if !keepOpen() {
		err = ctx.Err()
	}
	if err != nil {
		_ = c.socket.Close()
	}
	return err
}

func (e *endpoint) exchangeHellosAsDialer(c *connection, own hello) error {
	if err := c.tls.Handshake(); err != nil {
		e.recordExpiry(c, own.target, err)
		return err
	}
	if err := e.sendHello(c, own); err != nil {
		return err
	}
	return e.receiveAnswer(c, own)
}

// receiveAnswer reads and checks the acceptor's answer to the hello own.
func (e *endpoint) receiveAnswer(c *connection, own hello) (err error) {
	c.dialNumber = own.dialNumber
	c.peerHello, err = readHello(c.tls)
	if err != nil {
		return err
	}
	if e.getPeerName(c.peer) != own.target {
		err := fmt.Errorf("address %s belongs to node %.80q of %s, expected %q",
			c.socket.RemoteAddr(), c.peer.Node, c.peer.Company, own.target)
		e.rejectionLog.Do(func() { e.Logger.Warn("address belongs to another peer", "error", err) })
		return err
	}
	c.peerStartTime = time.Now().Add(-c.peerHello.uptime)
	err = e.checkPeer(c)
	switch verdict := c.peerHello.verdict; {
	case err != nil || verdict == verdictAccepted:
	case verdict == verdictRedundant:
		err = errRedundant
	case verdict == verdictDuplicateNode && c.getProtocol() == meshProtocol:
		err = fmt.Errorf("node %q reports that %w: %s", c.peer.Node, ErrDuplicateNode, c.peerHello.refusal)
	default:
		if err = fmt.Errorf("it refuses this node: %q", c.peerHello.refusal); verdict == verdictSuperseded {
			err = supersededError{error: err, isLocal: true}
		}
	}
	return e.recordRefusal(c, err)
}

// acceptor serves the connections of one ALPN name.
type acceptor struct {
	hello hello
	// admit, unless nil, can refuse a peer whose identity matches. The peer is told the error.
	admit func(*connection) error
	// serve owns the connection, and runs on a goroutine of its own.
	serve func(*connection)
	// endpoint, unless nil, takes the connection over from that of the listener.
	endpoint *endpoint
	// staple, unless nil, is sent with the listener's certificate, before the dialer is authenticated.
	staple []byte
}

// acceptorSelector returns nil for an ALPN name that is not served now, or not to the remote host.
type acceptorSelector func(protocol, host string) *acceptor

// accept completes the handshake of an incoming connection, and returns its acceptor. It returns nil on failure.
func (e *endpoint) accept(ctx context.Context, c *connection, getAcceptor acceptorSelector) *acceptor {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	var chosen *acceptor
	selectConfig := func(offer *tls.ClientHelloInfo) (*tls.Config, error) {
		for _, protocol := range offer.SupportedProtos {
			chosen = getAcceptor(protocol, getRemoteHost(c.socket))
			if chosen != nil && chosen.endpoint != nil {
				c.endpoint, c.socket.sentBytes = chosen.endpoint, &chosen.endpoint.sentBytes
			}
			if chosen != nil {
				config := c.endpoint.newTLSConfig(c, protocol)
				config.Certificates[0].OCSPStaple = chosen.staple
				return config, nil
			}
		}
		return nil, errors.New("no offered protocol is served") // This costs no public-key operation.
	}
	c.tls = tls.Server(c.socket, &tls.Config{GetConfigForClient: selectConfig, SessionTicketsDisabled: true})
	err := c.runHandshake(ctx, func() error {
		if err := c.tls.Handshake(); err != nil {
			return err
		}
		return c.endpoint.exchangeHellosAsAcceptor(c, chosen)
	})
	if err != nil {
		return nil
	}
	return chosen
}

func (e *endpoint) exchangeHellosAsAcceptor(c *connection, chosen *acceptor) (err error) {
	c.peerHello, err = readHello(c.tls)
	if err != nil {
		return err
	}
	c.dialNumber = c.peerHello.dialNumber
	c.peerStartTime = time.Now().Add(-c.peerHello.uptime)
	err = e.checkPeer(c)
	if err == nil && c.peerHello.target != e.getOwnName() {
		err = errRedundant
	}
	if err == nil && chosen.admit != nil {
		err = chosen.admit(c)
	}
	answer := chosen.hello
	duplicate, isDuplicate := errors.AsType[duplicateNodeError](err)
	_, isSuperseded := errors.AsType[supersededError](err)
	switch {
	case isSuperseded:
		answer.verdict, answer.refusal = verdictSuperseded, err.Error()
	case errors.Is(err, errRedundant):
		answer.verdict = verdictRedundant
	case isDuplicate:
		answer.verdict, answer.refusal = verdictDuplicateNode, duplicate.Error()
	case err != nil:
		answer.verdict, answer.refusal = verdictRefused, err.Error()
	}
	return errors.Join(e.recordRefusal(c, err), e.sendHello(c, answer))
}

// sendHello adds to own the fields that are the same for every connection of the endpoint.
func (e *endpoint) sendHello(c *connection, own hello) error {
	own.versions = e.Versions
	own.identity = e.getIdentity()
	own.uptime = time.Since(e.startTime)
	if e.Secret != nil {
		own.secretProof = e.computeSecretProof(c, c.isDialer)
		own.release = release.GetVersion()
	}
	isFirstOfLink := (c.isPromoted || c.getProtocol() == linkProtocol) && own.service == "" && c.peerHello.service == ""
	if isFirstOfLink && own.verdict == verdictAccepted && e.ListSigningKeys != nil {
		own.signingKeys = e.ListSigningKeys()
	}
	return writeHello(c.tls, own)
}

func (e *endpoint) getIdentity() identity.Identity {
	if e.GetRestoreID == nil {
		return e.identity
	}
	return e.identity.WithRestoreID(e.GetRestoreID())
}

// computeSecretProof returns a MAC of the TLS session and the prover's role, so it is valid on no other connection.
func (e *endpoint) computeSecretProof(c *connection, isDialer bool) []byte {
	state := c.tls.ConnectionState()
	material, err := state.ExportKeyingMaterial("EXPORTER-nerova-hello", codec.AppendBool(nil, isDialer), sha256.Size)
	if err != nil {
		panic(err) // A completed TLS 1.3 handshake always exports.
	}
	key := e.Secret.DeriveKey("connection proof v1")
	mac := hmac.New(sha256.New, key[:])
	mac.Write(material)
	return mac.Sum(nil)
}

// checkPeer compares the hello of c with this node's current identity. Its errors describe the peer.
func (e *endpoint) checkPeer(c *connection) error {
	own, theirs := e.Versions[protocolName], c.peerHello.versions[protocolName]
	if own.FindHighestCommon(theirs) == 0 {
		return fmt.Errorf("its protocol version is %s, expected %s; upgrade the older node", theirs, own)
	}
	if e.Secret == nil {
		return identity.Identity{Consortium: e.Consortium, Company: c.peer.Company}.Check(c.peerHello.identity)
	}
	if err := e.getIdentity().Check(c.peerHello.identity); err != nil {
		return err
	}
	if !hmac.Equal(c.peerHello.secretProof, e.computeSecretProof(c, !c.isDialer)) {
		return fmt.Errorf("%w: its proof of the company secret is invalid", identity.ErrMismatch)
	}
	if e.CheckRevocation == nil {
		return nil
	}
	return e.CheckRevocation(c.peer.Node, pki.GetIssueTime(c.certificate), c.peerHello.service != "")
}
