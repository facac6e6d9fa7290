package transport

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// pollInterval is how often full congestion windows are checked, since no event reports that one has opened.
	pollInterval = 4 * time.Millisecond
	// maxPacketsPerWrite bounds the time that one caller spends writing. The timer continues after it.
	maxPacketsPerWrite = 128
	// packetOverheadBytes covers the link's header, the frame header and the TLS record around a chunk.
	packetOverheadBytes = 96
	// maxConcurrentDialCount keeps the handshakes of one session from timing each other out on a thin link.
	maxConcurrentDialCount = 4
	// sharingDelay is how long a class on a short link waits for its own connection before it uses Control's.
	sharingDelay = time.Second

	// A session reads at most inboundByteRate, counting inboundPacketCost more for each packet. This bounds the
	// processor time of packets that never reach the handler, such as copies.
	inboundByteRate   = 512 << 20
	inboundPacketCost = 8 << 10
)

// linkSession drives a link.Session over the connections to one company's leader. It ends when one of them fails.
type linkSession struct {
	first        *connection
	ownHello     hello
	handler      LinkHandler
	inboundLimit *rate.Limiter
	// started is closed once the handler knows of the session.
	started          chan struct{}
	readers          sync.WaitGroup
	dialSlots        chan struct{}
	unconfirmedCount atomic.Int32
	// isPreconnected is set in a consortium of at most maxPreconnectedMemberCount members.
	isPreconnected bool

	mutex             sync.Mutex
	startTime         time.Time
	core              *link.Session
	groups            [link.ClassCount]connectionGroup
	connectionCount   int
	nextSessionIndex  int
	isTunedAsLong     bool
	congestionControl string
	timer             *time.Timer
	// timerDeadline is 0 while the timer is not set.
	timerDeadline time.Duration
	// sampleTime is when the traffic was last sampled, and retirementTime when surplus connections were last retired.
	sampleTime, retirementTime time.Duration
}

// connectionGroup holds the connections of one class, which are used in rotation.
type connectionGroup struct {
	connections []*connection
	nextIndex   int
	// dialedCount includes the connections that are still being dialed.
	dialedCount int
	traffic     trafficMeter
	// peakCount is the most connections that a sample has needed since the session's retirementTime.
	peakCount int
	// isDelivering is set while a reader goroutine passes messages of the class to the handler.
	isDelivering bool
}

func newLinkSession(first *connection, ownHello hello, handler LinkHandler) *linkSession {
	state, _ := first.socket.getTCPState()
	roundTrip := state.minRoundTrip + 2*first.getCondition().Delay // The kernel does not see an injected delay.
	s := &linkSession{
		first: first, ownHello: ownHello, handler: handler, started: make(chan struct{}),
		dialSlots:    make(chan struct{}, maxConcurrentDialCount),
		inboundLimit: rate.NewLimiter(inboundByteRate, inboundByteRate/8),
		startTime:    time.Now(), core: link.NewSession(0, roundTrip, rand.Uint64),
	}
	s.groups[link.Control].dialedCount = 1
	s.registerLocked(link.Control, first)
	return s
}

// run reads until the session ends, and returns once no call of the handler is running.
func (s *linkSession) run() {
	close(s.started)
	s.handleTimer()
	s.runReader(s.first)
	s.mutex.Lock()
	if s.timer != nil {
		s.timer.Stop()
	}
	s.mutex.Unlock()
	s.readers.Wait()
}

func (s *linkSession) registerLocked(class link.Class, c *connection) {
	c.sessionIndex = s.nextSessionIndex
	s.nextSessionIndex++
	s.connectionCount++
	s.groups[class].connections = append(s.groups[class].connections, c)
	s.selectCongestionControlLocked(c)
}

// selectCongestionControlLocked keeps the system's algorithm if the kernel does not allow the chosen one.
func (s *linkSession) selectCongestionControlLocked(c *connection) {
	name := c.endpoint.CongestionControl
	if name == "" && s.isTunedAsLong {
		name = "bbr"
	}
	c.socket.control(func(descriptor uintptr) {
		if name != "" {
			_ = setCongestionControl(descriptor, name)
		}
		s.congestionControl = getCongestionControl(descriptor)
	})
}

// acceptConnection adds c after the dialer's first frame. Until then the dialer's handshake can time out, which must
// not end the session.
func (s *linkSession) acceptConnection(class link.Class, c *connection) {
	defer s.unconfirmedCount.Add(-1)
	if s.unconfirmedCount.Add(1) > maxConnectionCountPerLink {
		_ = c.socket.Close()
		return
	}
	ctx, cancel := context.WithTimeout(s.first.ctx, maxIdleTimeoutCount*idleTimeout)
	defer cancel()
	err := c.runHandshake(ctx, func() error {
		_, _, err := (&frameReader{source: c.tls}).readFrame()
		return err
	})
	if err == nil {
		s.addConnection(class, c)
	}
}

// addConnection makes c a further connection of class, or closes it.
func (s *linkSession) addConnection(class link.Class, c *connection) {
	c.start(s.first.ctx, s.first.readCount)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.first.ctx.Err() != nil {
		return
	}
	if s.connectionCount >= maxConnectionCountPerLink {
		s.first.close(errors.New("the peer opened too many connections"))
		return
	}
	context.AfterFunc(c.ctx, func() { s.handleClose(c) })
	c.handleRetirement = func() { s.handleRetirement(class, c) }
	if c.isDialer {
		c.send(controlChannel, nil, nil) // for acceptConnection
	}
	s.registerLocked(class, c)
	go c.runWriter()
	s.readers.Go(func() {
		select {
		case <-s.started:
			s.runReader(c)
		case <-c.ctx.Done():
		}
	})
	s.writePacketsLocked()
}

func (s *linkSession) dialConnection(class link.Class, isFirstOfClass bool) {
	if !isFirstOfClass {
		s.dialSlots <- struct{}{}
		defer func() { <-s.dialSlots }()
	}
	own := s.ownHello
	own.target = s.first.peer.Company
	own.dialNumber, own.service = s.first.dialNumber, class.String()
	for delay := time.Duration(0); waitToRedial(s.first.ctx, delay); delay = increaseRedialDelay(delay) {
		if !isFirstOfClass && s.isThin() {
			continue
		}
		c, err := s.first.endpoint.dial(s.first.ctx, s.first.socket.RemoteAddr().String(), linkProtocol, own)
		if err != nil {
			continue
		}
		if c.peer == s.first.peer && c.peerHello.session == s.first.peerHello.session {
			s.addConnection(class, c)
			return
		}
		_ = c.socket.Close()
	}
}

func (s *linkSession) isThin() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.core.IsThin(time.Since(s.startTime))
}

// send closes the session if message does not fit, so a session has no gaps.
func (s *linkSession) send(class link.Class, message []byte) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.core.Enqueue(time.Since(s.startTime), class, message); err != nil {
		s.first.close(err)
		return false
	}
	s.writePacketsLocked()
	return true
}

func (s *linkSession) getStatus() link.Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := s.core.GetStatus(time.Since(s.startTime))
	status.ConnectionCount, status.CongestionControl = s.connectionCount, s.congestionControl
	return status
}

func (s *linkSession) handleTimer() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.timerDeadline = 0
	s.adjustConnectionsLocked()
	s.writePacketsLocked()
}

// writePacketsLocked writes what the connections take without blocking, and sets the timer for the rest.
func (s *linkSession) writePacketsLocked() {
	if s.first.ctx.Err() != nil {
		return
	}
	now := time.Since(s.startTime)
	hasPacket := false
	for class := range link.Class(link.ClassCount) {
		for count := 0; s.core.HasPacket(now, class); count++ {
			if count == maxPacketsPerWrite || !s.writePacketLocked(now, class) {
				hasPacket = true
				break
			}
		}
	}
	deadline := s.core.GetDeadline()
	if hasPacket || deadline <= now {
		deadline = now + pollInterval
	}
	if s.timerDeadline != 0 && s.timerDeadline <= deadline {
		return
	}
	s.timerDeadline = deadline
	if s.timer == nil {
		s.timer = time.AfterFunc(deadline-now, s.handleTimer)
	} else {
		s.timer.Reset(deadline - now)
	}
}

// writePacketLocked writes one packet to the next connection in rotation that takes it.
func (s *linkSession) writePacketLocked(now time.Duration, class link.Class) bool {
	group := &s.groups[class]
	if len(group.connections) == 0 && (now >= sharingDelay || class == link.Payload && s.core.IsLong()) {
		// On a long link, the class's own connections follow the first one by three round trips.
		group = &s.groups[link.Control]
	}
	for range group.connections {
		group.nextIndex = (group.nextIndex + 1) % len(group.connections)
		c := group.connections[group.nextIndex]
		packet, isTaken := s.core.TakePacket(now, class, c.sessionIndex, s.pollConnectionLocked(now, c))
		if isTaken {
			s.groups[class].traffic.sentCount += countSegments(len(packet.Data))
			if !c.send(Channel(class), packet.Header, packet.Data) {
				s.first.close(errQueueFull)
				return false
			}
			return true
		}
	}
	return false
}

// pollConnectionLocked reports the losses of c to the core, and returns how much data c can send at once. Data that
// waited in the kernel for a congestion window could not move to a connection whose window is open. A short link has
// no other connection, and saves the system call.
func (s *linkSession) pollConnectionLocked(now time.Duration, c *connection) int {
	if !s.core.IsLong() {
		return link.MaxPacketBytes
	}
	state, isKnown := c.socket.getTCPState()
	if !isKnown {
		return link.MaxPacketBytes
	}
	s.core.AddSegments(now, link.SegmentCounts{
		SentCount:          state.segments.SentCount - c.lastState.segments.SentCount,
		RetransmittedCount: state.segments.RetransmittedCount - c.lastState.segments.RetransmittedCount,
	})
	c.lastState = state
	return state.freeBytes - packetOverheadBytes
}

func (s *linkSession) runReader(c *connection) {
	c.runReader(link.MaxPacketBytes, nil, func(channel Channel, packet []byte) {
		now := time.Now()
		if delay := s.inboundLimit.ReserveN(now, len(packet)+inboundPacketCost).DelayFrom(now); delay > 0 {
			timing.Sleep(c.ctx, delay)
		}
		if err := s.handlePacket(link.Class(channel), packet); err != nil {
			s.first.close(err)
		}
	})
}

// handlePacket delivers the messages that packet completes, unless another reader is delivering that class already.
func (s *linkSession) handlePacket(class link.Class, packet []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.core.Receive(time.Since(s.startTime), class, packet); err != nil {
		return err
	}
	group := &s.groups[class]
	group.traffic.receivedCount += countSegments(len(packet))
	if group.isDelivering {
		s.writePacketsLocked()
		return nil
	}
	for s.first.ctx.Err() == nil {
		message, isComplete, err := s.core.TakeMessage(time.Since(s.startTime), class)
		s.writePacketsLocked()
		if !isComplete {
			return err
		}
		group.isDelivering = true
		s.mutex.Unlock()
		s.handler.HandleMessage(s.first.peer.Company, class, message)
		s.mutex.Lock()
		group.isDelivering = false
	}
	return nil
}
