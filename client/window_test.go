package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

const modelCallBytes = 20_000

// laneModel connects one lane of a Client to a node that answers calls in order, no sooner than after latency.
type laneModel struct {
	client  Client
	kind    laneKind
	latency time.Duration
	queue   []*call
}

// runLoad offers and answers up to the given numbers of calls in each millisecond.
func (m *laneModel) runLoad(duration time.Duration, offeredCount, capacity int) (answeredCount, refusedCount int) {
	m.client.options.MaxPendingBytes = DefaultMaxPendingBytes
	for range duration / time.Millisecond {
		for range offeredCount {
			if m.client.reserveLocked(m.client.lifetime, m.kind, modelCallBytes, false) != nil {
				refusedCount++
				continue
			}
			m.queue = append(m.queue, &call{lane: m.kind, chargedBytes: modelCallBytes, sendTime: time.Now()})
		}
		time.Sleep(time.Millisecond)
		for range capacity {
			if len(m.queue) > 0 && time.Since(m.queue[0].sendTime) >= m.latency {
				m.client.handleReplyLocked(m.queue[0], &nerovav1.Reply{})
				m.queue = m.queue[1:]
				answeredCount++
			}
		}
	}
	return answeredCount, refusedCount
}

func TestOverloadedLaneKeepsTheNodeBusyAndItsBacklogShort(t *testing.T) {
	for kind := range laneCount {
		for _, latency := range []time.Duration{5 * time.Millisecond, 1300 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				model := &laneModel{kind: kind, latency: latency}
				model.runLoad(20*time.Second, 2, 1)
				answeredCount, _ := model.runLoad(10*time.Second, 2, 1)
				require.Equal(t, 10_000, answeredCount)
				backlog := time.Duration(len(model.queue)) * time.Millisecond
				require.InEpsilon(t, latency+queueDelays[kind], backlog, 0.2)
			})
		}
	}
}

func TestWindowRefusesNothingInABurstOrAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		model := &laneModel{latency: 5 * time.Millisecond}
		model.runLoad(5*time.Second, 2, 1)
		model.runLoad(2*enforcementTime, 1, 20)
		for _, phase := range []struct {
			duration               time.Duration
			offeredCount, capacity int
		}{{time.Millisecond, 3000, 20}, {time.Second, 1, 20}, {3 * time.Second, 1, 0}, {time.Second, 1, 20}} {
			_, refusedCount := model.runLoad(phase.duration, phase.offeredCount, phase.capacity)
			require.Zero(t, refusedCount, phase)
		}
	})
}

func TestPauseAfterARefusalDoesNotGrowWhileCallsSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		closed := &Client{isClosed: true}
		for range 5 {
			closed.mutex.Lock()
			closed.throttleCallLocked(&call{})
			closed.handleReplyLocked(&call{}, &nerovav1.Reply{})
			require.Equal(t, minOverloadPause, closed.lanes[lanePrivate].pause)
			closed.mutex.Unlock()
			time.Sleep(maxOverloadPause)
		}
	})
}
