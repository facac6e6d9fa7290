package transport

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/network/pki/pkitest"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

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

// The jitter stalls either end at each step of the two handshakes, for up to a tenth of their timeout.
func TestMeshConvergesWhenBothEndsDial(t *testing.T) {
	replacementCount := int64(0)
	for seed := range uint64(40) {
		virtualtime.RunTest(t, func(t *testing.T) {
			authority := pkitest.NewAuthority(t, "carrier1")
			onNetwork := useNetwork(newMemoryNetwork(seed, memoryPath{jitter: handshakeTimeout / 10 >> (seed % 4 * 3)}))
			first, second := startMeshNode(t, authority, "node1", onNetwork), startMeshNode(t, authority, "node2", onNetwork)
			addresses := map[string]string{"node1": first.address, "node2": second.address}
			first.mesh.SetPeers(addresses)
			second.mesh.SetPeers(addresses)
			time.Sleep(handshakeTimeout)
			require.True(t, first.mesh.Send("node2", 2, nil))
			receiveValue(t, first.messages)
			time.Sleep(handshakeTimeout + idleTimeout)
			require.Zero(t, first.disconnectCount.Load()+second.disconnectCount.Load(), "seed %d", seed)
			replacementCount += first.connectCount.Load() + second.connectCount.Load() - 2
		})
	}
	require.Positive(t, replacementCount, "no round had two connections")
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
		dialer := NewMesh(outsider.options).endpoint
		dialer.getTrustAnchors = func(string) *pki.TrustAnchors { return member.options.Credentials.GetTrustAnchors() }
		_, err = dialer.dial(t.Context(), member.address, meshProtocol, hello{target: "node1"})
		require.ErrorContains(t, err, "bad certificate")
	}
	require.Zero(t, member.connectCount.Load())
}

func TestMeshDisconnectsANodeWhoseAuthorityIsRetired(t *testing.T) {
	retired, current := pkitest.NewAuthority(t, "carrier1"), pkitest.NewAuthority(t, "carrier1")
	currentBundle := pki.EncodeCertificate(current.Certificate)
	for _, path := range []string{retired.CAFile, current.CAFile} {
		bundle := append(pki.EncodeCertificate(retired.Certificate), currentBundle...)
		require.NoError(t, configfile.Write(path, bundle, 0o600))
	}
	member, renewed := startMeshNode(t, current, "node1"), startMeshNode(t, current, "node2")
	removed := startMeshNode(t, retired, "node3")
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
