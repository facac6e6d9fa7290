package tuning

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestLoadCoversOtherProcessesStolenTimeAndAQuota(t *testing.T) {
	start := LoadMeter{time: time.Unix(100, 0), processors: map[uint64]procfs.CPUStat{0: {}, 1: {}, 2: {}, 3: {}}}
	end := LoadMeter{
		time: time.Unix(102, 0), runTime: 1500 * time.Millisecond,
		processors: map[uint64]procfs.CPUStat{0: {User: 2}, 1: {System: 1, Steal: 1}, 2: {Iowait: 2}, 3: {Idle: 2}},
	}
	require.Equal(t, Load{UsedCores: 0.75, AvailableCores: 2.75, Utilization: 0.5}, computeLoad(start, end, 4))
	require.Equal(t, Load{UsedCores: 0.75, AvailableCores: 1, Utilization: 0.75}, computeLoad(start, end, 1))
	require.Zero(t, new(LoadMeter).MeasureLoad().Utilization)
}
