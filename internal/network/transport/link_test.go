package transport

import (
	"bytes"
	"crypto/ed25519"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestLinkFollowsTheHighestTerm(t *testing.T) {
	for seed := range uint64(5) {
		virtualtime.RunTest(t, func(t *testing.T) {
			companies := newTestConsortium(t, useNetwork(newMemoryNetwork(seed, memoryPath{jitter: 5 * time.Millisecond})))
			deposed, successor := companies.startNode(carrierIndex, "node1"), companies.startNode(carrierIndex, "node2")
			remote := companies.startNode(portIndex, "node1")
			deposed.link.Activate(1, deposed)
			remote.link.Activate(1, remote)
			remote.waitForConnection(t, "carrier1", true)

			successor.link.Activate(2, successor)
			time.Sleep(100 * time.Millisecond) // Every handshake that any end has started is over by then.
			current := remote.link.pool.Load().getConnection("carrier1")
			require.Equal(t, "node2", current.peer.Node)
			connectCount := deposed.connectCount.Load() + remote.connectCount.Load()
			firstDialCount, _ := deposed.getCounts()
			time.Sleep(2 * handshakeTimeout)
			dialCount, _ := deposed.getCounts()
			require.GreaterOrEqual(t, dialCount, firstDialCount+3)
			require.Same(t, current, remote.link.pool.Load().getConnection("carrier1"))
			require.Equal(t, connectCount, deposed.connectCount.Load()+remote.connectCount.Load())
			require.Zero(t, remote.disconnectCount.Load()+successor.disconnectCount.Load())
			require.True(t, remote.link.Send("carrier1", link.Control, []byte("vote")))
			require.Equal(t, "vote", string(receiveValue(t, successor.messages)))
		})
	}
}

func TestRestoredCopyTakesTheLinkOnlyWithTheApprovedKey(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T, onNetwork func(*Options)) {
		useKey := func(key ed25519.PublicKey) func(*Options) {
			return func(o *Options) { o.ListSigningKeys = func() []ed25519.PublicKey { return []ed25519.PublicKey{key} } }
		}
		productionKey, restoredKey := ed25519.PublicKey{1}, ed25519.PublicKey{2}
		companies := newTestConsortium(t, onNetwork)
		companies.members[carrierIndex].SigningKey = productionKey
		production := companies.startNode(carrierIndex, "node1", useRestoreID(1), useKey(productionKey))
		restored := companies.startNode(carrierIndex, "node1", useRestoreID(2), useKey(restoredKey))
		remote := companies.startNode(portIndex, "node1")
		requireReceiver := func(expected *testNode) {
			t.Helper()
			time.Sleep(3 * maxRedialDelay)
			require.True(t, remote.link.Send("carrier1", link.Control, nil))
			receiveValue(t, expected.messages)
		}
		remote.link.Activate(1, remote)
		restored.link.Activate(2<<32, restored)
		requireReceiver(restored)

		production.link.Activate(1, production)
		requireReceiver(production)
		require.Zero(t, production.disconnectCount.Load())
		require.ErrorContains(t, restored.link.GetRefusal("port1"), "restore 1 of carrier1 is connected")
		config := &consortium.Config{Members: companies.members}
		require.Equal(t, 1, restored.link.CountSupersededRefusals(config))
		require.Zero(t, production.link.CountSupersededRefusals(config))

		companies.members[carrierIndex].SigningKey = restoredKey
		remote.link.SetMembers(companies.members)
		requireReceiver(restored)
		require.Zero(t, restored.link.CountSupersededRefusals(config))
		require.Equal(t, 1, production.link.CountSupersededRefusals(config))
	})
}

func TestLinkDisconnectsWhenTheAuthorityChanges(t *testing.T) {
	companies := newTestConsortium(t)
	local, remote := companies.startNode(carrierIndex, "node1"), companies.startNode(portIndex, "node1")
	local.link.Activate(1, local)
	remote.link.Activate(1, remote)
	remote.waitForConnection(t, "carrier1", true)

	// The CA of port1 must not vouch for a certificate that names carrier1, nor the reverse.
	members := companies.members
	members[0].CACertificates, members[1].CACertificates = members[1].CACertificates, members[0].CACertificates
	remote.link.SetMembers(members)
	remote.waitForConnection(t, "carrier1", false)
	_, err := local.link.endpoint.dial(t.Context(), remote.address, linkProtocol, hello{target: "port1", term: 1})
	require.ErrorContains(t, err, "bad certificate")
}

// A new leader activates its link before its agent has read the configuration.
func TestLinkWithoutMembersRejectsNoCertificate(t *testing.T) {
	companies := newTestConsortium(t)
	dialer := companies.startNode(carrierIndex, "node1").link.endpoint
	leader := newTestNode(t, companies.authorities[portIndex], "node1")
	var log bytes.Buffer
	leader.options.Logger = slog.New(slog.NewTextHandler(&log, nil))
	leader.link = NewLink(leader.options)
	leader.startRunner(t, leader.link.Run)
	leader.link.Activate(1, leader)

	_, err := dialer.dial(t.Context(), leader.address, linkProtocol, hello{target: "port1", term: 1})
	require.Error(t, err)
	require.NotContains(t, err.Error(), "bad certificate")
	require.Empty(t, log.String())

	leader.link.SetMembers(companies.members)
	accepted, err := dialer.dial(t.Context(), leader.address, linkProtocol, hello{target: "port1", term: 1})
	require.NoError(t, err)
	require.NoError(t, accepted.socket.Close())
}

func TestInactiveLinkKnowsWhichCompaniesItReaches(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T, onNetwork func(*Options)) {
		companies := newTestConsortium(t, onNetwork)
		follower := companies.startNode(carrierIndex, "node1")
		targets := []*testNode{companies.startNode(portIndex, "node1"), companies.startNode(portIndex, "node2")}
		requireReachable := func(expected ...string) {
			t.Helper()
			time.Sleep(probeTimeout + 10*time.Millisecond)
			require.Equal(t, expected, follower.link.ListReachableCompanies())
		}
		requireReachable("port1")
		for _, condition := range []Condition{{DropsSend: true}, {DropsReceive: true}} {
			follower.condition.Store(&condition)
			requireReachable()
			follower.condition.Store(&Condition{})
			requireReachable("port1")
		}
		targets[0].stop()
		requireReachable("port1")
		targets[1].stop()
		requireReachable()
	})
}

func TestFormerMemberGetsNoStream(t *testing.T) {
	companies := newTestConsortium(t)
	former, member := companies.startNode(carrierIndex, "node1"), companies.startNode(portIndex, "node1")
	sendProbe := func() error {
		stream, err := former.link.DialStream(t.Context(), "port1", "", probeService)
		require.NoError(t, err)
		defer stream.Close()
		_, _ = stream.Write([]byte{0}) // The read shows a refusal.
		_, err = stream.Read(make([]byte, 1))
		return err
	}
	require.NoError(t, sendProbe())
	member.link.SetMembers(companies.members[portIndex:])
	member.link.SetFormerMembers(companies.members[:portIndex])
	require.Error(t, sendProbe())
	former.link.Activate(1, former)
	member.link.Activate(1, member)
	member.waitForConnection(t, "carrier1", true)
}
