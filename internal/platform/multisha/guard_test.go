//go:build unix

package multisha

import (
	"crypto/sha256"
	"os"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The last message is the shortest, so its lane reads the furthest beyond the end of the messages.
func TestLanesReadOnlyTheCapacityOfTheBatch(t *testing.T) {
	const maxLaneBytes = maxBlockCount * sha256.BlockSize
	pageBytes := os.Getpagesize()
	usableBytes := ((laneCount+1)*maxLaneBytes/pageBytes + 1) * pageBytes
	region, err := unix.Mmap(-1, 0, usableBytes+2*pageBytes, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(region)) }()
	usable := region[pageBytes:][:usableBytes:usableBytes]
	require.NoError(t, unix.Mprotect(usable, unix.PROT_READ|unix.PROT_WRITE))

	for _, messageCount := range []int{minLaneCount, laneCount} {
		for _, length := range []int{0, 55, 56, 64, maxLaneBytes - lengthBytes - 1} {
			lengths := append(slices.Repeat([]int{length}, messageCount-1), 0)
			dataBytes := ((messageCount-1)*message{length: length}.getBlockCount() + 1) * sha256.BlockSize
			for spareBytes := 0; spareBytes <= maxLaneBytes; spareBytes += sha256.BlockSize / 2 {
				checkLengths(t, &Batch{data: usable[usableBytes-dataBytes-spareBytes:][:0]}, lengths)
			}
			batch := Batch{data: usable[:0]}
			checkLengths(t, &batch, lengths)
			require.Same(t, &usable[0], unsafe.SliceData(batch.data), "the batch must use the guarded region")
		}
	}
}
