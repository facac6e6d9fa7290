package companylog

import (
	"fmt"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

const (
	// minVoterCountForCopies is the smallest voter set whose replies rely on the copy of a frame. If a power loss turns
	// the sectors in flight into other bytes, such a node needs its peers to tell that from the loss of a write.
	minVoterCountForCopies = 3
	// syncsPerVote counts the frame and the end marker.
	syncsPerVote = 2
)

// markedState is what only an end marker stores beside the frames.
type markedState struct {
	markerSummary
	replicaID    local.ReplicaID
	allowsCopies bool
}

// logDescription is what the second write of a frame says about the log.
type logDescription struct {
	markedState
	end wal.LogEnd
}

func (d logDescription) buildEndMarker(number uint64) wal.EndMarker {
	return wal.EndMarker{Number: number, End: d.end, Summary: d.encodeSummary(), AllowsCopies: d.allowsCopies}
}

// markerSummary is the part of savedState that each end marker repeats. The replica id never changes within a log.
type markerSummary struct {
	local.HardState
	historyID       uint64
	configurationID configurationID
}

func (s markerSummary) encodeSummary() wal.Summary {
	return wal.Summary{s.Term, uint64(s.Vote), s.historyID, s.configurationID.version, s.configurationID.digest}
}

func decodeMarkerSummary(words wal.Summary) markerSummary {
	hardState := local.HardState{Term: words[0], Vote: local.ReplicaID(words[1])}
	return markerSummary{hardState, words[2], configurationID{words[3], words[4]}}
}

func needsMarkerForEachFrame(membership local.Membership) bool {
	return len(membership.Voters) < minVoterCountForCopies ||
		membership.IsJoint() && len(membership.OutgoingVoters) < minVoterCountForCopies
}

// describeLog describes the log with all its changes.
func (c *Core) describeLog() logDescription {
	if c.configurationID.version != c.saved.configuration.version {
		c.configurationID = c.saved.configuration.computeID()
	}
	summary, lastIndex := markerSummary{c.saved.HardState, c.saved.historyID, c.configurationID}, c.log.GetLastIndex()
	if c.lacksMarkedConfiguration() {
		summary.configurationID = c.markedConfigurationID
	}
	allowsCopies := !c.options.UsesTwoSyncs && !needsMarkerForEachFrame(c.membership)
	return logDescription{markedState{summary, c.saved.replicaID, allowsCopies}, wal.LogEnd{
		Position: wal.Position{Term: c.getLogPosition().term, Index: lastIndex},
		Digest:   c.getLogPoint(lastIndex).digest,
	}}
}

// getUncertainTail returns the last entry that log may have acknowledged and then lost, or zero.
func getUncertainTail(log *wal.Log) position {
	tail := log.GetUncertainTail()
	return position{tail.Term, tail.Index}
}

// DescribeTailEnd names Status.DiscardedIndex or Status.LostIndex for a message.
func DescribeTailEnd(index uint64) string {
	if index == wal.UnknownEnd.Index {
		return "an unknown index"
	}
	return fmt.Sprint("index ", index)
}

// recordLogRecovery reports what the opening of the log has repaired and discarded.
func (c *Core) recordLogRecovery() {
	if count := c.log.GetRepairedBlockCount(); count > 0 {
		c.logger.Warn("restored torn or damaged blocks of the company log from parity", "block_count", count)
	}
	if count := c.log.GetRestoredFrameCount(); count > 0 {
		c.logger.Warn("restored torn or damaged frames of the company log from their copies", "frame_count", count)
	}
	if c.diskState == diskVerified {
		c.log.ResolveUncertainTail()
	}
	if tail := getUncertainTail(c.log); tail.index != 0 {
		c.discardedIndex = tail.index
		c.logger.Warn("discarded a torn or damaged tail of the company log",
			"last_index", c.log.GetLastIndex(), "discarded_up_to", DescribeTailEnd(tail.index))
	}
}

// lacksEntry reports whether a candidate may lack a committed entry up to the uncertain tail of an elector. With
// independent slots, a higher term before tail.index proves nothing: its leader may have sent only the earlier slots.
func (c *Core) lacksEntry(tail position) bool {
	switch lastIndex := c.log.GetLastIndex(); {
	case tail.index <= c.commitIndex:
		return false
	case tail.index <= lastIndex:
		return c.getTerm(tail.index) < tail.term
	default:
		return c.options.Engine.HasIndependentSlots || c.getTerm(lastIndex) <= tail.term
	}
}
