package replica_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/replica"
)

// version1Keyspaces hold the request ids of rule version 1, and their expiry buckets.
const version1Keyspaces = "rux"

func TestJournalHasTheRequestIDsOfRuleVersion1(t *testing.T) {
	h := newHarness(t)
	h.entryVersion = 1
	h.applyBarrier()
	h.applyPuts("expired", 1000)
	h.advanceTime(requestWindow / 2)
	h.applyPuts("closed bucket", 1000)
	datedID := makeUUIDv7(h.stamp.Time)
	first := h.applyPut(datedID) // Its bucket closes after the activation.
	h.entryVersion = 0
	h.activateLatestRules()
	h.advanceTime(requestWindow * 3 / 4)
	h.requireExactRebuild(version1Keyspaces)
	retry := h.applyPut(datedID)
	require.Equal(t, first.FirstIndex, retry.FirstIndex)
	require.True(t, retry.IsVersion1)
}

func TestRestoreRefusesTheLostRequestIDsOfRuleVersion1(t *testing.T) {
	for _, ruleVersion := range []int{1, 5} {
		h := newHarness(t)
		h.entryVersion = 1
		h.applyBarrier()
		lostIDs := []string{"undated", makeUUIDv7(h.stamp.Time), makeUUIDv7(h.stamp.Time.Add(requestWindow / 2))}
		for _, id := range lostIDs {
			require.Equal(t, replica.PhaseApplied, h.applyPut(id).Phase)
		}
		if h.entryVersion = 0; ruleVersion > 1 {
			h.apply(replica.EncodeActivationRecord(replica.Rules{Version: ruleVersion}))
		}
		h.flush()
		require.ErrorIs(t, h.rebuildAlone(version1Keyspaces), replica.ErrRowsLost)
		require.NoError(t, h.restoreDiscarded(failFetch))
		require.NoError(t, h.replica.ExpireRepeatedWrites(t.Context(), requestWindow,
			h.replica.GetFirstIDTimeAfter(h.stamp.Time), h.replica.GetLastIDTime(), failFetch))
		h.restorePresentState()
		require.NoError(t, h.crash())

		for _, id := range lostIDs {
			require.Equal(t, replica.PhaseExpired, h.applyPut(id).Phase, "%s under rule version %d", id, ruleVersion)
		}
		h.stamp.Time = time.Now().Add(time.Second)
		for _, id := range []string{"new", makeUUIDv7(h.stamp.Time)} {
			require.Equal(t, replica.PhaseApplied, h.apply(h.makePut(id, "other")).Requests[0].Phase, id)
		}
	}
}
