package agent_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
)

// submitGovernance returns a function that reports whether the new governance transaction is certified.
func (c *company) submitGovernance() (isCertified func() bool) {
	c.contractName = governance.Name
	c.submit(1)
	c.contractName = "test"
	submitted := c.pending[len(c.pending)-1]
	return func() bool { return submitted.endIndex > 0 && submitted.endIndex <= c.progress.Certificate.Size }
}

func TestGovernancePassesItsCompanysBacklog(t *testing.T) {
	for name, limits := range map[string]consortium.Member{
		"cost quota": {Quota: 1}, "byte quota": {ByteQuota: 1}, "slow links": {},
	} {
		configure := func(config *consortium.Config) {
			config.SetRuleVersion(consortium.RuleVersion3)
			config.Members[2].Quota, config.Members[2].ByteQuota = limits.Quota, limits.ByteQuota
		}
		t.Run(name, func(t *testing.T) {
			runWithConfig(t, 4, configure, func(t *testing.T, n *network) {
				origin := n.companies[2]
				if name == "slow links" {
					n.visitLinks(func(l *testLink) { l.BytesPerSecond = 100_000 })
				}
				n.companies[3].setCutOff(true)
				n.runFor(time.Second)
				for range 160 { // The send window holds fewer.
					origin.submitPayloads(make([]byte, 60_000))
				}
				n.runFor(time.Second)
				require.True(t, n.runUntil(time.Second, origin.submitGovernance()))

				isCertified := origin.submitGovernance()
				origin.stopAgent()
				n.runFor(100 * time.Millisecond)
				origin.startAgent()
				require.True(t, n.runUntil(2*time.Second, isCertified), "a new leader finds it in the outbox")
				require.Greater(t, origin.progress.OutboxBatchCount, 140)
			})
		})
	}
}

func runOnVersion3(t *testing.T, test func(t *testing.T, n *network)) {
	configure := func(config *consortium.Config) { config.SetRuleVersion(consortium.RuleVersion3) }
	runWithConfig(t, 4, configure, func(t *testing.T, n *network) {
		n.runFor(time.Second)
		test(t, n)
	})
}

func TestLostControlBatchIsSentAgain(t *testing.T) {
	runOnVersion3(t, func(t *testing.T, n *network) {
		n.filter = func(_, _ int, message wire.Message) bool { return message.Kind != wire.KindBatch }
		isCertified := n.companies[2].submitGovernance()
		require.False(t, n.runUntil(100*time.Millisecond, isCertified))
		n.filter = nil
		require.True(t, n.runUntil(2*time.Second, isCertified))
	})
}

func TestOrdinaryTransactionInTheControlSequenceGetsNoVote(t *testing.T) {
	runOnVersion3(t, func(t *testing.T, n *network) {
		batch := n.companies[0].signBatch(ledger.ControlSequence.GetBaseNumber()+1, 1, 0)
		block := ledger.Block{Time: wallEpoch.Add(n.now).UnixMilli(), Batches: []ledger.Batch{batch}}
		n.companies[0].injectProposal(1, block)
		n.runFor(250 * time.Millisecond)
		require.Zero(t, n.companies[1].progress.Executed.Slot)
		require.EqualValues(t, 1, n.companies[1].core.GetStatus().Companies[0].ViolationCount)
	})
}

func TestLateCompanyRebuildsBlocksWhoseTimeIsBehindTheSharedTime(t *testing.T) {
	runOnVersion3(t, func(t *testing.T, n *network) {
		late := n.companies[3]
		late.setCutOff(true)
		n.companies[0].clockOffset = 9 * time.Second
		n.runLoad(50*time.Millisecond, 10*time.Millisecond, 1)
		n.companies[0].clockOffset = 0
		n.runLoad(3*time.Second, 10*time.Millisecond, 1)
		late.setCutOff(false)
		n.requireSettled(5 * time.Second)
		data, err := late.storage.Shared.Get(context.Background(), 101)
		require.NoError(t, err)
		header, err := ledger.DecodeEntry(data)
		require.NoError(t, err)
		require.Greater(t, header.ClockLag, int64(5000))
	})
}
