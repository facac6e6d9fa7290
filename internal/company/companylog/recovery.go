package companylog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// An engine assumes that a disk never forgets a vote or an acknowledgement. This
// file decides when a restarted node's disk can be trusted. It is verified if:
//
//  1. its log has reached the sync counter (loadLog);
//  2. a leader that has heard of this incarnation confirms its leadership with a
//     majority of trusted voters, and the node then catches up with that leader's
//     log (admitUnverifiedNodes, checkRejoinProgress);
//  3. the same happens with a majority plus one of any voters, which is also the
//     quorum that elects a leader among unverified nodes without uncertain tails (hasSufficientEvidence); or
//  4. an operator vouches for it (Vouch).
//
// The confirmation of rules 2 and 3 voids the votes that the node may have
// forgotten. A campaign of a higher term that counts such a vote began before the
// confirmation and needs a vote from one of the confirming nodes too. That node
// had not voted in a higher term when it confirmed, and will not vote in that
// campaign afterwards, because confirming changed its challenge (election.go).
//
// A sole voter has no majority plus one, and its disk may date from before the company grew. Rule 3 then rests on
// Options.IsConfiguredAlone.
//
// A log that is stale, or damaged beyond repair, is retired, and the node joins as a
// learner under a new replica id.

// diskState says how far a node's log can be trusted.
type diskState uint8

const (
	// diskEmpty has no log. The node only answers heartbeats.
	diskEmpty diskState = iota
	// diskUnverified neither accepts entries nor counts in an ordinary election.
	diskUnverified
	// diskAdmitted accepts entries from the leader that voided its older votes.
	diskAdmitted
	// diskVerified takes part in everything.
	diskVerified
)

var errStaleLog = errors.New("the log is older than what this node has acknowledged")

// loadLog opens the current log and determines diskState.
func (c *Core) loadLog(isVouched bool) {
	c.resetLogState()
	if c.openCurrentLog(isVouched); errors.Is(c.err, wal.ErrUnreadable) {
		c.waitForUnreadableLog()
	}
}

func (c *Core) resetLogState() {
	c.unreadable = unreadableLog{}
	c.incarnation = c.generateNonce()
	c.saved = savedState{replicaID: local.ReplicaID(c.generateNonce())}
	c.membership, c.diskState = local.Membership{}, diskEmpty
	c.markedConfigurationID, c.isLossVouched, c.isLogAccepted = configurationID{}, false, false
	c.configurationID, c.discardedIndex = configurationID{}, 0
	c.engine, c.leadership = nil, nil
	c.commitIndex, c.uncommittedConfigurations = 0, nil
	c.loopback, c.sender = nil, messageSender{}
	c.repair, c.tailCopies = logRepair{}, nil
	c.timer = electionTimer{heartbeatInterval: c.options.HeartbeatInterval, random: c.options.Random}
	c.syncs = syncScheduler{}
	c.election = electionState{challenge: c.generateNonce()}
	c.scheduleElection(c.getStaggerDelay(""))
	c.reads.requireStartupRead(c.applies.appliedIndex)
	c.hasRetiredLog = c.store.hasRetiredLog()
}

func (c *Core) openCurrentLog(isVouched bool) {
	log, gaps, err := c.store.salvageLog(c.options.WAL)
	c.log = log
	c.fail(err)
	if err != nil || log.GetHardState() == nil {
		return
	}
	c.saved, err = decodeSavedState(log.GetHardState())
	c.fail(err)
	c.fail(c.bindLog())
	if c.err != nil {
		return
	}
	c.restoreMarkedState()
	c.commitIndex = max(c.saved.commit.index, log.GetFirstIndex()-1)
	if c.recordGaps(gaps); !c.hasUncommittedDamage() {
		c.loadUncommittedConfigurations()
	}
	c.checkSyncCounter(isVouched)
	if c.err != nil {
		if readErr := log.GetReadError(); readErr != nil { // The log is not retired, since the error may be temporary.
			c.err = fmt.Errorf("%w; without that file: %s", readErr, c.err.Error())
		}
		return
	}
	if readErr := log.GetReadError(); readErr != nil {
		c.logger.Error("skipping an unreadable file of the company log; check the disk", "error", readErr)
	}
	c.recordLogRecovery()
	c.saveState()
	if c.repair.isActive() {
		c.beginRepair()
	} else {
		c.restartEngine()
	}
	c.deleteReplacedLog()
}

// bindLog stores the node's engine and identity in a log that has none, and refuses a log that has others.
func (c *Core) bindLog() error {
	if c.saved.engineName != "" && c.saved.engineName != c.options.Engine.Name {
		return fmt.Errorf("the log was written by local engine %q, but the node is configured with %q",
			c.saved.engineName, c.options.Engine.Name)
	}
	if c.saved.identity != (identity.Identity{}) {
		if err := c.options.Identity.Check(c.saved.identity); err != nil {
			return fmt.Errorf("the log belongs to another company or consortium: %w", err)
		}
	}
	if owner := c.saved.configuration.findNode(c.saved.replicaID); owner != "" && owner != c.options.NodeName {
		return fmt.Errorf("the log belongs to node %s, expected %s; use the data directory of %[2]s, or an empty one",
			owner, c.options.NodeName)
	}
	c.saved.engineName, c.saved.identity = c.options.Engine.Name, c.options.Identity.WithRestoreID(0)
	return nil
}

func (c *Core) loadUncommittedConfigurations() {
	for next, end := c.commitIndex+1, c.log.GetLastIndex()+1; next < end && c.err == nil; {
		entries, _ := engineHost{c}.ReadEntries(next, end, maxBatchBytes) // an error sets c.err
		for _, entry := range entries {
			if entry.Kind == local.EntryMembership {
				c.recordConfigurationEntry(entry.Index, entry.Data)
			}
			next++
		}
	}
}

// checkSyncCounter applies rule 1. It also retires a log that lacks a frame which its end marker requires.
func (c *Core) checkSyncCounter(isVouched bool) {
	if counter, isFile := c.options.SyncCounter.(*fileSyncCounter); isFile {
		c.fail(counter.adoptUnnamedCounter(c.saved.historyID))
	}
	historyID, syncCount := c.options.SyncCounter.Load()
	markedHistoryID := decodeMarkerSummary(c.log.GetMarkedSummary()).historyID
	switch {
	case c.err != nil:
	case isVouched:
		c.diskState = diskVerified
		c.beginHistory()
	case c.log.GetSyncCount() < c.log.GetRequiredNumber():
		c.fail(fmt.Errorf("%w: it has %d syncs, and its end marker has %d",
			errStaleLog, c.log.GetSyncCount(), c.log.GetEndMarker()))
	case historyID == 0 || c.saved.historyID == 0:
		// A log fresh from Bootstrap is unrelated to a counter left at its path.
		c.diskState = diskUnverified
		c.beginHistory()
	case historyID == c.saved.historyID && c.log.GetSyncCount() >= syncCount:
		c.diskState = diskVerified
	case (historyID == c.saved.historyID || historyID == markedHistoryID) && c.log.GetEndMarker() >= syncCount,
		slices.ContainsFunc(c.saved.earlierHistories, func(end historyEnd) bool {
			return end.historyID == historyID && end.syncCount >= syncCount
		}):
		// The lost tail describes all that the log lacks, or the log has since run under a path with another counter.
		c.diskState = diskUnverified
		c.beginHistory()
	default:
		c.fail(fmt.Errorf("%w: it has %d syncs of history %x, and the sync counter has %d of history %x",
			errStaleLog, c.log.GetSyncCount(), c.saved.historyID, syncCount, historyID))
	}
}

// beginHistory detaches the log from every earlier copy of it. The sync counter
// stays empty until a sync completes in state diskVerified.
func (c *Core) beginHistory() {
	if earlier := c.saved.earlierHistories; c.saved.historyID != 0 {
		c.saved.earlierHistories = append(earlier[max(0, len(earlier)+1-maxEarlierHistories):],
			historyEnd{c.saved.historyID, c.log.GetSyncCount()})
	}
	c.saved.historyID = c.generateNonce()
	c.fail(c.options.SyncCounter.Store(0, 0))
}

func (c *Core) closeLog() error {
	if c.log == nil {
		return nil
	}
	return c.log.Close()
}

// retireLog replaces the log that c.err reports as stale or damaged with an empty one.
func (c *Core) retireLog() {
	c.logger.Warn("retiring the company log; this node will rejoin as a learner", "cause", c.err)
	c.err = nil
	if c.leadership != nil {
		c.endLeadership()
	}
	c.fail(c.closeLog())
	if c.err == nil {
		c.fail(c.store.retireLog())
	}
	if c.err == nil {
		c.loadLog(false)
	}
}

// createLog starts the empty log of a node that a leader has added as a learner.
// Its replica id is new, so it has nothing to forget.
func (c *Core) createLog() {
	c.fail(c.bindLog())
	c.diskState = diskVerified
	c.beginHistory()
	c.logger.Info("joining the company as a learner", "replica_id", c.saved.replicaID)
}

// deleteReplacedLog deletes the retired log once its replica id has been swapped out.
func (c *Core) deleteReplacedLog() {
	isReadReplica := c.saved.configuration.isReadReplica(c.saved.configuration.findNode(c.saved.replicaID))
	if c.hasRetiredLog && !c.membership.IsJoint() && (c.membership.IsVoter(c.saved.replicaID) || isReadReplica) {
		c.hasRetiredLog = false
		if err := c.store.deleteLog(retiredDirectory); err != nil {
			c.logger.Warn("could not delete the retired company log", "error", err)
		}
	}
}

// hasRecoveryQuorum reports whether some nodes can speak for the company: a
// majority with trusted disks or, which tolerates one stale disk, a majority plus one.
func (c *Core) hasRecoveryQuorum(getResponse func(local.ReplicaID) (hasResponded, isTrusted bool)) bool {
	return c.hasEvidenceQuorum(func(id local.ReplicaID) diskEvidence {
		switch hasResponded, isTrusted := getResponse(id); {
		case !hasResponded:
			return evidenceNone
		case isTrusted:
			return evidenceVerified
		}
		return evidenceUnverified
	})
}

// hasEvidenceQuorum is hasSufficientEvidence with the rule for a sole voter.
func (c *Core) hasEvidenceQuorum(getEvidence func(local.ReplicaID) diskEvidence) bool {
	return hasSufficientEvidence(c.membership, getEvidence) &&
		(getEvidence(c.saved.replicaID) == evidenceVerified || !c.isSoleVoter() || c.options.IsConfiguredAlone())
}

// isSoleVoter reports whether no other voter can show that this node's membership is outdated.
func (c *Core) isSoleVoter() bool {
	return c.membership.HasQuorum(func(id local.ReplicaID) bool { return id == c.saved.replicaID })
}

// isRoundConfirmed reports whether hasRecoveryQuorum holds for the nodes that
// answered round or a later one.
func (c *Core) isRoundConfirmed(round uint64) bool {
	return c.hasRecoveryQuorum(func(id local.ReplicaID) (bool, bool) {
		answeredRound, state := c.getAnswer(id)
		return answeredRound >= round && state != diskEmpty, state >= diskAdmitted
	})
}

// admitUnverifiedNodes is the leader's part of rules 2 and 3.
func (c *Core) admitUnverifiedNodes() {
	if c.diskState != diskVerified {
		if !c.isRoundConfirmed(1) {
			return
		}
		c.markVerified("an election")
		// The acknowledgements so far were dropped, including this node's own, so
		// another entry has to be replicated.
		c.callEngine(func() { c.fail(c.engine.Propose(local.EntryNoop, nil)) })
	}
	if c.leadership == nil {
		return
	}
	for _, follower := range c.leadership.peers {
		if follower.diskState == diskUnverified && follower.rejoinIndex == 0 &&
			c.isRoundConfirmed(follower.rejoinRound) {
			follower.rejoinIndex = c.log.GetLastIndex()
			c.leadership.isRoundNeeded = true
		}
	}
}

// checkLogAgainstLeader retires a log that lacks an entry which the leader of
// the current term saw it acknowledge, or whose replica id has been replaced.
func (c *Core) checkLogAgainstLeader(m *heartbeat) {
	switch {
	case m.isExcluded && c.applies.appliedIndex < c.commitIndex && !c.isRestoring():
		// The state gets the entries first. Unlike the log, it is kept if the company turns out to lack them.
	case m.isExcluded:
		c.fail(fmt.Errorf("%w: replica id %d is no longer a member", errStaleLog, m.replicaID))
	case m.match.index > c.log.GetLastIndex(),
		m.match.index > c.commitIndex && m.match.term != 0 && !c.hasEntry(m.match):
		c.fail(fmt.Errorf("%w: it lacks index %d of term %d", errStaleLog, m.match.index, m.match.term))
	}
}

// acceptAdmission is the follower's part of rules 2 and 3.
func (c *Core) acceptAdmission(m *heartbeat) {
	if c.diskState == diskUnverified && m.incarnation == c.incarnation && m.rejoinIndex != 0 {
		c.diskState, c.rejoinIndex = diskAdmitted, m.rejoinIndex
		c.checkRejoinProgress()
	}
}

func (c *Core) checkRejoinProgress() {
	if c.diskState == diskAdmitted && c.commitIndex >= c.rejoinIndex {
		c.markVerified("the leader")
	}
}

func (c *Core) markVerified(verifier string) {
	c.diskState = diskVerified
	c.log.ResolveUncertainTail()
	c.saveState() // FinishWrite stores the sync counter only after a frame.
	c.logger.Info("disk verified", "by", verifier)
}
