package tuning

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// ProcessorTimes holds how long the threads of a process have run in each mode, and have waited for a processor.
type ProcessorTimes struct{ User, System, Runnable time.Duration }

// ReadProcessorTimes returns the times of this process since its start. Runnable omits the threads that have ended.
func ReadProcessorTimes() (times ProcessorTimes, err error) {
	self, err := procfs.Self()
	if err != nil {
		return times, err
	}
	stat, err := self.Stat()
	if err != nil {
		return times, err
	}
	const tick = time.Second / 100 // USER_HZ is 100 on every architecture that Go supports.
	times.User, times.System = time.Duration(stat.UTime)*tick, time.Duration(stat.STime)*tick
	threads, err := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		statistics, _ := thread.Schedstat() // zero after an error
		times.Runnable += time.Duration(statistics.WaitingNanoseconds)
	}
	return times, err
}
