package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const participantProtocol = "nerova-participant"

// Limits of one node's ParticipantListener.
const (
	// maxConnectionCountPerParticipant gives each node of a company one connection.
	maxConnectionCountPerParticipant = 8
	maxParticipantConnectionCount    = 4096
	// maxQueuedBytesPerConnection closes a connection that is not read. Beyond maxParticipantQueuedBytes in all, those
	// that have been backlogged longest are closed.
	maxQueuedBytesPerConnection = 4 << 20
	maxParticipantQueuedBytes   = 128 << 20

	maxStreamCountPerParticipant = 4
	// A stream beyond maxParticipantStreamCount replaces the oldest one, once that has had minStreamDuration.
	maxParticipantStreamCount  = 16
	minStreamDuration          = 10 * time.Second
	participantStreamByteRate  = 32 << 20
	participantStreamByteBurst = 1 << 20
)

var (
	errRowChanged = errors.New("the participant's row has changed")
	errEvicted    = errors.New("a limit of the participants' connections is reached")
)

// ParticipantSession handles the frames of one connection of a participant.
type ParticipantSession interface {
	GetMaxFrameBytes() int
	// Receive may keep frame. The next one is read after delay.
	Receive(frame []byte) (delay time.Duration)
	Close()
}

// ParticipantConnection is a voter's end of a participant's connection.
type ParticipantConnection struct {
	connection *connection
	listener   *ParticipantListener
	rowVersion uint64
	// backlogAge counts the consecutive calls of limitQueuedBytes that have found a queue. The listener's mutex guards it.
	backlogAge int
}

type participantStream struct {
	net.Conn
	listener  *ParticipantListener
	startTime time.Time
}

type cachedAnchors struct {
	certificates string
	anchors      *pki.TrustAnchors
}

// ParticipantListener accepts participants on any node of a voter, whether it leads or not. It has its own CAs and
// limits, and never dials. All methods are safe for concurrent use.
type ParticipantListener struct {
	// CheckAvailable, unless nil, returns why the node cannot relay. The participants must then dial another one. It is
	// set before Link.Run.
	CheckAvailable func() error

	link        *Link
	endpoint    *endpoint
	getConfig   func() *consortium.Config
	openSession func(company string, connection *ParticipantConnection) ParticipantSession
	handshakes  *handshakeRateLimiter
	streamBytes *rate.Limiter
	// anchors maps a company to its cachedAnchors.
	anchors sync.Map
	// uncheckedBytes have been sent since the last call of limitQueuedBytes.
	uncheckedBytes atomic.Int64

	mutex sync.Mutex
	// connections and streams are in the order of their arrival.
	connections []*ParticipantConnection
	streams     []*participantStream
}

func newParticipantEndpoint(options Options, role endpointRole) *endpoint {
	options.Secret = nil
	role.protocol, role.getPeerName = participantProtocol, func(peer pki.Identity) string { return peer.Company }
	return newEndpoint(options,
		identity.Identity{Consortium: options.Consortium, Company: options.Credentials.GetIdentity().Company}, role)
}

// ListenForParticipants makes the link's port accept the participants in the result of getConfig. It precedes Run.
func (l *Link) ListenForParticipants(
	getConfig func() *consortium.Config, openSession func(string, *ParticipantConnection) ParticipantSession,
) *ParticipantListener {
	listener := &ParticipantListener{
		link: l, getConfig: getConfig, openSession: openSession,
		handshakes:  newHandshakeRateLimiter(),
		streamBytes: rate.NewLimiter(participantStreamByteRate, participantStreamByteBurst),
	}
	listener.endpoint = newParticipantEndpoint(l.endpoint.Options, endpointRole{
		getTrustAnchors: listener.getTrustAnchors,
		isFormerMember:  func(company string) bool { return getConfig().GetAnyMember(company) == nil },
	})
	l.participants = listener
	return listener
}

// getTrustAnchors covers a promoted and a removed participant too, which may have yet to learn of that change.
func (l *ParticipantListener) getTrustAnchors(company string) *pki.TrustAnchors {
	config := l.getConfig()
	row := config.Participants.Find(company)
	if row == nil {
		return nil
	}
	certificates := row.CACertificates
	if member := config.GetAnyMember(company); member != nil {
		certificates = member.CACertificates
	} else if row.Status == consortium.ParticipantPromoted { // The row of a removed voter has no CAs.
		return (*l.link.formerAnchors.Load())[company]
	}
	if cached, found := l.anchors.Load(company); found && cached.(cachedAnchors).certificates == certificates {
		return cached.(cachedAnchors).anchors
	}
	anchors, _ := pki.ParseTrustAnchors([]byte(certificates)) // The handshake logs that the company is not accepted.
	l.anchors.Store(company, cachedAnchors{certificates, anchors})
	return anchors
}

// getAcceptor returns nil unless the node's company has voted in some epoch, which a participant may still be in, and a
// handshake with host may start now. l may be nil.
func (l *ParticipantListener) getAcceptor(ctx context.Context, host string) *acceptor {
	if l == nil {
		return nil
	}
	config, own := l.getConfig(), l.endpoint.getOwnName()
	if config.Participants == nil || !config.IsVoter(own) && !config.HasFormerMember(own) ||
		!l.handshakes.allowHandshake(host) {
		return nil
	}
	return &acceptor{
		endpoint: l.endpoint,
		admit: func(c *connection) error {
			if c.peerHello.service != "" || l.CheckAvailable == nil {
				return nil
			}
			return l.CheckAvailable()
		},
		serve: func(c *connection) {
			if c.peerHello.service == "" {
				l.serveConnection(ctx, c)
			} else {
				l.endpoint.serveStream(ctx, c, maxStreamCountPerParticipant)
			}
		},
	}
}

func (l *ParticipantListener) serveConnection(ctx context.Context, c *connection) {
	c.start(ctx, new(atomic.Uint64))
	added, err := l.addConnection(c)
	if err != nil {
		c.close(err)
		return
	}
	defer l.closeConnections(nil, func(other *ParticipantConnection) bool { return other == added })
	go l.endpoint.watchExpiry(c.ctx, c, c.close)
	go c.runWriter()
	session := l.openSession(c.peer.Company, added)
	defer session.Close()
	c.runReader(session.GetMaxFrameBytes(), nil, func(_ Channel, frame []byte) {
		if delay := session.Receive(frame); delay > 0 {
			timing.Sleep(c.ctx, delay)
		}
	})
}

// addConnection replaces an earlier connection of the same node. At a limit it closes the company's oldest one, so that
// no company can take another's only connection.
func (l *ParticipantListener) addConnection(c *connection) (*ParticipantConnection, error) {
	l.closeConnections(errReplaced, func(other *ParticipantConnection) bool {
		return other.connection.peer == c.peer && other.connection.peerHello.identity == c.peerHello.identity
	})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// The row may have changed since the handshake. CloseOutdatedConnections holds the same mutex.
	row := l.getConfig().Participants.Find(c.peer.Company)
	if _, err := l.endpoint.verifyCertificate(c.certificate); err != nil || row == nil {
		return nil, errRowChanged
	}
	own := slices.DeleteFunc(slices.Clone(l.connections), func(other *ParticipantConnection) bool {
		return other.connection.peer.Company != c.peer.Company || other.connection.ctx.Err() != nil
	})
	isFull := len(l.connections) >= maxParticipantConnectionCount
	if len(own) >= maxConnectionCountPerParticipant || len(own) > 0 && isFull {
		own[0].connection.close(errEvicted)
	}
	added := &ParticipantConnection{connection: c, listener: l, rowVersion: row.Version}
	l.connections = append(l.connections, added)
	return added, nil
}

func (l *ParticipantListener) closeConnections(cause error, isSelected func(*ParticipantConnection) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections = slices.DeleteFunc(l.connections, func(candidate *ParticipantConnection) bool {
		if !isSelected(candidate) {
			return false
		}
		candidate.connection.close(cause)
		return true
	})
}

// CloseOutdatedConnections closes those of each participant whose row has changed.
func (l *ParticipantListener) CloseOutdatedConnections() {
	config := l.getConfig()
	l.closeConnections(errRowChanged, func(candidate *ParticipantConnection) bool {
		row := config.Participants.Find(candidate.connection.peer.Company)
		return row == nil || row.Version > candidate.rowVersion
	})
}

// CloseConnectionsIfUnavailable closes all if CheckAvailable fails.
func (l *ParticipantListener) CloseConnectionsIfUnavailable() {
	if err := l.CheckAvailable(); err != nil {
		l.closeConnections(err, func(*ParticipantConnection) bool { return true })
	}
}

// limitQueuedBytes enforces maxParticipantQueuedBytes.
func (l *ParticipantListener) limitQueuedBytes() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var backlogged []*ParticipantConnection
	for _, candidate := range l.connections {
		if candidate.backlogAge++; candidate.GetQueuedBytes() == 0 || candidate.connection.ctx.Err() != nil {
			candidate.backlogAge = 0
		} else {
			backlogged = append(backlogged, candidate)
		}
	}
	slices.SortFunc(backlogged, func(a, b *ParticipantConnection) int { return a.backlogAge - b.backlogAge })
	queuedBytes := 0
	for _, candidate := range backlogged {
		if queuedBytes += candidate.GetQueuedBytes(); queuedBytes > maxParticipantQueuedBytes {
			candidate.connection.close(errEvicted)
		}
	}
}

// Send sends frame without blocking. A full queue closes the connection.
func (c *ParticipantConnection) Send(frame []byte) {
	c.connection.sendOrClose(frame, maxQueuedBytesPerConnection)
	if unchecked := &c.listener.uncheckedBytes; unchecked.Add(int64(len(frame))) > maxParticipantQueuedBytes/8 {
		unchecked.Store(0)
		c.listener.limitQueuedBytes()
	}
}

// GetQueuedBytes returns the size of the frames that the kernel has not taken yet.
func (c *ParticipantConnection) GetQueuedBytes() int { return c.connection.getQueuedBytes() }

func (c *connection) getQueuedBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.queueBytes
}

func (c *connection) sendOrClose(frame []byte, maxQueuedBytes int) {
	if c.getQueuedBytes()+len(frame) > maxQueuedBytes || !c.send(0, nil, frame) {
		c.close(errQueueFull)
	}
}

// HandleStream is Link.HandleStream for the participants. All their streams share one limit of count and of rate.
func (l *ParticipantListener) HandleStream(service string, handler func(company string, stream net.Conn)) {
	l.endpoint.streamHandlers[service] = func(company string, accepted net.Conn) {
		added := &participantStream{Conn: accepted, listener: l, startTime: time.Now()}
		if !l.addStream(added) {
			return
		}
		handler(company, added)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.streams = slices.DeleteFunc(l.streams, func(other *participantStream) bool { return other == added })
	}
}

func (l *ParticipantListener) addStream(added *participantStream) (isAdded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.streams) == maxParticipantStreamCount {
		if time.Since(l.streams[0].startTime) < minStreamDuration {
			return false
		}
		l.streams[0].Conn.(*stream).cancel()
		l.streams = l.streams[1:]
	}
	l.streams = append(l.streams, added)
	return true
}

func (s *participantStream) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, participantStreamByteBurst) {
		if err := s.listener.streamBytes.WaitN(s.Conn.(*stream).ctx, len(part)); err != nil {
			return 0, fmt.Errorf("wait for the rate limit of the participants' streams: %w", err)
		}
	}
	return s.Conn.Write(data)
}

// CountConnections returns the number of participants' nodes that are connected.
func (l *ParticipantListener) CountConnections() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.connections)
}

// GetSentBytes returns the TCP payload of all connections and streams of participants so far.
func (l *ParticipantListener) GetSentBytes() uint64 { return l.endpoint.sentBytes.Load() }
