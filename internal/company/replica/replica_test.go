package replica_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestFenceDropsRecordsOfAnOldBarrierOrAfterAGap(t *testing.T) {
	h := newHarness(t)
	h.applyBarrier()
	write := agentlog.Record{Writes: []global.Write{{Key: 1, Value: []byte("vote")}}}
	deposed := h.makeNextRecord(write)
	h.applyBarrier()
	require.False(t, findEvent[agentlog.RecordApplied](t, h.apply(deposed)).IsAccepted)
	h.sequence++
	require.False(t, findEvent[agentlog.RecordApplied](t, h.apply(h.makeNextRecord(write))).IsAccepted)
	require.Empty(t, h.applyBarrier().Writes)
	require.True(t, findEvent[agentlog.RecordApplied](t, h.apply(h.makeNextRecord(write))).IsAccepted)
	require.Equal(t, write.Writes, h.applyBarrier().Writes)
}

func TestApplyTakesOnlyAnOriginsNextBatch(t *testing.T) {
	h := newHarness(t)
	h.applyBarrier()
	first, conflicting, second := makeBatch(
		"company1",
		1,
		h.makeRegistration(),
	), makeBatch(
		"company1",
		1,
	), makeBatch("company1", 2)
	output := h.weave(1, second, first, conflicting, makeBatch("stranger", 1), second, first)
	require.Equal(t, []ledger.BatchHeader{first.BatchHeader, second.BatchHeader},
		findEvent[agentlog.SlotApplied](t, output).Batches)
	require.Equal(t, uint64(3), output.Progress.Applied.Size)
	require.Equal(t, uint64(1), h.weave(3, makeBatch("company1", 3)).Progress.Applied.Slot, "slot 2 is missing")
}

func TestDisplacedBatchTakesANewNumber(t *testing.T) {
	h := newHarness(t)
	h.applyBarrier()
	own := findEvent[agentlog.BatchCreated](t, h.apply(encodeRequest(contract.Shared, "a", h.makeRegistration()))).Batch
	output := h.weave(1, makeBatch("company0", 1))
	require.Empty(t, output.Requests)
	renumbered := findEvent[agentlog.BatchCreated](t, output).Batch
	require.Equal(t, uint64(2), renumbered.Number)
	require.Equal(t, own.Body, renumbered.Body)
	require.True(t, h.weave(2, renumbered).Requests[0].Outcomes[0].IsCommitted())
}

func TestLaterGenerationRecognizesABatchThatALostOneHasRenumbered(t *testing.T) {
	checkRenumberedBatchIsRecognized(t, consortium.RuleVersion2, 0)
	checkRenumberedBatchIsRecognized(t, consortium.RuleVersion3, 1)
}

// expectedRecoveredCount is the number of request ids that the company recovers from a batch after its backup.
func checkRenumberedBatchIsRecognized(t *testing.T, ruleVersion, expectedRecoveredCount int) {
	h := newHarnessWithVersion(t, ruleVersion)
	startGeneration := func() {
		require.NoError(t, h.replica.ActivateLatestRules())
		require.NoError(t, h.replica.StartGeneration(uint64(len(h.log)), replica.NewLineageSeed(0)))
		h.applyBarrier()
	}
	submit := func(id string) ledger.Batch {
		return findEvent[agentlog.BatchCreated](t, h.apply(encodeRequest(contract.Shared, id, h.makeRegistration()))).Batch
	}
	h.applyBarrier()
	startGeneration()
	submit("in the backup")
	h.flush()
	backup := h.fs.CrashClone(vfs.CrashCloneCfg{})
	lost := submit("after the backup")
	displacing := makeBatch("company0", 1)
	renumbered := findEvent[agentlog.BatchCreated](t, h.weave(1, displacing)).Batch

	h.fs = backup
	require.NoError(t, h.crash())
	startGeneration()
	// These have the same transactions as the others, and give the first batch another number than it had.
	submit("new 1")
	submit("new 2")
	require.Empty(t, h.weave(1, displacing).Requests)
	require.Len(t, h.weave(2, lost).Requests, expectedRecoveredCount)
	settled := h.weave(3, renumbered).Requests
	require.Len(t, settled, 1)
	require.Equal(t, replica.NewRequestKey("in the backup"), settled[0].Key)
	require.Equal(t, replica.PhaseApplied, settled[0].Phase)

	outbox := h.applyBarrier().Outbox
	require.Len(t, outbox, 2)
	require.Len(t, h.weave(4, outbox...).Requests, 2)
}

func TestRestoreRecognizesABatchThatRuleVersion2HasRenumbered(t *testing.T) {
	h := newHarness(t)
	h.applyBarrier()
	require.NoError(t, h.replica.StartGeneration(uint64(len(h.log)), replica.NewLineageSeed(0)))
	h.applyBarrier()
	h.apply(encodeRequest(contract.Shared, "in the backup", h.makeRegistration()))
	h.flush()
	backup := h.fs.CrashClone(vfs.CrashCloneCfg{})
	lost := findEvent[agentlog.BatchCreated](t, h.apply(encodeRequest(contract.Shared, "lost", h.makeRegistration())))
	displacing := makeBatch("company0", 1)
	renumbered := findEvent[agentlog.BatchCreated](t, h.weave(1, displacing)).Batch

	h.fs = backup
	require.NoError(t, h.crash())
	require.NoError(t, h.replica.ActivateLatestRules())
	require.NoError(t, h.replica.StartGeneration(uint64(len(h.log)), replica.NewLineageSeed(0)))
	h.applyBarrier()
	h.weave(1, displacing)
	h.weave(2, lost.Batch)
	h.weave(3, renumbered)
	outbox := h.applyBarrier().Outbox
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Zero(t, len(outbox), "batches that are sent again") })
}

func TestRestoreOfARuleVersion1LedgerWithholdsSendersAndKeepsRequestIDs(t *testing.T) {
	h := newHarness(t)
	h.entryVersion = 1
	firstIndex := h.apply(h.makePut("named", "1")).Requests[0].FirstIndex
	require.NoError(t, h.replica.ActivateLatestRules())
	require.NoError(t, h.replica.StartGeneration(uint64(len(h.log)), replica.NewLineageSeed(0)))
	require.NoError(t, h.crash())
	h.entryVersion = 0
	require.Equal(t, firstIndex, h.apply(h.makePut("named", "1")).Requests[0].FirstIndex)
	findEvent[agentlog.BatchCreated](t, h.apply(h.makeSharedRequest("new")))
	for _, entry := range h.readEntries(contract.Private) {
		require.Empty(t, entry.Senders)
	}
}

func TestEpochEndsWithTheApprovingSlot(t *testing.T) {
	h := newHarness(t)
	h.applyBarrier()
	proposal := h.makeTransaction(governance.Name,
		governance.Operation{Kind: governance.KindPropose, Change: quotaChange})
	output := h.weave(1, makeBatch("company1", 1, proposal), makeBatch("company2", 1, proposal),
		makeBatch("company3", 1, proposal))
	last := findEvent[agentlog.SlotApplied](t, output)
	require.Equal(t, uint64(1), last.NextConfig.Epoch)
	require.Equal(t, last.Checkpoint, h.weave(2, makeBatch("company1", 2)).Progress.Applied)

	require.NoError(t, h.replica.BeginFlush()())
	h.crashAndReplay()
	output = h.apply(
		h.makeNextRecord(agentlog.Record{Certificates: []ledger.Certificate{{Checkpoint: last.Checkpoint}}}))
	require.Equal(t, 5, findEvent[agentlog.EpochStarted](t, output).Config.Members[0].Quota)
	require.Equal(t, last.Checkpoint, h.weave(2, makeBatch("company1", 2)).Progress.Applied, "a weave of epoch 0")
	entries := h.readEntries(contract.Shared)
	require.Equal(t, last.NextConfig.Encode(), entries[len(entries)-1].Config)
}

// The ledger does not record when a certificate arrived, so an audit could not reproduce an outcome that depends on it.
func TestPrivateTransactionSeesTheConfigurationAtItsPosition(t *testing.T) {
	h := newHarness(t, epochContract{})
	h.apply(replica.EncodeActivationRecord(replica.Rules{Contracts: map[string]int{"epoch": 1}}))
	h.applyBarrier()
	readEpoch := func(requestID string) []byte {
		output := h.apply(encodeRequest(contract.Private, requestID, ledger.Transaction{Contract: "epoch"}))
		return output.Requests[0].Outcomes[0].Output
	}
	require.Equal(t, []byte{0}, readEpoch("before the slot"))
	proposal := h.makeTransaction(governance.Name,
		governance.Operation{Kind: governance.KindPropose, Change: quotaChange})
	h.weave(1, makeBatch("company1", 1, proposal), makeBatch("company2", 1, proposal),
		makeBatch("company3", 1, proposal))
	require.Equal(t, []byte{1}, readEpoch("before the certificate"))
	require.NoError(t, h.replica.BeginFlush()())
	h.crashAndReplay()
	require.Equal(t, []byte{1}, readEpoch("after a restart"))
}

func TestCertificateOfAnotherChainPausesTheSharedLane(t *testing.T) {
	h := newHarness(t)
	h.applyBarrier()
	checkpoint := h.weave(1).Progress.Applied
	checkpoint.Root[0]++
	require.ErrorIs(t, h.certify(checkpoint).Progress.SharedPause, replica.ErrDiverged)
	h.flush()
	h.crashAndReplay()
	require.ErrorIs(t, h.getProgress().SharedPause, replica.ErrDiverged)
}

func TestCrashAtAnyFlushRebuildsTheSameLedger(t *testing.T) {
	const stepCount = 7
	for flushStep := range stepCount {
		h := newHarness(t)
		var batch ledger.Batch
		for index, step := range [stepCount]func(){
			func() { h.applyBarrier() },
			func() { h.apply(h.makePut("a", "1")) },
			func() {
				output := h.apply(encodeRequest(contract.Shared, "b", h.makeRegistration()))
				batch = findEvent[agentlog.BatchCreated](t, output).Batch
			},
			func() { h.apply(h.makeNextRecord(agentlog.Record{Blocks: []global.Block{global.NewBlock(2, nil)}})) },
			func() { h.weave(1, batch) },
			func() { h.apply(encodeRequest(contract.Shared, "c", h.makeRegistration())) },
			func() { h.apply(h.makePut("a", "1"), h.makePut("d", "2")) },
		} {
			if step(); index == flushStep {
				require.NoError(t, h.replica.BeginFlush()())
			}
		}
		snapshot := h.applyBarrier().Snapshot
		private, shared := h.readEntries(contract.Private), h.readEntries(contract.Shared)
		h.crashAndReplay()
		require.Equal(t, private, h.readEntries(contract.Private))
		require.Equal(t, shared, h.readEntries(contract.Shared))
		require.Equal(t, snapshot, h.applyBarrier().Snapshot)
	}
}

func FuzzApply(f *testing.F) {
	f.Add(encodeAgentRecord(agentlog.Record{Nonce: 1}))
	f.Add(encodeRequest(contract.Shared, "a", ledger.Transaction{Contract: "custody", Payload: []byte{1, 1}}))
	f.Add(
		encodeRequest(contract.Private, uuid.Nil.String(), ledger.Transaction{Contract: "records", Payload: []byte{1}}))
	f.Fuzz(func(t *testing.T, record []byte) {
		h := newHarness(t)
		if output, err := h.tryApply(record); err == nil {
			require.Equal(t, uint64(1), output.Progress.AppliedIndex)
		}
	})
}

// quotaChange ends the epoch with its last approval.
var quotaChange = governance.Change{Update: []governance.Update{{Name: "company0", Quota: new(5)}}}
