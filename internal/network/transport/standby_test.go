package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/network/link"
)

const standbySetupTime = 20 * time.Second

// runWithStandby runs test with two nodes for each company, of which the first leads in term 1.
func runWithStandby(t *testing.T, path memoryPath, test func(t *testing.T, nodes [2][2]*testNode)) {
	synctest.Test(t, func(t *testing.T) {
		companies := newTestConsortium(t, useNetwork(newMemoryNetwork(1, path)))
		var nodes [2][2]*testNode
		for company := range nodes {
			nodes[company] = [2]*testNode{companies.startNode(company, "node1"), companies.startNode(company, "node2")}
			nodes[company][0].link.Activate(1, nodes[company][0])
		}
		time.Sleep(standbySetupTime)
		test(t, nodes)
	})
}

// measureFirstMessages activates sender, and returns the time until recipient has a message of each class.
func measureFirstMessages(t *testing.T, sender, recipient *testNode, term uint64) time.Duration {
	startTime, company := time.Now(), recipient.link.endpoint.getOwnName()
	sender.link.Activate(term, sender)
	sender.waitForConnection(t, company, true)
	for class := range link.Class(link.ClassCount) {
		require.True(t, sender.link.Send(company, class, []byte{1}))
	}
	for range link.ClassCount {
		receiveValue(t, recipient.messages)
	}
	return time.Since(startTime)
}

func TestNewLeaderOfADistantCompanyNeedsNoHandshake(t *testing.T) {
	path := memoryPath{delay: oneWayDelay, jitter: 5 * time.Millisecond}
	for company := range 2 {
		runWithStandby(t, path, func(t *testing.T, nodes [2][2]*testNode) {
			recipient := nodes[1-company][0]
			for term := uint64(2); term <= 5; term++ {
				connectCount := recipient.connectCount.Load()
				nodes[company][term%2].link.Deactivate()
				require.Less(t, measureFirstMessages(t, nodes[company][1-term%2], recipient, term), oneWayDelay*3/2)
				time.Sleep(standbySetupTime + 2*standbyIdleTimeout)
				require.Equal(t, connectCount+1, recipient.connectCount.Load(), "a later dial replaced the session")
			}
		})
	}
}

func TestStandbyConnectionsToASilentFormerLeaderDoNotHideItsSuccessor(t *testing.T) {
	runWithStandby(t, memoryPath{delay: oneWayDelay}, func(t *testing.T, nodes [2][2]*testNode) {
		carrier, port := nodes[carrierIndex], nodes[portIndex]
		port[0].condition.Store(&Condition{Delay: time.Hour})
		port[1].link.Activate(2, port[1])
		time.Sleep(time.Second)
		connectCount := port[1].connectCount.Load()
		carrier[1].link.Activate(2, carrier[1])
		time.Sleep(7 * oneWayDelay)
		require.Equal(t, connectCount+1, port[1].connectCount.Load())
		require.True(t, carrier[1].link.Send("port1", link.Control, []byte{1}))
		receiveValue(t, port[1].messages)
	})
}

func TestPromotionFromALowerTermIsRefused(t *testing.T) {
	runWithStandby(t, memoryPath{delay: oneWayDelay}, func(t *testing.T, nodes [2][2]*testNode) {
		stale, port := nodes[carrierIndex][1], nodes[portIndex][0]
		connectCount := port.connectCount.Load()
		stale.link.Activate(0, stale)
		stale.waitForConnection(t, "port1", true)
		for class := range link.Class(link.ClassCount) {
			require.True(t, stale.link.Send("port1", class, []byte{1}))
		}
		stale.waitForConnection(t, "port1", false)
		time.Sleep(handshakeTimeout)
		require.Equal(t, connectCount, port.connectCount.Load())
		require.Empty(t, port.messages)
	})
}

func TestNearbyCompaniesKeepNoStandbyConnections(t *testing.T) {
	runWithStandby(t, memoryPath{delay: time.Millisecond}, func(t *testing.T, nodes [2][2]*testNode) {
		require.Zero(t, nodes[portIndex][0].link.endpoint.addStreamCount(streamKey{"carrier1", linkStandbyProtocol}, 0))
	})
}
