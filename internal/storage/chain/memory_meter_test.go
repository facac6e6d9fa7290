package chain

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestGetAsksItsMeterBeforeALargeAllocation(t *testing.T) {
	target := openChain(t, vfs.NewMem(), nil, Options{})
	smallIndex := target.Append([]byte("small"))
	flushChain(t, target)
	largeIndex := target.Append(make([]byte, 2<<20))
	refusal := errors.New("no memory")
	ctx := WithMemoryMeter(t.Context(), func(byteCount int) error {
		require.GreaterOrEqual(t, byteCount, 2<<20)
		return refusal
	})
	for range 2 {
		_, err := target.Get(ctx, largeIndex)
		require.ErrorIs(t, err, refusal)
		_, err = target.Get(ctx, smallIndex)
		require.NoError(t, err)
		flushChain(t, target)
	}
}
