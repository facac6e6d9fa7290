package companylog

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

// startWithCopyOfUnopposedState returns a company of three in which absent is down, and copied has restored the state
// of source, which has stateError. copied was behind the trim point, so it had no state to compare.
func startWithCopyOfUnopposedState(
	t *testing.T,
	engine local.Factory,
	stateError uint64,
) (c *cluster, source, copied, absent *testNode) {
	c = startCluster(t, engine, 3)
	source, followers := c.findLeader(), c.listFollowers()
	copied, absent = followers[0], followers[1]
	copied.kill()
	source.core.options.MaxRetainedBytes, absent.core.options.MaxRetainedBytes = 1, 1
	c.commitSealedRecords(20)
	source.kill()
	absent.kill()
	source.stateError, copied.isRestoreStalled = stateError, true
	source.start()
	copied.start()
	c.runFor(5 * time.Second)
	require.True(t, copied.core.isRestoring())
	require.True(t, source.isStateOffered())
	copied.stateError, copied.isRestoreStalled = stateError, false
	c.waitUntilHealthy()
	return c, source, copied, absent
}

// requireDisputeUntilVouch expects that no node answers or stops, until an operator vouches for correct.
func (c *cluster) requireDisputeUntilVouch(correct *testNode) {
	c.t.Helper()
	c.runFor(5 * time.Second)
	for _, node := range c.nodes {
		require.NoError(c.t, node.core.Err(), node.name)
		require.False(c.t, node.core.isReady(), node.name)
		require.Contains(c.t, node.core.GetStatus().Reason, "ledgers differ")
	}
	require.NoError(c.t, correct.core.Vouch())
	for range 2 {
		c.runFor(5 * time.Second)
		for _, node := range c.nodes {
			if err := node.core.Err(); err != nil {
				require.ErrorIs(c.t, err, ErrStateDiverged)
				require.NotZero(c.t, node.stateError, node.name)
				node.kill()
				node.stateError, node.disk.durableRecords = 0, nil
				node.start()
			}
		}
	}
	c.commitRecords(1)
	c.waitUntilHealthy()
	for _, node := range c.nodes {
		require.Zero(c.t, node.stateError, node.name)
	}
}

func TestCopyOfAnUnopposedStateCannotOutvoteTheThirdNode(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, isRestarted := range []bool{false, true} {
			for _, isCopyLeading := range []bool{false, true} {
				c, _, copied, correct := startWithCopyOfUnopposedState(t, engine, 1)
				if isRestarted {
					copied.kill()
					copied.start()
				}
				c.commitRecords(1)
				if isCopyLeading {
					require.NoError(t, c.applyChange(copied, Change{ChangeTransferLeadership, Member{Name: copied.name}}))
				}
				correct.start()
				c.requireDisputeUntilVouch(correct)
			}
		}
	})
}

func TestCopyCountsAsAVoteOnceAMajorityHasMatchedIt(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c, source, copied, absent := startWithCopyOfUnopposedState(t, engine, 0)
		c.runFor(time.Second)
		require.True(t, copied.core.copyMarker.isSet)
		absent.start()
		c.runFor(time.Second)
		require.False(t, loadCopyMarker(copied.disk.fs, logDirectory).isSet)
		source.stateError = 1
		c.commitRecords(1)
		c.waitUntil("the source stops", func() bool { return source.core.Err() != nil })
		require.ErrorIs(t, source.core.Err(), ErrStateDiverged)
	})
}

func TestCopiesDoNotCompleteAMajority(t *testing.T) {
	// Each character is a voter: 's' has the state, 'c' a copy of it, 'x' a copy of another, and '-' is down.
	for voters, isExpected := range map[string]bool{
		"s": true, "sc": true, "ss-": true, "scc": true, "ccc": true, "ssc": true, "sscc-": true, "sss--": true,
		"sc-": false, "cc-": false, "scx": false, "s--": false, "ssc--": false, "sccc-": false,
	} {
		point := statePoint{1, 1}
		var membership local.Membership
		var votes []stateVote
		for index, kind := range voters {
			vote := stateVote{id: local.ReplicaID(index + 1), stateReport: stateReport{point, false, kind != 's'}}
			membership.Voters = append(membership.Voters, vote.id)
			if kind == 'x' {
				vote.digest++
			}
			if kind != '-' {
				votes = append(votes, vote)
			}
		}
		require.Equal(t, isExpected, hasIndependentMajority(point, membership, votes), voters)
	}
}

func TestStateReportKeepsItsCopyFlag(t *testing.T) {
	bundle := []message{&stateReport{statePoint{5, 6}, false, true}}
	data := encodeBundle(sampleHeader, bundle)
	decoded, err := decodeBundle(sampleHeader, data)
	require.NoError(t, err)
	require.Equal(t, bundle, decoded)
}
