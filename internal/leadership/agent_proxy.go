package leadership

import (
	"context"
	"errors"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/network/peercall"
)

// heldBatchesService responds with the result of agent.Core.ListHeldBatches.
var heldBatchesService = peercall.Service[peercall.None, map[string]wire.HeldBatch]{
	Name: "held-batches", Timeout: 5 * time.Second, MaxBytes: 16 << 20,
}

var errNoAgent = errors.New("the node runs no agent")

// ProxyOptions are what an AgentProxy reads and calls.
type ProxyOptions struct {
	NodeName string
	Service  *service.Service
	Mesh     peercall.Network
	// GetAgent returns nil unless the node leads.
	GetAgent func() *agent.Runner
	// SendAttachment passes attachment to AgentProxy.AddAttachment on the node called leader.
	SendAttachment func(leader string, attachment []byte)
}

// AgentProxy reaches the company's agent from any of its nodes.
type AgentProxy struct{ ProxyOptions }

// NewAgentProxy must be called before the mesh runs.
func NewAgentProxy(options ProxyOptions) *AgentProxy {
	p := &AgentProxy{options}
	heldBatchesService.Handle(p.Mesh, p.listHeldBatches)
	idleSlotService.Handle(p.Mesh, p.waitForIdleSlot)
	return p
}

// callLeader calls target at the leader. handler serves it if that is this node, or there is none.
func callLeader[Response any](
	ctx context.Context, p *AgentProxy, target peercall.Service[peercall.None, Response],
	handler func(context.Context, string, peercall.None) (Response, error),
) (Response, error) {
	if leader := p.Service.GetView().Leader; leader != "" && leader != p.NodeName {
		return target.Call(ctx, p.Mesh, leader, peercall.None{})
	}
	ctx, cancel := context.WithTimeout(ctx, target.Timeout)
	defer cancel()
	return handler(ctx, p.NodeName, peercall.None{})
}

// FetchHeldBatches returns the result of agent.Core.ListHeldBatches, or nil if the agent does not answer.
func (p *AgentProxy) FetchHeldBatches(ctx context.Context) map[string]wire.HeldBatch {
	heldBatches, _ := callLeader(ctx, p, heldBatchesService, p.listHeldBatches) // The relay asks again.
	return heldBatches
}

func (p *AgentProxy) listHeldBatches(
	ctx context.Context, _ string, _ peercall.None,
) (map[string]wire.HeldBatch, error) {
	if runner := p.GetAgent(); runner != nil {
		return runner.ListHeldBatches(ctx), nil
	}
	return nil, errNoAgent
}

// ForwardAttachment implements relay.Options.Forward.
func (p *AgentProxy) ForwardAttachment(attachment []byte) {
	if leader := p.Service.GetView().Leader; leader == p.NodeName {
		p.AddAttachment(attachment)
	} else {
		p.SendAttachment(leader, attachment)
	}
}

// AddAttachment passes a participant's batch to this node's agent. The participant repeats one that is dropped.
func (p *AgentProxy) AddAttachment(encoded []byte) {
	attachment, err := wire.DecodeAttachment(encoded)
	if runner := p.GetAgent(); runner != nil && err == nil {
		runner.AddAttachment(attachment)
	}
}
