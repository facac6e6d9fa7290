package replica_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/ledger"
)

// createNamedBatch returns the signed batch of a request that has container as its id, and registers it.
func (h *harness) createNamedBatch(container string) ledger.Batch {
	registration := h.makeTransaction(custody.Name, custody.Operation{Kind: custody.KindRegister, Container: container})
	return h.signWithKeyOf("company0", h.createBatch(encodeRequest(contract.Shared, container, registration)))
}

func (h *harness) listExecutedContainers() (containers []string) {
	for _, entry := range h.readEntries(contract.Shared) {
		if entry.Transaction.Contract == custody.Name {
			operation, err := custody.DecodeOperation(entry.Transaction.Payload)
			require.NoError(h, err)
			containers = append(containers, operation.Container)
		}
	}
	return containers
}

// Bit N of lostMask says whether the lost history or the new one supplies batch N + 1 after the disk's snapshot.
func TestRetriesAfterARollbackRunOnceInEachMixOfBothHistories(t *testing.T) {
	const batchCount = 3
	containers := []string{"CSQU3054383", "MSCU1234566", "MSKU9070323"}
	for lostMask := range 1 << batchCount {
		t.Run(fmt.Sprintf("%03b", lostMask), func(t *testing.T) {
			h := newHarnessWithVersion(t, consortium.RuleVersion5)
			h.startTerm(0)
			h.applyBarrier()
			h.activateLatestRules()
			h.flush()
			snapshot, logLength := h.fs.CrashClone(vfs.CrashCloneCfg{}), len(h.log)
			var lost, ordered []ledger.Batch
			for _, container := range containers {
				lost = append(lost, h.createNamedBatch(container))
			}

			h.fs, h.log = snapshot, h.log[:logLength]
			require.NoError(t, h.crash())
			h.startTerm(time.Second)
			h.applyBarrier()
			for index := range batchCount {
				ordered = append(ordered, h.createNamedBatch(containers[(index+1)%batchCount]))
				if lostMask&(1<<index) != 0 {
					ordered[index] = lost[index]
				}
				h.flush()
				require.NoError(t, h.crash())
			}
			h.weave(1, ordered...)
			require.Equal(t, lostMask != 0, len(h.getProgress().UnknownBatches) > 0, "the company notices the rollback")

			h.restorePresentState()
			pending := h.applyBarrier().Outbox
			for index := range pending {
				require.Equal(t, index > 0, pending[index].HasPredecessor(), "a second rollback is as safe")
				pending[index] = h.signWithKeyOf("company0", pending[index])
			}
			h.weave(2, append(pending, h.createNamedBatch("TGHU9521141"), h.createNamedBatch("TCNU4921781"))...)
			require.ElementsMatch(t, slices.Concat(containers, []string{"TGHU9521141", "TCNU4921781"}),
				h.listExecutedContainers())
			require.Empty(t, h.applyBarrier().Outbox)
			h.requireAuditPasses()
			h.requireSameStateAfterRebuild()
		})
	}
}

// Both histories renumber the batch from before the snapshot, which must not follow their different later ones.
func TestRetryRunsOnceAfterARollbackToBeforeTheCatchUpOfARestore(t *testing.T) {
	const pending, other, retried = "CSQU3054383", "MSCU1234566", "MSKU9070323"
	h := newHarnessWithVersion(t, consortium.RuleVersion5)
	h.startTerm(0)
	h.applyBarrier()
	h.restorePresentState()
	h.createNamedBatch(pending)
	h.flush()
	snapshot, logLength := h.fs.CrashClone(vfs.CrashCloneCfg{}), len(h.log)
	h.createNamedBatch(other)
	h.weave(1, makeBatch("company0", 1))
	lost := h.createNamedBatch(retried)

	h.fs, h.log = snapshot, h.log[:logLength]
	require.NoError(t, h.crash())
	h.startTerm(time.Second)
	h.applyBarrier()
	h.createNamedBatch(retried)
	h.weave(1, makeBatch("company0", 1))
	h.weave(2, append(h.applyBarrier().Outbox, lost)...)
	executed := h.listExecutedContainers()
	require.Subset(t, executed, []string{retried, pending})
	require.Len(t, executed, 2)
}

func TestShiftedOutboxRecognizesABatchThatALostGenerationSentOutOfOrder(t *testing.T) {
	containers := []string{"CSQU3054383", "MSCU1234566", "MSKU9070323"}
	h := newHarnessWithVersion(t, consortium.RuleVersion5)
	h.applyBarrier()
	h.createNamedBatch(containers[0])
	sent := h.createNamedBatch(containers[1])
	h.createNamedBatch(containers[2])
	h.restorePresentState()
	sent.Number, sent.Predecessor = 2, ledger.AnchorPrefix{}
	require.Len(t, h.weave(1, makeBatch("company0", 1), sent).Requests, 1)
	output := h.weave(2, h.applyBarrier().Outbox...)
	require.Len(t, output.Requests, 2)
	require.True(t, output.Requests[1].Outcomes[0].IsCommitted())
	require.Equal(t, []string{containers[1], containers[0], containers[2]}, h.listExecutedContainers())
	require.Zero(t, output.Progress.OutboxBytes)
	require.EqualValues(t, 4, output.Progress.LastBatchNumbers.CountBatches())
}

func TestBatchFollowsOneFromBeforeTheUpgradeToRuleVersion5(t *testing.T) {
	for _, isOrderedBeforeUpgrade := range []bool{false, true} {
		h := newHarnessWithVersion(t, consortium.RuleVersion4)
		h.applyBarrier()
		first, slot := h.createBatch(h.makeSharedRequest("first")), uint64(3)
		h.createBatch(h.makeSharedRequest("second"))
		expectedCount := 3
		if isOrderedBeforeUpgrade {
			h.weave(1, first, makeBatch("company1", 1), makeBatch("company2", 1), makeBatch("company3", 1))
			slot, expectedCount = 4, 2
		}
		h.apply(h.enactChange(governance.Change{RuleVersion: consortium.RuleVersion5})...)
		require.NotZero(t, h.createBatch(h.makeSharedRequest("third")).Predecessor)
		require.Len(t, h.weave(slot, h.applyBarrier().Outbox...).Requests, expectedCount)
	}
}

// The renumbered batch can follow the unknown one, and its event still has the retry.
func TestAgentLearnsOfAnUnknownBatchBeforeTheBatchThatItDisplaces(t *testing.T) {
	h := newHarnessWithVersion(t, consortium.RuleVersion5)
	require.Empty(t, h.applyBarrier().UnknownBatchKeys)
	h.createBatch(h.makeSharedRequest("retried"))
	events := h.weave(1, makeBatch("company0", 1)).Agent
	key := h.consortium.Config.Members[0].SigningKey
	require.Equal(t, agentlog.UnknownBatchFound{SigningKey: key}, events[len(events)-2])
	require.IsType(t, agentlog.BatchCreated{}, events[len(events)-1])
	h.flush()
	require.NoError(t, h.crash())
	require.Equal(t, []ed25519.PublicKey{key}, h.applyBarrier().UnknownBatchKeys)
}

func TestBatchNamesItsPendingPredecessorOnlyUnderRuleVersion5(t *testing.T) {
	for _, ruleVersion := range []int{consortium.RuleVersion4, consortium.RuleVersion5} {
		h := newHarnessWithVersion(t, ruleVersion)
		h.applyBarrier()
		first, second := h.createBatch(h.makeSharedRequest("first")), h.createBatch(h.makeSharedRequest("second"))
		require.False(t, first.HasPredecessor())
		require.Equal(t, ruleVersion == consortium.RuleVersion5, second.HasPredecessor())
	}
}

// A company that is rolled back to before the upgrade forms such batches until it has caught up.
func TestBatchesThatArePendingAtTheUpgradeToRuleVersion5GainTheirPredecessors(t *testing.T) {
	for _, followsLostBatch := range []bool{false, true} {
		h := newHarnessWithVersion(t, consortium.RuleVersion4)
		h.applyBarrier()
		h.createBatch(h.makeSharedRequest("first"))
		earlier := h.createBatch(h.makeSharedRequest("second"))
		h.apply(h.enactChange(governance.Change{RuleVersion: consortium.RuleVersion5})...)
		snapshot := h.applyBarrier().Snapshot
		require.NotEqual(t, earlier.ComputeStatement(h.consortium.Config).View,
			snapshot.Outbox[1].ComputeStatement(snapshot.Config).View, "the new bytes are no equivocation")
		if followsLostBatch {
			snapshot.Outbox[0].Anchor[0]++
		}
		taken := findEvent[agentlog.SlotApplied](t, h.weave(3, snapshot.Outbox...)).Batches
		require.Equal(t, followsLostBatch, taken[1].IsDiscarded())
	}
}
