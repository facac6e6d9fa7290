package companylog

import (
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// After a reboot, a damaged frame beyond the log's end marker looks like a torn write. A reply therefore waits for a
// marker that covers its frame. The marker describes the end of the log and has a markerSummary, so that the node can
// do without damaged frames (lost_tail.go).
//
// With Options.UsesSingleSync, an election compensates for the entries of unmarked frames (hasSufficientEvidence). A
// reply then waits only after a change of markedState, a membership entry or the first frame of a file, and in a
// company that is too small.

const (
	// endMarkerDelay limits the time from a durable frame to the write of an end marker that covers it.
	endMarkerDelay = 100 * time.Millisecond
	// minSingleSyncVoterCount is the smallest voter set in which replies do not wait for the end marker.
	minSingleSyncVoterCount = 3
	// syncsPerVote counts the frame and the end marker.
	syncsPerVote = 2
)

// markedState is the part of savedState whose loss an election cannot compensate.
type markedState struct {
	local.HardState
	replicaID            local.ReplicaID
	configurationVersion uint64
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

// endMarkerScheduler decides when the end marker is written.
type endMarkerScheduler struct {
	// state is that of the last frame. Clearing it makes the next frame wait for the marker.
	state markedState
	// configurationID caches that of the last frame's configuration.
	configurationID configurationID
	// target describes the last durable frame that a reply can depend on.
	target wal.EndMarker
	// A write is running while startedNumber exceeds storedNumber.
	startedNumber, storedNumber uint64
	// deadline is zero unless target.Number exceeds startedNumber.
	deadline time.Time
}

// requestMarker asks for a write by deadline that covers the durable frame number.
func (m *endMarkerScheduler) requestMarker(number uint64, deadline time.Time) {
	if number > m.startedNumber {
		m.deadline = getEarliestDeadline(m.deadline, deadline)
	}
}

func (m *endMarkerScheduler) getDeadline() time.Time {
	if m.startedNumber > m.storedNumber {
		return time.Time{}
	}
	return m.deadline
}

func needsMarkerForEachFrame(membership local.Membership) bool {
	return len(membership.Voters) < minSingleSyncVoterCount ||
		membership.IsJoint() && len(membership.OutgoingVoters) < minSingleSyncVoterCount
}

// describeFrame sets the end marker that covers the frame of write, and the one for which its replies wait.
func (c *Core) describeFrame(write *Write) {
	scheduler, number := &c.syncs.marker, write.frame.GetNumber()
	state := markedState{c.saved.HardState, c.saved.replicaID, c.saved.configuration.version}
	write.marker, write.requiredMarker = c.buildEndMarker(number), number
	if c.options.UsesSingleSync && scheduler.state == state && !needsMarkerForEachFrame(c.membership) {
		write.requiredMarker = write.frame.GetSegmentStart()
	}
	scheduler.state = state
}

// buildEndMarker describes the log, all of whose changes are in the frames up to number.
func (c *Core) buildEndMarker(number uint64) wal.EndMarker {
	lastIndex, scheduler := c.log.GetLastIndex(), &c.syncs.marker
	if scheduler.configurationID.version != c.saved.configuration.version {
		scheduler.configurationID = c.saved.configuration.computeID()
	}
	summary := markerSummary{c.saved.HardState, c.saved.historyID, scheduler.configurationID}
	if c.lacksMarkedConfiguration() {
		summary.configurationID = c.markedConfigurationID
	}
	return wal.EndMarker{Number: number, Summary: summary.encodeSummary(), End: wal.LogEnd{
		Position: wal.Position{Term: c.getLogPosition().term, Index: lastIndex},
		Digest:   c.getLogPoint(lastIndex).digest,
	}}
}

// getUncertainTail returns the last entry that log may have acknowledged and then lost, or zero.
func getUncertainTail(log *wal.Log) position {
	tail := log.GetUncertainTail()
	return position{tail.Term, tail.Index}
}

// recordLogRecovery reports what the opening of the log has repaired and discarded.
func (c *Core) recordLogRecovery() {
	if count := c.log.GetRepairedBlockCount(); count > 0 {
		c.logger.Warn("restored torn or damaged blocks of the company log from parity", "block_count", count)
	}
	if c.diskState == diskVerified {
		c.log.ResolveUncertainTail()
	}
	if tail := getUncertainTail(c.log); tail.index != 0 {
		c.syncs.discardedIndex = tail.index
		c.logger.Warn("discarded a torn or damaged tail of the company log",
			"last_index", c.log.GetLastIndex(), "discarded_index", tail.index, "discarded_term", tail.term)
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
