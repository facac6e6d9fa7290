package transport

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// A connection takes three round trips to open, and a long link needs many. An inactive Link therefore keeps standby
// connections to each distant company's leader. On activation it promotes them to a session: it sends a second hello on
// each, and then messages at once. The acceptor does not answer that hello, and closes a connection that it refuses.
//
// One more connection, the monitor, is never promoted. The leader sends keepalives on it, so its end shows that the
// others are obsolete.

const (
	// spareService marks a standby connection other than the monitor.
	spareService = "spare"
	// standbyKeepaliveInterval is the time between the dialer's keepalives.
	standbyKeepaliveInterval = idleTimeout / 2
	standbyIdleTimeout       = 2 * idleTimeout
	// maxStandbyCount limits one company's standby connections to those of 16 nodes.
	maxStandbyCount = 16 * (len(spareClasses) + 2)
)

// spareClasses holds the classes of a promoted session's connections after its first. Their initial congestion windows
// carry a new leader's retransmissions in one round trip.
var spareClasses = [...]link.Class{
	link.Payload, link.Control, link.Bulk, link.Control, link.Payload, link.Control, link.Payload, link.Payload,
	link.Control, link.Payload, link.Payload, link.Control, link.Payload, link.Payload, link.Payload, link.Payload,
}

// standbySet holds the standby connections to the leader of one company.
type standbySet struct {
	monitor *connection

	mutex  sync.Mutex
	spares []*connection
}

func (s *standbySet) takeSpares() (spares []*connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	spares, s.spares = s.spares, nil
	return spares
}

func (s *standbySet) sendKeepalives() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.monitor.writeStandbyKeepalive()
	for _, spare := range s.spares {
		if err == nil {
			err = spare.writeStandbyKeepalive()
		}
	}
	return err
}

// writeStandby calls write, which fails if the peer has stopped reading.
func (c *connection) writeStandby(write func() error) error {
	if c.getCondition().isPartitioned() {
		return errPartitioned
	}
	ctx, cancel := context.WithTimeout(context.Background(), keepaliveInterval)
	defer cancel()
	return c.runHandshake(ctx, write)
}

func (c *connection) writeStandbyKeepalive() error {
	return c.writeStandby(func() error {
		_, err := c.tls.Write(appendFrameHeader(nil, controlChannel, 0))
		return err
	})
}

// skipStandbyKeepalives returns the first frame that is not a keepalive.
func (c *connection) skipStandbyKeepalives(ctx context.Context, timeout time.Duration) (payload []byte, err error) {
	reader, limit := &frameReader{source: c.tls, maxBytes: maxHelloBytes}, newControlFrameLimiter()
	for len(payload) == 0 && err == nil {
		frameCtx, cancel := context.WithTimeout(ctx, timeout)
		err = c.runHandshake(frameCtx, func() (err error) {
			_ = limit.Wait(frameCtx) // The read fails too.
			_, payload, err = reader.readFrame()
			return err
		})
		cancel()
	}
	return payload, err
}

func closeConnections(connections ...*connection) {
	for _, c := range connections {
		_ = c.socket.Close()
	}
}

// maintainStandby keeps a standbySet for company while the link is inactive, until ctx ends.
func (l *Link) maintainStandby(ctx context.Context, company string) {
	for delay := time.Duration(0); waitToRedial(ctx, delay); delay = maxRedialDelay {
		if l.pool.Load() != nil {
			continue
		}
		l.mutex.Lock()
		addresses := l.addresses[company]
		l.mutex.Unlock()
		if monitor, err := l.endpoint.dialAny(ctx, addresses, linkStandbyProtocol, hello{target: company}); err == nil {
			l.holdStandbySet(ctx, &standbySet{monitor: monitor})
		}
	}
}

// holdStandbySet fills set, and closes it once a connection has failed or the link is active.
func (l *Link) holdStandbySet(ctx context.Context, set *standbySet) {
	ctx, cancel := context.WithCancel(ctx)
	l.standbySets.Store(set.monitor.peer.Company, set)
	var workers sync.WaitGroup
	workers.Go(func() {
		defer cancel()
		_, _ = set.monitor.skipStandbyKeepalives(ctx, idleTimeout)
	})
	workers.Go(func() { l.dialSpares(ctx, set) })
	for isUsable := true; isUsable; {
		isUsable = timing.Sleep(ctx, standbyKeepaliveInterval) && l.pool.Load() == nil && set.sendKeepalives() == nil
	}
	cancel()
	workers.Wait()
	l.standbySets.CompareAndDelete(set.monitor.peer.Company, set)
	closeConnections(append(set.takeSpares(), set.monitor)...)
}

// dialSpares pauses for as long as each handshake took, which leaves a low-bandwidth link to the leaders.
func (l *Link) dialSpares(ctx context.Context, set *standbySet) {
	own := hello{target: set.monitor.peer.Company, service: spareService}
	for count, delay := 0, time.Duration(0); count <= len(spareClasses) && waitToRedial(ctx, delay); {
		startTime := time.Now()
		spare, err := l.endpoint.dial(ctx, set.monitor.address, linkStandbyProtocol, own)
		delay = time.Since(startTime)
		switch {
		case err != nil:
			delay += maxRedialDelay
		case spare.peer != set.monitor.peer || spare.peerHello.session != set.monitor.peerHello.session:
			closeConnections(spare, set.monitor)
			return
		default:
			set.mutex.Lock()
			set.spares = append(set.spares, spare)
			set.mutex.Unlock()
			count++
		}
	}
}

// promoteStandby returns the first connection of a session with address, or nil if none is on standby.
func (l *Link) promoteStandby(address string, own hello) *connection {
	value, _ := l.standbySets.Load(own.target)
	set, isFound := value.(*standbySet)
	if !isFound || set.monitor.address != address {
		return nil
	}
	spares := set.takeSpares()
	closeConnections(set.monitor)
	if len(spares) == 0 || spares[0].sendPromotion(own) != nil {
		closeConnections(spares...)
		return nil
	}
	first := spares[0]
	first.spares, first.peerHello.signingKeys = spares[1:], set.monitor.peerHello.signingKeys
	return first
}

func (c *connection) sendPromotion(own hello) error {
	c.dialNumber = own.dialNumber
	return c.writeStandby(func() error { return c.endpoint.sendHello(c, own) })
}

// promoteSpares adds the standby connections that came with the session's first one.
func (s *linkSession) promoteSpares() {
	for index, spare := range s.first.spares {
		if err := spare.sendPromotion(s.getClassHello(spareClasses[index])); err != nil {
			s.first.close(err)
			return
		}
		s.addConnection(spareClasses[index], spare)
	}
}

// serveStandby holds an accepted standby connection until it is promoted, fails, or the activation of peers ends.
func serveStandby(peers *pool, c *connection) {
	key, accepting := streamKey{c.peer.Company, linkStandbyProtocol}, newLinkAcceptor(peers)
	isAdmitted := c.endpoint.addStreamCount(key, 1) <= maxStandbyCount && receivePromotion(peers.ctx, c) == nil &&
		admitPromoted(peers.ctx, c, accepting)
	c.endpoint.addStreamCount(key, -1)
	if isAdmitted {
		accepting.serve(c)
	} else {
		closeConnections(c)
	}
}

// receivePromotion replaces the hello of c with its second one.
func receivePromotion(ctx context.Context, c *connection) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.endpoint.watchTrust(ctx, c.copyIdentity(), func(error) { cancel() })
	isMonitor := c.peerHello.service != spareService
	if isMonitor {
		go func() {
			for isOpen := true; isOpen; {
				isOpen = timing.Sleep(ctx, keepaliveInterval) && c.writeStandbyKeepalive() == nil
			}
		}()
	}
	payload, err := c.skipStandbyKeepalives(ctx, standbyIdleTimeout)
	if err != nil {
		return err
	}
	if isMonitor {
		return errors.New("a monitor connection carries only keepalives")
	}
	c.peerHello, err = decodeHello(payload)
	if err != nil {
		return err
	}
	c.dialNumber = c.peerHello.dialNumber
	return c.endpoint.checkPeer(c)
}

// copyIdentity returns what the handshake of c has established, for a goroutine that may outlive its hello.
func (c *connection) copyIdentity() *connection {
	return &connection{
		endpoint: c.endpoint, socket: c.socket, tls: c.tls, peer: c.peer, certificate: c.certificate,
		peerHello: c.peerHello,
	}
}

// admitPromoted lets a further connection wait for the first one, which it can overtake.
func admitPromoted(ctx context.Context, c *connection, accepting *acceptor) bool {
	for delay := time.Millisecond; ; delay *= 2 {
		err := accepting.admit(c)
		if err == nil || c.peerHello.service == "" || delay > handshakeTimeout/2 || !timing.Sleep(ctx, delay) {
			return err == nil
		}
	}
}
