package companylog

import (
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
)

// A joint configuration cannot be left without a majority of both its old and its new voters. A heartbeat reply waits
// for no sync, so the leader first appends a no-op, and proposes the configuration only once those majorities have
// synced that entry. The majority of the new voters must also serve, so that it holds the ledger.

// maxProbeTimeoutShift caps the doubling of a probe's timeout, with which a slow disk passes a later probe.
const maxProbeTimeoutShift = 6

// quorumProbe is the check that precedes one joint configuration.
type quorumProbe struct {
	next configuration
	// promotedID, unless zero, is a learner that must pass the probe itself.
	promotedID local.ReplicaID
	// index is the no-op, and round the first heartbeat round after the probe's start.
	index, round uint64
	// deadline is zero until the no-op has committed.
	startTime, deadline time.Time
}

// probeState is the leader's record of its probes.
type probeState struct {
	// current is nil unless a probe is running.
	current *quorumProbe
	// timeoutCount is the number of probes that have timed out since the last success.
	timeoutCount int
	// overdueIndexes has, for each replica, the last entry that it has failed to sync within a timeout.
	overdueIndexes map[local.ReplicaID]uint64
}

// getSyncedIndex returns the last index that the leader knows to be durable on a replica.
func (c *Core) getSyncedIndex(id local.ReplicaID) uint64 {
	if id == c.saved.replicaID {
		return c.syncs.syncedIndex
	}
	return c.engine.GetMatchIndex(id)
}

// isSyncOverdue reports whether a replica still lacks an entry for which a probe or a transfer has timed out.
func (c *Core) isSyncOverdue(id local.ReplicaID) bool {
	index, isKnown := c.leadership.probes.overdueIndexes[id]
	return isKnown && c.getSyncedIndex(id) < index
}

// wouldPassProbe reports whether the replicas that have synced probe.index and answered probe.round suffice.
func (c *Core) wouldPassProbe(probe *quorumProbe) bool {
	canSync := func(id local.ReplicaID) bool {
		round, state := c.getAnswer(id)
		return round >= probe.round && state == diskVerified && c.getSyncedIndex(id) >= probe.index &&
			!c.isSyncOverdue(id) && (id == c.saved.replicaID || c.isActive(c.findPeerByID(id)))
	}
	canServe := func(id local.ReplicaID) bool {
		if id == c.saved.replicaID {
			return canSync(id) && c.isServing()
		}
		return canSync(id) && c.findPeerByID(id).isServing
	}
	membership := probe.next.buildMembership()
	return membership.HasQuorum(canSync) && local.Membership{Voters: membership.Voters}.HasQuorum(canServe) &&
		(probe.promotedID == 0 || canServe(probe.promotedID))
}

// startProbe reports whether the nodes look healthy enough for next. If so, it starts a probe, unless one is running.
func (c *Core) startProbe(next configuration, promotedID local.ReplicaID) bool {
	l, probe := c.leadership, &quorumProbe{next: next, promotedID: promotedID, startTime: c.now}
	if !c.wouldPassProbe(probe) {
		return false
	}
	if l.probes.current == nil && c.proposeEntry(local.EntryNoop, nil) == nil {
		probe.index, probe.round = c.log.GetLastIndex(), l.round+1
		l.probes.current, l.isRoundNeeded = probe, true
	}
	return true
}

// advanceProbe proposes the configuration of the running probe once that has passed, or drops it.
func (c *Core) advanceProbe() {
	l := c.leadership
	probes, probe := &l.probes, l.probes.current
	switch {
	case !c.canChangeConfiguration() || c.saved.configuration.version+1 != probe.next.version ||
		!c.wouldPassProbe(&quorumProbe{next: probe.next, promotedID: probe.promotedID}):
		probes.current = nil
	case c.wouldPassProbe(probe):
		probes.current, probes.timeoutCount = nil, 0
		l.scheduler.startSelection(c.now, c.log.GetLastIndex()+1) // The new voters get the entry at once too.
		c.proposeConfiguration(probe.next)
	case hasExpired(probe.deadline, c.now):
		for _, id := range c.membership.ListReplicas() {
			probes.overdueIndexes[id] = probe.index
		}
		probes.current = nil
		probes.timeoutCount++
	case probe.deadline.IsZero() && c.commitIndex >= probe.index:
		timeout := 2 * l.electionTimeout << min(probes.timeoutCount, maxProbeTimeoutShift)
		probe.deadline = c.now.Add(timeout + c.now.Sub(probe.startTime))
	}
}
