package simulation

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/consensus/global/fastbft"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
)

// faultKinds holds the faults that injectFault draws from. Each starts a fault
// at a node or its company, and returns the function that ends it.
var faultKinds = []func(*world, *node) (undo func()){
	(*world).killNode, (*world).killNode, (*world).rebootNode, (*world).rebootCompany, (*world).pauseNode,
	(*world).isolateNode, (*world).slowDisk, (*world).damageDisk, (*world).shiftClock, (*world).transferLeadership,
	(*world).dropRecord, (*world).killAtMessage, (*world).killAtMessage, (*world).dropMessages, (*world).dropMessages,
	(*world).partitionCompanies, (*world).muteCompany, (*world).degradeNetwork, (*world).damageFiles,
	(*world).resetConnections, (*world).refuseProposals,
}

// injectFault starts a random fault, usually at a leader, and ends it later.
func (w *world) injectFault() {
	if w.isHealed {
		return
	}
	target := drawItem(w, w.listNodes())
	if leader := target.company.findLeader(); leader != nil && w.drawChance(60) {
		target = leader
	}
	w.statistics.FaultCount++
	undo := drawItem(w, faultKinds)(w, target)
	w.schedule(w.drawDuration(0, drawItem(w, []time.Duration{20 * time.Millisecond, time.Second, 3 * time.Second})),
		func() {
			if !w.isHealed {
				undo()
			}
		})
}

func (w *world) killNode(target *node) func() {
	target.killProcess()
	return target.startProcess
}

func (w *world) rebootNode(target *node) func() {
	target.cutPower()
	return target.startProcess
}

func (w *world) rebootCompany(target *node) func() {
	for _, node := range target.company.nodes {
		node.cutPower()
	}
	return func() {
		for _, node := range target.company.nodes {
			node.startProcess()
		}
	}
}

func (w *world) pauseNode(target *node) func() {
	p := target.process
	if p == nil {
		return target.startProcess
	}
	w.logger.Info("fault: pause", "node", target.name)
	p.isPaused = true
	return p.resume
}

func (w *world) isolateNode(target *node) func() {
	w.logger.Info("fault: isolate", "node", target.name)
	target.isIsolated = true
	return func() { target.isIsolated = false }
}

// resetConnections loses the messages of the target's pipeline, and then reports new connections at both ends.
func (w *world) resetConnections(target *node) func() {
	w.logger.Info("fault: connections reset", "node", target.name)
	w.shouldForward = func(from *node, _ []byte) bool { return from != target }
	return func() {
		w.shouldForward = nil
		for _, peer := range target.company.nodes {
			peer.sendOnMesh(target, nil, func(p *process) { p.pipeline.HandleConnected(peer.name) })
			target.sendOnMesh(peer, nil, func(p *process) { p.pipeline.HandleConnected(target.name) })
		}
	}
}

// refuseProposals makes a leader drop the requests and the agent records that it has taken.
func (w *world) refuseProposals(target *node) func() {
	w.logger.Info("fault: proposals refused", "node", target.name)
	w.busyNode = target
	return func() { w.busyNode = nil }
}

func (w *world) slowDisk(target *node) func() {
	target.diskDelay = drawItem(w, []time.Duration{20 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second})
	w.logger.Info("fault: slow disk", "node", target.name, "delay", target.diskDelay)
	return func() { target.diskDelay = 0 }
}

// damageDisk copies the disk or takes an empty one, and installs that when the
// fault ends. A company tolerates one such node, if it has others.
func (w *world) damageDisk(target *node) func() {
	disk := target.copyDisk()
	if w.drawChance(50) {
		disk = vfs.NewCrashableMem()
	}
	return func() {
		if company := target.company; len(company.nodes) > 1 &&
			(company.damagedNode == nil || company.damagedNode == target) {
			target.replaceDisk(disk)
			target.startProcess()
		}
	}
}

func (w *world) shiftClock(target *node) func() {
	forwardJump := time.Hour
	if w.GlobalEngine.Name == fastbft.Factory.Name && (len(w.genesis.Config.Members) == 4 || w.leavingName != "") &&
		w.hasFaultyCompany() {
		// With one of four members silent, fastbft must wait until a claimed block
		// is timely; see its package comment. The wait has to fit progressTimeout.
		forwardJump = agent.ClockTolerance + 5*time.Second
	}
	target.clockOffset = drawItem(w, []time.Duration{-time.Hour, -time.Second, time.Second, forwardJump})
	w.logger.Info("fault: clock jump", "node", target.name, "offset", target.clockOffset)
	return func() { target.clockOffset = 0 }
}

// transferLeadership starts a transfer to a node that may be unreachable.
func (w *world) transferLeadership(target *node) func() {
	if p := target.process; p != nil {
		change := companylog.Change{
			Kind: companylog.ChangeTransferLeadership, Node: companylog.Member{Name: drawItem(w, target.company.nodes).name},
		}
		w.logger.Info("fault: leadership transfer", "node", target.name, "to", change.Node.Name)
		// A refused transfer is no fault of the product.
		p.schedule(0, func() { _, _ = p.log.RequestChange(change) })
	}
	return func() {}
}

// dropRecord loses the company's next agent record, but not the later ones.
func (w *world) dropRecord(target *node) func() {
	w.shouldDeliverRecord = func(from *node, _ []byte) bool {
		if from.company == target.company {
			w.logger.Info("fault: record dropped", "node", from.name)
			w.shouldDeliverRecord = nil
		}
		return from.company != target.company
	}
	return func() {}
}

// messageClasses holds predicates that each select one step of the protocol.
var messageClasses = []func(wire.Message) bool{
	hasEngineType[bft.Proposal], hasEngineType[bft.Vote], hasEngineType[bft.Complaint], hasEngineType[bft.ViewChange],
	hasEngineType[bft.NewView], hasEngineType[bft.Announcement],
	func(message wire.Message) bool { return message.Kind == wire.KindBatch },
	func(message wire.Message) bool { return message.Kind == wire.KindAcknowledgement },
	func(message wire.Message) bool { return message.Kind == wire.KindOutline },
	func(message wire.Message) bool {
		return message.Kind == wire.KindShare || message.Kind == wire.KindCertificate
	},
	func(message wire.Message) bool {
		return message.Kind == wire.KindShare || message.Kind == wire.KindFetchResponse
	},
}

func hasEngineType[T bft.Message](message wire.Message) bool {
	if message.Kind != wire.KindEngine {
		return false
	}
	decoded, _ := bft.DecodeMessage(message.Body)
	_, hasType := decoded.(T)
	return hasType
}

// killAtMessage kills the next leader that sends a message of a random class.
// Only some of that step's frames leave.
func (w *world) killAtMessage(*node) func() {
	isInClass := drawItem(w, messageClasses)
	var victim *process
	w.frameFilters = append(w.frameFilters, func(from, _ *node, messages []wire.Message) bool {
		if victim == nil && slices.ContainsFunc(messages, isInClass) {
			victim = from.process
			w.schedule(0, func() {
				if !w.isHealed {
					from.killProcess()
					w.schedule(w.drawDuration(0, time.Second), from.startProcess)
				}
			})
		}
		return from.process != victim || w.drawChance(50)
	})
	return func() {}
}

// dropMessages drops the frames with a message of a random class, for all
// receivers but a few. It leaves slots and view changes half finished.
func (w *world) dropMessages(target *node) func() {
	isInClass, isActive := drawItem(w, messageClasses), true
	exempt := []*company{target.company, drawItem(w, w.companies)}[:w.random.IntN(3)]
	w.logger.Info("fault: messages of one class dropped", "exempt_count", len(exempt))
	w.frameFilters = append(w.frameFilters, func(_, to *node, messages []wire.Message) bool {
		return !isActive || slices.Contains(exempt, to.company) || !slices.ContainsFunc(messages, isInClass)
	})
	return func() { isActive = false }
}

// partitionCompanies moves the company, and maybe others, to the second side.
func (w *world) partitionCompanies(target *node) func() {
	otherPercent := drawItem(w, []int{0, 40})
	for _, company := range w.companies {
		if company.side = 0; company == target.company || w.drawChance(otherPercent) {
			company.side = 1
			w.logger.Info("fault: partition", "company", company.nodes[0].name)
		}
	}
	if w.drawChance(50) {
		w.refreshConnections()
	}
	return w.healPartition
}

func (w *world) healPartition() {
	for _, company := range w.companies {
		company.side = 0
	}
	w.refreshConnections()
}

func (w *world) muteCompany(target *node) func() {
	w.logger.Info("fault: one-way partition", "company", target.company.nodes[0].name)
	target.company.isMuted = true
	return func() { target.company.isMuted = false }
}

func (w *world) degradeNetwork(*node) func() {
	w.isDegraded, w.lossPercent = true, drawItem(w, []int{0, 5, 30})
	w.logger.Info("fault: degraded network", "loss_percent", w.lossPercent)
	return func() { w.isDegraded = false }
}

// healFaults ends every fault but the Byzantine ones, and starts all nodes.
func (w *world) healFaults() {
	w.shouldForward, w.busyNode = nil, nil
	w.logger.Info("healing")
	w.isHealed, w.isDegraded, w.frameFilters, w.shouldDeliverRecord = true, false, nil, nil
	for _, node := range w.listNodes() {
		node.isIsolated, node.clockOffset, node.diskDelay, node.company.isMuted = false, 0, 0, false
	}
	for _, node := range w.listNodes() {
		node.startProcess()
		node.process.resume()
	}
	w.healPartition()
}
