package simulation

import (
	"context"
	"time"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/contract/evidence"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/testing/fault"
	"github.com/nerova-freight/ledger/internal/testing/fault/byzantine"
	"github.com/nerova-freight/ledger/ledger"
)

// agentRunner stands in for agent.Runner during one leadership term.
type agentRunner struct {
	*process
	core      *agent.Core
	startedAt time.Duration
	stepTimer timer
	// inputs wait for the next step.
	inputs []func(now time.Duration)
	// peers holds the agents that this one is connected to.
	peers []*agentRunner
	agentLoad
	// relays replaces peers while usesRelays is set.
	relays      []*relayConnection
	usesRelays  bool
	redialTimer timer
	// selectedRelays is the last agent.Output.Relays. All voters are dialed while it is nil.
	selectedRelays []string
	handshakeCount int
}

func (p *process) startAgent() {
	w := p.world
	options := agent.Options{
		ID: w.genesis.ID, Company: p.company.name,
		FindLastCheckpoint: p.findLastCheckpoint,
		GetKeys:            p.listUsableKeys,
		GetProposedCost:    p.pipeline.GetProposedCost,
		Engines:            []global.Factory{w.GlobalEngine},
		GetLinkStatus:      func(company string) link.Status { return p.agent.getLink(company).GetStatus() },
		Nonce:              w.random.Uint64(), GetWallTime: p.getWallTime, Logger: w.logger.With("node", p.name),
	}
	if w.FiltersClockSteps {
		var filter timing.StepFilter
		options.GetWallTime = func() time.Time {
			return filter.FilterTime(w.now, p.getWallTime(), time.UnixMilli(p.progress.SharedTime))
		}
	}
	if p.company.isFaulty {
		options.Interceptor = byzantine.New(func() fault.Byzantine { return p.company.behavior })
	} else {
		options.GetCheckedSlot = p.generation.GetSlotReader()
	}
	p.agent = &agentRunner{process: p, core: agent.NewCore(options), startedAt: w.now}
	p.agent.addInput(func(time.Duration) {})
	p.agent.followConfig(p.progress.Keyring.Config)
	w.statistics.AgentStartCount++
}

func (a *agentRunner) isRunning() bool { return a.agent == a }

func (a *agentRunner) addInput(input func(now time.Duration)) {
	if a.inputs = append(a.inputs, input); len(a.inputs) == 1 {
		a.scheduleSoon(a.runStep)
	}
}

// GetStatus implements pipeline.Agent.
func (a *agentRunner) GetStatus() agent.Status { return a.core.GetStatus() }

// HandleEvents implements pipeline.Agent.
func (a *agentRunner) HandleEvents(events ...agentlog.Event) {
	for _, event := range events {
		a.checkAnchor(event)
		if barrier, isBarrier := event.(agentlog.BarrierApplied); isBarrier {
			a.company.history.rows = barrier.Participants
		}
		a.addInput(func(now time.Duration) { a.core.HandleEvent(now, event) })
	}
}

func (a *agentRunner) runStep() {
	if !a.isRunning() || !a.acquireProcessor() {
		return
	}
	w, inputs := a.world, a.inputs
	now := w.now - a.startedAt
	a.inputs = nil
	for _, input := range inputs {
		input(now)
	}
	output, err := a.core.Step(now)
	if err != nil {
		w.fail("the agent of %s stopped: %v", a.name, err)
	}
	w.checkSuspensions(a)
	if output.Record != nil {
		if w.shouldDeliverRecord == nil || w.shouldDeliverRecord(a.node, output.Record) {
			w.rememberProposedRecord(a.company, output.Record)
			a.pipeline.AddAgentRecord(output.Record)
		}
	}
	a.pipeline.SetMinBatchInterval(output.BatchInterval)
	for _, frame := range output.Frames {
		a.sendFrame(frame)
	}
	if output.Relays != nil {
		a.selectedRelays = output.Relays
		a.dialRelays()
	}
	if output.Config != nil {
		a.followConfig(output.Config)
	}
	if output.CertifiedSize > 0 {
		a.pipeline.AnnounceCertificate(output.CertifiedSize)
	}
	for _, read := range output.Reads {
		a.scheduleSoon(func() {
			// A failed read still has a result, which the core expects.
			result, _ := agent.ServeRead(context.Background(), replica.SharedChain{Replica: a.replica}, read)
			a.addInput(func(now time.Duration) { a.core.CompleteRead(now, result) })
			w.statistics.FetchCount++
		})
	}
	for _, proof := range output.Evidence {
		w.checkEvidence(a.company, proof)
		transactions := []ledger.Transaction{{Contract: evidence.Name, Payload: proof.Encode()}}
		report := service.Request{ID: w.newRequestID(), Transactions: transactions}
		_ = a.service.Submit(report, callTimeout, func(service.Response, error) {})
	}
	a.stepTimer.arm(a.process, a.startedAt+output.Deadline, a.runStep)
}
