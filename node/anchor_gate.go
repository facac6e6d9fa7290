package node

import (
	"slices"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

// anchorGate keeps an anchor from the agent until the other nodes have confirmed the effects of each custom
// private contract before it. The shared chain keeps an anchor for good, so that of a leader with other contract
// code would fail every later audit. Built-in contracts are equal on all nodes, and cause no wait.
type anchorGate struct {
	// requiredIndex is the last log index at which a custom private contract may have run.
	requiredIndex uint64
	// runner receives held, in order.
	runner       *agent.Runner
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
func (m *stateMachine) passEventsToAgentLocked(output replica.Output) {
	gate := &m.anchorGate
	if output.RanCustomContract {
		gate.requiredIndex = output.Progress.AppliedIndex
	}
	if runner := m.agent.Load(); runner != gate.runner {
		gate.runner, gate.held = runner, nil
		if len(output.Progress.Rules.Contracts) > 0 {
			gate.requiredIndex = output.Progress.AppliedIndex // One may have run before the node started.
		}
	}
	if gate.runner == nil || len(output.Agent) == 0 {
		return
	}
	isConfirmed := gate.requiredIndex <= m.log.GetConfirmedIndex()
	if len(gate.held) == 0 && (isConfirmed || !slices.ContainsFunc(output.Agent, hasAnchor)) {
		gate.runner.HandleEvents(output.Agent...)
		return
	}
	gate.held = append(gate.held, heldEvents{gate.requiredIndex, slices.Clone(output.Agent)})
	if !gate.isConfirming {
		gate.isConfirming = true
		go m.releaseConfirmedEvents()
	}
}

func (m *stateMachine) releaseConfirmedEvents() {
	gate := &m.anchorGate
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for len(gate.held) > 0 {
		index := gate.held[0].requiredIndex
		m.mutex.Unlock()
		err := m.log.ConfirmState(m.ctx, index)
		m.mutex.Lock()
		if err != nil {
			return // The node is stopping.
		}
		for ; len(gate.held) > 0 && gate.held[0].requiredIndex <= index; gate.held = gate.held[1:] {
			gate.runner.HandleEvents(gate.held[0].events...)
		}
	}
	gate.isConfirming = false
}
