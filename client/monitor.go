package client

import (
	"context"
	"runtime"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
)

const (
	// ticksPerSilenceTimeout sets the monitor's period. Counting ticks instead of comparing times
	// keeps a pause of the client process from being taken for a silent node.
	ticksPerSilenceTimeout = 6
	silentTicksBeforePing  = 2
	// maxSilenceDoublings bounds the growth of the silence timeout.
	maxSilenceDoublings = 6
	// yieldsPerTick is about the number of goroutines that a ping and its reply pass.
	yieldsPerTick = 4
)

// silenceMonitor is the state of the timer that expires calls and detects a silent node.
type silenceMonitor struct {
	monitorTimer *time.Timer
	isMonitoring bool
	lastTickTime time.Time
	// silenceDoublingCount counts the failovers from silent nodes since the last completed call.
	// Without it, a frame that takes longer than SilenceTimeout to upload would never arrive.
	silenceDoublingCount int
}

// stopIdleMonitorLocked saves the wake-up for a tick that would find no call, unless that tick is due to
// refresh the profile.
func (c *Client) stopIdleMonitorLocked() {
	if !c.isBusyLocked() && c.search == nil && time.Since(c.lastTickTime) < configfile.ReloadInterval &&
		c.monitorTimer.Stop() {
		c.isMonitoring = false
	}
}

// waitForRunQueue returns at once unless the process is short of CPU. A timer's goroutine skips the run queue
// and one that the network wakes does not, so without this wait an unread reply would look like silence.
func waitForRunQueue() {
	for range yieldsPerTick {
		runtime.Gosched()
	}
}

func (c *Client) isAwaitingPing() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.connection != nil && c.connection.silentTickCount >= silentTicksBeforePing
}

// runMonitorTick expires calls and detects a silent node. It runs only while the Client is busy.
func (c *Client) runMonitorTick() {
	c.refreshProfile()
	if c.isAwaitingPing() {
		waitForRunQueue()
	}
	now := time.Now()
	c.mutex.Lock()
	c.isMonitoring, c.lastTickTime = false, now
	failures := c.removeCallsLocked(func(unfinished *call) error {
		if now.Before(unfinished.deadline) {
			return nil
		}
		return context.DeadlineExceeded
	})
	switch {
	case c.isBusyLocked() && c.connection != nil:
		c.checkSilenceLocked(c.connection)
		c.monitorStandbysLocked(now)
	case !c.isBusyLocked() && c.search != nil && c.search.isAcceptable == nil:
		c.stopSearchLocked()
	}
	c.ensureProgressLocked()
	c.mutex.Unlock()
	reportFailures(failures)
}

// countSilentTickLocked sends the ping that is due, and reports whether the node is silent.
func (c *Client) countSilentTickLocked(current *connection) bool {
	current.silentTickCount++
	// Only a reply starts a planned move.
	if current.silentTickCount == silentTicksBeforePing || current.placement.condition >= conditionSlow {
		current.needsPing = true
		current.wakeSender()
	}
	return current.silentTickCount > ticksPerSilenceTimeout<<c.silenceDoublingCount
}

func (c *Client) checkSilenceLocked(current *connection) {
	isSilent := c.countSilentTickLocked(current)
	if isSilent && (c.search == nil || c.search.isAcceptable != nil) {
		c.failedAddress = current.address
		c.startFailoverLocked()
	}
}

// observeNodeLocked reacts to a frame from the present node or a standby.
func (c *Client) observeNodeLocked(current *connection, frame *nerovav1.MultiplexResponse) {
	current.silentTickCount = 0
	if current != c.connection {
		current.placement.condition = c.assessNode(frame, false)
		return
	}
	if c.search != nil && c.search.isAcceptable == nil {
		c.stopSearchLocked()
	}
	c.considerMoveLocked(current, frame)
}
