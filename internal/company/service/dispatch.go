package service

import (
	"bytes"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

const (
	// A message costs the leader far more than a request in it does. A follower therefore waits between its
	// dispatches: intervalPerCall for each call in flight, up to maxDispatchInterval. A client that batches by itself
	// has few calls in flight, and hardly waits.
	intervalPerCall     = 50 * time.Microsecond
	maxDispatchInterval = time.Millisecond
	// maxMessageBytes ends a message. A single record may be larger.
	maxMessageBytes = 1 << 20
	// A request that seems lost is sent again after resendInterval.
	resendInterval = 2 * time.Second
	// A record may spend one second in transit for each slowLinkBytesPerSecond, times the number of its copies.
	slowLinkBytesPerSecond = 512 << 10
)

// Dispatch holds request records for the intake of Leader, which may be this node.
type Dispatch struct {
	Leader         string
	recordsByScope [contract.Shared + 1][][]byte
	// unresolved holds the private requests that need shared rows.
	unresolved [][]byte
	isRemote   bool
}

// EncodeMessages returns the arguments of intake.Core.AddRequest and replica.Replica.AddUnresolvedRecords, in
// order. It does not access the Core.
func (d Dispatch) EncodeMessages() (messages [][]byte) {
	for _, records := range append(d.recordsByScope[:], d.unresolved) {
		for len(records) > 0 {
			count, byteCount := 1, len(records[0])
			for ; count < len(records) && byteCount+len(records[count]) <= maxMessageBytes; count++ {
				byteCount += len(records[count])
			}
			messages = append(messages, d.joinRecords(records[:count]))
			records = records[count:]
		}
	}
	return messages
}

func (d Dispatch) joinRecords(records [][]byte) []byte {
	if d.isRemote {
		if compressed := replica.CompressRequests(records); compressed != nil {
			return compressed
		}
	}
	if len(records) == 1 {
		return records[0]
	}
	return bytes.Join(records, nil)
}

// dispatcher queues the calls that are to be sent to the leader.
type dispatcher struct {
	// queue is in the order of submission.
	queue []*Call
	// inFlightCount is the number of calls with isInFlight.
	inFlightCount int
	lastSendTime  time.Time
}

func (d *dispatcher) queueCall(call *Call) {
	call.isQueued = true
	d.queue = append(d.queue, call)
}

// finishCall reports that call is logged or answered.
func (d *dispatcher) finishCall(call *Call) {
	if call.isInFlight {
		call.isInFlight = false
		d.inFlightCount--
	}
}

func (c *Core) getDispatchTime() (dueTime time.Time, hasDispatch bool) {
	dueTime = c.dispatcher.lastSendTime
	if c.Leader != c.nodeName {
		dueTime = dueTime.Add(min(time.Duration(c.dispatcher.inFlightCount)*intervalPerCall, maxDispatchInterval))
	}
	return dueTime, c.Leader != "" && len(c.dispatcher.queue) > 0
}

// TakeDispatch returns the queued records if they are due. The driver sends dispatches in the order that it
// takes them.
func (c *Core) TakeDispatch(now time.Time) (dispatch Dispatch, isDue bool) {
	if dueTime, hasDispatch := c.getDispatchTime(); !hasDispatch || dueTime.After(now) {
		return Dispatch{}, false
	}
	dispatch.Leader, dispatch.isRemote = c.Leader, c.Leader != c.nodeName
	for _, call := range c.dispatcher.queue {
		if call.isAnswered {
			continue
		}
		if call.firstSendTime.IsZero() {
			call.firstSendTime = now
		}
		if !call.isInFlight {
			call.isInFlight = true
			c.dispatcher.inFlightCount++
		}
		call.isQueued, call.sendTime = false, now
		call.copyCount++
		if replica.IsUnresolvedRecord(call.record) {
			dispatch.unresolved = append(dispatch.unresolved, call.record)
		} else {
			dispatch.recordsByScope[call.scope] = append(dispatch.recordsByScope[call.scope], call.record)
		}
	}
	clear(c.dispatcher.queue)
	c.dispatcher.queue, c.dispatcher.lastSendTime = c.dispatcher.queue[:0], now
	return dispatch, true
}

// isLost reports whether call is due to be sent again. The leader proposes
// each scope in order, so a request is only queued while earlier ones still
// appear and no later one has. A second copy would lengthen that queue, until
// an overloaded leader committed little but copies. A large record may also still be in transit.
func (c *Core) isLost(call *Call, now time.Time) bool {
	scope := &c.scopes[call.scope]
	if !call.isInFlight || now.Sub(call.sendTime) < resendInterval {
		return false
	}
	timeout := resendInterval + time.Duration(len(call.record)/slowLinkBytesPerSecond*call.copyCount)*time.Second
	return scope.lastLoggedSendTime.After(call.sendTime) ||
		now.Sub(call.sendTime) >= timeout && now.Sub(scope.lastLogTime) >= timeout
}

func (c *Core) resendUnloggedCalls() { c.resendCalls(func(call *Call) bool { return call.isInFlight }) }

// resendCalls adds the selected calls to the queue, which keeps the order of submission.
func (c *Core) resendCalls(isSelected func(*Call) bool) {
	clear(c.dispatcher.queue)
	c.dispatcher.queue = c.dispatcher.queue[:0]
	for _, call := range c.calls {
		if !call.isAnswered && (call.isQueued || isSelected(call)) {
			c.dispatcher.queueCall(call)
		}
	}
}
