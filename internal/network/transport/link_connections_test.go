package transport

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestConnectionsFollowTheTrafficOfEitherEndAndLoseNoMessage(t *testing.T) {
	for _, dialerIndex := range []int{carrierIndex, portIndex} {
		virtualtime.RunTest(t, func(t *testing.T) {
			path, meter := memoryPath{delay: oneWayDelay, lossRate: 0.005}, &delayMeter{}
			companies := newTestConsortium(t, useNetwork(newMemoryNetwork(1, path)))
			for index := range maxPreconnectedMemberCount {
				companies.members = append(companies.members,
					consortium.Member{Name: fmt.Sprint("absent", index), CACertificates: companies.members[0].CACertificates})
			}
			carrier, port := companies.startNode(carrierIndex, "node1"), companies.startNode(portIndex, "node1")
			port.handleMessage = meter.handleMessage
			companies.members[dialerIndex].Addresses = nil
			for _, node := range companies.nodes {
				node.link.SetMembers(companies.members)
				node.link.Activate(1, node)
			}
			countConnections := func() int { return carrier.link.GetStatus("port1").ConnectionCount }
			time.Sleep(15 * time.Second)
			require.Equal(t, 2+2+1, countConnections())

			const burstDuration, quietDuration = 4 * time.Second, 2*retirementInterval + time.Second
			deliveredCount := len(meter.sendMessages(t, carrier, burstDuration, [...]int{0, 20_000, 0})[link.Payload])
			require.Greater(t, countConnections(), longConnectionCounts[link.Payload])
			deliveredCount += len(meter.sendMessages(t, carrier, quietDuration, [...]int{0, 100, 0})[link.Payload])
			require.InDelta(t, 2+7+1, countConnections(), 1, "40 messages a second and their copies need 7 connections")
			deliveredCount += len(meter.sendMessages(t, carrier, quietDuration, [link.ClassCount]int{})[link.Payload])
			require.Equal(t, 2+2+1, countConnections())
			require.EqualValues(t, (burstDuration+quietDuration)/sendInterval, deliveredCount)
			require.EqualValues(t, 2, carrier.connectCount.Load()+port.connectCount.Load())
		})
	}
}
