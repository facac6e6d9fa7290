package background_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

const stepTime = 500 * time.Microsecond

// modelNode has four processors, and commits every 5 ms.
type modelNode struct {
	budget *background.Budget
	ctx    context.Context
	tasks  sync.WaitGroup
	// getCommitTime takes the share that the jobs have used lately.
	getCommitTime atomic.Pointer[func(usedShare float64) time.Duration]
}

func startModelNode(t *testing.T) *modelNode {
	n := &modelNode{budget: background.NewBudget(4), ctx: t.Context()}
	t.Cleanup(n.tasks.Wait)
	n.tasks.Go(func() {
		const interval = 5 * time.Millisecond
		var usedShare float64
		for previous := time.Duration(0); n.ctx.Err() == nil; time.Sleep(interval) {
			total := n.budget.GetStatistics().WorkTime
			usedShare, previous = usedShare+(float64(total-previous)/float64(interval)-usedShare)/8, total
			if getCommitTime := n.getCommitTime.Load(); getCommitTime != nil {
				n.budget.RecordCommit((*getCommitTime)(usedShare))
			}
		}
	})
	return n
}

// setDisk makes a commit take idleTime, and ten times that while the jobs use more than spareShare.
func (n *modelNode) setDisk(idleTime time.Duration, spareShare float64) {
	n.getCommitTime.Store(new(func(usedShare float64) time.Duration {
		if usedShare > spareShare {
			return 10 * idleTime
		}
		return idleTime
	}))
}

// startJob returns the job's count of steps.
func (n *modelNode) startJob(minShare float64) *atomic.Int64 {
	var stepCount atomic.Int64
	n.tasks.Go(func() {
		for job := n.budget.NewJob(); n.ctx.Err() == nil; job.Yield(minShare) {
			time.Sleep(stepTime)
			stepCount.Add(1)
		}
	})
	return &stepCount
}

// measureShare returns the share that jobs use together during duration.
func measureShare(duration time.Duration, jobs ...*atomic.Int64) float64 {
	var stepCount int64
	for _, job := range jobs {
		stepCount -= job.Load()
	}
	time.Sleep(duration)
	for _, job := range jobs {
		stepCount += job.Load()
	}
	return float64(time.Duration(stepCount)*stepTime) / float64(duration)
}

func TestJobsTogetherUseWhatCommitsLeave(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		n := startModelNode(t)
		n.setDisk(2*time.Millisecond, 0.6)
		time.Sleep(time.Second)
		jobs := []*atomic.Int64{n.startJob(0), n.startJob(0), n.startJob(0), n.startJob(0)}
		require.InDelta(t, 0.28, measureShare(200*time.Millisecond, jobs...), 0.08, "short jobs")
		require.InDelta(t, 0.42, measureShare(10*time.Second, jobs...), 0.15)
		require.Greater(t, measureShare(10*time.Second, jobs[0]), 0.05, "each job gets a part")

		n.setDisk(2*time.Millisecond, 0.1)
		time.Sleep(300 * time.Millisecond)
		require.Less(t, measureShare(time.Second, jobs...), 0.15)

		n.setDisk(2*time.Millisecond, 100)
		time.Sleep(6 * time.Second)
		require.InDelta(t, 2, measureShare(time.Second, jobs...), 0.1, "half of the processors")
	})
}

func TestDiskThatBecomesSlowByItselfLowersTheShareOnlyForSeconds(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		n := startModelNode(t)
		n.setDisk(time.Millisecond, 100)
		time.Sleep(time.Second)
		job := n.startJob(0)
		n.setDisk(30*time.Millisecond, 100)
		time.Sleep(300 * time.Millisecond)
		require.InDelta(t, background.MinShare, measureShare(time.Second, job), 0.01)
		time.Sleep(6 * time.Second)
		require.Greater(t, measureShare(time.Second, job), 0.9)
	})
}

func TestUrgentJobGetsItsShareAndStopsNoOther(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		n := startModelNode(t)
		n.setDisk(2*time.Millisecond, 0.1)
		time.Sleep(time.Second)
		urgent, other := n.startJob(0.8), n.startJob(0)
		time.Sleep(300 * time.Millisecond)
		require.InDelta(t, 0.8, measureShare(500*time.Millisecond, urgent), 0.02)
		require.InDelta(t, background.MinShare, measureShare(500*time.Millisecond, other), 0.01)
	})
}

func TestJobRunsWithoutPausesOnAnIdleNodeAndWithoutABudget(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		n := startModelNode(t)
		require.InDelta(t, 1, measureShare(time.Second, n.startJob(0)), 0.01)

		startTime := time.Now()
		require.NoError(t, (*background.Budget)(nil).SpendBytes(t.Context(), 1<<30, 0))
		require.Zero(t, time.Since(startTime))
	})
}

func TestTransferPausesForItsBytesUntilItsContextEnds(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		budget, startTime := background.NewBudget(4), time.Now()
		budget.RecordCommit(time.Millisecond)
		for range 4 * 64 {
			require.NoError(t, budget.SpendBytes(t.Context(), 256<<10, 0))
		}
		require.InDelta(t, 0.512, time.Since(startTime).Seconds(), 0.01, "64 MiB at the initial share")

		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		startTime = time.Now()
		require.ErrorIs(t, budget.SpendBytes(ctx, 8<<20, 0), context.DeadlineExceeded)
		require.Equal(t, time.Millisecond, time.Since(startTime))
	})
}
