package intake

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

func newCoreWithLargeRecord(now time.Time) *Core {
	core, record := &Core{}, make([]byte, ledger.MaxBatchBytes)
	_, _ = rand.Read(record)
	core.SetLeader(now, true)
	core.AddAgentRecord(record)
	return core
}

func TestPrivateWriteWaitsForOneFragmentOfALargeBlock(t *testing.T) {
	now := time.Now()
	core := newCoreWithLargeRecord(now)
	takeEntry := func() []byte {
		now = now.Add(2 * 8 * time.Millisecond)
		if proposal, isDue := core.TakeProposal(now); isDue {
			return proposal.Encode(now)
		}
		return nil
	}
	byteCount := 0
	for !core.agent.isEmpty() {
		fragment := takeEntry()
		byteCount += len(fragment)
		require.NotEmpty(t, fragment)
		require.Less(t, len(fragment), minFragmentBytes+1024)
		require.Nil(t, takeEntry(), "a second fragment is in flight")
		core.AddRequest(1, makeRequest(contract.Private, "booking", 0))
		require.Contains(t, string(takeEntry()), "booking")
		core.HandleApplied(now)
		core.HandleApplied(now)
	}
	require.Greater(t, byteCount, ledger.MaxBatchBytes)
}

func TestLostFragmentDoesNotStopTheAgentsRecords(t *testing.T) {
	now := time.Now()
	core := newCoreWithLargeRecord(now)
	for _, delay := range []time.Duration{0, lossTimeout} {
		_, isDue := core.TakeProposal(now.Add(delay))
		require.True(t, isDue)
	}
}

func TestFragmentsGrowWithTheCommitLatencyAndTheBacklog(t *testing.T) {
	distant, behind := newCoreWithLargeRecord(time.Now()), newCoreWithLargeRecord(time.Now())
	for range 100 {
		distant.agent.observeBaseLatency(25 * time.Millisecond)
	}
	require.Greater(t, distant.agent.getEntryLimit(), 4*minFragmentBytes)
	behind.AddAgentRecord(make([]byte, 16<<20))
	require.Greater(t, behind.agent.getEntryLimit(), 2*minFragmentBytes)
}
