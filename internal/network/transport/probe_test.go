package transport

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestSuccessorIsLinkedAfterOneRoundTrip(t *testing.T) {
	// The offsets include times at which a probe is unanswered, and the indexes both orders of the names.
	for step := range 6 {
		virtualtime.RunTest(t, func(t *testing.T) {
			companies := newTestConsortium(t, useNetwork(newMemoryNetwork(1, memoryPath{delay: oneWayDelay})))
			localIndex, remoteIndex := step%2, 1-step%2
			remoteName := companies.members[remoteIndex].Name
			leader, successor := companies.startNode(localIndex, "node1"), companies.startNode(localIndex, "node2")
			var remote *testNode
			for index := range 3 {
				remote = companies.startNode(remoteIndex, fmt.Sprint("node", index))
			}
			leader.link.Activate(1, leader)
			remote.link.Activate(1, remote)
			time.Sleep(5*time.Second + time.Duration(step)*probeInterval/6)
			require.True(t, successor.link.HasStandby(remoteName))

			leader.link.Deactivate()
			successor.link.Activate(2, successor)
			time.Sleep(2*oneWayDelay + time.Millisecond)
			require.True(t, successor.link.Send(remoteName, link.Control, []byte("vote")))
			require.Equal(t, "vote", string(receiveValue(t, remote.messages)))
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				require.Equal(t, []string{remoteName}, successor.link.ListReachableCompanies())
			}
			require.EqualValues(t, 1, successor.connectCount.Load(), "no later handshake replaces the connection")
			require.Zero(t, successor.disconnectCount.Load())
		})
	}
}
