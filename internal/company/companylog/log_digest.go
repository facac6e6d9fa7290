package companylog

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// An engine takes two logs for equal if their terms are equal or both have committed an index. That fails once
// more disks were rolled back than a quorum tolerates. Each entry is therefore stored with a digest of the log up
// to it, and messages carry digests. Nodes whose logs conflict neither vote for nor replicate to each other, and
// the one that conflicts with a leader that has a majority stops with ErrLogDiverged.
//
// The digest covers no term, because a value's ballot differs between Paxos replicas. It is zero up to the seed
// entry, a no-op with random data that a leader proposes if its log has none. That gives the logs of version
// 0.1.0, which each node has trimmed to its own index, a common start.

var errConflictingLogs = errors.New("it has committed other log entries than this node")

// logPoint is an entry, or the trim point, with the digest of the log up to it.
type logPoint struct {
	position
	digest uint64
}

// computeDigest returns the digest of a log that has previousDigest before entry.
func computeDigest(previousDigest uint64, entry local.Entry) uint64 {
	isSeed := entry.Kind == local.EntryNoop && len(entry.Data) > 0
	if previousDigest == 0 && !isSeed {
		return 0
	}
	var input [17]byte
	binary.LittleEndian.PutUint64(input[:], previousDigest)
	binary.LittleEndian.PutUint64(input[8:], xxhash.Sum64(entry.Data))
	input[16] = byte(entry.Kind)
	return xxhash.Sum64(input[:]) | 1
}

// toSnapshot returns the trim point at p. Its data is the digest in little endian, and empty in version 0.1.0.
func (p logPoint) toSnapshot() wal.Snapshot {
	return wal.Snapshot{Index: p.index, Term: p.term, Data: binary.LittleEndian.AppendUint64(nil, p.digest)}
}

func (c *Core) getLogPoint(index uint64) logPoint {
	digest, isEntry := c.log.GetDigest(index)
	if !isEntry {
		if data := c.log.GetSnapshot().Data; len(data) == 8 {
			digest = binary.LittleEndian.Uint64(data)
		}
	}
	return logPoint{position{c.getTerm(index), index}, digest}
}

// coversIndex reports whether index is an entry or the trim point.
func (c *Core) coversIndex(index uint64) bool {
	return index+1 >= c.log.GetFirstIndex() && index <= c.log.GetLastIndex()
}

// addDigests sets the points of an append, as far as the log still covers them.
func (c *Core) addDigests(m *engineMessage) {
	indexes := []uint64{c.commitIndex}
	if count := len(m.Entries); count > 0 {
		indexes = []uint64{m.Entries[0].Index - 1, m.Entries[count-1].Index}
	}
	for i, index := range indexes {
		if c.coversIndex(index) {
			m.points[i] = c.getLogPoint(index)
		}
	}
}

// conflictsWith reports whether this log should contain point and does not. point is committed on its sender, or
// comes from the leader of at least this node's term.
func (c *Core) conflictsWith(point logPoint) bool {
	if point.index == 0 || c.diskState == diskEmpty || !c.coversIndex(point.index) || c.repair.isDamaged(point.index) {
		return false
	}
	own := c.getLogPoint(point.index)
	return own.digest != point.digest && (point.index <= c.commitIndex || own.term == point.term)
}

// conflictsWithFollower is conflictsWith on a leader, whose log must also reach the follower's commit index.
func (c *Core) conflictsWithFollower(commit logPoint) bool {
	return commit.index > c.log.GetLastIndex() || c.conflictsWith(commit)
}

// checkLeaderDigests reports whether the sender of m can be followed.
func (c *Core) checkLeaderDigests(from string, m *heartbeat) bool {
	if m.divergedIncarnation != c.incarnation && !c.conflictsWith(m.commit) {
		return true
	}
	err := fmt.Errorf("%w: its commit index is %d, and that of leader %s is %d",
		ErrLogDiverged, c.commitIndex, from, m.commit.index)
	if m.commit.term == m.term {
		c.fail(err)
	}
	c.recordRefusal(from, err)
	return false
}

// proposeSeed proposes the seed entry, unless the leader's log has one.
func (c *Core) proposeSeed() {
	if c.getLogPoint(c.log.GetLastIndex()).digest == 0 {
		seed := binary.LittleEndian.AppendUint64(nil, c.generateNonce())
		c.callEngine(func() { c.fail(c.engine.Propose(local.EntryNoop, seed)) })
	}
}
