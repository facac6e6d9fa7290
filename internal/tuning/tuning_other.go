//go:build !linux

package tuning

import "os/exec"

// UseHugePages has an effect on Linux only.
func UseHugePages() {}

// StartWithTimerSlack starts command. Timer slack exists on Linux only.
func StartWithTimerSlack(command *exec.Cmd) error { return command.Start() }
