package transport

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"

	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// maxStreamCount bounds the incoming streams that are served at once.
const maxStreamCount = 128

// Mesh connects a node to the other nodes of its company. It accepts any node that the company's CA certified, so a
// new node can reach members that do not know its address yet.
//
// Register handlers before Run. The other methods are safe for concurrent use at any time.
type Mesh struct {
	endpoint       *endpoint
	pool           atomic.Pointer[pool] // nil until Run
	handlers       [controlChannel]func(from string, message []byte)
	changeHandlers []func(node string, isConnected bool)
	streamHandlers map[string]func(from string, stream net.Conn)
	streamSlots    chan struct{}

	mutex     sync.Mutex
	addresses map[string]string
}

// NewMesh returns a mesh with no peers.
func NewMesh(options Options) *Mesh {
	credentials := options.Credentials
	return &Mesh{
		endpoint: newEndpoint(options, "nerova-company", func(company string) *pki.TrustAnchors {
			if company != credentials.GetIdentity().Company {
				return nil
			}
			return credentials.GetTrustAnchors()
		}),
		streamHandlers: map[string]func(string, net.Conn){},
		streamSlots:    make(chan struct{}, maxStreamCount),
	}
}

// Handle registers the handler of a channel. It runs on the sender's reader goroutine and may keep message.
func (m *Mesh) Handle(channel Channel, handler func(from string, message []byte)) {
	m.handlers[channel] = handler
}

// HandleConnectionChange adds a callback for connects and disconnects. A connect follows a connect when the
// connection was replaced; messages may have been lost in between.
func (m *Mesh) HandleConnectionChange(handler func(node string, isConnected bool)) {
	m.changeHandlers = append(m.changeHandlers, handler)
}

// HandleStream registers the handler of a service. The stream is closed when the handler returns or Run ends.
func (m *Mesh) HandleStream(service string, handler func(from string, stream net.Conn)) {
	m.streamHandlers[service] = handler
}

// Run accepts and dials connections until ctx ends, and then closes them. It does not wait for running handlers.
func (m *Mesh) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m.mutex.Lock()
	m.pool.Store(&pool{
		ctx:         ctx,
		endpoint:    m.endpoint,
		hello:       hello{session: rand.Uint64()},
		peers:       map[string]*peer{},
		getPeerName: func(identity pki.Identity) string { return identity.Node },
		handleMessage: func(from string, channel Channel, message []byte) {
			if handler := m.handlers[channel]; handler != nil {
				handler(from, message)
			}
		},
		handleChange: func(node string, isConnected bool) {
			for _, handler := range m.changeHandlers {
				handler(node, isConnected)
			}
		},
	})
	m.updatePoolLocked()
	m.mutex.Unlock()
	go m.watchAuthorities(ctx, m.pool.Load().closeUntrustedConnections)
	return m.endpoint.runListener(ctx, m.pool.Load, func(peers *pool, c *connection) {
		if c.peerHello.service == "" {
			peers.addConnection(c)
		} else {
			m.serveStream(ctx, c)
		}
	})
}

// watchAuthorities calls closeUntrusted whenever a CA may have left the node's CA file, until ctx ends. TLS checks a
// certificate only in the handshake.
func (m *Mesh) watchAuthorities(ctx context.Context, closeUntrusted func()) {
	var checked *pki.TrustAnchors
	for timing.Sleep(ctx, configfile.ReloadInterval) {
		if current := m.endpoint.Credentials.GetTrustAnchors(); checked == nil || !current.IsEqual(checked) {
			checked = current
			closeUntrusted()
		}
	}
}

// SetPeers replaces the nodes to dial: their addresses by name. An entry for this node is ignored.
func (m *Mesh) SetPeers(addresses map[string]string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.addresses = maps.Clone(addresses)
	m.updatePoolLocked()
}

func (m *Mesh) updatePoolLocked() {
	if peers := m.pool.Load(); peers != nil {
		addresses := make(map[string][]string, len(m.addresses))
		for name, address := range m.addresses {
			addresses[name] = []string{address}
		}
		peers.setAddresses(addresses)
	}
}

// Send sends message without blocking. The caller must not modify message afterwards, but may send it to several
// nodes. Send returns false, and drops the message, if node is not connected or its queue is full.
func (m *Mesh) Send(node string, channel Channel, message []byte) bool {
	c := m.pool.Load().getConnection(node)
	return c != nil && c.send(channel, message)
}

// IsConnected reports whether node has a connection.
func (m *Mesh) IsConnected(node string) bool { return m.pool.Load().getConnection(node) != nil }

// DialStream opens a separate connection to a service of node, for bulk transfers. ctx covers the handshake only.
func (m *Mesh) DialStream(ctx context.Context, node, service string) (net.Conn, error) {
	m.mutex.Lock()
	address, isKnown := m.addresses[node]
	m.mutex.Unlock()
	if !isKnown {
		return nil, fmt.Errorf("node %q has no known address", node)
	}
	c, err := m.endpoint.dial(ctx, address, hello{service: service})
	if err != nil {
		return nil, fmt.Errorf("dial service %q of node %q: %w", service, node, err)
	}
	if c.peer.Node != node {
		_ = c.socket.Close()
		return nil, fmt.Errorf("address %s belongs to node %q, expected %q", address, c.peer.Node, node)
	}
	return &stream{c.tls, c}, nil
}

func (m *Mesh) serveStream(ctx context.Context, c *connection) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer c.tls.Close()
	defer context.AfterFunc(ctx, func() { _ = c.socket.Close() })()
	select {
	case m.streamSlots <- struct{}{}:
		defer func() { <-m.streamSlots }()
	default:
		return
	}
	go m.watchAuthorities(ctx, func() {
		if _, err := m.endpoint.verifyPeer(c.certificate); err != nil {
			cancel()
		}
	})
	if handler := m.streamHandlers[c.peerHello.service]; handler != nil {
		handler(c.peer.Node, &stream{c.tls, c})
	}
}

// stream fails while an injected fault blocks its direction.
type stream struct {
	net.Conn
	connection *connection
}

func (s *stream) Read(buffer []byte) (int, error) {
	if getCondition(s.connection.faults, s.connection.peer).DropsReceive {
		return 0, errPartitioned
	}
	return s.Conn.Read(buffer)
}

func (s *stream) Write(data []byte) (int, error) {
	if getCondition(s.connection.faults, s.connection.peer).DropsSend {
		return 0, errPartitioned
	}
	return s.Conn.Write(data)
}
