package chain

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestExtendedProofEqualsThatOfTheWholeChain(t *testing.T) {
	ctx := t.Context()
	whole, err := Open(vfs.NewMem(), "whole", nil, Options{})
	require.NoError(t, err)
	defer whole.Close()
	for treeSize := uint64(1); treeSize <= 20; treeSize++ {
		whole.Append(fmt.Append(nil, "entry ", treeSize))
		for size := uint64(1); size <= treeSize; size++ {
			lastProof, err := whole.ProveRange(ctx, size-1, size, treeSize)
			require.NoError(t, err)
			for index := range size {
				leafProof, err := whole.ProveRange(ctx, index, index+1, size)
				require.NoError(t, err)
				expected, err := whole.ProveInclusion(ctx, index, treeSize)
				require.NoError(t, err)
				actual, err := ExtendInclusionProof(index, size, treeSize, leafProof, lastProof)
				require.NoError(t, err)
				require.Equal(t, expected, actual)
			}
		}
	}
}
