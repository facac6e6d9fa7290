package tuning

import (
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
)

// minRunFraction of one processor is added to the measured run time, so that the few waits of an idle process
// do not count as contention.
const minRunFraction = 0.1

// ContentionMeter measures how far other processes, a quota or a hypervisor keep this process from its processors.
// The process's own load hardly shows, because its goroutines wait in the Go runtime and not in the kernel.
// The zero value is ready to use.
type ContentionMeter struct {
	time    time.Time
	threads map[int]procfs.ProcSchedstat
	machine procfs.CPUStat
	// processors are those on which the process may run.
	processors map[uint64]procfs.CPUStat
}

// MeasureLoad describes the time since the previous call. contention is the seconds that the process has waited for
// each second that it ran. utilization is the busy fraction of its processors, or the used fraction of GOMAXPROCS if
// that is higher, as under a quota. Both are 0 at the first call, and where the system has no such statistics.
func (m *ContentionMeter) MeasureLoad() (contention, utilization float64) {
	previous := *m
	*m = ContentionMeter{
		time: time.Now(), threads: map[int]procfs.ProcSchedstat{},
		processors: map[uint64]procfs.CPUStat{},
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	threads, _ := proc.AllThreads(os.Getpid()) // empty after an error
	for _, thread := range threads {
		if statistics, err := thread.Schedstat(); err == nil {
			m.threads[thread.PID] = statistics
		}
	}
	if statistics, err := proc.Stat(); err == nil {
		m.machine = statistics.CPUTotal
		for _, id := range listAllowedProcessors(proc) {
			m.processors[id] = statistics.CPU[int64(id)]
		}
	}
	return computeContention(previous, *m), computeUtilization(previous, *m, runtime.GOMAXPROCS(0))
}

func listAllowedProcessors(proc procfs.FS) []uint64 {
	self, err := proc.Self()
	if err != nil {
		return nil
	}
	status, _ := self.NewStatus() // empty after an error
	return status.CpusAllowedList
}

func computeUtilization(previous, current ContentionMeter, threadLimit int) float64 {
	seconds := current.time.Sub(previous.time).Seconds()
	var busySeconds float64
	for id, processor := range current.processors {
		if earlier, isKnown := previous.processors[id]; isKnown {
			busySeconds += getBusySeconds(processor) + processor.Steal - getBusySeconds(earlier) - earlier.Steal
		}
	}
	runSeconds, _ := sumThreadSeconds(previous, current)
	return min(1, max(busySeconds/float64(max(len(current.processors), 1)), runSeconds/float64(threadLimit))/seconds)
}

func getBusySeconds(cpu procfs.CPUStat) float64 {
	return cpu.User + cpu.Nice + cpu.System + cpu.SoftIRQ
}

func sumThreadSeconds(previous, current ContentionMeter) (runSeconds, waitSeconds float64) {
	for id, statistics := range current.threads {
		if earlier, isKnown := previous.threads[id]; isKnown {
			runSeconds += time.Duration(statistics.RunningNanoseconds - earlier.RunningNanoseconds).Seconds()
			waitSeconds += time.Duration(statistics.WaitingNanoseconds - earlier.WaitingNanoseconds).Seconds()
		}
	}
	return runSeconds, waitSeconds
}

func computeContention(previous, current ContentionMeter) float64 {
	runSeconds, waitSeconds := sumThreadSeconds(previous, current)
	minRunSeconds := minRunFraction * current.time.Sub(previous.time).Seconds()
	busySeconds := getBusySeconds(current.machine) - getBusySeconds(previous.machine)
	waitSeconds += runSeconds * (current.machine.Steal - previous.machine.Steal) / (busySeconds + minRunSeconds)
	return max(0, waitSeconds/(runSeconds+minRunSeconds))
}
