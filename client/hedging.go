package client

import (
	"context"
	"slices"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// A Client samples one call of each lane at a time, and repeats a late sample on a standby connection to a second node.
// If that node answers while the present one answers no call, the Client moves there with all its calls.
// journal/slow-nodes.md has the measurements behind these values.
const (
	// A call is late after lateFactor times its lane's median latency, and no sooner than the part 1/lateDelayDivisor of
	// Options.SilenceTimeout. Before the first sample, the median is unknownLatencyFactor times that minimum.
	lateFactor, lateDelayDivisor, unknownLatencyFactor = 3, 50, 2
	// A move waits for the present node for at most maxMoveDelayFactor times that minimum.
	maxMoveDelayFactor = 10
	// Each sample moves the estimate of the median by the part 1/medianStepDivisor.
	medianStepDivisor = 16
	// Each new call earns one credit, up to maxRepeatCredit, and a repetition costs repeatCost.
	repeatCost                           = 20
	initialRepeatCredit, maxRepeatCredit = 2 * repeatCost, 10 * repeatCost
	// A larger call may be late for its upload, and so may all that are in flight beside maxMovedBytes.
	maxRepeatedBytes, maxMovedBytes = 64 << 10, 1 << 20
	// minStandbyInterval separates two dials of a standby connection.
	minStandbyInterval = time.Second
)

// hedging is the part of a Client's state that repeats late calls. The Client's mutex guards it.
type hedging struct {
	standby         *connection // Nil until a call has been late.
	nextStandbyTime time.Time
	repeatCredit    int
	samplers        [laneCount]sampler
}

// sampler times one call of a lane.
type sampler struct {
	sample        *call // Nil between two samples.
	timer         *time.Timer
	medianLatency time.Duration
	// pingTime is when the sample has caused a ping, or zero.
	pingTime time.Time
}

func (c *Client) getLateDelay(s *sampler) time.Duration {
	minDelay := c.options.SilenceTimeout / lateDelayDivisor
	if s.medianLatency == 0 {
		return lateFactor * unknownLatencyFactor * minDelay
	}
	return max(minDelay, lateFactor*s.medianLatency)
}

// recordSendLocked is called for each attempt on the present connection.
func (c *Client) recordSendLocked(sent *call) {
	if sent.retryCount > 0 || sent.mayBeWritten || c.options.DisableLeaderPreference || len(c.profile.Nodes) < 2 {
		return
	}
	c.repeatCredit = min(c.repeatCredit+1, maxRepeatCredit)
	s := &c.samplers[sent.lane]
	if s.sample != nil || len(sent.encoded) > maxRepeatedBytes || sent.needsFinalRefusal {
		return
	}
	s.sample, s.pingTime = sent, time.Time{}
	if kind := sent.lane; s.timer == nil {
		s.timer = time.AfterFunc(c.getLateDelay(s), func() {
			waitForRunQueue()
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.checkSampleLocked(&c.samplers[kind])
		})
	} else {
		s.timer.Reset(c.getLateDelay(s))
	}
}

// endSampleLocked is called when ended has a reply or is abandoned.
func (c *Client) endSampleLocked(ended *call) {
	s := &c.samplers[ended.lane]
	if s.sample != ended {
		return
	}
	s.sample = nil
	s.timer.Stop()
	switch latency := time.Since(ended.sendTime); {
	case s.medianLatency == 0:
		s.medianLatency = latency
	case latency > s.medianLatency:
		s.medianLatency += s.medianLatency / medianStepDivisor
	default:
		// A first sample that waited for an election is forgotten soon.
		s.medianLatency -= max(s.medianLatency/medianStepDivisor, (s.medianLatency-lateFactor*latency)/2)
	}
}

// checkSampleLocked repeats a late sample, or prepares for that.
func (c *Client) checkSampleLocked(s *sampler) {
	late, current := s.sample, c.connection
	if late == nil {
		return
	}
	elapsed := time.Since(late.sendTime)
	if current == nil || late.connection != current || late.secondConnection != nil {
		return
	}
	if remaining := c.getLateDelay(s) - elapsed; remaining > 0 {
		s.timer.Reset(remaining)
		return
	}
	if elapsed > c.getLateDelay(s)+c.options.SilenceTimeout {
		c.endSampleLocked(late)
		return
	}
	s.timer.Reset(elapsed / 2)
	isSilent := !s.pingTime.IsZero() && current.lastFrameTime.Before(s.pingTime)
	switch {
	case c.repeatCredit < repeatCost || c.isPaused || current.placement.condition == conditionLeaderless:
	case c.standby != nil:
		c.repeatCredit -= repeatCost
		late.secondConnection, late.earlierReplyCount, late.wasRepeated = c.standby, current.replyCount, true
		c.standby.inFlightCount++
		c.standby.repeatedCalls = append(c.standby.repeatedCalls, late)
		c.standby.wakeSender()
	// While a leader stalls, all clients have late calls. Only the few busy ones may then cause a handshake.
	case isSilent || c.repeatCredit == maxRepeatCredit:
		c.dialStandbyLocked(current)
	default:
		s.pingTime, current.needsPing = time.Now(), true
		current.wakeSender()
	}
}

func (c *Client) dialStandbyLocked(current *connection) {
	if time.Now().Before(c.nextStandbyTime) || !getTopology(c.profile.Nodes).standbyDials.Allow() {
		return
	}
	c.nextStandbyTime = time.Now().Add(max(minStandbyInterval, c.options.SilenceTimeout))
	others := &search{profile: c.profile, nodeIndexes: slices.DeleteFunc(c.listNodeIndexes(0), func(index int) bool {
		return index == current.nodeIndex || slices.Contains(current.slowNodes, c.profile.Nodes[index].Name)
	})}
	go func() {
		ctx, cancel := context.WithTimeout(c.lifetime, c.options.SilenceTimeout)
		defer cancel()
		ranked, _ := others.rankNodes(ctx)
		for _, nodeIndex := range ranked {
			if opened, err := c.openConnection(ctx, others.profile, nodeIndex); err == nil {
				c.offerStandby(current, opened)
				return
			}
		}
	}()
}

func (c *Client) offerStandby(current, candidate *connection) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connection != current || c.standby != nil || candidate.firstReply.Node == current.firstReply.Node {
		candidate.close()
		return
	}
	c.standby = candidate
	go c.runSender(candidate)
	go c.runReceiver(candidate)
	for kind := range c.samplers {
		c.checkSampleLocked(&c.samplers[kind])
	}
}

// takeRepeatedCallsLocked returns a frame with the repetitions that wait for standby, a ping, or nil.
func (c *Client) takeRepeatedCallsLocked(standby *connection) *requestFrame {
	standby.repeatedCalls = slices.DeleteFunc(standby.repeatedCalls,
		func(repeated *call) bool { return c.calls[repeated.id] != repeated })
	if len(standby.repeatedCalls) == 0 && !standby.needsPing {
		return nil
	}
	frame := &requestFrame{calls: standby.repeatedCalls, minimumPosition: c.observedPositionText}
	for _, repeated := range frame.calls {
		frame.byteCount += repeated.getEncodedBytes()
	}
	standby.repeatedCalls, standby.needsPing = nil, false
	return frame
}

// endAttempt reports whether the call had an attempt in flight on ended. connection is then its other attempt, or nil.
func (c *call) endAttempt(ended *connection) bool {
	if c.connection != ended && c.secondConnection != ended {
		return false
	}
	if c.connection == ended {
		c.connection = c.secondConnection
	}
	c.secondConnection = nil
	ended.inFlightCount--
	return true
}

// isOutcome reports whether reply makes the reply to another attempt of its call unnecessary. A refusal does not: it
// says nothing about that attempt.
func isOutcome(reply *nerovav1.Reply) bool {
	return reply.GetError() == nil && reply.GetSubmit().GetStatus() != nerovav1.Status_PENDING
}

// getMoveDelayLocked returns about what a move would cost the calls in flight, which start again. A stall that makes a
// read late thus repeats no handoff.
func (c *Client) getMoveDelayLocked() time.Duration {
	minDelay := c.options.SilenceTimeout / lateDelayDivisor
	delay := minDelay / lateFactor
	for kind := range c.samplers {
		if s := &c.samplers[kind]; s.sample != nil {
			delay = max(delay, s.medianLatency)
		}
	}
	return min(delay, maxMoveDelayFactor*minDelay)
}

// considerStandbyLocked follows the standby node's outcome of answered. A stalled leader ends the wait of both nodes at
// once, so the present one gets time to answer too.
func (c *Client) considerStandbyLocked(answered *call) {
	current, standby, replyCount := c.connection, c.standby, answered.earlierReplyCount
	time.AfterFunc(c.getMoveDelayLocked(), func() {
		waitForRunQueue()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.connection != current || c.standby != standby || current.replyCount != replyCount || c.importCount > 0 {
			return
		}
		inFlightBytes := 0
		for _, unfinished := range c.calls {
			if unfinished.connection == current {
				inFlightBytes += len(unfinished.encoded)
			}
		}
		if inFlightBytes > maxMovedBytes {
			return
		}
		c.standby, c.failedAddress, c.nextRefusalSearch = nil, current.address, time.Now()
		c.replaceConnectionLocked(standby)
		standby.needsPing = true // Its reply has the node's condition.
		standby.wakeSender()
	})
}

// checkStandbyLocked runs at each tick of the monitor, and closes a standby connection whose node is silent.
func (c *Client) checkStandbyLocked() {
	standby := c.standby
	if standby == nil || standby.inFlightCount == 0 && standby.silentTickCount == 0 {
		return
	}
	standby.needsPing = true
	standby.wakeSender()
	if standby.silentTickCount++; standby.silentTickCount > ticksPerSilenceTimeout {
		c.closeStandbyLocked()
	}
}

func (c *Client) closeStandbyLocked() {
	if standby := c.standby; standby != nil {
		c.standby = nil
		c.closeConnectionLocked(standby)
		if c.connection != nil {
			c.connection.wakeSender()
		}
	}
}
