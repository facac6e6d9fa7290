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

func TestRecoveryCertifiesTheLastSlotOfAnEpoch(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.filter = func(_, _ int, message wire.Message) bool { return message.Kind != wire.KindShare || message.Epoch > 0 }
		submitReconfiguration(n, func(*consortium.Config) {})
		n.runFor(5 * time.Second)
		requireEpoch(n, 0)

		planner := n.companies[2]
		certificate := ledger.Certificate{Checkpoint: planner.progress.Executed, IsRecovery: true}
		for index, member := range n.Config.Members[:3] {
			signer := consortium.NewSigner(n.ID, consortiumtest.NewRecoveryKey(member.Name))
			share := ledger.Share{MemberIndex: index, Signature: signer.SignText(certificate.FormatText(n.ID))}
			certificate.Shares = append(certificate.Shares, share)
		}
		require.NoError(t, certificate.Verify(n.Keyring))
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
		for _, participant := range n.companies[:2] {
			participant.stopAgent()
			holder.callCore(func(core *agent.Core) {
				message := wire.Message{Kind: wire.KindRecoveries, Epoch: 1, Body: wire.EncodeRecoveries(recoveries)}
				core.Receive(n.now, participant.name, wire.EncodeFrame([]wire.Message{message}))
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

func TestSignerOfACancelledPlanCatchesUpWhileOneCompanyIsDown(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		frozen := n.companies[3]
		n.runFor(time.Second)
		frozen.callCore(func(core *agent.Core) { core.SetFrozen(0, true) })
		require.True(t, n.runUntil(time.Second, func() bool { return frozen.core.GetStatus().IsFrozen }))
		frozen.setCutOff(true)
		submitReconfiguration(n, func(*consortium.Config) {})
		n.requireSettled(10 * time.Second)
		requireEpoch(n, 1)
		n.companies[0].stopAgent()
		frozen.setCutOff(false)
		n.runFor(10 * time.Second)
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.EqualValues(t, 1, frozen.core.GetStatus().Epoch) })
	})
}
