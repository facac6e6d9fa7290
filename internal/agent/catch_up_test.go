package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCompanyVerifiesFetchedSlotsBeforeItHasTheirCertificate(t *testing.T) {
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		lagging := n.companies[3]
		lagging.setCutOff(true)
		for range 40 {
			n.companies[0].submit(2000)
			n.runFor(50 * time.Millisecond)
		}
		n.runFor(5 * time.Second)
		lagging.setCutOff(false)
		require.True(t, n.runUntil(time.Minute, func() bool { return lagging.progress.Applied.Size > 1 }))
		require.Less(t, lagging.progress.Certificate.Slot, lagging.progress.Applied.Slot)
		n.requireSettled(time.Minute)
	})
}
