package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// pool keeps one message connection for each peer, which is a node on a Mesh and a company on a Link.
type pool struct {
	ctx      context.Context
	endpoint *endpoint
	hello    hello
	// getPeerName maps a node to the peer that it is or speaks for.
	getPeerName   func(pki.Identity) string
	handleMessage func(peer string, channel Channel, message []byte)
	handleChange  func(peer string, isConnected bool)

	mutex sync.RWMutex
	peers map[string]*peer
}

type peer struct {
	name    string
	current atomic.Pointer[connection]
	// callbackMutex is held from a connection's connect callback to its disconnect callback.
	callbackMutex sync.Mutex
	isConnected   bool // as last reported; guarded by callbackMutex
	connectLimit  *rate.Limiter

	// These are guarded by pool.mutex.
	addresses   []string
	stopDialing context.CancelFunc
}

func (p *pool) getOwnName() string { return p.getPeerName(p.endpoint.Credentials.GetIdentity()) }

// getOrAddPeerLocked returns nil for the pool's own name, or if the pool is full.
func (p *pool) getOrAddPeerLocked(name string) *peer {
	if p.peers[name] == nil && name != p.getOwnName() && len(p.peers) < maxPeerCount {
		p.peers[name] = &peer{name: name, connectLimit: rate.NewLimiter(connectsPerSecond, connectBurst), stopDialing: func() {}}
	}
	return p.peers[name]
}

// setAddresses replaces the set of peers that are dialed. It does not close connections.
func (p *pool) setAddresses(addressesByPeer map[string][]string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for name := range addressesByPeer {
		p.getOrAddPeerLocked(name)
	}
	for name, target := range p.peers {
		addresses := addressesByPeer[name]
		if slices.Equal(addresses, target.addresses) {
			continue
		}
		target.stopDialing()
		var ctx context.Context
		ctx, target.stopDialing = context.WithCancel(p.ctx)
		target.addresses = slices.Clone(addresses)
		for _, address := range addresses {
			go p.runDialer(ctx, target, address)
		}
	}
}

// runDialer dials one address whenever the peer has no connection.
func (p *pool) runDialer(ctx context.Context, target *peer, address string) {
	for delay := time.Duration(0); timing.Sleep(ctx, delay/2+rand.N(delay/2+1)); delay = min(max(2*delay, minRedialDelay), maxRedialDelay) {
		if current := target.current.Load(); current != nil && current.ctx.Err() == nil {
			startTime := time.Now()
			select {
			case <-ctx.Done():
			case <-current.ctx.Done():
			}
			if time.Since(startTime) > maxRedialDelay {
				delay = 0
			}
			continue
		}
		c, err := p.endpoint.dial(ctx, address, p.hello)
		if err != nil {
			p.endpoint.Logger.Debug("dial failed", "peer", target.name, "address", address, "error", err)
		} else if name := p.getPeerName(c.peer); name != target.name {
			p.endpoint.Logger.Warn("address belongs to another peer", "address", address, "expected", target.name, "actual", name)
			_ = c.socket.Close()
		} else {
			p.addConnection(c)
		}
	}
}

// shouldReplace decides between two connections to one peer. Both ends reach the same decision.
func (p *pool) shouldReplace(current, candidate *connection) bool {
	switch {
	case current == nil || current.ctx.Err() != nil:
		return true
	case candidate.peerHello.term != current.peerHello.term:
		return candidate.peerHello.term > current.peerHello.term
	case candidate.peerHello.session != current.peerHello.session || candidate.isDialer == current.isDialer:
		return true
	default:
		// Both ends dialed at once. Keep the connection that the end with the lower name dialed.
		return candidate.isDialer == (p.getOwnName() < p.getPeerName(candidate.peer))
	}
}

// addConnection makes c its peer's connection, or closes it.
func (p *pool) addConnection(c *connection) {
	if err := c.start(p.ctx); err != nil {
		c.close(err)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The CAs may have changed since the handshake. closeUntrustedConnections holds the same mutex.
	if _, err := p.endpoint.verifyPeer(c.certificate); err != nil {
		c.close(err)
		return
	}
	target := p.getOrAddPeerLocked(p.getPeerName(c.peer))
	if target != nil && !p.shouldReplace(target.current.Load(), c) {
		c.close(errReplaced)
		return
	}
	if target == nil || !target.connectLimit.Allow() {
		c.close(nil)
		return
	}
	if previous := target.current.Swap(c); previous != nil {
		previous.close(errReplaced)
	}
	go c.runWriter()
	go p.serveConnection(target, c)
}

// serveConnection runs all callbacks of one connection. A replaced connection reports no disconnect, so a peer that is
// reachable throughout is never reported as down.
func (p *pool) serveConnection(target *peer, c *connection) {
	target.callbackMutex.Lock()
	defer target.callbackMutex.Unlock()
	if c.ctx.Err() == nil {
		p.endpoint.Logger.Debug("connected", "peer_company", c.peer.Company, "peer_node", c.peer.Node)
		target.isConnected = true
		p.handleChange(target.name, true)
		c.runReader(func(channel Channel, message []byte) { p.handleMessage(target.name, channel, message) })
	}
	if target.current.CompareAndSwap(c, nil) && target.isConnected {
		target.isConnected = false
		if cause := context.Cause(c.ctx); !errors.Is(cause, context.Canceled) {
			p.endpoint.Logger.Info("disconnected", "peer_company", c.peer.Company, "peer_node", c.peer.Node, "cause", cause)
		}
		p.handleChange(target.name, false)
	}
}

// closeUntrustedConnections closes each connection whose certificate no longer verifies.
func (p *pool) closeUntrustedConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, target := range p.peers {
		if c := target.current.Load(); c != nil {
			if _, err := p.endpoint.verifyPeer(c.certificate); err != nil {
				c.close(err)
			}
		}
	}
}

// getConnection returns nil if the peer is not connected. p may be nil.
func (p *pool) getConnection(name string) *connection {
	if p == nil {
		return nil
	}
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if target := p.peers[name]; target != nil {
		if c := target.current.Load(); c != nil && c.ctx.Err() == nil {
			return c
		}
	}
	return nil
}
