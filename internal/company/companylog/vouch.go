package companylog

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// An operator's vouch accepts the loss of entries that exist nowhere. It gives up neither an entry that this node's
// state has applied, nor one that a running member holds.

// candidateLogLifetime exceeds the longest interval between the pre-votes of a voter that has no leader.
const candidateLogLifetime = 5 * time.Second

// candidateLog is the position of a candidate's last pre-vote request.
type candidateLog struct {
	position
	expiryTime time.Time
}

func (c *Core) recordCandidateLog(from string, request *preVoteRequest) {
	maps.DeleteFunc(c.candidateLogs, func(_ string, log candidateLog) bool { return hasExpired(log.expiryTime, c.now) })
	if !c.conflictsWith(request.commit) && !c.saved.configuration.conflictsWith(request.configuration) {
		c.candidateLogs[from] = candidateLog{request.position, c.now.Add(candidateLogLifetime)}
	}
}

// hasRunningCandidate reports whether isMatch holds for the log of another voter that has campaigned recently.
func (c *Core) hasRunningCandidate(isMatch func(position) bool) bool {
	for _, log := range c.candidateLogs {
		if !hasExpired(log.expiryTime, c.now) && isMatch(log.position) {
			return true
		}
	}
	return false
}

// wouldLoseKnownEntries reports whether a candidate lacks entries that exist outside this node's log.
func (c *Core) wouldLoseKnownEntries(request *preVoteRequest) bool {
	isRecoverable := c.acceptsShorterLog() && c.checkAppliedEntries() == nil
	return max(c.log.GetLastIndex(), request.position.index) < c.applies.appliedIndex && !isRecoverable ||
		c.isLossVouched && c.hasRunningCandidate(request.position.isBefore)
}

// checkAppliedEntries reports entries that the state has applied, and that neither the intact part of this log nor a
// running candidate holds. A leader would give their indexes to other entries.
func (c *Core) checkAppliedEntries() error {
	lastIndex, appliedIndex := c.log.GetLastIndex(), c.applies.appliedIndex
	if c.hasUncommittedDamage() {
		lastIndex = c.getFirstUncommittedDamage() - 1
	}
	if lastIndex >= appliedIndex || c.hasRunningCandidate(func(end position) bool { return end.index >= appliedIndex }) {
		return nil
	}
	return fmt.Errorf("the ledger of node %s has applied log entry %d, but its log ends at entry %d; start a node whose "+
		"log has that entry, or keep the ledger with \"nerova backup restore\"", c.options.NodeName, appliedIndex, lastIndex)
}

// Vouch applies rule 4 of recovery.go: the operator asserts that this node's log holds all that it ever acknowledged,
// or accepts the loss of what it lacks. On a node that has retired its log and has not rejoined, it reinstates that
// log. During a dispute, this node's state becomes the company's.
func (c *Core) Vouch() error {
	if !c.beginStep() {
		return ErrStopped
	}
	defer c.finishStep()
	switch {
	case c.unreadable.err != nil:
		return fmt.Errorf("the log of node %s is unusable: %w", c.options.NodeName, c.unreadable.err)
	case c.diskState != diskEmpty:
		return c.vouchForCurrentLog()
	case !c.hasRetiredLog:
		return fmt.Errorf("node %s has no log to vouch for", c.options.NodeName)
	}
	return c.reinstateRetiredLog()
}

func (c *Core) vouchForCurrentLog() error {
	if err := c.checkCommittedEntries(); err != nil {
		return err
	}
	if !c.repair.isActive() {
		c.adoptPartialTailCopy()
	}
	if c.diskState != diskVerified || c.hasUncommittedDamage() {
		if err := c.checkAppliedEntries(); err != nil {
			return err
		}
	}
	c.isLossVouched = c.isLossVouched || c.hasUncommittedDamage() || c.getMissingTail().Index != 0
	if c.hasUncommittedDamage() {
		c.dropUncommittedDamage()
	}
	if c.diskState == diskVerified {
		c.states.isVouched = c.states.isDisputed
	} else if c.markVerified("an operator"); c.leadership == nil {
		c.shortenElectionTimeout()
	} else {
		c.restartEngine()
	}
	return c.err
}

// reinstateRetiredLog leaves a log that it refuses to finishStep, which retires it again.
func (c *Core) reinstateRetiredLog() error {
	c.logger.Warn("reinstating the retired company log at an operator's request")
	c.fail(c.closeLog())
	if c.err == nil {
		c.fail(c.store.reinstateLog())
	}
	if c.err == nil {
		c.loadLog(true)
	}
	if errors.Is(c.err, wal.ErrDamaged) {
		return fmt.Errorf("the retired log of node %s is unusable: %w", c.options.NodeName, c.err)
	}
	if c.err != nil || c.diskState == diskEmpty {
		return c.err
	}
	if err := c.checkAppliedEntries(); err != nil {
		c.fail(fmt.Errorf("%w: %w", errStaleLog, err))
		return err
	}
	if c.isLossVouched = true; c.hasUncommittedDamage() {
		c.dropUncommittedDamage()
	}
	return c.err
}
