package transport

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/network/pki/pkitest"
	"github.com/nerova-freight/ledger/ledger"
)

const testTimeout = 20 * time.Second

var testSecret = ledger.NewSecret([32]byte{1})

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}

func receiveValue[T any](t testing.TB, channel <-chan T) T {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		require.FailNow(t, "timed out waiting for a value")
		panic("unreachable")
	}
}

// testNode records the events of a Mesh or a Link.
type testNode struct {
	options Options
	address string
	ctx     context.Context
	stop    context.CancelFunc
	// runResult is closed after the result of Run.
	runResult       chan error
	condition       atomic.Pointer[Condition]
	messages        chan []byte
	connectCount    atomic.Int64
	disconnectCount atomic.Int64
	connections     sync.Map // peer name to bool
	mesh            *Mesh
	link            *Link
	// handleMessage, if it is set before Activate, replaces messages.
	handleMessage func(class link.Class, message []byte)
}

// useNetwork puts a node on network instead of the loopback interface.
func useNetwork(network *memoryNetwork) func(*Options) {
	return func(options *Options) {
		listener := network.listen()
		options.Listener, options.Dial = listener, listener.dial
	}
}

func useRestoreID(id consortium.RestoreID) func(*Options) {
	return func(options *Options) { options.GetRestoreID = func() consortium.RestoreID { return id } }
}

func newTestNode(t testing.TB, authority *pkitest.Authority, name string, changes ...func(*Options)) *testNode {
	node := &testNode{messages: make(chan []byte, 4), runResult: make(chan error, 1)}
	node.ctx, node.stop = context.WithCancel(t.Context())
	node.condition.Store(&Condition{})
	node.options = Options{Credentials: authority.NewCredentials(t, name), Secret: testSecret, Faults: node}
	for _, change := range changes {
		change(&node.options)
	}
	if node.options.Listener == nil {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		node.options.Listener = listener
	}
	node.address = node.options.Listener.Addr().String()
	return node
}

func (n *testNode) GetCondition(pki.Identity) Condition { return *n.condition.Load() }

func (n *testNode) HandleMessage(_ string, class link.Class, message []byte) {
	if n.handleMessage != nil {
		n.handleMessage(class, message)
		return
	}
	select {
	case n.messages <- message:
	case <-n.ctx.Done():
	}
}

func (n *testNode) HandleDisconnect(peer string) {
	n.disconnectCount.Add(1)
	n.connections.Store(peer, false)
}

func (n *testNode) HandleConnect(peer string) {
	n.connectCount.Add(1)
	n.connections.Store(peer, true)
}

func (n *testNode) getCounts() (dialCount, writeCount int) {
	return n.options.Listener.(*memoryListener).getCounts()
}

func (n *testNode) waitForConnection(t testing.TB, peer string, expected bool) {
	t.Helper()
	waitUntil(t, func() bool { actual, _ := n.connections.Load(peer); return actual == expected })
}

func (n *testNode) startRunner(t testing.TB, run func(context.Context) error) {
	go func() {
		defer close(n.runResult)
		n.runResult <- run(n.ctx)
	}()
	t.Cleanup(func() { require.NoError(t, <-n.runResult) })
}

func startMeshNode(t testing.TB, authority *pkitest.Authority, name string, changes ...func(*Options)) *testNode {
	node := newTestNode(t, authority, name, changes...)
	node.mesh = NewMesh(node.options)
	node.mesh.Handle(1, func(from string, message []byte) { node.HandleMessage(from, 0, message) })
	node.mesh.Handle(2, func(from string, message []byte) { node.mesh.Send(from, 1, message) })
	node.mesh.HandleStream("echo", func(_ string, stream net.Conn) { _, _ = io.Copy(stream, stream) })
	node.mesh.HandleConnectionChange(func(peer string, isConnected bool) {
		if isConnected {
			node.HandleConnect(peer)
		} else {
			node.HandleDisconnect(peer)
		}
	})
	node.startRunner(t, node.mesh.Run)
	return node
}

// startMeshPair returns two connected nodes, of which only the first dials.
func startMeshPair(t testing.TB, changes ...func(*Options)) (first, second *testNode) {
	authority := pkitest.NewAuthority(t, "carrier1")
	first = startMeshNode(t, authority, "node1", changes...)
	second = startMeshNode(t, authority, "node2", changes...)
	first.mesh.SetPeers(map[string]string{"node2": second.address})
	first.waitForConnection(t, "node2", true)
	second.waitForConnection(t, "node1", true)
	return first, second
}

// testConsortium holds the inactive links of carrier1 and port1.
type testConsortium struct {
	t           testing.TB
	changes     []func(*Options)
	authorities []*pkitest.Authority
	members     []consortium.Member
	nodes       []*testNode
}

const (
	carrierIndex = iota
	portIndex
)

func newTestConsortium(t testing.TB, changes ...func(*Options)) *testConsortium {
	c := &testConsortium{t: t, changes: changes}
	for _, company := range []string{"carrier1", "port1"} {
		authority := pkitest.NewAuthority(t, company)
		c.authorities = append(c.authorities, authority)
		bundle := string(pki.EncodeCertificate(authority.Certificate))
		c.members = append(c.members, consortium.Member{Name: company, CACertificates: bundle})
	}
	return c
}

func (c *testConsortium) startNode(memberIndex int, name string, changes ...func(*Options)) *testNode {
	node := newTestNode(c.t, c.authorities[memberIndex], name, append(changes, c.changes...)...)
	node.link = NewLink(node.options)
	node.startRunner(c.t, node.link.Run)
	c.members[memberIndex].Addresses = append(c.members[memberIndex].Addresses, node.address)
	c.nodes = append(c.nodes, node)
	for _, started := range c.nodes {
		started.link.SetMembers(c.members)
	}
	return node
}

// startLinkPair returns the connected leaders of carrier1 and port1, of which only the first dials.
// handle takes the messages that port1 receives.
func startLinkPair(t testing.TB, handle func(link.Class, []byte), changes ...func(*Options)) (carrier, port *testNode) {
	companies := newTestConsortium(t, changes...)
	carrier, port = companies.startNode(carrierIndex, "node1"), companies.startNode(portIndex, "node1")
	port.handleMessage = handle
	companies.members[carrierIndex].Addresses = nil
	port.link.SetMembers(companies.members)
	port.link.Activate(1, port)
	carrier.link.Activate(1, carrier)
	waitUntil(t, func() bool { return carrier.link.GetStatus("port1").ConnectionCount >= link.ClassCount })
	return carrier, port
}
