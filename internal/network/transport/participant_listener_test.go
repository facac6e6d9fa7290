package transport

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
)

// echoSession returns each frame to its sender.
type echoSession struct{ *ParticipantConnection }

func (echoSession) GetMaxFrameBytes() int { return 16 }
func (echoSession) Close()                {}

func (s echoSession) Receive(frame []byte) time.Duration {
	s.Send(frame)
	return 0
}

func TestParticipantListenerLimitsConnectionsAndFollowsTheRow(t *testing.T) {
	runOnVirtualClock(t, func(t *testing.T, onNetwork func(*Options)) {
		companies := newTestConsortium(t)
		voter := newTestNode(t, companies.authorities[carrierIndex], "node1", onNetwork)
		companies.members[carrierIndex].Addresses = []string{voter.address}
		voters, row := companies.members[:1], consortium.Participant{
			Member: companies.members[portIndex], Status: consortium.ParticipantActive,
		}
		var config atomic.Pointer[consortium.Config]
		storeRow := func() {
			row.Version++
			rows := new(consortium.Participants).Update([]consortium.Participant{row})
			config.Store(&consortium.Config{Members: voters, Participants: rows})
		}
		storeRow()
		voter.link = NewLink(voter.options)
		listener := voter.link.ListenForParticipants(config.Load,
			func(_ string, connection *ParticipantConnection) ParticipantSession { return echoSession{connection} })
		voter.startRunner(t, voter.link.Run)

		for index := range maxConnectionCountPerParticipant + 2 {
			node := newTestNode(t, companies.authorities[portIndex], fmt.Sprint("node", index), onNetwork)
			dialer := NewRelayDialer(node.ctx, node.options)
			dialer.SetHandler(node)
			if dialer.SetVoters(voters); index == 0 {
				node.waitForConnection(t, "carrier1", true)
				dialer.Send("carrier1", []byte("batch"))
				require.Equal(t, "batch", string(receiveValue(t, node.messages)))
				dialer.Send("carrier1", make([]byte, 17))
				waitUntil(t, func() bool { return node.disconnectCount.Load() == 1 })
			}
		}
		time.Sleep(time.Second)
		synctest.Wait()
		require.Equal(t, maxConnectionCountPerParticipant, listener.CountConnections())

		row.CACertificates = voters[0].CACertificates
		storeRow()
		listener.CloseOutdatedConnections()
		time.Sleep(2 * maxRelayRedialDelay)
		require.Zero(t, listener.CountConnections())
	})
}
