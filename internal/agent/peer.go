package agent

import (
	"time"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/internal/agent/wire"
)

const (
	// suspensionDuration is how long a company is ignored after an invalid message.
	suspensionDuration = time.Second
	// messageCost and messageBurst limit a company to 50,000 messages a second,
	// with a burst that covers a full retransmission.
	messageCost  = 20 * time.Microsecond
	messageBurst = time.Second
	// maxFrameBytes ends a frame; a single larger message has a frame of its own.
	maxFrameBytes = 1 << 20
)

// peer is what a Core knows about another company.
type peer struct {
	name string
	// index is the member index in the current epoch, or -1.
	index       int
	isConnected bool
	// changedAt is when isConnected was last set, and lastFrameAt when a frame last came.
	changedAt, lastFrameAt time.Duration

	suspendedUntil time.Duration
	violationCount uint64
	messageBudget  rateBudget

	// queue holds the messages of the next frame, which leaves by flushAt.
	queue   []wire.Message
	flushAt time.Duration
	// sentBatchNumber is the last own batch that was queued for this company.
	sentBatchNumber uint64

	report  peerReport
	resend  resendState
	source  sourceState
	serving servingState
}

// attach makes the peer the member at index of a new epoch.
func (p *peer) attach(now time.Duration, index int) {
	p.index, p.lastFrameAt, p.sentBatchNumber = index, now, 0
	p.resend.isRequested = true
}

func (p *peer) setConnected(now time.Duration, isConnected bool) {
	p.isConnected, p.changedAt, p.lastFrameAt = isConnected, now, now
	p.queue, p.flushAt, p.report = nil, never, peerReport{}
	p.resend.isRequested = isConnected
}

// enqueue adds message to a frame that leaves by flushAt.
func (p *peer) enqueue(message wire.Message, flushAt time.Duration) {
	if p.isConnected {
		p.queue, p.flushAt = append(p.queue, message), min(p.flushAt, flushAt)
	}
}

func (e *epoch) send(recipient *peer, kind wire.Kind, body []byte) {
	recipient.enqueue(wire.Message{Kind: kind, Epoch: e.config.Epoch, Body: body}, e.now)
}

func (e *epoch) broadcast(kind wire.Kind, body []byte) {
	for _, recipient := range e.others {
		e.send(recipient, kind, body)
	}
}

func (e *epoch) sendEngineMessage(message global.Message) {
	if message.To == global.Broadcast {
		e.broadcast(wire.KindEngine, message.Data)
	} else if recipient := e.members[message.To]; recipient != nil {
		e.send(recipient, wire.KindEngine, message.Data)
	}
}

// flushFrames coalesces each peer's due messages into as few frames as possible.
func (e *epoch) flushFrames() {
	for _, recipient := range e.others {
		var messages []wire.Message
		if e.isDue(recipient.flushAt) {
			messages, recipient.queue, recipient.flushAt = recipient.queue, recipient.queue[:0], never
		}
		outgoing := messages
		if interceptor := e.options.Interceptor; interceptor != nil {
			var deadline time.Duration
			outgoing, deadline = interceptor.Rewrite(e.getEnvironment(), recipient.index, messages)
			e.isDue(deadline)
		}
		for len(outgoing) > 0 {
			count, size := 1, len(outgoing[0].Body)
			for ; count < min(len(outgoing), wire.MaxFrameMessageCount) && size+len(outgoing[count].Body) <= maxFrameBytes; count++ {
				size += len(outgoing[count].Body)
			}
			e.output.Frames = append(e.output.Frames, Frame{To: recipient.name, Data: wire.EncodeFrame(outgoing[:count])})
			outgoing = outgoing[count:]
		}
		clear(messages)
	}
}

// rateBudget is a rate limiter in virtual time: each use moves it forward by
// its cost, and it may run ahead of the clock by a burst.
type rateBudget time.Duration

func (b *rateBudget) take(now, cost, burst time.Duration) bool {
	if time.Duration(*b) > now+burst {
		return false
	}
	*b = rateBudget(max(time.Duration(*b), now) + cost)
	return true
}
