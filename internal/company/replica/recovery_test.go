package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/ledger"
)

func TestEntryOfARecoveryHasItsNewPositionBeforeItsEpochStarts(t *testing.T) {
	t.Run("version3", func(t *testing.T) { testRecoveryPosition(t, consortium.RuleVersion3, 0, 2) })
	t.Run("version4", func(t *testing.T) { testRecoveryPosition(t, consortium.RuleVersion4, 1<<40, 1<<40) })
}

func testRecoveryPosition(t *testing.T, ruleVersion int, recoveryID, expectedGeneration uint64) {
	h := newHarnessWithVersion(t, ruleVersion)
	h.applyBarrier()
	next := h.getProgress().Keyring.Config.Clone()
	next.Epoch, next.Recoveries = 1, []consortium.Recovery{{Epoch: 1, Slot: 1, Index: 1, ID: recoveryID}}
	block := global.NewBlock(1, ledger.Block{RecoveryConfig: next.Encode()}.Encode())
	h.apply(h.makeNextRecord(agentlog.Record{Weaves: []agentlog.Weave{{Block: block}}}))
	requireNewPosition := func(epoch uint64) {
		progress, expected := h.getProgress(), ledger.Position{Generation: expectedGeneration, Index: 1}
		require.Equal(t, epoch, progress.Keyring.Config.Epoch)
		require.Equal(t, expected, progress.GetPosition(contract.Shared, progress.Applied.Size-1))
		require.True(t, progress.HasPosition(expected))
		_, err := progress.ResolvePosition(ledger.Position{Index: 1})
		require.ErrorContains(t, err, "the last common position is shared:0")
	}
	requireNewPosition(0)
	h.flush()
	h.crashAndReplay()
	requireNewPosition(0)
	h.certify(h.getProgress().Applied)
	requireNewPosition(1)
}
