package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAgentUsesAKeyThatBecomesUsableDuringAnEpoch(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		late := n.companies[3]
		keys := late.keys
		late.keys = nil
		late.startAgent()
		late.submit(1)
		n.runLoad(time.Second, 50*time.Millisecond, 1)
		require.False(t, late.core.GetStatus().IsVoting)

		late.keys = keys
		n.requireSettled(10 * time.Second)
		require.True(t, late.core.GetStatus().IsVoting)
	})
}
