package transport

import (
	"context"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// probeService answers each probeRequest with followerAnswer or leaderAnswer. After a promotionRequest, both ends
	// exchange hellos again, and the stream becomes the first connection of a link. probePaddingBytes follow a
	// largeProbeRequest and its answer.
	probeService                                      = "probe"
	probeRequest, promotionRequest, largeProbeRequest = 0, 1, 2
	followerAnswer, leaderAnswer                      = 0, 1
	probePaddingBytes                                 = 8 << 10
	// One stream gets an answer to a largeProbeRequest for each largeProbeInterval, and largeProbeBurst at once.
	largeProbeInterval, largeProbeBurst = time.Second, 8
	// maxInjectedProbeDelay keeps a company reachable behind any injected delay.
	maxInjectedProbeDelay = probeInterval

	probeInterval = 500 * time.Millisecond
	// probeTimeout is how long an answer counts, and how long the next one is awaited.
	probeTimeout = 3 * probeInterval
)

// prober finds out which companies this node can reach and how fast, whether it leads or not. It keeps a stream to one
// node of each, and prefers the leader. That stream is a standby connection: a new leader starts its link on it in one
// round trip, where a new connection takes three.
type prober struct {
	link *Link

	mutex sync.Mutex
	// ctx is nil until start.
	ctx           context.Context
	stopFunctions map[string]context.CancelFunc
	routes        map[string]*routeMeter
	// largeProbes is closed and replaced when areProbesLarge is set.
	largeProbes    chan struct{}
	areProbesLarge bool
	// standbys holds the streams whose last answer came from a leader.
	standbys map[string]*probeStream
}

// probeStream is the dialer's end of a stream of probeService.
type probeStream struct {
	*stream
	// timeout is at least the time of the handshake, so that a slow path does not cause one after another.
	timeout time.Duration
	// promoted is closed before the promotionRequest is written. writeMutex keeps a probeRequest from following that.
	promoted   chan struct{}
	writeMutex sync.Mutex
	// released is closed once the prober has read its last answer.
	released chan struct{}
}

func newProber(link *Link) *prober {
	return &prober{
		link: link, stopFunctions: map[string]context.CancelFunc{},
		routes: map[string]*routeMeter{}, largeProbes: make(chan struct{}), standbys: map[string]*probeStream{},
	}
}

func (p *prober) start(ctx context.Context) {
	p.mutex.Lock()
	p.ctx = ctx
	p.mutex.Unlock()
	p.followMembers()
}

// followMembers starts and stops probing, so that exactly the link's other members are probed.
func (p *prober) followMembers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx == nil {
		return
	}
	members := *p.link.members.Load()
	for company, stop := range p.stopFunctions {
		if _, isMember := members[company]; !isMember {
			stop()
			delete(p.stopFunctions, company)
			delete(p.routes, company)
		}
	}
	for company := range members {
		if p.stopFunctions[company] == nil && company != p.link.endpoint.getOwnName() {
			ctx, stop := context.WithCancel(p.ctx)
			p.stopFunctions[company], p.routes[company] = stop, &routeMeter{}
			go p.probeCompany(ctx, company)
		}
	}
}

// swapStandby returns the previous standby connection of company. Either may be nil.
func (p *prober) swapStandby(company string, standby *probeStream) *probeStream {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.standbys[company]
	p.standbys[company] = standby
	return previous
}

func (p *prober) hasStandby(company string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.standbys[company] != nil
}

func (p *prober) probeCompany(ctx context.Context, company string) {
	for delay := time.Duration(0); waitToRedial(ctx, delay); delay = increaseRedialDelay(delay) {
		probe := p.dialProbe(ctx, company, linkStreamProtocol)
		startTime := time.Now()
		for probe != nil {
			probe = p.sendProbes(ctx, company, probe)
		}
		if time.Since(startTime) >= probeInterval {
			delay = 0
		}
	}
}

// dialProbe returns nil if no node of company accepts protocol. Only a leader accepts linkProtocol.
func (p *prober) dialProbe(ctx context.Context, company, protocol string) *probeStream {
	startTime := time.Now()
	own := hello{target: company, service: probeService}
	c, err := p.link.endpoint.dialAny(ctx, p.link.listShuffledAddresses(company), protocol, own)
	if err != nil {
		return nil
	}
	return &probeStream{
		stream: newStream(context.Background(), c), timeout: max(probeTimeout, time.Since(startTime)),
		promoted: make(chan struct{}), released: make(chan struct{}),
	}
}

// sendProbes uses probe until it fails or is promoted, or until it can return a stream to the leader in its place.
func (p *prober) sendProbes(ctx context.Context, company string, probe *probeStream) *probeStream {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = probe.Close() })
	defer close(probe.released)
	defer p.swapStandby(company, nil)
	var dialed chan *probeStream // nil unless dialLeader is running
	for {
		nextProbe := time.After(probeInterval)
		startTime := time.Now()
		isLarge, largeProbes := p.beginProbe(company)
		answer, err := probe.exchangeProbe(isLarge)
		if err != nil {
			return nil
		}
		p.updateRoute(company, func(route *routeMeter) { route.recordAnswer(startTime, time.Now()) })
		if answer == leaderAnswer {
			p.swapStandby(company, probe)
		} else if p.swapStandby(company, nil); dialed == nil {
			dialed = make(chan *probeStream)
			go p.dialLeader(ctx, company, dialed)
		}
		select {
		case <-nextProbe:
		case <-largeProbes:
		case <-probe.promoted:
		case <-ctx.Done():
		}
		select {
		case leader := <-dialed:
			if dialed = nil; leader != nil {
				return leader
			}
		default:
		}
	}
}

// dialLeader sends a stream to result, or nil after maxRedialDelay, unless ctx ends first.
func (p *prober) dialLeader(ctx context.Context, company string, result chan<- *probeStream) {
	leader := p.dialProbe(ctx, company, linkProtocol)
	if leader == nil {
		timing.Sleep(ctx, maxRedialDelay)
	}
	select {
	case result <- leader:
	case <-ctx.Done():
		if leader != nil {
			_ = leader.Close()
		}
	}
}

func (s *probeStream) exchangeProbe(isLarge bool) (answer byte, err error) {
	s.waitForInjectedDelay(s.promoted)
	request := byte(probeRequest)
	if isLarge {
		request = largeProbeRequest
	}
	if err := s.writeRequest(request); err != nil {
		return 0, err
	}
	var data [1]byte
	if _, err = io.ReadFull(s, data[:]); err == nil && isLarge {
		err = discardPadding(s)
	}
	return data[0], err
}

func encodeProbe(code byte, isLarge bool) []byte {
	if isLarge {
		return append([]byte{code}, make([]byte, probePaddingBytes)...)
	}
	return []byte{code}
}

func discardPadding(source io.Reader) error {
	_, err := io.CopyN(io.Discard, source, probePaddingBytes)
	return err
}

// waitForInjectedDelay ends early when interrupt, which may be nil, is closed.
func (s *stream) waitForInjectedDelay(interrupt <-chan struct{}) {
	if delay := s.connection.getCondition().Delay; delay > 0 {
		select {
		case <-time.After(min(delay, maxInjectedProbeDelay)):
		case <-interrupt:
		case <-s.ctx.Done():
		}
	}
}

// writeRequest sets the deadline of the answer too. After a promotionRequest, the caller owns the connection.
func (s *probeStream) writeRequest(request byte) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.isDetached.Load() {
		return net.ErrClosed
	}
	if request == promotionRequest {
		s.isDetached.Store(true)
		close(s.promoted)
	}
	timeout := s.timeout
	if request == largeProbeRequest {
		timeout = max(timeout, largeProbeTimeout)
	}
	if err := s.SetDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	_, err := s.Write(encodeProbe(request, request == largeProbeRequest))
	return err
}

// promoteStandby offers probe, the standby connection to company, to the pool of a new activation.
func (p *prober) promoteStandby(company string, probe *probeStream, peers *pool) {
	c, own := newPromotedConnection(probe.connection), peers.hello
	own.target = company
	err := c.runHandshake(peers.ctx, func() error {
		if err := probe.writeRequest(promotionRequest); err != nil {
			return err
		}
		if err := c.endpoint.sendHello(c, own); err != nil {
			return err
		}
		<-probe.released
		if err := c.endpoint.receiveAnswer(c, own); err != nil {
			return err
		}
		return probe.SetDeadline(time.Time{})
	})
	if err == nil {
		p.updateRoute(company, func(route *routeMeter) { route.recordPromotion(time.Now()) })
		peers.addConnection(c)
	}
}

func newPromotedConnection(standby *connection) *connection {
	return &connection{
		endpoint: standby.endpoint, socket: standby.socket, tls: standby.tls, peer: standby.peer,
		certificate: standby.certificate, isDialer: standby.isDialer, isPromoted: true,
	}
}

// serveProbes answers at most twice as often as a correct peer asks.
func (p *prober) serveProbes(_ string, accepted net.Conn) {
	probe, limit := accepted.(*stream), rate.NewLimiter(rate.Every(probeInterval/2), 2)
	largeLimit := rate.NewLimiter(rate.Every(largeProbeInterval), largeProbeBurst)
	var data [1]byte
	for probe.SetDeadline(time.Now().Add(idleTimeout)) == nil {
		if _, err := io.ReadFull(probe, data[:]); err != nil {
			return
		}
		peers := p.link.pool.Load()
		if data[0] == promotionRequest {
			if peers != nil {
				acceptPromotion(probe, peers)
			}
			return
		}
		isLarge := data[0] == largeProbeRequest
		if isLarge && (discardPadding(probe) != nil || largeLimit.Wait(probe.ctx) != nil) {
			return
		}
		if data[0] = followerAnswer; peers != nil {
			data[0] = leaderAnswer
		}
		if limit.Wait(probe.ctx) != nil {
			return
		}
		probe.waitForInjectedDelay(nil)
		if _, err := probe.Write(encodeProbe(data[0], isLarge)); err != nil {
			return
		}
	}
}

func acceptPromotion(probe *stream, peers *pool) {
	probe.isDetached.Store(true)
	c, accepting := newPromotedConnection(probe.connection), newLinkAcceptor(peers, nil)
	err := c.runHandshake(peers.ctx, func() error {
		if err := c.endpoint.exchangeHellosAsAcceptor(c, accepting); err != nil {
			return err
		}
		return probe.SetDeadline(time.Time{})
	})
	if err == nil {
		accepting.serve(c)
	}
}
