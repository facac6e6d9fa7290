package wal

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDirectIONeedsNoReportedAlignment(t *testing.T) {
	makeStatus := func(alignment uint32) *unix.Statx_t {
		return &unix.Statx_t{Mask: unix.STATX_DIOALIGN, Dio_offset_align: alignment, Dio_mem_align: alignment}
	}
	require.True(t, isAlignmentSufficient(makeStatus(512), 65536))
	require.False(t, isAlignmentSufficient(makeStatus(0), 4096), "the file system reports no support")
	require.False(t, isAlignmentSufficient(makeStatus(8192), 4096))
	require.True(t, isAlignmentSufficient(&unix.Statx_t{Size: blockBytes}, 4096), "Linux before 6.1")
	require.False(t, isAlignmentSufficient(&unix.Statx_t{Size: blockBytes}, 65536))
	require.False(t, isAlignmentSufficient(&unix.Statx_t{Size: blockBytes + 1}, 4096))
}
