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
