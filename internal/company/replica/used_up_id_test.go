package replica_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

func (h *harness) findRequestOrDeferral(id string) (state replica.RequestState) {
	require.NoError(h, h.replica.Query(h.Context(), func(query *replica.Query) error {
		state, _ = query.FindRequestOrDeferral(replica.NewRequestKey(id))
		return nil
	}))
	return state
}

func TestRefusalOfADeferredRequestUsesUpItsIDUnderRuleVersion2(t *testing.T) {
	h := newDeferringHarness(t, consortium.RuleVersion2)
	registration := h.makeRegistration()
	h.apply(encodeRefusal("second", true), encodeRefusal("not deferred", true, registration))
	for _, id := range []string{"first", "second"} {
		h.apply(encodeDeferred(id, registration))
		require.Equal(t, replica.PhaseRefused, h.apply(encodeRefusal(id, true, registration)).Requests[0].Phase)
	}
	h.advanceTime(3 * requestWindow)
	h.requireExactRebuild("f")

	for _, id := range []string{"first", "second"} {
		refused := h.findRequestOrDeferral(id)
		require.Equal(t, replica.PhaseRefused, refused.Phase)
		require.Equal(t, "why", refused.Refusal.Reason)
		require.Equal(t, refused, h.applyPut(id).RequestState, "other contents get the conflict")
		h.apply(encodeDeferred(id, registration, registration))
		require.Empty(t, h.listDeferredRequests())
	}
	require.Zero(t, h.findRequestOrDeferral("not deferred").Phase)
	require.Equal(t, replica.PhaseApplied, h.applyPut("not deferred").Phase)
}
