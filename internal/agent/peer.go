package agent

import (
	"log/slog"
	"math/bits"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// suspensionDuration is how long a company is ignored after an invalid message.
	suspensionDuration = time.Second
	// messageCost and messageBurst limit a company to 50,000 messages a second,
	// with a burst that covers a full retransmission.
	messageCost  = 20 * time.Microsecond
	messageBurst = time.Second
	// maxFrameBytes ends a frame; a single larger message has a frame of its own.
	maxFrameBytes = 16 << 10
	// maxDataFrameBytes replaces it for batches, none of which can be acknowledged before its whole frame has arrived.
	maxDataFrameBytes = 2 << 10
	// An acknowledgement waits to share a frame for a part of the round trip that has these bounds.
	minAcknowledgementDelay = 10 * time.Millisecond
	maxAcknowledgementDelay = 100 * time.Millisecond
)

// peer is what a Core knows about another company.
type peer struct {
	name string
	// index is the member index in the current epoch, or -1. isObserver is set for a non-voting member.
	index       int
	isObserver  bool
	isConnected bool
	// lastFrameAt is when a frame last came or isConnected was last set, and connectedAt only the latter.
	lastFrameAt, connectedAt time.Duration

	// viewScopeUntil is when its last wire.KindViewScope expires.
	viewScopeUntil time.Duration

	suspendedUntil time.Duration
	violationCount uint64
	messageBudget  rateBudget

	// queues holds the messages of the next frames. Control messages and
	// acknowledgements leave by flushAt, and the others in the current Step.
	queues           [link.ClassCount][]wire.Message
	acknowledgements []wire.BatchReference
	flushAt          time.Duration
	// nextFrameAt is the earliest flushAt that an ordinary control message sets.
	nextFrameAt time.Duration

	report    peerReport
	roundTrip roundTripMeter
	// saturation holds the link's state at the recent heartbeats, with the last in the lowest bit.
	saturation uint8
	resend     resendState
	source     sourceState
	serving    servingState
	dial       dialState
}

func (p *peer) isMember() bool { return p.index >= 0 || p.isObserver }

// isLinkSaturated reports whether the link's bandwidth was the limit at the last two or most recent heartbeats.
func (p *peer) isLinkSaturated() bool {
	return p.saturation&3 == 3 || bits.OnesCount8(p.saturation) > 4
}

func (p *peer) setConnected(now time.Duration, isConnected bool) {
	p.isConnected, p.lastFrameAt, p.connectedAt = isConnected, now, now
	clear(p.queues[:])
	p.acknowledgements, p.flushAt = nil, never
	p.report, p.roundTrip = peerReport{}, roundTripMeter{}
	p.serving.answered = nil
	p.resend.hasSentDebts = false
	p.resend.requestResend()
}

func (p *peer) enqueue(class link.Class, message wire.Message) {
	if !p.isConnected {
		return
	}
	p.queues[class] = append(p.queues[class], message)
	if message.Kind == wire.KindHeartbeat || message.Kind == wire.KindEcho {
		p.flushAt = 0 // They measure the round trip.
	} else if class == link.Control {
		p.flushAt = min(p.flushAt, p.nextFrameAt)
	}
}

// peerGroup holds the other companies of one epoch.
type peerGroup struct {
	*clock
	config *consortium.Config
	// self is the company's member index, or -1. proposer is that of the current proposer.
	self, proposer int
	// members holds the voting peers by member index, with nil for the company itself.
	members []*peer
	// others holds the same peers without the nil, and all the non-voting ones too.
	others, all   []*peer
	latency       latencyEstimate
	getLinkStatus func(company string) link.Status
	logger        *slog.Logger
	votes         voteTimer
}

func newPeerGroup(core *Core, config *consortium.Config) *peerGroup {
	g := &peerGroup{
		clock: &core.clock, config: config, self: config.FindMember(core.options.Company),
		members:       make([]*peer, len(config.Members)),
		latency:       latencyEstimate{pacing: computePacingInterval(len(config.Members))},
		getLinkStatus: core.options.GetLinkStatus, logger: core.options.Logger,
	}
	for _, former := range core.peers {
		former.index, former.isObserver = -1, false
	}
	for _, member := range config.ListAllMembers() {
		if member.Name == core.options.Company {
			continue
		}
		other := core.getPeer(member.Name)
		other.index = config.FindMember(member.Name)
		other.isObserver = other.index < 0
		other.lastFrameAt, other.acknowledgements = core.now, nil
		other.serving.bytesPerSecond = getServedByteRate(config)
		other.resend.recordSequence = 0
		other.resend.requestResend()
		g.all = append(g.all, other)
		if !other.isObserver {
			g.members[other.index] = other
			g.others = append(g.others, other)
		}
	}
	return g
}

// isQuorumConnected reports whether n - f members have sent a heartbeat on their current connections.
func (g *peerGroup) isQuorumConnected() bool {
	count := 1
	for _, other := range g.others {
		if other.report.isKnown {
			count++
		}
	}
	return count >= g.config.GetQuorum()
}

// isCongested reports whether every quorum includes a saturated link of this company.
func (g *peerGroup) isCongested() bool {
	count := 0
	for _, other := range g.others {
		if other.isLinkSaturated() {
			count++
		}
	}
	return count > g.config.FaultCount
}

// areManyCongested reports whether more than f companies are congested.
func (g *peerGroup) areManyCongested() bool { return g.countCongested() > g.config.FaultCount }

// hasControlBacklog reports whether every quorum includes a link whose queue is full of control messages.
func (g *peerGroup) hasControlBacklog() bool {
	count := 0
	for _, other := range g.others {
		if status := g.getLinkStatus(other.name); status.Classes[link.Control].QueuedBytes > getQueueLimit(&status)/2 {
			count++
		}
	}
	return count > g.config.FaultCount
}

func (g *peerGroup) countCongested() int {
	count := 0
	for _, other := range g.others {
		if other.report.IsCongested {
			count++
		}
	}
	if g.isCongested() {
		count++
	}
	return count
}

func (g *peerGroup) newMessage(kind wire.Kind, body []byte) wire.Message {
	return wire.Message{Kind: kind, Epoch: g.config.Epoch, Body: body}
}

func (g *peerGroup) send(recipient *peer, kind wire.Kind, body []byte) {
	recipient.enqueue(link.Control, g.newMessage(kind, body))
}

func (g *peerGroup) broadcast(kind wire.Kind, body []byte) {
	for _, recipient := range g.others {
		g.send(recipient, kind, body)
	}
}

// broadcastWithNextFrame adds a message to each member's next control frame, without causing one.
func (g *peerGroup) broadcastWithNextFrame(kind wire.Kind, body []byte) {
	for _, recipient := range g.others {
		flushAt := recipient.flushAt
		g.send(recipient, kind, body)
		recipient.flushAt = flushAt
	}
}

func (g *peerGroup) sendEngineMessage(message global.Message) {
	g.votes.observeSent(message)
	if message.To == global.Broadcast {
		g.broadcast(wire.KindEngine, message.Data)
	} else if recipient := g.members[message.To]; recipient != nil {
		g.send(recipient, wire.KindEngine, message.Data)
	}
}

func (g *peerGroup) sendAcknowledgements(recipient *peer, references []wire.BatchReference) {
	if recipient.isConnected && len(references) > 0 {
		recipient.acknowledgements = append(recipient.acknowledgements, references...)
		recipient.flushAt = min(recipient.flushAt, g.now+g.getAcknowledgementDelay(recipient))
	}
}

// takeMessages returns the messages of class that must now leave for recipient. They are valid until the next enqueue.
func (g *peerGroup) takeMessages(recipient *peer, class link.Class) []wire.Message {
	if class == link.Control {
		if !g.pollDeadline(recipient.flushAt) {
			return nil
		}
		for references := range slices.Chunk(recipient.acknowledgements, ledger.MaxBlockBatchCount) {
			g.send(recipient, wire.KindAcknowledgement, wire.EncodeReferences(g.config, references))
		}
		recipient.acknowledgements, recipient.flushAt = recipient.acknowledgements[:0], never
		recipient.nextFrameAt = g.now + g.getFrameInterval(recipient)
	}
	messages := recipient.queues[class]
	recipient.queues[class] = messages[:0]
	return messages
}

// suspend ignores a company for suspensionDuration after it broke the protocol.
func (g *peerGroup) suspend(offender *peer, cause error) {
	offender.suspendedUntil = g.now + suspensionDuration
	offender.violationCount++
	// The count bounds the log volume: only powers of two are logged.
	if count := offender.violationCount; count&(count-1) == 0 {
		g.logger.Warn("company broke the protocol", "peer", offender.name, "count", count, "error", cause)
	}
}

// appendFrames coalesces messages into as few frames as the limits allow.
func appendFrames(frames []Frame, to string, class link.Class, messages []wire.Message) []Frame {
	maxBytes := maxDataFrameBytes
	if class == link.Control {
		maxBytes = maxFrameBytes
	}
	for len(messages) > 0 {
		count, size := 1, len(messages[0].Body)
		for count < min(len(messages), wire.MaxFrameMessageCount) && size+len(messages[count].Body) <= maxBytes {
			size += len(messages[count].Body)
			count++
		}
		frames = append(frames, Frame{To: to, Class: class, Data: wire.EncodeFrame(messages[:count])})
		messages = messages[count:]
	}
	return frames
}
