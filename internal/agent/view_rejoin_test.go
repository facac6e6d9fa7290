package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent/wire"
)

func TestCompanyThatMissedTheNewViewEntersItUnderLoad(t *testing.T) {
	runOnEngines(t, 5, func(t *testing.T, n *network) {
		const loadInterval = 20 * time.Millisecond
		late := n.companies[0]
		n.runLoad(time.Second, loadInterval, 1)
		late.stopAgent()
		n.runLoad(3*time.Second, loadInterval, 1)
		n.filter = func(_, to int, message wire.Message) bool { return to != late.index || message.Kind != wire.KindEngine }
		late.startAgent()
		n.runLoad(3*time.Second, loadInterval, 1)
		n.filter = nil
		n.runLoad(5*time.Second, loadInterval, 1)
		status := late.core.GetStatus()
		require.True(t, status.IsViewActive)
		require.Equal(t, n.companies[1].core.GetStatus().View, status.View)
	})
}
