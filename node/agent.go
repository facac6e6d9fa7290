package node

import (
	"context"
	"crypto/ed25519"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/leadership"
)

// openLeadership follows openRouter.
func (n *node) openLeadership() {
	n.blockClock = &leadership.BlockClock{NodeName: n.Config.Name, Service: n.service, GetAgent: n.agent.Load}
	n.blockClock.GetTime() // Steps are measured from the first reading.
	n.leadership = leadership.NewMonitor(leadership.MonitorOptions{
		Config: n.Config, Service: n.service, Log: n.log, Mesh: n.mesh, Link: n.link, GetAgent: n.agent.Load,
		ReachesRelays: n.router.ReachesRelays, RecordUtilization: n.pipeline.GetMeter().RecordUtilization,
		CountClients: func() int { return n.server.CountConnections() }, IsDiskFull: n.disks.IsOwnDiskFull, Logger: n.Logger,
	})
}

// startAgent makes this node speak for its company until stopAgent.
func (n *node) startAgent(term uint64) {
	ctx, cancel := context.WithCancel(n.ctx)
	var interceptor agent.Interceptor
	if n.faults != nil {
		interceptor = n.faults.NewInterceptor()
	}
	runner := agent.NewRunner(agent.RunnerOptions{
		Options: agent.Options{
			ID: n.Genesis.ComputeID(), Company: n.Config.Company,
			GetKeys: func(config *consortium.Config) []ed25519.PrivateKey { return n.keys.WaitForEpochKeys(ctx, config) },
			Engines: n.Extensions.ListGlobalEngines(),
			Nonce:   systemRandom{}.Uint64(), Interceptor: interceptor, Logger: n.Logger,
			GetQueueing:     n.pipeline.GetQueueing,
			GetProposedCost: n.pipeline.GetProposedCost,
			CostModel:       contract.NewCostModel(n.Extensions.ListContracts()...), GetLinkStatus: n.router.GetLinkStatus,
			GetWallTime: n.blockClock.GetTime, FindLastCheckpoint: n.router.FindServedCheckpoint,
			GetCheckedSlot: n.generation.GetSlotReader(), IsReplayPaused: n.skipper.IsReplayPaused,
			Stages: n.pipeline.GetStages(),
		},
		Propose:          n.pipeline.AddAgentRecord,
		HandleCertified:  n.pipeline.AnnounceCertificate,
		Send:             n.router.Send,
		SetBatchInterval: n.pipeline.SetMinBatchInterval,
		SetMembers:       n.contacts.SetMembers,
		SetRelays:        n.router.SetRelays,
		SubmitEvidence: func(proof consortium.Evidence) {
			n.Logger.Warn("a company signed conflicting statements", "accused", proof.Company)
			go leadership.SubmitEvidence(ctx, n.service, proof)
		},
		Chain: replica.SharedChain{Replica: n.replica},
	})
	n.agent.Store(runner)
	n.router.Activate(term, runner)
	n.skipper.BeginTerm(ctx, runner)
	stopped := make(chan struct{})
	n.cancelAgent = func() {
		cancel()
		<-stopped
	}
	n.group.Go(func() error {
		defer close(stopped)
		return runner.Run(ctx)
	})
	go n.readiness.Run(ctx)
	go n.committer.SubmitClaims(ctx, n.service)
	go n.committer.RequestIdlePoints(ctx, n.service)
}

func (n *node) stopAgent() {
	if n.agent.Swap(nil) != nil {
		n.router.Deactivate()
		n.cancelAgent()
	}
}
