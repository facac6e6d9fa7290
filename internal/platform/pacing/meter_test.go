package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// recordWrites records a write of each of durations in rotation, one every 2 ms, and returns the time after the last.
func recordWrites(meter *Meter, start time.Time, period time.Duration, durations ...time.Duration) time.Time {
	const interval = 2 * time.Millisecond
	for index := range int(period / interval) {
		meter.RecordDiskWrite(start.Add(time.Duration(index)*interval), durations[index%len(durations)])
	}
	return start.Add(period)
}

func TestDiskQueueingIsTheTimeBeyondTheFastestRecentWrite(t *testing.T) {
	var meter Meter
	requireDiskQueueing := func(expected time.Duration) {
		t.Helper()
		require.InDelta(t, expected, meter.GetQueueing().Disk, float64(100*time.Microsecond))
	}
	now := recordWrites(&meter, time.Unix(1_800_000_000, 0), time.Second, 3*time.Millisecond)
	requireDiskQueueing(0)
	now = recordWrites(&meter, now, time.Second, 4*time.Millisecond, 6*time.Millisecond)
	requireDiskQueueing(2 * time.Millisecond)
	now = recordWrites(&meter, now, 2*time.Second, 3*time.Millisecond)
	meter.RecordDiskWrite(now, time.Minute)
	requireDiskQueueing(0)

	// A disk that has become slower looks queued until its floor has risen.
	now = recordWrites(&meter, now, time.Second, 20*time.Millisecond)
	requireDiskQueueing(maxResourceQueueing)
	recordWrites(&meter, now, 2*floorPeriod, 20*time.Millisecond)
	requireDiskQueueing(0)
}

func TestProcessorQueueingRisesSteeplyWithTheUtilizationUpToItsCap(t *testing.T) {
	for utilization, expected := range map[float64]time.Duration{
		0: 0, 0.25: 50 * time.Microsecond, 0.65: 2 * time.Millisecond, 1: maxResourceQueueing,
	} {
		var meter Meter
		for range 20 {
			meter.RecordUtilization(utilization)
		}
		require.InDelta(t, expected, meter.GetQueueing().Processors, float64(50*time.Microsecond), utilization)
	}
}
