package preparation

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

// requestWorkTime gives one slot 20,000 requests a second.
const requestWorkTime = 50 * time.Microsecond

// modelNode runs a workerPool on one slot. Each request uses quotaTime of the company's quota.
type modelNode struct {
	Preparer
	quotaTime, logDelay time.Duration

	mutex sync.Mutex
	// refusalEndTime is when the service admits requests again, and paidTime when the quota has covered them.
	refusalEndTime, paidTime time.Time
	backlogCount, runCount   int
	drainTime                time.Time
	// maxNewDelay is the longest time from a new request's arrival until the quota lets a proposer order it.
	maxNewDelay    time.Duration
	maxWorkerCount int
}

func newModelNode() *modelNode {
	share := admission.ProcessorShare{Lease: admission.PreparationShare.Lease}
	return &modelNode{Preparer: Preparer{Queue: admission.NewProcessorQueue(share)}}
}

func (n *modelNode) measureLoad() (logDelay, debt time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.logDelay, time.Until(n.paidTime)
}

// runTurn blocks for the timeout of the request.
func (n *modelNode) runTurn(parked *turn, _ *slot) (isRefused bool) {
	time.Sleep(requestWorkTime + parked.timeout)
	n.workers.mutex.Lock()
	workerCount := n.workers.workerCount
	n.workers.mutex.Unlock()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	now := time.Now()
	n.runCount, n.maxWorkerCount = n.runCount+1, max(n.maxWorkerCount, workerCount)
	if now.Before(n.refusalEndTime) {
		return true
	}
	n.paidTime = getLaterTime(n.paidTime, now).Add(n.quotaTime)
	if parked.isAdopted {
		n.backlogCount, n.drainTime = n.backlogCount-1, getLaterTime(now, n.paidTime.Add(-time.Second))
	} else {
		n.maxNewDelay = max(n.maxNewDelay, getLaterTime(now, n.paidTime.Add(-time.Second)).Sub(parked.arrivalTime))
	}
	return false
}

func (n *modelNode) addRequest(r *backgroundRequest) {
	r.arrivalTime = time.Now()
	n.workers.addTurn(&turn{backgroundRequest: r}, r.isAdopted, n)
}

// waitUntilIdle outlasts the workers and a pause. The caller may then read the results without the mutex.
func (n *modelNode) waitUntilIdle() {
	time.Sleep(2 * maxPause)
	synctest.Wait()
}

// drainBacklog adds backlogCount requests at once, and newRate a second until those are done. It returns that duration.
func (n *modelNode) drainBacklog(backlogCount, newRate int) time.Duration {
	startTime := time.Now()
	n.backlogCount = backlogCount
	for range backlogCount {
		n.addRequest(&backgroundRequest{isAdopted: true})
	}
	for hasBacklog := true; hasBacklog && time.Since(startTime) < time.Minute; {
		for range newRate / 1000 {
			n.addRequest(&backgroundRequest{})
		}
		time.Sleep(time.Millisecond)
		n.mutex.Lock()
		hasBacklog = n.backlogCount > 0
		n.mutex.Unlock()
	}
	n.waitUntilIdle()
	return n.drainTime.Sub(startTime)
}

func TestBacklogDrainsBesideNewRequestsWithoutDelayingThem(t *testing.T) {
	const backlogCount, newRate = 24_000, 4000
	for name, next := range map[string]struct {
		quotaTime, logDelay time.Duration
		// minRate and maxRate bound the backlog's requests a second.
		minRate, maxRate float64
	}{
		"at the rate of the processor":       {minRate: 0.95 * (20_000 - newRate), maxRate: 20_000},
		"at the rate of the quota":           {quotaTime: 100 * time.Microsecond, minRate: 10_000 - newRate, maxRate: 8000},
		"slowly while the log's delay is up": {logDelay: 2 * maxLogDelay, minRate: 4000, maxRate: 5000},
	} {
		t.Run(name, func(t *testing.T) {
			virtualtime.RunTest(t, func(t *testing.T) {
				node := newModelNode()
				node.quotaTime, node.logDelay = next.quotaTime, next.logDelay
				rate := backlogCount / node.drainBacklog(backlogCount, newRate).Seconds()
				require.Zero(t, node.backlogCount)
				require.GreaterOrEqual(t, rate, next.minRate)
				require.LessOrEqual(t, rate, next.maxRate)
				require.Less(t, node.maxNewDelay, 2*time.Millisecond)
				require.LessOrEqual(t, node.maxWorkerCount, 2)
			})
		})
	}
}

func TestBacklogDrainsWhileNewRequestsUseTheWholeQuota(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		node := newModelNode()
		node.quotaTime = time.Millisecond
		node.drainBacklog(5000, 1000)
		require.Zero(t, node.backlogCount)
	})
}

func TestRefusalsCostOneAttemptForTheWholeBacklog(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const backlogCount, refusalTime = 5000, 10 * time.Second
		node := newModelNode()
		node.refusalEndTime = time.Now().Add(refusalTime)
		require.Less(t, node.drainBacklog(backlogCount, 0), refusalTime+refusalPause+backlogCount*requestWorkTime)
		require.LessOrEqual(t, node.runCount, backlogCount+int(refusalTime/refusalPause))
	})
}

func TestBlockedReadDelaysOtherRequestsOnlyForTheLease(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		node := newModelNode()
		node.addRequest(&backgroundRequest{isAdopted: true, timeout: time.Second})
		time.Sleep(time.Millisecond)
		node.addRequest(&backgroundRequest{})
		node.waitUntilIdle()
		require.Equal(t, 2, node.runCount)
		require.Less(t, node.maxNewDelay, admission.PreparationShare.Lease)
	})
}

func TestOverloadRefusesNewRequestsBeforeTheyAreDeferred(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		node := newModelNode()
		for range 3000 { // Twice the capacity, for 3 s.
			for count := 0; count < 40 && node.workers.checkDelay() == nil; count++ {
				node.addRequest(&backgroundRequest{})
			}
			time.Sleep(time.Millisecond)
		}
		node.waitUntilIdle()
		require.GreaterOrEqual(t, node.runCount, 3*20_000)
		require.Less(t, node.maxNewDelay, maxDeferralDelay)
		require.NoError(t, node.workers.checkDelay())
	})
}
