package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/ledger"
)

func TestWeavingLimitGrowsWithTheCommitLatency(t *testing.T) {
	const blockCost = 1024
	batch := ledger.Batch{BatchHeader: ledger.BatchHeader{TransactionCount: blockCost - slotCost}}
	for latency, expectedCount := range map[time.Duration]int{
		time.Millisecond: 32, 150 * time.Millisecond: 48, time.Minute: 64,
	} {
		w, log := newWeaver(agentlog.Snapshot{}), recordLog{lastLatency: latency}
		for slot := uint64(1); slot <= 100; slot++ {
			w.addDecision(decision{
				Weave: agentlog.Weave{
					Block: global.Block{Slot: slot},
				},
				fetched: &ledger.Block{Batches: []ledger.Batch{batch}},
			})
		}
		w.weaveDecisions(&log, 0)
		require.Len(t, log.next.Weaves, expectedCount, "at a latency of %v", latency)
	}
}
