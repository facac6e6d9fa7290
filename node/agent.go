package node

import (
	"context"
	"crypto/ed25519"
	"errors"
	"time"

	"github.com/google/uuid"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/evidence"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	evidenceTimeout       = time.Minute
	evidenceRetryInterval = time.Second
)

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
			GetKeys: func(config *consortium.Config) []ed25519.PrivateKey { return n.waitForEpochKeys(ctx, config) },
			Engines: n.Extensions.ListGlobalEngines(),
			Nonce:   systemRandom{}.Uint64(), Interceptor: interceptor, Logger: n.Logger,
			GetEntryInterval: n.pipeline.GetPacingInterval,
			GetSaturation:    n.pipeline.GetSaturation,
			GetProposedCost:  n.pipeline.GetProposedCost,
			CostModel:        contract.NewCostModel(n.Extensions.ListContracts()...), GetLinkStatus: n.getLinkStatus,
			GetWallTime: n.getBlockTime, FindLastCheckpoint: n.findServedCheckpoint,
			GetCheckedSlot: n.generation.GetSlotReader(), IsReplayPaused: n.skipper.isReplayPaused,
			Stages: n.pipeline.GetStages(),
		},
		Propose:          n.pipeline.AddAgentRecord,
		HandleCertified:  n.pipeline.AnnounceCertificate,
		Send:             n.sendToCompany,
		SetBatchInterval: n.pipeline.SetMinBatchInterval,
		SetMembers:       n.setLinkMembers,
		SubmitEvidence:   func(proof consortium.Evidence) { go n.submitEvidence(ctx, proof) },
		Chain:            replica.SharedChain{Replica: n.replica},
	})
	n.agent.Store(runner)
	n.activateConnections(term, runner)
	stopped := make(chan struct{})
	n.leadership.stopAgent = func() {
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
		n.deactivateConnections()
		n.leadership.stopAgent()
	}
}

// submitEvidence commits proof to the shared chain, unless the chain holds
// evidence against that key already. It retries until ctx ends.
func (n *node) submitEvidence(ctx context.Context, proof consortium.Evidence) {
	n.Logger.Warn("a company signed conflicting statements", "accused", proof.Company)
	request := service.Request{
		ID:           uuid.NewString(),
		Transactions: []ledger.Transaction{{Contract: evidence.Name, Payload: proof.Encode()}},
	}
	for {
		isSettled := false
		err := n.service.Query(ctx, service.Consistency{}, func(query *replica.Query) error {
			isSettled = evidence.IsRecorded(query.GetState(evidence.Name), query.GetProgress().Keyring.Config, proof.Company)
			return nil
		})
		if err == nil && !isSettled {
			var response service.Response
			response, err = n.service.SubmitAndWait(ctx, request, evidenceTimeout)
			isSettled = err == nil && !response.IsPending
		}
		if isSettled || errors.Is(err, service.ErrInvalid) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(evidenceRetryInterval):
		}
	}
}
