package transport

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/internal/network/pki"
)

// LinkHandler receives the events of one Link activation. Calls for different companies or classes are concurrent.
type LinkHandler interface {
	// HandleConnect reports a new connection, also when it replaces one. Earlier messages may have been lost, so the
	// handler resends what is unsettled.
	HandleConnect(company string)
	// HandleDisconnect reports that company has no connection.
	HandleDisconnect(company string)
	// HandleMessage may keep message. The CA of company has authenticated the sender. Blocking applies back-pressure
	// to that class of that company only; a handler that blocks must return when its activation ends.
	HandleMessage(company string, class link.Class, message []byte)
}

// Link connects a company's leader to the leaders of the other companies. Every node listens, but only an active one
// accepts or dials. A new leader promotes its standby connections, and dials all nodes of all companies at once, so
// discovery takes at most one handshake. A connection from a lower term never displaces one from a higher term.
//
// Within one session, the messages of each class arrive in order and with no gaps. All methods are safe for concurrent
// use.
type Link struct {
	endpoint *endpoint
	prober   *prober
	pool     atomic.Pointer[pool] // nil while inactive
	members  atomic.Pointer[map[string]linkMember]
	// formerAnchors holds the CAs of SetFormerMembers.
	formerAnchors atomic.Pointer[map[string]*pki.TrustAnchors]
	// participants is nil unless ListenForParticipants was called.
	participants *ParticipantListener
	// recoveryQueries is nil unless HandleRecoveryQueries was called.
	recoveryQueries *recoveryQueryListener
	// wasDialed is set by the first TLS handshake that arrives with a protocol of the link.
	wasDialed atomic.Bool

	mutex      sync.Mutex
	addresses  map[string][]string
	deactivate context.CancelFunc
}

type linkMember struct {
	anchors    *pki.TrustAnchors
	signingKey ed25519.PublicKey
}

// NewLink returns an inactive link with no members.
func NewLink(options Options) *Link {
	options.Secret = nil
	l := &Link{deactivate: func() {}}
	l.members.Store(&map[string]linkMember{})
	l.formerAnchors.Store(&map[string]*pki.TrustAnchors{})
	own := identity.Identity{Consortium: options.Consortium, Company: options.Credentials.GetIdentity().Company}
	l.endpoint = newEndpoint(options, own, endpointRole{
		protocol:        linkProtocol,
		getPeerName:     func(peer pki.Identity) string { return peer.Company },
		getTrustAnchors: l.getTrustAnchors,
		isFormerMember:  func(company string) bool { return (*l.members.Load())[company].anchors == nil },
	})
	l.prober = newProber(l)
	l.HandleStream(probeService, l.prober.serveProbes)
	return l
}

// getTrustAnchors prefers the participant row of a former member, whose CAs change there without an epoch.
func (l *Link) getTrustAnchors(company string) *pki.TrustAnchors {
	if anchors := (*l.members.Load())[company].anchors; anchors != nil {
		return anchors
	}
	anchors := (*l.formerAnchors.Load())[company]
	if anchors != nil && l.participants != nil {
		row := l.participants.getConfig().Participants.Find(company)
		if row != nil && row.Status != consortium.ParticipantPromoted {
			return l.participants.getTrustAnchors(company)
		}
	}
	return anchors
}

// Run accepts connections and probes the members until ctx ends, and then deactivates the link.
func (l *Link) Run(ctx context.Context) error {
	defer l.Deactivate()
	if err := l.checkCongestionControl(); err != nil {
		return err
	}
	l.prober.start(ctx)
	return l.endpoint.runListener(ctx, func(protocol, host string) *acceptor {
		return l.getAcceptor(ctx, protocol, host)
	})
}

// checkCongestionControl tries the configured algorithm on the listener.
func (l *Link) checkCongestionControl() error {
	name := l.endpoint.CongestionControl
	listener, isSystemSocket := l.endpoint.Listener.(syscall.Conn)
	if name == "" || !isSystemSocket {
		return nil
	}
	rawConn, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := rawConn.Control(func(descriptor uintptr) { err = setCongestionControl(descriptor, name) })
	if err != nil {
		return fmt.Errorf("link_congestion_control is %q, which the kernel does not allow: %w", name, err)
	}
	return controlErr
}

func (l *Link) getAcceptor(ctx context.Context, protocol, host string) *acceptor {
	if protocol == linkProtocol || protocol == linkStreamProtocol {
		l.wasDialed.Store(true)
	}
	peers := l.pool.Load()
	serveStream := func(c *connection) { l.endpoint.serveStream(ctx, c, maxLinkStreamCount) }
	switch {
	case protocol == participantProtocol:
		return l.participants.getAcceptor(ctx, host)
	case protocol == recoveryQueryProtocol:
		return l.recoveryQueries.getAcceptor(host)
	case len(*l.members.Load()) == 0: // No certificate can be verified yet.
	case protocol == linkStreamProtocol:
		return &acceptor{serve: serveStream}
	case protocol == linkProtocol && peers != nil:
		return newLinkAcceptor(peers, serveStream)
	}
	return nil
}

// newLinkAcceptor returns the acceptor of one connection, which starts a session or joins one. serveProbe, unless nil,
// takes a stream of probeService.
func newLinkAcceptor(peers *pool, serveProbe func(*connection)) *acceptor {
	accepting := &acceptor{hello: peers.hello, serve: peers.addConnection}
	accepting.admit = func(c *connection) error {
		if c.peerHello.service == "" {
			return peers.admitConnection(c)
		}
		if c.peerHello.service == probeService && serveProbe != nil {
			accepting.serve = serveProbe
			return nil
		}
		first := peers.getConnection(c.peer.Company)
		if first == nil || first.isDialer || first.peer != c.peer ||
			first.peerHello.session != c.peerHello.session || first.dialNumber != c.dialNumber {
			return errRedundant
		}
		for class := range link.Class(link.ClassCount) {
			if class.String() == c.peerHello.service {
				accepting.serve = func(c *connection) { first.session.acceptConnection(class, c) }
				return nil
			}
		}
		return fmt.Errorf("its connection has the unknown class %.40q", c.peerHello.service)
	}
	return accepting
}

// SetMembers replaces the companies to connect to, and closes connections that their CAs no longer cover. A member
// whose CAs do not parse is logged and left out, so that it cannot stop the others.
func (l *Link) SetMembers(members []consortium.Member) {
	l.endpoint.clearSupersededRefusals()
	trusted, addresses := map[string]linkMember{}, map[string][]string{}
	for _, member := range members {
		anchors, err := pki.ParseTrustAnchors([]byte(member.CACertificates))
		if err != nil {
			l.endpoint.Logger.Error("member has invalid ca_certificates", "company", member.Name, "error", err)
			continue
		}
		trusted[member.Name] = linkMember{anchors: anchors, signingKey: member.SigningKey}
		addresses[member.Name] = member.Addresses
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.members.Store(&trusted)
	l.addresses = addresses
	l.prober.followMembers()
	if peers := l.pool.Load(); peers != nil {
		peers.setAddresses(addresses)
		peers.closeUntrustedConnections()
	}
}

// SetFormerMembers replaces the removed companies whose leaders may connect, and closes connections that their CAs no
// longer cover. They are not dialed, and get no stream.
func (l *Link) SetFormerMembers(members []consortium.Member) {
	anchors := map[string]*pki.TrustAnchors{}
	for _, member := range members {
		if parsed, err := pki.ParseTrustAnchors([]byte(member.CACertificates)); err == nil {
			anchors[member.Name] = parsed
		}
	}
	l.formerAnchors.Store(&anchors)
	if peers := l.pool.Load(); peers != nil {
		peers.closeUntrustedConnections()
	}
}

// Activate makes this node speak for its company in the given leadership term. It ends any previous activation.
func (l *Link) Activate(term uint64, handler LinkHandler) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.deactivate()
	var ctx context.Context
	ctx, l.deactivate = context.WithCancel(context.Background())
	own := hello{term: term, session: rand.Uint64()}
	peers := &pool{
		ctx: ctx, endpoint: l.endpoint, hello: own, peers: map[string]*peer{}, admit: l.admitLeader,
		prepare: func(c *connection) func() {
			c.session = newLinkSession(c, own, handler)
			c.session.isPreconnected = len(*l.members.Load()) <= maxPreconnectedMemberCount
			return c.session.run
		},
		handleChange: func(company string, isConnected bool) {
			if isConnected {
				handler.HandleConnect(company)
			} else {
				handler.HandleDisconnect(company)
			}
		},
	}
	l.pool.Store(peers)
	peers.setAddresses(l.addresses)
	for company := range l.addresses {
		if standby := l.prober.swapStandby(company, nil); standby != nil {
			go l.prober.promoteStandby(company, standby, peers)
		}
	}
}

// admitLeader chooses between two nodes that both claim to lead a company. Within a restore the higher term wins.
// Another restore may be a test of a backup. Unless it has a lower generation, it wins only once it alone can sign with
// the approved key, which takes a governance change.
func (l *Link) admitLeader(current, candidate *connection) error {
	currentID, candidateID := current.peerHello.identity.RestoreID, candidate.peerHello.identity.RestoreID
	if candidateID.Matches(currentID) {
		if candidate.peerHello.term < current.peerHello.term {
			return errRedundant
		}
		return nil
	}
	isBetter := candidateID.GetGeneration() < currentID.GetGeneration()
	if l.canSign(candidate) != l.canSign(current) {
		isBetter = l.canSign(candidate)
	}
	if isBetter {
		return nil
	}
	err := fmt.Errorf("restore %s of %s is connected, and restore %s does not alone hold the approved signing key",
		currentID, current.peer.Company, candidateID)
	if l.canSign(current) && !l.canSign(candidate) {
		return supersededError{error: err}
	}
	return err
}

func (l *Link) canSign(c *connection) bool {
	approved := (*l.members.Load())[c.peer.Company].signingKey
	return slices.ContainsFunc(c.peerHello.signingKeys, func(key ed25519.PublicKey) bool { return key.Equal(approved) })
}

// Deactivate closes all connections. It does not wait for the handler, which may still get final calls.
func (l *Link) Deactivate() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pool.Store(nil)
	l.deactivate()
}

// Send sends message without blocking. The caller must not modify message afterwards, but may send it to several
// companies. Send returns false if company is not connected or its queue is full. A full queue closes the connection,
// so HandleConnect always follows a lost message.
func (l *Link) Send(company string, class link.Class, message []byte) bool {
	c := l.pool.Load().getConnection(company)
	return c != nil && c.session.send(class, message)
}

// GetStatus describes the link to company.
func (l *Link) GetStatus(company string) link.Status {
	if c := l.pool.Load().getConnection(company); c != nil {
		return c.session.getStatus()
	}
	return link.Status{}
}

// GetPeerVersions returns what the leader of company announced, or nil if it is not connected. The caller must not
// modify the result.
func (l *Link) GetPeerVersions(company string) identity.Versions {
	return l.pool.Load().getPeerVersions(company)
}

// GetRefusal returns why a recent handshake with a node of company was refused by either end, or nil.
func (l *Link) GetRefusal(company string) error { return l.endpoint.getRefusal(company) }

// HasStandby reports whether this node has a connection to the leader of company that Activate would use.
func (l *Link) HasStandby(company string) bool { return l.prober.hasStandby(company) }

// WasDialed reports whether any peer has tried to connect to this node, which shows that its address is published.
func (l *Link) WasDialed() bool { return l.wasDialed.Load() }

// GetSentBytes returns the TCP payload of all connections and streams to other companies so far.
func (l *Link) GetSentBytes() uint64 { return l.endpoint.sentBytes.Load() }
