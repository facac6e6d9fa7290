package companylog

import (
	"errors"
	"fmt"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// loadLog opens the current log and determines diskState.
func (c *Core) loadLog(isVouched bool) {
	c.disk.incarnation = c.generateNonce()
	c.stored.saved = savedState{replicaID: local.ReplicaID(c.generateNonce())}
	c.membership.Membership, c.disk.state = local.Membership{}, diskEmpty
	c.driver.engine, c.driver.leadership = nil, nil
	c.stored.commitIndex, c.membership.uncommittedConfigurations = 0, nil
	c.loopback, c.driver.sender = nil, messageSender{}
	c.stored.repair = logRepair{}
	c.election.timer = electionTimer{heartbeatInterval: c.options.HeartbeatInterval, random: c.options.Random}
	c.syncs.nextSync, c.syncs.syncedIndex = nextSync{}, 0
	c.election.electionState = electionState{challenge: c.generateNonce()}
	c.election.scheduleElection(c.election.getStaggerDelay(""))
	c.reads.requireStartupRead(c.applies.appliedIndex)
	c.disk.hasRetiredLog = c.disk.store.hasRetiredLog()

	log, gaps, err := c.disk.store.salvageLog(c.options.WAL)
	c.stored.log = log
	c.fail(err)
	if err != nil || log.GetHardState() == nil {
		return
	}
	c.stored.saved, err = decodeSavedState(log.GetHardState())
	c.fail(err)
	c.fail(c.stored.bindLog())
	if c.err != nil {
		return
	}
	c.stored.commitIndex = max(c.stored.saved.commit.index, log.GetFirstIndex()-1)
	c.stored.recordGaps(gaps)
	c.membership.loadUncommittedConfigurations()
	c.disk.checkSyncCounter(isVouched)
	if c.err != nil {
		return
	}
	c.stored.saveState()
	if c.stored.repair.isActive() {
		c.beginRepair()
	} else {
		c.driver.restartEngine()
	}
	c.disk.deleteReplacedLog()
}

// retireLog replaces the log that c.err reports as stale or damaged with an empty one.
func (c *Core) retireLog() {
	c.logger.Warn("retiring the company log; this node will rejoin as a learner", "cause", c.err)
	c.err = nil
	if c.driver.isLeading() {
		c.driver.endLeadership()
	}
	c.fail(c.stored.closeLog())
	if c.err == nil {
		c.fail(c.disk.store.retireLog())
	}
	if c.err == nil {
		c.loadLog(false)
	}
}

// Vouch applies rule 4: the operator asserts that this node's log holds all that
// it ever acknowledged, or accepts the loss of what it lacks. On a node that has
// retired its log and has not rejoined, it reinstates that log. During a dispute,
// this node's state becomes the company's.
func (c *Core) Vouch() error {
	if !c.beginStep() {
		return ErrStopped
	}
	defer c.finishStep()
	switch {
	case c.disk.state == diskVerified:
		c.states.isVouched = c.states.isDisputed
	case c.disk.state != diskEmpty && !c.driver.isLeading():
		c.disk.markVerified("an operator")
		c.election.shortenElectionTimeout()
	case c.disk.state != diskEmpty:
		c.disk.markVerified("an operator")
		c.driver.restartEngine()
	case !c.disk.hasRetiredLog:
		return fmt.Errorf("node %s has no log to vouch for", c.options.NodeName)
	default:
		c.logger.Warn("reinstating the retired company log at an operator's request")
		c.fail(c.stored.closeLog())
		if c.err == nil {
			c.fail(c.disk.store.reinstateLog())
		}
		if c.err == nil {
			c.loadLog(true)
		}
		if errors.Is(c.err, wal.ErrDamaged) {
			return fmt.Errorf("the retired log of node %s is unusable: %w", c.options.NodeName, c.err)
		}
	}
	return c.err
}
