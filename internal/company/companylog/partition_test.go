package companylog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

func TestNodeThatOnlySendsCancelsNoSlowElection(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for seed := range uint64(6) {
			t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) {
				c := newCluster(t, engine, 3, seed)
				c.waitUntilHealthy()
				isolated := c.nodes[seed%3]
				require.NoError(t, c.applyChange(isolated, Change{ChangeTransferLeadership, Member{Name: isolated.name}}))
				c.getDelay = func(sent packet) time.Duration {
					if sent.from == isolated.name || sent.to == isolated.name {
						return 0
					}
					return 800 * time.Millisecond
				}
				c.runFor(6 * time.Second)
				c.isBlocked = func(sent packet) bool { return sent.to == isolated.name }
				c.runFor(2 * time.Second)
				c.commitRecords(1)
			})
		}
	})
}

func TestOnlyNodeThatReachesAMajorityLeadsWithAShorterLog(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, test := range []struct{ hasUncommittedEntries, isTrimmed bool }{{false, false}, {true, false}, {true, true}} {
			c := startCluster(t, engine, 5)
			c.disableSnapshots()
			for _, node := range c.nodes {
				if test.isTrimmed {
					node.core.options.MaxRetainedBytes = 1
				}
			}
			leader, center := c.findLeader(), c.listFollowers()[3]
			center.kill()
			c.commitSealedRecords(30)
			c.runFor(time.Second)
			if test.hasUncommittedEntries {
				c.isBlocked = func(sent packet) bool { return sent.to == leader.name }
				c.proposeRecord(leader)
				c.runFor(100 * time.Millisecond)
			}
			c.isBlocked = func(sent packet) bool { return sent.from != center.name && sent.to != center.name }
			c.runFor(3 * time.Second)
			center.start()
			require.Same(t, center, c.waitForLeader())
			require.Equal(t, test.isTrimmed, center.restoreCount > 0)
			c.commitRecords(1)
		}
	})
}

func TestElectionFollowsTheCrashOfANodeInASlowVote(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, isCandidateKilled := range []bool{true, false} {
			const syncDuration = 20 * time.Second
			c := startCluster(t, engine, 5)
			for _, node := range c.nodes {
				node.syncDuration = syncDuration
			}
			c.commitRecords(2)
			c.findLeader().kill()
			var candidate *testNode
			for end := c.now.Add(5 * syncDuration); candidate == nil && c.now.Before(end); c.runStep() {
				for _, node := range c.nodes {
					if node.core != nil && node.core.election.campaign != nil && node.core.election.campaign.isVoting {
						candidate = node
					}
				}
			}
			require.NotNil(t, candidate)
			c.runFor(time.Second)
			killed := candidate
			for _, node := range c.nodes {
				if node.syncDuration = 0; !isCandidateKilled && node != candidate && node.core != nil &&
					candidate.core.election.campaign.preVotes[node.core.saved.replicaID] != nil {
					killed = node
				}
			}
			killed.kill()
			require.Less(t, c.waitUntil("a node leads", func() bool { return c.findLeader() != nil }), 10*time.Second)
		}
	})
}
