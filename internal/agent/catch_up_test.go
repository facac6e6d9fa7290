package agent_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/test/slowtest"
)

func TestCompanyVerifiesFetchedSlotsBeforeItHasTheirCertificate(t *testing.T) {
	slowtest.SkipIfShort(t)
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

func TestCatchUpWithoutCustomCallsVerifiesAnEarlierOne(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		lagging, origin := n.companies[3], n.companies[0]
		n.filter = func(_, to int, message wire.Message) bool {
			return to != lagging.index || message.Kind != wire.KindShare && message.Kind != wire.KindCertificate
		}
		origin.submit(1)
		require.True(t, n.runUntil(time.Minute, func() bool { return lagging.progress.Executed.Slot > 0 }))
		lagging.setCutOff(true)
		n.filter, origin.contractName = nil, "custody"
		for range 500 {
			origin.submit(300)
			n.runFor(50 * time.Millisecond)
		}
		require.Zero(t, lagging.progress.Applied.Slot)
		lagging.setCutOff(false)
		require.True(t, n.runUntil(time.Minute, func() bool { return lagging.progress.Applied.Slot > 0 }))
		require.Zero(t, lagging.progress.Certificate.Slot)
	})
}

func TestCompaniesCommitAndCatchUpOnLinksWithoutAMeasuredRate(t *testing.T) {
	slowtest.SkipIfShort(t)
	runOnEngines(t, 4, func(t *testing.T, n *network) {
		n.visitLinks(func(l *testLink) { l.hasNoRate = true })
		lagging := cutOffDuringLoad(n, 30)
		lagging.setCutOff(false)
		n.requireSettled(5 * time.Second)
		require.Equal(t, n.companies[0].progress.Applied, lagging.progress.Applied)
	})
}
