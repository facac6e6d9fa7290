package tuning

import (
	"os"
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
}

// MeasureContention returns the seconds that the process has waited for each second that it ran, since the previous
// call. It returns 0 at the first call, and where the system has no such statistics.
func (m *ContentionMeter) MeasureContention() float64 {
	previous := *m
	*m = ContentionMeter{time: time.Now(), threads: map[int]procfs.ProcSchedstat{}}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	threads, _ := proc.AllThreads(os.Getpid()) // empty after an error
	for _, thread := range threads {
		if statistics, err := thread.Schedstat(); err == nil {
			m.threads[thread.PID] = statistics
		}
	}
	if statistics, err := proc.Stat(); err == nil {
		m.machine = statistics.CPUTotal
	}
	return computeContention(previous, *m)
}

func computeContention(previous, current ContentionMeter) float64 {
	var runSeconds, waitSeconds float64
	for id, statistics := range current.threads {
		if earlier, isKnown := previous.threads[id]; isKnown {
			runSeconds += time.Duration(statistics.RunningNanoseconds - earlier.RunningNanoseconds).Seconds()
			waitSeconds += time.Duration(statistics.WaitingNanoseconds - earlier.WaitingNanoseconds).Seconds()
		}
	}
	minRunSeconds := minRunFraction * current.time.Sub(previous.time).Seconds()
	getBusySeconds := func(cpu procfs.CPUStat) float64 { return cpu.User + cpu.Nice + cpu.System + cpu.SoftIRQ }
	busySeconds := getBusySeconds(current.machine) - getBusySeconds(previous.machine)
	waitSeconds += runSeconds * (current.machine.Steal - previous.machine.Steal) / (busySeconds + minRunSeconds)
	return max(0, waitSeconds/(runSeconds+minRunSeconds))
}
