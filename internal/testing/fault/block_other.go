//go:build !linux

package fault

import "time"

func blockThread(duration time.Duration) { time.Sleep(duration) }
