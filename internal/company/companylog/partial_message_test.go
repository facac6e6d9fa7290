package companylog

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
)

const largeRecordBytes = 1 << 20

// slowLinks makes each link of a cluster a FIFO queue, and reports incomplete messages as the transport does.
type slowLinks struct {
	*cluster
	// idleTimes has the arrival time of the last packet of each link, by the names of its two ends.
	idleTimes      map[string]time.Time
	bytesPerSecond float64
}

// limitBandwidth makes largeRecordBytes take transferTime on each link of senders. Small packets only queue.
func (c *cluster) limitBandwidth(transferTime time.Duration, senders ...*testNode) slowLinks {
	links := slowLinks{c, map[string]time.Time{}, largeRecordBytes / cmp.Or(transferTime, 7*time.Second).Seconds()}
	c.disableSnapshots()
	c.getDelay = func(sent packet) time.Duration {
		delay := max(0, links.idleTimes[sent.from+sent.to].Sub(c.now))
		if slices.Contains(senders, c.getNode(sent.from)) {
			delay += time.Duration(len(sent.data)/minProbeBytes) * (transferTime / (largeRecordBytes / minProbeBytes))
		}
		links.idleTimes[sent.from+sent.to] = c.now.Add(delay)
		return delay
	}
	return links
}

// runUntil reports progress on each busy link of a running node, every 50 ms, until isSatisfied holds.
func (l slowLinks) runUntil(description string, isSatisfied func() bool) time.Duration {
	l.t.Helper()
	return l.waitUntil(description, func() bool {
		for _, from := range l.nodes {
			for _, to := range l.nodes {
				if l.now.UnixMilli()%50 == 0 && from.isRunning() && to.isRunning() &&
					l.idleTimes[from.name+to.name].After(l.now) {
					to.core.NotifyPartialMessage(from.name, int(l.bytesPerSecond/20), 50*time.Millisecond)
				}
			}
		}
		return isSatisfied()
	})
}

func (c *cluster) proposeLargeRecord(leader *testNode) string {
	record := c.generateRecord() + strings.Repeat("x", largeRecordBytes)
	require.NoError(c.t, leader.core.Propose([]byte(record)))
	return record
}

func TestSlowEntryCausesNoElectionAndConfirmsNoRead(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		links := c.limitBandwidth(3*time.Second, c.nodes...)
		for range 3 {
			c.runFor(5 * time.Second) // The measured delays of the last entry can cause a leadership transfer.
			leader := c.waitForLeader()
			term := leader.core.saved.Term
			record := c.proposeLargeRecord(leader)
			c.runFor(20 * time.Millisecond)
			sequence := leader.core.RequestReadIndex()
			links.runUntil("the record commits", func() bool {
				confirmedSequence, _ := leader.core.GetReadIndex()
				require.True(t, c.isCommitted(record) || confirmedSequence < sequence)
				return c.isCommitted(record)
			})
			require.Equal(t, term, c.waitForLeader().core.saved.Term)
		}
	})
}

func TestSlowForwardedRequestKeepsTheLeader(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		leader, followers := c.waitForLeader(), c.listFollowers()
		links, endTime := c.limitBandwidth(0), c.now.Add(3*time.Second)
		followers[1].kill()
		links.idleTimes[followers[0].name+leader.name] = endTime
		links.runUntil("the request has arrived", func() bool {
			require.Equal(t, RoleLeader, leader.getRole())
			require.Equal(t, RoleFollower, followers[0].getRole())
			return c.now.After(endTime)
		})
	})
}

func TestFollowerThatIsNeededForAQuorumCatchesUpOnASlowLink(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		c.disableSnapshots()
		leader, followers := c.waitForLeader(), c.listFollowers()
		term := leader.core.saved.Term
		followers[0].kill()
		c.proposeLargeRecord(leader)
		c.commitRecords(1)
		followers[0].start()
		links := c.limitBandwidth(3*time.Second, c.nodes...)
		link := leader.name + followers[0].name
		links.runUntil("the transfer starts", func() bool { return links.idleTimes[link].After(c.now) })
		followers[1].kill()
		record := c.proposeRecord(leader)
		links.runUntil("the record commits", func() bool { return c.isCommitted(record) })
		require.Equal(t, term, c.waitForLeader().core.saved.Term)
	})
}

func TestLeaderIsReplacedDuringASlowEntry(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for isPaused, timeout := range map[bool]time.Duration{true: time.Second, false: 6 * time.Second} {
			c := startCluster(t, engine, 3)
			leader, pauseTime := c.waitForLeader(), c.now.Add(200*time.Millisecond)
			links := c.limitBandwidth(time.Hour, leader)
			c.proposeLargeRecord(leader)
			elapsed := links.runUntil("another node leads", func() bool {
				leader.isPaused = isPaused && c.now.After(pauseTime)
				return c.findLeader() != nil && c.findLeader() != leader
			})
			require.Less(t, elapsed, timeout)
		}
	})
}

func TestLargeEntryCommitsIfAllLinksAreSlow(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		links := c.limitBandwidth(7*time.Second, c.nodes...)
		var term uint64
		links.runUntil("a large record commits", func() bool {
			if leader := c.findLeader(); leader != nil && leader.core.saved.Term > term {
				term = leader.core.saved.Term
				c.proposeLargeRecord(leader)
			}
			return slices.ContainsFunc(c.committed, func(record string) bool { return len(record) > largeRecordBytes })
		})
	})
}

func TestLeaderIsReplacedDuringSlowForwardedRequests(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		leader, links := c.waitForLeader(), c.limitBandwidth(0)
		for _, follower := range c.listFollowers() {
			links.idleTimes[follower.name+leader.name] = c.now.Add(time.Minute)
		}
		elapsed := links.runUntil("another node leads", func() bool {
			return c.findLeader() != nil && c.findLeader() != leader
		})
		require.Less(t, elapsed, 7*time.Second)
	})
}

func TestEachOfSeveralLeadersWithSlowLinksIsReplaced(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		for range 4 {
			leader := c.waitForLeader()
			links := c.limitBandwidth(0)
			for _, follower := range c.listFollowers() {
				links.idleTimes[leader.name+follower.name] = c.now.Add(7 * time.Second)
			}
			elapsed := links.runUntil("another node leads", func() bool {
				return c.findLeader() != nil && c.findLeader() != leader
			})
			require.Less(t, elapsed, 7*time.Second)
			c.runFor(time.Minute)
		}
	})
}

// proposeLargeRecords proposes count large records, each as one message.
func (c *cluster) proposeLargeRecords(leader *testNode, count int) {
	for range count {
		c.proposeLargeRecord(leader)
		c.runFor(20 * time.Millisecond)
	}
}

func TestLeaderIsReplacedDuringConsecutiveSlowEntries(t *testing.T) {
	c := startCluster(t, engines[0], 3)
	leader, endTime := c.waitForLeader(), c.now.Add(7*time.Second)
	links := c.limitBandwidth(2*time.Second, leader)
	c.proposeLargeRecords(leader, 10)
	links.runUntil("7 s have passed", func() bool { return c.now.After(endTime) })
	require.NotNil(t, c.findLeader())
	require.NotSame(t, leader, c.findLeader())
}

// replaceLeaderOverLargeEntries kills the leader while all nodes hold two large, uncommitted entries, which then take
// transferTime on every link. It reports whether both commit within a minute.
func (c *cluster) replaceLeaderOverLargeEntries(transferTime time.Duration) bool {
	leader, endTime := c.waitForLeader(), c.now.Add(time.Minute)
	c.isBlocked = func(sent packet) bool { return sent.to == leader.name }
	c.proposeLargeRecords(leader, 1)
	record := c.proposeLargeRecord(leader)
	c.runFor(50 * time.Millisecond)
	require.False(c.t, c.isCommitted(record))
	links := c.limitBandwidth(transferTime, c.nodes...)
	leader.kill()
	for !c.isCommitted(record) && c.now.Before(endTime) {
		stepEndTime := c.now.Add(time.Second)
		links.runUntil("1 s has passed", func() bool { return c.now.After(stepEndTime) })
	}
	return c.isCommitted(record)
}

func TestPaxosElectsALeaderWhileLargeEntriesAreUncommittedOnSlowLinks(t *testing.T) {
	c := startCluster(t, engines[1], 3)
	leader, endTime := c.waitForLeader(), c.now.Add(5*time.Second)
	links := c.limitBandwidth(2*time.Second, c.nodes...)
	c.proposeLargeRecords(leader, 4)
	links.runUntil("two entries have arrived", func() bool { return c.now.After(endTime) })
	leader.kill()
	committedCount := len(c.committed)
	links.runUntil("a new leader commits", func() bool {
		return c.findLeader() != nil && len(c.committed) > committedCount
	})
}

func TestNewLeaderCommitsLargeRecoveredEntriesOnSlowLinks(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, nodeCount := range []int{3, 5} {
			require.True(t, startCluster(t, engine, nodeCount).replaceLeaderOverLargeEntries(time.Second))
		}
	})
}

func TestPaxosCommitsRecoveredEntriesThatExceedTheMessageTimeout(t *testing.T) {
	for _, nodeCount := range []int{3, 5, 7} {
		require.True(t, startCluster(t, engines[1], nodeCount).replaceLeaderOverLargeEntries(7*time.Second), nodeCount)
	}
}

func TestPreferredNodeWithSlowLinksLeadsAgainOnlyAfterAPenalty(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		preferred := c.waitForLeader()
		preferred.core.SetCondition(placement.Condition{IsPreferred: true})
		links := c.limitBandwidth(7*time.Second, preferred)
		c.proposeLargeRecord(preferred)
		links.runUntil("another node leads", func() bool {
			return c.findLeader() != nil && c.findLeader() != preferred
		})
		for range 5 {
			c.requireStableLeader()
			require.NotSame(t, preferred, c.findLeader())
		}
		c.waitForOtherLeader(c.findLeader())
		require.Same(t, preferred, c.findLeader())
	})
}

// retryLargeRecord proposes a record that takes 7 s on every link up to three times, with retryDelay after each
// attempt of 10 s. It reports whether one has committed.
func (c *cluster) retryLargeRecord(retryDelay time.Duration) bool {
	links := c.limitBandwidth(7*time.Second, c.nodes...)
	for range 3 {
		record, endTime := c.proposeLargeRecord(c.waitForLeader()), c.now.Add(10*time.Second)
		links.runUntil("the attempt ends", func() bool { return c.now.After(endTime) })
		if c.isCommitted(record) {
			return true
		}
		c.runFor(retryDelay)
	}
	return false
}

func TestDelayedRetryCommitsOnSlowLinks(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		require.True(t, startCluster(t, engine, 3).retryLargeRecord(30*time.Second))
	})
}

func TestRetryAfterAMinuteCommitsOnSlowLinks(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		require.True(t, startCluster(t, engine, 3).retryLargeRecord(time.Minute))
	})
}

// runUntilCommitted returns the time until record has committed, or timeout.
func (l slowLinks) runUntilCommitted(record string, timeout time.Duration) (elapsed time.Duration) {
	for ; !l.isCommitted(record) && elapsed < timeout; elapsed += time.Second {
		endTime := l.now.Add(time.Second)
		l.runUntil("1 s has passed", func() bool { return !l.now.Before(endTime) })
	}
	return elapsed
}

func TestEntryOfTwoMinutesCommitsInOneTransferIfAllLinksAreSlow(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		for _, nodeCount := range []int{3, 5} {
			c := startCluster(t, engine, nodeCount)
			links := c.limitBandwidth(2*time.Minute, c.nodes...)
			record := c.proposeLargeRecord(c.findLeader())
			require.LessOrEqual(t, links.runUntilCommitted(record, 3*time.Minute), 2*time.Minute+time.Second)
		}
	})
}

func TestLeaderWithFastLinksToAQuorumIsNotDeposed(t *testing.T) {
	c := startCluster(t, engines[0], 5)
	leader, links, endTime := c.findLeader(), c.limitBandwidth(0), c.now.Add(20*time.Second)
	for _, follower := range c.listFollowers()[:2] {
		links.idleTimes[leader.name+follower.name] = endTime
	}
	links.runUntil("the transfers end", func() bool {
		require.Same(t, leader, c.findLeader())
		return !c.now.Before(endTime)
	})
}

// The probes pass at once, so each follower finds itself faster than any leader.
func TestDepositionsThatDoNotHelpEndBeforeTheyPreventACommit(t *testing.T) {
	runOnEachEngine(t, func(t *testing.T, engine local.Factory) {
		c := startCluster(t, engine, 3)
		links := c.limitBandwidth(7*time.Second, c.nodes...)
		getDelay := c.getDelay
		c.getDelay = func(sent packet) time.Duration {
			if c.hasMessage(sent, func(m message) bool {
				return m.getType() == typeLinkProbe || m.getType() == typeLinkProbeReply
			}) {
				return 0
			}
			return getDelay(sent)
		}
		var term uint64
		isLarge := func(record string) bool { return len(record) > largeRecordBytes }
		for endTime := c.now.Add(time.Minute); !slices.ContainsFunc(c.committed, isLarge); {
			require.True(t, c.now.Before(endTime))
			if leader := c.findLeader(); leader != nil && leader.core.saved.Term > term {
				term = leader.core.saved.Term
				c.proposeLargeRecord(leader)
			}
			links.runUntilCommitted("none", time.Second)
		}
		require.NotZero(t, c.nodes[0].core.depositions.last.term)
	})
}

func TestPaxosElectionAvoidsANodeWithSlowLinks(t *testing.T) {
	for slowIndex := range 4 {
		c := startCluster(t, engines[1], 5)
		leader, slowNode := c.findLeader(), c.listFollowers()[slowIndex]
		c.isBlocked = func(sent packet) bool { return sent.to == leader.name }
		record := c.proposeLargeRecord(leader)
		c.runFor(50 * time.Millisecond)
		links := c.limitBandwidth(time.Hour, slowNode)
		leader.kill()
		require.Less(t, links.runUntilCommitted(record, time.Minute), 5*time.Second, slowIndex)
	}
}
