package chain

import (
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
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

func TestGetMetersALargeEntryOfACompressedSource(t *testing.T) {
	fs, options := vfs.NewMem(), Options{Locate: locateBrackets}
	target := openChain(t, fs, nil, options)
	entry := []byte("[" + strings.Repeat("<", maxPooledBlockBytes*3/4) + "]")
	target.SetSources([]Source{makeSource(entry)})
	index := target.Append(entry)
	target = openChain(t, fs, flushChain(t, target), options)
	refusal := errors.New("no memory")
	ctx := WithMemoryMeter(t.Context(), func(byteCount int) error {
		require.GreaterOrEqual(t, byteCount, len(entry))
		return refusal
	})
	for _, blockState := range []string{"not decoded", "decoded in a pooled reader"} {
		_, err := target.Get(ctx, index)
		assert.ErrorIs(t, err, refusal, blockState) //nolint:testifylint // The two states fail independently.
		_, err = target.Get(t.Context(), index)
		require.NoError(t, err)
	}
}
