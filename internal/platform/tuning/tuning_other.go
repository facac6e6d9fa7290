//go:build !linux

package tuning

import (
	"net"
	"os/exec"
	"time"
)

// UseHugePages has an effect on Linux only.
func UseHugePages() {}

// ColocatedTimerSlack is 0, because only Linux has the setting.
const ColocatedTimerSlack = 0

// StartColocated starts command. Its adjustments exist on Linux only.
func StartColocated(command *exec.Cmd, _, _ int) error { return command.Start() }

// AdviseHugePages does nothing outside Linux.
func AdviseHugePages([]byte) {}

// SetUserTimeout does nothing.
func SetUserTimeout(net.Conn, time.Duration) error { return nil }
