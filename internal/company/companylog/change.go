package companylog

import (
	"errors"
	"fmt"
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
)

// Change is an operator's request to the leader.
type Change struct {
	Kind ChangeKind
	// Node.Address is used only by ChangeAddNode.
	Node Member
}

// RequestChange reports whether change has taken effect, as seen by this node.
// If not, it passes the change to the leader, and the caller repeats the call
// later. An error means that the change was refused.
func (c *Core) RequestChange(change Change) (isDone bool, err error) {
	if !c.beginStep() {
		return false, ErrStopped
	}
	defer c.finishStep()
	if change.Kind == ChangeAddNode {
		if err := checkMember(change.Node); err != nil {
			return false, err
		}
	}
	if c.isChangeDone(change) {
		return true, nil
	}
	if refusal := c.lastRefusal; refusal.Change == change && refusal.reason != "" {
		c.lastRefusal = changeRefusal{}
		return false, errors.New(refusal.reason)
	}
	if c.driver.isLeading() {
		return false, c.driver.startChange(change)
	}
	// A transfer without a name only moves the leadership away from this node. A successor would pass it on again.
	if c.election.leader != "" && change != (Change{Kind: ChangeTransferLeadership}) {
		c.sendMessage(c.election.leader, &changeRequest{change, c.stored.saved.configuration.version})
	}
	return false, nil
}

func (c *Core) isChangeDone(change Change) bool {
	members := c.stored.saved.configuration.members
	index := c.stored.saved.configuration.findMember(change.Node.Name)
	switch change.Kind {
	case ChangeAddNode:
		return index >= 0 && members[index].Member == change.Node && !members[index].isLeaving
	case ChangeRemoveNode:
		return index < 0 && c.disk.state != diskEmpty
	default:
		if change.Node.Name == "" {
			return !c.driver.isLeading() && c.getLeaderName() != ""
		}
		return c.getLeaderName() == change.Node.Name
	}
}

func (c *Core) handleChangeRequest(from string, request *changeRequest) {
	if c.driver.isLeading() && request.configurationVersion == c.stored.saved.configuration.version &&
		!c.isChangeDone(request.Change) {
		if err := c.driver.startChange(request.Change); err != nil {
			c.sendMessage(from, &changeRefusal{request.Change, err.Error()})
		}
	}
}

// startChange runs on the leader. It does nothing while another change is in
// progress. It refuses a change only after that has failed for a few heartbeat
// intervals, because it learns of a follower's recovery from heartbeat replies.
func (d *engineDriver) startChange(change Change) error {
	if !d.leadership.canChangeConfiguration() || d.membership.IsJoint() {
		return nil
	}
	var next configuration
	var err error
	switch change.Kind {
	case ChangeAddNode:
		next, err = d.membership.planAddition(change.Node)
	case ChangeRemoveNode:
		next, err = d.leadership.planRemoval(change.Node.Name)
	default:
		return d.leadership.delayChangeError(d.leadership.startTransfer(change.Node.Name))
	}
	if err == nil {
		d.proposeConfiguration(next)
		return nil
	}
	return d.leadership.delayChangeError(err)
}

// delayChangeError returns err only if changes have failed for half an election timeout.
func (l *leadership) delayChangeError(err error) error {
	if err == nil {
		return nil
	}
	if elapsed := l.now.Sub(l.changeFailureTime); elapsed > 2*l.options.ElectionTimeout {
		l.changeFailureTime, l.isRoundNeeded = l.now, true
	} else if elapsed > l.options.ElectionTimeout/2 {
		return err
	}
	return nil
}

func (m *membershipTracker) planAddition(node Member) (configuration, error) {
	next := m.stored.saved.configuration.buildSuccessor()
	if index := next.findMember(node.Name); index >= 0 {
		next.members[index].Member = node
	} else if m.isSoleVoter() && m.options.IsSingleNodeConfig() {
		return next, fmt.Errorf("cannot add node %s: first add it to the peers in the configuration file of node %s, "+
			"which would otherwise lead alone if it started from an old disk", node.Name, m.options.NodeName)
	} else if len(next.members) < MaxMembers {
		next.addMember(node)
	} else {
		return next, fmt.Errorf("cannot add node %s: the company has the maximum of %d nodes", node.Name, MaxMembers)
	}
	return next, nil
}

func (t *peerTracker) planRemoval(name string) (configuration, error) {
	current := t.stored.saved.configuration
	index := current.findMember(name)
	if current.members[index].voterID == 0 {
		next := current.buildSuccessor()
		next.removeMember(name, t.options.GetWallTime())
		return next, nil
	}
	next := current.enterJoint()
	next.members[index].voterID, next.members[index].learnerID = 0, 0
	next.members[index].isLeaving = true
	if !t.wouldHaveQuorum(next) {
		return next, fmt.Errorf("cannot remove node %s: no majority of the remaining voters is healthy", name)
	}
	return next, nil
}

func (l *leadership) startTransfer(name string) error {
	successor := l.findPeer(name)
	if name == "" {
		successor = l.chooseSuccessor()
	}
	switch {
	case successor != nil && l.canLead(successor):
		l.beginTransfer(handover{successor: successor.name, isNamed: name != ""})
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
func (l *leadership) canChangeConfiguration() bool {
	return l.isEstablished && l.transfer == nil && len(l.membership.uncommittedConfigurations) == 0
}

// reconcileMember adds the new replica id of a member with an empty disk as a
// learner, and swaps a learner that has caught up for the member's old voter.
func (d *engineDriver) reconcileMember(follower *peer) {
	current := d.stored.saved.configuration
	index := current.findMember(follower.name)
	if index < 0 || !d.leadership.canChangeConfiguration() || d.membership.IsJoint() {
		return
	}
	switch member := current.members[index]; {
	case follower.diskState == diskEmpty && !member.hasReplica(follower.replicaID):
		next := current.buildSuccessor()
		next.members[index].learnerID = follower.replicaID
		d.proposeConfiguration(next)
	case follower.replicaID == member.learnerID && follower.diskState == diskVerified && follower.isServing:
		next := current.enterJoint()
		next.members[index].voterID, next.members[index].learnerID = member.learnerID, 0
		if d.leadership.wouldHaveQuorum(next) && (!d.membership.isSoleVoter() || !d.options.IsSingleNodeConfig()) {
			d.proposeConfiguration(next)
		}
	}
}
