package chain

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArchiveCursorCoversEverySegmentInBoundedPasses(t *testing.T) {
	const passLength = RecentSegmentCount + cursorStepCount
	for sealedCount, cycleLength := range map[uint64]int{0: 1, 1: 1, passLength: 1, passLength + 1: 2, 5 * passLength: 6} {
		var cursor ArchiveCursor
		isCovered := make([]bool, sealedCount)
		for range cycleLength {
			numbers := cursor.SelectNumbers(sealedCount)
			require.LessOrEqual(t, len(numbers), passLength)
			require.True(t, slices.IsSorted(numbers))
			require.Equal(t, sealedCount > 0, slices.Contains(numbers, sealedCount-1))
			for _, number := range numbers {
				isCovered[number] = true
			}
		}
		require.Equal(t, -1, slices.Index(isCovered, false), sealedCount)
	}
}
