package node

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALateTickIsLoggedAsAStall(t *testing.T) {
	var output strings.Builder
	var monitor stallMonitor
	logger, now := slog.New(slog.NewTextHandler(&output, nil)), time.Now()
	for _, delay := range []time.Duration{0, minStallTime - 1, 3 * time.Second, 0} {
		now = now.Add(time.Second + delay)
		monitor.recordTick(logger, now, time.Second)
	}
	require.Equal(t, 1, strings.Count(output.String(), "\n"))
	require.Contains(t, output.String(), "stall_ms=3000")
}
