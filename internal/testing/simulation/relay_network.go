package simulation

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/relay"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/testing/fault/byzantine"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	redialInterval = 250 * time.Millisecond
	// maxUnreadFrameCount stands for the buffers of a connection that its server does not read.
	maxUnreadFrameCount = 256
)

// relayConnection stands in for a connection from a participant's leader to a node of a voter.
type relayConnection struct {
	participant *agentRunner
	server      *process
	session     *relay.Session
	// unread holds the frames that wait while isDelayed.
	unread              [][]byte
	isDelayed, isClosed bool
}

// getRelayServer creates the server on first use, so that a run without participants has none.
func (p *process) getRelayServer() *relay.Server {
	if p.relayServer == nil {
		p.relayServer = relay.NewServer(relay.Options{
			Context: context.Background(), Chain: replica.SharedChain{Replica: p.replica}, Forward: p.forwardAttachment,
			GetView: func() relay.View { return p.relayView }, Scheduler: scheduler{p},
			Logger: p.world.logger.With("node", p.name), FetchHeldBatches: p.fetchHeldBatches,
			ReadViews: replica.SharedChain{Replica: p.replica}.ReadViews, RequestGapFill: func() {},
		})
	}
	return p.relayServer
}

// updateRelayView omits a certificate that is ahead of the shared lane, because a simulated read cannot wait for that.
func (p *process) updateRelayView() {
	view := &p.relayView
	if view.Keyring = p.progress.Keyring; p.progress.Certificate.Size > view.Certificate.Size &&
		p.progress.Certificate.Size <= p.progress.Verified.Size {
		view.Certificate = p.progress.Certificate
		if p.relayServer != nil {
			p.relayServer.HandleCertificate()
		}
	}
}

// fetchHeldBatches reads the leader's agent without a message, because the call cannot block.
func (p *process) fetchHeldBatches() map[string]wire.HeldBatch {
	leader := p.company.findNode(p.service.GetView().Leader)
	if leader == nil || leader.process == nil || leader.process.agent == nil {
		return nil
	}
	return leader.process.agent.core.ListHeldBatches()
}

func (p *process) forwardAttachment(encoded []byte) {
	attachment, err := wire.DecodeAttachment(encoded)
	p.world.requireSuccess(err, "decode an attachment")
	passToAgent := func(leader *process) {
		if a := leader.agent; a != nil {
			a.addInput(func(now time.Duration) { a.core.AddAttachment(now, attachment) })
		}
	}
	if leader := p.company.findNode(p.service.GetView().Leader); leader == p.node {
		passToAgent(p)
	} else if leader != nil {
		p.sendOnMesh(leader, encoded, passToAgent)
	}
}

// findLastCheckpoint implements agent.Options.FindLastCheckpoint. A caller on a demoted voter's link is served the
// epochs of that voter.
func (p *process) findLastCheckpoint(company string) (last ledger.Checkpoint, found bool) {
	if strings.HasSuffix(company, linkCallerSuffix) {
		company = p.company.name
	}
	for epoch, certificate := range p.progress.EpochCertificates {
		if p.world.configs[epoch].IsVoter(company) {
			last, found = certificate.Checkpoint, true
		}
	}
	return last, found
}

// followConfig switches the agent between the links and the relays, as a node does.
func (a *agentRunner) followConfig(config *consortium.Config) {
	name := a.company.name
	usesRelays := (a.company.joinsAsParticipant || config.Participants.Find(name) != nil) &&
		!slices.ContainsFunc(config.ListAllMembers(), func(member consortium.Member) bool { return member.Name == name })
	if usesRelays != a.usesRelays {
		for _, peer := range a.peers {
			a.setConnected(peer, false)
			peer.setConnected(a, false)
			peer.peers = slices.DeleteFunc(peer.peers, func(other *agentRunner) bool { return other == a })
		}
		a.usesRelays, a.peers = usesRelays, nil
		a.dialRelays()
		a.world.refreshConnections()
	}
}

func (a *agentRunner) isRelaySelected(voter *company) bool {
	return a.selectedRelays == nil || slices.Contains(a.selectedRelays, voter.name)
}

// dialRelays closes the broken and the unneeded connections, and opens one to a random node of each selected voter
// that has none.
func (a *agentRunner) dialRelays() {
	w := a.world
	a.relays = slices.DeleteFunc(a.relays, func(c *relayConnection) bool {
		c.isClosed = c.isClosed || !a.usesRelays || !a.isRunning() || c.server.process != c.server ||
			c.server.company.side != a.company.side || !a.isRelaySelected(c.server.company)
		if c.isClosed {
			c.session.Close()
			a.addInput(func(now time.Duration) { a.core.SetConnected(now, c.server.company.name, false) })
		}
		return c.isClosed
	})
	if !a.usesRelays || !a.isRunning() {
		return
	}
	a.redialTimer.arm(a.process, w.now+redialInterval, a.dialRelays)
	config := a.progress.Keyring.Config
	for _, voter := range w.companies {
		isConnected := func(c *relayConnection) bool { return c.server.company.name == voter.name }
		if len(a.relays) == len(config.Members) && len(w.configs) <= 1 {
			return
		}
		if !config.IsVoter(voter.name) || voter.name == a.company.name || !a.isRelaySelected(voter) ||
			slices.ContainsFunc(a.relays, isConnected) {
			continue
		}
		server := drawItem(w, voter.nodes).process
		if server == nil || server.isPaused || voter.side != a.company.side ||
			server.progress.Keyring.Config.Participants.Find(a.company.name) == nil {
			continue
		}
		server.updateRelayView()
		a.handshakeCount++
		c := &relayConnection{participant: a, server: server}
		c.session, a.relays = server.getRelayServer().OpenSession(a.company.name, c), append(a.relays, c)
		a.addInput(func(now time.Duration) { a.core.SetConnected(now, voter.name, true) })
	}
}

// sendToRelay reports whether the agent has a connection to a relay server of the frame's recipient.
func (a *agentRunner) sendToRelay(frame agent.Frame, messages []wire.Message) (isConnected bool) {
	index := slices.IndexFunc(a.relays, func(c *relayConnection) bool { return c.server.company.name == frame.To })
	if index >= 0 {
		c := a.relays[index]
		c.transmit(a.process, c.server, messages, func() {
			c.unread = append(c.unread, frame.Data)
			c.isClosed = len(c.unread) > maxUnreadFrameCount
			c.readFrames()
		})
	}
	return index >= 0
}

func (c *relayConnection) transmit(from, to *process, messages []wire.Message, deliver func()) {
	w := from.world
	isDropped := func(shouldDeliver frameFilter) bool { return !shouldDeliver(from.node, to.node, messages) }
	if !slices.ContainsFunc(w.frameFilters, isDropped) && !from.company.isMuted && from.company.side == to.company.side {
		w.transmit(to, w.linkLatency, func() {
			if !c.isClosed {
				deliver()
			}
		})
	}
}

func (c *relayConnection) readFrames() {
	for len(c.unread) > 0 && !c.isDelayed && !c.isClosed {
		frame := byzantine.CensorFrame(c.server.company.behavior, c.participant.company.name, c.unread[0])
		c.unread = c.unread[1:]
		if delay := c.session.Receive(frame); delay > 0 {
			c.isDelayed = true
			c.server.schedule(delay, func() {
				c.isDelayed = false
				c.readFrames()
			})
		}
	}
}

// Send implements relay.Connection.
func (c *relayConnection) Send(frame []byte) {
	w := c.server.world
	w.recordTrace(frame)
	messages, err := wire.DecodeFrame(frame)
	w.requireSuccess(err, "decode a frame of "+c.server.name)
	if !c.server.company.isFaulty {
		w.checkFrame(c.server.company, frame, messages)
	}
	c.transmit(c.server, c.participant.process, messages, func() {
		c.participant.receiveFrame(c.server.company.name, frame)
	})
}

// GetQueuedBytes implements relay.Connection.
func (*relayConnection) GetQueuedBytes() int { return 0 }
