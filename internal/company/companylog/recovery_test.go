package companylog

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/consensus/local/raft"
)

// campaignNow makes node start a pre-vote, without delivering any message.
func (n *testNode) campaignNow() {
	n.core.timer.deadline = n.cluster.now
	n.core.Tick()
}

// clearLeader makes nodes willing to elect, without starting their own campaigns.
func clearLeader(nodes ...*testNode) {
	for _, node := range nodes {
		node.core.election.clearLeader()
	}
}

// A node votes, then restarts from a disk copied just before the vote, while the
// vote request is still in flight to another node.
func TestForgottenVoteIsVoid(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		leader, followers := c.findLeader(), c.listFollowers()
		candidate, forgetful, slow := followers[0], followers[1], followers[2]
		oldDisk := forgetful.copyDisk()

		var delayed []packet
		c.partition(candidate, forgetful, slow)
		isAcrossPartition := c.isBlocked
		c.isBlocked = func(sent packet) bool {
			if sent.to == slow.name && c.isEngineMessage(sent, local.MessageVoteRequest) {
				delayed = append(delayed, sent)
				return true
			}
			return isAcrossPartition(sent)
		}
		clearLeader(forgetful, slow)
		candidate.campaignNow()
		c.settle()
		require.NotEmpty(t, delayed)
		require.Greater(t, forgetful.core.saved.Term, leader.core.saved.Term, "the node has voted")

		candidate.isPaused = true
		c.partition(candidate)
		forgetful.cutPower()
		forgetful.disk = oldDisk
		forgetful.start()
		c.waitUntilHealthy()

		// This record commits on the leader, the forgetful node and one more. The
		// candidate's log is as good as the slow node's.
		c.partition(candidate, slow)
		record := c.proposeRecord(leader)
		c.waitUntil("the record commits", func() bool { return c.isCommitted(record) })
		candidate.isPaused = false
		c.packets = append(c.packets, delayed...)
		c.settle()
		require.Nil(t, candidate.core.leadership, "the forgotten vote completed an election")

		c.heal()
		c.commitRecords(2)
		c.waitUntilHealthy()
	})
}

// The forgotten vote has elected a leader. The deposed leader must not commit
// with the node that forgot it.
func TestDeposedLeaderCannotAdmit(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		deposed, followers := c.findLeader(), c.listFollowers()
		successor, forgetful, elector := followers[0], followers[1], followers[2]
		oldDisk := forgetful.copyDisk()
		c.partition(successor, forgetful, elector)
		clearLeader(forgetful, elector)
		successor.campaignNow()
		c.settle()
		require.Same(t, successor, c.findLeader())

		c.partition(successor, elector)
		forgetful.cutPower()
		forgetful.disk = oldDisk
		forgetful.start()
		record := c.proposeRecord(deposed)
		c.runFor(5 * time.Second)
		require.False(t, c.isCommitted(record))
		require.False(t, forgetful.core.isReady())
		c.heal()
		c.waitUntilHealthy()
	})
}

// The node that forgot its vote wins a lower term under rule 3, and the delayed
// vote request then elects the candidate. Winning alone must not verify a disk.
func TestUnverifiedWinnerCannotCommit(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		former, followers := c.findLeader(), c.listFollowers()
		candidate, forgetful, slow := followers[0], followers[1], followers[2]
		oldDisk := forgetful.copyDisk()
		c.partition(candidate, forgetful, slow)
		isAcrossPartition := c.isBlocked
		clearLeader(followers...)
		former.core.restartEngine()

		// The first campaign only raises the candidate's term. In the second, one
		// node votes and the other's request is delayed.
		var delayed []packet
		for _, isFirst := range []bool{true, false} {
			c.isBlocked = func(sent packet) bool {
				isRequest := c.isEngineMessage(sent, local.MessageVoteRequest)
				if isRequest && !isFirst && sent.to == slow.name {
					delayed = append(delayed, sent)
				}
				return isAcrossPartition(sent) || isRequest && (isFirst || sent.to == slow.name)
			}
			candidate.campaignNow()
			c.settle()
		}
		forgetful.cutPower()
		forgetful.disk = oldDisk
		forgetful.start()
		c.isBlocked = func(sent packet) bool {
			isHeartbeat := c.hasMessage(sent, func(m message) bool { return m.getType() == typeHeartbeat })
			isFromLeader := isHeartbeat || c.isEngineMessage(sent, local.MessageAppend)
			return sent.from == candidate.name || sent.to == candidate.name || sent.to == slow.name && isFromLeader
		}
		forgetful.campaignNow()
		c.settle()
		require.NotNil(t, forgetful.core.leadership)
		require.Less(t, forgetful.core.saved.Term, candidate.core.saved.Term)

		c.partition(candidate, slow)
		c.packets = append(c.packets, delayed...)
		c.settle()
		require.NotNil(t, candidate.core.leadership)
		require.ErrorIs(t, forgetful.core.Propose([]byte("refused")), ErrNotLeader)
		c.heal()
		c.waitUntilHealthy()
	})
}

// The leader has admitted the restored node, but has not sent it the entry that it forgot.
func TestAdmittedDiskCannotElectBeforeCatchingUp(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		former, followers := c.findLeader(), c.listFollowers()
		restored, holder, lagging := followers[0], followers[1], followers[2:]
		oldDisk := restored.copyDisk()
		c.partition(lagging...)
		c.commitRecords(1)
		restored.cutPower()

		// A new leader has no record of what the restored node acknowledged.
		former.kill()
		former.start()
		c.isBlocked = func(sent packet) bool { return c.isEngineMessage(sent, local.MessageAppend) }
		c.waitUntil(
			"a node is elected",
			func() bool { return former.core.leadership != nil || holder.core.leadership != nil },
		)
		restored.disk = oldDisk
		restored.start()
		c.waitUntil("the node is admitted", func() bool { return restored.core.diskState >= diskAdmitted })

		c.partition(former, holder)
		c.requireNoLeader(restored, lagging[0], lagging[1])
		c.heal()
		c.waitUntilHealthy()
	})
}

// A, B and C commit a write; A's directory is restored from an older copy while
// B and C are cut off. A, D and E must not elect a leader.
func TestRestoredDiskCannotElect(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		stops := map[string]func(*testNode){"restart": (*testNode).kill, "reboot": (*testNode).cutPower}
		for name, stopNode := range stops {
			t.Run(name, func(t *testing.T) {
				c := startCluster(t, engine, 5)
				b, followers := c.findLeader(), c.listFollowers()
				a, other, d, e := followers[0], followers[1], followers[2], followers[3]
				oldDisk := a.copyDisk()
				c.partition(d, e)
				c.commitRecords(1)

				c.partition(b, other)
				stopNode(a)
				a.disk = oldDisk
				a.start()
				c.requireNoLeader(a, d, e)
				require.False(t, a.core.GetStatus().IsReady)
				require.Equal(t, RoleRecovering, a.getRole())

				c.heal()
				c.waitUntilHealthy()
			})
		}
	})
}

func TestLeaderDetectsRestoredVirtualMachine(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		node := c.listFollowers()[0]
		oldDisk, oldCounter, oldID := node.copyDisk(), *node.counter, node.core.saved.replicaID
		c.commitRecords(3)
		node.kill()
		node.disk, node.counter = oldDisk, &oldCounter
		node.start()
		c.commitRecords(1)
		c.waitUntilHealthy()
		require.NotEqual(t, oldID, node.core.saved.replicaID)
	})
}

func TestWipedNodesRecoverUnaided(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for name, injectFaults := range map[string]func(leader, follower *testNode){
			"two wiped": func(leader, follower *testNode) {
				for _, node := range []*testNode{leader, follower} {
					node.wipe()
					node.start()
				}
			},
			"one wiped and one dead": func(leader, follower *testNode) {
				leader.kill()
				follower.wipe()
				follower.start()
			},
		} {
			t.Run(name, func(t *testing.T) {
				c := startCluster(t, engine, 5)
				c.commitRecords(50)
				wiped := c.listFollowers()[0]
				oldID := wiped.core.saved.replicaID
				injectFaults(c.findLeader(), wiped)
				c.commitRecords(3)
				c.waitUntilHealthy()
				membership := c.findLeader().core.membership
				require.Len(t, membership.Voters, 5)
				require.Contains(t, membership.Voters, wiped.core.saved.replicaID)
				require.NotContains(t, membership.Voters, oldID)
			})
		}
	})
}

// An operator stops the next node as soon as the last one reports that it is a follower.
func TestRejoinedNodeIsAFollowerOnlyOnceItReplacesItsOldReplica(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		leader, wiped, other := c.findLeader(), c.listFollowers()[0], c.listFollowers()[1]
		wiped.wipe()
		wiped.start()
		// The entry that ends the joint change reaches no follower.
		c.isBlocked = func(sent packet) bool {
			return leader.core.membership.IsJoint() && c.isEngineMessage(sent, local.MessageAppend)
		}
		c.waitUntil(
			"the wiped node is in the joint configuration",
			func() bool { return wiped.core.membership.IsJoint() && wiped.core.isServing() },
		)
		status := wiped.core.GetStatus()
		require.Equal(t, RoleLearner, status.Role)
		require.NotEmpty(t, status.Reason)
		require.Equal(t, RoleLearner, leader.core.GetStatus().Members[slices.Index(c.nodes, wiped)].Role)
		require.Equal(t, RoleFollower, other.getRole())

		c.heal()
		c.waitUntil("the wiped node is a follower", func() bool { return wiped.getRole() == RoleFollower })
		leader.kill()
		c.commitRecords(1)
	})
}

func TestNoCommitOnTwoOriginalDisks(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		leader, followers := c.findLeader(), c.listFollowers()
		for _, node := range followers[:2] {
			node.wipe()
			node.start()
		}
		followers[2].kill()
		record := c.proposeRecord(leader)
		c.runFor(10 * time.Second)
		require.False(t, c.isCommitted(record))
		require.Nil(t, c.findLeader())
		followers[2].start()
		c.waitUntilHealthy()
	})
}

func TestPowerLossWithTornTails(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		leader := c.findLeader()
		require.NoError(t, leader.core.Propose(make([]byte, 20<<10)))
		for _, node := range c.nodes {
			node.isDiskStalled = true
		}
		c.runFor(20 * time.Millisecond) // includes the bundle interval
		for i, node := range c.nodes {
			// The frame reaches the disk only in part, so neither its end marker nor a reply follows.
			require.NoError(t, node.core.log.Sync())
			node.cutPower()
			require.True(t, damageFrame(t, node.disk.fs, make([]byte, 20<<10), 4096*i))
			node.isDiskStalled = false
			node.start()
		}
		c.commitRecords(1)
		c.waitUntilHealthy()
		for i, node := range c.nodes {
			require.EqualValues(t, i+1, node.core.saved.replicaID, "a torn tail is not damage")
		}
	})
}

func TestProcessRestartNeedsOnlyAMajority(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 5)
		for _, node := range c.nodes {
			node.kill()
		}
		for _, node := range c.nodes[:3] {
			node.start()
		}
		c.commitRecords(1)
	})
}

func TestRebootWithBareMajorityWaitsForANodeOrAnOperator(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for name, resolve := range map[string]func(c *cluster){
			"one more node": func(c *cluster) { c.nodes[3].start() },
			"operator": func(c *cluster) {
				for _, node := range c.nodes[:3] {
					require.NoError(c.t, node.core.Vouch())
				}
			},
		} {
			t.Run(name, func(t *testing.T) {
				c := startCluster(t, engine, 5)
				for _, node := range c.nodes {
					node.cutPower()
				}
				for _, node := range c.nodes[:3] {
					node.start()
					// A process restart must not turn an unverified disk into a verified one.
					c.settle()
					node.kill()
					node.start()
				}
				c.requireNoLeader(c.nodes[:3]...)
				require.Contains(t, c.nodes[0].core.GetStatus().Reason, "unverified")
				resolve(c)
				c.commitRecords(1)
				c.waitUntilHealthy()
			})
		}
	})
}

// With two logs replaced, the other three cannot tell whether one of them was restored and lacks a record.
func TestRebootWhileTwoLogsAreReplacedWaitsForAnOperator(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, isRestored := range []bool{false, true} {
			c := startCluster(t, engine, 5)
			leader, followers := c.findLeader(), c.listFollowers()
			replaced, remaining := followers[:2], []*testNode{leader, followers[2], followers[3]}
			oldDisk := leader.copyDisk()
			c.partition(leader, replaced[0], replaced[1])
			record := c.proposeRecord(leader)
			c.waitUntil("three nodes commit the record", func() bool { return c.isCommitted(record) })
			for _, node := range c.nodes {
				node.cutPower()
			}
			replaced[0].wipe()
			replaced[1].wipe()
			if isRestored {
				leader.disk = oldDisk
			}
			c.heal()
			for _, node := range c.nodes {
				node.start()
			}
			c.requireNoLeader(c.nodes...)
			require.Contains(t, leader.core.GetStatus().Reason, "replacing its log does not count")
			if isRestored {
				continue // a leader would give the record's index to another record
			}
			for _, node := range remaining {
				require.NoError(t, node.core.Vouch())
			}
			c.commitRecords(1)
			c.waitUntilHealthy()
			require.Contains(t, replaced[0].records, record)
		}
	})
}

func TestRetiredLogIsKeptUntilItsReplicaIsReplaced(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		node := c.listFollowers()[0]
		oldDisk := node.copyDisk()
		c.commitRecords(100)
		node.kill()
		node.disk, node.isRestoreStalled = oldDisk, true
		node.start()
		c.waitUntil("the node is a learner", func() bool { return node.getRole() == RoleLearner })
		c.runFor(time.Second)
		require.Equal(t, RoleLearner, node.getRole(), "a learner without its state is not promoted")
		require.True(t, node.core.store.hasRetiredLog())
		node.isRestoreStalled = false
		c.waitUntilHealthy()
		require.False(t, node.core.store.hasRetiredLog())
	})
}

func TestOperatorReinstatesRetiredLogs(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		var backups []diskImage
		for _, node := range c.nodes {
			backups = append(backups, node.copyDisk())
		}
		for i, node := range c.nodes {
			node.kill()
			node.start() // advances the sync counter past the backup
			c.settle()
			node.kill()
			node.disk = backups[i]
		}
		for _, node := range c.nodes {
			node.start()
		}
		c.requireNoLeader(c.nodes...)
		for _, node := range c.nodes[:2] {
			require.NoError(t, node.core.Vouch())
		}
		c.commitRecords(1)
		c.waitUntilHealthy()
	})
}

func TestEmptyDisksNeverStartAGroup(t *testing.T) {
	c := startCluster(t, raft.Factory, 3)
	for _, node := range c.nodes {
		node.wipe()
		node.start()
	}
	c.requireNoLeader(c.nodes...)
	require.ErrorContains(t, c.nodes[0].core.Vouch(), "no log")
}

func TestFoundersWithDifferentMembersDoNotVoteForEachOther(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		// Replica id 2 is node b to a, and node c to c. Node b never starts.
		c := newCluster(t, engine, 0, 1)
		first, _, third := c.createNode(), c.createNode(), c.createNode()
		require.NoError(t, Bootstrap(first.disk.fs, logDirectory, "a", []Member{{Name: "a"}, {Name: "b"}}))
		require.NoError(t, Bootstrap(third.disk.fs, logDirectory, "c", []Member{{Name: "a"}, {Name: "c"}}))
		first.start()
		third.start()
		c.requireNoLeader(first, third)
		require.Equal(t, []uint64{0, 0}, []uint64{first.core.saved.Term, third.core.saved.Term})
		require.Contains(t, first.core.GetStatus().Reason, "the peers a, b, and node c with a, c")
		require.Contains(t, third.core.GetStatus().Reason, "the peers a, c, and node a with a, b")
	})
}

func TestFounderWithDifferentMembersAdoptsThoseOfTheLeader(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := newCluster(t, engine, 5, 1)
		outlier := c.nodes[0]
		outlier.wipe()
		outlier.cutPower()
		require.NoError(
			t,
			Bootstrap(outlier.disk.fs, logDirectory, "a", []Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}),
		)
		outlier.start()
		c.commitRecords(3)
		c.waitUntilHealthy()
		require.Len(t, outlier.core.GetStatus().Members, 5)
	})
}

func TestBootstrapChecksItsArguments(t *testing.T) {
	fileSystem := vfs.NewMem()
	members := []Member{{Name: "a"}, {Name: "b"}}
	require.ErrorContains(t, Bootstrap(fileSystem, logDirectory, "c", members), `does not list node "c"`)
	require.ErrorContains(t, Bootstrap(fileSystem, logDirectory, "a", []Member{{Name: "a"}, {Name: "a"}}), "twice")
	require.ErrorContains(t, Bootstrap(fileSystem, logDirectory, "", []Member{{}}), "non-empty name")
	require.NoError(t, Bootstrap(fileSystem, logDirectory, "a", members))
	require.ErrorIs(t, Bootstrap(fileSystem, logDirectory, "a", members), ErrAlreadyBootstrapped)
}

func TestLogOfAnotherEngineIsRefused(t *testing.T) {
	c := startCluster(t, raft.Factory, 1)
	node := c.nodes[0]
	node.kill()
	_, err := OpenCore(Options{
		FS: node.disk.fs, Directory: logDirectory, NodeName: node.name, StateMachine: node,
		Engine: local.Factory{Name: "other", New: raft.Factory.New},
	})
	require.ErrorContains(t, err, `written by local engine "raft"`)
}
