package client

import (
	"context"
	"time"
)

// failover is the part of a Client's state that selects the node. The Client's mutex guards it.
type failover struct {
	profile *Profile // The latest contents of the profile. Node indexes refer to it.

	connection        *connection   // Nil while disconnected.
	connectionChanged chan struct{} // Closed and replaced with connection, and after a fatal error.
	connectError      error         // Why there is no connection.
	fatalErrorCount   int           // Searches that failed for a reason that retrying cannot fix.
	failedAddress     string        // The node that was left last because it failed. A search dials it last.
	hasConnected      bool          // A node has accepted the present profile.

	search            *search // Nil unless a search is running.
	refusalBackoff    time.Duration
	nextRefusalSearch time.Time

	silenceMonitor
}

// isBusyLocked reports whether any operation is unfinished.
func (c *Client) isBusyLocked() bool {
	return len(c.calls) > 0 || c.unaryCount > 0 || c.hasUnsent
}

// ensureProgressLocked connects and starts the monitor, if an operation needs them.
func (c *Client) ensureProgressLocked() {
	if c.isClosed || !c.isBusyLocked() {
		return
	}
	if !c.isMonitoring {
		c.isMonitoring = true
		if period := c.options.SilenceTimeout / ticksPerSilenceTimeout; c.monitorTimer == nil {
			c.monitorTimer = time.AfterFunc(period, c.runMonitorTick)
		} else {
			c.monitorTimer.Reset(period)
		}
	}
	if c.connection == nil && c.search == nil {
		c.startFailoverLocked()
	}
}

func (c *Client) startFailoverLocked() {
	c.startSearchLocked(&search{nodeIndexes: c.listNodeIndexes(0), isOrdered: c.isProfileOrdered()})
}

// moveToNextNodeLocked leaves the present node at once, for the next one in the profile that responds.
func (c *Client) moveToNextNodeLocked() {
	nodeIndexes := c.listNodeIndexes(c.connection.nodeIndex + 1)
	c.failedAddress = c.connection.address
	c.replaceConnectionLocked(nil)
	c.startSearchLocked(&search{nodeIndexes: nodeIndexes, isOrdered: true})
}

// leaveOutdatedNode moves on from a node that does not know a request. It returns false if there is no node
// left to try, after unsupportedCount such refusals.
func (c *Client) leaveOutdatedNode(outdated *connection, unsupportedCount int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	hasOtherNode := unsupportedCount < len(c.profile.Nodes)
	if hasOtherNode && c.connection == outdated {
		c.moveToNextNodeLocked()
	}
	return hasOtherNode
}

// listNodeIndexes returns every node's index, rotated to begin at firstIndex.
func (c *Client) listNodeIndexes(firstIndex int) []int {
	indexes := make([]int, len(c.profile.Nodes))
	for offset := range indexes {
		indexes[offset] = (firstIndex + offset) % len(c.profile.Nodes)
	}
	return indexes
}

// refreshProfile reconnects if the profile's file has changed. The calls in flight are sent again.
func (c *Client) refreshProfile() {
	latest := c.initialProfile.GetLatest()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !latest.Equal(c.profile) {
		c.profile, c.hasConnected = latest, false
		c.replaceConnectionLocked(nil)
		c.ensureProgressLocked()
	}
}

// handleConnectionError starts a failover if broken is still the present connection.
func (c *Client) handleConnectionError(broken *connection, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connection != broken {
		if c.isOpenLocked(broken) {
			c.closeStandbyLocked(broken)
		}
		return
	}
	c.connectError, c.failedAddress = err, broken.address
	c.replaceConnectionLocked(nil)
	c.ensureProgressLocked()
}

// replaceConnectionLocked makes next, which may be nil, the present connection. It ends the search
// and queues the calls that were in flight again.
func (c *Client) replaceConnectionLocked(next *connection) {
	c.stopSearchLocked()
	if c.connection != nil {
		c.closeStandbysLocked()
		c.connection.close()
		c.requeueCallsLocked(c.connection)
	}
	c.connection, c.active = next, next
	c.pacing = pacing{}
	if next != nil {
		c.connectError = nil
	}
	close(c.connectionChanged)
	c.connectionChanged = make(chan struct{})
}

// waitForConnection returns the present connection and the minimum position for a read on it. The
// caller must be counted in unaryCount.
func (c *Client) waitForConnection(ctx context.Context) (*connection, string, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for initialFatalCount := c.fatalErrorCount; ; {
		switch {
		case c.isClosed:
			return nil, "", ErrClosed
		case ctx.Err() != nil:
			return nil, "", joinLastError(ctx.Err(), c.connectError)
		case c.connection != nil:
			return c.connection, c.observedPositionText, nil
		case c.fatalErrorCount != initialFatalCount && c.connectError != nil:
			return nil, "", c.connectError
		}
		c.ensureProgressLocked()
		changed := c.connectionChanged
		c.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		c.mutex.Lock()
	}
}
