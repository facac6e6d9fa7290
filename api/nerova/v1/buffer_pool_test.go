package nerovav1

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPooledBufferHasTheLengthAndUnderTwiceTheCapacity(t *testing.T) {
	var pool bufferPool
	for _, length := range []int{1, 2, 1025, 2048, 2047, 2049, 1 << 20, 33 << 10, 64 << 10} {
		buffer := pool.Get(length)
		require.Len(t, *buffer, length)
		require.Less(t, cap(*buffer), 2*length)
		*buffer = (*buffer)[:length/2]
		pool.Put(buffer)
	}
}
