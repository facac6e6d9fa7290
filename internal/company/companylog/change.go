package companylog

import (
	"errors"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/consensus/local"
)

// ChangeKind selects the operation of a Change.
type ChangeKind uint8

// The kinds of change.
const (
	// ChangeAddNode adds a member, or updates a member's address. Once it runs
	// with an empty directory, the node becomes a learner and then a voter.
	ChangeAddNode ChangeKind = iota
	// ChangeRemoveNode removes a member, which can be the leader.
	ChangeRemoveNode
	// ChangeTransferLeadership makes a member the leader. With an empty name it
	// moves leadership away from the node that requests it.
	ChangeTransferLeadership
	// ChangeAddReadReplica is ChangeAddNode for a node that stays a learner. ChangeAddNode does not promote it.
	ChangeAddReadReplica
	// ChangePromoteNode lets a read replica become a voter once it has caught up.
	ChangePromoteNode
)

// Change is an operator's request to the leader.
type Change struct {
	Kind ChangeKind
	// Node.Address is used only by ChangeAddNode and ChangeAddReadReplica.
	Node Member
}

// RequestConfirmedChange is RequestChange once this node has committed up to the read index of readSequence, which the
// caller has from RequestReadIndex. A node that is cut off thus reports no result from an outdated membership.
func (c *Core) RequestConfirmedChange(change Change, readSequence uint64) (isDone bool, err error) {
	sequence, index := c.GetReadIndex()
	isCurrent := sequence >= readSequence && c.commitIndex >= index
	if !isCurrent && change != (Change{Kind: ChangeTransferLeadership}) && c.err == nil {
		return false, change.validate()
	}
	return c.RequestChange(change)
}

// ErrKeptNodeIsLeaving is wrapped by the error of RequestRemoval if its keptName does not stay a member.
var ErrKeptNodeIsLeaving = errors.New("is being removed too")

// RequestRemoval is RequestConfirmedChange for a removal that takes effect only while keptName, unless it is empty,
// stays a member. The leader ignores a request from another configuration than its own, so the check here suffices.
func (c *Core) RequestRemoval(name, keptName string, readSequence uint64) (isDone bool, err error) {
	change, current := Change{ChangeRemoveNode, Member{Name: name}}, &c.saved.configuration
	index := current.findMember(keptName)
	if keptName != "" && (index < 0 || current.members[index].isLeaving) && !c.isChangeDone(change) {
		return false, fmt.Errorf(
			"cannot remove node %s: node %s, which has the other copy of its ledger, %w", name, keptName, ErrKeptNodeIsLeaving)
	}
	return c.RequestConfirmedChange(change, readSequence)
}

func (c Change) validate() error {
	if c.Kind == ChangeAddNode || c.Kind == ChangeAddReadReplica {
		return checkMember(c.Node)
	}
	return nil
}

// RequestChange reports whether change has taken effect, as seen by this node.
// If not, it passes the change to the leader, and the caller repeats the call
// later. An error means that the change was refused.
func (c *Core) RequestChange(change Change) (isDone bool, err error) {
	if !c.beginStep() {
		return false, ErrStopped
	}
	defer c.finishStep()
	if err := change.validate(); err != nil {
		return false, err
	}
	if c.isChangeDone(change) {
		return true, nil
	}
	if refusal := c.lastRefusal; refusal.Change == change && refusal.reason != "" {
		c.lastRefusal = changeRefusal{}
		return false, errors.New(refusal.reason)
	}
	if c.leadership != nil {
		return false, c.startChange(change)
	}
	// A transfer without a name only moves the leadership away from this node. A successor would pass it on again.
	if c.election.leader != "" && change != (Change{Kind: ChangeTransferLeadership}) {
		c.sendMessage(c.election.leader, &changeRequest{change, c.saved.configuration.version})
	}
	return false, nil
}

func (c *Core) isChangeDone(change Change) bool {
	members := c.saved.configuration.members
	index := c.saved.configuration.findMember(change.Node.Name)
	switch change.Kind {
	case ChangeAddNode, ChangeAddReadReplica:
		return index >= 0 && members[index].Member == change.Node && !members[index].isLeaving &&
			(change.Kind == ChangeAddNode || members[index].isReadOnly)
	case ChangePromoteNode:
		return index >= 0 && !members[index].isReadOnly && !members[index].isLeaving
	case ChangeRemoveNode:
		return index < 0 && c.diskState != diskEmpty
	default:
		if change.Node.Name == "" {
			return c.leadership == nil && c.getLeaderName() != ""
		}
		return c.getLeaderName() == change.Node.Name
	}
}

func (c *Core) handleChangeRequest(from string, request *changeRequest) {
	if c.leadership != nil && request.configurationVersion == c.saved.configuration.version &&
		!c.isChangeDone(request.Change) {
		if err := c.startChange(request.Change); err != nil {
			c.sendMessage(from, &changeRefusal{request.Change, err.Error()})
		}
	}
}

// startChange runs on the leader. It does nothing while another change is in
// progress. It refuses a change only after that has failed for a few heartbeat
// intervals, because it learns of a follower's recovery from heartbeat replies.
func (c *Core) startChange(change Change) error {
	if !c.canChangeConfiguration() || c.membership.IsJoint() || c.saved.configuration.hasLeavingMember() {
		return nil
	}
	var err error
	switch change.Kind {
	case ChangeAddNode:
		err = c.startAddition(memberRecord{Member: change.Node})
	case ChangeAddReadReplica:
		err = c.startReplicaAddition(change.Node)
	case ChangePromoteNode:
		err = c.startPromotion(change.Node.Name)
	case ChangeRemoveNode:
		err = c.startRemoval(change.Node.Name)
	default:
		err = c.startTransfer(change.Node.Name)
	}
	if err == nil {
		return nil
	}
	l := c.leadership
	if elapsed := c.now.Sub(l.changeFailureTime); elapsed > 2*c.options.ElectionTimeout {
		l.changeFailureTime, l.isRoundNeeded = c.now, true
	} else if elapsed > c.options.ElectionTimeout/2 {
		return err
	}
	return nil
}

func (c *Core) startAddition(node memberRecord) error {
	next := c.saved.configuration.buildSuccessor()
	if index := next.findMember(node.Name); index >= 0 {
		next.members[index].Member = node.Member
		next.members[index].isReadOnly = next.members[index].isReadOnly || node.isReadOnly
	} else if err := c.checkFurtherVoter(); err != nil && !node.isReadOnly {
		return fmt.Errorf("cannot add node %s: %w", node.Name, err)
	} else if len(next.members) < MaxMembers {
		next.addMember(node)
	} else {
		return fmt.Errorf("cannot add node %s: the company has the maximum of %d nodes", node.Name, MaxMembers)
	}
	c.proposeConfiguration(next)
	return nil
}

func (c *Core) checkFurtherVoter() error {
	if c.isSoleVoter() && c.options.IsConfiguredAlone() {
		return fmt.Errorf("first add it to the peers in the configuration file of node %s, "+
			"which would otherwise lead alone if it started from an old disk", c.options.NodeName)
	}
	return nil
}

func (c *Core) startReplicaAddition(node Member) error {
	voting := c.saved.configuration.omitReadReplicas()
	if index := voting.findMember(node.Name); index >= 0 && voting.members[index].voterID != 0 {
		return fmt.Errorf("cannot add node %s as a read replica: it is a voter", node.Name)
	}
	if len(voting.members) == 1 && !c.options.IsConfiguredAlone() {
		return fmt.Errorf("cannot add node %s as a read replica: first remove the other peers from the configuration "+
			"file of the only voter %s, which would otherwise not lead after a reboot", node.Name, c.options.NodeName)
	}
	return c.startAddition(memberRecord{Member: node, isReadOnly: true})
}

func (c *Core) startPromotion(name string) error {
	next := c.saved.configuration.buildSuccessor()
	index := next.findMember(name)
	if index < 0 {
		return fmt.Errorf("cannot promote node %s: it is not a member", name)
	}
	if err := c.checkFurtherVoter(); err != nil {
		return fmt.Errorf("cannot promote node %s: %w", name, err)
	}
	next.members[index].isReadOnly = false
	c.proposeConfiguration(next)
	return nil
}

// getRemovalTime returns the time before which the certificates of the removed node name are revoked. It is the median
// of the clocks, and after the issue of every certificate that this node knows. Of two middle clocks, the earlier
// suffices for a node that has reported, and has thus shown its certificate. Otherwise this node's counts.
func (c *Core) getRemovalTime(name string) time.Time {
	wallTime := c.options.GetWallTime()
	now, later := c.monitor.GetMedianWallTimes(c.now, wallTime)
	if !c.monitor.HasReported(name) && now.Before(wallTime) {
		now = later
	}
	if c.options.GetCertificateTime != nil {
		if issueTime := c.options.GetCertificateTime(); now.Before(issueTime) {
			return issueTime.Add(time.Second)
		}
	}
	return now
}

func (c *Core) startRemoval(name string) error {
	current := c.saved.configuration
	index := current.findMember(name)
	if current.members[index].voterID == 0 {
		next := current.buildSuccessor()
		next.removeMember(name, c.getRemovalTime(name))
		c.proposeConfiguration(next)
		return nil
	}
	next := current.enterJoint()
	next.members[index].voterID, next.members[index].learnerID = 0, 0
	next.members[index].isLeaving = true
	if !c.startProbe(next, 0) {
		return fmt.Errorf("cannot remove node %s: no majority of the remaining voters is healthy", name)
	}
	return nil
}

func (c *Core) startTransfer(name string) error {
	successor := c.leadership.findPeer(name)
	if name == "" {
		successor = c.chooseSuccessor()
	}
	switch {
	case successor != nil && c.canLead(successor):
		// In an idle log, only a new entry shows that the successor's disk still syncs.
		if c.getSyncedIndex(successor.replicaID) < c.log.GetLastIndex() || c.proposeEntry(local.EntryNoop, nil) == nil {
			c.beginTransfer(handover{successor: successor.name, isNamed: name != ""})
		}
		return nil
	case name != "" && successor == nil:
		return fmt.Errorf("cannot transfer leadership: node %s is not a member", name)
	case name == "":
		return errors.New("cannot transfer leadership: no other voter is healthy")
	default:
		return fmt.Errorf("cannot transfer leadership: node %s is not a healthy voter", name)
	}
}

// canChangeConfiguration allows one uncommitted change at a time, after a commit in this term.
func (c *Core) canChangeConfiguration() bool {
	return c.leadership.isEstablished && c.leadership.transfer == nil && len(c.uncommittedConfigurations) == 0
}

// proposeConfiguration ignores a refusal, because every caller is retried.
func (c *Core) proposeConfiguration(next configuration) {
	_ = c.proposeEntry(local.EntryMembership, appendConfiguration(nil, next))
}

// reconcileMember adds the new replica id of a member with an empty disk as a
// learner, and swaps a learner that has caught up for the member's old voter.
func (c *Core) reconcileMember(follower *peer) {
	current := c.saved.configuration
	index := current.findMember(follower.name)
	if index < 0 || !c.canChangeConfiguration() || c.membership.IsJoint() || current.hasLeavingMember() {
		return
	}
	switch member := current.members[index]; {
	case follower.diskState == diskEmpty && !member.hasReplica(follower.replicaID):
		next := current.buildSuccessor()
		next.members[index].learnerID = follower.replicaID
		c.proposeConfiguration(next)
	case member.isReadOnly:
	case follower.replicaID == member.learnerID && follower.diskState == diskVerified && follower.isServing:
		next := current.enterJoint()
		next.members[index].voterID, next.members[index].learnerID = member.learnerID, 0
		if c.checkFurtherVoter() == nil {
			c.startProbe(next, member.learnerID)
		}
	}
}
