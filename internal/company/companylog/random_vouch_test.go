package companylog

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
)

// runRandomLeaderChanges proposes records while partitions and power losses interrupt elections and replication.
func (c *cluster) runRandomLeaderChanges(random *rand.Rand, voters []*testNode) {
	c.getDelay = func(packet) time.Duration { return time.Duration(random.IntN(15)) * time.Millisecond }
	for range 1 + random.IntN(5) {
		c.partition(c.nodes[random.IntN(len(c.nodes))], c.nodes[random.IntN(len(c.nodes))])
		for _, voter := range voters {
			if random.IntN(3) == 0 {
				voter.kill()
				voter.start()
			}
		}
		term := voters[0].core.saved.Term
		for stepCount := random.IntN(300); stepCount > 0; stepCount-- {
			for _, voter := range voters {
				if voter.core.leadership != nil && random.IntN(20) == 0 {
					_ = voter.core.Propose([]byte(c.generateRecord())) // A new leader may refuse.
				}
				if voter.core.saved.Term > term && random.IntN(2) == 0 { // The phase often ends just after an election.
					stepCount = min(stepCount, 1+random.IntN(10))
				}
				term = max(term, voter.core.saved.Term)
			}
			c.runStep()
		}
	}
	c.heal()
	c.getDelay = nil
}

// Two voters lose all recent frames. The cluster checks every applied record.
func TestVouchKeepsEveryRecordThatAReadReplicaHasApplied(t *testing.T) {
	runInEachSyncMode(t, func(t *testing.T, engine local.Factory) {
		for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
			t.Run(fmt.Sprint("seed-", seed), func(t *testing.T) { vouchAfterRandomHistory(t, engine, seed) })
		}
	})
}

func vouchAfterRandomHistory(t *testing.T, engine local.Factory, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 4))
	c := startClusterWithOneSegment(t, engine, 3)
	voters, replica := c.nodes[:3:3], c.addReadReplica()
	c.runFor(time.Second)
	syncCounts := map[*testNode]uint64{}
	for _, node := range c.nodes {
		node.isFlushDisabled, syncCounts[node] = true, node.core.log.GetSyncCount()
	}
	c.runRandomLeaderChanges(random, voters)

	for _, voter := range voters {
		voter.cutPower()
	}
	c.runFor(time.Second) // The replica applies an entry before it syncs it.
	replica.cutPower()
	keptCount, intact := len(replica.records), voters[random.IntN(len(voters))]
	for _, node := range c.nodes {
		if node != replica && node != intact {
			node.zeroFramesAfter(syncCounts[node])
		}
		node.start()
	}
	c.committed, c.packets = c.committed[:keptCount:keptCount], nil
	c.runFor(time.Duration(2000+random.IntN(4000)) * time.Millisecond)
	for _, voter := range voters {
		if c.findLeader() == nil {
			require.NoError(t, voter.core.Vouch())
			c.runFor(time.Duration(random.IntN(1000)) * time.Millisecond)
		}
	}
	c.waitUntil("a leader has applied the replica's records", func() bool {
		return c.findLeader() != nil && len(c.findLeader().records) >= keptCount
	})
}
