package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/proof/prover"
	"github.com/nerova-freight/ledger/ledger"
)

var firstControlNumber = ledger.ControlSequence.GetBase() + 1

func newControlHarness(t *testing.T, ruleVersion int) *harness {
	h := newHarnessWithVersion(t, ruleVersion)
	h.startTerm(0)
	h.applyBarrier()
	h.activateLatestRules()
	return h
}

// makeControlRequest returns a request that has id as its payload. The governance contract rejects it.
func makeControlRequest(id string) []byte {
	return encodeRequest(contract.Shared, id, ledger.Transaction{Contract: governance.Name, Payload: []byte(id)})
}

func (h *harness) listControlPayloads() (payloads []string) {
	for _, entry := range h.readEntries(contract.Shared) {
		if entry.Origin == "company0" && entry.Transaction.Contract == governance.Name {
			payloads = append(payloads, string(entry.Transaction.Payload))
		}
	}
	return payloads
}

// reloadOutbox restarts the replica, and returns its batches with their signatures.
func (h *harness) reloadOutbox() []ledger.Batch {
	expected := h.getProgress().LastBatchNumbers
	h.flush()
	require.NoError(h, h.crash())
	require.Equal(h, expected, h.getProgress().LastBatchNumbers)
	batches := h.applyBarrier().Outbox
	for index := range batches {
		batches[index] = h.signWithKeyOf("company0", batches[index])
	}
	return batches
}

func listNumbers(batches []ledger.Batch) (numbers []uint64) {
	for _, batch := range batches {
		numbers = append(numbers, batch.Number)
	}
	return numbers
}

func TestControlBatchRunsBeforeEarlierDataBatches(t *testing.T) {
	h := newControlHarness(t, consortium.RuleVersion6)
	h.apply(h.makeSharedRequest("first"), makeControlRequest("a"), makeControlRequest("b"), h.makeSharedRequest("second"))
	h.apply(makeControlRequest("c"))
	batches := h.reloadOutbox()
	require.Equal(t, []uint64{1, 2, firstControlNumber, firstControlNumber + 1}, listNumbers(batches))
	require.False(t, batches[2].HasPredecessor())
	require.Equal(t, batches[2].GetAnchorPrefix(), batches[3].Predecessor)

	output := h.weave(1, batches[3], batches[2], batches[2])
	require.Len(t, output.Requests, 2, "the slot skips an early batch and a replay")
	require.Len(t, output.Requests[0].Outcomes, 1)
	h.weave(2, batches[0], batches[3], batches[1])
	require.Empty(t, h.reloadOutbox())
	require.Zero(t, h.getProgress().OutboxBytes)
	require.Equal(t, firstControlNumber+2, h.createBatch(makeControlRequest("d")).Number)
	require.Equal(t, []string{"a", "b", "c"}, h.listControlPayloads())
	h.requireAuditPasses()
	h.requireSameStateAfterRebuild()
}

func TestRequestWithOrdinaryTransactionsAndAttachmentsStayInTheDataSequence(t *testing.T) {
	h := newControlHarness(t, consortium.RuleVersion6)
	h.apply(encodeRequest(contract.Shared, "mixed", ledger.Transaction{Contract: governance.Name}, h.makeRegistration()))
	h.apply(makeControlRequest("a"), h.makeNextRecord(agentlog.Record{Attachments: []ledger.Batch{makeBatch("other", 1)}}))
	batches := h.reloadOutbox()
	require.Equal(t, []uint64{1, 2, firstControlNumber}, listNumbers(batches))
	require.Len(t, batches[1].Attachments, 1)
}

func TestControlSequenceStartsWithRuleVersion6(t *testing.T) {
	h := newControlHarness(t, consortium.RuleVersion5)
	require.EqualValues(t, 1, h.createBatch(makeControlRequest("before")).Number)
	h.createBatch(h.makeSharedRequest("data"))
	early := makeBatch("company0", firstControlNumber)
	require.ErrorContains(t, early.CheckRuleVersion(h.consortium.Config), "rule version 6")
	output := h.weave(1, early, makeBatch("company1", 1), makeBatch("company2", 1), makeBatch("company3", 1))
	require.Len(t, findEvent[agentlog.SlotApplied](t, output).Batches, 3)

	h.apply(h.enactChange(governance.Change{RuleVersion: consortium.RuleVersion6})...)
	h.createBatch(makeControlRequest("after"))
	batches := h.reloadOutbox()
	require.Equal(t, []uint64{1, 2, firstControlNumber}, listNumbers(batches))
	require.Len(t, h.weave(4, batches[2], batches[0], batches[1]).Requests, 3)
	require.Equal(t, []string{"after", "before"}, h.listControlPayloads())
}

func TestDemotionMovesPendingControlBatchesToTheDataSequence(t *testing.T) {
	h := newControlHarness(t, consortium.RuleVersion6)
	put := h.apply(h.makePut("put", "value")).Requests[0].FirstIndex
	pending := h.createBatch(makeControlRequest("a"))
	h.apply(makeControlRequest("b"))
	h.apply(h.makeSharedRequest("data"))
	h.apply(h.enactChange(governance.Change{Demote: []string{"company0"}, FaultCount: new(0)})...)
	h.apply(makeControlRequest("c"))
	batches := h.reloadOutbox()
	require.Equal(t, []uint64{1, 2, 3, 4}, listNumbers(batches))

	output := h.weave(3, slices.Concat([]ledger.Batch{pending}, batches)...)
	require.Len(t, output.Requests, 4)
	require.Zero(t, output.Progress.OutboxBytes)
	require.Equal(t, output.Progress.LastBatchNumbers, output.Progress.MarkedBatchNumbers)
	require.Equal(t, []string{"a", "b", "c"}, h.listControlPayloads())

	certificate := ledger.Certificate{Checkpoint: output.Progress.Executed, Shares: make([]ledger.Share, 1)}
	h.apply(h.makeNextRecord(agentlog.Record{Certificates: []ledger.Certificate{certificate}}))
	require.NoError(t, h.replica.Query(t.Context(), func(query *replica.Query) error {
		built, err := prover.ProveEntry(t.Context(), query, contract.Private, put)
		require.NoError(t, err)
		require.EqualValues(t, 1, built.Private.BatchNumber, "the first anchor after the put never reached the chain")
		return nil
	}))

	promoted := h.consortium.Config.Clone()
	promoted.Epoch += 2
	require.NotEqual(t, pending.ComputeStatement(h.consortium.Config).Epoch, pending.ComputeStatement(promoted).Epoch,
		"after a promotion, the old signature is neither valid nor evidence")
}

// Bit N of lostMask says whether the lost history or the new one supplies batch N after the disk's snapshot. Even
// batches are in the control sequence.
func TestRetriesInBothSequencesRunOnceAfterARollback(t *testing.T) {
	requests := []string{"a", "CSQU3054383", "b", "MSCU1234566"}
	for lostMask := range 1 << len(requests) {
		t.Run(fmt.Sprintf("%04b", lostMask), func(t *testing.T) {
			h := newControlHarness(t, consortium.RuleVersion6)
			createBatch := func(index int) ledger.Batch {
				if index%2 == 0 {
					return h.signWithKeyOf("company0", h.createBatch(makeControlRequest(requests[index])))
				}
				return h.createNamedBatch(requests[index])
			}
			h.flush()
			snapshot, logLength := h.fs.CrashClone(vfs.CrashCloneCfg{}), len(h.log)
			var ordered []ledger.Batch
			for index := range requests {
				ordered = append(ordered, createBatch(index))
			}

			h.fs, h.log = snapshot, h.log[:logLength]
			require.NoError(t, h.crash())
			h.startTerm(time.Second)
			h.applyBarrier()
			for index := range requests {
				if retry := createBatch((index + 2) % len(requests)); lostMask&(1<<index) == 0 {
					ordered[index] = retry
				}
			}
			h.weave(1, ordered...)
			require.Equal(t, lostMask != 0, len(h.getProgress().UnknownBatches) > 0, "the company notices the rollback")

			h.restorePresentState()
			h.weave(2, append(h.reloadOutbox(), h.signWithKeyOf("company0", h.createBatch(makeControlRequest("c"))))...)
			require.Empty(t, h.applyBarrier().Outbox)
			require.ElementsMatch(t, []string{"a", "b", "c"}, h.listControlPayloads())
			require.ElementsMatch(t, []string{requests[1], requests[3]}, h.listExecutedContainers())
			h.requireAuditPasses()
		})
	}
}

// The backup precedes the upgrade, so the retry and the lost batch are in different sequences.
func TestRestoreRemovesARetryFromTheOtherSequence(t *testing.T) {
	h := newControlHarness(t, consortium.RuleVersion5)
	upgrade := governance.Change{RuleVersion: consortium.RuleVersion6}
	h.flush()
	backup, logLength := h.fs.CrashClone(vfs.CrashCloneCfg{}), len(h.log)
	h.apply(h.enactChange(upgrade)...)
	lost := h.createBatch(makeControlRequest("a"))

	h.fs, h.log, h.epoch = backup, h.log[:logLength], 0
	require.NoError(t, h.crash())
	h.restorePresentState()
	require.EqualValues(t, 1, h.createBatch(makeControlRequest("a")).Number)
	h.apply(h.enactChange(upgrade)...)
	require.Len(t, h.weave(3, lost).Requests, 1)
	h.weave(4, h.reloadOutbox()...)
	require.Equal(t, []string{"a"}, h.listControlPayloads())
}

// The disk's snapshot precedes the upgrade, so the retry is in the data sequence, and displaces no lost batch.
func TestRetryAfterARollbackAcrossTheUpgradeApprovesOnceAndRevealsTheRollback(t *testing.T) {
	for _, isLostBatchFirst := range []bool{false, true} {
		h := newControlHarness(t, consortium.RuleVersion5)
		upgrade := governance.Change{RuleVersion: consortium.RuleVersion6}
		request := encodeRequest(contract.Shared, "proposal", h.makeTransaction(governance.Name, governance.Operation{
			Kind: governance.KindPropose, Epoch: 1, Change: governance.Change{FaultCount: new(0)},
		}))
		h.flush()
		snapshot, logLength := h.fs.CrashClone(vfs.CrashCloneCfg{}), len(h.log)
		h.apply(h.enactChange(upgrade)...)
		lost := h.signWithKeyOf("company0", h.createBatch(request))

		h.fs, h.log, h.epoch = snapshot, h.log[:logLength], 0
		require.NoError(t, h.crash())
		h.startTerm(time.Second)
		h.applyBarrier()
		h.createBatch(request)
		h.apply(h.enactChange(upgrade)...)
		ordered := append(h.reloadOutbox(), lost)
		require.Equal(t, []uint64{1, firstControlNumber}, listNumbers(ordered))
		if isLostBatchFirst {
			slices.Reverse(ordered)
		}
		h.weave(3, ordered[0])
		h.weave(4, ordered[1])

		require.NotEmpty(t, h.getProgress().UnknownBatches)
		var codes []string
		for _, entry := range h.readEntries(contract.Shared) {
			if entry.Origin == "company0" && entry.Transaction.Contract == governance.Name {
				codes = append(codes, entry.Outcome.Code)
			}
		}
		require.Equal(t, []string{"", governance.CodeAlreadyApproved}, codes)
		for _, pending := range h.reloadOutbox() {
			require.Zero(t, pending.TransactionCount, "the request would get a third entry")
		}
	}
}
