package transport

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/internal/network/pki"
)

// LinkHandler receives the events of one Link activation. Calls for different companies are concurrent.
type LinkHandler interface {
	// HandleConnect reports a new connection, also when it replaces one. Earlier messages may have been lost, so the
	// handler resends what is unsettled.
	HandleConnect(company string)
	// HandleDisconnect reports that company has no connection.
	HandleDisconnect(company string)
	// HandleMessage may keep message. The CA of company has authenticated the sender. Blocking applies back-pressure
	// to that company only; a handler that blocks must return when its activation ends.
	HandleMessage(company string, class link.Class, message []byte)
}

// Link connects a company's leader to the leaders of the other companies. Every node listens, but only an active one
// accepts or dials. A new leader dials all nodes of all companies at once, so discovery takes one handshake. A
// connection from a lower term never displaces one from a higher term.
//
// Within one connection, messages arrive in order and with no gaps. All methods are safe for concurrent use.
type Link struct {
	endpoint *endpoint
	pool     atomic.Pointer[pool] // nil while inactive
	anchors  atomic.Pointer[map[string]*pki.TrustAnchors]

	mutex      sync.Mutex
	addresses  map[string][]string
	deactivate context.CancelFunc
}

// NewLink returns an inactive link with no members.
func NewLink(options Options) *Link {
	link := &Link{deactivate: func() {}}
	link.anchors.Store(&map[string]*pki.TrustAnchors{})
	link.endpoint = newEndpoint(options, "nerova-consortium", func(company string) *pki.TrustAnchors {
		return (*link.anchors.Load())[company]
	})
	return link
}

// Run accepts connections until ctx ends, and then deactivates the link.
func (l *Link) Run(ctx context.Context) error {
	defer l.Deactivate()
	return l.endpoint.runListener(ctx, l.getAcceptingPool, (*pool).addConnection)
}

// getAcceptingPool returns nil while the link is inactive, or has no members and so can verify no certificate.
func (l *Link) getAcceptingPool() *pool {
	if len(*l.anchors.Load()) == 0 {
		return nil
	}
	return l.pool.Load()
}

// SetMembers replaces the companies to connect to, and closes connections that their CAs no longer cover. A member
// whose CAs do not parse is logged and left out, so that it cannot stop the others.
func (l *Link) SetMembers(members []consortium.Member) {
	anchors, addresses := map[string]*pki.TrustAnchors{}, map[string][]string{}
	for _, member := range members {
		memberAnchors, err := pki.ParseTrustAnchors([]byte(member.CACertificates))
		if err != nil {
			l.endpoint.Logger.Error("member has invalid ca_certificates", "company", member.Name, "error", err)
			continue
		}
		anchors[member.Name], addresses[member.Name] = memberAnchors, member.Addresses
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.anchors.Store(&anchors)
	l.addresses = addresses
	if peers := l.pool.Load(); peers != nil {
		peers.setAddresses(addresses)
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
	peers := &pool{
		ctx:         ctx,
		endpoint:    l.endpoint,
		hello:       hello{term: term, session: rand.Uint64()},
		peers:       map[string]*peer{},
		getPeerName: func(identity pki.Identity) string { return identity.Company },
		handleMessage: func(company string, class Channel, message []byte) {
			handler.HandleMessage(company, link.Class(class%link.ClassCount), message)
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
	if c == nil {
		return false
	}
	if !c.send(Channel(class), message) {
		c.close(errQueueFull)
		return false
	}
	return true
}

// GetStatus describes the link to company.
func (l *Link) GetStatus(company string) (status link.Status) {
	if c := l.pool.Load().getConnection(company); c != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		status.ConnectionCount = 1
		status.Classes[link.Payload].QueuedBytes = c.queueBytes
	}
	return status
}
