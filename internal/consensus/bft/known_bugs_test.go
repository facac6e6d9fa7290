package bft_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global/fastbft"
	"github.com/nerova-freight/ledger/consensus/global/globaltest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestThreeOfFourFastBFTMembersResumeAfterAClockIsCorrected(t *testing.T) {
	c := globaltest.NewCluster(t, fastbft.Factory, globaltest.Options{MemberCount: 4, FaultCount: 1})
	c.Nodes[3].Crash()
	c.Nodes[0].ClockOffset = year2099
	c.Nodes[0].Propose()
	c.DeliverAll(nil)
	c.Nodes[0].ClockOffset = 0
	c.ComplainAll()
	c.DeliverAll(nil)
	knownbug.ExpectFailure(t, func(t require.TestingT) {
		require.True(t, c.Nodes[1].Engine.GetStatus().IsActive, "the next view has not started")
	})
}
