package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongRunWithManyConnectionsTouchesNoMoreMemoryThanADefaultRun(t *testing.T) {
	growthBytes, runBytes := planHeapGrowth(44_000, 62*time.Second, 10_000)
	require.Greater(t, growthBytes*7/10, runBytes, "no collection starts in a default run")
	longGrowthBytes, longRunBytes := planHeapGrowth(44_000, time.Hour, 10_000)
	require.Less(t, min(longGrowthBytes, longRunBytes), runBytes*5/4)
}
