package transport

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"time"
)

const memoryPacketBytes = 1500

// memoryNetwork replaces TCP inside a synctest bubble. All connections from one host share a first-in, first-out
// bottleneck with an unlimited buffer, which is the worst case for control messages.
type memoryNetwork struct {
	mutex     sync.Mutex
	random    *rand.Rand
	listeners map[string]*memoryListener
	path      memoryPath
}

type memoryPath struct {
	// Each write takes delay, and up to jitter more.
	delay, jitter  time.Duration
	bytesPerSecond float64
	// lossRate is the share of writes that take a round trip longer, and hold up the later ones of their connection.
	lossRate float64
	// maxWriteBytes, unless 0, is the limit above which a write and all later ones of its connection take an hour.
	maxWriteBytes int
}

func newMemoryNetwork(seed uint64, path memoryPath) *memoryNetwork {
	return &memoryNetwork{random: rand.New(rand.NewPCG(seed, 0)), listeners: map[string]*memoryListener{}, path: path}
}

func (n *memoryNetwork) setPath(path memoryPath) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.path = path
}

type memoryAddress string

func (a memoryAddress) Network() string { return "memory" }
func (a memoryAddress) String() string  { return string(a) }

// memoryListener is also the host that dials.
type memoryListener struct {
	network  *memoryNetwork
	address  memoryAddress
	incoming chan net.Conn
	ctx      context.Context
	cancel   context.CancelFunc
	// These are guarded by network.mutex.
	idleTime   time.Time
	dialCount  int
	writeCount int
	// path, unless nil, replaces the network's for what this host sends.
	path *memoryPath
}

func (n *memoryNetwork) listen() *memoryListener {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	address := fmt.Sprintf("host%d:1", len(n.listeners)+1)
	listener := &memoryListener{network: n, address: memoryAddress(address), incoming: make(chan net.Conn)}
	listener.ctx, listener.cancel = context.WithCancel(context.Background())
	n.listeners[address] = listener
	return listener
}

func (l *memoryListener) Addr() net.Addr { return l.address }

func (l *memoryListener) Close() error {
	l.cancel()
	return nil
}

func (l *memoryListener) Accept() (net.Conn, error) {
	select {
	case accepted := <-l.incoming:
		return accepted, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *memoryListener) getCounts() (dialCount, writeCount int) {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	return l.dialCount, l.writeCount
}

func (l *memoryListener) dial(ctx context.Context, _, address string) (net.Conn, error) {
	l.network.mutex.Lock()
	l.dialCount++
	target := l.network.listeners[address]
	l.network.mutex.Unlock()
	if target == nil { // like a host that drops packets
		<-ctx.Done()
		return nil, ctx.Err()
	}
	local := &memoryConnection{host: l, changed: make(chan struct{}, 1)}
	local.peer = &memoryConnection{host: target, changed: make(chan struct{}, 1), peer: local}
	select {
	case target.incoming <- local.peer:
		return local, nil
	case <-target.ctx.Done():
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type memoryConnection struct {
	host    *memoryListener
	peer    *memoryConnection
	changed chan struct{}
	// These are guarded by the network's mutex.
	segments               []memorySegment
	deadline               time.Time
	isClosed, isReadClosed bool
}

// memorySegment with nil data is the end of the stream.
type memorySegment struct {
	data        []byte
	arrivalTime time.Time
}

func (c *memoryConnection) LocalAddr() net.Addr                  { return c.host.address }
func (c *memoryConnection) RemoteAddr() net.Addr                 { return c.peer.host.address }
func (c *memoryConnection) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (c *memoryConnection) SetWriteDeadline(time.Time) error     { return nil }

func (c *memoryConnection) SetReadDeadline(deadline time.Time) error {
	c.updateState(func() { c.deadline = deadline })
	return nil
}

func (c *memoryConnection) CloseRead() error {
	c.updateState(func() { c.isReadClosed = true })
	return nil
}

func (c *memoryConnection) Close() error {
	_, _ = c.Write(nil)
	c.updateState(func() { c.isClosed = true })
	return nil
}

func (c *memoryConnection) updateState(update func()) {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	update()
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

func (c *memoryConnection) Write(data []byte) (count int, err error) {
	c.peer.updateState(func() {
		if c.isClosed {
			err = net.ErrClosed
			return
		}
		host, network := c.host, c.host.network
		host.writeCount++
		host.idleTime = time.Now().Add(max(time.Until(host.idleTime), 0))
		path := cmp.Or(host.path, &network.path)
		delay := path.delay + time.Duration(network.random.Int64N(int64(path.jitter)+1))
		if network.random.Float64() < path.lossRate {
			delay += 2 * path.delay
		}
		if limit := path.maxWriteBytes; limit > 0 && len(data) > limit {
			delay = time.Hour
		}
		for rest := append([]byte(nil), data...); ; {
			length := len(rest)
			if path.bytesPerSecond > 0 {
				length = min(length, memoryPacketBytes)
				host.idleTime = host.idleTime.Add(time.Duration(float64(length) / path.bytesPerSecond * 1e9))
			}
			c.peer.segments = append(c.peer.segments, memorySegment{rest[:length], host.idleTime.Add(delay)})
			rest = rest[length:]
			if len(rest) == 0 {
				return
			}
		}
	})
	return len(data), err
}

func (c *memoryConnection) Read(buffer []byte) (int, error) {
	for {
		count, delay, err := c.tryRead(buffer)
		if count > 0 || err != nil {
			return count, err
		}
		select {
		case <-c.changed:
		case <-time.After(delay):
		}
	}
}

func (c *memoryConnection) tryRead(buffer []byte) (count int, delay time.Duration, err error) {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	delay = time.Hour
	if !c.deadline.IsZero() {
		delay = time.Until(c.deadline)
	}
	switch {
	case c.isClosed || c.isReadClosed:
		return 0, 0, net.ErrClosed
	case delay <= 0:
		return 0, 0, os.ErrDeadlineExceeded
	case len(c.segments) == 0:
		return 0, delay, nil
	case time.Until(c.segments[0].arrivalTime) > 0:
		return 0, min(delay, time.Until(c.segments[0].arrivalTime)), nil
	case c.segments[0].data == nil:
		return 0, 0, io.EOF
	}
	count = copy(buffer, c.segments[0].data)
	c.segments[0].data = c.segments[0].data[count:]
	if len(c.segments[0].data) == 0 {
		c.segments = c.segments[1:]
	}
	return count, 0, nil
}
