package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/network/pki/pkitest"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
)

const testTimeout = 20 * time.Second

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
	options         Options
	address         string
	stop            context.CancelFunc
	condition       atomic.Pointer[Condition]
	messages        chan []byte
	connectCount    atomic.Int64
	disconnectCount atomic.Int64
	connections     sync.Map // peer name to bool
	mesh            *Mesh
	link            *Link
}

func newTestNode(t testing.TB, authority *pkitest.Authority, name string) *testNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	node := &testNode{address: listener.Addr().String(), messages: make(chan []byte, 4)}
	node.condition.Store(&Condition{})
	node.options = Options{Listener: listener, Credentials: authority.NewCredentials(t, name), Faults: node}
	return node
}

func (n *testNode) GetCondition(pki.Identity) Condition                  { return *n.condition.Load() }
func (n *testNode) HandleMessage(_ string, _ link.Class, message []byte) { n.messages <- message }
func (n *testNode) HandleDisconnect(peer string) {
	n.disconnectCount.Add(1)
	n.connections.Store(peer, false)
}

func (n *testNode) HandleConnect(peer string) {
	n.connectCount.Add(1)
	n.connections.Store(peer, true)
}

func (n *testNode) waitForConnection(t testing.TB, peer string, expected bool) {
	t.Helper()
	waitUntil(t, func() bool { actual, _ := n.connections.Load(peer); return actual == expected })
}

func (n *testNode) startRunner(t testing.TB, run func(context.Context) error) {
	var ctx context.Context
	ctx, n.stop = context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- run(ctx) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
}

func startMeshNode(t testing.TB, authority *pkitest.Authority, name string) *testNode {
	node := newTestNode(t, authority, name)
	node.mesh = NewMesh(node.options)
	node.mesh.Handle(1, func(_ string, message []byte) { node.messages <- message })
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
func startMeshPair(t testing.TB) (first, second *testNode) {
	authority := pkitest.NewAuthority(t, "carrier1")
	first, second = startMeshNode(t, authority, "node1"), startMeshNode(t, authority, "node2")
	first.mesh.SetPeers(map[string]string{"node2": second.address})
	first.waitForConnection(t, "node2", true)
	second.waitForConnection(t, "node1", true)
	return first, second
}

func TestMeshDeliversInOrderAcrossInlineAndQueuedWrites(t *testing.T) {
	first, second := startMeshPair(t)
	data := make([]byte, 3*maxPreallocationBytes)
	_, _ = rand.Read(data)
	var expected [][]byte
	for index := range 1000 { // fills the kernel's buffers, because the receiver is blocked
		expected = append(expected, data[index:index+maxInlineBytes])
	}
	for _, length := range []int{0, 1, tlsRecordBytes, maxInlineBytes + 1, 7, socketFlushBytes, len(data), 3} {
		expected = append(expected, data[:length])
	}
	for _, message := range expected {
		require.True(t, first.mesh.Send("node2", 1, message))
	}
	for index, message := range expected {
		require.True(t, bytes.Equal(message, receiveValue(t, second.messages)), "message %d differs", index)
	}
}

func TestMeshConvergesWhenBothEndsDial(t *testing.T) {
	authority := pkitest.NewAuthority(t, "carrier1")
	for range 10 {
		first, second := startMeshNode(t, authority, "node1"), startMeshNode(t, authority, "node2")
		addresses := map[string]string{"node1": first.address, "node2": second.address}
		startTime := time.Now()
		first.mesh.SetPeers(addresses)
		second.mesh.SetPeers(addresses)
		waitUntil(t, func() bool { first.mesh.Send("node2", 2, nil); return len(first.messages) > 0 })
		// An end that stalls for longer than the other keeps the duplicate open does see a disconnect.
		if disconnectCount := first.disconnectCount.Load() + second.disconnectCount.Load(); time.Since(startTime) < replacedLingerTime {
			require.Zero(t, disconnectCount)
		}
	}
}

func TestMeshReportsDisconnectAndFollowsAddressChange(t *testing.T) {
	authority := pkitest.NewAuthority(t, "carrier1")
	first := startMeshNode(t, authority, "node1")
	for range 3 {
		second := startMeshNode(t, authority, "node2")
		first.mesh.SetPeers(map[string]string{"node2": second.address})
		first.waitForConnection(t, "node2", true)
		second.stop()
		first.waitForConnection(t, "node2", false)
		require.False(t, first.mesh.Send("node2", 1, nil))
	}
}

func TestMeshQueueIsBounded(t *testing.T) {
	first, _ := startMeshPair(t)
	message := make([]byte, 8<<20)
	sentBytes := 0
	for first.mesh.Send("node2", 1, message) {
		sentBytes += len(message)
		require.Less(t, sentBytes, 2*MaxQueueBytes)
	}
	require.Greater(t, sentBytes, MaxQueueBytes/2)
	require.True(t, first.mesh.IsConnected("node2"))
}

func TestMeshStream(t *testing.T) {
	first, second := startMeshPair(t)
	stream, err := first.mesh.DialStream(t.Context(), "node2", "echo")
	require.NoError(t, err)
	defer stream.Close()
	_, err = stream.Write([]byte("data"))
	require.NoError(t, err)
	actual := make([]byte, 4)
	_, err = io.ReadFull(stream, actual)
	require.NoError(t, err)
	require.Equal(t, "data", string(actual))

	first.mesh.SetPeers(map[string]string{"node3": second.address})
	_, err = first.mesh.DialStream(t.Context(), "node3", "echo")
	require.ErrorContains(t, err, `belongs to node "node2"`)
}

func TestMeshRefusesOtherAuthorities(t *testing.T) {
	member := startMeshNode(t, pkitest.NewAuthority(t, "carrier1"), "node1")
	for _, company := range []string{"carrier1", "carrier2"} {
		outsider := startMeshNode(t, pkitest.NewAuthority(t, company), "node2")
		member.mesh.SetPeers(map[string]string{"node2": outsider.address})
		_, err := member.mesh.DialStream(t.Context(), "node2", "echo")
		require.ErrorContains(t, err, company)

		// The outsider trusts the member, so only the acceptor's check can fail.
		dialer := newEndpoint(outsider.options, "nerova-company", func(string) *pki.TrustAnchors {
			return member.options.Credentials.GetTrustAnchors()
		})
		_, err = dialer.dial(t.Context(), member.address, hello{})
		require.ErrorContains(t, err, "bad certificate")
	}
	require.Zero(t, member.connectCount.Load())
}

func TestMeshDisconnectsANodeWhoseAuthorityIsRetired(t *testing.T) {
	retired, current := pkitest.NewAuthority(t, "carrier1"), pkitest.NewAuthority(t, "carrier1")
	currentBundle := pki.EncodeCertificate(current.Certificate)
	for _, path := range []string{retired.CAFile, current.CAFile} {
		require.NoError(t, configfile.Write(path, append(pki.EncodeCertificate(retired.Certificate), currentBundle...), 0o600))
	}
	member, renewed, removed := startMeshNode(t, current, "node1"), startMeshNode(t, current, "node2"), startMeshNode(t, retired, "node3")
	member.mesh.SetPeers(map[string]string{"node2": renewed.address, "node3": removed.address})
	member.waitForConnection(t, "node2", true)
	member.waitForConnection(t, "node3", true)
	openStream := func(dialer *testNode) net.Conn {
		dialer.mesh.SetPeers(map[string]string{"node1": member.address})
		stream, err := dialer.mesh.DialStream(t.Context(), "node1", "echo")
		require.NoError(t, err)
		t.Cleanup(func() { _ = stream.Close() })
		dialer.mesh.SetPeers(nil)
		return stream
	}
	isOpen := func(stream net.Conn) bool {
		_, writeErr := stream.Write([]byte{1})
		_, readErr := stream.Read(make([]byte, 1))
		return writeErr == nil && readErr == nil
	}
	renewed.waitForConnection(t, "node1", true)
	removed.waitForConnection(t, "node1", true)
	renewedStream, removedStream := openStream(renewed), openStream(removed)
	require.True(t, isOpen(removedStream))

	require.NoError(t, configfile.Write(current.CAFile, currentBundle, 0o600))
	member.waitForConnection(t, "node3", false)
	waitUntil(t, func() bool { return !isOpen(removedStream) })
	require.True(t, isOpen(renewedStream))
	require.True(t, member.mesh.IsConnected("node2"))
	require.EqualValues(t, 2, member.connectCount.Load())
}

func TestOneWayFaultDropsOneDirectionAndReconnectsAfterwards(t *testing.T) {
	first, second := startMeshPair(t)
	first.condition.Store(&Condition{DropsSend: true})
	first.mesh.Send("node2", 1, []byte("dropped"))
	second.mesh.Send("node1", 1, []byte("reverse"))
	require.Equal(t, "reverse", string(receiveValue(t, first.messages)))

	first.condition.Store(&Condition{})
	waitUntil(t, func() bool { return first.connectCount.Load() == 2 })
	first.mesh.Send("node2", 1, []byte("delivered"))
	require.Equal(t, "delivered", string(receiveValue(t, second.messages)))
}

func TestDelayFault(t *testing.T) {
	first, second := startMeshPair(t)
	const delay = 50 * time.Millisecond
	first.condition.Store(&Condition{Delay: delay})
	startTime := time.Now()
	first.mesh.Send("node2", 1, nil)
	receiveValue(t, second.messages)
	require.GreaterOrEqual(t, time.Since(startTime), delay)
}

// startLinkNodes starts two nodes of carrier1 and one of port1, all inactive.
func startLinkNodes(t *testing.T) (nodes []*testNode, members []consortium.Member) {
	for company, names := range map[string][]string{"carrier1": {"node1", "node2"}, "port1": {"node1"}} {
		authority := pkitest.NewAuthority(t, company)
		member := consortium.Member{Name: company, CACertificates: string(pki.EncodeCertificate(authority.Certificate))}
		var companyNodes []*testNode
		for _, name := range names {
			node := newTestNode(t, authority, name)
			node.link = NewLink(node.options)
			node.startRunner(t, node.link.Run)
			member.Addresses = append(member.Addresses, node.address)
			companyNodes = append(companyNodes, node)
		}
		if company == "carrier1" {
			nodes, members = append(companyNodes, nodes...), append([]consortium.Member{member}, members...)
		} else {
			nodes, members = append(nodes, companyNodes...), append(members, member)
		}
	}
	for _, node := range nodes {
		node.link.SetMembers(members)
	}
	return nodes, members
}

func TestLinkFollowsTheHighestTerm(t *testing.T) {
	nodes, members := startLinkNodes(t)
	deposed, successor, remote := nodes[0], nodes[1], nodes[2]
	// If remote dialed too, the successor's second connection could replace its first.
	members[0].Addresses = nil
	remote.link.SetMembers(members)
	deposed.link.Activate(1, deposed)
	remote.link.Activate(1, remote)
	remote.waitForConnection(t, "carrier1", true)

	successor.link.Activate(2, successor)
	var current *connection
	waitUntil(t, func() bool {
		current = remote.link.pool.Load().getConnection("carrier1")
		return current != nil && current.peer.Node == "node2"
	})
	attemptCount := deposed.connectCount.Load()
	waitUntil(t, func() bool { return deposed.connectCount.Load() >= attemptCount+3 })
	require.Same(t, current, remote.link.pool.Load().getConnection("carrier1"))
	require.True(t, remote.link.Send("carrier1", link.Control, []byte("vote")))
	require.Equal(t, "vote", string(receiveValue(t, successor.messages)))
}

func TestLinkDisconnectsWhenTheAuthorityChanges(t *testing.T) {
	nodes, members := startLinkNodes(t)
	local, remote := nodes[0], nodes[2]
	local.link.Activate(1, local)
	remote.link.Activate(1, remote)
	remote.waitForConnection(t, "carrier1", true)

	// The CA of port1 must not vouch for a certificate that names carrier1, nor the reverse.
	members[0].CACertificates, members[1].CACertificates = members[1].CACertificates, members[0].CACertificates
	remote.link.SetMembers(members)
	remote.waitForConnection(t, "carrier1", false)
	_, err := local.link.endpoint.dial(t.Context(), remote.address, hello{term: 1})
	require.ErrorContains(t, err, "bad certificate")
}

// A new leader activates its link before its agent has read the configuration.
func TestLinkWithoutMembersRejectsNoCertificate(t *testing.T) {
	nodes, members := startLinkNodes(t)
	caller := nodes[0]
	leader := newTestNode(t, pkitest.NewAuthority(t, "customs1"), "node1")
	var log bytes.Buffer
	leader.options.Logger = slog.New(slog.NewTextHandler(&log, nil))
	leader.link = NewLink(leader.options)
	leader.startRunner(t, leader.link.Run)
	leader.link.Activate(1, leader)
	dialer := newEndpoint(caller.options, "nerova-consortium", func(string) *pki.TrustAnchors { return leader.options.Credentials.GetTrustAnchors() })

	_, err := dialer.dial(t.Context(), leader.address, hello{term: 1})
	require.Error(t, err)
	require.NotContains(t, err.Error(), "bad certificate")
	require.Empty(t, log.String())

	leader.link.SetMembers(members)
	accepted, err := dialer.dial(t.Context(), leader.address, hello{term: 1})
	require.NoError(t, err)
	require.NoError(t, accepted.socket.Close())
}

func FuzzReadFrames(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, writeHello(&seed, hello{term: 3, session: 9, service: "echo"}))
	f.Add(append(appendFrameHeader(seed.Bytes(), 1, 2), 7, 7))
	f.Fuzz(func(t *testing.T, data []byte) {
		source := bytes.NewReader(data)
		if _, err := readHello(source); err != nil {
			return
		}
		reader := &frameReader{source: source, maxBytes: MaxMessageBytes}
		for _, payload, err := reader.readFrame(); err == nil; _, payload, err = reader.readFrame() {
			require.Less(t, len(payload), len(data))
		}
	})
}

// BenchmarkRoundTrip reports the CPU time of both ends for a 2 KiB message and its echo.
func BenchmarkRoundTrip(b *testing.B) {
	first, _ := startMeshPair(b)
	message := make([]byte, 2<<10)
	getCPUTime := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	startTime := getCPUTime()
	for b.Loop() {
		first.mesh.Send("node2", 2, message)
		<-first.messages
	}
	b.ReportMetric(float64(getCPUTime()-startTime)/float64(b.N), "cpu-ns/op")
}
