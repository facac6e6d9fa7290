package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
)

func TestManyLargeBlocksAreSplitAheadOfTheirWrites(t *testing.T) {
	var log recordLog
	log.open(1)
	data := make([]byte, MaxBlockBytes)
	for slot := range uint64(7) {
		log.store([]global.Write{{Slot: slot + 1}}, []global.Block{{Slot: slot + 1, Data: data}})
		require.True(t, log.hold(0, global.Message{}))
	}
	for index, expected := range []struct{ blockCount, writeCount int }{{3, 0}, {3, 0}, {1, 7}} {
		record, err := agentlog.DecodeRecord(log.takeRecord(0, 0))
		require.NoError(t, err)
		require.Len(t, record.Blocks, expected.blockCount)
		require.Len(t, record.Writes, expected.writeCount)
		require.Nil(t, log.takeRecord(0, 0), "the next part waits until this one is accepted")
		require.Len(t, log.accept(0, uint64(index+1)), expected.writeCount, "messages wait for the last part")
	}
	require.False(t, log.hold(0, global.Message{}))
}

func TestCompanyThatIsBehindCommitsEachBlockOnce(t *testing.T) {
	const blockCount = 8
	var log recordLog
	log.open(1)
	slots := newWeaver(agentlog.Snapshot{})
	for slot := uint64(1); slot <= blockCount; slot++ {
		block := global.Block{Slot: slot, Data: make([]byte, MaxBlockBytes)}
		log.store(nil, []global.Block{block})
		slots.addDecision(decision{Weave: agentlog.Weave{Block: block, IsStored: true}, held: &heldBlock{}})
		slots.weaveDecisions(&log, 0)
	}
	require.EqualValues(t, blockCount, slots.wovenSlot, "a window write would prune the blocks that are not woven")

	log = recordLog{}
	log.open(1)
	log.store(nil, []global.Block{{Slot: 1}, {Slot: 2}})
	log.storeWindow(global.Certificate{Slot: 1})
	record, err := agentlog.DecodeRecord(log.takeRecord(0, 0))
	require.NoError(t, err)
	require.Len(t, record.Blocks, 1)
}
