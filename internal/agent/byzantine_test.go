package agent_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/internal/testing/fault"
	"github.com/nerova-freight/ledger/test/slowtest"
)

func TestEquivocatorsAreNamedAndSkipped(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEngines(t, 9, func(t *testing.T, n *network) {
		n.runLoad(200*time.Millisecond, 50*time.Millisecond, 0, 1, 5)
		n.setByzantine(fault.Byzantine{Modes: []string{"equivocate", "replay"}}, 0, 1)
		n.runLoad(time.Second, 50*time.Millisecond, 0, 1, 5, 8)
		n.requireSettled(time.Second)
		n.requireView(2)
		require.Equal(t, []string{"company0", "company1"}, n.listAccused())
		require.Less(t, n.takeMaxLatency(), 200*time.Millisecond, "a proven equivocator is skipped without a timeout")
	})
}

func TestLeftOutCompaniesFetchAndSign(t *testing.T) {
	runOnEngines(t, 9, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		n.setByzantine(fault.Byzantine{Modes: []string{"withhold"}, Victims: []string{"company7", "company8"}}, 0, 1)
		n.companies[4].submit(5)
		n.requireSettled(200 * time.Millisecond)
		n.requireView(0)
		var signers []int
		for _, share := range n.companies[4].progress.Certificate.Shares {
			signers = append(signers, share.MemberIndex)
		}
		require.Equal(t, []int{2, 3, 4, 5, 6, 7, 8}, signers)
	})
}

// The left-out companies fetch every slot, and every certificate waits for them.
// A source that never answers must cost them one timeout, not one each penalty period.
func TestWithholdingSourcesAreNotAskedAgain(t *testing.T) {
	runOnEngines(t, 9, func(t *testing.T, n *network) {
		n.setByzantine(fault.Byzantine{Modes: []string{"withhold"}}, 0, 1)
		n.runLoad(2*time.Second, 200*time.Millisecond, 4)
		n.takeMaxLatency()
		n.runLoad(12*time.Second, 400*time.Millisecond, 4)
		require.Less(t, n.takeMaxLatency(), 60*time.Millisecond)
	})
}

// The honest sources time out in turn. That must not make the
// withholding ones preferable, or lengthen the wait for them.
func TestFetchingSurvivesTimeoutsOfHonestSources(t *testing.T) {
	runOnEngines(t, 9, func(t *testing.T, n *network) {
		n.setByzantine(fault.Byzantine{Modes: []string{"withhold"}}, 0, 1)
		n.runLoad(12*time.Second, time.Second, 4)
		for range 8 {
			n.filter = func(_, _ int, message wire.Message) bool { return message.Kind != wire.KindFetchResponse }
			n.companies[4].submit(1)
			n.runFor(300 * time.Millisecond)
			n.filter = nil
			n.requireSettled(500 * time.Millisecond)
		}
		n.requireView(0)
	})
}

// The Byzantine companies sign for everyone but company 8, so the slow company 5 has each
// certificate before it has applied the slot. Company 8 still needs its signature.
func TestCompanySignsSlotThatItKnowsToBeCertified(t *testing.T) {
	runOnEngines(t, 9, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		n.companies[5].logDelay = 20 * time.Millisecond
		n.filter = func(from, to int, message wire.Message) bool {
			return from > 1 || to != 8 || message.Kind != wire.KindShare
		}
		n.companies[8].submit(1)
		n.requireSettled(100 * time.Millisecond)
	})
}

// Two honest companies get no votes, and only three get the Byzantine companies' votes, so too few
// can sign for the others to fetch. A new view must decide the slot again.
func TestSlotDecidedByFewIsDecidedAgain(t *testing.T) {
	runOnEngines(t, 9, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		n.setByzantine(fault.Byzantine{Modes: []string{"withhold"}, Victims: []string{"company7", "company8"}}, 0, 1)
		n.filter = func(from, to int, message wire.Message) bool {
			vote, isVote := decodeEngineMessage(message).(bft.Vote)
			isLastPhase := vote.Kind == bft.KindCommit || n.Config.GlobalEngine == "fastbft"
			if isVote && vote.View == 0 && to >= 7 {
				return false
			}
			return from > 1 || to < 5 || !isVote || !isLastPhase
		}
		n.companies[4].submit(5)
		n.runFor(250 * time.Millisecond)
		require.EqualValues(t, 1, n.companies[4].progress.Executed.Slot)
		require.Zero(t, n.companies[5].progress.Executed.Slot)
		n.requireSettled(3 * time.Second)
	})
}

// cutOffDuringLoad leaves company 8 behind by batchCount batches of 2,000 entries.
func cutOffDuringLoad(n *network, batchCount int) *company {
	lagging := n.companies[len(n.companies)-1]
	lagging.setCutOff(true)
	for range batchCount {
		n.companies[2].submit(2000)
		n.runFor(20 * time.Millisecond)
	}
	n.requireSettled(time.Second)
	n.runFor(time.Second)
	return lagging
}

func TestCatchUpSurvivesLyingSources(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEngines(t, 9, func(t *testing.T, n *network) {
		n.setByzantine(fault.Byzantine{Modes: []string{"false-history"}}, 0, 1)
		lagging := cutOffDuringLoad(n, 30)
		sources := map[int]bool{}
		n.filter = func(from, to int, message wire.Message) bool {
			if message.Kind == wire.KindFetchResponse && to == lagging.index {
				sources[from] = true
			}
			return true
		}
		lagging.setCutOff(false)
		n.requireSettled(time.Second)
		status := lagging.core.GetStatus()
		require.Positive(t, status.Companies[0].ViolationCount+status.Companies[1].ViolationCount)
		require.Greater(t, len(sources), 4)
		require.Equal(t, n.companies[2].progress.Executed.Slot, status.CertifiedSlot, "the false height has no effect")
	})
}

func TestCatchUpContinuesAfterItsLeaderAndItsSourceDie(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEngines(t, 9, func(t *testing.T, n *network) {
		lagging := cutOffDuringLoad(n, 20)
		lagging.setCutOff(false)
		require.True(t, n.runUntil(time.Second, func() bool { return lagging.progress.Executed.Slot > 0 }))
		lagging.startAgent()
		n.runFor(6 * time.Millisecond)
		n.companies[1].stopAgent()
		n.requireSettled(time.Second)
	})
}

// The lagging company's vote is needed while it is far more than a window behind.
func TestLaggingCompanyRejoinsUnderLoad(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		lagging := n.companies[3]
		lagging.setCutOff(true)
		n.runLoad(3*time.Second, 10*time.Millisecond, 1, 3)
		lagging.setCutOff(false)
		n.companies[2].stopAgent()
		n.runLoad(time.Second, 10*time.Millisecond, 1, 3)
		n.requireSettled(time.Second)
		n.requireView(0)
	})
}

func TestCompanyThatVotesWhileFarBehindHoldsFewBlocks(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		lagging := n.companies[3]
		lagging.entryDuration = time.Hour
		n.filter = func(_, _ int, message wire.Message) bool { return message.Kind != wire.KindFetchRequest }
		n.runLoad(8*time.Second, 10*time.Millisecond, 1)
		require.Greater(t, lagging.core.GetStatus().CertifiedSlot, uint64(10*agent.Window))
		require.Less(t, lagging.core.CountBlocks(), 2*agent.Window)
		lagging.stopAgent()
	})
}

func TestFloodDelaysNobody(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEngines(t, 9, func(t *testing.T, n *network) {
		n.setByzantine(fault.Byzantine{Modes: []string{"flood"}}, 3, 4)
		n.runLoad(time.Second, 100*time.Millisecond, 1, 8)
		n.requireSettled(time.Second)
		n.requireView(0)
		require.Less(t, n.takeMaxLatency(), 30*time.Millisecond)
		require.LessOrEqual(t, n.companies[1].core.CountBufferedItems(), 2*128)
	})
}

func TestCompanyOverRateLimitIsSuspended(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		n.companies[3].isFaulty = true
		frame := wire.EncodeFrame(
			slices.Repeat(
				[]wire.Message{{Kind: wire.KindEngine, Body: bft.Complaint{NextView: 9}.Encode()}},
				wire.MaxFrameMessageCount,
			),
		)
		for range 80_000 / wire.MaxFrameMessageCount {
			n.companies[3].sendFrame(n.companies[1], link.Control, frame)
		}
		n.companies[1].submit(1)
		n.requireSettled(50 * time.Millisecond)
		require.Positive(t, n.companies[1].core.GetSuspension("company3"))
	})
}
