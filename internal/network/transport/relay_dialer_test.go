package transport

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
)

// relayNode is a voter's node that passes the frames of participants to its messages.
type relayNode struct {
	*testNode
	listener *ParticipantListener
	isCutOff atomic.Bool
}

func (*relayNode) GetMaxFrameBytes() int { return MaxMessageBytes }
func (*relayNode) Close()                {}

func (n *relayNode) Receive(frame []byte) time.Duration {
	n.messages <- frame
	return 0
}

func (n *relayNode) checkAvailable() error {
	if n.isCutOff.Load() {
		return errors.New("it has no leader")
	}
	return nil
}

// connectToRelays starts a voter with a node for each of names, and a participant that is connected to one of them.
func connectToRelays(
	t *testing.T, onNetwork func(*Options), names ...string,
) (dialer *RelayDialer, relays []*relayNode) {
	companies := newTestConsortium(t)
	config := &consortium.Config{Members: companies.members[:1]}
	config.Members[0].Addresses = nil
	config.Participants = config.Participants.Update(
		[]consortium.Participant{{Member: companies.members[portIndex], Status: consortium.ParticipantActive}})
	for _, name := range names {
		relay := &relayNode{testNode: newTestNode(t, companies.authorities[carrierIndex], name, onNetwork)}
		config.Members[0].Addresses, relays = append(config.Members[0].Addresses, relay.address), append(relays, relay)
		relay.link = NewLink(relay.options)
		relay.listener = relay.link.ListenForParticipants(func() *consortium.Config { return config },
			func(string, *ParticipantConnection) ParticipantSession { return relay })
		relay.listener.CheckAvailable = relay.checkAvailable
		relay.startRunner(t, relay.link.Run)
	}
	participant := newTestNode(t, companies.authorities[portIndex], "node1", onNetwork)
	dialer = NewRelayDialer(participant.ctx, participant.options)
	dialer.SetHandler(participant)
	dialer.SetVoters(config.Members)
	participant.waitForConnection(t, "carrier1", true)
	return dialer, relays
}

func TestDialerSendsTheLargestBatchOfADemotedVoter(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T, onNetwork func(*Options)) {
		const batchBytes = 7 << 20
		dialer, relays := connectToRelays(t, onNetwork, "node1")
		dialer.Send("carrier1", make([]byte, batchBytes))
		dialer.Send("carrier1", []byte("heartbeat"))
		require.Len(t, receiveValue(t, relays[0].messages), batchBytes)
		require.Equal(t, "heartbeat", string(receiveValue(t, relays[0].messages)))
	})
}

func TestParticipantLeavesARelayNodeThatIsCutOffFromItsCompany(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T, onNetwork func(*Options)) {
		_, relays := connectToRelays(t, onNetwork, "node1", "node2")
		for round := range 8 {
			cutOff, healthy := relays[round%2], relays[1-round%2]
			healthy.isCutOff.Store(false)
			cutOff.isCutOff.Store(true)
			cutOff.listener.CloseConnectionsIfUnavailable()
			time.Sleep(2 * maxRelayRedialDelay)
			require.Zero(t, cutOff.listener.CountConnections())
			require.Equal(t, 1, healthy.listener.CountConnections())
		}
	})
}

func TestDialerReportsOnlyASelectedVoterAsUnreachable(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T, onNetwork func(*Options)) {
		dialer, relays := connectToRelays(t, onNetwork, "node1")
		voter := []string{"carrier1"}
		requireVoters := func(delay time.Duration, expectedConnected, expectedUnreachable []string) {
			t.Helper()
			time.Sleep(delay)
			connected, unreachable := dialer.ListVoters()
			require.Equal(t, expectedConnected, connected)
			require.Equal(t, expectedUnreachable, unreachable)
			require.Equal(t, len(connected), relays[0].listener.CountConnections())
		}
		dialer.SelectVoters([]string{"port2"})
		requireVoters(time.Minute, nil, nil)
		require.False(t, dialer.Send("carrier1", []byte("heartbeat")))

		relays[0].isCutOff.Store(true)
		dialer.SelectVoters(voter)
		requireVoters(relayConnectTimeout/2, nil, nil)
		requireVoters(relayConnectTimeout, nil, voter)
		relays[0].isCutOff.Store(false)
		requireVoters(2*maxRelayRedialDelay, voter, nil)
	})
}
