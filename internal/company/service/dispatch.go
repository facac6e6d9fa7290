package service

import (
	"bytes"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

const (
	// A message costs the leader far more than a request in it does. A follower therefore waits between its
	// dispatches: intervalPerCall for each call in flight, up to maxDispatchInterval. A client that batches by itself
	// has few calls in flight, and does not wait: two dispatches, one for each scope, may follow each other.
	intervalPerCall     = 5 * time.Microsecond
	maxDispatchInterval = time.Millisecond
	// maxMessageBytes ends a message. A single record may be larger.
	maxMessageBytes = 1 << 20
)

// Message holds concatenated records for the leader: all private, all shared or all unresolved.
type Message struct {
	// ID is unique in the company.
	ID      uint64
	Records []byte
	// Fingerprints names the large requests.
	Fingerprints []Fingerprint
	// MayJoin lets the leader drop the message, which has one request, if it has received that in this term.
	MayJoin bool
	// IsTraced asks the leader to report the stages of the message.
	IsTraced bool
}

// IsOffer reports whether the message omits its record. The leader responds through HandleOfferResponse.
func (m Message) IsOffer() bool { return len(m.Records) == 0 }

// Dispatch holds messages for Leader, which may be this node.
type Dispatch struct {
	Leader string
	// Inquiry names earlier messages. The leader responds with a Receipt for those that it no longer holds.
	Inquiry  []uint64
	messages []formingMessage
	isRemote bool
}

type formingMessage struct {
	delivery     *delivery
	scope        contract.Scope
	isUnresolved bool
	records      [][]byte
	byteCount    int
	fingerprints []Fingerprint
	mayJoin      bool
	isTraced     bool
}

// findMessage returns the last message of the kind of call if that has room for it, and otherwise nil.
func (d Dispatch) findMessage(call *Call) *formingMessage {
	for index := len(d.messages) - 1; index >= 0; index-- {
		if message := &d.messages[index]; message.scope == call.scope && message.isUnresolved == call.needsSharedRows {
			if message.delivery.isOffer || message.byteCount+len(call.record) > maxMessageBytes {
				return nil
			}
			return message
		}
	}
	return nil
}

// EncodeMessages returns the messages in the order of sending. It does not access the Core.
func (d Dispatch) EncodeMessages() (messages []Message) {
	for _, message := range d.messages {
		encoded := Message{ID: message.delivery.messageID, Fingerprints: message.fingerprints, MayJoin: message.mayJoin}
		encoded.IsTraced = message.isTraced
		if len(message.records) > 0 {
			encoded.Records = d.joinRecords(message.records)
		}
		messages = append(messages, encoded)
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
	queue   []*Call
	inquiry []uint64
	// blockedCount is the length of the prefix of queue that waits for the response to an offer, or for its group.
	blockedCount int
	// inFlightCount is the number of calls that have a delivery.
	inFlightCount int
	dueTime       time.Time
}

func (d *dispatcher) queueCall(call *Call) {
	d.setDelivery(call, nil)
	call.isQueued = true
	d.queue = append(d.queue, call)
}

// setDelivery takes nil once call is logged, answered or queued again.
func (d *dispatcher) setDelivery(call *Call, next *delivery) {
	if call.isOffered {
		call.isOffered, call.isQueued, d.blockedCount = false, false, 0
	}
	if call.delivery != nil {
		call.delivery.callCount--
		d.inFlightCount--
	}
	if call.delivery = next; next != nil {
		next.callCount++
		next.dropCount = max(next.dropCount, call.dropCount)
		d.inFlightCount++
	}
}

func (c *Core) getDispatchTime() (dueTime time.Time, hasDispatch bool) {
	d := &c.dispatcher
	return d.dueTime, c.Leader != "" && len(d.queue)+len(d.inquiry) > d.blockedCount
}

// TakeDispatch returns the queued records if they are due. The driver sends dispatches in the order that it
// takes them.
func (c *Core) TakeDispatch(now time.Time) (dispatch Dispatch, isDue bool) {
	if dueTime, hasDispatch := c.getDispatchTime(); !hasDispatch || dueTime.After(now) {
		return Dispatch{}, false
	}
	dispatch.Leader, dispatch.isRemote = c.Leader, c.Leader != c.nodeName
	d := &c.dispatcher
	var isBlocked [contract.Shared + 1]bool
	d.queue = slices.DeleteFunc(d.queue, func(call *Call) bool {
		switch {
		case call.group.isHeld():
			return false
		case call.isOffered:
		case !call.isQueued || call.isAnswered || call.isRepeated && c.joinDelivery(call):
			call.isQueued = false
		case call.needsOffer && call.dropCount == 0 && dispatch.isRemote:
			c.addOffer(now, &dispatch, call)
		case !isBlocked[call.scope]:
			c.addRecord(now, &dispatch, call)
		}
		isBlocked[call.scope] = isBlocked[call.scope] || call.isQueued
		return !call.isQueued
	})
	dispatch.Inquiry, d.inquiry = d.inquiry, nil
	var delay time.Duration
	if dispatch.isRemote {
		delay = min(time.Duration(d.inFlightCount)*intervalPerCall, maxDispatchInterval) - now.Sub(d.dueTime)
	}
	d.blockedCount, d.dueTime = len(d.queue), now.Add(max(delay, 0))
	return dispatch, true
}

func (c *Core) startMessage(now time.Time, dispatch *Dispatch, call *Call) *formingMessage {
	dispatch.messages = append(dispatch.messages, formingMessage{
		delivery: c.deliveries.startDelivery(now), scope: call.scope, isUnresolved: call.needsSharedRows,
	})
	return &dispatch.messages[len(dispatch.messages)-1]
}

func (c *Core) addOffer(now time.Time, dispatch *Dispatch, call *Call) {
	message := c.startMessage(now, dispatch, call)
	c.assignCall(message, call)
	message.delivery.isOffer, call.isOffered = true, true
}

func (c *Core) addRecord(now time.Time, dispatch *Dispatch, call *Call) {
	message := dispatch.findMessage(call)
	if message == nil {
		message = c.startMessage(now, dispatch, call)
	}
	c.assignCall(message, call)
	message.records, message.byteCount = append(message.records, call.record), message.byteCount+len(call.record)
	call.isQueued = false
}

func (c *Core) assignCall(message *formingMessage, call *Call) {
	message.mayJoin = len(message.records) == 0 && call.hasFingerprint() && call.dropCount == 0
	if call.hasFingerprint() {
		message.fingerprints = append(message.fingerprints, Fingerprint{call.key, call.digest})
	}
	c.dispatcher.setDelivery(call, message.delivery)
	call.copyCount++
	if trace := call.trace; trace != nil {
		message.isTraced, trace.MessageID, trace.DispatchTime = true, message.delivery.messageID, message.delivery.sendTime
	}
}

// resendCalls adds the selected calls to the queue, which keeps the order of submission.
func (c *Core) resendCalls(isSelected func(*Call) bool) {
	d := &c.dispatcher
	clear(d.queue)
	d.queue, d.blockedCount = d.queue[:0], 0
	for _, call := range c.calls {
		switch {
		case call.isAnswered:
		case isSelected(call):
			d.queueCall(call)
		case call.isQueued:
			d.queue = append(d.queue, call)
		}
	}
}
