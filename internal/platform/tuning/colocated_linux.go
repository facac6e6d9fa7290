package tuning

import (
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// ColocatedTimerSlack keeps the Go runtime's monitor thread from waking every 70
// microseconds. The systemd unit has a smaller value, for a node with its own machine.
const ColocatedTimerSlack = time.Millisecond

// StartColocated starts command as one of many processes that share this machine.
// It confines the process to cpuCount of the caller's CPUs, chosen by processIndex,
// because the kernel otherwise queues woken threads on busy CPUs while others idle.
// The runtime starts threads before main, so only the parent can set this for all.
func StartColocated(command *exec.Cmd, processIndex, cpuCount int) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(ColocatedTimerSlack), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }() // 0 restores the default.
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) == nil {
		selected := selectCPUs(allowed, processIndex, cpuCount)
		_ = unix.SchedSetaffinity(0, &selected)
		defer func() { _ = unix.SchedSetaffinity(0, &allowed) }()
	}
	return command.Start()
}

// selectCPUs gives consecutive processes consecutive, cyclic ranges of allowed, so the
// nodes of one company, which are busy at the same moments, use different CPUs.
func selectCPUs(allowed unix.CPUSet, processIndex, cpuCount int) (selected unix.CPUSet) {
	var cpus []int
	for cpu := 0; len(cpus) < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	for offset := range cpuCount {
		selected.Set(cpus[(processIndex*cpuCount+offset)%len(cpus)])
	}
	return selected
}
