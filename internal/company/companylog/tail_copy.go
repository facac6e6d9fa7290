package companylog

import (
	"math"
	"slices"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// tailCopy holds one member's entries after this node's commit index. The copies are kept apart, because the members'
// uncommitted entries can differ.
type tailCopy struct {
	// entries follow the index baseIndex, and digest is that of the log up to the last of them.
	baseIndex, digest uint64
	entries           []local.Entry
	// mismatched is the last copy that has reached the end of the lost tail without matching it.
	mismatched []local.Entry
}

func (t *tailCopy) getNextIndex() uint64 { return t.baseIndex + uint64(len(t.entries)) + 1 }

func (t *tailCopy) restartAfter(committed logPoint) {
	t.baseIndex, t.digest, t.entries = committed.index, committed.digest, nil
}

// getTailCopy returns the copy from source that continues the committed log.
func (c *Core) getTailCopy(source string) *tailCopy {
	copied := c.tailCopies[source]
	if copied == nil || copied.baseIndex != c.commitIndex {
		copied = new(tailCopy)
		copied.restartAfter(c.getLogPoint(c.commitIndex))
		c.tailCopies[source] = copied
	}
	return copied
}

// requestLostTail asks each member for the next of its entries.
func (c *Core) requestLostTail() {
	if c.getCopyableTail().Index == 0 {
		c.tailCopies = nil
		return
	}
	if c.tailCopies == nil {
		c.tailCopies = map[string]*tailCopy{}
	}
	for _, member := range c.saved.configuration.members {
		if member.Name != c.options.NodeName {
			c.sendMessage(member.Name, &entryRequest{c.getTailCopy(member.Name).getNextIndex()})
		}
	}
}

// extendTailCopy adds the entries of reply to the copy from source, and stores that copy once it matches the lost tail.
func (c *Core) extendTailCopy(source string, reply *entryReply) {
	tail := c.getCopyableTail()
	if c.tailCopies == nil || tail.Index == 0 || len(reply.entries) == 0 {
		return
	}
	copied, first := c.getTailCopy(source), reply.entries[0]
	if first.Index != copied.getNextIndex() {
		return
	}
	expectedDigest := copied.digest
	if reply.point.index == first.Index { // The source has committed that entry.
		expectedDigest = computeDigest(expectedDigest, first)
	}
	// The source has replaced the earlier entries, or has other ones.
	if reply.point.digest != expectedDigest {
		copied.restartAfter(c.getLogPoint(c.commitIndex))
		return
	}
	for _, entry := range reply.entries {
		copied.digest, copied.entries = computeDigest(copied.digest, entry), append(copied.entries, entry)
	}
	if copied.getNextIndex() <= tail.Index {
		c.sendMessage(source, &entryRequest{copied.getNextIndex()})
		return
	}
	entries := copied.entries[:tail.Index-c.commitIndex]
	copied.restartAfter(c.getLogPoint(c.commitIndex))
	if !c.matchesTail(entries, tail) {
		copied.mismatched = entries
		return
	}
	c.logger.Info("copied the damaged tail of the company log", "source", source, "last_index", tail.Index)
	engineHost{c}.Append(entries)
	c.restartEngine()
	c.shortenElectionTimeout()
}

// matchesTail reports whether entries continue the committed log up to tail.
func (c *Core) matchesTail(entries []local.Entry, tail wal.LogEnd) bool {
	digest := c.getLogPoint(c.commitIndex).digest
	for _, entry := range entries {
		digest = computeDigest(digest, entry)
	}
	last := entries[len(entries)-1]
	return digest != 0 && digest == tail.Digest && last.Index == tail.Index && last.Term == tail.Term &&
		!slices.ContainsFunc(entries, func(entry local.Entry) bool { return entry.Term > tail.Term })
}

// adoptPartialTailCopy adds what the members' copies have of the lost tail to the log, by the rule of the engine's
// elections. Their source can be a read replica, whose entries no election recovers.
func (c *Core) adoptPartialTailCopy() {
	if c.getCopyableTail().Index == 0 || c.tailCopies == nil {
		return
	}
	var best []local.Entry
	if lastIndex := c.log.GetLastIndex(); lastIndex > c.commitIndex {
		best, _ = engineHost{c}.ReadEntries(c.commitIndex+1, lastIndex+1, math.MaxInt) // an error sets c.err
	}
	mergeEntries, isChanged := selectLaterLog, false
	if c.options.Engine.HasIndependentSlots {
		mergeEntries = selectHigherBallots
	}
	for _, member := range c.saved.configuration.members {
		copied := c.getTailCopy(member.Name)
		for _, entries := range [][]local.Entry{copied.entries, copied.mismatched} {
			if slices.ContainsFunc(entries, func(entry local.Entry) bool { return entry.Term > c.saved.Term }) {
				continue
			}
			if merged := mergeEntries(best, entries); merged != nil {
				best, isChanged = merged, true
			}
		}
	}
	if isChanged {
		c.logger.Info("copied a part of the damaged tail of the company log", "last_index", best[len(best)-1].Index)
		engineHost{c}.Append(best)
		c.restartEngine()
	}
}

// selectLaterLog returns other if it ends after own, or else nil. Both start at the same index.
func selectLaterLog(own, other []local.Entry) []local.Entry {
	getEnd := func(entries []local.Entry) position {
		if len(entries) == 0 {
			return position{}
		}
		return position{entries[len(entries)-1].Term, entries[len(entries)-1].Index}
	}
	if getEnd(own).isBefore(getEnd(other)) {
		return other
	}
	return nil
}

// selectHigherBallots returns the value with the highest ballot in each slot, or nil if own has them all. Both start at
// the same index.
func selectHigherBallots(own, other []local.Entry) []local.Entry {
	merged, isChanged := slices.Clone(own), len(other) > len(own)
	for index, entry := range other {
		if index >= len(own) {
			merged = append(merged, entry)
		} else if entry.Term > own[index].Term {
			merged[index], isChanged = entry, true
		}
	}
	if !isChanged {
		return nil
	}
	return merged
}
