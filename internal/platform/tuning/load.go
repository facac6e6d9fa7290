package tuning

import (
	"runtime"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Load describes the use of the processors on which this process may run.
type Load struct {
	// UsedCores is the processor time of this process, and AvailableCores what it could have got.
	UsedCores, AvailableCores float64
	// Utilization is the busy fraction of the processors, or the used fraction of GOMAXPROCS if that is higher, as under
	// a quota.
	Utilization float64
}

// LoadMeter measures a Load. The zero value is ready to use.
type LoadMeter struct {
	time    time.Time
	runTime time.Duration
	// processors is empty where the system has no such statistics.
	processors map[uint64]procfs.CPUStat
}

// MeasureLoad describes the time since the previous call. The first call reports an idle process.
func (m *LoadMeter) MeasureLoad() Load {
	previous := *m
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	*m = LoadMeter{time.Now(), time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), readAllowedProcessors()}
	if previous.time.IsZero() {
		return Load{AvailableCores: float64(runtime.GOMAXPROCS(0))}
	}
	return computeLoad(previous, *m, runtime.GOMAXPROCS(0))
}

func readAllowedProcessors() map[uint64]procfs.CPUStat {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	self, selfErr := proc.Self()
	statistics, err := proc.Stat()
	if selfErr != nil || err != nil {
		return nil
	}
	status, _ := self.NewStatus() // empty after an error
	processors := map[uint64]procfs.CPUStat{}
	for _, id := range status.CpusAllowedList {
		processors[id] = statistics.CPU[int64(id)]
	}
	return processors
}

func computeLoad(previous, current LoadMeter, threadLimit int) Load {
	seconds := current.time.Sub(previous.time).Seconds()
	var busyCores float64
	for id, processor := range current.processors {
		if earlier, isKnown := previous.processors[id]; isKnown {
			busyCores += (getBusySeconds(processor) - getBusySeconds(earlier)) / seconds
		}
	}
	load := Load{UsedCores: (current.runTime - previous.runTime).Seconds() / seconds, AvailableCores: float64(threadLimit)}
	load.Utilization = min(1, load.UsedCores/float64(threadLimit))
	if processorCount := float64(len(current.processors)); processorCount > 0 {
		load.AvailableCores = min(load.AvailableCores, load.UsedCores+max(0, processorCount-busyCores))
		load.Utilization = min(1, max(load.Utilization, busyCores/processorCount))
	}
	return load
}

func getBusySeconds(cpu procfs.CPUStat) float64 {
	return cpu.User + cpu.Nice + cpu.System + cpu.SoftIRQ + cpu.Steal
}
