package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// laneModel sends calls of 16 KiB to a node that completes them in order.
type laneModel struct {
	lane
	now    time.Time
	queued []*call
}

// run simulates duration at the given numbers of calls in each 10 ms.
func (m *laneModel) run(
	duration time.Duration, offeredCount, capacity int,
) (completedCount, refusedCount int, maxLatency time.Duration) {
	for endTime := m.now.Add(duration); m.now.Before(endTime); m.now = m.now.Add(10 * time.Millisecond) {
		for range min(capacity, len(m.queued)) {
			answered := m.queued[0]
			m.window.recordResponse(m.now, answered, m.pendingBytes, DefaultMaxPendingBytes)
			m.pendingBytes, m.queued = m.pendingBytes-answered.chargedBytes, m.queued[1:]
			completedCount, maxLatency = completedCount+1, max(maxLatency, m.now.Sub(answered.queueTime))
		}
		for range offeredCount {
			if !m.hasRoom(16<<10, DefaultMaxPendingBytes) {
				refusedCount++
				continue
			}
			m.pendingBytes += 16 << 10
			m.queued = append(m.queued, &call{chargedBytes: 16 << 10, queueTime: m.now, precedingBytes: m.pendingBytes})
		}
	}
	return completedCount, refusedCount, maxLatency
}

func TestOverloadedLaneKeepsTheNodeBusyWithAShortBacklog(t *testing.T) {
	model := laneModel{now: time.Unix(1_800_000_000, 0)}
	_, _, maxLatency := model.run(5*time.Second, 4, 2)
	require.Less(t, maxLatency, 2*time.Second)
	completedCount, _, maxLatency := model.run(time.Minute, 4, 2)
	require.Equal(t, 12_000, completedCount)
	require.Less(t, maxLatency, 500*time.Millisecond)

	model.run(2*time.Second, 1, 2)
	require.Zero(t, model.window.limitBytes)
}

func TestBacklogOfAnOutageRefusesNothing(t *testing.T) {
	model := laneModel{now: time.Unix(1_800_000_000, 0)}
	for _, capacity := range []int{2, 0, 2, 2} {
		_, refusedCount, _ := model.run(10*time.Second, 1, capacity)
		require.Zero(t, refusedCount)
	}
}
