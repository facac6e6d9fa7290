//go:build !linux

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// Direct I/O is used only on Linux. Other systems use buffered writes followed by SyncData.

func enableDirectReads(vfs.File) {}

func enableSynchronousWrites(vfs.File) bool { return false }
