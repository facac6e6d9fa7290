package companylog

import (
	"math"
	"slices"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// A lost tail consists of damaged last frames that the end marker covers, so the node may have acknowledged their
// entries. The log keeps its replica id, and takes its term and vote from the marker. The node votes as if it still had
// those entries and the marker's configuration, and copies them from any member, which can be a read replica. If no
// member has them, only Vouch or a leader that was elected without this node ends the wait.

// restoreMarkedState advances the saved state to the summary of the end marker, which an intact log has reached.
func (c *Core) restoreMarkedState() {
	marked := decodeMarkerSummary(c.log.GetMarkedSummary())
	if marked.Term > c.saved.Term || marked.Term == c.saved.Term && c.saved.Vote == 0 {
		c.saved.HardState = marked.HardState
	}
	c.markedConfigurationID = marked.configurationID
}

// lacksMarkedConfiguration reports that the node would count votes among outdated voters.
func (c *Core) lacksMarkedConfiguration() bool {
	return c.diskState != diskVerified && c.saved.configuration.version < c.markedConfigurationID.version
}

// adoptMarkedConfiguration takes a missing configuration from the log, in case no member knows that it is committed.
func (c *Core) adoptMarkedConfiguration() {
	for _, entry := range c.uncommittedConfigurations {
		if c.lacksMarkedConfiguration() && entry.configuration.computeID() == c.markedConfigurationID {
			c.adoptConfiguration(entry.configuration)
		}
	}
}

// getMissingTail returns the lost tail of a log that does not cover it yet, or zero.
func (c *Core) getMissingTail() wal.LogEnd {
	tail := c.log.GetLostTail()
	if !isBehindTail(c.getLogPosition(), c.commitIndex, tail) {
		return wal.LogEnd{}
	}
	return tail
}

// lacksLostTail reports whether a candidate is behind the log and the configuration that this node has acknowledged.
func (c *Core) lacksLostTail(request *preVoteRequest) bool {
	return isBehindTail(request.position, request.commit.index, c.log.GetLostTail()) ||
		c.diskState != diskVerified && request.configuration.version < c.markedConfigurationID.version
}

func isBehindTail(logPosition position, commitIndex uint64, tail wal.LogEnd) bool {
	return commitIndex < tail.Index && logPosition.isBefore(position{tail.Term, tail.Index})
}

// getCopyableTail is getMissingTail while no leader sends the entries, and a copy can be verified.
func (c *Core) getCopyableTail() wal.LogEnd {
	if c.diskState != diskUnverified || c.leadership != nil || c.election.leader != "" {
		return wal.LogEnd{}
	}
	if tail := c.getMissingTail(); tail.Digest != 0 && c.log.GetLastIndex() <= tail.Index {
		return tail
	}
	return wal.LogEnd{}
}

// requestLostTail asks each member for the next of its entries after the commit index. The copies are kept apart,
// because the members' uncommitted entries can differ.
func (c *Core) requestLostTail() {
	if c.getCopyableTail().Index == 0 {
		c.tailCopies = nil
		return
	}
	if c.tailCopies == nil {
		c.tailCopies = map[string][]local.Entry{}
	}
	for _, member := range c.saved.configuration.members {
		if member.Name != c.options.NodeName {
			c.sendMessage(member.Name, &entryRequest{c.getNextCopyIndex(member.Name)})
		}
	}
}

func (c *Core) getNextCopyIndex(source string) uint64 {
	return c.commitIndex + uint64(len(c.tailCopies[source])) + 1
}

// extendTailCopy adds entries to the copy from source, and stores that copy once it matches the lost tail.
func (c *Core) extendTailCopy(source string, entries []local.Entry) {
	if c.tailCopies == nil || len(entries) == 0 || entries[0].Index != c.getNextCopyIndex(source) {
		return
	}
	tail := c.getCopyableTail()
	if tail.Index == 0 {
		return
	}
	copied := append(c.tailCopies[source], entries...)
	if c.tailCopies[source] = copied; c.getNextCopyIndex(source) <= tail.Index {
		c.sendMessage(source, &entryRequest{c.getNextCopyIndex(source)})
		return
	}
	delete(c.tailCopies, source)
	if copied = copied[:tail.Index-c.commitIndex]; c.matchesTail(copied, tail) {
		c.logger.Info("copied the damaged tail of the company log", "source", source, "last_index", tail.Index)
		engineHost{c}.Append(copied)
		c.restartEngine()
		c.shortenElectionTimeout()
	}
}

// adoptPartialTailCopy stores the latest of the members' copies that end before the lost tail, if it is ahead of the
// log. Its source can be a read replica, whose entries no election recovers.
func (c *Core) adoptPartialTailCopy() {
	if c.getCopyableTail().Index == 0 {
		return
	}
	var best []local.Entry
	bestPosition, lastIndex := c.getLogPosition(), c.log.GetLastIndex()
	isOutdated := func(entry local.Entry) bool {
		return entry.Term > c.saved.Term || entry.Index <= lastIndex && entry.Term < c.getTerm(entry.Index)
	}
	for _, member := range c.saved.configuration.members {
		copied := c.tailCopies[member.Name]
		if len(copied) == 0 || copied[0].Index != c.commitIndex+1 || slices.ContainsFunc(copied, isOutdated) {
			continue
		}
		for _, entry := range copied {
			if end := (position{entry.Term, entry.Index}); bestPosition.isBefore(end) {
				best, bestPosition = copied, end
			}
		}
	}
	if best == nil {
		return
	}
	end := best[len(best)-1].Index + 1
	c.logger.Info("copied a part of the damaged tail of the company log", "last_index", end-1)
	if c.options.Engine.HasIndependentSlots && end <= lastIndex { // The later slots may be chosen.
		suffix, _ := engineHost{c}.ReadEntries(end, lastIndex+1, math.MaxInt) // an error sets c.err
		best = slices.Concat(best, suffix)
	}
	engineHost{c}.Append(best)
	c.restartEngine()
}

// matchesTail reports whether entries continue the committed log up to tail.
func (c *Core) matchesTail(entries []local.Entry, tail wal.LogEnd) bool {
	digest := c.getLogPoint(c.commitIndex).digest
	for _, entry := range entries {
		digest = computeDigest(digest, entry)
	}
	last := entries[len(entries)-1]
	return digest == tail.Digest && last.Index == tail.Index && last.Term == tail.Term &&
		!slices.ContainsFunc(entries, func(entry local.Entry) bool { return entry.Term > tail.Term })
}
