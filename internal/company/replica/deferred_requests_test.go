package replica_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func newDeferringHarness(t *testing.T, ruleVersion int) *harness {
	h := newHarnessWithVersion(t, ruleVersion)
	h.applyBarrier()
	h.apply(replica.EncodeActivationRecord(replica.Rules{Version: replica.LatestRuleVersion}))
	return h
}

func encodeDeferred(id string, transactions ...ledger.Transaction) []byte {
	header := replica.Request{Scope: contract.Shared, Key: replica.NewRequestKey(id), Credential: "gate"}
	return header.EncodeDeferred(transactions, false)
}

func (h *harness) listDeferredRequests() (requests []*replica.DeferredRequest) {
	require.NoError(h, h.replica.Query(h.Context(), func(query *replica.Query) error {
		requests = query.ListDeferredRequests(0)
		return nil
	}))
	return requests
}

func TestDeferredRequestReservesItsIDUntilItIsPrepared(t *testing.T) {
	h := newDeferringHarness(t, consortium.RuleVersion3)
	id, registration := makeUUIDv7(h.stamp.Time), h.makeRegistration()
	require.Empty(t, h.apply(encodeDeferred(id, registration), encodeDeferred(id)).Agent)
	h.applyPut(makeUUIDv7(h.stamp.Time))
	h.flush()
	require.NoError(t, h.crash())
	listed := h.listDeferredRequests()
	require.Len(t, listed, 1)
	require.Equal(t, id, listed[0].Key.GetID())
	require.Equal(t, "gate", listed[0].Credential)
	require.Equal(t, []ledger.Transaction{registration}, listed[0].ListTransactions())

	h.advanceTime(2 * requestWindow)
	h.advanceTime(2 * requestWindow)
	require.GreaterOrEqual(t, h.getProgress().ForgottenIDTime, listed[0].Key.GetTime())
	require.Equal(t, replica.PhaseDeferred, h.applyPut(id).Phase, "other contents")
	prepared := h.apply(encodeRequest(contract.Shared, id, registration))
	require.Equal(t, 1, findEvent[agentlog.BatchCreated](t, prepared).Batch.TransactionCount)
	h.apply(encodeDeferred(id, registration))
	require.Empty(t, h.listDeferredRequests())
}

func TestDeferredRequestEndsWithItsDiscardOrARestore(t *testing.T) {
	for _, ruleVersion := range []int{consortium.RuleVersion2, consortium.RuleVersion3} {
		h := newDeferringHarness(t, ruleVersion)
		h.apply(encodeDeferred("a", h.makeRegistration()), encodeDeferred("b", h.makeRegistration()))
		listed := h.listDeferredRequests()
		h.apply(replica.EncodeDiscardRecord(listed[0].Key, listed[0].Digest),
			replica.EncodeDiscardRecord(listed[1].Key, replica.RequestDigest{}))
		require.Equal(t, listed[1:], h.listDeferredRequests(), "rule version %d", ruleVersion)
		if ruleVersion == consortium.RuleVersion2 {
			require.NoError(t, h.replica.StartGeneration(uint64(len(h.log)), replica.NewLineageSeed(0)))
			require.Empty(t, h.listDeferredRequests())
		}
	}
}

func TestRestoreKeepsADeferredRequest(t *testing.T) {
	h := newDeferringHarness(t, consortium.RuleVersion3)
	executedID, registration := makeUUIDv7(h.stamp.Time), h.makeRegistration()
	h.apply(encodeDeferred(executedID, registration), encodeDeferred("waiting", h.makeRegistration()))
	listed := h.listDeferredRequests()
	h.flush()
	backup, logLength := h.fs.CrashClone(vfs.CrashCloneCfg{}), len(h.log)
	lost := h.createBatch(encodeRequest(contract.Shared, executedID, registration))

	h.fs, h.log = backup, h.log[:logLength]
	require.NoError(t, h.crash())
	require.NoError(t, h.replica.StartGeneration(uint64(len(h.log)), replica.NewLineageSeed(0)))
	h.applyBarrier()
	require.Equal(t, listed, h.listDeferredRequests())
	h.advanceTime(2 * requestWindow)
	h.advanceTime(2 * requestWindow)
	h.weave(1, lost)
	require.Equal(t, listed[1:], h.listDeferredRequests(), "the lost generation has run the first")
	h.advanceTime(2 * requestWindow)
	h.advanceTime(2 * requestWindow)
	require.Empty(t, h.apply(encodeRequest(contract.Shared, executedID, registration)).Agent)
}

func TestRestoreKeepsADeferredRequestUnderRuleVersion2(t *testing.T) {
	h := newDeferringHarness(t, consortium.RuleVersion2)
	h.apply(encodeDeferred("in the backup", h.makeRegistration()))
	require.Len(t, h.listDeferredRequests(), 1)
	require.NoError(t, h.replica.StartGeneration(uint64(len(h.log)), replica.NewLineageSeed(0)))
	listed := h.listDeferredRequests()
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Len(t, listed, 1) })
}
