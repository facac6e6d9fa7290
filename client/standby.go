package client

import (
	"net"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// journal/client-placement.md has the measurements behind these values.
const (
	// A Client has standby connections while it gets minStandbyRate results a second, measured over standbyInterval.
	minStandbyRate  = 2000
	standbyInterval = time.Second
	// A private write is late after lateFactor times the mean latency, plus lateMargin.
	lateFactor = 1.4
	lateMargin = 4 * time.Millisecond
	// meanLatencyWeight is the number of requests that the mean latency mostly reflects.
	meanLatencyWeight = 256
	// A connection with a late write is avoided for minAvoidanceTime, and twice as long if that recurs at once.
	minAvoidanceTime = 200 * time.Millisecond
	maxAvoidanceTime = 5 * time.Second
)

// standbys holds a busy Client's connections to the other near nodes. They take its frames in turn while the present
// node is late, so that a stall of that node delays only the calls that it already has.
type standbys struct {
	standbyConnections []*connection
	// active takes the next frame. It is the present connection or a standby, and nil while disconnected.
	active *connection
	// turn counts the frames that went to standbys.
	turn        int
	meanLatency time.Duration
	// resultCount counts the results since countTime.
	resultCount int
	countTime   time.Time
	// dialedAddresses holds those of the standbys that are being opened.
	dialedAddresses []string
}

// lateness is the part of a connection's state that decides whether frames avoid it.
type lateness struct {
	// privateCalls holds the calls that may be unanswered, oldest first.
	privateCalls  []*call
	avoidanceTime time.Duration
	avoidanceEnd  time.Time
}

func (l *lateness) startAvoidance(now time.Time) {
	l.privateCalls = nil
	if now.Before(l.avoidanceEnd) {
		return
	}
	if now.Sub(l.avoidanceEnd) > max(l.avoidanceTime, standbyInterval) {
		l.avoidanceTime = 0
	}
	l.avoidanceTime = min(max(2*l.avoidanceTime, minAvoidanceTime), maxAvoidanceTime)
	l.avoidanceEnd = now.Add(l.avoidanceTime)
}

// checkTimeliness reports whether the connection should take frames, given the latency from which a write is late.
func (n *connection) checkTimeliness(now time.Time, lateLatency time.Duration) bool {
	for len(n.privateCalls) > 0 && n.privateCalls[0].connection != n {
		n.privateCalls[0] = nil
		n.privateCalls = n.privateCalls[1:]
	}
	if len(n.privateCalls) > 0 && now.Sub(n.privateCalls[0].sendTime) > lateLatency {
		n.startAvoidance(now)
	}
	return n.placement.condition == conditionSuitable && !now.Before(n.avoidanceEnd)
}

func (s *standbys) getLateLatency() time.Duration {
	return time.Duration(lateFactor*float64(s.meanLatency)) + lateMargin
}

func (s *standbys) recordLatency(latency time.Duration) {
	if s.meanLatency == 0 {
		s.meanLatency = latency
	}
	s.meanLatency = timing.UpdateAverage(s.meanLatency, min(latency, s.getLateLatency()), meanLatencyWeight)
}

func (c *Client) isOpenLocked(checked *connection) bool {
	return checked == c.connection || slices.Contains(c.standbyConnections, checked)
}

// selectActiveLocked chooses the connection for the next frame.
func (c *Client) selectActiveLocked(now time.Time) {
	previous, lateLatency := c.active, c.getLateLatency()
	c.active = c.connection
	if c.connection == nil {
		return
	}
	if !c.connection.checkTimeliness(now, lateLatency) {
		for range c.standbyConnections {
			c.turn++
			if next := c.standbyConnections[c.turn%len(c.standbyConnections)]; next.checkTimeliness(now, lateLatency) {
				c.active = next
				break
			}
		}
	}
	if c.active != previous && c.hasUnsent {
		c.active.wakeSender()
	}
}

// closeStandbyLocked queues the calls that were in flight on closed again.
func (c *Client) closeStandbyLocked(closed *connection) {
	closed.close()
	c.requeueCallsLocked(closed)
	c.standbyConnections = slices.DeleteFunc(c.standbyConnections, func(n *connection) bool { return n == closed })
	c.active = nil
	c.selectActiveLocked(time.Now())
}

func (c *Client) closeStandbysLocked() {
	for len(c.standbyConnections) > 0 {
		c.closeStandbyLocked(c.standbyConnections[0])
	}
}

// monitorStandbysLocked is called at each tick of the monitor, while there is a connection.
func (c *Client) monitorStandbysLocked(now time.Time) {
	for _, standby := range slices.Clone(c.standbyConnections) {
		if c.countSilentTickLocked(standby) {
			c.closeStandbyLocked(standby)
		}
	}
	c.selectActiveLocked(now)
	elapsed := now.Sub(c.countTime)
	if elapsed < standbyInterval {
		return
	}
	resultRate := float64(c.resultCount) / elapsed.Seconds()
	c.resultCount, c.countTime = 0, now
	// A stall also lowers resultRate, and is what the standbys are for.
	if resultRate < minStandbyRate/2 && len(c.standbyConnections) > 0 && !c.hasPrivateCallLocked() {
		c.closeStandbysLocked()
	} else if resultRate >= minStandbyRate && !c.isProfileOrdered() {
		c.openStandbysLocked()
	}
}

func (c *Client) hasPrivateCallLocked() bool {
	for _, unfinished := range c.calls {
		if unfinished.lane == lanePrivate {
			return true
		}
	}
	return false
}

func (c *Client) openStandbysLocked() {
	for index, node := range c.profile.Nodes {
		isOpen := slices.ContainsFunc(c.standbyConnections, func(n *connection) bool { return n.nodeIndex == index })
		if !isOpen && index != c.connection.nodeIndex && !slices.Contains(c.dialedAddresses, node.GRPCAddress) {
			c.dialedAddresses = append(c.dialedAddresses, node.GRPCAddress)
			go c.dialStandby(c.connection, c.profile, index)
		}
	}
}

// dialStandby adds a standby for the connection present, if the node is near and answers.
func (c *Client) dialStandby(present *connection, profile *Profile, nodeIndex int) {
	var opened *connection
	if getTopology(profile.Nodes).findNearNodes(c.lifetime, new(net.Dialer).DialContext)[nodeIndex] {
		opened, _ = c.openConnection(present.lifetime, profile, nodeIndex) // The next interval tries again.
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	position := slices.Index(c.dialedAddresses, profile.Nodes[nodeIndex].GRPCAddress)
	c.dialedAddresses = slices.Delete(c.dialedAddresses, position, position+1)
	switch {
	case opened == nil:
	case c.connection != present:
		opened.close()
	default:
		opened.placement.condition = c.assessNode(opened.firstReply, false)
		c.standbyConnections = append(c.standbyConnections, opened)
		go c.runSender(opened)
		go c.runReceiver(opened)
	}
}
