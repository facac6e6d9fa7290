package companylog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetainedEntriesAreTrimmedOnlyBeyondTheLimit(t *testing.T) {
	const maxBytes = 512 << 10
	for _, engine := range engines {
		c := startCluster(t, engine, 3)
		retainedIndex := c.findLeader().core.commitIndex
		for _, node := range c.nodes {
			node.core.options.GetRetention = func() Retention { return Retention{retainedIndex, maxBytes} }
		}
		peakBytes := map[*testNode]int64{}
		for range 200 {
			c.commitSealedRecords(1)
			for _, node := range c.nodes {
				peakBytes[node] = max(peakBytes[node], node.core.log.GetBytesAfter(0))
			}
		}
		for _, node := range c.nodes {
			require.InEpsilon(t, maxBytes, peakBytes[node], 0.5)
			trimIndex, _ := node.core.getCommittedRange()
			require.Greater(t, trimIndex, retainedIndex)
		}
	}
}
