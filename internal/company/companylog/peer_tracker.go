package companylog

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
)

// A leader whose timers run late also stalls at times. Its election timeout allows for timerDelaysPerStall times that
// delay, up to maxStallHeartbeatCount heartbeat intervals (journal/leader-choice.md).
const (
	timerDelaysPerStall    = 25
	maxStallHeartbeatCount = 2
)

// peerTracker holds what a leader has heard from the other members.
type peerTracker struct {
	baseParts

	peers []*peer // sorted by name
	// round numbers the heartbeats. isRoundNeeded starts one at the end of the step.
	round         uint64
	isRoundNeeded bool

	// electionTimeout is Options.ElectionTimeout plus the measured delays. The heartbeats announce it.
	electionTimeout time.Duration
}

// peer is what the leader knows of another member.
type peer struct {
	name string
	// heartbeatReply is the reply to the highest round so far.
	heartbeatReply
	lastContactTime time.Time
	queue           appendQueue
	stateReport     stateReport
	// divergedIncarnation, unless zero, is a process of this node whose log conflicts with the leader's.
	divergedIncarnation uint64
	// rejoinRound is the first round sent after this incarnation was heard of,
	// and rejoinIndex is zero until that round is confirmed.
	rejoinRound, rejoinIndex uint64
	// retainedIndex is where the follower is assumed to resume until it acknowledges more.
	retainedIndex uint64
	// progressTime and progressIndex detect replication that has stalled.
	progressTime  time.Time
	progressIndex uint64
}

func (t *peerTracker) updateElectionTimeout() {
	stallMargin := min(timerDelaysPerStall*t.monitor.GetTimerDelay(), maxStallHeartbeatCount*t.options.HeartbeatInterval)
	t.electionTimeout = t.options.ElectionTimeout + stallMargin + 2*t.monitor.EstimateReplyDelay(t.now)
}

func (t *peerTracker) findPeerByID(id local.ReplicaID) *peer {
	for _, follower := range t.peers {
		if follower.replicaID == id {
			return follower
		}
	}
	return nil
}

func (t *peerTracker) isActive(follower *peer) bool {
	return follower.round != 0 && t.now.Sub(follower.lastContactTime) < t.electionTimeout
}

// canLead reports whether follower is a healthy voter that stays a member.
func (t *peerTracker) canLead(follower *peer) bool {
	return t.isActive(follower) && follower.diskState == diskVerified && follower.isServing &&
		slices.Contains(t.membership.Voters, follower.replicaID)
}

// getAnswer returns the highest round that a replica has answered, and its state then.
func (t *peerTracker) getAnswer(id local.ReplicaID) (uint64, diskState) {
	if id == t.stored.saved.replicaID {
		return t.round + 1, t.disk.state
	}
	if follower := t.findPeerByID(id); follower != nil {
		return follower.round, follower.diskState
	}
	return 0, diskEmpty
}

func (t *peerTracker) hasQuorumAnsweredWithin(duration time.Duration) bool {
	return t.membership.hasRecoveryQuorum(func(id local.ReplicaID) (bool, bool) {
		_, state := t.getAnswer(id)
		follower := t.findPeerByID(id)
		isRecent := follower == nil || t.now.Sub(follower.lastContactTime) < duration
		return state != diskEmpty && isRecent, state >= diskAdmitted
	})
}

// isRoundConfirmed reports whether hasRecoveryQuorum holds for the nodes that
// answered round or a later one.
func (t *peerTracker) isRoundConfirmed(round uint64) bool {
	return t.membership.hasRecoveryQuorum(func(id local.ReplicaID) (bool, bool) {
		answeredRound, state := t.getAnswer(id)
		return answeredRound >= round && state != diskEmpty, state >= diskAdmitted
	})
}

// wouldHaveQuorum reports whether the active, verified nodes form a quorum of next.
func (t *peerTracker) wouldHaveQuorum(next configuration) bool {
	return next.buildMembership().HasQuorum(func(id local.ReplicaID) bool {
		follower := t.findPeerByID(id)
		return id == t.stored.saved.replicaID || follower != nil && t.isActive(follower) && follower.diskState == diskVerified
	})
}
