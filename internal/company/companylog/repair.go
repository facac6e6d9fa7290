package companylog

import (
	"errors"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// A log that cannot read some entries keeps its replica id and its other entries, so damage on several
// nodes costs no quorum. It trims the entries that its state has made durable, and copies the others from any node
// that has them, even one that is repairing too. Until then it has no engine, and handles no other message.
//
// If another node has trimmed a damaged entry, this node copies the state while it goes on requesting the entry. It
// trims only after the copy is durable, because its other entries may be the last ones that can repair that state.
// The copy needs a leader, so the node meanwhile counts toward a majority plus one; see handleElectionDuringRepair.

// rereadInterval separates the attempts of a repair to read the files that the log has skipped.
const rereadInterval = 2 * time.Second

// logRepair lists the damaged entries of a log.
type logRepair struct {
	// indexes is sorted.
	indexes []uint64
	// progressTime is when the first index was first requested.
	progressTime time.Time
	// trimReply, unless nil, has another node's trim point, which covers the first index.
	trimReply  *entryReply
	rereadTime time.Time
}

func (r *logRepair) isActive() bool { return len(r.indexes) > 0 }

func (r *logRepair) isDamaged(index uint64) bool {
	_, isFound := slices.BinarySearch(r.indexes, index)
	return isFound
}

// addRange marks the entries from start up to but excluding end.
func (r *logRepair) addRange(start, end uint64) {
	for index := start; index < end; index++ {
		r.indexes = append(r.indexes, index)
	}
	slices.Sort(r.indexes)
	r.indexes = slices.Compact(r.indexes)
}

func (r *logRepair) removeThrough(index uint64) {
	count, _ := slices.BinarySearch(r.indexes, index+1)
	r.indexes = r.indexes[count:]
}

// getGapRange returns the entries that gap can have written: those that were not committed before it.
func getGapRange(log *wal.Log, gap wal.Gap) (start, end uint64) {
	start = log.GetFirstIndex()
	if earlier, err := decodeSavedState(gap.HardState); err == nil {
		start = max(start, earlier.commit.index+1)
	}
	end = min(gap.EndIndex, log.GetLastIndex()+1)
	// A leader overwrites nothing before its own entries, so an entry with the term of the one after the gap is current.
	if nextTerm, err := log.GetTerm(end); err == nil && nextTerm != 0 {
		for index := start; index < end && !log.IsReplaced(index); index++ {
			term, _ := log.GetTerm(index)
			if term == 0 { // The gap has added the other entries.
				break
			}
			if term == nextTerm {
				start = index + 1
			}
		}
	}
	return start, end
}

// recordGaps marks every entry that the gaps can have written.
func (c *Core) recordGaps(gaps []wal.Gap) {
	for _, gap := range gaps {
		start, end := getGapRange(c.log, gap)
		c.repair.addRange(start, end)
	}
	c.repair.indexes = slices.DeleteFunc(c.repair.indexes, c.log.IsReplaced)
}

// recoverFromFailure clears a failure that a repair or a new log resolves.
func (c *Core) recoverFromFailure() {
	var damaged wal.DamagedEntryError
	switch {
	case errors.As(c.err, &damaged) && damaged.Index <= c.commitIndex:
		c.err = nil
		c.repair.addRange(damaged.Index, damaged.Index+1)
		c.beginRepair()
	case errors.Is(c.err, wal.ErrDamaged), errors.Is(c.err, errStaleLog):
		c.retireLog()
	}
}

func (c *Core) beginRepair() {
	c.logger.Warn("repairing damaged entries of the company log",
		"first_index", c.repair.indexes[0], "entry_count", len(c.repair.indexes))
	if c.leadership != nil {
		c.endLeadership()
	}
	c.election.clearLeader()
	c.election.campaign = nil
	c.engine, c.loopback = nil, nil
	index := min(c.applies.durableIndex, c.commitIndex)
	for c.repair.isDamaged(index) && (index != c.saved.commit.index || c.saved.commit.term == 0) {
		index--
	}
	if c.repair.isDamaged(index) {
		c.trimTo(c.saved.commit)
	} else if index > c.repair.indexes[0] && c.coversIndex(index) {
		c.trimTo(c.getLogPoint(index))
	}
	c.continueRepair(c.log.GetFirstIndex() - 1)
}

// continueRepair is called when no entry up to repairedIndex is damaged any more.
func (c *Core) continueRepair(repairedIndex uint64) {
	c.repair.removeThrough(repairedIndex)
	c.repair.progressTime, c.repair.trimReply, c.engine = c.now, nil, nil
	if c.repair.isActive() {
		c.requestDamagedEntry()
		return
	}
	c.logger.Info("repaired the company log")
	c.uncommittedConfigurations = nil
	c.loadUncommittedConfigurations()
	c.restartEngine()
	c.shortenElectionTimeout()
}

// retryRepair opens the log again if a read error has ended, since no other node may have those entries.
func (c *Core) retryRepair() {
	c.requestDamagedEntry()
	if c.now.Before(c.repair.rereadTime) {
		return
	}
	if c.log.IsSkippedFileReadable() {
		c.logger.Info("a skipped file of the company log is readable again")
		if c.fail(c.closeLog()); c.err == nil {
			c.loadLog(false)
		}
	}
	c.repair.rereadTime = c.options.Now().Add(rereadInterval)
}

// handleElectionDuringRepair lets a node that waits for a copy of the state vote like an unverified one, which accepts
// no entry. A leader thus commits, and compares the states, only with a majority of intact logs. The candidate must
// have committed the damaged entries, so that no vote depends on them.
func (c *Core) handleElectionDuringRepair(from string, received message) {
	if c.repair.trimReply == nil || c.hasUncommittedDamage() {
		return
	}
	var isHandled bool
	switch m := received.(type) {
	case *preVoteRequest:
		isHandled = m.commit.index >= slices.Max(c.repair.indexes)
	case *engineMessage:
		isHandled = m.Kind == local.MessageVoteRequest
	case *heartbeat:
		isHandled = true
	}
	if isHandled && c.engine == nil {
		c.restartEngine()
	}
	if isHandled && c.err == nil {
		c.handleProtocolMessage(from, received)
	}
}

// getReportedDiskState is the diskState that the other nodes may rely on.
func (c *Core) getReportedDiskState() diskState {
	if c.repair.isActive() {
		return diskUnverified
	}
	return c.diskState
}

// getCommitPoint returns the last committed point whose digest is known.
func (c *Core) getCommitPoint() logPoint {
	if c.repair.isDamaged(c.commitIndex) {
		return c.saved.commit
	}
	return c.getLogPoint(c.commitIndex)
}

func (c *Core) requestDamagedEntry() {
	for _, member := range c.saved.configuration.members {
		if member.Name != c.options.NodeName {
			c.sendMessage(member.Name, &entryRequest{c.repair.indexes[0]})
		}
	}
}

func (c *Core) handleEntryRequest(from string, request *entryRequest) {
	switch index := request.index; {
	case c.diskState == diskEmpty, index > c.log.GetLastIndex(), c.repair.isDamaged(index):
	case c.getGeneration() > 1 && c.saved.configuration.findMember(from) < 0:
		// The restore may have lost the removal of that node.
	case index < c.log.GetFirstIndex():
		c.sendMessage(
			from,
			&entryReply{point: c.getLogPoint(c.log.GetFirstIndex() - 1), configuration: c.saved.configuration},
		)
	case index > c.commitIndex:
		end := c.log.GetLastIndex() + 1
		if count, _ := slices.BinarySearch(c.repair.indexes, index); count < len(c.repair.indexes) {
			end = c.repair.indexes[count]
		}
		entries, _ := engineHost{c}.ReadEntries(index, end, maxInflightBytes) // an error sets c.err
		c.sendMessage(from, &entryReply{point: c.getLogPoint(index - 1), entries: entries})
	default:
		entries, _ := engineHost{c}.ReadEntries(index, index+1, maxBatchBytes) // an error sets c.err
		c.sendMessage(from, &entryReply{point: c.getLogPoint(index), entries: entries})
	}
}

func (c *Core) handleEntryReply(from string, reply *entryReply) {
	switch {
	case !c.repair.isActive() && c.needsLongerLog():
		c.adoptLongerLog(from, reply)
	case !c.repair.isActive():
		c.extendTailCopy(from, reply)
	case len(reply.entries) > 0:
		c.replaceDamagedEntries(reply)
	case reply.point.index < c.repair.indexes[0], c.hasUncommittedDamage():
	case c.now.Sub(c.repair.progressTime) < c.options.ElectionTimeout:
		// Skipping to a trim point costs a copy of the state, and another node may have the entry.
	case c.repair.trimReply == nil || reply.point.index < c.repair.trimReply.point.index:
		c.repair.trimReply = reply
		c.trimRestoredEntries()
	}
}

// replaceDamagedEntries stores the entries of reply up to the first one whose digest proves that it is committed, or
// that this log had it.
func (c *Core) replaceDamagedEntries(reply *entryReply) {
	if reply.entries[0].Index != c.repair.indexes[0] {
		return
	}
	var verified []wal.Entry
	digest := c.getLogPoint(c.repair.indexes[0] - 1).digest
	for _, entry := range reply.entries {
		digest = computeDigest(digest, entry)
		verified = append(verified, convertToStoredEntry(entry, digest))
		point := logPoint{position{entry.Term, entry.Index}, digest}
		if !c.isVerifiedCopy(point, point == reply.point) {
			continue
		}
		for _, replacement := range verified {
			if c.repair.isDamaged(replacement.Index) {
				c.fail(c.log.ReplaceEntry(replacement))
			}
		}
		c.syncs.isNeeded = true
		c.continueRepair(entry.Index)
		return
	}
}

// isVerifiedCopy reports whether a copy that ends at point can replace the damaged entries. The last of consecutive
// uncommitted ones must lead to the entry that follows it in this log.
func (c *Core) isVerifiedCopy(point logPoint, isCommitted bool) bool {
	switch next := point.index + 1; {
	case point.index <= c.commitIndex:
		return isCommitted || c.hasCommittedDigest(point)
	case next > c.log.GetLastIndex(), c.repair.isDamaged(next):
		return isCommitted
	default:
		return (isCommitted || point.term == c.getTerm(next)) && c.precedesNextEntry(point)
	}
}

// hasCommittedDigest reports whether the committed log is known to have the digest of point at its index. The entry
// there may be damaged.
func (c *Core) hasCommittedDigest(point logPoint) bool {
	switch {
	case point.digest == 0 || point.index > c.commitIndex:
		return false
	case !c.repair.isDamaged(point.index):
		return point.digest == c.getLogPoint(point.index).digest
	case point.index == c.saved.commit.index:
		return point.digest == c.saved.commit.digest
	case point.index == c.commitIndex || c.repair.isDamaged(point.index+1):
		return false
	}
	return c.precedesNextEntry(point)
}

// precedesNextEntry reports whether the digest of the intact entry after point covers that of point.
func (c *Core) precedesNextEntry(point logPoint) bool {
	next, _ := engineHost{c}.ReadEntries(point.index+1, point.index+2, maxBatchBytes) // an error sets c.err
	return len(next) > 0 && point.digest != 0 &&
		computeDigest(point.digest, next[0]) == c.getLogPoint(point.index+1).digest
}

// trimRestoredEntries skips to the trim point of repair.trimReply, once the durable state covers it.
func (c *Core) trimRestoredEntries() {
	reply := c.repair.trimReply
	if reply == nil || c.applies.durableIndex < reply.point.index {
		return
	}
	if point := reply.point; point.index <= c.commitIndex || c.hasEntry(point.position) {
		c.fail(c.log.Trim(point.toSnapshot()))
	} else {
		c.replaceLogPrefix(point)
	}
	c.skipToTrimPoint(reply.configuration)
	c.continueRepair(reply.point.index)
}

func convertToStoredEntry(entry local.Entry, digest uint64) wal.Entry {
	return wal.Entry{Index: entry.Index, Term: entry.Term, Kind: uint8(entry.Kind), Digest: digest, Data: entry.Data}
}
