package background

import (
	"context"
	"runtime"
	"time"
)

const (
	// workSlice is how long a Job runs between two charges.
	workSlice = 2 * time.Millisecond
	// A longer slice than maxWorkSlice has mostly waited for a processor, a lock or more work.
	maxWorkSlice = 2 * workSlice
)

// Job charges the elapsed time of one goroutine to a Budget. It needs no cleanup, and the zero value has no limit.
type Job struct {
	budget     *Budget
	sliceStart time.Time
}

// NewJob returns a Job that starts at its first Yield.
func (b *Budget) NewJob() Job { return Job{budget: b} }

// Yield is called between steps of about 0.1 to 1 ms, with no lock held. Budget.Spend describes minShare.
func (j *Job) Yield(minShare float64) {
	if j.sliceStart.IsZero() {
		j.sliceStart = time.Now()
	}
	work := min(time.Since(j.sliceStart), maxWorkSlice)
	if work < workSlice {
		runtime.Gosched()
		return
	}
	_ = j.budget.Spend(context.Background(), work, minShare) // A pause is at most maxDebt.
	j.sliceStart = time.Now()
}

// GetRisingShare returns the minShare of work that began at startTime, and must not pause from urgentAfter on.
func GetRisingShare(startTime time.Time, urgentAfter time.Duration) float64 {
	return MinShare + float64(time.Since(startTime))/float64(urgentAfter)
}
