package replica_test

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

// enactChange has the other companies enact change in the next two slots. It logs the certificate of the second slot,
// and returns the unapplied marker that starts the next epoch.
func (h *harness) enactChange(change governance.Change) (marker [][]byte) {
	slot := h.getProgress().Applied.Slot
	makeBatches := func(number uint64, makeOperation func(memberIndex int) governance.Operation) (batches []ledger.Batch) {
		for index := 1; index < 4; index++ {
			transaction := h.makeTransaction(governance.Name, makeOperation(index))
			batches = append(batches, makeBatch(h.consortium.Config.Members[index].Name, number, transaction))
		}
		return batches
	}
	h.weave(slot+1, makeBatches(slot+1, func(int) governance.Operation {
		return governance.Operation{Kind: governance.KindPropose, Epoch: h.epoch, Change: change}
	})...)
	var proposals []governance.Proposal
	require.NoError(h, h.replica.Query(h.Context(), func(query *replica.Query) (err error) {
		proposals, err = governance.ListProposals(query.GetScan(governance.Name), h.epoch)
		return err
	}))
	require.Len(h, proposals, 1)
	_, err := h.tryApply(h.makeWeave(slot+2, makeBatches(slot+2, func(index int) governance.Operation {
		return proposals[0].SignReadiness(h.consortium.Config.Members[index].Name, h.consortium.Signers[index])
	})...))
	require.NoError(h, err)
	task := h.replica.TakeSharedTask()
	task.Execute()
	output, err := h.replica.FinishSharedTask(task)
	require.NoError(h, err)
	h.certify(output.Progress.Executed)
	h.epoch++
	return output.LaneRecords
}

func makeUpgradeChange() governance.Change {
	return governance.Change{RuleVersion: consortium.RuleVersion3}
}

func (h *harness) makeRequestsWithLongIDs(count int) (requests [][]byte) {
	for index := range count {
		requests = append(requests, h.makeSharedRequest(fmt.Sprintf("%128d", index)))
	}
	return requests
}

func TestLogEntryThatStartsRuleVersion3CreatesDecodableBatches(t *testing.T) {
	for _, activatesInSameEntry := range []bool{false, true} {
		h := newHarnessWithVersion(t, consortium.RuleVersion2)
		h.applyBarrier()
		activation := replica.EncodeActivationRecord(replica.Rules{Version: replica.LatestRuleVersion})
		if !activatesInSameEntry {
			h.apply(activation)
		}
		marker := h.enactChange(makeUpgradeChange())
		output := h.apply(slices.Concat(h.makeRequestsWithLongIDs(2000), [][]byte{activation}, marker)...)
		require.Equal(t, consortium.RuleVersion3, findEvent[agentlog.EpochStarted](t, output).Config.Version)
		h.flush()
		require.NoError(t, h.crash())
		outbox := h.applyBarrier().Outbox
		_, err := ledger.DecodeBlock(ledger.Block{Batches: outbox}.Encode())
		require.NoError(t, err)
		require.Equal(t, activatesInSameEntry, len(outbox) == 1)
		for _, batch := range outbox {
			require.NotEmpty(t, batch.RequestList)
		}
	}
}

// A company with a disconnected node applies no activation record.
func TestRequestListNeedsNoActivationRecord(t *testing.T) {
	h := newHarnessWithVersion(t, consortium.RuleVersion2)
	h.applyBarrier()
	h.apply(h.enactChange(makeUpgradeChange())...)
	h.apply(h.makeRequestsWithLongIDs(2000)...)
	h.flush()
	require.NoError(t, h.crash())
	outbox := h.applyBarrier().Outbox
	require.Len(t, outbox, 2)
	require.NotEmpty(t, outbox[0].RequestList)
	require.NotEmpty(t, outbox[1].RequestList)
}

func TestRestoredCompanyGivesItsBatchesRequestListsAtTheUpgrade(t *testing.T) {
	h, restore := newRequestListHarness(t, consortium.RuleVersion2)
	restore()
	h.apply(h.makeSharedRequest("before the catch-up"))
	upgraded := findEvent[agentlog.EpochStarted](t, h.apply(h.enactChange(makeUpgradeChange())...))
	require.NotEmpty(t, upgraded.Outbox[0].RequestList)

	newKey := consortiumtest.NewRecoveryKey("rotated").Public().(ed25519.PublicKey)
	rotation := governance.Change{Update: []governance.Update{{Name: "company0", SigningKey: newKey}}}
	rotated := findEvent[agentlog.EpochStarted](t, h.apply(h.enactChange(rotation)...))
	require.Equal(t, upgraded.Outbox[0], rotated.Outbox[0])
}

func TestBatchThatIsPendingAtTheUpgradeHasARequestList(t *testing.T) {
	h, restore := newRequestListHarness(t, consortium.RuleVersion2)
	request, signer := h.makeSharedRequest("pending"), h.consortium.Signers[0]
	before := h.createBatch(request)
	started := findEvent[agentlog.EpochStarted](t, h.apply(h.enactChange(makeUpgradeChange())...))
	require.Len(t, started.Outbox, 1)
	after := started.Outbox[0]
	require.NotEmpty(t, after.RequestList)

	keyring, err := consortium.NewKeyring(h.consortium.ID, started.Config)
	require.NoError(t, err)
	statement := after.ComputeStatement(started.Config)
	before.Signature, after.Signature = signer.Sign(before.ComputeStatement(h.consortium.Config)), signer.Sign(statement)
	require.True(t, after.Verify(keyring))
	require.False(t, before.Verify(keyring))
	evidence := consortium.Evidence{
		Company: after.Origin, Statement: statement, Signature: after.Signature,
		OtherDigest: before.ComputeDigest(), OtherSignature: before.Signature,
	}
	require.Error(t, evidence.Verify(keyring))
	expected := h.weave(3, after).Requests

	restore()
	h.epoch = 0
	h.apply(h.enactChange(makeUpgradeChange())...)
	h.weave(3, after)
	retried := h.apply(request)
	require.Empty(t, retried.Agent)
	require.Equal(t, expected[0].RequestState, retried.Requests[0].RequestState)
}

func TestPendingBatchOfEarlierRulesOfApplyHasARequestListWhateverItsSize(t *testing.T) {
	h := newHarnessWithVersion(t, consortium.RuleVersion2)
	h.applyBarrier()
	requests := h.makeRequestsWithLongIDs(ledger.MaxBatchTransactionCount)
	h.apply(requests...)
	outbox := findEvent[agentlog.EpochStarted](t, h.apply(h.enactChange(makeUpgradeChange())...)).Outbox
	require.Len(t, outbox, 1)
	require.Greater(t, len(outbox[0].RequestList), ledger.MaxRequestListBytes)

	// A second replica stands for a backup from before the requests.
	restored, restore := newRequestListHarness(t, consortium.RuleVersion2)
	restore()
	restored.apply(restored.enactChange(makeUpgradeChange())...)
	restored.weave(3, outbox[0])
	retried := restored.apply(requests...)
	require.Empty(t, retried.Agent)
	require.Len(t, retried.Requests, len(requests))
}

func TestPendingBatchGetsNoRequestListThatExceedsTheContentLimit(t *testing.T) {
	const requestCount = 4000
	h := newHarnessWithVersion(t, consortium.RuleVersion2)
	h.applyBarrier()
	transaction := h.makeRegistration()
	transaction.Payload = make([]byte, 1000)
	var requests [][]byte
	for index := range requestCount {
		requests = append(requests, encodeRequest(contract.Shared, fmt.Sprintf("%128d", index), transaction))
	}
	h.apply(requests...)
	outbox := findEvent[agentlog.EpochStarted](t, h.apply(h.enactChange(makeUpgradeChange())...)).Outbox
	_, err := ledger.DecodeBlock(ledger.Block{Batches: outbox}.Encode())
	require.NoError(t, err)
	require.Equal(t, requestCount, outbox[0].TransactionCount)
	require.Empty(t, outbox[0].RequestList)

	h.flush()
	require.NoError(t, h.crash())
	require.Equal(t, outbox, h.applyBarrier().Outbox)
}

// Each private receipt contains a slot header, and each shared receipt a transaction.
func TestRequestListKeepsEachEntrySmall(t *testing.T) {
	h, _ := newRequestListHarness(t, consortium.RuleVersion3)
	batch := h.createBatch(h.makeRequestsWithLongIDs(900)...)
	batch.Signature = h.consortium.Signers[0].Sign(batch.ComputeStatement(h.consortium.Config))
	h.weave(1, batch)
	var requestList []byte
	for _, entry := range h.readEntries(contract.Shared)[1:] {
		require.Less(t, len(ledger.AppendEntry(nil, &entry)), 400)
		requestList = append(requestList, entry.RequestListPart...)
	}
	require.Equal(t, batch.RequestList, string(requestList))
	h.requireAuditPasses()
}
