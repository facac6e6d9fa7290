package agent_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
	"github.com/nerova-freight/ledger/test/slowtest"
)

func TestHealthyConsortiumCertifiesEveryRequest(t *testing.T) {
	runOnEngines(t, 9, func(t *testing.T, n *network) {
		n.runLoad(500*time.Millisecond, 25*time.Millisecond, 0, 3, 8)
		n.requireSettled(time.Second)
		n.requireView(0)
		require.Less(t, n.takeMaxLatency(), 40*time.Millisecond)
		require.Empty(t, n.companies[4].core.GetStatus().StallCause)
	})
}

func TestIdleConsortiumDecidesNoSlotAndWritesNoRecord(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.companies[1].submit(1)
		n.requireSettled(time.Second)
		before := n.companies[2].progress
		n.runFor(time.Minute)
		require.Equal(t, before, n.companies[2].progress)
		n.requireView(0)
	})
}

func TestWideAreaConsortiumStaysNearItsLatencyFloor(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.delay = 40 * time.Millisecond
		n.runFor(time.Second)
		n.runLoad(4*time.Second, 13*time.Millisecond, 1, 2)
		n.requireSettled(time.Second)
		n.requireView(0)
		delayCount := map[string]time.Duration{"pbft": 5, "fastbft": 4}[n.Config.GlobalEngine]
		require.LessOrEqual(t, n.takeMaxLatency(), delayCount*n.delay+30*time.Millisecond)
	})
}

func TestVoteIsNotSentBeforeItsRecordIsAccepted(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		voter, voteCount := n.companies[3], 0
		voter.dropRecord = func([]byte) bool { return true }
		n.filter = func(from, _ int, message wire.Message) bool {
			if _, isVote := decodeEngineMessage(message).(bft.Vote); isVote && from == voter.index {
				voteCount++
			}
			return true
		}
		n.companies[2].stopAgent()
		n.companies[1].submit(1)
		n.runFor(3 * time.Second)
		require.Zero(t, voteCount)
		require.Contains(t, voter.core.GetStatus().StallCause, "company log")
		voter.dropRecord = nil
		n.requireSettled(3 * time.Second)
		require.Positive(t, voteCount)
	})
}

// With one company down, each of the others is needed. The loss of any one of
// its records, the barrier too, must restart the agent and cost nothing else.
func TestLostRecordRestartsAgent(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.companies[3].stopAgent()
		for _, c := range n.companies[:3] {
			for sequence := range uint64(5) {
				c.dropRecord = func(data []byte) bool {
					record, err := agentlog.DecodeRecord(data)
					require.NoError(t, err)
					if record.Sequence == sequence {
						c.dropRecord = nil
					}
					return c.dropRecord == nil
				}
				c.startAgent()
				n.runLoad(60*time.Millisecond, 20*time.Millisecond, 0, 1)
				n.requireSettled(3 * time.Second)
				require.Nil(t, c.dropRecord)
			}
		}
	})
}

// The leader of the proposer, an origin or a voter dies at each millisecond of a
// slot's life, while its company's vote is needed. The checker records all that
// it and its successor sign.
func TestLeaderThatDiesAtAnyStepRepeatsAndDropsNoVote(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.companies[3].stopAgent()
		for _, c := range n.companies[:3] {
			for lifetime := range time.Duration(18) {
				n.companies[1].submit(800)
				n.runFor(lifetime * time.Millisecond)
				c.stopAgent()
				n.companies[1].submit(1)
				n.runFor(50 * time.Millisecond)
				c.startAgent()
				n.requireSettled(300 * time.Millisecond)
				n.runFor(time.Second)
			}
		}
		n.requireView(0)
	})
}

func TestRequestsSettleSoonAfterLongOutage(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.companies[0].setCutOff(true)
		n.companies[3].setCutOff(true)
		n.runLoad(10*time.Minute, 10*time.Second, 0, 1)
		require.Empty(t, n.companies[1].latencies)
		require.Contains(t, n.companies[1].core.GetStatus().StallCause, "company0, company3")
		n.companies[0].setCutOff(false)
		n.companies[3].setCutOff(false)
		n.requireSettled(time.Second)
	})
}

func TestLostMessagesAreSentAgain(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		random := rand.New(rand.NewPCG(1, 2))
		n.filter = func(int, int, wire.Message) bool { return random.IntN(5) > 0 }
		n.runLoad(5*time.Second, 50*time.Millisecond, 0, 1, 2, 3)
		n.requireSettled(time.Minute)
	})
}

func TestLargestBatchesOfAllOriginsCommit(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		for round := range 3 {
			for _, c := range n.companies[:2] {
				payloads := make([][]byte, 63)
				for index := range payloads {
					payloads[index] = append(
						[]byte{'x', byte(round), byte(c.index), byte(index)},
						make([]byte, 65_000)...)
				}
				c.submitPayloads(payloads...)
			}
		}
		n.requireSettled(time.Second)
		n.requireView(0)
	})
}
