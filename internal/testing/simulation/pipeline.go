package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/pipeline"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

const (
	// lateActivationTime is when half of the seeds activate their private contract. The others do so at once.
	lateActivationTime = time.Second
	// slowTaskDuration is the longest time that a shared task takes while the world is degraded.
	slowTaskDuration = 50 * time.Millisecond
)

// newPipeline returns a pipeline that runs on this process's events, company log and mesh.
func (p *process) newPipeline() *pipeline.Pipeline {
	w := p.world
	return pipeline.New(pipeline.Options{
		NodeName: p.name, Contracts: w.contracts, RequestWindow: requestWindow, FixedFragmentBytes: w.FragmentBytes,
		Logger: w.logger.With("node", p.name), Scheduler: scheduler{p}, Random: w.forkRandom(), Log: pipelineLog{p},
		Send: p.sendPipelineMessage, StartFlush: p.startFlush,
		WakeSharedLane: func() {}, // driveSharedLane follows every event.
		StartAgent:     func(uint64) { p.startAgent() }, StopAgent: func() { p.agent = nil }, GetAgent: p.getAgent,
		FindCommonRules: p.findCommonRules, ObserveOutput: p.checkOutput,
	})
}

func (p *process) getAgent() pipeline.Agent {
	if p.agent == nil {
		return nil
	}
	return p.agent
}

// findCommonRules returns the latest rules of apply once all nodes of the company are connected.
func (p *process) findCommonRules() replica.Rules {
	isEarly := p.world.Seed/4%2 == 1 && p.world.now < lateActivationTime // Seed%4 selects the engines.
	isDisconnected := func(peer *node) bool { return peer.process == nil || peer.isIsolated }
	if isEarly || slices.ContainsFunc(p.company.nodes, isDisconnected) {
		return replica.Rules{}
	}
	return replica.Rules{Version: replica.LatestRuleVersion, Contracts: map[string]int{noteContractName: 1}}
}

func (p *process) sendPipelineMessage(to string, header, body []byte) {
	message := slices.Concat(header, body)
	if filter := p.world.shouldForward; filter != nil && !filter(p.node, message) {
		return
	}
	p.sendOnMesh(p.company.findNode(to), message, func(receiver *process) {
		receiver.pipeline.Receive(p.name, slices.Clone(message))
	})
}

func (p *process) checkOutput(entry companylog.Entry, output replica.Output) {
	p.progress = output.Progress
	p.updateRelayView()
	p.anchors.recordBatches(output)
	if entry.Index != 0 {
		p.world.checkApply(p, entry, output)
	} else {
		p.world.checkExecution(p, output)
	}
	p.world.checkSharedReads(p)
}

func (p *process) tickPipeline() {
	p.world.requireSuccess(p.pipeline.Tick(func() error { return nil }), "tick the pipeline of "+p.name)
	p.schedule(pipeline.TickInterval, p.tickPipeline)
}

func (p *process) handleStatusChange() {
	isLeaderChange := p.service.GetView().IsLeaderChange(p.status)
	p.pipeline.HandleStatus(p.status)
	if isLeaderChange {
		p.world.refreshConnections()
	}
}

func (p *process) isAvailable() bool { return p.service.CheckAvailable() == nil }

func (p *process) startFlush(commit func() error) {
	p.schedule(p.diskDelay+p.world.drawDuration(time.Millisecond, 20*time.Millisecond), func() {
		p.world.requireSuccess(commit(), "flush "+p.name)
	})
}

// flushState makes everything that is applied durable.
func (p *process) flushState() {
	p.finishSharedTask()
	p.world.requireSuccess(p.pipeline.FlushAndWait(), "flush "+p.name)
	p.flushedIndex = p.pipeline.GetDurableIndex()
}

// driveSharedLane starts the next shared task, which takes effect when it ends.
func (p *process) driveSharedLane() {
	if p.isSharedLaneStopped || p.sharedTask != nil {
		return
	}
	if p.sharedTask = p.pipeline.TakeSharedTask(); p.sharedTask == nil {
		return
	}
	limit := handoffDelay
	if p.world.isDegraded && p.world.drawChance(20) {
		limit = slowTaskDuration
	}
	p.schedule(p.world.drawDuration(handoffDelay/10, limit), p.finishSharedTask)
}

func (p *process) finishSharedTask() {
	if task := p.sharedTask; task != nil {
		p.sharedTask = nil
		task.Execute()
		p.world.requireSuccess(p.pipeline.FinishSharedTask(task), "finish a shared task of "+p.name)
	}
}

// pipelineLog implements pipeline.Log with the company log, which opens after the pipeline.
type pipelineLog struct{ process *process }

// confirmationRequest holds the arguments of RequestConfirmation.
type confirmationRequest struct {
	index uint64
	done  func()
}

func (l pipelineLog) Propose(entry []byte) error {
	if l.process.world.busyNode == l.process.node {
		return companylog.ErrBusy
	}
	return l.process.log.Propose(entry)
}

func (l pipelineLog) NotifyClientActivity(peer string) { l.process.log.NotifyClientActivity(peer) }
func (l pipelineLog) GetProposedIndex() (uint64, bool) { return l.process.log.GetProposedIndex() }
func (l pipelineLog) GetConfirmedIndex() uint64        { return l.process.log.GetConfirmedIndex() }

func (pipelineLog) ReadIndex(context.Context) (uint64, error) {
	return 0, errors.New("a simulated process cannot block; startRead models a linearizable read")
}

func (l pipelineLog) RequestConfirmation(index uint64, done func()) {
	l.process.world.statistics.ConfirmationCount++
	l.process.confirmations = append(l.process.confirmations, confirmationRequest{index, done})
	l.process.scheduleSoon(l.process.log.RequestComparison)
}

func (p *process) reportConfirmations() {
	for len(p.confirmations) > 0 && p.confirmations[0].index <= p.log.GetConfirmedIndex() {
		p.scheduleSoon(p.confirmations[0].done)
		p.confirmations = p.confirmations[1:]
	}
}
