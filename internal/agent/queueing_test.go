package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/pacing"
	"github.com/nerova-freight/ledger/test/slowtest"
)

// measureBlockInterval returns the mean time between blocks under a steady load.
func (n *network) measureBlockInterval() time.Duration {
	const duration = 2 * time.Second
	n.runLoad(500*time.Millisecond, 2*time.Millisecond, 3)
	firstSlot := n.companies[0].progress.Executed.Slot
	n.runLoad(duration, 2*time.Millisecond, 3)
	return duration / time.Duration(n.companies[0].progress.Executed.Slot-firstSlot)
}

func TestQueueingOfTheProposerSpacesItsBlocksAndItIsKept(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		for _, queueing := range []time.Duration{2 * time.Millisecond, pacing.MaxSlotDelay} {
			n.companies[0].queueing = queueing
			require.InEpsilon(t, pacing.ComputeBlockInterval(queueing, 4), n.measureBlockInterval(), 0.05)
			require.Equal(t, (pacing.ComputeBlockInterval(queueing, 4) / 2).Truncate(time.Millisecond),
				n.companies[0].batchInterval)
		}
		n.requireSettled(time.Second)
		n.requireView(0)
	})
}

func TestOnlyQueueingThatEveryQuorumIncludesSpacesTheBlocks(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.companies[1].queueing = time.Hour
		require.Less(t, n.measureBlockInterval(), 7*time.Millisecond)
		n.companies[2].queueing = time.Hour
		require.InEpsilon(t, pacing.MaxBaseBlockInterval, n.measureBlockInterval(), 0.05)
		n.requireSettled(time.Second)
		n.requireView(0)
	})
}

func TestManyVotersArePacedByTheirLinkRateAndDistance(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const voterCount, maxInterval = 19, 19 * 19 * 50 * time.Microsecond
	for name, test := range map[string]struct {
		roundTrips        [3][3]time.Duration
		linkMbitPerSecond int
		expectedInterval  time.Duration
	}{
		"default links": {oneContinent, 0, maxInterval},
		"fast links":    {oneContinent, 1000, pacing.ComputeBlockInterval(0, voterCount)},
		"long links":    {threeContinents, 1000, 2 * maxInterval},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newVoterNetworkWithLinks(t, voterCount, test.roundTrips, test.linkMbitPerSecond)
			load := n.newUnevenLoad(500)
			load.run(500 * time.Millisecond)
			result := load.run(time.Second)
			require.InEpsilon(t, 1/test.expectedInterval.Seconds(), result.slotRate, 0.15)
			require.Less(t, result.byteRate, float64(n.Config.GetLinkBytesPerSecond())/4)
			n.requireView(0)
		})
	}
}
