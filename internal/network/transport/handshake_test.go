package transport

import (
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/network/pki/pkitest"
	"github.com/nerova-freight/ledger/internal/platform/dialer"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

// runOnVirtualClock runs test in a synctest bubble, with the option that puts a node on a local memory network.
func runOnVirtualClock(t *testing.T, test func(t *testing.T, onNetwork func(*Options))) {
	virtualtime.RunTest(t, func(t *testing.T) {
		test(t, useNetwork(newMemoryNetwork(1, memoryPath{delay: time.Millisecond})))
	})
}

func TestMeshRefusesAnotherIdentityAtBothEnds(t *testing.T) {
	for expected, change := range map[string]func(*Options){
		"consortium is":          func(options *Options) { options.Consortium = consortium.ID{2} },
		"company secret has":     func(options *Options) { options.Secret = ledger.NewSecret([32]byte{2}) },
		"restore id is":          useRestoreID(2),
		"protocol version is":    func(o *Options) { o.Versions = identity.Versions{protocolName: {Min: 1, Max: 4}} },
		"upgrade the older node": func(o *Options) { o.Versions = identity.Versions{protocolName: {Min: 2, Max: 2}} },
	} {
		runOnVirtualClock(t, func(t *testing.T, onNetwork func(*Options)) {
			authority := pkitest.NewAuthority(t, "carrier1")
			first := startMeshNode(t, authority, "node1", onNetwork, useRestoreID(1))
			second := startMeshNode(t, authority, "node2", onNetwork, change)
			for peer, node := range map[string]*testNode{"node2": first, "node1": second} {
				node.mesh.SetPeers(map[string]string{"node1": first.address, "node2": second.address})
				_, err := node.mesh.DialStream(t.Context(), peer, "echo")
				require.ErrorContains(t, err, expected)
			}
			time.Sleep(2 * refusalLifetime)
			require.ErrorContains(t, first.mesh.GetRefusal("node2"), expected)
			require.ErrorContains(t, second.mesh.GetRefusal("node1"), expected)
			require.Zero(t, first.connectCount.Load()+second.connectCount.Load())
		})
	}
}

func TestMeshRefusesTheFingerprintWithoutTheSecret(t *testing.T) {
	authority := pkitest.NewAuthority(t, "carrier1")
	member := startMeshNode(t, authority, "node1")
	dialer := NewMesh(Options{Credentials: authority.NewCredentials(t, "node2"), Secret: ledger.NewSecret([32]byte{2})})
	dialer.endpoint.identity = member.mesh.endpoint.identity
	dialer.SetPeers(map[string]string{"node1": member.address})
	_, err := dialer.DialStream(t.Context(), "node1", "echo")
	require.Error(t, err)
	require.ErrorContains(t, member.mesh.GetRefusal("node2"), "proof of the company secret is invalid")
}

func TestMeshConnectsOverlappingVersionsAndReportsThem(t *testing.T) {
	authority := pkitest.NewAuthority(t, "carrier1")
	versions := identity.Versions{protocolName: {Min: 2, Max: 5}, "rules": {Min: 7, Max: 8}}
	older := startMeshNode(t, authority, "node1")
	newer := startMeshNode(t, authority, "node2", func(options *Options) { options.Versions = versions })
	require.Nil(t, older.mesh.GetPeerVersions("node2"))
	older.mesh.SetPeers(map[string]string{"node2": newer.address})
	older.waitForConnection(t, "node2", true)
	require.Equal(t, versions, older.mesh.GetPeerVersions("node2"))
}

func TestMeshDisconnectsOnceItLearnsAnotherGeneration(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T, onNetwork func(*Options)) {
		authority := pkitest.NewAuthority(t, "carrier1")
		var generation atomic.Uint64
		empty := startMeshNode(t, authority, "node1", onNetwork, func(o *Options) {
			o.GetRestoreID = func() consortium.RestoreID { return consortium.RestoreID(generation.Load()) }
		})
		original := startMeshNode(t, authority, "node2", onNetwork, useRestoreID(1))
		restored := startMeshNode(t, authority, "node3", onNetwork, useRestoreID(2))
		empty.mesh.SetPeers(map[string]string{"node2": original.address, "node3": restored.address})
		empty.waitForConnection(t, "node2", true)
		empty.waitForConnection(t, "node3", true)
		generation.Store(1)
		empty.waitForConnection(t, "node3", false)
		require.Zero(t, original.disconnectCount.Load())
	})
}

func TestMeshEndsTheAccessOfARevokedNode(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T, onNetwork func(*Options)) {
		var isRevoked atomic.Bool
		removed, member := startMeshPair(t, onNetwork, func(options *Options) {
			options.CheckRevocation = func(node string, _ time.Time, _ bool) error {
				if node == "node1" && isRevoked.Load() {
					return errors.New("it was removed")
				}
				return nil
			}
		})
		stream, err := removed.mesh.DialStream(t.Context(), "node2", "echo")
		require.NoError(t, err)
		isRevoked.Store(true)
		_, err = removed.mesh.DialStream(t.Context(), "node2", "echo")
		require.ErrorContains(t, err, "it was removed")
		require.NoError(t, stream.SetDeadline(time.Now().Add(testTimeout)))
		_, err = stream.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		time.Sleep(3 * maxRedialDelay)
		require.False(t, member.mesh.IsConnected("node1"))
		require.EqualValues(t, 1, member.connectCount.Load())
	})
}

func TestMeshRefusesTheNewerOfTwoProcessesWithOneName(t *testing.T) {
	for _, doesNewerDialFirst := range []bool{false, true} {
		runOnVirtualClock(t, func(t *testing.T, onNetwork func(*Options)) {
			authority := pkitest.NewAuthority(t, "carrier1")
			peer, older := startMeshNode(t, authority, "node1", onNetwork), startMeshNode(t, authority, "node2", onNetwork)
			time.Sleep(time.Second)
			newer := startMeshNode(t, authority, "node2", onNetwork)
			first, second := older, newer
			if doesNewerDialFirst {
				first, second = newer, older
			}
			first.mesh.SetPeers(map[string]string{"node1": peer.address})
			peer.waitForConnection(t, "node2", true)
			second.mesh.SetPeers(map[string]string{"node1": peer.address})

			err := receiveValue(t, newer.runResult)
			require.ErrorIs(t, err, ErrDuplicateNode)
			require.ErrorContains(t, err, `node "node2" has been running on host2`)
			require.Zero(t, older.disconnectCount.Load()+peer.disconnectCount.Load())
			peer.mesh.Send("node2", 1, nil)
			receiveValue(t, older.messages)
		})
	}
}

func TestMeshAcceptsARestartedNodeWhoseOldConnectionIsSilent(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T, onNetwork func(*Options)) {
		authority := pkitest.NewAuthority(t, "carrier1")
		peer, crashed := startMeshNode(t, authority, "node1", onNetwork), startMeshNode(t, authority, "node2", onNetwork)
		crashed.mesh.SetPeers(map[string]string{"node1": peer.address})
		crashed.waitForConnection(t, "node1", true)
		crashed.mesh.SetPeers(nil)
		crashed.condition.Store(&Condition{Delay: time.Hour})
		restarted := startMeshNode(t, authority, "node2", onNetwork)
		restarted.mesh.SetPeers(map[string]string{"node1": peer.address})
		time.Sleep(pingTimeout + 100*time.Millisecond)
		require.True(t, restarted.mesh.IsConnected("node1"))
	})
}

func TestMeshReachesANodeAtItsConfiguredAddress(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T, onNetwork func(*Options)) {
		authority := pkitest.NewAuthority(t, "carrier1")
		first, second := startMeshNode(t, authority, "node1", onNetwork), startMeshNode(t, authority, "node2", onNetwork)
		first.mesh.SetPeers(map[string]string{"node2": "retired:1"})
		first.mesh.SetConfiguredPeers(map[string]string{"node2": second.address})
		startTime := time.Now()
		first.waitForConnection(t, "node2", true)
		stream, err := first.mesh.DialStream(t.Context(), "node2", "echo")
		require.NoError(t, err)
		require.NoError(t, stream.Close())
		require.Less(t, time.Since(startTime), 2*dialer.NextAddressDelay)
	})
}

func TestLinkHelloHoldsNothingDerivedFromTheSecret(t *testing.T) {
	carrier, _ := startLinkPair(t, nil)
	received := carrier.link.pool.Load().getConnection("port1").peerHello
	require.Equal(t, identity.Identity{Company: "port1"}, received.identity)
	require.Empty(t, received.secretProof)
}

func TestLinkRefusesAnotherConsortium(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T, onNetwork func(*Options)) {
		companies := newTestConsortium(t, onNetwork)
		carrier := companies.startNode(carrierIndex, "node1")
		port := companies.startNode(portIndex, "node1", func(options *Options) { options.Consortium = consortium.ID{2} })
		carrier.link.Activate(1, carrier)
		port.link.Activate(1, port)
		time.Sleep(3 * time.Second)
		require.ErrorContains(t, carrier.link.GetRefusal("port1"), "consortium is 0200")
		require.Zero(t, carrier.connectCount.Load()+port.connectCount.Load())
		require.Empty(t, carrier.link.ListReachableCompanies())
	})
}
