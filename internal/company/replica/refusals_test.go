package replica_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

func (h *harness) findRefusal(id string) (refusal *replica.Refusal) {
	require.NoError(h, h.replica.Query(h.Context(), func(query *replica.Query) error {
		refusal = query.FindRefusal(replica.NewRequestKey(id))
		return nil
	}))
	return refusal
}

func encodeRefusal(id string, isFinal bool, transactions ...ledger.Transaction) []byte {
	_, digest := replica.Request{}.Encode(transactions)
	return replica.Refusal{Key: replica.NewRequestKey(id), Digest: digest, Reason: "why", IsFinal: isFinal}.EncodeRecord()
}

func TestFinalRefusalStopsEveryLaterCopy(t *testing.T) {
	h := newHarnessWithApplyRules5(t)
	registration := h.makeRegistration()
	ids := []string{makeUUIDv7(h.stamp.Time), "undated"}
	for _, id := range ids {
		h.apply(encodeDeferred(id, registration), encodeRefusal(id, true, registration), encodeDeferred(id, registration))
	}
	require.Empty(t, h.listDeferredRequests())
	h.flush()
	require.NoError(t, h.crash())
	for _, id := range ids {
		require.Equal(t, "why", h.findRefusal(id).Reason)
		require.Equal(t, replica.PhaseRefused, h.apply(encodeRequest(contract.Shared, id, registration)).Requests[0].Phase)
	}
	for range 30 {
		h.advanceTime(requestWindow / 10)
		for _, id := range ids {
			h.apply(encodeRequest(contract.Shared, id, registration))
		}
	}
	require.Zero(t, h.getProgress().OutboxBatchCount)
	for _, id := range ids {
		require.Nil(t, h.findRefusal(id))
	}
}

func TestRefusalStopsNoEarlierCopyAndNoOtherContents(t *testing.T) {
	h := newDeferringHarness(t, consortium.RuleVersion3)
	registration := h.makeRegistration()
	h.apply(encodeRequest(contract.Shared, "earlier", registration))
	require.Equal(t, replica.PhaseQueued, h.apply(encodeRefusal("earlier", true, registration)).Requests[0].Phase)
	require.Nil(t, h.findRefusal("earlier"))

	h.apply(encodeRefusal("corrected", true, registration))
	require.Equal(t, replica.PhaseApplied, h.applyPut("corrected").Phase)

	h.apply(encodeDeferred("dropped", registration), encodeRefusal("dropped", false, registration))
	require.Empty(t, h.listDeferredRequests())
	require.False(t, h.findRefusal("dropped").IsFinal)
	repeated := h.apply(encodeRequest(contract.Shared, "dropped", registration))
	require.Equal(t, replica.PhaseQueued, repeated.Requests[0].Phase)
}

func TestFullRefusalTableForgetsNoLiveRefusal(t *testing.T) {
	h := newHarnessWithApplyRules5(t)
	var records [][]byte
	for index := range 4096 {
		records = append(records, encodeRefusal(strconv.Itoa(index), true))
	}
	h.apply(records...)
	require.Empty(t, h.apply(encodeRefusal("excess", true)).Requests)
	require.NotNil(t, h.findRefusal("0"))
	h.advanceTime(2 * requestWindow)
	require.Equal(t, replica.PhaseRefused, h.apply(encodeRefusal("excess", true)).Requests[0].Phase)
}
