package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// restoreWithoutIDs restores a ledger that has no journal and has lost its ids, at the time of the last log entry.
func (h *harness) restoreWithoutIDs() {
	h.flush()
	require.ErrorIs(h, h.rebuildAlone("dn"), replica.ErrRowsLost)
	require.NoError(h, h.restoreDiscarded(failFetch))
	require.NoError(h, h.replica.ExpireRepeatedWrites(h.Context(), requestWindow,
		h.replica.GetFirstIDTimeAfter(h.stamp.Time), h.replica.GetLastIDTime(), failFetch))
}

func TestLostIDIsRefusedAlthoughALaterLeaderHadASlowClock(t *testing.T) {
	h := newHarnessWithApplyRules5(t)
	h.apply(h.makePut("lost", "1"))
	h.stamp.Time = h.stamp.Time.Add(-2 * requestWindow)
	for index := range 20 {
		h.apply(h.makePut(fmt.Sprint("slow", index), "2"))
	}
	h.stamp.Time = h.stamp.Time.Add(2 * requestWindow)
	h.restoreWithoutIDs()
	for id, value := range map[string]string{"lost": "1", "slow0": "2"} {
		require.Equal(t, replica.PhaseExpired, h.apply(h.makePut(id, value)).Requests[0].Phase, id)
	}
}

func TestLostIDIsRefusedAlthoughTheRestoreHasAFastClock(t *testing.T) {
	h := newHarnessWithVersion(t, consortium.RuleVersion3)
	h.stamp.Time = time.Now().Add(-3 * requestWindow)
	h.applyBarrier()
	h.applyPut("lost")
	h.restoreWithoutIDs()
	require.Equal(t, replica.PhaseExpired, h.applyPut("lost").Phase)
}

func TestLostIDGetsNoFinalRefusal(t *testing.T) {
	h := newHarnessWithApplyRules5(t)
	h.applyPut("lost")
	h.restoreWithoutIDs()
	require.Equal(t, replica.PhaseExpired, h.apply(encodeRefusal("lost", true)).Requests[0].Phase)
	require.Equal(t, replica.PhaseRefused, h.apply(encodeRefusal(makeUUIDv7(h.stamp.Time), true)).Requests[0].Phase)
}

func TestLostIDThatIsDatedFarAheadIsRefusedAfterAWindow(t *testing.T) {
	h := newHarness(t)
	h.applyBarrier()
	lostID := makeUUIDv7(h.stamp.Time.Add(6 * requestWindow))
	require.Equal(t, replica.PhaseApplied, h.applyPut(lostID).Phase)
	h.restoreWithoutIDs()
	require.Equal(t, replica.PhaseExpired, h.applyPut(lostID).Phase)

	h.advanceTime(2 * requestWindow)
	phase := h.applyPut(lostID).Phase
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, replica.PhaseExpired, phase) })
}

func TestLostIDsThatNoJournalHasRefuseNoNewWrite(t *testing.T) {
	h := newHarnessWithApplyRules5(t)
	h.applyPut(makeUUIDv7(h.stamp.Time.Add(requestWindow / 24)))
	h.applyPut(makeUUIDv7(h.stamp.Time.Add(30 * requestWindow)))
	h.restoreWithoutIDs()
	phase := h.applyPut(makeUUIDv7(h.stamp.Time.Add(time.Second))).Phase
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, replica.PhaseApplied, phase) })
}

func TestLostSharedIDThatNoJournalHasRunsOnce(t *testing.T) {
	h := newHarnessWithApplyRules5(t)
	ids := []string{"undated", makeUUIDv7(h.stamp.Time.Add(6 * requestWindow)), "second batch"}
	first := h.weave(1, h.createBatch(h.makeSharedRequest(ids[0]), h.makeSharedRequest(ids[1]))).Requests
	first = append(slices.Clone(first),
		h.weave(2, h.createBatch(h.makeSharedRequest(ids[2]), h.makeLinkedRequest("linked"))).Requests...)
	h.restoreWithoutIDs()
	h.advanceTime(2 * requestWindow)
	for _, id := range ids {
		expected := first[slices.IndexFunc(first,
			func(event replica.RequestEvent) bool { return event.Key == replica.NewRequestKey(id) })]
		require.Equal(t, expected.RequestState, h.apply(h.makeSharedRequest(id)).Requests[0].RequestState)
	}
	require.Equal(t, replica.PhaseExpired, h.apply(h.makeLinkedRequest("linked")).Requests[0].Phase)
}

func TestRequestThatEqualsOnlyWritesOfKnownIDsIsNoPossibleRetry(t *testing.T) {
	h := newHarnessWithApplyRules5(t)
	lostID := makeUUIDv7(h.stamp.Time)
	h.apply(h.makePut(lostID, "lost"), h.makePut("known", "known"))
	h.weave(1, h.createBatch(h.makeSharedRequest("known shared")))
	h.flush()
	firstIndex := len(h.log) + 1
	for _, record := range [][]byte{
		h.makePut("new", "known"), h.makeSharedRequest("new shared"), h.makePut(lostID, "lost"),
	} {
		h.apply(record)
	}
	require.NoError(t, h.crash())
	require.ErrorIs(t, h.rebuildAlone("d"), replica.ErrRowsLost)
	require.NoError(t, h.restoreDiscarded(failFetch))

	detector := h.replica.NewRetryDetector()
	for index := firstIndex; index <= len(h.log); index++ {
		require.NoError(t, detector.AddEntry(uint64(index), h.log[index-1]))
	}
	possibleRetries, err := detector.FindPossibleRetries(t.Context())
	require.NoError(t, err)
	require.Equal(t, map[uint64]uint64{uint64(len(h.log)): 1}, possibleRetries)
}
