package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protowire"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apiwire"
	"github.com/nerova-freight/ledger/internal/api/requestid"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// targetFrameBytes ends a frame. A frame exceeds it only if it holds a single call.
	targetFrameBytes = 2 << 20
	// itemOverheadBytes is the memory charged for a transaction or a read besides its encoding.
	itemOverheadBytes = 256
	// These are multiples of Options.BatchInterval. The interval between frames is at least half of the private commit
	// latency beyond slowCommitFactor, up to maxIntervalFactor, so that a saturated node gets fewer and larger frames
	// (journal/utilization-pacing.md). maxLatencyFactor caps a sample of that latency.
	slowCommitFactor  = 8
	maxIntervalFactor = 4
	maxLatencyFactor  = 32
	// latencySmoothing is the weight of the past against one sample of the commit latency.
	latencySmoothing = 8
	minRetryBackoff  = 8 * time.Millisecond
	maxRetryBackoff  = 500 * time.Millisecond
	// maxUnsupportedRoundCount bounds the rounds over all nodes in search of one that has left an attempt unanswered.
	maxUnsupportedRoundCount = 8
)

// laneKind separates the work that can stall independently.
type laneKind int

const (
	lanePrivate laneKind = iota
	laneShared
	laneRead
	laneCount
)

// lane holds the memory budget and the open batch of one laneKind.
type lane struct {
	pendingBytes int
	throttle
	window       window
	reservations []*reservation
	openBatch    *batch
	spareBatches []*batch
	// lastBatchLength and lastBatchBytes size the buffers of a new batch.
	lastBatchLength, lastBatchBytes int
}

// call is one submit or read on the stream, with all of its attempts.
type call struct {
	id uint64
	// field is the number of the request's field in a Call. encoded is the request without its requestID, which
	// only a submit has.
	field        protowire.Number
	requestID    string
	encoded      []byte
	lane         laneKind
	chargedBytes int
	deadline     time.Time
	// precedingBytes were pending in the lane at queueTime, with the call's own.
	queueTime      time.Time
	precedingBytes int
	// hasCallerID means that an earlier call may have sent the same request.
	hasCallerID bool
	// batchLength is the number of transactions in an automatic batch, and 0 in any other call.
	batchLength int
	// complete is called exactly once, without the mutex. Either reply or err is nil.
	complete func(reply *nerovav1.Reply, err error)

	// The Client's mutex guards the remaining fields.

	// needsFinalRefusal is the final_refusal of a submit.
	needsFinalRefusal bool
	sendTime          time.Time
	// connection is set while an attempt is in flight on it.
	connection *connection
	// secondConnection is set while a repetition is in flight beside that attempt. earlierReplyCount is the replyCount
	// of connection when that began.
	secondConnection  *connection
	earlierReplyCount int
	wasRepeated       bool
	// mayBeWritten is set once an attempt of a submit has ended without a refusal, or needsFinalRefusal is set.
	mayBeWritten bool
	// isAdmitted is set once a node has answered PENDING. unansweredNodes names those that have received an attempt,
	// and have neither answered it nor refused a later one as UNIMPLEMENTED.
	isAdmitted      bool
	unansweredNodes []string
	retryCount      int
	// unsupportedCount counts the nodes that did not know one of the request's fields or contracts.
	unsupportedCount int
	lastError        error
}

// completion is the argument list of a call's complete function, collected under the mutex.
type completion struct {
	call  *call
	reply *nerovav1.Reply
	err   error
}

func reportFailures(failures []completion) {
	for _, failure := range failures {
		failure.call.complete(nil, failure.err)
	}
}

// computeBackoff returns a jittered exponential delay before retry number retryCount, from 1.
func computeBackoff(retryCount int) time.Duration {
	// The delay doubles every second retry, so that it stays short through a leader election.
	return addJitter(min(minRetryBackoff<<min(retryCount/2, 16), maxRetryBackoff))
}

// addJitter returns a random duration from half of limit to limit.
func addJitter(limit time.Duration) time.Duration {
	return limit/2 + rand.N(limit/2) //nolint:gosec // Jitter needs no cryptographic randomness.
}

// startCall queues a call, after waiting for room in its lane if canWait is set.
func (c *Client) startCall(ctx context.Context, started *call, canWait bool) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.reserveLocked(ctx, started.deadline, started.lane, started.chargedBytes, canWait); err != nil {
		return err
	}
	if started.lane == laneShared {
		// Of two requests for one container, the node may hold the second for another round of consensus. If started
		// overtook the open batch, that would delay all of the batch's transactions (journal/one-round-handoffs.md).
		c.sealBatchLocked(&c.lanes[laneShared])
	}
	c.addCallLocked(started)
	c.markUnsentLocked()
	return nil
}

// runCall queues a call and waits for its reply.
func (c *Client) runCall(ctx context.Context, started *call) (*nerovav1.Reply, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	done := make(chan completion, 1)
	started.deadline = c.getDeadline(ctx)
	started.complete = func(reply *nerovav1.Reply, err error) { done <- completion{reply: reply, err: err} }
	if err := c.startCall(ctx, started, true); err != nil {
		return nil, err
	}
	select {
	case result := <-done:
		return result.reply, result.err
	case <-ctx.Done():
	}
	c.mutex.Lock()
	if c.calls[started.id] == started {
		done <- c.abandonCallLocked(started, ctx.Err())
	}
	c.mutex.Unlock()
	result := <-done
	return result.reply, result.err
}

func (c *Client) addCallLocked(added *call) {
	c.lastCallID++
	added.id, added.queueTime, added.precedingBytes = c.lastCallID, time.Now(), c.lanes[added.lane].pendingBytes
	c.calls[c.lastCallID] = added
	c.readyCalls = append(c.readyCalls, added)
}

// markUnsentLocked tells the sender that there is work, once for each frame.
func (c *Client) markUnsentLocked() {
	if c.hasUnsent {
		return
	}
	c.hasUnsent = true
	if c.connection != nil {
		c.connection.wakeSender()
	}
	c.ensureProgressLocked()
}

// removeCallLocked forgets a finished call and releases its memory budget.
func (c *Client) removeCallLocked(finished *call) {
	delete(c.calls, finished.id)
	c.endSampleLocked(finished)
	for finished.connection != nil {
		finished.endAttempt(finished.connection)
	}
	budget := &c.lanes[finished.lane]
	budget.pendingBytes -= finished.chargedBytes
	c.grantReservationsLocked(budget)
}

// abandonCallLocked removes a call that has no final reply, and returns its failure.
func (c *Client) abandonCallLocked(abandoned *call, reason error) completion {
	isInFlight := abandoned.connection != nil
	c.removeCallLocked(abandoned)
	if lastError := cmp.Or(c.connectError, abandoned.lastError); !errors.Is(reason, lastError) {
		reason = joinLastError(reason, lastError)
	}
	if abandoned.requestID != "" && (abandoned.mayBeWritten || isInFlight) {
		reason = &PendingError{RequestID: abandoned.requestID, Cause: reason}
	}
	return completion{call: abandoned, err: reason}
}

// removeCallsLocked abandons each call, sent or not, for which getReason returns an error.
func (c *Client) removeCallsLocked(getReason func(*call) error) []completion {
	c.sealBatchesLocked()
	var failures []completion
	for _, unfinished := range c.calls {
		if reason := getReason(unfinished); reason != nil {
			failures = append(failures, c.abandonCallLocked(unfinished, reason))
		}
	}
	c.readyCalls = slices.DeleteFunc(c.readyCalls, func(ready *call) bool { return c.calls[ready.id] == nil })
	c.hasUnsent = len(c.readyCalls) > 0
	return failures
}

// closeConnectionLocked closes closed, and queues the calls that were in flight on it, oldest first.
func (c *Client) closeConnectionLocked(closed *connection) {
	closed.close()
	for _, unfinished := range c.calls {
		if !unfinished.endAttempt(closed) {
			continue
		}
		c.endSampleLocked(unfinished)
		unfinished.mayBeWritten = true
		if node := closed.firstReply.Node; !slices.Contains(unfinished.unansweredNodes, node) {
			unfinished.unansweredNodes = append(unfinished.unansweredNodes, node)
		}
		if unfinished.connection == nil {
			c.readyCalls = append(c.readyCalls, unfinished)
			c.hasUnsent = true
		}
	}
	slices.SortFunc(c.readyCalls, func(left, right *call) int { return cmp.Compare(left.id, right.id) })
}

// getSendDelayLocked returns how long queued calls must wait for the next frame. The result of a private
// write shortens the wait: the leader has just finished a log entry, and a frame that leaves now is
// in time for the next (journal/client-api.md).
func (c *Client) getSendDelayLocked(current *connection, now time.Time) time.Duration {
	if current.inFlightCount == 0 {
		return 0
	}
	interval := c.options.BatchInterval
	if current.hasNewCommit {
		interval /= 2
	}
	excessLatency := current.commitLatency - slowCommitFactor*c.options.BatchInterval
	interval = max(interval, min(excessLatency/2, maxIntervalFactor*c.options.BatchInterval))
	return current.lastSendTime.Add(interval).Sub(now)
}

// takeFrame returns the next frame to send on current. If there is none, it returns how long the
// queued calls must wait for the batch interval, or 0 if nothing is queued.
func (c *Client) takeFrame(current *connection) (*requestFrame, time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.standby == current || c.connection == current && len(current.repeatedCalls) > 0 {
		if frame := c.takeRepeatedCallsLocked(current); frame != nil {
			return frame, 0
		}
	}
	if c.connection != current || !c.hasUnsent && !current.needsPing {
		return nil, 0
	}
	now := time.Now()
	if delay := c.getSendDelayLocked(current, now); delay > 0 && !current.needsPing {
		return nil, delay
	}
	if current.needsPing {
		current.needsPing = false
		return &requestFrame{}, 0
	}
	c.sealBatchesLocked()
	frame := &requestFrame{minimumPosition: c.observedPositionText}
	frame.calls = make([]*call, 0, min(len(c.readyCalls), nerovav1.MaxFrameCallCount))
	takenCount := 0
	for _, ready := range c.readyCalls {
		isTooLarge := frame.byteCount > 0 && frame.byteCount+ready.getEncodedBytes() > targetFrameBytes
		if len(frame.calls) == nerovav1.MaxFrameCallCount || isTooLarge {
			break
		}
		takenCount++
		if c.calls[ready.id] == ready {
			ready.connection, ready.sendTime = current, now
			c.recordSendLocked(ready)
			frame.byteCount += ready.getEncodedBytes()
			frame.calls = append(frame.calls, ready)
		}
	}
	current.inFlightCount += len(frame.calls)
	c.readyCalls = slices.Delete(c.readyCalls, 0, takenCount)
	c.hasUnsent = len(c.readyCalls) > 0
	if !c.hasUnsent {
		// A backlog is sent without pauses; the interval starts after its last frame.
		current.lastSendTime, current.hasNewCommit = now, false
	}
	return frame, 0
}

// receiveFrame appends the calls that frame finishes to completions, and schedules the retries.
func (c *Client) receiveFrame(
	current *connection,
	frame *nerovav1.MultiplexResponse,
	completions []completion,
) []completion {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.connection != current && c.drainingConnection != current && c.standby != current {
		return completions
	}
	if current.replyCount += len(frame.Replies); c.standby == current {
		current.silentTickCount = 0
	}
	c.observePositionLocked(frame.Position)
	if c.connection == current {
		c.observeNodeLocked(current, frame)
		c.pauseLocked(time.Duration(frame.PauseMs) * time.Millisecond)
	}
	isNodeOutdated := false
	for _, reply := range frame.Replies {
		answered := c.calls[reply.Id]
		if answered == nil || !answered.endAttempt(current) {
			continue
		}
		c.silenceDoublingCount = 0
		c.endSampleLocked(answered)
		if reply.GetSubmit().GetStatus() == nerovav1.Status_PENDING {
			answered.mayBeWritten, answered.isAdmitted = true, true
		}
		if answered.connection != nil && !isOutcome(reply) {
			continue
		}
		if answered.connection != nil && c.standby == current {
			c.considerStandbyLocked(answered)
		}
		if answered.requestID != "" {
			c.writeCount++
		}
		current.placement.transactionCount += max(1, len(reply.GetSubmit().GetResults()))
		if answered.lane == lanePrivate && reply.GetSubmit() != nil {
			current.hasNewCommit = true
			sample := min(time.Since(answered.sendTime), maxLatencyFactor*c.options.BatchInterval)
			current.commitLatency = timing.UpdateAverage(current.commitLatency, sample, latencySmoothing)
		}
		if completed, isFinal := c.handleReplyLocked(current, answered, reply); isFinal {
			completions = append(completions, completed)
		} else if code := codes.Code(reply.GetError().GetCode()); code == codes.Unimplemented {
			isNodeOutdated = true
		} else {
			c.leaveRefusingNodeLocked(current, code, len(reply.GetError().GetInvalidTransactions()) > 0)
		}
	}
	if isNodeOutdated && c.connection == current {
		c.moveToNextNodeLocked()
	}
	if current.inFlightCount == 0 {
		c.stopDrainingLocked(current)
	}
	if c.hasUnsent && (current.inFlightCount == 0 || current.hasNewCommit) {
		current.wakeSender()
	}
	c.stopIdleMonitorLocked()
	return completions
}

func (c *Client) handleReplyLocked(
	current *connection, answered *call, reply *nerovav1.Reply,
) (completed completion, isFinal bool) {
	if response := reply.GetSubmit(); response != nil && response.Status == nerovav1.Status_PENDING {
		answered.lastError = errors.New(cmp.Or(response.Reason, "the node has no outcome yet"))
		c.scheduleRetryLocked(answered)
		return completion{}, false
	}
	refusal := reply.GetError()
	if refusal == nil {
		succeeded := &c.lanes[answered.lane]
		succeeded.hasSucceeded = true
		succeeded.window.recordResponse(time.Now(), answered, succeeded.pendingBytes, c.options.MaxPendingBytes)
		c.removeCallLocked(answered)
		return completion{call: answered, reply: reply}, true
	}
	code := codes.Code(refusal.Code)
	answered.lastError = &StatusError{
		Code:                code,
		Message:             refusal.Message,
		InvalidTransactions: refusal.InvalidTransactions,
		isIDExpired:         refusal.MinRequestIdTimeMs != 0,
		isPositionLost:      refusal.PositionLost,
	}
	c.minRequestIDTime.Store(max(c.minRequestIDTime.Load(), int64(refusal.MinRequestIdTimeMs)))
	if code == codes.Unimplemented {
		answered.unsupportedCount++
		// The node has refused its unanswered attempts for the same reason.
		answered.unansweredNodes = slices.DeleteFunc(answered.unansweredNodes,
			func(node string) bool { return node == current.firstReply.Node })
	}
	if code == codes.ResourceExhausted {
		c.throttleCallLocked(answered)
		return completion{}, false
	}
	hasNodeToAsk := answered.unsupportedCount < len(c.profile.Nodes) || len(answered.unansweredNodes) > 0 &&
		answered.requestID != "" && answered.unsupportedCount < maxUnsupportedRoundCount*len(c.profile.Nodes)
	// failBatch separates the increments whose records are in an unreachable archive from the other transactions.
	namedCount := len(refusal.InvalidTransactions)
	isDivisible := namedCount > 0 && namedCount < answered.batchLength && !answered.mayBeWritten
	if isRetryable(code) && !isDivisible || code == codes.Unimplemented && hasNodeToAsk {
		c.scheduleRetryLocked(answered)
		return completion{}, false
	}
	// invalid_transactions under INVALID_ARGUMENT come from checks that every node makes without reading any state.
	isRefusedEverywhere := code == codes.InvalidArgument && namedCount > 0 ||
		code == codes.Unimplemented && len(answered.unansweredNodes) == 0 && !answered.needsFinalRefusal
	// Any other INVALID_ARGUMENT can depend on the state, in which another node may have admitted an earlier attempt.
	isStateRefusal := code == codes.InvalidArgument && namedCount == 0 && answered.requestID != ""
	// So can a denial, since the nodes' tokens files can differ. With final_refusal, it names transactions only if final.
	isStateRefusal = isStateRefusal ||
		code == codes.PermissionDenied && namedCount > 0 && answered.requestID != "" && !answered.isAdmitted
	// A node makes a denial final only for a UUIDv7.
	mayHaveEarlierCall := answered.hasCallerID && (code == codes.InvalidArgument || requestid.IsDated(answered.requestID))
	if isStateRefusal && (answered.mayBeWritten || mayHaveEarlierCall) && !answered.needsFinalRefusal {
		answered.needsFinalRefusal, answered.mayBeWritten = true, true
		field := protowire.AppendVarint(protowire.AppendTag(nil, apiwire.FinalRefusalField, protowire.VarintType), 1)
		answered.encoded = slices.Concat(answered.encoded, field)
		c.scheduleRetryLocked(answered)
		return completion{}, false
	}
	if code == codes.AlreadyExists || isStateRefusal || isRefusedEverywhere && !answered.isAdmitted {
		// No earlier attempt was written either.
		answered.mayBeWritten = false
	}
	return c.abandonCallLocked(answered, answered.lastError), true
}

func (c *Client) scheduleRetryLocked(retried *call) {
	retried.retryCount++
	time.AfterFunc(computeBackoff(retried.retryCount), func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.calls[retried.id] == retried {
			c.readyCalls = append(c.readyCalls, retried)
			c.markUnsentLocked()
		}
	})
}
