package replica_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

// restorePresentState restores the harness from a backup that has its whole log.
func (h *harness) restorePresentState() {
	require.NoError(h, h.replica.BeginRestore(consortium.NewRestoreID(2, uint64(len(h.log)))))
	require.NoError(h, h.replica.StartGeneration(uint64(len(h.log)), replica.NewLineageSeed(0)))
	h.applyBarrier()
}

func (h *harness) makeWrite(write records.Write, conditions ...records.VersionCondition) ledger.Transaction {
	operation := records.Operation{Writes: []records.Write{write}, VersionConditions: conditions}
	return h.makeTransaction(records.Name, operation)
}

// makeLinkedPuts returns the prepared and the deferred record of a request with a linked put for each of keys.
func (h *harness) makeLinkedPuts(id string, keys ...string) (prepared, deferred []byte) {
	transactions := []ledger.Transaction{h.makeRegistration()}
	for _, key := range keys {
		transactions = append(transactions, h.makeWrite(records.Write{Key: key}))
	}
	header := replica.Request{Scope: contract.Shared, Key: replica.NewRequestKey(id)}
	prepared, _ = header.EncodeLinked(transactions)
	return prepared, header.EncodeDeferred(transactions, true)
}

// runOutbox restarts the replica, weaves its outbox, and returns the outcome codes of all linked writes.
func (h *harness) runOutbox() (codes []string) {
	h.flush()
	require.NoError(h, h.crash())
	config, batches := h.consortium.Config, h.applyBarrier().Outbox
	signer := consortium.NewSigner(config.ComputeID(), h.consortium.Keys[0])
	for index := range batches {
		batches[index].Signature = signer.Sign(batches[index].ComputeStatement(config))
	}
	h.weave(1, batches...)
	for _, entry := range h.readEntries(contract.Private) {
		if entry.LinkedIndex != 0 {
			codes = append(codes, entry.Outcome.Code)
		}
	}
	return codes
}

func (h *harness) requireSameStateAfterRebuild() {
	h.flush()
	expectedRows := h.readRows()
	h.removeStateFiles(h.listStateFiles("p")...)
	require.NoError(h, h.replica.Reload(func() error { return storage.Discard(h.fs, "ledger") }))
	require.NoError(h, h.restoreDiscarded(failFetch))
	require.Equal(h, expectedRows, h.readRows())
}

func TestWriteAfterARestoreSupersedesThePendingLinkedWritesOfItsRecord(t *testing.T) {
	booking := []records.Write{{Key: "booking"}}
	for name, test := range map[string]struct {
		operation    records.Operation
		expectedCode string
	}{
		"put":    {records.Operation{Writes: booking}, records.CodeVersionMismatch},
		"delete": {records.Operation{Writes: []records.Write{{Key: "booking", Delete: true}}}, records.CodeVersionMismatch},
		"increment": {
			records.Operation{Increments: []records.Increment{{Key: "booking", By: 1, Max: math.MaxInt64}}},
			records.CodeVersionMismatch,
		},
		"rejected put": {
			records.Operation{Writes: booking, VersionConditions: []records.VersionCondition{{Key: "booking", Version: 9}}}, "",
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, isDeferred := range []bool{false, true} {
				h := newDeferringHarness(t, consortium.RuleVersion3)
				prepared, pending := h.makeLinkedPuts("pending", "booking", "invoice", "booking", "invoice")
				if !isDeferred {
					pending = prepared
				}
				h.apply(pending)
				h.restorePresentState()
				require.NoError(t, h.crash())
				h.apply(encodeRequest(contract.Private, "later", h.makeTransaction(records.Name, test.operation)))
				h.restorePresentState()
				h.apply(prepared)
				require.Equal(t, []string{test.expectedCode, "", test.expectedCode, ""}, h.runOutbox(), isDeferred)
				h.requireAuditPasses()
				h.requireSameStateAfterRebuild()
			}
		})
	}
}

func TestLinkedWriteAfterARestoreSupersedesADeferredOne(t *testing.T) {
	h := newDeferringHarness(t, consortium.RuleVersion3)
	prepared, deferred := h.makeLinkedPuts("pending", "booking")
	h.apply(deferred)
	h.restorePresentState()
	header := replica.Request{Scope: contract.Shared, Key: replica.NewRequestKey("later")}
	registration := custody.Operation{Kind: custody.KindRegister, Container: formatContainer(1)}
	later, _ := header.EncodeLinked(
		[]ledger.Transaction{h.makeTransaction(custody.Name, registration), h.makeWrite(records.Write{Key: "booking"})})
	h.apply(later, prepared)
	require.Equal(t, []string{"", records.CodeVersionMismatch}, h.runOutbox())
}

func TestRequestWithTheIDOfADiscardedOneIsNotSuperseded(t *testing.T) {
	h := newDeferringHarness(t, consortium.RuleVersion3)
	prepared, deferred := h.makeLinkedPuts("pending", "booking")
	h.apply(deferred)
	h.restorePresentState()
	discarded := h.listDeferredRequests()[0]
	h.apply(h.makePut("later", "1"), replica.EncodeDiscardRecord(discarded.Key, discarded.Digest), prepared)
	require.Equal(t, []string{""}, h.runOutbox())
}

func TestApprovalCountsOnlyInItsEpochAndUntilTheNextRestore(t *testing.T) {
	h := newDeferringHarness(t, consortium.RuleVersion3)
	require.Equal(t, replica.Restore{ID: consortium.FoundingRestoreID}, h.getProgress().Restore)
	h.restorePresentState()
	id := h.getProgress().Restore.ID
	h.apply(replica.EncodeApprovalRecord(1))
	require.Equal(t, replica.Restore{ID: id}, h.getProgress().Restore)

	h.certify(h.weave(1, h.makeEpochChange()...).Progress.Applied)
	h.apply(replica.EncodeApprovalRecord(1))
	h.flush()
	require.NoError(t, h.crash())
	require.Equal(t, replica.Restore{ID: id, ApprovalEpoch: 1}, h.getProgress().Restore)
	h.restorePresentState()
	require.Zero(t, h.getProgress().Restore.ApprovalEpoch)
}

func TestLinkedWritesOfADeferredRequestRunIfTheLostGenerationHasCommittedItsTransfer(t *testing.T) {
	for name, test := range map[string]struct {
		isSuperseded, hasOtherContents bool
		expectedCodes                  []string
	}{
		"pending":        {expectedCodes: []string{"", ""}},
		"superseded":     {isSuperseded: true, expectedCodes: []string{records.CodeVersionMismatch, ""}},
		"other contents": {hasOtherContents: true},
	} {
		t.Run(name, func(t *testing.T) {
			lost, h := newDeferringHarness(t, consortium.RuleVersion3), newDeferringHarness(t, consortium.RuleVersion3)
			prepared, deferred := h.makeLinkedPuts("pending", "booking", "invoice")
			if test.hasOtherContents {
				prepared, _ = h.makeLinkedPuts("pending", "other", "invoice")
			}
			h.apply(deferred)
			h.restorePresentState()
			if test.isSuperseded {
				h.applyPut("later")
			}
			event := h.weave(1, lost.createBatch(prepared)).Requests[0]
			require.Equal(t, 2, event.LinkedCount)
			require.Equal(t, test.hasOtherContents, event.FirstLinkedIndex == 0)
			require.Equal(t, event.RequestState, h.apply(prepared).Requests[0].RequestState)
			require.Empty(t, h.listDeferredRequests())
			var codes []string
			for _, entry := range h.readEntries(contract.Private) {
				if entry.LinkedIndex != 0 {
					codes = append(codes, entry.Outcome.Code)
				}
			}
			require.Equal(t, test.expectedCodes, codes)
			h.requireSameStateAfterRebuild()
		})
	}
}
