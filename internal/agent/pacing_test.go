package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/test/slowtest"
)

// filterRecords passes each record of the company's agent to shouldDrop.
func (c *company) filterRecords(shouldDrop func(*agentlog.Record) bool) {
	c.dropRecord = func(data []byte) bool {
		record, err := agentlog.DecodeRecord(data)
		require.NoError(c.t, err)
		return shouldDrop(record)
	}
}

func TestRequestCompletesBeforeItsCertificateIsCommitted(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		origin := n.companies[2]
		origin.filterRecords(func(record *agentlog.Record) bool { return len(record.Certificates) > 0 })
		origin.submit(0) // The marker of a custom contract's transaction would wait for the certificate.
		n.runFor(100 * time.Millisecond)
		require.Empty(t, origin.pending)
		require.Zero(t, origin.progress.Certificate.Slot)

		origin.dropRecord = nil
		origin.startAgent()
		n.requireSettled(time.Second)
	})
}

func TestNearbyCompaniesWriteOneRecordForEachVoteAndWeave(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.runLoad(100*time.Millisecond, time.Millisecond, 1, 2)
		voter, recordCount := n.companies[3], 0
		voter.filterRecords(func(*agentlog.Record) bool {
			recordCount++
			return false
		})
		firstSlot := voter.progress.Executed.Slot
		n.runLoad(500*time.Millisecond, time.Millisecond, 1, 2)
		stepCount := map[string]uint64{"pbft": 3, "fastbft": 2}[n.Config.GlobalEngine]
		require.InDelta(t, stepCount*(voter.progress.Executed.Slot-firstSlot), recordCount, 3)
		require.InDelta(t, voter.progress.Executed.Slot, voter.progress.Certificate.Slot, 2)
		n.requireSettled(time.Second)
	})
}

// runLoadOnSlowCompany offers 40,000 transactions a second for 4 s, while a commit of company 3 takes 400 ms. It
// returns the number of shared entries that this company then lacks.
func runLoadOnSlowCompany(n *network) uint64 {
	slow := n.companies[3]
	slow.logDelay = 400 * time.Millisecond
	n.runFor(time.Second)
	for range 40 {
		n.companies[1].submit(4000)
		n.runFor(100 * time.Millisecond)
	}
	return n.companies[1].progress.Executed.Size - slow.progress.Executed.Size
}

func TestCompanyWithSlowCommitsKeepsUpWithTheOthers(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		require.Less(t, runLoadOnSlowCompany(n), uint64(20_000))
		n.requireSettled(time.Second)
	})
}

func TestCompanyWithSlowCommitsCatchesUpUnderLoad(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		lagging := n.companies[3]
		lagging.logDelay = 300 * time.Millisecond
		lagging.stopAgent()
		for round := range 80 {
			if round == 50 {
				lagging.startAgent()
				lagging.submit(1)
			}
			n.companies[1].submit(2000)
			n.runFor(100 * time.Millisecond)
		}
		require.Empty(t, lagging.pending)
		n.requireSettled(time.Second)
	})
}
