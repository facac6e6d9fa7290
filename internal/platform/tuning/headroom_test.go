package tuning

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeadroomShrinksOnlyForALargeHeapThatAllocatesSlowly(t *testing.T) {
	const unit = minHeadroomBytes
	require.EqualValues(t, smallHeapHeadroomBytes, computeHeadroom(0, 0, 100))
	require.EqualValues(t, unit, computeHeadroom(unit, 0, 100))
	require.EqualValues(t, unit, computeHeadroom(4*unit, unit/2, 100))
	require.EqualValues(t, 2*unit, computeHeadroom(4*unit, 2*unit, 100))
	require.EqualValues(t, 4*unit+smallHeapHeadroomBytes, computeHeadroom(4*unit, 8*unit, 100))
	require.EqualValues(t, 100*unit, computeHeadroom(1000*unit, 0, 100))
}

func TestHeadroomGrowsWithTheGoroutinesUpToALimit(t *testing.T) {
	require.EqualValues(t, 5*stepHeadroomBytes, computeHeadroom(stepHeadroomBytes, 0, 5*goroutinesPerStep+1))
	require.EqualValues(t, maxGoroutineHeadroomBytes, computeHeadroom(maxGoroutineHeadroomBytes/4, 0, 1_000_000))
}
