package node

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/nerova-freight/ledger/internal/company/pipeline"
	"github.com/nerova-freight/ledger/internal/frontend/monitor"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// newPipeline returns a pipeline that runs on this node's goroutines, company log and mesh.
func (n *node) newPipeline() *pipeline.Pipeline {
	n.stageMetrics = monitor.NewStageMetrics()
	return pipeline.New(pipeline.Options{
		NodeName: n.Config.Name, Contracts: n.Contracts, RequestWindow: time.Duration(n.Config.RequestIDWindow),
		MinCommitInterval: time.Duration(n.Config.MinCommitInterval), Logger: n.Logger,
		Scheduler: timing.SystemScheduler, Random: rand.New(systemRandom{}), Log: pipelineLog{n},
		Send:           func(peer string, header, body []byte) { n.mesh.SendWithPrefix(peer, channelPipeline, header, body) },
		StartFlush:     func(commit func() error) { n.group.Go(commit) },
		WakeSharedLane: func() { n.stateMachine.wakeSharedLane() },
		StartAgent:     n.startAgent, StopAgent: n.stopAgent, GetAgent: n.getAgent,
		FindCommonRules: n.findCommonRules, CheckWritable: n.disks.CheckSpace,
		DescribeStaleness: func() string { return n.generation.DescribeStaleness() },
		StageObserver:     n.stageMetrics,
	})
}

func (n *node) getAgent() pipeline.Agent {
	if runner := n.agent.Load(); runner != nil {
		return runner
	}
	return nil
}

// systemRandom is a rand.Source with no state that a snapshot of the machine could repeat.
type systemRandom struct{}

func (systemRandom) Uint64() uint64 {
	var value [8]byte
	_, _ = cryptorand.Read(value[:]) // It never fails.
	return binary.BigEndian.Uint64(value[:])
}

// pipelineLog implements pipeline.Log with the company log, which opens after the pipeline.
type pipelineLog struct{ node *node }

func (l pipelineLog) Propose(entry []byte) error       { return l.node.log.Propose(entry) }
func (l pipelineLog) NotifyClientActivity(peer string) { l.node.log.NotifyClientActivity(peer) }
func (l pipelineLog) GetProposedIndex() (uint64, bool) { return l.node.log.GetProposedIndex() }
func (l pipelineLog) GetConfirmedIndex() uint64        { return l.node.log.GetConfirmedIndex() }

func (l pipelineLog) ReadIndex(ctx context.Context) (uint64, error) { return l.node.log.ReadIndex(ctx) }

func (l pipelineLog) RequestConfirmation(index uint64, done func()) {
	go func() {
		if l.node.log.ConfirmState(l.node.ctx, index) == nil { // An error means that the node is stopping.
			done()
		}
	}()
}
