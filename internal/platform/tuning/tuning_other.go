//go:build !linux

package tuning

import (
	"os/exec"
	"runtime"
)

// UseHugePages has an effect on Linux only.
func UseHugePages() {}

// StartColocated starts command. Its adjustments exist on Linux only.
func StartColocated(command *exec.Cmd, _, _ int) error { return command.Start() }

// AdviseHugePages does nothing outside Linux.
func AdviseHugePages([]byte) {}

// YieldThread lets the goroutines that wait for this processor run first.
func YieldThread() { runtime.Gosched() }
