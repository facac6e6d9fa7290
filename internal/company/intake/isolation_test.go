package intake

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
)

// measurePrivateLatency returns the highest latency of spaced private writes, in simulated time, while the agent
// proposes blockBytes every 4 ms. Every commit takes 10 ms, so processors and disks add nothing.
func measurePrivateLatency(t *testing.T, blockBytes int) (maxLatency time.Duration) {
	type commit struct {
		time       time.Time
		hasPrivate bool
	}
	now, core := time.Unix(1_800_000_000, 0), &Core{RequestWindow: time.Hour}
	core.SetLeader(now, true)
	var commits []commit
	var submitTime time.Time
	block := make([]byte, blockBytes)
	for step := range 2000 {
		now = now.Add(time.Millisecond)
		for ; len(commits) > 0 && !commits[0].time.After(now); commits = commits[1:] {
			core.HandleApplied(now)
			if commits[0].hasPrivate {
				maxLatency = max(maxLatency, now.Sub(submitTime))
			}
		}
		if blockBytes > 0 && step%4 == 0 {
			core.AddAgentRecord(block)
		}
		if step%101 == 0 {
			submitTime = now
			require.True(t, core.AddRequest(1, makeRequest(contract.Private, "booking", 0)))
		}
		if proposal, isDue := core.TakeProposal(now); isDue {
			hasPrivate := bytes.Contains(proposal.Encode(now), []byte("booking"))
			commits = append(commits, commit{now.Add(10 * time.Millisecond), hasPrivate})
		}
	}
	require.Positive(t, maxLatency)
	return maxLatency
}

func TestOtherCompaniesBlocksRaiseThePrivateLatencyByAtMostAFifth(t *testing.T) {
	for _, blockBytes := range []int{30_000, 300_000, 1_000_000} {
		require.LessOrEqual(t, measurePrivateLatency(t, blockBytes), measurePrivateLatency(t, 0)*6/5, blockBytes)
	}
}

func TestVoteDoesNotWaitForACommitOfPrivateRequests(t *testing.T) {
	now, core := time.Unix(1_800_000_000, 0), &Core{RequestWindow: time.Hour}
	core.SetLeader(now, true)
	for range 2 * maxInFlightCount {
		core.AddRequest(1, makeRequest(contract.Private, "id", maxPrivateBytes))
		core.TakeProposal(now)
	}
	require.Len(t, core.inFlight, maxInFlightCount)
	core.AddAgentRecord([]byte("vote"))
	proposal, isDue := core.TakeProposal(now)
	require.True(t, isDue)
	require.Len(t, proposal.records, 1)
}
