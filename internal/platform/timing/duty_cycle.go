package timing

import (
	"runtime"
	"time"
)

const (
	// workSlice is long enough to amortize the wake-up that follows a pause.
	workSlice = 2 * time.Millisecond
	// A longer slice than maxWorkSlice has mostly waited for the disk or for a processor.
	maxWorkSlice = 2 * workSlice
)

// DutyCycle spreads the work of one goroutine over time. The zero value is ready to use.
type DutyCycle struct{ sliceStart time.Time }

// YieldProcessor is called between short steps of work. It sleeps so that they take about busyFraction of the time.
func (d *DutyCycle) YieldProcessor(busyFraction float64) {
	if d.sliceStart.IsZero() {
		d.sliceStart = time.Now()
	}
	workTime := min(time.Since(d.sliceStart), maxWorkSlice)
	if workTime < workSlice || busyFraction >= 1 {
		runtime.Gosched()
		return
	}
	time.Sleep(time.Duration(float64(workTime) * (1/busyFraction - 1)))
	d.sliceStart = time.Now()
}
