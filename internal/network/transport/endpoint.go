package transport

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/platform/dialer"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
)

// Options configures a Mesh or a Link. Its functions may be nil, and are called concurrently.
type Options struct {
	// Listener is a bound TCP listener. Run closes it.
	Listener    net.Listener
	Credentials *pki.Credentials
	Consortium  consortium.ID
	// Secret is required for a Mesh. A Link does not keep it.
	Secret *ledger.Secret
	// GetRestoreID returns identity.Identity.RestoreID.
	GetRestoreID func() consortium.RestoreID
	// Versions are announced to each peer, beside the version of the protocol.
	Versions identity.Versions
	// CheckRevocation returns an error if a Mesh must refuse the certificate that node got at issueTime. isStream is
	// set if that node asks for a stream.
	CheckRevocation func(node string, issueTime time.Time, isStream bool) error
	// ListSigningKeys returns the keys with which the agent behind a Link may sign.
	ListSigningKeys func() []ed25519.PublicKey
	// CongestionControl names the TCP algorithm of a Link. If it is empty, long links use BBR where it is allowed.
	CongestionControl string
	// Dial replaces that of package dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Faults is nil unless fault injection is enabled.
	Faults Faults
	Logger *slog.Logger
	// baseLogger is Logger without an endpoint's protocol, for another endpoint that takes over its options.
	baseLogger *slog.Logger
}

// endpoint performs the handshakes of a Mesh or a Link.
type endpoint struct {
	Options
	endpointRole
	identity       identity.Identity
	startTime      time.Time
	rejectionLog   rate.Sometimes
	lookupLog      rate.Sometimes
	streamHandlers map[string]func(peer string, stream net.Conn)
	// bandwidthLimiters maps a pki.Identity to the *rate.Limiter of an injected fault.
	bandwidthLimiters sync.Map
	sentBytes         atomic.Uint64
	handshakes        handshakeLimiter

	mutex        sync.Mutex
	refusals     map[string]refusal
	streamCounts map[streamKey]int
}

// endpointRole holds what differs between a Mesh and a Link.
type endpointRole struct {
	protocol string
	// getTrustAnchors returns nil for a company that is not accepted.
	getTrustAnchors func(company string) *pki.TrustAnchors
	// isFormerMember, unless nil, reports whether an accepted company may open no stream.
	isFormerMember func(company string) bool
	// getPeerName maps a node to the peer that it is or speaks for.
	getPeerName func(pki.Identity) string
	// isAnonymous makes a dialer send neither a certificate nor a hello, so the listener refuses it.
	isAnonymous bool
}

func newEndpoint(options Options, own identity.Identity, role endpointRole) *endpoint {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	options.baseLogger = cmp.Or(options.baseLogger, options.Logger)
	options.Logger = options.baseLogger.With("transport", role.protocol)
	if options.Dial == nil {
		options.Dial = dialer.DefaultResolver.WrapDialer(&net.Dialer{KeepAlive: -1})
	}
	versions := identity.Versions{protocolName: protocolVersions}
	maps.Copy(versions, options.Versions)
	options.Versions = versions
	return &endpoint{
		Options: options, endpointRole: role, identity: own, startTime: time.Now(),
		rejectionLog:   rate.Sometimes{Interval: 10 * time.Second},
		lookupLog:      rate.Sometimes{Interval: time.Minute},
		handshakes:     handshakeLimiter{limit: getHandshakeLimit()},
		refusals:       map[string]refusal{},
		streamHandlers: map[string]func(string, net.Conn){},
		streamCounts:   map[streamKey]int{},
	}
}

func (e *endpoint) getOwnName() string { return e.getPeerName(e.Credentials.GetIdentity()) }

// runListener accepts connections until ctx ends.
func (e *endpoint) runListener(ctx context.Context, getAcceptor acceptorSelector) error {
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
		if !e.handshakes.addHandshake(tcp) {
			_ = tcp.Close()
			continue
		}
		go func() {
			c := &connection{endpoint: e, socket: newSocket(tcp, &e.sentBytes)}
			chosen := e.accept(ctx, c, func(protocol, host string) *acceptor {
				e.handshakes.recordHello(tcp)
				return getAcceptor(protocol, host)
			})
			e.handshakes.removeHandshake(tcp)
			if chosen != nil {
				chosen.serve(c)
			}
		}()
	}
}
