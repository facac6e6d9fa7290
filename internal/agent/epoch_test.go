package agent_test

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
	"github.com/nerova-freight/ledger/internal/testing/fault"
	"github.com/nerova-freight/ledger/ledger"
)

// submitReconfiguration makes company 1 submit the next epoch's configuration.
func submitReconfiguration(n *network, change func(*consortium.Config)) {
	next := n.Config.Clone()
	if keyring := n.companies[1].progress.Keyring; keyring != nil {
		next = keyring.Config.Clone()
	}
	next.Epoch++
	change(next)
	n.companies[1].submitPayloads(next.Encode())
}

func requireEpoch(n *network, expected uint64) {
	n.t.Helper()
	n.runFor(100 * time.Millisecond)
	for _, c := range n.listHonest() {
		require.Equal(n.t, expected, c.core.GetStatus().Epoch, "epoch of %s", c.name)
	}
}

func TestLaterSlotsOfEndedEpochAreNotApplied(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		// Slot 1 is delayed until 30 later slots are decided.
		var highestSlot uint64
		delayed := map[int][]byte{}
		n.filter = func(_, to int, message wire.Message) bool {
			proposal, isProposal := decodeEngineMessage(message).(bft.Proposal)
			highestSlot = max(highestSlot, proposal.Block.Slot)
			if proposal.Block.Slot == 1 {
				delayed[to] = message.Body
			}
			return !isProposal || proposal.Block.Slot != 1
		}
		member, key := consortiumtest.NewMember("rotated")
		n.companies[2].keys = append(n.companies[2].keys, key)
		n.companies[2].startAgent()
		submitReconfiguration(n, func(next *consortium.Config) { next.Members[2].SigningKey = member.SigningKey })
		n.runFor(10 * time.Millisecond)
		n.runLoad(240*time.Millisecond, 8*time.Millisecond, 2)
		require.EqualValues(t, 31, highestSlot)
		n.filter = nil
		for to := 1; to < len(n.companies); to++ {
			n.companies[0].injectMessage(to, wire.KindEngine, delayed[to])
		}
		n.requireSettled(time.Second)
		requireEpoch(n, 1)
		for _, entry := range n.companies[3].readSharedEntries() {
			if entry.Kind == ledger.KindSlotHeader {
				require.Equal(t, entry.Slot == 1, entry.Epoch == 0, "slot %d has epoch %d", entry.Slot, entry.Epoch)
			}
		}
	})
}

func TestOfflineCompanyCatchesUpAcrossEpochsAndVotesWithRotatedKey(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		offline := n.companies[3]
		offline.setCutOff(true)
		offline.submit(3)
		member, key := consortiumtest.NewMember("rotated")
		for _, change := range []func(*consortium.Config){
			func(next *consortium.Config) { next.Members[3].SigningKey = member.SigningKey },
			func(next *consortium.Config) { slices.Reverse(next.Members[:3]) },
		} {
			n.runLoad(100*time.Millisecond, 20*time.Millisecond, 0, 2)
			submitReconfiguration(n, change)
			n.requireSettled(time.Second)
		}
		n.runLoad(100*time.Millisecond, 20*time.Millisecond, 0, 2)
		offline.setCutOff(false)
		n.runFor(2 * time.Second)
		require.Equal(t, n.companies[0].progress.Applied, offline.progress.Applied, "it follows without the key")
		require.Contains(t, offline.core.GetStatus().StallCause, "signing key")
		offline.keys = append(offline.keys, key)
		offline.startAgent()
		n.companies[0].stopAgent()
		n.requireSettled(time.Second)
		requireEpoch(n, 2)
	})
}

func TestIdleCompanyReportsThatTooFewCompaniesCanSign(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		removeKeys := func(index int) (stallCause string) {
			n.companies[index].keys = nil
			n.companies[index].startAgent()
			n.runFor(2 * time.Second)
			return n.companies[0].core.GetStatus().StallCause
		}
		require.Empty(t, removeKeys(3))
		require.Contains(t, removeKeys(2), "company2 (lacks its signing key), company3 (lacks its signing key)")
		n.companies[2].stopAgent()
		n.runFor(2 * time.Second)
		require.Contains(t, n.companies[0].core.GetStatus().StallCause, "company2 (unreachable), company3 (lacks")
	})
}

func TestAddedCompanyCatchesUpAndReplacesRemovedProposer(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		member, key := consortiumtest.NewMember("joiner")
		joiner := n.addCompany(member.Name, key)
		n.runLoad(200*time.Millisecond, 20*time.Millisecond, 2, 3)
		require.Zero(t, joiner.progress.Executed.Slot, "a company that is not a member is served nothing")
		submitReconfiguration(n, func(next *consortium.Config) {
			member.ID = next.GetNextMemberID()
			next.Members[0] = member
		})
		n.runLoad(3*time.Second, 50*time.Millisecond, 2, 3)
		require.Contains(t, n.companies[0].core.GetStatus().StallCause, "not a member")
		n.companies[0].stopAgent()
		n.companies[1].stopAgent()
		joiner.submit(1)
		n.requireSettled(2 * time.Second)
		requireEpoch(n, 1)
	})
}

func TestNonVotingMemberFollowsAndThenVotes(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		member, key := consortiumtest.NewMember("joiner")
		member.ID = 5
		joiner := n.addCompany(member.Name, key)
		n.runLoad(200*time.Millisecond, 20*time.Millisecond, 2, 3)
		n.filter = func(_, to int, message wire.Message) bool {
			if to == joiner.index && message.Epoch < 2 {
				require.NotContains(t, []wire.Kind{wire.KindBatch, wire.KindEngine, wire.KindShare}, message.Kind)
			}
			return true
		}
		submitReconfiguration(n, func(next *consortium.Config) { next.NonVotingMembers = []consortium.Member{member} })
		n.runLoad(3*time.Second, 20*time.Millisecond, 2, 3)
		require.InDelta(t, n.companies[2].progress.Executed.Slot, joiner.progress.Executed.Slot, 15)
		require.False(t, joiner.core.GetStatus().IsVoting)
		require.Empty(t, joiner.core.GetStatus().StallCause)

		submitReconfiguration(n, func(next *consortium.Config) {
			next.Members, next.NonVotingMembers = append(next.Members, member), nil
		})
		n.requireSettled(time.Second)
		n.companies[3].stopAgent()
		joiner.submit(1)
		n.requireSettled(time.Second)
		requireEpoch(n, 2)
	})
}

func TestProvenEquivocatorIsSkippedInLaterEpochsUntilItsKeyChanges(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.setByzantine(fault.Byzantine{Modes: []string{"equivocate"}}, 0)
		n.runLoad(time.Second, 100*time.Millisecond, 1, 2)
		n.requireView(1)
		member, key := consortiumtest.NewMember("rotated")
		n.companies[0].behavior = fault.Byzantine{}
		n.companies[0].keys = append(n.companies[0].keys, key)
		submitReconfiguration(n, func(next *consortium.Config) { next.Limits.Quota++ })
		n.runFor(100 * time.Millisecond)
		requireEpoch(n, 1)
		n.requireView(1)
		submitReconfiguration(n, func(next *consortium.Config) { next.Members[0].SigningKey = member.SigningKey })
		n.runFor(time.Second)
		requireEpoch(n, 2)
		n.requireView(0)
	})
}

func TestStatusNamesTheEpochsThatACompanyLacks(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		lagging := n.companies[3]
		lagging.setCutOff(true)
		for range 3 {
			submitReconfiguration(n, func(next *consortium.Config) { next.Limits.Quota++ })
			n.requireSettled(time.Second)
		}
		n.filter = func(_, _ int, message wire.Message) bool { return message.Kind != wire.KindCertificate }
		lagging.setCutOff(false)
		n.runFor(time.Second)
		require.Equal(t, "this company is catching up from epoch 0 to epoch 3", lagging.core.GetStatus().StallCause)
		n.filter = nil
		n.requireSettled(10 * time.Second)
	})
}

func TestRemovedCompanyIsServedNothingAfterItsLastEpoch(t *testing.T) {
	last := ledger.Checkpoint{Epoch: 1, Slot: 5, Size: 10}
	genesis := consortiumtest.New("pbft", 4, 1)
	core := agent.NewCore(agent.Options{
		ID: genesis.ID, Company: "company0", Engines: engines,
		GetKeys:            func(*consortium.Config) []ed25519.PrivateKey { return nil },
		FindLastCheckpoint: func(company string) (ledger.Checkpoint, bool) { return last, company == "removed" },
	})
	core.HandleEvent(0, agentlog.BarrierApplied{Barrier: 1, Snapshot: agentlog.Snapshot{Config: genesis.Config}})
	countReads := func(sender string, message wire.Message) int {
		core.SetConnected(0, sender, true)
		core.Receive(0, sender, wire.EncodeFrame([]wire.Message{message}))
		output, err := core.Step(0)
		require.NoError(t, err)
		return len(output.Reads)
	}
	makeFetch := func(size uint64) wire.Message {
		return wire.Message{Kind: wire.KindFetchRequest, Body: wire.FetchRequest{End: size, TreeSize: size}.Encode()}
	}
	heartbeat := wire.Message{Kind: wire.KindHeartbeat, Epoch: last.Epoch, Body: wire.Heartbeat{}.Encode()}
	require.Equal(t, 1, countReads("removed", makeFetch(last.Size)))
	require.Equal(t, 1, countReads("removed", heartbeat))
	require.Zero(t, countReads("removed", makeFetch(last.Size+1)))
	require.Zero(t, countReads("unknown", makeFetch(1)))
	heartbeat.Epoch++
	require.Zero(t, countReads("removed", heartbeat))
}
