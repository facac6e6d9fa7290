package intake

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/platform/pacing"
)

// diskModel is a disk whose operations overlap, and start at a limited rate.
type diskModel struct {
	latency time.Duration
	// operationsPerSecond is unlimited if 0.
	operationsPerSecond int
	nextStartTime       time.Time
}

// startWrite returns when a write ends.
func (d *diskModel) startWrite(now time.Time) time.Time {
	if d.nextStartTime.After(now) {
		now = d.nextStartTime
	}
	if d.operationsPerSecond > 0 {
		d.nextStartTime = now.Add(time.Second / time.Duration(d.operationsPerSecond))
	}
	return now.Add(d.latency)
}

type pacingResult struct {
	entriesPerSecond int
	// meanLatency is that of the private requests.
	meanLatency time.Duration
}

// simulateLoad describes 12 simulated seconds after a warm-up, in which each entry takes two writes of disk.
// addRecords runs every 100 microseconds.
func simulateLoad(disk diskModel, utilization float64, addRecords func(*Core)) (result pacingResult) {
	const step, measuredTime = 100 * time.Microsecond, 12 * time.Second
	var meter pacing.Meter
	for range 20 {
		meter.RecordUtilization(utilization)
	}
	now, core := time.Unix(1_800_000_000, 0), &Core{RequestWindow: time.Hour, GetQueueing: meter.GetQueueing}
	core.SetLeader(now, true)
	type commit struct {
		endTimes     [2]time.Time
		requestCount int
	}
	var commits []commit
	entryCount, requestCount, pendingSum := 0, 0, 0
	for startTime := now.Add(time.Second); now.Before(startTime.Add(measuredTime)); now = now.Add(step) {
		if now.Equal(startTime) {
			entryCount, requestCount, pendingSum = 0, 0, 0
		}
		for ; len(commits) > 0 && !commits[0].endTimes[1].After(now); commits = commits[1:] {
			proposeTime := core.HandleApplied(now).ProposeTime
			for _, endTime := range commits[0].endTimes {
				meter.RecordDiskWrite(now, endTime.Sub(proposeTime))
			}
			requestCount += commits[0].requestCount
		}
		addRecords(core)
		queuedCount := len(core.private.records)
		if _, isDue := core.TakeProposal(now); isDue {
			entryCount++
			endTimes := [2]time.Time{disk.startWrite(now), disk.startWrite(now)}
			commits = append(commits, commit{endTimes, queuedCount - len(core.private.records)})
		}
		pendingSum += len(core.private.records)
		for _, pending := range commits {
			pendingSum += pending.requestCount
		}
	}
	// Little's law gives the mean latency.
	meanLatency := step * time.Duration(pendingSum) / time.Duration(max(requestCount, 1))
	return pacingResult{entryCount / int(measuredTime.Seconds()), meanLatency}
}

var privateRequest = makeRequest(contract.Private, "id", 0)

func addPrivateRequest(core *Core) { core.AddRequest(1, privateRequest) }

func TestSlowButIdleDiskIsPacedOnlyByAFractionOfItsLatency(t *testing.T) {
	for _, latency := range []time.Duration{2 * time.Millisecond, 8 * time.Millisecond} {
		result := simulateLoad(diskModel{latency: latency}, 0.1, addPrivateRequest)
		require.InEpsilon(t, 4*time.Second/latency, result.entriesPerSecond, 0.05)
		require.Less(t, result.meanLatency, latency*6/5)
	}
}

func TestDiskWithFewOperationsGetsNoStandingQueue(t *testing.T) {
	for _, operationsPerSecond := range []int{3000, 1000, 500} {
		for _, latency := range []time.Duration{200 * time.Microsecond, time.Millisecond, 2 * time.Millisecond} {
			operationTime := time.Second / time.Duration(operationsPerSecond)
			result := simulateLoad(diskModel{latency: latency, operationsPerSecond: operationsPerSecond}, 0.1, addPrivateRequest)
			// The best interval is two operations. A request then waits for half of it, and for the start of the second write.
			bestLatency := latency + 2*operationTime
			require.Less(t, result.meanLatency, bestLatency*3/2, "%d operations a second of %v", operationsPerSecond, latency)
			require.LessOrEqual(t, 2*result.entriesPerSecond, operationsPerSecond)
		}
	}
}

func TestBusierProcessorsGetFewerEntries(t *testing.T) {
	countEntries := func(utilization float64) int {
		return simulateLoad(diskModel{latency: time.Millisecond}, utilization, addPrivateRequest).entriesPerSecond
	}
	require.Greater(t, countEntries(0.25), 3000)
	require.InDelta(t, 800, countEntries(0.5), 20)
	require.InDelta(t, 125, countEntries(1), 5)
}

func TestSequentialClientIsNotPacedOnBusyProcessors(t *testing.T) {
	require.Equal(t, 1000, simulateLoad(diskModel{latency: time.Millisecond}, 1, func(core *Core) {
		if len(core.inFlight)+len(core.private.records) == 0 {
			addPrivateRequest(core)
		}
	}).entriesPerSecond)
}

func TestMarkerJoinsTheNextPacedEntry(t *testing.T) {
	const utilization = 0.65
	disk, step := diskModel{latency: time.Millisecond}, 0
	result := simulateLoad(disk, utilization, func(core *Core) {
		addPrivateRequest(core)
		if step++; step%77 == 0 {
			require.Empty(t, core.lane.records)
			core.AddLaneRecords([][]byte{[]byte("marker")})
		}
	})
	require.InDelta(t, simulateLoad(disk, utilization, addPrivateRequest).entriesPerSecond, result.entriesPerSecond, 1)
}

func TestMarkerOfAnIdleLeaderIsNotPaced(t *testing.T) {
	require.Equal(t, 1000, simulateLoad(diskModel{latency: time.Millisecond}, 1, func(core *Core) {
		if len(core.inFlight)+len(core.lane.records) == 0 {
			core.AddLaneRecords([][]byte{[]byte("marker")})
		}
	}).entriesPerSecond)
}

func TestBatchIntervalOfBlockedLinksDelaysNoPrivateRequest(t *testing.T) {
	disk := diskModel{latency: 2 * time.Millisecond, operationsPerSecond: 3000}
	handoff, step := makeRequest(contract.Shared, "handoff", 0), 0
	result := simulateLoad(disk, 0.5, func(core *Core) {
		core.SetMinBatchInterval(time.Minute)
		if step++; step%100 == 0 {
			core.AddRequest(2, handoff)
		}
		addPrivateRequest(core)
	})
	require.InEpsilon(t, simulateLoad(disk, 0.5, addPrivateRequest).meanLatency, result.meanLatency, 0.01)
}
