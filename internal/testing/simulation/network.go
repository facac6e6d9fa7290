package simulation

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
)

const (
	meshLatency = 100 * time.Microsecond
	// linkCallerSuffix separates, for a demoted voter, the companies on its link from the same ones as relays.
	linkCallerSuffix = "/link"
)

// network holds the conditions of both networks: the mesh between a company's
// nodes, and the links between companies. Both deliver in order unless degraded.
type network struct {
	capacity
	linkLatency time.Duration
	// isDegraded loses, delays and duplicates messages, and delays goroutines.
	isDegraded  bool
	lossPercent int
	// frameFilters and shouldDeliverRecord, which may be nil, observe each frame and each
	// agent record, and drop it by returning false. They must not stop a process.
	frameFilters        []frameFilter
	shouldDeliverRecord func(from *node, record []byte) bool
	// shouldDropMessage, unless nil, removes single messages from each frame.
	shouldDropMessage func(from *company, message wire.Message) bool
	// shouldForward, unless nil, observes each message between pipelines, and drops it by returning false.
	shouldForward func(from *node, message []byte) bool
	// busyNode, unless nil, has a company log that refuses every proposal.
	busyNode *node
}

type frameFilter func(from, to *node, messages []wire.Message) (shouldDeliver bool)

// transmit schedules the arrivals of one message at receiver.
func (w *world) transmit(receiver *process, latency time.Duration, deliver func()) {
	if !w.isDegraded {
		receiver.schedule(latency, deliver)
		return
	}
	if w.drawChance(w.lossPercent) {
		return
	}
	receiver.schedule(w.drawDuration(latency, 2*latency), deliver)
	if w.drawChance(5) {
		receiver.schedule(w.drawDuration(latency, latency+time.Second), deliver)
	}
}

// sendOnMesh calls deliver at the process that runs on to, if it is reachable.
func (n *node) sendOnMesh(to *node, message []byte, deliver func(*process)) {
	n.world.recordTrace(message)
	if receiver := to.process; receiver != nil && to != n && !n.isIsolated && !to.isIsolated {
		n.world.transmit(receiver, meshLatency+to.occupyMesh(n, len(message)), func() { deliver(receiver) })
	}
}

// sendFrame sends to every connected agent of the addressed company. That is
// more than the real link permits, which drops a deposed leader and one twin.
func (a *agentRunner) sendFrame(frame agent.Frame) {
	w := a.world
	w.recordTrace(frame.Data)
	messages, err := wire.DecodeFrame(frame.Data)
	if !a.company.isFaulty {
		w.requireSuccess(err, "decode a frame of "+a.name)
		w.checkFrame(a.company, frame.Data, messages)
	}
	if w.shouldDropMessage != nil {
		messages = slices.DeleteFunc(messages,
			func(message wire.Message) bool { return w.shouldDropMessage(a.company, message) })
		frame.Data = wire.EncodeFrame(messages)
	}
	if a.sendToRelay(frame, messages) {
		return
	}
	var receivers []*agentRunner
	for _, peer := range a.peers {
		isDropped := func(shouldDeliver frameFilter) bool { return !shouldDeliver(a.node, peer.node, messages) }
		if a.getPeerName(peer) != frame.To || slices.ContainsFunc(w.frameFilters, isDropped) || a.company.isMuted ||
			a.company.side != peer.company.side {
			continue
		}
		receivers = append(receivers, peer)
	}
	a.getLink(frame.To).Send(frame.Class, len(frame.Data), func(arrivalDelay time.Duration) {
		if !a.isRunning() {
			return // Its queues have ended with it.
		}
		for _, peer := range receivers {
			w.transmit(peer.process, arrivalDelay, func() { peer.receiveFrame(peer.getPeerName(a), frame.Data) })
		}
	})
}

// getPeerName returns the name under which the agent knows a peer on its link.
func (a *agentRunner) getPeerName(peer *agentRunner) string {
	if a.usesRelays {
		return peer.company.name + linkCallerSuffix
	}
	return peer.company.name
}

func (a *agentRunner) setConnected(peer *agentRunner, isConnected bool) {
	name := a.getPeerName(peer)
	a.addInput(func(now time.Duration) { a.core.SetConnected(now, name, isConnected) })
}

// refreshConnections resets the connections of stopped agents and those across
// the partition, and opens the missing ones. Until it is called, a power loss
// or a partition is silent.
func (w *world) refreshConnections() {
	var agents []*agentRunner
	for _, node := range w.listNodes() {
		if p := node.process; p != nil && p.agent != nil &&
			(!p.agent.usesRelays || p.progress.Keyring.Config.HasFormerMember(p.company.name)) {
			agents = append(agents, p.agent)
		}
	}
	for _, a := range agents {
		previousPeers := a.peers
		a.peers = slices.DeleteFunc(slices.Clone(agents), func(peer *agentRunner) bool {
			return peer.company.name == a.company.name || peer.company.side != a.company.side || peer.usesRelays && a.usesRelays
		})
		for _, peer := range previousPeers {
			if !slices.ContainsFunc(a.peers, func(other *agentRunner) bool { return other.company.name == peer.company.name }) {
				a.setConnected(peer, false)
			}
		}
		for _, peer := range a.peers {
			if !slices.Contains(previousPeers, peer) {
				a.getLink(a.getPeerName(peer)).DiscardQueues()
				a.setConnected(peer, true)
			}
		}
	}
}
