package intake

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
)

// countEntries returns the entries of one simulated second. addRecords runs every 100 microseconds.
func countEntries(utilization float64, commitLatency time.Duration, addRecords func(*Core)) (entryCount int) {
	now, core := time.Unix(1_800_000_000, 0), &Core{RequestWindow: time.Hour, commitLatency: commitLatency}
	for range 20 {
		core.RecordUtilization(now, utilization)
	}
	core.SetLeader(now, true)
	for range 10_000 {
		now = now.Add(100 * time.Microsecond)
		for len(core.inFlight) > 0 && now.Sub(core.inFlight[0].time) >= commitLatency {
			core.HandleApplied(now)
		}
		addRecords(core)
		if _, isDue := core.TakeProposal(now); isDue {
			entryCount++
		}
	}
	return entryCount
}

func addPrivateRequest(core *Core) { core.AddRequest(1, makeRequest(contract.Private, "id", 0)) }

func TestEntriesAreSpacedByTheUtilizationAndNotByTheDisks(t *testing.T) {
	const utilization = 0.5
	for _, commitLatency := range []time.Duration{time.Millisecond, 8 * time.Millisecond} {
		require.InDelta(t, 1/(utilization*maxEntryInterval.Seconds()),
			countEntries(utilization, commitLatency, addPrivateRequest), 5)
	}
	require.InDelta(t, 1/maxEntryInterval.Seconds(), countEntries(1, time.Millisecond, addPrivateRequest), 5)
	require.InDelta(t, 250*entriesPerCommit, countEntries(0, 4*time.Millisecond, addPrivateRequest), 5)
}

func TestSaturationNeedsBusyProcessorsAndAHighByteRate(t *testing.T) {
	measureLoad := func(utilization float64, byteRate int) *Core {
		now, core := time.Unix(1_800_000_000, 0), &Core{RequestWindow: time.Hour}
		core.SetLeader(now, true)
		const samplesPerSecond = 20
		request := makeRequest(contract.Private, "id", byteRate/samplesPerSecond)
		for range 30 {
			now = now.Add(time.Second / samplesPerSecond)
			core.AddRequest(1, request)
			core.TakeProposal(now)
			core.HandleApplied(now)
			core.RecordUtilization(now, utilization)
		}
		return core
	}
	require.Zero(t, measureLoad(minSaturatedUtilization, maxSaturatedByteRate).GetSaturation())
	require.Zero(t, measureLoad(1, minSaturatedByteRate/2).GetSaturation())
	require.InDelta(t, 0.5, measureLoad(1, (minSaturatedByteRate+maxSaturatedByteRate)/2).GetSaturation(), 0.01)
	require.InDelta(t, 0.5,
		measureLoad((minSaturatedUtilization+maxSaturatedUtilization)/2, maxSaturatedByteRate).GetSaturation(), 0.01)
	require.InEpsilon(t, maxEntryInterval+saturatedEntryDelay,
		measureLoad(1, 2*maxSaturatedByteRate).GetPacingInterval(), 0.01)
}

func TestSequentialClientIsNotPacedOnBusyProcessors(t *testing.T) {
	require.Equal(t, 1000, countEntries(1, time.Millisecond, func(core *Core) {
		if len(core.inFlight)+len(core.private.records) == 0 {
			addPrivateRequest(core)
		}
	}))
}

func TestMarkerJoinsTheNextPacedEntry(t *testing.T) {
	step := 0
	entryCount := countEntries(0.5, time.Millisecond, func(core *Core) {
		addPrivateRequest(core)
		if step++; step%77 == 0 {
			require.Empty(t, core.lane.records)
			core.AddLaneRecords([][]byte{[]byte("marker")})
		}
	})
	require.InDelta(t, countEntries(0.5, time.Millisecond, addPrivateRequest), entryCount, 1)
}

func TestMarkerOfAnIdleLeaderIsNotPaced(t *testing.T) {
	require.Equal(t, 1000, countEntries(1, time.Millisecond, func(core *Core) {
		if len(core.inFlight)+len(core.lane.records) == 0 {
			core.AddLaneRecords([][]byte{[]byte("marker")})
		}
	}))
}
