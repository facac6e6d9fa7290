package companylog

import (
	"slices"

	"github.com/nerova-freight/ledger/consensus/local"
)

// An elector refuses a candidate with a shorter log. That candidate may be the only node that reaches a majority, so
// after several failed pre-votes the electors of an engine with independent slots accept it: its election recovers
// their entries. Under any other engine, the candidate copies a longer log from an elector.

// maxStrictPreVoteCount is the number of pre-votes in which the nodes with the longest logs have had their chance.
const maxStrictPreVoteCount = 4

func (c *Core) hasElectionStalled() bool {
	return c.timer.preVoteCount > maxStrictPreVoteCount && c.election.leader == "" && c.leadership == nil
}

// acceptsShorterLog also holds for an unverified disk: engineHost.IsElectionQuorum makes the engine recover the entries
// of a majority plus one.
func (c *Core) acceptsShorterLog() bool {
	return c.options.Engine.HasIndependentSlots && c.hasElectionStalled()
}

// needsLongerLog also holds for an unverified disk: the copy acknowledges nothing, and only extends the log. The copy
// of a lost tail takes precedence, because it uses the same messages.
func (c *Core) needsLongerLog() bool {
	isVoting := c.election.campaign != nil && c.election.campaign.isVoting
	return !c.options.Engine.HasIndependentSlots && c.diskState != diskEmpty && c.hasElectionStalled() && !isVoting &&
		c.getCopyableTail().Index == 0
}

// adoptTrimPoint skips the committed entries that source has trimmed.
func (c *Core) adoptTrimPoint(source string, reply *entryReply) {
	point := reply.point
	if point.index <= c.commitIndex || point.term > c.saved.Term || c.conflictsWith(point) || c.hasApplicableEntries() {
		return
	}
	if c.hasEntry(point.position) {
		c.advanceCommitIndex(point.index)
		c.restartEngine()
	} else {
		c.resetLog(&snapshot{trimPoint: point, configuration: reply.configuration})
	}
	c.sendMessage(source, &entryRequest{point.index + 1})
}

// adoptLongerLog takes the entries of reply if they continue the committed log, and are committed or end after this
// log. A log that ends later holds every entry of this one that can have been committed.
func (c *Core) adoptLongerLog(source string, reply *entryReply) {
	entries, committed := reply.entries, c.getLogPoint(c.commitIndex)
	if len(entries) == 0 {
		c.adoptTrimPoint(source, reply)
		return
	}
	if entries[0].Index != committed.index+1 ||
		slices.ContainsFunc(entries, func(entry local.Entry) bool { return entry.Term > c.saved.Term }) {
		return
	}
	last := entries[len(entries)-1]
	lastPosition := position{last.Term, last.Index}
	switch reply.point {
	case logPoint{lastPosition, computeDigest(committed.digest, last)}:
		if !c.hasEntry(lastPosition) {
			engineHost{c}.Append(entries)
		}
		c.advanceCommitIndex(last.Index)
		c.restartEngine()
		c.sendMessage(source, &entryRequest{last.Index + 1})
	case committed:
		if c.getLogPosition().isBefore(lastPosition) {
			engineHost{c}.Append(entries)
			c.restartEngine()
		}
	}
}
