package bft_test

import (
	"testing"

	"github.com/nerova-freight/ledger/consensus/global/globaltest"
)

// BenchmarkSlot measures one slot with a tiny block, at all nine members together.
func BenchmarkSlot(b *testing.B) {
	for _, factory := range factories {
		b.Run(factory.Name, func(b *testing.B) {
			c, messageCount := newCluster(b, factory), 0
			for b.Loop() {
				c.Nodes[0].Propose()
				messageCount = c.DeliverAll(nil)
				c.CertifyAll()
			}
			b.ReportMetric(float64(messageCount), "messages/op")
		})
	}
}

// BenchmarkViewChange measures a view change that decides 64 uncertified slots
// again, at all nine members together.
func BenchmarkViewChange(b *testing.B) {
	for _, factory := range factories {
		b.Run(factory.Name, func(b *testing.B) {
			c := globaltest.NewCluster(b, factory, globaltest.Options{MemberCount: 9, FaultCount: 2, Window: 64})
			for c.Nodes[0].Engine.CanPropose() {
				c.Nodes[0].Propose()
			}
			c.DeliverAll(nil)
			largestBytes := 0
			c.OnSend = func(_ *globaltest.Node, data []byte) { largestBytes = max(largestBytes, len(data)) }
			for b.Loop() {
				c.ComplainAll()
				c.DeliverAll(nil)
			}
			b.ReportMetric(float64(largestBytes), "largest-message-bytes")
		})
	}
}
