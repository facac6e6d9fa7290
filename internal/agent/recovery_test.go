package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func newRecoveryCertificate(t *testing.T, n *network, checkpoint ledger.Checkpoint) ledger.Certificate {
	certificate := ledger.Certificate{Checkpoint: checkpoint, IsRecovery: true}
	for index, member := range n.Config.Members[:n.Config.GetQuorum()] {
		signer := consortium.NewSigner(n.ID, consortiumtest.NewRecoveryKey(member.Name))
		share := ledger.Share{MemberIndex: index, Signature: signer.SignText(certificate.FormatText(n.ID))}
		certificate.Shares = append(certificate.Shares, share)
	}
	require.NoError(t, certificate.Verify(n.Keyring))
	return certificate
}

func TestRecoveryCertifiesTheLastSlotOfAnEpoch(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.filter = func(_, _ int, message wire.Message) bool { return message.Kind != wire.KindShare || message.Epoch > 0 }
		submitReconfiguration(n, func(*consortium.Config) {})
		n.runFor(5 * time.Second)
		requireEpoch(n, 0)

		planner := n.companies[2]
		certificate := newRecoveryCertificate(t, n, planner.progress.Executed)
		planner.core.ApplyRecovery(n.now, certificate, nil)
		planner.submit(1)
		n.requireSettled(10 * time.Second)
		requireEpoch(n, 1)
	})
}

func TestFrozenCompanyAcceptsNoCertifiedSlotEvenAfterARestart(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		frozen, other := n.companies[3], n.companies[1]
		other.submit(1)
		n.requireSettled(10 * time.Second)
		expected := frozen.progress.Executed
		frozen.callCore(func(core *agent.Core) { core.SetFrozen(0, true) })
		require.True(t, n.runUntil(time.Second, func() bool { return frozen.core.GetStatus().IsFrozen }))
		n.runLoad(time.Second, 50*time.Millisecond, 1)
		require.Equal(t, expected, frozen.progress.Executed)

		// The frozen company reaches 2f companies, which may be f faulty ones and f that have not signed.
		n.filter = func(from, to int, _ wire.Message) bool { return from != 0 || to != frozen.index }
		frozen.stopAgent()
		frozen.startAgent()
		submitReconfiguration(n, func(*consortium.Config) {})
		n.runFor(5 * time.Second)
		require.EqualValues(t, 1, other.core.GetStatus().Epoch)
		require.Equal(t, expected, frozen.progress.Executed)
		require.Contains(t, frozen.core.GetStatus().StallCause, "recovery apply")

		frozen.callCore(func(core *agent.Core) { core.SetFrozen(0, false) })
		n.requireSettled(10 * time.Second)
		requireEpoch(n, 1)
	})
}

func TestFreezeEndsOnceTooManyCompaniesHaveEndedTheEpochWithoutARecovery(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		frozen := n.companies[3]
		n.runFor(time.Second)
		frozen.callCore(func(core *agent.Core) { core.SetFrozen(0, true) })
		require.True(t, n.runUntil(time.Second, func() bool { return frozen.core.GetStatus().IsFrozen }))
		submitReconfiguration(n, func(*consortium.Config) {})
		n.requireSettled(10 * time.Second)
		requireEpoch(n, 1)
		frozen.submit(1)
		n.requireSettled(10 * time.Second)
	})
}

func TestCompanyNeverPassesOnEntriesThatItKnowsToBeAbandoned(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		holder, intact := n.companies[2], n.companies[3]
		n.companies[1].submit(1)
		n.requireSettled(10 * time.Second)
		intact.setCutOff(true)
		expected := intact.progress.Executed
		submitReconfiguration(n, func(*consortium.Config) {})
		n.requireSettled(10 * time.Second)
		requireEpoch(n, 1)

		recoveries := []consortium.Recovery{{Epoch: 1, Slot: expected.Slot + 1, Index: expected.Size}}
		for _, voter := range n.companies[:2] {
			voter.stopAgent()
			holder.callCore(func(core *agent.Core) {
				message := wire.Message{Kind: wire.KindRecoveries, Epoch: 1, Body: wire.EncodeRecoveries(recoveries)}
				core.Receive(n.now, voter.name, wire.EncodeFrame([]wire.Message{message}))
			})
		}
		n.runFor(time.Second)
		require.Contains(t, holder.core.GetStatus().StallCause, "has abandoned")

		holder.startAgent()
		intact.setCutOff(false)
		n.runFor(5 * time.Second)
		require.Equal(t, expected, intact.progress.Executed)
		require.Contains(t, holder.core.GetStatus().StallCause, "has abandoned")
	})
}

// cancelSignedPlans lets the last company sign one plan for each list of excluded voters, and then cuts it off while
// the others end the epoch by governance. It returns that company, restarted and still cut off.
func cancelSignedPlans(n *network, nonRecoveringVoterLists ...[]int) *company {
	frozen := n.companies[len(n.companies)-1]
	n.runFor(time.Second)
	for _, indexes := range nonRecoveringVoterLists {
		var names []string
		for _, index := range indexes {
			names = append(names, n.companies[index].name)
		}
		frozen.callCore(func(core *agent.Core) { core.SetFrozen(0, true, names...) })
		n.runFor(time.Second)
		require.True(n.t, frozen.core.GetStatus().IsFrozen)
	}
	frozen.setCutOff(true)
	submitReconfiguration(n, func(*consortium.Config) {})
	n.requireSettled(10 * time.Second)
	requireEpoch(n, 1)
	frozen.stopAgent()
	frozen.startAgent()
	return frozen
}

func TestFreezeEndsOnlyIfTooFewCompaniesCanHaveSignedThePlan(t *testing.T) {
	for name, test := range map[string]struct {
		companyCount            int
		nonRecoveringVoterLists [][]int
		downIndexes             []int
		expectedEpoch           uint64
	}{
		"4, the non-recovering voter is down":       {4, [][]int{{0}}, []int{0}, 1},
		"4, two are down":                           {4, [][]int{{0}}, []int{0, 1}, 0},
		"4, a second plan includes that one":        {4, [][]int{{0}, {1}}, []int{0}, 0},
		"4, the first plan included that one":       {4, [][]int{{1}, {0}}, []int{0}, 0},
		"7, both excluded voters are down":          {7, [][]int{{0, 1}}, []int{0, 1}, 1},
		"7, those and a recovering voter are down":  {7, [][]int{{0, 1}}, []int{0, 1, 2}, 1},
		"7, two recovering voters are down":         {7, [][]int{{0, 1}}, []int{2, 3}, 0},
		"7, only f recovering voters are reachable": {7, [][]int{{0, 1}}, []int{0, 1, 2, 3}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			configure := func(config *consortium.Config) {
				setLocalLimits(config)
				if test.companyCount == 7 { // fastbft needs 9 companies for f = 2.
					config.GlobalEngine, config.FaultCount = "pbft", 2
				}
			}
			runWithConfig(t, test.companyCount, configure, func(t *testing.T, n *network) {
				frozen := cancelSignedPlans(n, test.nonRecoveringVoterLists...)
				for _, index := range test.downIndexes {
					n.companies[index].stopAgent()
				}
				frozen.setCutOff(false)
				n.runFor(10 * time.Second)
				require.Equal(t, test.expectedEpoch, frozen.core.GetStatus().Epoch)
			})
		})
	}
}

func TestSignerOfACancelledPlanCatchesUpWhileOneCompanyIsDown(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		frozen := cancelSignedPlans(n, []int{0})
		n.companies[0].stopAgent()
		frozen.setCutOff(false)
		frozen.submit(1)
		n.requireSettled(20 * time.Second)
		requireEpoch(n, 1)
	})
}

func TestSignerOfACancelledPlanCatchesUpWhileAnotherRecoveringVoterIsDown(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		frozen := cancelSignedPlans(n, []int{0})
		n.companies[1].stopAgent()
		frozen.setCutOff(false)
		n.runFor(10 * time.Second)
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.EqualValues(t, 1, frozen.core.GetStatus().Epoch) })
	})
}

func TestSignerWithARecoveryCertificateStaysFrozen(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		frozen := cancelSignedPlans(n, []int{0})
		expected := frozen.progress.Executed
		// The company reaches no holder of the recovery's slot.
		n.filter = func(_, _ int, message wire.Message) bool { return message.Kind != wire.KindFetchRequest }
		certificate := newRecoveryCertificate(t, n, ledger.Checkpoint{Slot: expected.Slot + 1, Size: expected.Size + 1})
		n.runFor(time.Second)
		frozen.callCore(func(core *agent.Core) { core.ApplyRecovery(n.now, certificate, nil) })
		n.runFor(time.Second)
		frozen.setCutOff(false)
		n.runFor(10 * time.Second)
		require.True(t, frozen.core.GetStatus().IsFrozen)
		require.Equal(t, expected, frozen.progress.Executed)
	})
}
