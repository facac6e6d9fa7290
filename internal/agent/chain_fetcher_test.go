package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResponseOfOneLargeEntryDoesNotInflateTheFetchTimeout(t *testing.T) {
	source := sourceState{responseTime: 400 * time.Millisecond, responseEntryCount: 1}
	require.Equal(t, targetChunkTime, source.estimateResponseTime(minChunkEntryCount))
}
