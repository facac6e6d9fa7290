package replica_test

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

func makeUUIDv7(at time.Time) string {
	id := uuid.Must(uuid.NewV7())
	copy(id[:6], binary.BigEndian.AppendUint64(nil, uint64(at.UnixMilli()))[2:])
	return id.String()
}

func TestRepeatedRequestTakesEffectOnce(t *testing.T) {
	h := newHarness(t)
	first := h.apply(h.makePut("a", "1")).Requests[0]
	require.Len(t, first.Outcomes, 1)
	size := h.getProgress().PrivateSize
	output := h.apply(h.makePut("a", "1"), h.makePut("a", "2"))
	require.Equal(t, first.RequestState, output.Requests[0].RequestState)
	require.Equal(t, first.RequestState, output.Requests[1].RequestState)
	require.Equal(t, size, output.Progress.PrivateSize)

	shared := encodeRequest(contract.Shared, "b", h.makeRegistration())
	require.Equal(t, 1, findEvent[agentlog.BatchCreated](t, h.apply(shared, shared)).Batch.TransactionCount)
	require.Empty(t, h.apply(shared).Agent)
}

func TestRequestIDsExpireByElapsedTimeUnderRuleVersion1(t *testing.T) {
	h := newHarness(t)
	h.entryVersion = 1
	dated := makeUUIDv7(h.stamp.Time)
	firstIndex := h.apply(h.makePut("named", "1"), h.makePut(dated, "1")).Requests[0].FirstIndex
	h.advanceTime(time.Second)
	h.advanceTime(requestWindow - time.Second)
	require.Equal(t, firstIndex, h.apply(h.makePut("named", "1")).Requests[0].FirstIndex)
	h.advanceTime(2 * time.Second)
	h.entryVersion = 0
	require.Greater(t, h.apply(h.makePut("named", "1")).Requests[0].FirstIndex, firstIndex)
	require.Equal(t, replica.PhaseExpired, h.apply(h.makePut(dated, "1")).Requests[0].Phase)

	h.stamp.Time = h.stamp.Time.Add(-requestWindow)
	require.Equal(t, replica.PhaseExpired, h.apply(h.makePut(dated, "1")).Requests[0].Phase,
		"after the clock jumped back")
}

func TestUndatedSharedIDOfRuleVersion1OutlastsItsWindow(t *testing.T) {
	h := newHarness(t)
	h.entryVersion = 1
	h.applyBarrier()
	shared := encodeRequest(contract.Shared, "gate-4711", h.makeRegistration())
	first := h.weave(1, findEvent[agentlog.BatchCreated](t, h.apply(shared)).Batch).Requests[0]
	h.entryVersion = 0
	h.apply(replica.EncodeActivationRecord(replica.Rules{Version: replica.LatestRuleVersion}))
	h.flush()
	require.NoError(t, h.crash())
	h.advanceTime(2 * requestWindow)
	require.Equal(t, first.RequestState, h.apply(shared).Requests[0].RequestState)
}

func TestClockJumpForgetsNoRequest(t *testing.T) {
	h := newHarness(t)
	first := h.apply(h.makePut("a", "1")).Requests[0]
	h.advanceTime(time.Second)
	now := h.stamp.Time
	h.stamp.Time = now.AddDate(70, 0, 0)
	require.Equal(t, first.RequestState, h.apply(h.makePut("a", "1")).Requests[0].RequestState)
	h.stamp.Time = now
	require.Equal(t, replica.PhaseApplied, h.apply(h.makePut(makeUUIDv7(now), "1")).Requests[0].Phase)
}

// A node sends a request again when the leader changes, so one call can put two copies in the log.
func TestRequestRefusedAsExpiredNeverRuns(t *testing.T) {
	h := newHarness(t)
	h.entryVersion = 1
	now := h.stamp.Time
	put := h.makePut(makeUUIDv7(now), "1")
	h.stamp.Time = now.Add(2 * requestWindow)
	require.Equal(t, replica.PhaseExpired, h.apply(put).Requests[0].Phase)
	h.stamp.Time = now
	require.Equal(t, replica.PhaseExpired, h.apply(put).Requests[0].Phase, "under a leader with a correct clock")
	h.advanceTime(time.Second)
	h.advanceTime(2 * requestWindow)
	h.stamp.Time = now
	require.Equal(t, replica.PhaseExpired, h.apply(put).Requests[0].Phase, "after the id is forgotten")
}

func (h *harness) applyPut(id string) replica.RequestEvent {
	return h.apply(h.makePut(id, "1")).Requests[0]
}

func TestRequestIDsExpireByWholeBuckets(t *testing.T) {
	h := newHarness(t)
	h.applyBarrier()
	dated, shared := makeUUIDv7(h.stamp.Time), encodeRequest(contract.Shared, "gate-4711", h.makeRegistration())
	firstNamed, firstDated, lateCopy := h.applyPut("named"), h.applyPut(dated), h.makePut("named", "1")
	firstShared := h.weave(1, findEvent[agentlog.BatchCreated](t, h.apply(shared)).Batch).Requests[0]
	h.advanceTime(requestWindow)
	require.Equal(t, firstNamed.RequestState, h.applyPut("named").RequestState)
	require.Equal(t, firstDated.RequestState, h.applyPut(dated).RequestState)
	h.flush()
	h.advanceTime(requestWindow / 10)
	h.crashAndReplay()
	require.Empty(t, h.apply(lateCopy).Requests)
	require.Greater(t, h.applyPut("named").FirstIndex, firstNamed.FirstIndex)
	require.Equal(t, replica.PhaseExpired, h.applyPut(dated).Phase)
	require.Equal(t, firstShared.RequestState, h.apply(shared).Requests[0].RequestState)
}

func TestRequestAfterALongIdleTimeRuns(t *testing.T) {
	h := newHarness(t)
	for _, id := range []string{"first", "second", "third", "fourth"} {
		h.stamp.Time, h.stamp.Elapsed = h.stamp.Time.Add(9*requestWindow), 9*requestWindow
		require.Len(t, h.applyPut(id).Outcomes, 1)
		require.Len(t, h.applyPut(makeUUIDv7(h.stamp.Time)).Outcomes, 1)
	}
}

// Clients' clocks are wrong by any amount, and the leader's for up to a window at a time.
func TestWrongClocksNeitherRepeatNorRefuseRequests(t *testing.T) {
	offsets := []time.Duration{0, 0, 0, -3 * requestWindow, requestWindow / 2, 3 * requestWindow, 720 * requestWindow}
	for seed := range uint64(len(offsets)) {
		h, random := newHarness(t), rand.New(rand.NewPCG(seed, 0))
		now, leaderOffset := h.stamp.Time, offsets[seed]
		var ids []string
		runTimes := map[string]time.Time{}
		for step := range 600 {
			if step%30 == 29 {
				leaderOffset = offsets[random.IntN(len(offsets))] * time.Duration(step/30%2)
			}
			now = now.Add(time.Minute)
			h.stamp.Time, h.stamp.Elapsed = now.Add(leaderOffset), time.Minute
			clientOffset := offsets[random.IntN(len(offsets))]
			if id := makeUUIDv7(now.Add(clientOffset)); h.applyPut(id).Phase == replica.PhaseApplied {
				ids, runTimes[id] = append(ids, id), now
			} else {
				require.Negative(t, clientOffset, "seed %d, step %d", seed, step)
			}
			retried := ids[random.IntN(len(ids))]
			event := h.applyPut(retried)
			require.Nil(t, event.Outcomes, "seed %d, step %d", seed, step)
			if now.Sub(runTimes[retried]) <= requestWindow {
				require.Equal(t, replica.PhaseApplied, event.Phase, "seed %d, step %d", seed, step)
			}
		}
		if offsets[seed] == 0 {
			require.Greater(t, h.getProgress().ForgottenIDTime, now.Add(-4*requestWindow).UnixMilli())
		}
	}
}
