package tuning

import (
	"syscall"
	"time"
)

// GetProcessorTime returns the CPU time of this process.
func GetProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
