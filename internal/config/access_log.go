package config

import (
	"cmp"
	"fmt"
)

const (
	defaultAccessLogBytes = 10 << 30
	minAccessLogBytes     = 10 << 20
)

// AccessLog configures the log of every call. It is off without a File, because it holds record keys and takes about
// 230 bytes for each transaction. Set it where reads must be traceable (journal/access-control.md).
type AccessLog struct {
	File    string   `toml:"file,omitempty"`
	MaxSize ByteSize `toml:"max_size,omitempty"`
}

// GetMaxBytes returns the limit of the file and its rotated predecessors together.
func (a *AccessLog) GetMaxBytes() int64 { return int64(cmp.Or(a.MaxSize, defaultAccessLogBytes)) }

func (a *AccessLog) checkMaxSize() error {
	if a.GetMaxBytes() < minAccessLogBytes {
		return fmt.Errorf("is %d bytes, expected at least 10MiB", a.MaxSize)
	}
	return nil
}
