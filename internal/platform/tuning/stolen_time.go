package tuning

import (
	"time"

	"github.com/prometheus/procfs"
)

// ReadStolenTime returns the time that the hypervisor has withheld from all processors since the machine booted.
func ReadStolenTime() (time.Duration, error) {
	procFS, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := procFS.Stat()
	return time.Duration(stat.CPUTotal.Steal * float64(time.Second)), err
}
