package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
	"github.com/nerova-freight/ledger/ledger"
)

func isAnnouncement(message wire.Message) bool {
	_, isAnnounced := decodeEngineMessage(message).(bft.Announcement)
	return isAnnounced
}

func TestAnnouncementsSaveOneCommitUnderLoad(t *testing.T) {
	t.Parallel()
	measureMedian := func(filter func(from, to int, message wire.Message) bool) time.Duration {
		n := newVoterNetwork(t, 4, oneContinent)
		n.filter = filter
		defer n.checkChains()
		return n.newUnevenLoad(1000).run(time.Second).median
	}
	unannounced := measureMedian(func(_, _ int, message wire.Message) bool { return !isAnnouncement(message) })
	require.InDelta(t, unannounced-4*time.Millisecond, measureMedian(nil), float64(time.Millisecond))
}

// The successor has only one of the announced batches at first, so it orders the other one in a later slot.
func TestProposerThatLosesAnAnnouncedProposalIsKept(t *testing.T) {
	t.Parallel()
	n := newVoterNetwork(t, 4, oneContinent)
	proposer := n.companies[0]
	proposer.dropRecord = func([]byte) bool { return true }
	n.companies[1].submit(1)
	n.companies[2].submit(1)
	n.runFor(40 * time.Millisecond)
	require.Zero(t, n.companies[3].progress.Executed.Slot)

	proposer.dropRecord = nil
	n.companies[2].getLink(proposer).delay += 15 * time.Millisecond
	proposer.stopAgent()
	proposer.startAgent()
	n.requireSettled(200 * time.Millisecond)
	require.EqualValues(t, 2, proposer.progress.Executed.Slot)
	n.requireView(0)
	n.checkChains()
}

// injectAnnouncement is injectProposal for an announcement.
func (c *company) injectAnnouncement(slot uint64, block ledger.Block) {
	c.injectBlock(slot, block, bft.Announcement{Block: wire.NewOutline(c.Config, slot, block).Block})
}

func TestProposerThatOnlyAnnouncesIsReplaced(t *testing.T) {
	t.Parallel()
	n := newVoterNetwork(t, 4, oneContinent)
	n.companies[0].isFaulty = true
	n.filter = func(from, _ int, message wire.Message) bool {
		return from != 0 || message.Kind != wire.KindEngine || isAnnouncement(message)
	}
	n.companies[2].submit(1)
	n.requireSettled(time.Second)
	n.requireView(1)
	n.checkChains()
}

// A reserved vote relays no proposal, so only company 1 knows of the slot. The first stopped company is the origin of
// the announced batch.
func TestIdleTimeAdvancesAfterALostAnnouncementThatReachedOneVoter(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		voterCount       int
		stoppedCompanies []int
		isVoterRestarted bool
		expectedView     uint64
	}{
		"proposer down":                     {4, []int{0}, false, 1},
		"proposer down, vote restored":      {4, []int{0}, true, 1},
		"f other companies down":            {7, []int{2, 6}, false, 1},
		"n - f idle, origin down":           {7, []int{2}, false, 0},
		"n - f idle, origin down, restored": {7, []int{2}, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newVoterNetwork(t, test.voterCount, oneContinent)
			proposer, voter, origin := n.companies[0], n.companies[1], n.companies[test.stoppedCompanies[0]]
			n.runFor(time.Second)
			n.filter = func(from, to int, message wire.Message) bool {
				return isLinkMessage(message) || max(from, to) <= max(origin.index, voter.index)
			}
			origin.submit(1)
			n.runFor(origin.logDelay)
			proposer.dropRecord = func([]byte) bool { return true }
			n.runFor(60 * time.Millisecond)
			proposer.dropRecord = nil
			proposer.stopAgent()
			n.stopAgents(test.stoppedCompanies...)
			if n.filter = nil; origin != proposer {
				proposer.startAgent()
			}
			if test.isVoterRestarted {
				voter.startAgent()
			}

			pollAt := n.now
			readers := []*company{n.startPolling(voter.index), n.startPolling(3)}
			n.runFor(4 * time.Second)
			for _, reader := range readers {
				require.Greater(t, reader.core.GetStatus().IdleAt, pollAt, reader.name)
				require.Zero(t, reader.progress.Applied.Slot)
			}
			n.requireView(test.expectedView)
			n.checkChains()
		})
	}
}

func TestAnnouncementsCannotPutABatchIntoTheLogsAgainAndAgain(t *testing.T) {
	t.Parallel()
	n := newVoterNetwork(t, 4, oneContinent)
	proposer, voter := n.companies[0], n.companies[1]
	const payloadBytes = 20_000
	largeBatch, storedCount := proposer.signBatch(100, 1, payloadBytes), 0
	voter.dropRecord = func(record []byte) bool {
		storedCount += len(record) / payloadBytes
		return false
	}
	for slot := uint64(1); slot <= 6; slot++ {
		blockTime := wallEpoch.Add(n.now).UnixMilli()
		proposer.injectAnnouncement(slot, ledger.Block{Time: blockTime, Batches: []ledger.Batch{largeBatch}})
		n.runFor(20 * time.Millisecond)
		proposer.injectProposal(slot, ledger.Block{Time: blockTime, Batches: []ledger.Batch{proposer.signBatch(slot, 1, 1)}})
		n.runFor(20 * time.Millisecond)
	}
	require.GreaterOrEqual(t, voter.progress.Executed.Slot, uint64(5))
	require.Equal(t, 2, storedCount)
}
