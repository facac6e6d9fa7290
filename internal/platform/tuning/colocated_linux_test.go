package tuning

import (
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func makeCPUSet(cpus ...int) (set unix.CPUSet) {
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	return set
}

func TestSelectedCPUsCycleThroughTheAllowedOnes(t *testing.T) {
	allowed := makeCPUSet(2, 3, 5, 70, 71)
	require.Equal(t, makeCPUSet(2, 3), selectCPUs(allowed, 0, 2))
	require.Equal(t, makeCPUSet(5, 70), selectCPUs(allowed, 1, 2))
	require.Equal(t, makeCPUSet(71, 2), selectCPUs(allowed, 2, 2))
	require.Equal(t, allowed, selectCPUs(allowed, 3, 8))
}

func TestStartColocatedConfinesOnlyTheChild(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	getAffinity := func(pid int) (set unix.CPUSet) {
		require.NoError(t, unix.SchedGetaffinity(pid, &set))
		return set
	}
	allowed, command := getAffinity(0), exec.Command("cat")
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, StartColocated(command, 1, 1))
	require.Equal(t, selectCPUs(allowed, 1, 1), getAffinity(command.Process.Pid))
	require.Equal(t, allowed, getAffinity(0))
	require.NoError(t, input.Close())
	require.NoError(t, command.Wait())
}
