package companylog

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// A log that cannot be opened for a read error, or that lacks entries which are not known to be committed, may hold the
// only copy of other entries. The node keeps it without voting, until the error has passed or the entries are copied.
// An established leader has every committed entry, so the node retires the log once it hears one.

// unreadableLog is the read error that has prevented the opening of the log.
type unreadableLog struct {
	err       error
	retryTime time.Time
	// isRepeated reports that a retry has failed too.
	isRepeated bool
}

// waitForUnreadableLog clears c.err, and substitutes an empty log in memory.
func (c *Core) waitForUnreadableLog() {
	readErr := c.err
	c.logger.Error("the company log is unreadable; check the disk", "error", readErr)
	closeErr := c.closeLog()
	c.resetLogState()
	c.unreadable = unreadableLog{err: readErr, retryTime: c.options.Now().Add(rereadInterval)}
	c.log, c.err = wal.Open(vfs.NewMem(), currentDirectory, wal.Options{})
	c.err = errors.Join(c.err, closeErr)
}

func (c *Core) retryUnreadableLog() {
	if c.now.Before(c.unreadable.retryTime) {
		return
	}
	if c.fail(c.closeLog()); c.err == nil {
		c.loadLog(false)
		c.unreadable.isRepeated = c.unreadable.err != nil
	}
}

func (c *Core) hasUncommittedDamage() bool {
	return c.repair.isActive() && c.repair.indexes[len(c.repair.indexes)-1] > c.commitIndex
}

// getFirstUncommittedDamage returns the first damaged index above the commit index. There must be one.
func (c *Core) getFirstUncommittedDamage() uint64 {
	count, _ := slices.BinarySearch(c.repair.indexes, c.commitIndex+1)
	return c.repair.indexes[count]
}

// checkCommittedEntries reports damage that Vouch cannot drop: states and positions may depend on a committed entry, so
// only a restore, which starts a new generation, can give it up.
func (c *Core) checkCommittedEntries() error {
	if !c.repair.isActive() || c.repair.indexes[0] > c.commitIndex {
		return nil
	}
	return fmt.Errorf("committed log entry %d of node %s is damaged; start a node that has a copy, "+
		"or accept the loss with \"nerova backup restore\"", c.repair.indexes[0], c.options.NodeName)
}

// abandonUnusableLog is called for each heartbeat of an established leader. A read error must first outlast
// rereadInterval, by which a leader that needs this node for its quorum has stepped down.
func (c *Core) abandonUnusableLog() {
	switch {
	case c.unreadable.isRepeated:
		c.fail(fmt.Errorf("%w: %s", wal.ErrDamaged, c.unreadable.err.Error()))
	case c.hasUncommittedDamage() && c.now.Sub(c.repair.progressTime) > c.options.ElectionTimeout:
		c.fail(fmt.Errorf("%w: no node has supplied entry %d", wal.ErrDamaged, c.repair.indexes[0]))
	}
}

// dropUncommittedDamage ends the log before its first damaged entry that is not known to be committed.
func (c *Core) dropUncommittedDamage() {
	lastIndex := c.getFirstUncommittedDamage() - 1
	c.logger.Warn("dropping damaged entries of the company log at an operator's request", "first_index", lastIndex+1)
	c.fail(c.log.Truncate(lastIndex))
	c.syncs.recordTruncation(lastIndex)
	c.syncs.isNeeded = true
	c.repair.indexes = slices.DeleteFunc(c.repair.indexes, func(index uint64) bool { return index > lastIndex })
	c.continueRepair(0)
}
