package companylog

import "time"

// An engine sends a lagging follower the committed entries that it lacks as fast
// as the follower acknowledges them. That fills the leader's link and keeps it
// reading its disk, which delays every new commit (journal/scale.md). Those
// appends therefore wait in a backlog that a token bucket drains. The engine's
// in-flight limit bounds the backlog, and only the timing of messages changes.

const (
	// A backlog drains at backlogBytesPerSecond plus backlogProposalFactor times the
	// rate of new proposals, so a follower catches up under any load.
	backlogBytesPerSecond = 24 << 20
	backlogProposalFactor = 2
)

// backlog holds a follower's paced appends, in order.
type backlog struct {
	messages []*engineMessage
	// debtBytes is what was sent and the rate has not yet covered, as of debtTime.
	debtBytes int
	debtTime  time.Time
}

func (b *backlog) reduceDebt(byteCount int) { b.debtBytes = max(0, b.debtBytes-byteCount) }

// belongsInBacklog reports whether m carries committed entries or must follow an append that does.
func (c *Core) belongsInBacklog(follower *peer, m *engineMessage) bool {
	return len(follower.backlog.messages) > 0 || len(m.Entries) > 0 && m.Entries[0].Index <= c.commitIndex
}

// isAwaited reports whether a commit or a leadership transfer may be waiting for follower.
func (c *Core) isAwaited(follower *peer) bool {
	l := c.leadership
	if !c.membership.IsVoter(follower.replicaID) {
		return false
	}
	return !l.isEstablished || follower.isEager || follower.name == l.successor ||
		len(l.proposalTimes) > 0 && c.now.Sub(l.proposalTimes[0].time) >= c.options.HeartbeatInterval
}

// sendBacklog sends the appends that the rate allows, and schedules the rest.
func (c *Core) sendBacklog(follower *peer) {
	b := &follower.backlog
	if len(b.messages) == 0 {
		return
	}
	b.reduceDebt(int(min(c.now.Sub(b.debtTime), time.Second) * backlogBytesPerSecond / time.Second))
	b.debtTime = c.now
	for len(b.messages) > 0 && (b.debtBytes < maxBundleBytes || c.isAwaited(follower)) {
		for _, entry := range b.messages[0].Entries {
			// The cap keeps one large entry from delaying the next until the follower seems stalled.
			b.debtBytes = min(b.debtBytes+len(entry.Data), maxBundleBytes+maxBatchBytes)
		}
		follower.bundle = append(follower.bundle, b.messages[0])
		b.messages[0], b.messages = nil, b.messages[1:]
		c.sendQueuedMessages(follower)
	}
	if len(b.messages) > 0 {
		c.scheduleBundles()
	}
}
