package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestSharedWriteTakesMinimumDelayCount counts one-way delays in simulated time:
// one to the proposer, the engine's steps, and one for the checkpoint.
func TestSharedWriteTakesMinimumDelayCount(t *testing.T) {
	runWithEachCombination(t, func(t *testing.T, options Options) {
		const oneWayDelay = 40 * time.Millisecond
		expected := map[string]time.Duration{"pbft": 5, "fastbft": 4}[options.GlobalEngine.Name]
		for _, mode := range []string{"healthy", "silent", "equivocate"} {
			require.NoError(t, runWorld(options, 2, slices.Repeat([]int{1}, 9), func(w *world) {
				w.linkLatency = oneWayDelay
				if mode != "healthy" {
					for _, byzantineCompany := range w.companies[:2] {
						byzantineCompany.isFaulty, byzantineCompany.behavior.Modes, byzantineCompany.behavior.Accomplices = true,
							[]string{mode}, []string{"company0", "company1"}
					}
				}
				var latencies []time.Duration
				for range 8 {
					w.runFor(time.Second)
					start := w.now
					w.commitRequest(w.companies[4], w.newRegistration())
					latencies = append(latencies, w.now-start)
				}
				// The first requests wait for the faulty proposers to be replaced.
				steady := slices.Max(latencies[3:])
				t.Logf("%s: first request %s, later ones at most %s", mode, latencies[0].Round(time.Millisecond),
					steady.Round(time.Millisecond))
				require.Equal(t, int(expected), int(steady/oneWayDelay), mode)
			}))
		}
	})
}

// P12: companies that stop reading fill their links and stop the global order, which paces only batches and blocks.
func TestCompaniesThatStopReadingDelayNoPrivateWrite(t *testing.T) {
	runWithEachCombination(t, func(t *testing.T, options Options) {
		runScenario(t, options, 4, 1, func(w *world) {
			writer := w.companies[1]
			measureMeanLatency := func() (total time.Duration) {
				const writeCount = 100
				for range writeCount {
					w.submitRequest(writer, w.newRegistration())
					w.runFor(w.drawDuration(5*time.Millisecond, 30*time.Millisecond))
					start, write := w.now, w.submitRequest(writer, w.newPut())
					w.waitUntil(time.Second, "a private write", func() bool { return write.isAnswered })
					total += w.now - start
				}
				return total / writeCount
			}
			w.runFor(time.Second)
			expected := measureMeanLatency()
			for _, other := range w.companies[2:] {
				defer w.pauseNode(other.nodes[0])()
				w.runFor(time.Second)
				require.Less(t, measureMeanLatency(), expected*6/5)
			}
			w.linkBytesPerSecond = 500 // The queues of the links now fill, as behind a full socket.
			w.runFor(time.Second)
			require.Less(t, measureMeanLatency(), expected*6/5)
			leader := writer.findLeader().process
			require.True(t, leader.agent.getLink(w.companies[3].name).GetStatus().IsSaturated)
			w.linkBytesPerSecond = 0
			require.Positive(t, leader.progress.OutboxBatchCount)
		})
	})
}
