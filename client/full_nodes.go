package client

import "time"

// Once every node has refused some of its watches, a Client changes nodes for them only after a pause, which doubles
// between these bounds. It forgets the refusals after minFullNodePause without one.
const (
	minFullNodePause = 30 * time.Second
	maxFullNodePause = 10 * time.Minute
)

// fullNodeHistory describes the present series of refusals by nodes that are at their limit of watches.
type fullNodeHistory struct {
	startTime, lastRefusalTime, lastMoveTime time.Time
	// abandoned is the connection of the last move, which may still be the present one.
	abandoned *connection
	moveCount int
}

// recordRefusal reports whether the Client should leave refusing. That interrupts the watches which it serves.
func (h *fullNodeHistory) recordRefusal(now time.Time, refusing *connection, nodeCount int, servesWatches bool) bool {
	if now.Sub(h.lastRefusalTime) > minFullNodePause {
		*h = fullNodeHistory{startTime: now}
	}
	if h.lastRefusalTime = now; h.abandoned == refusing {
		return true
	}
	pause := min(max(h.lastMoveTime.Sub(h.startTime), minFullNodePause), maxFullNodePause)
	if servesWatches && h.moveCount >= nodeCount && now.Sub(h.lastMoveTime) < pause {
		return false
	}
	h.abandoned, h.lastMoveTime = refusing, now
	h.moveCount++
	return true
}

// shouldLeaveFullNode is called when the node has refused a watch for its limit.
func (c *Client) shouldLeaveFullNode() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.connection != nil &&
		c.fullNodes.recordRefusal(time.Now(), c.connection, len(c.profile.Nodes), c.servedWatchCount.Load() > 0)
}
