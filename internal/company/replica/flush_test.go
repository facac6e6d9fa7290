package replica_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
)

func TestBeginFlushCopiesNoUndecidedBlock(t *testing.T) {
	const blockCount, blockBytes = 4, 4 << 20
	h := newHarness(t)
	h.applyBarrier()
	storeBlock := func(slot uint64) {
		h.apply(h.makeNextRecord(agentlog.Record{Blocks: []global.Block{global.NewBlock(slot, make([]byte, blockBytes))}}))
	}
	for slot := range uint64(blockCount) {
		storeBlock(slot + 1)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	commit := h.replica.BeginFlush()
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(blockBytes))

	storeBlock(blockCount + 1)
	require.NoError(t, commit())
	require.NoError(t, h.crash())
	require.Len(t, h.applyBarrier().Blocks, blockCount)
}
