package tuning

import (
	"runtime/debug"
	"time"

	"github.com/prometheus/procfs"
)

// StallCauses holds the times for which something kept this process from running. Those that the system does not
// report are zero.
type StallCauses struct {
	// Steal is the mean time for which the hypervisor withheld each processor.
	Steal time.Duration
	// For these times, some task of the machine waited for a processor, for memory or for a disk.
	Processor, Memory, Disk time.Duration
	// Collection is the time for which the garbage collector stopped all goroutines.
	Collection time.Duration
}

// ReadStallCauses returns totals, which only grow.
func ReadStallCauses() (causes StallCauses) {
	var collections debug.GCStats
	debug.ReadGCStats(&collections)
	causes.Collection = collections.PauseTotal
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return causes
	}
	if statistics, err := proc.Stat(); err == nil {
		causes.Steal = time.Duration(statistics.CPUTotal.Steal * float64(time.Second) / float64(max(1, len(statistics.CPU))))
	}
	readPressure := func(resource string) time.Duration {
		if pressure, err := proc.PSIStatsForResource(resource); err == nil && pressure.Some != nil {
			return time.Duration(pressure.Some.Total) * time.Microsecond
		}
		return 0
	}
	causes.Processor = readPressure("cpu")
	causes.Memory = readPressure("memory")
	causes.Disk = readPressure("io")
	return causes
}
