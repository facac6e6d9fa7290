package preparation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeWithAFastClockSendsNoBatchUntilItsLeadHasElapsed(t *testing.T) {
	now := time.Now()
	require.True(t, (*clockLead)(nil).hasElapsed(now))
	for lead, expectedDelay := range map[time.Duration]time.Duration{
		time.Second: time.Second, 48 * time.Hour: clockLeadLifetime,
	} {
		measured := &clockLead{now, lead}
		require.False(t, measured.hasElapsed(now.Add(expectedDelay-1)))
		require.True(t, measured.hasElapsed(now.Add(expectedDelay)))
	}
}
