package companylog

import (
	"slices"

	"github.com/nerova-freight/ledger/consensus/local"
)

// canLead reports whether follower is a healthy voter that stays a member.
func (c *Core) canLead(follower *peer) bool {
	return c.isActive(follower) && follower.diskState == diskVerified && follower.isServing &&
		slices.Contains(c.membership.Voters, follower.replicaID)
}

// chooseSuccessor returns the follower with the longest log among those that can
// lead, or nil.
func (c *Core) chooseSuccessor() *peer {
	var best *peer
	for _, follower := range c.leadership.peers {
		if c.canLead(follower) &&
			(best == nil || c.engine.GetMatchIndex(follower.replicaID) > c.engine.GetMatchIndex(best.replicaID)) {
			best = follower
		}
	}
	return best
}

// beginTransfer holds proposals until successor has the whole log, or for at
// most one election timeout.
func (c *Core) beginTransfer(successor string) {
	c.leadership.successor = successor
	c.startRace(c.log.GetLastIndex()+1, false)
	c.leadership.transferDeadline = c.now.Add(c.options.ElectionTimeout)
}

// abortTransfer proposes the held records, so that a term has no gap between two
// proposals that commit.
func (c *Core) abortTransfer() {
	l := c.leadership
	c.logger.Warn("leadership transfer timed out", "successor", l.successor)
	records := l.heldRecords
	l.successor, l.heldRecords = "", nil
	for _, record := range records {
		l.pendingBytes -= len(record) + entryOverheadBytes
	}
	for _, record := range records {
		_ = c.proposeEntry(local.EntryRecord, record) // fails only if leadership ends
	}
}

func (c *Core) isSuccessorCaughtUp() bool {
	successor := c.leadership.findPeer(c.leadership.successor)
	return successor != nil && c.engine.GetMatchIndex(successor.replicaID) == c.log.GetLastIndex()
}

func (c *Core) resignLeadership() {
	if successor := c.chooseSuccessor(); successor != nil && !c.isSuccessorCaughtUp() {
		c.leadership.successor = successor.name
	}
	c.sendAllBundles()
	c.restartEngine()
}

// Resign makes a leader step down at once and name the best successor, so that
// the company does not wait for a timeout. It has no effect on other nodes.
func (c *Core) Resign() {
	if c.beginStep() && c.leadership != nil {
		c.resignLeadership()
		c.finishStep()
	}
}
