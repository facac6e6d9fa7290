package transport

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/internal/network/pki"
)

const (
	maxRelayFrameBytes = 4 << 20
	// maxDialerQueuedBytes has room for two copies of the largest batch, which a demoted voter may have to send.
	maxDialerQueuedBytes = 16 << 20
	// maxRelayRedialDelay is long because a thousand participants dial each voter that is down.
	maxRelayRedialDelay = 4 * time.Second
	// relayConnectTimeout is how long a dialed voter may lack a connection before it counts as unreachable.
	relayConnectTimeout = 2 * time.Second
)

// RelayDialer connects a participant's node to the ParticipantListener of any one node of each selected voter. All
// methods are safe for concurrent use.
type RelayDialer struct {
	ctx      context.Context
	endpoint *endpoint

	// mutex orders the calls of HandleConnect and HandleDisconnect, which must not block.
	mutex  sync.Mutex
	voters map[string]*dialedVoter
	// selected is nil while all voters are dialed.
	selected []string
	handler  LinkHandler
}

type dialedVoter struct {
	consortium.Member
	anchors *pki.TrustAnchors
	// stopDialing is nil unless the voter is selected. It has lacked a connection since disconnectTime, if it has none.
	stopDialing    context.CancelFunc
	disconnectTime time.Time
	// current is nil while there is no connection.
	current atomic.Pointer[connection]
}

// NewRelayDialer returns a dialer without voters. It keeps its connections until ctx ends, and dials streams even
// after.
func NewRelayDialer(ctx context.Context, options Options) *RelayDialer {
	d := &RelayDialer{ctx: ctx}
	d.endpoint = newParticipantEndpoint(options, endpointRole{
		getTrustAnchors: func(company string) *pki.TrustAnchors { return d.getVoter(company).anchors },
	})
	return d
}

// unknownVoter has no CA, address or connection.
var unknownVoter dialedVoter

func (d *RelayDialer) getVoter(company string) *dialedVoter {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if voter := d.voters[company]; voter != nil {
		return voter
	}
	return &unknownVoter
}

// SetVoters replaces the companies that can be dialed. It keeps the connection of each whose CAs and addresses are
// unchanged.
func (d *RelayDialer) SetVoters(members []consortium.Member) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	previous := d.voters
	d.voters = map[string]*dialedVoter{}
	for _, member := range members {
		if known := previous[member.Name]; known != nil && known.CACertificates == member.CACertificates &&
			slices.Equal(known.Addresses, member.Addresses) {
			d.voters[member.Name] = known
			delete(previous, member.Name)
		} else if anchors, err := pki.ParseTrustAnchors([]byte(member.CACertificates)); err == nil {
			d.voters[member.Name] = &dialedVoter{Member: member, anchors: anchors}
		}
	}
	for _, outdated := range previous {
		d.setDialingLocked(outdated, false)
	}
	d.applySelectionLocked()
}

// SelectVoters closes the connections to all voters but those in names, and dials these. nil selects all, as at first.
// Streams go to any voter.
func (d *RelayDialer) SelectVoters(names []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.selected = names
	d.applySelectionLocked()
}

func (d *RelayDialer) applySelectionLocked() {
	for name, voter := range d.voters {
		d.setDialingLocked(voter, d.selected == nil || slices.Contains(d.selected, name))
	}
}

func (d *RelayDialer) setDialingLocked(voter *dialedVoter, isDialing bool) {
	if isDialing && voter.stopDialing == nil {
		ctx, stop := context.WithCancel(d.ctx)
		voter.stopDialing, voter.disconnectTime = stop, time.Now()
		go d.runDialer(ctx, voter)
	} else if !isDialing && voter.stopDialing != nil {
		voter.stopDialing()
		voter.stopDialing = nil
		d.setConnectionLocked(voter, nil)
	}
}

// shuffleAddresses returns a copy in random order.
func shuffleAddresses(addresses []string) []string {
	addresses = slices.Clone(addresses)
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	return addresses
}

func (d *RelayDialer) runDialer(ctx context.Context, voter *dialedVoter) {
	for delay := time.Duration(0); waitToRedial(ctx, delay); {
		delay = min(max(2*delay, minRedialDelay), maxRelayRedialDelay)
		c, err := d.endpoint.dialAny(ctx, shuffleAddresses(voter.Addresses), participantProtocol, hello{target: voter.Name})
		if err != nil {
			d.endpoint.Logger.Debug("dial failed", "peer", voter.Name, "error", err)
			continue
		}
		startTime := time.Now()
		if d.serveConnection(ctx, voter, c); time.Since(startTime) > maxRelayRedialDelay {
			delay = 0
		}
	}
}

func (d *RelayDialer) serveConnection(ctx context.Context, voter *dialedVoter, c *connection) {
	c.start(ctx, new(atomic.Uint64))
	setConnection := func(current *connection) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if ctx.Err() == nil {
			voter.disconnectTime = time.Now()
			d.setConnectionLocked(voter, current)
		}
	}
	setConnection(c)
	defer setConnection(nil)
	go d.endpoint.watchExpiry(c.ctx, c, c.close)
	go c.runWriter()
	c.runReader(maxRelayFrameBytes, nil, func(_ Channel, frame []byte) {
		d.mutex.Lock()
		handler := d.handler
		d.mutex.Unlock()
		if handler != nil {
			handler.HandleMessage(voter.Name, link.Control, frame)
		}
	})
}

func (d *RelayDialer) setConnectionLocked(voter *dialedVoter, current *connection) {
	switch previous := voter.current.Swap(current); {
	case d.handler == nil:
	case current != nil:
		d.handler.HandleConnect(voter.Name)
	case previous != nil:
		d.handler.HandleDisconnect(voter.Name)
	}
}

// SetHandler reports the existing connections to handler, and then all events. It is nil unless the node leads.
func (d *RelayDialer) SetHandler(handler LinkHandler) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.handler = handler
	for _, voter := range d.voters {
		d.setConnectionLocked(voter, voter.current.Load())
	}
}

// Send sends frame without blocking, and reports whether company is connected. A full queue closes the connection.
func (d *RelayDialer) Send(company string, frame []byte) (isConnected bool) {
	c := d.getVoter(company).current.Load()
	if c != nil {
		c.sendOrClose(frame, maxDialerQueuedBytes)
	}
	return c != nil
}

// DialStream is Link.DialStream for a service of the ParticipantListener of any node of company.
func (d *RelayDialer) DialStream(ctx context.Context, company, service string) (net.Conn, error) {
	return d.endpoint.dialStream(ctx, shuffleAddresses(d.getVoter(company).Addresses), participantProtocol,
		hello{target: company, service: service})
}

// ListVoters returns the companies to which this node has a connection, and those that it has dialed in vain for
// relayConnectTimeout.
func (d *RelayDialer) ListVoters() (connected, unreachable []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for name, voter := range d.voters {
		if voter.current.Load() != nil {
			connected = append(connected, name)
		} else if voter.stopDialing != nil && time.Since(voter.disconnectTime) >= relayConnectTimeout {
			unreachable = append(unreachable, name)
		}
	}
	return connected, unreachable
}

// GetRefusal is Link.GetRefusal.
func (d *RelayDialer) GetRefusal(company string) error { return d.endpoint.getRefusal(company) }

// GetSentBytes returns the TCP payload of all connections and streams so far.
func (d *RelayDialer) GetSentBytes() uint64 { return d.endpoint.sentBytes.Load() }
