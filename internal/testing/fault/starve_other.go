//go:build !linux

package fault

import (
	"errors"
	"time"
)

func stopProcess(time.Duration) error { return errors.ErrUnsupported }
