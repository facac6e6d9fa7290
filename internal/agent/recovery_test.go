package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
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
