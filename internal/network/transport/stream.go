package transport

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// These limit the incoming streams of one service and one company.
const (
	maxMeshStreamCount = 128
	// maxLinkStreamCount allows each node of a company a stream, and one that has not timed out yet.
	maxLinkStreamCount = 2 * consortium.MaxAddressCount
)

// HandleStream registers the handler of a service before Run. It gets the name of the calling node. The stream is
// closed when the handler returns or Run ends.
func (m *Mesh) HandleStream(service string, handler func(from string, stream net.Conn)) {
	m.endpoint.streamHandlers[service] = handler
}

// HandleStream is Mesh.HandleStream for the other companies. An inactive link serves streams too.
func (l *Link) HandleStream(service string, handler func(company string, stream net.Conn)) {
	l.endpoint.streamHandlers[service] = handler
}

// DialStream opens a separate connection to a service of node, for bulk transfers. ctx covers the handshake only.
// It does not need Run.
func (m *Mesh) DialStream(ctx context.Context, node, service string) (net.Conn, error) {
	m.mutex.Lock()
	addresses := m.listAddressesLocked()[node]
	m.mutex.Unlock()
	return m.endpoint.dialStream(ctx, addresses, meshProtocol, hello{target: node, service: service})
}

// DialStream is Mesh.DialStream for the node of company at address, or for any of its nodes if address is empty.
func (l *Link) DialStream(ctx context.Context, company, address, service string) (net.Conn, error) {
	addresses := []string{address}
	if address == "" {
		addresses = l.listShuffledAddresses(company)
	}
	return l.endpoint.dialStream(ctx, addresses, linkStreamProtocol, hello{target: company, service: service})
}

func (l *Link) listShuffledAddresses(company string) []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return shuffleAddresses(l.addresses[company])
}

func (e *endpoint) dialStream(ctx context.Context, addresses []string, protocol string, own hello) (net.Conn, error) {
	c, err := e.dialAny(ctx, addresses, protocol, own)
	if err != nil {
		return nil, fmt.Errorf("dial service %q of %q: %w", own.service, own.target, err)
	}
	return newStream(context.Background(), c), nil
}

// streamKey identifies the streams that share a limit.
type streamKey struct{ company, service string }

func (e *endpoint) serveStream(ctx context.Context, c *connection, maxCount int) {
	served := newStream(ctx, c)
	defer served.Close()
	handler := e.streamHandlers[c.peerHello.service]
	if handler == nil || e.checkMembership(c) != nil {
		return
	}
	key := streamKey{c.peer.Company, c.peerHello.service}
	count := e.addStreamCount(key, 1)
	defer e.addStreamCount(key, -1)
	if count > maxCount {
		return
	}
	disconnect := func(error) { served.cancel() }
	go e.watchTrust(served.ctx, c, disconnect)
	go e.watchExpiry(served.ctx, c, disconnect)
	go served.sendKeepalives(served.ctx, func() bool { return !served.isDetached.Load() && !c.getCondition().DropsSend })
	handler(e.getPeerName(c.peer), served)
}

func (e *endpoint) checkMembership(c *connection) error {
	if e.isFormerMember != nil && e.isFormerMember(c.peer.Company) {
		return fmt.Errorf("%s is no longer a member", c.peer.Company)
	}
	return nil
}

func (e *endpoint) addStreamCount(key streamKey, change int) int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.streamCounts[key] += change
	return e.streamCounts[key]
}

// watchTrust repeats the checks of the handshake until ctx ends, and calls disconnect if one fails. A CA can be
// retired, a node removed and the generation learned while a connection is open.
func (e *endpoint) watchTrust(ctx context.Context, c *connection, disconnect func(error)) {
	var checkedAnchors *pki.TrustAnchors
	for timing.WaitForTick(ctx, configfile.ReloadInterval) {
		err := cmp.Or(e.checkPeer(c), e.checkMembership(c))
		anchors := e.getTrustAnchors(c.peer.Company)
		if err == nil && (anchors == nil || checkedAnchors == nil || !anchors.IsEqual(checkedAnchors)) {
			_, err = e.verifyCertificate(c.certificate)
		}
		if err != nil {
			disconnect(e.recordRefusal(c, err))
			return
		}
		checkedAnchors = anchors
	}
}

// watchExpiry calls disconnect once the peer's certificate has expired, unless ctx ends first.
func (e *endpoint) watchExpiry(ctx context.Context, c *connection, disconnect func(error)) {
	for timing.Sleep(ctx, max(time.Until(c.certificate.NotAfter), configfile.ReloadInterval)) {
		if _, err := e.verifyCertificate(c.certificate); err != nil {
			disconnect(e.recordRefusal(c, err))
			return
		}
	}
}

// stream fails while an injected fault blocks its direction, and obeys an injected bandwidth limit.
type stream struct {
	*framedConn
	connection *connection
	// The socket is closed when ctx ends.
	ctx    context.Context
	cancel context.CancelFunc
	// isDetached is set once the connection has another owner, so that the stream must not close it.
	isDetached atomic.Bool
}

func newStream(ctx context.Context, c *connection) *stream {
	ctx, cancel := context.WithCancel(ctx)
	s := &stream{framedConn: newFramedConn(c.tls, c.isDialer), connection: c, ctx: ctx, cancel: cancel}
	context.AfterFunc(ctx, func() {
		if !s.isDetached.Load() {
			_ = c.socket.Close()
		}
	})
	return s
}

func (s *stream) Close() error {
	defer s.cancel()
	if s.isDetached.Load() {
		return nil
	}
	return s.framedConn.Close()
}

func (s *stream) Read(buffer []byte) (int, error) {
	if s.connection.getCondition().DropsReceive {
		return 0, errPartitioned
	}
	return s.framedConn.Read(buffer)
}

func (s *stream) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		if s.connection.getCondition().DropsSend {
			return writtenCount, errPartitioned
		}
		var count int
		count, err = s.connection.waitForBandwidth(s.ctx, len(data)-writtenCount)
		if err == nil {
			count, err = s.framedConn.Write(data[writtenCount : writtenCount+count])
			writtenCount += count
		}
	}
	return writtenCount, err
}
