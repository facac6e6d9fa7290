package companylog

import (
	"cmp"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
)

// A commit needs only a quorum, and each append costs its receiver a wake-up and
// a sync. The leader therefore sends appends at once only to the eager followers,
// which form a quorum with it, and to followers that have clients. The others get
// their appends and the commit index in one bundle per bundle interval.
//
// The eager set is chosen by a race: one entry goes to all followers at once, and
// the first to acknowledge it become eager. A race starts when a commit is
// overdue, when a follower disconnects, and periodically. Only the timing of
// messages changes, so safety does not depend on this file.

const (
	// bundlesPerHeartbeat sets the bundle interval, 10 ms by default.
	bundlesPerHeartbeat = 10
	// maxBundleBytes is the entry data at which a bundle is sent early.
	maxBundleBytes = 256 << 10
	// heartbeatsPerRace sets the period of the races that find faster followers.
	heartbeatsPerRace = 10
	// A commit is overdue after overdueFactor times the mean commit latency, and
	// no sooner than minOverdueDelay.
	overdueFactor   = 3
	minOverdueDelay = 2 * time.Millisecond
	// latencyWindow is the number of commits that the mean latency mostly reflects.
	latencyWindow = 32
	// clientActivityTimeout is how long a follower counts as having clients.
	clientActivityTimeout = time.Second
)

// dispatchState is the part of leadership that times appends.
type dispatchState struct {
	// raceIndex is the entry whose commit ends the current race, or zero.
	raceIndex uint64
	// isRaceOverdue reports that a late commit started the race.
	isRaceOverdue bool
	nextRaceTime  time.Time
	// bundleDeadline is zero unless a follower is owed appends or a commit index.
	bundleDeadline time.Time
	// proposalTimes has the time of each uncommitted proposal.
	proposalTimes []proposalTime
	meanLatency   time.Duration
}

type proposalTime struct {
	index uint64
	time  time.Time
}

// getOverdueDeadline returns when the oldest proposal starts a race, or zero.
func (d *dispatchState) getOverdueDeadline() time.Time {
	if d.raceIndex != 0 || len(d.proposalTimes) == 0 {
		return time.Time{}
	}
	return d.proposalTimes[0].time.Add(max(minOverdueDelay, overdueFactor*d.meanLatency))
}

// NotifyClientActivity tells a leader that node has forwarded a client's request.
// For a while that node gets appends and commit indexes without delay.
func (c *Core) NotifyClientActivity(node string) {
	if c.beginStep() && c.leadership != nil {
		c.recordClientActivity(node)
	}
}

func (c *Core) recordClientActivity(node string) {
	if follower := c.leadership.findPeer(node); follower != nil {
		follower.clientDeadline = c.now.Add(clientActivityTimeout)
		c.sendBundle(follower)
	}
}

func (c *Core) hasClients(follower *peer) bool { return c.now.Before(follower.clientDeadline) }

// dispatchAppend sends an append now or adds it to the follower's bundle or backlog.
func (c *Core) dispatchAppend(follower *peer, m *engineMessage) {
	if c.belongsInBacklog(follower, m) {
		follower.backlog.messages = append(follower.backlog.messages, m)
		c.sendBacklog(follower)
		return
	}
	follower.bundle = append(follower.bundle, m)
	for _, entry := range m.Entries {
		follower.bundleBytes += len(entry.Data)
		follower.sentCommitIndex = c.commitIndex
	}
	l := c.leadership
	isUrgent := follower.isEager || l.raceIndex != 0 || c.hasClients(follower) || len(m.Entries) == 0
	if isUrgent || follower.bundleBytes >= maxBundleBytes {
		c.sendQueuedMessages(follower)
	} else {
		c.scheduleBundles()
	}
}

func (c *Core) scheduleBundles() {
	if l := c.leadership; l.bundleDeadline.IsZero() {
		l.bundleDeadline = c.now.Add(c.options.HeartbeatInterval / bundlesPerHeartbeat)
	}
}

func (c *Core) sendQueuedMessages(follower *peer) {
	if len(follower.bundle) > 0 {
		c.sendMessages(follower.name, follower.bundle)
		clear(follower.bundle)
		follower.bundle, follower.bundleBytes = follower.bundle[:0], 0
	}
}

// sendBundle sends the appends and the commit index that follower is owed.
func (c *Core) sendBundle(follower *peer) {
	if follower.sentCommitIndex < c.commitIndex {
		c.sendHeartbeat(follower, 0)
	}
	c.sendQueuedMessages(follower)
}

func (c *Core) sendAllBundles() {
	c.leadership.bundleDeadline = time.Time{}
	for _, follower := range c.leadership.peers {
		c.sendBacklog(follower)
		c.sendBundle(follower)
	}
}

// startRace sends every append to all followers until index is committed.
func (c *Core) startRace(index uint64, isOverdue bool) {
	l := c.leadership
	l.raceIndex, l.isRaceOverdue = max(l.raceIndex, index), isOverdue
	l.nextRaceTime = c.now.Add(heartbeatsPerRace * c.options.HeartbeatInterval)
	for _, follower := range l.peers {
		c.sendQueuedMessages(follower)
	}
}

// recordProposal is called before an entry of byteCount bytes is proposed at index.
func (c *Core) recordProposal(index uint64, byteCount int) {
	l := c.leadership
	for _, follower := range l.peers {
		follower.backlog.reduceDebt(backlogProposalFactor * byteCount)
	}
	l.proposalTimes = append(l.proposalTimes, proposalTime{index, c.now})
	if !c.now.Before(l.nextRaceTime) {
		c.startRace(index, false)
	}
}

// advanceDispatch runs at the end of each step of a leader.
func (c *Core) advanceDispatch() {
	l := c.leadership
	for len(l.proposalTimes) > 0 && l.proposalTimes[0].index <= c.commitIndex {
		// One stall must not disable the overdue timer for the commits after it.
		latency := min(c.now.Sub(l.proposalTimes[0].time), c.options.HeartbeatInterval)
		l.meanLatency += (latency - l.meanLatency) / latencyWindow
		l.proposalTimes = l.proposalTimes[1:]
	}
	if l.raceIndex != 0 && l.raceIndex <= c.commitIndex {
		c.finishRace()
	}
	for _, follower := range l.peers {
		switch {
		case follower.sentCommitIndex >= c.commitIndex:
		case c.hasClients(follower):
			c.sendBundle(follower)
		default:
			c.scheduleBundles()
		}
	}
}

// finishRace makes the fewest followers eager that form a quorum, preferring
// those that have acknowledged the entry and then those that have clients.
func (c *Core) finishRace() {
	l := c.leadership
	getRank := func(follower *peer) int {
		switch {
		case c.engine.GetMatchIndex(follower.replicaID) < l.raceIndex:
			return 2
		case !c.hasClients(follower):
			return 1
		}
		return 0
	}
	// The leader's own disk is left out only if it was what made a commit late.
	isLeaderCounted := !l.isRaceOverdue || c.writes.syncedIndex >= l.raceIndex
	ranked := slices.SortedStableFunc(slices.Values(l.peers), func(a, b *peer) int { return cmp.Compare(getRank(a), getRank(b)) })
	for _, follower := range ranked {
		follower.isEager = false
	}
	isCounted := func(id local.ReplicaID) bool {
		if follower := c.findPeerByID(id); follower != nil {
			return follower.isEager
		}
		return id == c.saved.replicaID && isLeaderCounted
	}
	for _, follower := range ranked {
		follower.isEager = c.membership.IsVoter(follower.replicaID) && !c.membership.HasQuorum(isCounted)
	}
	l.raceIndex = 0
	if !c.membership.HasQuorum(isCounted) {
		l.nextRaceTime = c.now // some follower has not identified its replica yet
	}
}

func (c *Core) runDispatchTimers() {
	l := c.leadership
	if deadline := l.getOverdueDeadline(); !deadline.IsZero() && !c.now.Before(deadline) {
		c.startRace(c.log.GetLastIndex(), true)
	}
	if !l.bundleDeadline.IsZero() && !c.now.Before(l.bundleDeadline) {
		c.sendAllBundles()
	}
}

// sendHeldMessages sends the messages of a finished Write, as one bundle for each
// run of messages to the same node.
func (c *Core) sendHeldMessages(held []heldMessage) {
	var bundle []message
	for i, next := range held {
		bundle = append(bundle, next.message)
		if i+1 == len(held) || held[i+1].node != next.node {
			c.sendMessages(next.node, bundle)
			bundle = bundle[:0]
		}
	}
}
