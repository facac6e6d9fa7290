package pipeline

import (
	"slices"

	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

// anchorGate keeps an anchor from the agent until the other nodes have confirmed the effects of each custom
// private contract before it. The shared chain keeps an anchor for good, so that of a leader with other contract
// code would fail every later audit. Built-in contracts are equal on all nodes, and cause no wait.
type anchorGate struct {
	// requiredIndex is the last log index at which a custom private contract may have run.
	requiredIndex uint64
	// agent receives held, in order.
	agent        Agent
	held         []heldEvents
	isConfirming bool
}

type heldEvents struct {
	requiredIndex uint64
	events        []agentlog.Event
}

func hasAnchor(event agentlog.Event) bool {
	switch event.(type) {
	case agentlog.RecordApplied, agentlog.SlotApplied:
		return false
	}
	return true
}

// passEventsToAgentLocked delivers or holds the agent's events of output.
func (p *Pipeline) passEventsToAgentLocked(output replica.Output) {
	gate := &p.anchorGate
	if output.RanCustomContract {
		gate.requiredIndex = output.Progress.AppliedIndex
	}
	if current := p.options.GetAgent(); current != gate.agent {
		gate.agent, gate.held = current, nil
		if len(output.Progress.Rules.Contracts) > 0 {
			gate.requiredIndex = output.Progress.AppliedIndex // One may have run before the node started.
		}
	}
	if gate.agent == nil || len(output.Agent) == 0 {
		return
	}
	isConfirmed := gate.requiredIndex <= p.options.Log.GetConfirmedIndex()
	if len(gate.held) == 0 && (isConfirmed || !slices.ContainsFunc(output.Agent, hasAnchor)) {
		gate.agent.HandleEvents(output.Agent...)
		return
	}
	gate.held = append(gate.held, heldEvents{gate.requiredIndex, slices.Clone(output.Agent)})
	p.requestConfirmationLocked()
}

func (p *Pipeline) requestConfirmationLocked() {
	if gate := &p.anchorGate; !gate.isConfirming && len(gate.held) > 0 {
		gate.isConfirming = true
		index := gate.held[0].requiredIndex
		p.options.Log.RequestConfirmation(index, func() { p.releaseConfirmedEvents(index) })
	}
}

func (p *Pipeline) releaseConfirmedEvents(confirmedIndex uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	gate := &p.anchorGate
	for ; len(gate.held) > 0 && gate.held[0].requiredIndex <= confirmedIndex; gate.held = gate.held[1:] {
		gate.agent.HandleEvents(gate.held[0].events...)
	}
	gate.isConfirming = false
	p.requestConfirmationLocked()
}
