//go:build !linux

package durable

import "github.com/cockroachdb/pebble/v2/vfs"

// StartWriteback does nothing on a system without sync_file_range.
// StartWriteback does nothing, because only Linux has that hint.
func StartWriteback(vfs.File, int64, int64) {}

// evictPages does nothing on a system other than Linux.
func evictPages(vfs.File, int64, int64) {}
