//go:build !linux

package durable

import "github.com/cockroachdb/pebble/v2/vfs"

// startWriteback does nothing on a system without sync_file_range.
func startWriteback(vfs.File, int64, int64) {}

// evictPages does nothing on a system other than Linux.
func evictPages(vfs.File, int64, int64) {}
