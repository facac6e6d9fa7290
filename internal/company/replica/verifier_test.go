package replica_test

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

// newTariffHarnesses returns a harness for each rate of a shared tariffContract. Their blocks are equal.
func newTariffHarnesses(t *testing.T, rates ...byte) (harnesses []*harness) {
	for _, rate := range rates {
		h := newHarness(t, tariffContract{scope: contract.Shared, rate: rate})
		harnesses = append(harnesses, h)
		h.stamp = harnesses[0].stamp
		h.applyBarrier()
	}
	return harnesses
}

func (h *harness) makeTariffWeave(slot uint64) agentlog.Weave {
	block := ledger.Block{Time: h.stamp.Time.UnixMilli(), Batches: []ledger.Batch{makeBatch("company1", slot, tariffCall)}}
	return agentlog.Weave{Block: global.NewBlock(slot, block.Encode())}
}

func (h *harness) makeWeaveRecord(weaves ...agentlog.Weave) []byte {
	return h.makeNextRecord(agentlog.Record{Weaves: weaves})
}

// executeTaskWithDemand executes the next task, which then reports flushDemand.
func (h *harness) executeTaskWithDemand(flushDemand float64) replica.Progress {
	task := h.replica.TakeSharedTask()
	require.NotNil(h, task)
	task.Execute()
	task.SetFlushDemand(flushDemand)
	output, err := h.replica.FinishSharedTask(task)
	require.NoError(h, err)
	return output.Progress
}

func TestLongCatchUpMarksNoUnverifiedSlot(t *testing.T) {
	h := newTariffHarnesses(t, 7)[0]
	var weaves []agentlog.Weave
	for slot := range uint64(agentlog.MaxUncertifiedCount + 2) {
		weaves = append(weaves, h.makeTariffWeave(slot+1))
	}
	progress := h.apply(h.makeWeaveRecord(weaves...)).Progress
	require.EqualValues(t, len(weaves), progress.Executed.Slot)
	require.Zero(t, progress.Applied.Slot)
}

func TestFetchedSlotIsVerifiedByItsCertifiedRoot(t *testing.T) {
	harnesses := newTariffHarnesses(t, 2, 2, 7)
	others, correct, wrong := harnesses[0], harnesses[1], harnesses[2]
	weave := others.makeTariffWeave(1)
	weave.SetCertifiedRoot(others.apply(others.makeWeaveRecord(weave)).Progress.Executed.Root)

	require.EqualValues(t, 1, correct.apply(correct.makeWeaveRecord(weave)).Progress.Applied.Slot)
	require.True(t, correct.replica.CanFlushSharedLane())

	progress := wrong.apply(wrong.makeWeaveRecord(weave)).Progress
	require.ErrorIs(t, progress.SharedPause, replica.ErrDiverged)
	require.Zero(t, progress.Applied.Slot)
}

func TestUnverifiedResultsAreNotFlushedAtAnyDemand(t *testing.T) {
	harnesses := newTariffHarnesses(t, 2, 7)
	others, h := harnesses[0], harnesses[1]
	expected := others.apply(others.makeWeaveRecord(others.makeTariffWeave(1))).Progress.Executed
	_, err := h.tryApply(h.makeWeaveRecord(h.makeTariffWeave(1)))
	require.NoError(t, err)
	h.executeTaskWithDemand(10)
	h.flush()

	h.customContracts = others.customContracts
	h.crashAndReplay()
	require.Equal(t, expected, h.certify(expected).Progress.Applied)
}

func TestSharedLaneWaitsForAFlushAtACertifiedSlot(t *testing.T) {
	harnesses := newTariffHarnesses(t, 2, 2)
	others, h := harnesses[0], harnesses[1]
	var checkpoints []ledger.Checkpoint
	for slot := uint64(1); slot <= 4; slot++ {
		weave := others.makeTariffWeave(slot)
		checkpoints = append(checkpoints, others.apply(others.makeWeaveRecord(weave)).Progress.Executed)
		_, err := h.tryApply(h.makeWeaveRecord(weave))
		require.NoError(t, err)
		if slot == 1 {
			h.executeTaskWithDemand(2)
		}
	}
	require.False(t, h.replica.HasSharedWork())

	certificates := []ledger.Certificate{{Checkpoint: checkpoints[2]}}
	_, err := h.tryApply(h.makeNextRecord(agentlog.Record{Certificates: certificates}))
	require.NoError(t, err)
	require.Equal(t, checkpoints[2], h.executeTaskWithDemand(2).Verified)
	require.False(t, h.replica.HasSharedWork())
	require.True(t, h.replica.CanFlushSharedLane())
	h.flush()
	require.Equal(t, checkpoints[3], h.executeTaskWithDemand(2).Executed)

	// Without a certificate, the barrier expires.
	_, err = h.tryApply(h.makeWeaveRecord(h.makeTariffWeave(5)))
	require.NoError(t, err)
	require.False(t, h.replica.HasSharedWork())
	for range 8 {
		h.replica.ExpireFlushBarrier()
	}
	require.True(t, h.replica.HasSharedWork())
}

// A follower can apply the leader's markers before it has executed the slot of their certificate.
func TestFollowerShowsNoMarkedSlotThatItHasNotVerified(t *testing.T) {
	harnesses := newTariffHarnesses(t, 2, 7)
	leader, follower := harnesses[0], harnesses[1]
	weave := leader.makeTariffWeave(1)
	leader.apply(leader.makeWeaveRecord(weave))
	output, err := leader.tryApply(leader.makeNextRecord(agentlog.Record{
		Certificates: []ledger.Certificate{{Checkpoint: leader.getProgress().Executed}},
	}))
	require.NoError(t, err)
	progress := follower.apply(append([][]byte{follower.makeWeaveRecord(weave)}, output.LaneRecords...)...).Progress
	require.EqualValues(t, 1, progress.Applied.Slot)
	require.EqualValues(t, 1, progress.Executed.Slot)
	require.Zero(t, progress.Verified.Slot)

	for _, read := range []func(*replica.Query) error{
		func(query *replica.Query) error {
			_, err := query.GetEntry(contract.Shared, 2)
			return err
		},
		func(query *replica.Query) error {
			query.GetState("tariff").Get([]byte("rate"))
			return nil
		},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		require.Error(t, follower.replica.Query(ctx, read))
		cancel()
	}
}

func TestFollowerFarBehindTheMarkersFlushesNoUnverifiedResult(t *testing.T) {
	harnesses := newTariffHarnesses(t, 2, 2, 7)
	leader, correct, wrong := harnesses[0], harnesses[1], harnesses[2]
	var weaves []agentlog.Weave
	for slot := range uint64(2 * agentlog.MaxUncertifiedCount) {
		weaves = append(weaves, leader.makeTariffWeave(slot+1))
	}
	leader.certify(leader.apply(leader.makeWeaveRecord(weaves...)).Progress.Executed)
	for _, follower := range []*harness{correct, wrong} {
		for index, data := range leader.log {
			_, err := follower.replica.Apply(uint64(index+1), data)
			require.NoError(t, err)
		}
		follower.flush()
		require.NoError(t, follower.crash())
		for follower.replica.HasSharedWork() {
			follower.executeTaskWithDemand(2)
		}
		require.Less(t, follower.getProgress().Executed.Slot, uint64(agentlog.MaxUncertifiedCount))
	}
	require.True(t, correct.replica.CanFlushSharedLane())
	require.False(t, wrong.replica.CanFlushSharedLane())
	require.ErrorIs(t, wrong.getProgress().SharedPause, replica.ErrDiverged)

	wrong.flush()
	wrong.customContracts = leader.customContracts
	require.NoError(t, wrong.crash())
	require.NoError(t, wrong.replica.DrainSharedLane())
	require.Equal(t, leader.getProgress().Executed, wrong.getProgress().Verified)
}

// restartWithUnmarkedSlot restarts from a flush that holds slot 1 without its marker. That slot has no custom call.
func (h *harness) restartWithUnmarkedSlot() {
	_, err := h.tryApply(h.makeWeave(1, makeBatch("company1", 1, h.makeRegistration())))
	require.NoError(h, err)
	require.Zero(h, h.executeTaskWithDemand(0).Applied.Slot)
	h.flush()
	require.NoError(h, h.crash())
}

func TestRestartUnderRuleVersion1MarksWithoutACertificate(t *testing.T) {
	h := newHarness(t)
	h.consortium, h.fs = consortiumtest.NewWithVersion(consortium.RuleVersion1, "pbft", 4, 1), vfs.NewCrashableMem()
	require.NoError(t, h.crash())
	h.applyBarrier()
	h.restartWithUnmarkedSlot()
	require.EqualValues(t, 2, h.weave(2).Progress.Applied.Slot)
}

func TestRestartWithCustomCodeMarksOtherSlotsWithoutACertificate(t *testing.T) {
	h := newTariffHarnesses(t, 2)[0]
	h.restartWithUnmarkedSlot()
	require.EqualValues(t, 2, h.weave(2).Progress.Applied.Slot)
}

func TestFetchedSlotWithoutCustomCallsVerifiesTheFlushedSlots(t *testing.T) {
	harnesses := newTariffHarnesses(t, 2, 2)
	others, h := harnesses[0], harnesses[1]
	// A fetched root lets the lane flush the custom call, and the restart forgets that root.
	first := others.makeTariffWeave(1)
	first.SetCertifiedRoot(others.apply(others.makeWeaveRecord(first)).Progress.Executed.Root)
	_, err := h.tryApply(h.makeWeaveRecord(first))
	require.NoError(t, err)
	h.executeTaskWithDemand(0)
	h.flush()
	require.NoError(t, h.crash())
	progress := h.apply().Progress
	require.EqualValues(t, 1, progress.Executed.Slot)
	require.Zero(t, progress.Applied.Slot)

	weave := agentlog.Weave{Block: global.NewBlock(2, ledger.Block{Time: h.stamp.Time.UnixMilli()}.Encode())}
	weave.SetCertifiedRoot(others.apply(others.makeWeaveRecord(weave)).Progress.Executed.Root)
	require.EqualValues(t, 2, h.apply(h.makeWeaveRecord(weave)).Progress.Applied.Slot)
}

func TestMarkersOfManySlotsAreSplitIntoRecords(t *testing.T) {
	h := newTariffHarnesses(t, 2)[0]
	var weaves []agentlog.Weave
	for slot := range uint64(agentlog.MaxUncertifiedCount) {
		weaves = append(weaves, h.makeTariffWeave(slot+1))
	}
	executed := h.apply(h.makeWeaveRecord(weaves...)).Progress.Executed
	certificates := []ledger.Certificate{{Checkpoint: executed}}
	output, err := h.tryApply(h.makeNextRecord(agentlog.Record{Certificates: certificates}))
	require.NoError(t, err)
	for _, record := range output.LaneRecords {
		require.Less(t, len(record), 65<<10)
	}
	require.Equal(t, executed, h.apply(output.LaneRecords...).Progress.Applied)
}
