package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/platform/dialer"
)

// journal/client-placement.md has the measurements behind these values.
const (
	// A Client leaves a leader after a random delay, so that an election causes no burst of handshakes. The
	// delay is up to firstMoveDelay if the node led when the Client connected, and otherwise up to maxMoveDelay.
	firstMoveDelay = 2 * time.Second
	maxMoveDelay   = time.Minute
	// slowMoveDelay is the longest delay before a Client leaves a slow node.
	slowMoveDelay = time.Second
	// leaderlessMoveDelay is the longest delay before a Client leaves a node that has no leader. Half of it
	// covers an election.
	leaderlessMoveDelay = 600 * time.Millisecond
	minRefusalBackoff   = 50 * time.Millisecond
	maxRefusalBackoff   = 5 * time.Second
	// drainTimeout bounds the wait for the replies of a node that the Client has left.
	drainTimeout = 5 * time.Second
	// heavyTransactionCount answered transactions end the delay: few clients are so busy, and each loads its node.
	heavyTransactionCount = 10_000
	// After minLeaderWriteCount writes, which repay a handshake, a Client moves to a leader with spare capacity.
	minLeaderWriteCount                       = 32
	minLeaderMoveDelay, leaderMoveDelayFactor = 200 * time.Millisecond, 8
)

// nodeCondition is the reason, if any, to leave the present node.
type nodeCondition int

const (
	conditionSuitable nodeCondition = iota
	// conditionFollower applies while the Client prefers the leader, and conditionLeader while that has no capacity.
	conditionFollower
	conditionLeader
	conditionDistant
	conditionSlow
	conditionLeaderless
)

// placement is the state of a connection's plan to move to a better node.
type placement struct {
	condition nodeCondition
	// isDistant reports that a nearer node accepted connections, but did not serve.
	isDistant  bool
	isAtLeader bool
	// moveDelay doubles after each attempt, and moveTime is that of the next.
	moveDelay        time.Duration
	moveTime         time.Time
	attemptCount     int
	transactionCount int
}

func (c *Client) assessNode(frame *nerovav1.MultiplexResponse, isDistant bool) nodeCondition {
	switch isLeader := frame.Leader == frame.Node; {
	case frame.Leader == "":
		return conditionLeaderless
	case c.options.DisableLeaderPreference, c.options.PreferLeader && isLeader:
		return conditionSuitable
	case c.options.PreferLeader:
		return conditionFollower
	case slices.Contains(frame.SlowNodes, frame.Node):
		return conditionSlow
	case isDistant:
		return conditionDistant
	case isLeader && !frame.LeaderHasCapacity:
		return conditionLeader
	case !isLeader && frame.LeaderHasCapacity && c.writeCount >= minLeaderWriteCount:
		return conditionFollower
	}
	return conditionSuitable
}

func (p *placement) setCondition(condition nodeCondition, isFirstReply bool, leaderMoveDelay time.Duration) {
	*p = placement{condition: condition, isDistant: p.isDistant}
	switch {
	case condition == conditionLeaderless && isFirstReply:
		p.scheduleMove(minRetryBackoff)
	case condition == conditionFollower:
		p.scheduleMove(leaderMoveDelay)
	case condition == conditionLeaderless:
		p.scheduleMove(leaderlessMoveDelay)
	case condition == conditionSlow:
		p.scheduleMove(slowMoveDelay)
	case isFirstReply:
		p.scheduleMove(firstMoveDelay)
	default:
		p.scheduleMove(maxMoveDelay)
	}
}

func (p *placement) scheduleMove(delay time.Duration) {
	p.moveDelay = min(delay, maxMoveDelay)
	if p.condition == conditionLeaderless {
		p.moveDelay = min(delay, firstMoveDelay)
	}
	p.moveTime = time.Now().Add(addJitter(p.moveDelay))
}

func (p *placement) isMoveDue() bool {
	isUrgent := p.condition != conditionFollower && p.attemptCount == 0 && p.transactionCount >= heavyTransactionCount
	return p.condition != conditionSuitable && (isUrgent || time.Now().After(p.moveTime))
}

// considerMoveLocked starts the search for a better node than that of frame, once it is due.
func (c *Client) considerMoveLocked(current *connection, frame *nerovav1.MultiplexResponse) {
	plan := &current.placement
	condition := c.assessNode(frame, plan.isDistant)
	if condition != plan.condition {
		if c.options.PreferLeader {
			c.leaderMoveDelay = minRetryBackoff
		} else if condition == conditionLeader && plan.isAtLeader {
			c.leaderMoveDelay = min(leaderMoveDelayFactor*c.leaderMoveDelay, maxMoveDelay)
		}
		plan.setCondition(condition, frame == current.firstReply, c.leaderMoveDelay)
	}
	plan.isAtLeader = frame.Leader == frame.Node
	isPostponed := func() bool { return c.importCount > 0 && condition != conditionLeaderless }
	if c.search != nil || !plan.isMoveDue() || isPostponed() {
		return
	}
	plan.attemptCount++
	plan.scheduleMove(2 * plan.moveDelay)
	candidates := slices.DeleteFunc(c.listNodeIndexes(current.nodeIndex+1), func(index int) bool {
		name := c.profile.Nodes[index].Name
		hasRefused := c.profile.Nodes[index].GRPCAddress == c.failedAddress &&
			time.Since(c.nextRefusalSearch) < maxMoveDelay
		if hasRefused && condition != conditionLeaderless {
			return true
		}
		expected := &nerovav1.MultiplexResponse{Node: name, Leader: frame.Leader, SlowNodes: frame.SlowNodes}
		expected.LeaderHasCapacity = frame.LeaderHasCapacity
		if index == current.nodeIndex {
			return condition < conditionSlow || !c.mayBeLoadBalancer(current)
		}
		return frame.Leader != "" && c.assessNode(expected, false) >= condition
	})
	c.startSearchLocked(&search{
		nodeIndexes:   candidates,
		isOrdered:     c.isProfileOrdered(),
		needsNearNode: condition <= conditionDistant,
		shouldDrain:   condition <= conditionDistant,
		isAcceptable: func(firstReply *nerovav1.MultiplexResponse) bool {
			return c.assessNode(firstReply, false) < condition && !isPostponed()
		},
	})
}

// leaveRefusingNodeLocked seeks another node after one has refused a call with code, as on a full disk or when it
// is far behind. The attempts grow rarer, since all nodes may refuse. isArchiveRefusal means that the refusal named
// increments of archived records.
func (c *Client) leaveRefusingNodeLocked(refusing *connection, code codes.Code, isArchiveRefusal bool) {
	idleTime := time.Since(c.nextRefusalSearch)
	isNodeAtFault := code == codes.Unavailable || code == codes.DeadlineExceeded
	if !isNodeAtFault || c.connection != refusing || c.search != nil || idleTime < 0 {
		return
	}
	if idleTime > maxRefusalBackoff {
		c.refusalBackoff = 0
	}
	c.refusalBackoff = min(max(2*c.refusalBackoff, minRefusalBackoff), maxRefusalBackoff)
	c.nextRefusalSearch = time.Now().Add(addJitter(c.refusalBackoff))
	candidates := c.listNodeIndexes(refusing.nodeIndex + 1)
	if !c.mayBeLoadBalancer(refusing) {
		candidates = candidates[:len(candidates)-1]
	}
	c.startSearchLocked(&search{
		nodeIndexes: candidates, isOrdered: c.isProfileOrdered(), shouldDrain: isArchiveRefusal,
		isAcceptable: func(firstReply *nerovav1.MultiplexResponse) bool {
			return firstReply.Leader != "" && firstReply.Node != refusing.firstReply.Node
		},
	})
	c.failedAddress = refusing.address
}

// startDrainingLocked detaches the present connection without closing it, if it has calls in flight. The node may yet
// refuse only the increments of a batch, and a batch with an unanswered attempt could no longer be divided.
func (c *Client) startDrainingLocked() {
	draining := c.connection
	if draining.inFlightCount == 0 {
		return
	}
	c.connection, c.drainingConnection = nil, draining
	time.AfterFunc(drainTimeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.stopDrainingLocked(draining)
	})
}

// stopDrainingLocked closes draining if it is the draining connection, and sends its unanswered calls again.
func (c *Client) stopDrainingLocked(draining *connection) {
	if c.drainingConnection != draining {
		return
	}
	c.drainingConnection = nil
	c.closeConnectionLocked(draining)
	if c.connection != nil {
		c.connection.wakeSender()
	}
}

// mayBeLoadBalancer reports whether a new connection to the address of current may reach another node.
func (c *Client) mayBeLoadBalancer(current *connection) bool {
	return len(c.profile.Nodes) == 1 || c.profile.Nodes[current.nodeIndex].Name != current.firstReply.Node
}

// isProfileOrdered reports whether the Client tries nodes in the order of its profile.
func (c *Client) isProfileOrdered() bool {
	return c.options.DisableLeaderPreference || c.options.PreferLeader || len(c.profile.Nodes) == 1
}

// rankNodes returns the nodes that the search dials, in random order but with the nearCount near ones first.
func (s *search) rankNodes(ctx context.Context) (indexes []int, nearCount int) {
	if s.isOrdered || len(s.nodeIndexes) == 0 {
		return s.nodeIndexes, len(s.nodeIndexes)
	}
	known := getTopology(s.profile.Nodes)
	isNear := known.findNearNodes(ctx, dialer.DialContext)
	var leader, distant []int
	for _, offset := range rand.Perm(len(s.nodeIndexes)) {
		if index := s.nodeIndexes[offset]; isNear[index] && known.isLeader(index) {
			leader = append(leader, index)
		} else if isNear[index] {
			indexes = append(indexes, index)
		} else if !s.needsNearNode {
			distant = append(distant, index)
		}
	}
	return slices.Concat(indexes, leader, distant), len(indexes) + len(leader)
}
