package companylog

import (
	"errors"
	"fmt"

	"github.com/nerova-freight/ledger/consensus/local"
)

// An engine assumes that a disk never forgets a vote or an acknowledgement. This
// file decides when a restarted node's disk can be trusted. It is verified if:
//
//  1. its log has reached the sync counter (loadLog);
//  2. a leader that has heard of this incarnation confirms its leadership with a
//     majority of trusted voters, and the node then catches up with that leader's
//     log (admitUnverifiedNodes, checkRejoinProgress);
//  3. the same happens with a majority plus one of any voters, which is also the
//     quorum that elects a leader among unverified nodes (hasRecoveryQuorum); or
//  4. an operator vouches for it (Vouch).
//
// The confirmation of rules 2 and 3 voids the votes that the node may have
// forgotten. A campaign of a higher term that counts such a vote began before the
// confirmation and needs a vote from one of the confirming nodes too. That node
// had not voted in a higher term when it confirmed, and will not vote in that
// campaign afterwards, because confirming changed its challenge (election.go).
//
// A sole voter has no majority plus one, and its disk may date from before the company grew. Rule 3 then rests on
// Options.IsSingleNodeConfig.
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

// diskVerifier applies the rules above to this node's log.
type diskVerifier struct {
	*environment
	syncs      *syncScheduler
	stored     *storedLog
	membership *membershipTracker

	store         store
	hasRetiredLog bool
	state         diskState
	// incarnation identifies this process, or its current log if that was replaced.
	incarnation uint64
	// rejoinIndex is the commit index at which an admitted disk is verified.
	rejoinIndex uint64
}

// checkSyncCounter applies rule 1.
func (d *diskVerifier) checkSyncCounter(isVouched bool) {
	historyID, syncCount := d.options.SyncCounter.Load()
	switch {
	case d.err != nil:
	case isVouched:
		d.state = diskVerified
		d.beginHistory()
	case historyID == 0 || d.stored.saved.historyID == 0:
		// A log fresh from Bootstrap is unrelated to a counter left at its path.
		d.state = diskUnverified
		d.beginHistory()
	case historyID == d.stored.saved.historyID && d.stored.log.GetSyncCount() >= syncCount:
		d.state = diskVerified
	default:
		d.fail(fmt.Errorf("%w: it has %d syncs of history %x, and the sync counter has %d of history %x",
			errStaleLog, d.stored.log.GetSyncCount(), d.stored.saved.historyID, syncCount, historyID))
	}
}

// beginHistory detaches the log from every earlier copy of it. The sync counter
// stays empty until a sync completes in state diskVerified.
func (d *diskVerifier) beginHistory() {
	d.stored.saved.historyID = d.generateNonce()
	d.fail(d.options.SyncCounter.Store(0, 0))
}

// createLog starts the empty log of a node that a leader has added as a learner.
// Its replica id is new, so it has nothing to forget.
func (d *diskVerifier) createLog() {
	d.fail(d.stored.bindLog())
	d.state = diskVerified
	d.beginHistory()
	d.logger.Info("joining the company as a learner", "replica_id", d.stored.saved.replicaID)
}

// deleteReplacedLog deletes the retired log once its replica id has been swapped out.
func (d *diskVerifier) deleteReplacedLog() {
	if d.hasRetiredLog && !d.membership.IsJoint() && d.membership.IsVoter(d.stored.saved.replicaID) {
		d.hasRetiredLog = false
		if err := d.store.deleteLog(retiredDirectory); err != nil {
			d.logger.Warn("could not delete the retired company log", "error", err)
		}
	}
}

// admitUnverifiedNodes is the leader's part of rules 2 and 3.
func (d *engineDriver) admitUnverifiedNodes() {
	if d.disk.state != diskVerified {
		if !d.leadership.isRoundConfirmed(1) {
			return
		}
		d.disk.markVerified("an election")
		// The acknowledgements so far were dropped, including this node's own, so
		// another entry has to be replicated.
		d.callEngine(func() { d.fail(d.engine.Propose(local.EntryNoop, nil)) })
	}
	if !d.isLeading() {
		return
	}
	for _, follower := range d.leadership.peers {
		if follower.diskState == diskUnverified && follower.rejoinIndex == 0 &&
			d.leadership.isRoundConfirmed(follower.rejoinRound) {
			follower.rejoinIndex = d.stored.log.GetLastIndex()
			d.leadership.isRoundNeeded = true
		}
	}
}

// checkLogAgainstLeader retires a log that lacks an entry which the leader of
// the current term saw it acknowledge, or whose replica id has been replaced.
func (c *Core) checkLogAgainstLeader(m *heartbeat) {
	switch {
	case m.isExcluded && c.applies.appliedIndex < c.stored.commitIndex && !c.applies.isRestoring():
		// The state gets the entries first. Unlike the log, it is kept if the company turns out to lack them.
	case m.isExcluded:
		c.fail(fmt.Errorf("%w: replica id %d is no longer a member", errStaleLog, m.replicaID))
	case m.match.index > c.stored.log.GetLastIndex(),
		m.match.index > c.stored.commitIndex && m.match.term != 0 && !c.stored.hasEntry(m.match):
		c.fail(fmt.Errorf("%w: it lacks index %d of term %d", errStaleLog, m.match.index, m.match.term))
	}
}

// acceptAdmission is the follower's part of rules 2 and 3.
func (d *diskVerifier) acceptAdmission(m *heartbeat) {
	if d.state == diskUnverified && m.incarnation == d.incarnation && m.rejoinIndex != 0 {
		d.state, d.rejoinIndex = diskAdmitted, m.rejoinIndex
		d.checkRejoinProgress()
	}
}

func (d *diskVerifier) checkRejoinProgress() {
	if d.state == diskAdmitted && d.stored.commitIndex >= d.rejoinIndex {
		d.markVerified("the leader")
	}
}

func (d *diskVerifier) markVerified(verifier string) {
	d.state = diskVerified
	d.syncs.isNeeded = true // FinishWrite stores the sync counter
	d.logger.Info("disk verified", "by", verifier)
}
