package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
)

func TestContentionMovesLeadershipOnlyIfItDelaysTimers(t *testing.T) {
	const contention = 2.5
	for timerDelay, expected := range map[time.Duration]string{2 * time.Millisecond: "", 10 * time.Millisecond: "b"} {
		meter := timerDelayMeter{longestDelay: timerDelay}
		leader := placement.Assessment{Node: "a", ProcessorDelay: meter.takeProcessorDelay(contention)}
		var selector placement.Selector
		var successor string
		for elapsed := time.Duration(0); elapsed < time.Minute && successor == ""; elapsed += conditionInterval {
			now := time.Unix(1, 0).Add(elapsed)
			successor = selector.SelectLeader(now, leader, []placement.Assessment{{Node: "b"}}).Successor
		}
		require.Equal(t, expected, successor)
	}
}

func TestOnlyAFollowerStaysCutOffAfterALongOutage(t *testing.T) {
	countHeldIntervals := func(outageCount int, isLeader bool) (count int) {
		var filter outageFilter
		for range outageCount {
			require.True(t, filter.filterCutOff(true, isLeader))
		}
		for filter.filterCutOff(false, isLeader) {
			count++
		}
		return count
	}
	require.Equal(t, reconnectIntervalCount-1, countHeldIntervals(reconnectIntervalCount, false))
	require.Zero(t, countHeldIntervals(reconnectIntervalCount, true))
	require.Zero(t, countHeldIntervals(reconnectIntervalCount-1, false))
}

func TestOnlyRepeatedSuspensionsCountAsProcessorDelay(t *testing.T) {
	const suspension = 60 * time.Millisecond
	meter := timerDelayMeter{suspensions: []time.Duration{suspension, -time.Millisecond, suspension, 0, time.Second}}
	require.Equal(t, suspensionsPerWrite*suspension, meter.takeProcessorDelay(0))
	meter.suspensions = append(meter.suspensions, time.Second, -time.Millisecond, -time.Millisecond)
	require.Zero(t, meter.takeProcessorDelay(0))
}
