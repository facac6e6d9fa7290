package companylog

import (
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
)

// peerRefusalLifetime is how long a refused message explains why there is no leader.
const peerRefusalLifetime = 5 * time.Second

// statusKey holds the fields whose change triggers Options.OnStatusChange.
type statusKey struct {
	role                       Role
	isReady                    bool
	leader                     string
	term, configurationVersion uint64
}

func (c *Core) getStatusKey() statusKey {
	return statusKey{c.getRole(), c.isReady(), c.getLeaderName(), c.saved.Term, c.saved.configuration.version}
}

func (c *Core) getLeaderName() string {
	switch {
	case c.err != nil:
		return ""
	case c.leadership != nil && c.leadership.isEstablished:
		return c.options.NodeName
	case c.election.isLeaderEstablished:
		return c.election.leader
	}
	return ""
}

func (c *Core) getRole() Role {
	switch {
	case c.err != nil, c.saved.configuration.findMember(c.options.NodeName) < 0:
		return RoleRecovering
	case c.leadership != nil && c.leadership.isEstablished:
		return RoleLeader
	}
	return c.deriveRole(c.options.NodeName, c.saved.replicaID, c.diskState, c.isServing())
}

// isFullVoter reports whether id counts in every quorum. Until the joint change that
// promotes a learner has ended, the company tolerates no more failures than without it.
func (c *Core) isFullVoter(id local.ReplicaID) bool {
	return c.membership.IsVoter(id) && (!c.membership.IsJoint() || slices.Contains(c.membership.OutgoingVoters, id))
}

func (c *Core) deriveRole(name string, id local.ReplicaID, state diskState, isServing bool) Role {
	switch isReadOnly := c.saved.configuration.isReadReplica(name); {
	case state != diskVerified:
	case isReadOnly && isServing:
		return RoleReplica
	case !isReadOnly && !c.isFullVoter(id):
		return RoleLearner
	case isServing:
		return RoleFollower
	}
	return RoleRecovering
}

func (c *Core) getReason() string {
	switch {
	case c.err != nil:
		return c.err.Error()
	case c.getLeaderName() == "" && c.now.Sub(c.peerRefusalTime) < peerRefusalLifetime:
		return "no leader; " + c.peerRefusal
	case c.unreadable.err != nil:
		return fmt.Sprintf("the log is unreadable; waiting for the error to pass, or for a leader to add this node as a "+
			"learner: %v", c.unreadable.err)
	case c.hasUncommittedDamage():
		return fmt.Sprintf("log entry %d, which may hold acknowledged writes, is damaged; waiting for a node that has a "+
			"copy, or for an operator to accept the loss from there on by vouching for the log", c.repair.indexes[0])
	case c.repair.isActive():
		return fmt.Sprintf("log entry %d is damaged; waiting for a node that has a copy", c.repair.indexes[0])
	case c.states.isDisputed:
		return "the nodes' ledgers differ and none has a majority; " +
			"start the other nodes, or vouch for the node whose ledger is right"
	case c.diskState == diskEmpty && c.hasRetiredLog:
		return "the log was stale or damaged; waiting for a leader to add this node as a learner, " +
			"or for an operator to vouch for the log"
	case c.diskState == diskEmpty:
		return "the log is empty; waiting for a leader to add this node as a learner"
	case c.saved.configuration.findMember(c.options.NodeName) < 0:
		return "this node was removed from the company"
	case c.getLeaderName() == "" && c.saved.configuration.conflictsWith(c.conflicting):
		return c.describeConflict()
	case c.getLeaderName() == "" && c.getMissingTail().Index != 0:
		return fmt.Sprintf("log entries up to %s, which may hold acknowledged writes, are damaged; waiting for a node "+
			"that has a copy, or for an operator to accept their loss by vouching for the log",
			DescribeTailEnd(c.getMissingTail().Index))
	case c.getLeaderName() == "" && c.lacksMarkedConfiguration():
		return fmt.Sprintf("the log has lost membership version %d; waiting for a node that has it, or for an operator "+
			"to accept its loss by vouching for the log", c.markedConfigurationID.version)
	case c.getLeaderName() == "" && c.election.leader == "" && c.checkAppliedEntries() != nil:
		return "no leader; " + c.checkAppliedEntries().Error()
	case c.diskState == diskUnverified && c.isSoleVoter():
		return "the disk says that this node is the only voter, but may date from before other nodes joined; " +
			"waiting for a leader, for an operator to vouch for it, or for the configuration file to list no other peer"
	case c.diskState == diskUnverified:
		return "the disk is unverified; waiting for a leader, for a majority plus one of the voters, " +
			"or for an operator to vouch for it; a node that is replacing its log does not count, " +
			"and each discarded log tail can take one more voter"
	case c.election.isUnheard():
		return "the leader does not receive this node's messages"
	case c.isRestoring():
		return "restoring the state from other nodes"
	case c.isLagging():
		return "applying entries later than the other nodes; if this lasts, check its disk, CPU and link to the leader"
	case c.leadership != nil && !c.leadership.isEstablished && !c.hasQuorumWithBaseState():
		return "waiting for a majority of the nodes to copy the ledger, so that no write depends on one disk"
	case c.getLeaderName() == "":
		return "no leader; an election needs a majority of the nodes with verified disks, or a majority plus one"
	case c.diskState == diskAdmitted || !c.isReady() ||
		!c.isFullVoter(c.saved.replicaID) && !c.saved.configuration.isReadReplica(c.options.NodeName):
		return "catching up with the leader"
	}
	return ""
}

// GetStatus returns the node's current status.
func (c *Core) GetStatus() Status {
	c.now = c.options.Now()
	status := Status{
		Role: c.getRole(), IsReady: c.isReady(), IsRestoring: c.isRestoring(), Leader: c.getLeaderName(),
		Reason: c.getReason(), Term: c.saved.Term, ReplicaID: c.saved.replicaID,
		CommitIndex: c.commitIndex, AppliedIndex: c.applies.appliedIndex, DiscardedIndex: c.discardedIndex,
		Generation: c.getGeneration(), RemovalTimes: map[string]time.Time{}, IsLagging: c.applies.isLagging,
	}
	for _, removed := range c.saved.configuration.removals {
		status.RemovalTimes[removed.name] = time.Unix(int64(removed.unixSeconds), 0)
	}
	if c.leadership != nil {
		status.LeaderDisadvantage = c.leadership.disadvantage
	}
	if c.diskState != diskEmpty {
		status.FirstIndex, status.LastIndex = c.log.GetFirstIndex(), c.log.GetLastIndex()
		status.LostIndex = c.getMissingTail().Index
	}
	for _, member := range c.saved.configuration.members {
		memberStatus := MemberStatus{
			Member: member.Member, IsVoter: member.voterID != 0, IsReadOnly: member.isReadOnly, IsLeaving: member.isLeaving,
		}
		if member.Name == c.options.NodeName {
			memberStatus.Role = status.Role
			memberStatus.MatchIndex, memberStatus.AppliedIndex = c.syncs.syncedIndex, status.AppliedIndex
		} else if c.leadership != nil && c.err == nil {
			follower := c.leadership.findPeer(member.Name)
			memberStatus.Role = RoleDown
			if c.isActive(follower) {
				memberStatus.Role = c.deriveRole(member.Name, follower.replicaID, follower.diskState, follower.isServing)
			}
			memberStatus.MatchIndex = c.engine.GetMatchIndex(follower.replicaID)
			if memberStatus.AppliedIndex = follower.appliedIndex; follower.round == 0 {
				memberStatus.AppliedIndex = min(c.leadership.startIndex, c.commitIndex)
			}
		}
		status.Members = append(status.Members, memberStatus)
	}
	return status
}
