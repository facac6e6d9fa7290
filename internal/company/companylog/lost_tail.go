package companylog

import (
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// A lost tail consists of damaged last frames that the end marker covers or whose copies are damaged, so the node may
// have acknowledged their entries. The log keeps its replica id, and takes its term and vote from the marker. The node
// votes as if it still had those entries and the marker's configuration, and copies them from any member, which can be
// a read replica. If no member has them, only Vouch or a leader that was elected without this node ends the wait.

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

// getCopyableTail is getMissingTail while no leader sends the entries. Without its digest, only Vouch uses a copy.
func (c *Core) getCopyableTail() wal.LogEnd {
	if c.diskState != diskUnverified || c.leadership != nil || c.election.leader != "" {
		return wal.LogEnd{}
	}
	if tail := c.getMissingTail(); c.log.GetLastIndex() <= tail.Index {
		return tail
	}
	return wal.LogEnd{}
}
