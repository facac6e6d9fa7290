package server

import (
	"container/list"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/platform/tuning"
)

// slotPollInterval separates the searches for a free or idle connection slot.
const slotPollInterval = 100 * time.Millisecond

// minIdleDuration without a call lets a connection be closed for a new one. It covers a handshake.
const minIdleDuration = time.Second

// getConnectionLimit leaves about half of the process's file descriptors to the storage and the other nodes. The
// reserves are in addition to the limit of ordinary calls.
func getConnectionLimit() int {
	limit := admission.Connections.Max
	var descriptors syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) == nil {
		limit = int(min(descriptors.Cur/2, uint64(limit)))
	}
	return limit + limit/(admission.ReservedConnectionDivisor-1)
}

// connectionTable bounds the clients' connections. At its limit, a new connection replaces the one
// that has been idle longest, or waits.
type connectionTable struct {
	slots    chan struct{}
	received *receiveBudget

	mutex sync.Mutex
	// idle holds each *connection without a call, longest idle first.
	idle list.List
}

func newConnectionTable(limit int, received *receiveBudget) *connectionTable {
	return &connectionTable{slots: make(chan struct{}, limit), received: received}
}

// admit returns nil if stopped is closed before there is room for socket.
func (t *connectionTable) admit(socket net.Conn, stopped <-chan struct{}) *connection {
	for {
		if len(t.slots) == cap(t.slots) {
			t.closeLongestIdle()
		}
		select {
		case t.slots <- struct{}{}:
			admitted := &connection{Conn: socket, table: t}
			t.mutex.Lock()
			defer t.mutex.Unlock()
			admitted.markIdleLocked()
			return admitted
		case <-time.After(slotPollInterval):
		case <-stopped:
			return nil
		}
	}
}

func (t *connectionTable) closeLongestIdle() {
	var oldest *connection
	t.mutex.Lock()
	if front := t.idle.Front(); front != nil && time.Since(front.Value.(*connection).idleTime) >= minIdleDuration {
		oldest = front.Value.(*connection)
	}
	t.mutex.Unlock()
	if oldest != nil {
		_ = oldest.Close() // Its reader reports the end.
	}
}

// limitedListener returns each accepted socket as a *connection.
type limitedListener struct {
	net.Listener
	table   *connectionTable
	stopped <-chan struct{}
	// userTimeout, unless 0, is the TCP_USER_TIMEOUT of each socket. gRPC sets that option only on a *net.TCPConn.
	userTimeout time.Duration
}

func (l limitedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	_ = tuning.SetUserTimeout(socket, l.userTimeout) // It fails only on a closed socket.
	if admitted := l.table.admit(socket, l.stopped); admitted != nil {
		return admitted, nil
	}
	return nil, errors.Join(net.ErrClosed, socket.Close())
}

// connection is a client's TCP connection.
type connection struct {
	net.Conn
	table *connectionTable
	// streams is used only by gRPC.
	streams streamMeter
	// certificateCheck is the latest verification of the client certificate.
	certificateCheck atomic.Pointer[certificateCheck]

	// anonymousCount is the number of open HTTP requests that are not calls.
	anonymousCount atomic.Int32
	// importCount counts the running handlers of Import.
	importCount atomic.Int32

	isClosed atomic.Bool
	// These fields change under the table's mutex.
	callCount   atomic.Int32
	idleTime    time.Time
	idleElement *list.Element

	unsentMutex sync.Mutex
	unsent      map[*admission.Reservation]struct{}
}

// connectionAddress lets a gRPC call find its connection through peer.FromContext.
type connectionAddress struct {
	net.Addr
	connection *connection
}

func (c *connection) RemoteAddr() net.Addr { return connectionAddress{c.Conn.RemoteAddr(), c} }

// Close also releases the unsent responses, because gRPC drops their buffers without freeing them.
func (c *connection) Close() error {
	if c.isClosed.Swap(true) {
		return net.ErrClosed
	}
	err := c.Conn.Close()
	<-c.table.slots
	c.table.mutex.Lock()
	c.table.idle.Remove(c.idleElement)
	c.table.mutex.Unlock()
	c.addStreamBytes(0, 0, false) // It ends the charge of the streams that those responses refer to.

	c.unsentMutex.Lock()
	unsent := c.unsent
	c.unsent = nil
	c.unsentMutex.Unlock()
	for reserved := range unsent {
		reserved.Release()
	}
	return err
}

func (c *connection) markIdleLocked() {
	c.idleTime = time.Now()
	c.idleElement = c.table.idle.PushBack(c)
}

// addCalls changes the number of authenticated calls by delta, and returns it.
func (c *connection) addCalls(delta int32) int32 {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	c.table.idle.Remove(c.idleElement)
	callCount := c.callCount.Add(delta)
	if callCount == 0 && !c.isClosed.Load() {
		c.markIdleLocked()
	}
	return callCount
}

// checkBusyCount fails unless one slot in divisor is free, or has a connection without a call.
func (t *connectionTable) checkBusyCount(divisor int) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	limit := admission.Connections
	limit.Max = cap(t.slots) - cap(t.slots)/divisor
	return limit.CheckUsage(len(t.slots) - t.idle.Len())
}

// AddUnsent returns false if the connection is closed.
func (c *connection) AddUnsent(reserved *admission.Reservation) bool {
	c.unsentMutex.Lock()
	defer c.unsentMutex.Unlock()
	if c.unsent == nil {
		c.unsent = map[*admission.Reservation]struct{}{}
	}
	c.unsent[reserved] = struct{}{}
	return !c.isClosed.Load()
}

func (c *connection) RemoveUnsent(reserved *admission.Reservation) {
	c.unsentMutex.Lock()
	defer c.unsentMutex.Unlock()
	delete(c.unsent, reserved)
}
