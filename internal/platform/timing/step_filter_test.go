package timing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStepFilter(t *testing.T) {
	const day = 24 * time.Hour
	// Offsets are relative to the true time.
	type reading struct{ monotonic, wallOffset, agreedOffset, expectedOffset time.Duration }
	for name, readings := range map[string][]reading{
		"a brief forward step is hidden": {
			{0, 0, -day, 0}, {time.Second, 2 * day, 0, 0}, {time.Minute, 2 * day, 0, 0}, {2 * time.Minute, 0, 0, 0},
		},
		"each step is timed from its own start": {
			{0, 0, 0, 0}, {time.Second, day, 0, 0}, {time.Minute, 0, 0, 0}, {time.Hour, day, 0, 0},
			{time.Hour + StepDistrustDuration, 2 * day, 0, 0},
		},
		"a persistent step is followed": {
			{0, -day, -2 * day, -day}, {time.Second, 0, -day, -day}, {time.Second + StepDistrustDuration, 0, -day, 0},
		},
		"the agreed time confirms a correction": {{0, -day, 0, -day}, {time.Second, 0, -time.Second, 0}},
		"a backward step and its reversal are followed": {
			{0, 0, -2 * day, 0}, {time.Second, -day, -2 * day, -day}, {time.Minute, 0, -2 * day, 0},
		},
		"the reversal of a confirmed correction is hidden": {
			{0, day, day, day}, {time.Second, 0, day, 0}, {time.Minute, 0, 0, 0}, {2 * time.Minute, day, 0, 0},
		},
		"a small step is followed": {{0, 0, -day, 0}, {time.Second, time.Second, -day, time.Second}},
	} {
		t.Run(name, func(t *testing.T) {
			var filter StepFilter
			for index, next := range readings {
				now := time.Unix(1_800_000_000, 0).Add(next.monotonic)
				filtered := filter.FilterTime(next.monotonic, now.Add(next.wallOffset), now.Add(next.agreedOffset))
				require.Equal(t, next.expectedOffset, filtered.Sub(now), "reading %d", index)
				require.Equal(t, next.wallOffset-next.expectedOffset, filter.GetDistrustedStep())
			}
		})
	}
}
