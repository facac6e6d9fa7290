package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func newDeferringHarness(t *testing.T) *harness {
	h := newHarness(t)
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
	h := newDeferringHarness(t)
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
	h := newDeferringHarness(t)
	h.apply(encodeDeferred("a", h.makeRegistration()), encodeDeferred("b", h.makeRegistration()))
	listed := h.listDeferredRequests()
	h.apply(replica.EncodeDiscardRecord(listed[0].Key, listed[0].Digest),
		replica.EncodeDiscardRecord(listed[1].Key, replica.RequestDigest{}))
	require.Equal(t, listed[1:], h.listDeferredRequests())
	require.NoError(t, h.replica.StartGeneration(uint64(len(h.log))))
	require.Empty(t, h.listDeferredRequests())
}

func TestRestoreKeepsADeferredRequest(t *testing.T) {
	h := newDeferringHarness(t)
	h.apply(encodeDeferred("in the backup", h.makeRegistration()))
	require.Len(t, h.listDeferredRequests(), 1)
	require.NoError(t, h.replica.StartGeneration(uint64(len(h.log))))
	listed := h.listDeferredRequests()
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Len(t, listed, 1) })
}
