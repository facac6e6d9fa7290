package durable

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEvictionFollowsOnlyAFastWriter(t *testing.T) {
	const stepBytes, fileBytes = 600 << 10, 12 * evictionBytes
	for interval, expectedBytes := range map[time.Duration]int64{
		100 * time.Millisecond: fileBytes - 2*evictionBytes, time.Second: 0,
	} {
		var writeBehind WriteBehind
		now, evictedEnd := time.Now(), int64(0)
		for start := int64(0); start+stepBytes < fileBytes; start += stepBytes {
			now = now.Add(interval)
			if offset, byteCount := writeBehind.selectEviction(start, start+stepBytes, now); byteCount > 0 {
				require.Equal(t, evictedEnd, offset)
				evictedEnd += byteCount
				require.LessOrEqual(t, evictedEnd, start+stepBytes-evictionBytes)
			}
		}
		require.Equal(t, expectedBytes, evictedEnd, "write interval %v", interval)
	}
}
