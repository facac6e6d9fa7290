package transport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerova-freight/ledger/internal/network/identity"
)

// pool keeps one message connection for each peer, which is a node on a Mesh and a company on a Link.
type pool struct {
	ctx      context.Context
	endpoint *endpoint
	hello    hello
	// admit returns an error if candidate must not replace current, which comes from another session of the peer.
	// It must not block.
	admit func(current, candidate *connection) error
	// prepare is called before a connection becomes its peer's. It returns the function that reads the connection.
	prepare      func(c *connection) (runReader func())
	handleChange func(peer string, isConnected bool)
	// handleDialError may be nil.
	handleDialError func(error)
	dialCount       atomic.Uint64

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

// getOrAddPeerLocked returns nil for the pool's own name, or if the pool is full.
func (p *pool) getOrAddPeerLocked(name string) *peer {
	if p.peers[name] == nil && name != p.endpoint.getOwnName() && len(p.peers) < maxPeerCount {
		connectLimit := rate.NewLimiter(connectsPerSecond, connectBurst)
		p.peers[name] = &peer{name: name, connectLimit: connectLimit, stopDialing: func() {}}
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
	for delay := time.Duration(0); waitToRedial(ctx, delay); delay = increaseRedialDelay(delay) {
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
		own := p.hello
		own.target, own.dialNumber = target.name, p.dialCount.Add(1)
		// The handshake outlives a change of addresses, because the peer may be using the connection already.
		c, err := p.endpoint.dial(p.ctx, address, p.endpoint.protocol, own)
		if err == nil {
			p.addConnection(c)
			continue
		}
		p.endpoint.Logger.Debug("dial failed", "peer", target.name, "address", address, "error", err)
		if p.handleDialError != nil {
			p.handleDialError(err)
		}
	}
}

// checkCandidate returns an error unless candidate is better than current, which may be nil. Both ends of two
// connections reach the same decision.
func (p *pool) checkCandidate(current, candidate *connection) error {
	var isBetter bool
	switch {
	case current == nil || current.ctx.Err() != nil:
		return nil
	case candidate.peerHello.session != current.peerHello.session:
		return p.admit(current, candidate)
	case candidate.isPromoted != current.isPromoted:
		isBetter = candidate.isPromoted
	case candidate.isDialer == current.isDialer:
		isBetter = candidate.dialNumber > current.dialNumber
	default:
		// Both ends dialed at once. Keep the connection that the end with the lower name dialed.
		isBetter = candidate.isDialer == (p.endpoint.getOwnName() < p.endpoint.getPeerName(candidate.peer))
	}
	if !isBetter {
		return errRedundant
	}
	return nil
}

// admitConnection decides before the acceptor's hello, so that a refused dialer reports no connect.
func (p *pool) admitConnection(c *connection) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target := p.getOrAddPeerLocked(p.endpoint.getPeerName(c.peer))
	if target == nil {
		return errRedundant
	}
	if err := p.checkCandidate(target.current.Load(), c); err != nil {
		return err
	}
	if !target.connectLimit.Allow() {
		return fmt.Errorf("it connects more than %d times a second", connectsPerSecond)
	}
	return nil
}

// addConnection makes c its peer's connection, or closes it.
func (p *pool) addConnection(c *connection) {
	c.start(p.ctx, new(atomic.Uint64))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// The CAs may have changed since the handshake. closeUntrustedConnections holds the same mutex.
	if _, err := p.endpoint.verifyCertificate(c.certificate); err != nil {
		c.close(err)
		return
	}
	target := p.getOrAddPeerLocked(p.endpoint.getPeerName(c.peer))
	if target == nil || c.isDialer && !target.connectLimit.Allow() {
		c.close(nil)
		return
	}
	if err := p.checkCandidate(target.current.Load(), c); err != nil {
		c.close(err)
		return
	}
	runReader := p.prepare(c)
	switch previous := target.current.Swap(c); {
	case previous == nil:
	case previous.peerHello.session == c.peerHello.session:
		previous.close(errRedundant)
	default:
		previous.close(errReplaced)
	}
	go p.endpoint.watchExpiry(c.ctx, c, c.close)
	go c.runWriter()
	go p.serveConnection(target, c, runReader)
}

// serveConnection runs all callbacks of one connection. A replaced connection reports no disconnect, so a peer that is
// reachable throughout is never reported as down.
func (p *pool) serveConnection(target *peer, c *connection, runReader func()) {
	target.callbackMutex.Lock()
	defer target.callbackMutex.Unlock()
	logger := p.endpoint.Logger.With("peer_company", c.peer.Company, "peer_node", c.peer.Node)
	if c.ctx.Err() == nil {
		logger.Debug("connected")
		target.isConnected = true
		p.handleChange(target.name, true)
		runReader()
	}
	if target.current.CompareAndSwap(c, nil) && target.isConnected {
		target.isConnected = false
		if cause := context.Cause(c.ctx); !errors.Is(cause, context.Canceled) {
			logger.Info("disconnected", "cause", cause)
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
			if _, err := p.endpoint.verifyCertificate(c.certificate); err != nil {
				c.close(err)
			}
		}
	}
}

// getPeerVersions returns nil if the peer is not connected. p may be nil.
func (p *pool) getPeerVersions(name string) identity.Versions {
	if c := p.getConnection(name); c != nil {
		return c.peerHello.versions
	}
	return nil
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
