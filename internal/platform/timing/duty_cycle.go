package timing

import (
	"runtime"
	"time"
)

const (
	// workSlice is long enough to repay the wake-up that follows a pause.
	workSlice = 2 * time.Millisecond
	// A longer slice than maxWorkSlice has mostly waited for the disk or for a processor.
	maxWorkSlice = 2 * workSlice
	// A pause that ends more than idleWakeDelay late shows that the processors are busy. The next one is then longer
	// by backoffFactor times the excess, up to maxBackoff.
	idleWakeDelay = 1500 * time.Microsecond
	backoffFactor = 8
	maxBackoff    = 40 * time.Millisecond
)

// DutyCycle spreads the work of one goroutine over time. The zero value is ready to use.
type DutyCycle struct {
	sliceStart time.Time
	backoff    time.Duration
}

// YieldProcessor is called between short steps of work. It sleeps so that they take up to busyFraction of the time.
func (d *DutyCycle) YieldProcessor(busyFraction float64) {
	if d.sliceStart.IsZero() {
		d.sliceStart = time.Now()
	}
	workTime := min(time.Since(d.sliceStart), maxWorkSlice)
	if workTime < workSlice || busyFraction >= 1 {
		runtime.Gosched()
		return
	}
	pause := time.Duration(float64(workTime)*(1/busyFraction-1)) + d.backoff
	wakeTime := time.Now().Add(pause)
	time.Sleep(pause)
	d.sliceStart = time.Now()
	d.backoff = min(backoffFactor*max(0, d.sliceStart.Sub(wakeTime)-idleWakeDelay), maxBackoff)
}
