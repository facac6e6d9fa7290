package transport

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/network/pki"
)

// Mesh connects a node to the other nodes of its company. It accepts any node that has the company's identity and a
// certificate that is not revoked, so a new node can reach members that do not know its address yet.
//
// Register handlers before Run. The other methods are safe for concurrent use at any time.
type Mesh struct {
	endpoint        *endpoint
	pool            atomic.Pointer[pool] // nil until Run
	handlers        [controlChannel]func(from string, message []byte)
	changeHandlers  []func(node string, isConnected bool)
	progressHandler func(from string, byteCount int, duration time.Duration)

	mutex sync.Mutex
	// Both maps hold addresses by node name.
	addresses, configuredAddresses map[string]string
}

// NewMesh returns a mesh with no peers.
func NewMesh(options Options) *Mesh {
	credentials := options.Credentials
	own := identity.New(options.Consortium, credentials.GetIdentity().Company, options.Secret)
	role := endpointRole{
		protocol:    meshProtocol,
		getPeerName: func(peer pki.Identity) string { return peer.Node },
		getTrustAnchors: func(company string) *pki.TrustAnchors {
			if company != own.Company {
				return nil
			}
			return credentials.GetTrustAnchors()
		},
	}
	return &Mesh{endpoint: newEndpoint(options, own, role)}
}

// Handle registers the handler of a channel. It runs on the sender's reader goroutine and may keep message.
func (m *Mesh) Handle(channel Channel, handler func(from string, message []byte)) {
	m.handlers[channel] = handler
}

// HandleProgress registers a callback that runs on the sender's reader goroutine, up to 20 times a second, while the
// bytes of one slow message arrive. That message delays the sender's later ones on all channels.
func (m *Mesh) HandleProgress(handler func(from string, byteCount int, duration time.Duration)) {
	m.progressHandler = handler
}

// HandleConnectionChange adds a callback for connects and disconnects. A connect follows a connect when the
// connection was replaced; messages may have been lost in between.
func (m *Mesh) HandleConnectionChange(handler func(node string, isConnected bool)) {
	m.changeHandlers = append(m.changeHandlers, handler)
}

// Run accepts and dials connections until ctx ends, and then closes them. It does not wait for running handlers.
// It returns ErrDuplicateNode if this process must stop.
func (m *Mesh) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	peers := &pool{
		ctx: ctx, endpoint: m.endpoint, hello: hello{session: rand.Uint64()}, peers: map[string]*peer{},
		admit:   func(_, _ *connection) error { return nil },
		prepare: func(c *connection) func() { return func() { m.runReader(c) } },
		handleChange: func(node string, isConnected bool) {
			for _, handler := range m.changeHandlers {
				handler(node, isConnected)
			}
		},
		handleDialError: func(err error) {
			if errors.Is(err, ErrDuplicateNode) {
				cancel(err)
			}
		},
	}
	m.mutex.Lock()
	m.pool.Store(peers)
	m.updatePoolLocked()
	m.mutex.Unlock()
	accepting := &acceptor{hello: peers.hello, admit: m.admitConnection, serve: func(c *connection) {
		if c.peerHello.service == "" {
			peers.addConnection(c)
		} else {
			m.endpoint.serveStream(ctx, c, maxMeshStreamCount)
		}
	}}
	err := m.endpoint.runListener(ctx, func(protocol, _ string) *acceptor {
		if protocol != meshProtocol {
			return nil
		}
		return accepting
	})
	if cause := context.Cause(ctx); errors.Is(cause, ErrDuplicateNode) {
		return cause
	}
	return err
}

func (m *Mesh) runReader(c *connection) {
	go m.endpoint.watchTrust(c.ctx, c, c.close)
	handleProgress := func(byteCount int, duration time.Duration) {
		if m.progressHandler != nil && !c.getCondition().DropsReceive {
			m.progressHandler(c.peer.Node, byteCount, duration)
		}
	}
	c.runReader(MaxMessageBytes, handleProgress, func(channel Channel, message []byte) {
		if handler := m.handlers[channel]; handler != nil {
			handler(c.peer.Node, message)
		}
	})
}

// duplicateNodeError refuses a process because an older one with its name is connected.
type duplicateNodeError struct{ older *connection }

func (e duplicateNodeError) Error() string {
	host, _, _ := net.SplitHostPort(e.older.socket.RemoteAddr().String())
	return fmt.Sprintf("node %q has been running on %s for %s",
		e.older.peer.Node, host, time.Since(e.older.peerStartTime).Round(time.Second))
}

// admitConnection distinguishes a restarted node from a second process with its name: only in the second case does
// the earlier process still answer. All peers keep the older process, whichever of the two they met first.
func (m *Mesh) admitConnection(c *connection) error {
	if c.peerHello.service != "" {
		return nil
	}
	peers := m.pool.Load()
	current := peers.getConnection(c.peer.Node)
	if current != nil && current.peerHello.session != c.peerHello.session &&
		current.peerStartTime.Before(c.peerStartTime) && current.isPeerResponsive() {
		return duplicateNodeError{older: current}
	}
	return peers.admitConnection(c)
}

// SetPeers replaces the nodes to dial: their addresses by name. An entry for this node is ignored.
func (m *Mesh) SetPeers(addresses map[string]string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.addresses = maps.Clone(addresses)
	m.updatePoolLocked()
}

// SetConfiguredPeers sets addresses that are dialed beside those of SetPeers. A company whose stored addresses are
// all out of date can thus elect the leader that it needs to change them.
func (m *Mesh) SetConfiguredPeers(addresses map[string]string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.configuredAddresses = maps.Clone(addresses)
	m.updatePoolLocked()
}

func (m *Mesh) listAddressesLocked() map[string][]string {
	merged := map[string][]string{}
	for _, addresses := range []map[string]string{m.addresses, m.configuredAddresses} {
		for name, address := range addresses {
			merged[name] = slices.Compact(append(merged[name], address))
		}
	}
	return merged
}

func (m *Mesh) updatePoolLocked() {
	if peers := m.pool.Load(); peers != nil {
		peers.setAddresses(m.listAddressesLocked())
	}
}

// Send sends message without blocking. The caller must not modify message afterwards, but may send it to several
// nodes. Send returns false, and drops the message, if node is not connected or its queue is full.
func (m *Mesh) Send(node string, channel Channel, message []byte) bool {
	return m.SendWithPrefix(node, channel, nil, message)
}

// SendWithPrefix is Send for the concatenation of prefix and message. It copies only prefix.
func (m *Mesh) SendWithPrefix(node string, channel Channel, prefix, message []byte) bool {
	c := m.pool.Load().getConnection(node)
	return c != nil && c.send(channel, prefix, message)
}

// IsConnected reports whether node has a connection.
func (m *Mesh) IsConnected(node string) bool { return m.pool.Load().getConnection(node) != nil }

// GetPeerVersions returns what node announced, or nil if it is not connected. The caller must not modify the result.
func (m *Mesh) GetPeerVersions(node string) identity.Versions {
	return m.pool.Load().getPeerVersions(node)
}

// GetPeerRelease returns the version of the program that node runs, or "" if it is not connected.
func (m *Mesh) GetPeerRelease(node string) string {
	if c := m.pool.Load().getConnection(node); c != nil {
		return c.peerHello.release
	}
	return ""
}

// GetRefusal returns why a recent handshake with node was refused by either end, or nil.
func (m *Mesh) GetRefusal(node string) error { return m.endpoint.getRefusal(node) }

// GetCertificateTime returns when the certificate that this node presents was issued.
func (m *Mesh) GetCertificateTime() time.Time {
	return pki.GetIssueTime(m.endpoint.Credentials.GetCertificate().Leaf)
}

// GetSentBytes returns the TCP payload of all connections and streams to the company's nodes so far.
func (m *Mesh) GetSentBytes() uint64 { return m.endpoint.sentBytes.Load() }
