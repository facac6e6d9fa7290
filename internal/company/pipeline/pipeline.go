// Package pipeline is the write path of one node. It forwards requests to the leader, proposes them there, applies the
// committed entries, flushes the replica and responds to the clients.
//
// A Pipeline is passive: it owns no goroutine, clock, file or socket. Package node and the simulator are its drivers.
//
// Its stages run in parallel, so each has a mutex. They are taken in this order: Pipeline.mutex (apply and flush), then
// that of the service (forward and respond) or that of the intake (propose). Those two release theirs before they call
// another stage or the log.
package pipeline

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/intake"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/platform/pacing"
	"github.com/nerova-freight/ledger/internal/platform/stage"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// TickInterval is how often the driver calls Tick.
const TickInterval = 250 * time.Millisecond

// quotaBurst is the debt up to which a proposer orders a company's batches at once.
const quotaBurst = time.Second

// Log is the company log; companylog.Log documents the methods.
type Log interface {
	Propose(entry []byte) error
	GetProposedIndex() (index uint64, isKnown bool)
	NotifyClientActivity(node string)
	ReadIndex(ctx context.Context) (uint64, error)
	GetConfirmedIndex() uint64
	// RequestConfirmation calls done, as a task of its own, once GetConfirmedIndex has reached index.
	RequestConfirmation(index uint64, done func())
}

// Agent is the agent of one leadership term; agent.Runner documents the methods.
type Agent interface {
	HandleEvents(events ...agentlog.Event)
	GetStatus() agent.Status
}

// Options configure a Pipeline. Only StopAgent and Log.ReadIndex may block.
type Options struct {
	NodeName      string
	Contracts     execution.Registry
	RequestWindow time.Duration
	// MinCommitInterval and FixedFragmentBytes are MinInterval and FixedFragmentBytes of intake.Core.
	MinCommitInterval  time.Duration
	FixedFragmentBytes int
	Logger             *slog.Logger

	Scheduler timing.Scheduler
	// Random is used only by New and HandleStatus.
	Random *rand.Rand
	Log    Log
	// Send passes the concatenation of header and body to Receive on another node. The message may be lost.
	Send func(node string, header, body []byte)
	// StartFlush runs commit like a task of the Scheduler. An error must stop the node.
	StartFlush func(commit func() error)
	// WakeSharedLane asks the driver to call TakeSharedTask.
	WakeSharedLane func()
	// StartAgent starts the agent of a leadership term, and StopAgent stops it if there is one.
	StartAgent func(term uint64)
	StopAgent  func()
	// GetAgent returns nil unless this node leads.
	GetAgent func() Agent
	// FindCommonRules returns the newest versions that every node of the company supports.
	FindCommonRules func() replica.Rules
	// CheckWritable is that of service.Options.
	CheckWritable func() error
	// DescribeStaleness is that of service.Options.
	DescribeStaleness func() string
	// StageObserver, unless nil, receives the times of the stages of a sample of the writes.
	StageObserver stage.Observer
	// ObserveOutput, unless nil, receives each output of the replica before the other stages do. entry is the zero
	// value unless output is that of a log entry.
	ObserveOutput func(entry companylog.Entry, output replica.Output)
}

// Pipeline connects the service, the intake and the replica. It is safe for concurrent use.
type Pipeline struct {
	// flushDemandBits holds the float64 that GetFlushDemand returns.
	flushDemandBits atomic.Uint64
	isFlushPending  atomic.Bool
	// quotaExceededTickCount counts the calls of Tick at which the company's debt exceeded quotaBurst.
	quotaExceededTickCount atomic.Int64

	options    Options
	service    *service.Service
	intake     *intake.Intake
	replica    *replica.Replica
	preparer   entryPreparer
	unresolved unresolvedMessages

	largeRequests largeRequests
	stages        *stage.Tracker
	meter         pacing.Meter

	// mutex serializes the calls of the replica, and guards the next fields. Nobody waits for a flush or a SharedTask
	// while holding it.
	mutex      sync.Mutex
	flusher    flusher
	sharedLane sharedLane
	anchorGate anchorGate
}

// New returns a Pipeline that needs Attach.
func New(options Options) *Pipeline {
	p := &Pipeline{options: options, flusher: newFlusher(options.Scheduler.GetTime(), options.Random.Float64())}
	p.unresolved.isHeld = map[uint64]bool{}
	if options.StageObserver != nil {
		p.stages = stage.NewTracker(options.StageObserver, options.Scheduler.GetTime)
	}
	p.service = service.New(service.Options{
		NodeName: options.NodeName, Contracts: options.Contracts, RequestWindow: options.RequestWindow,
		Scheduler: options.Scheduler, Send: p.sendRequests, ReadIndex: options.Log.ReadIndex,
		SendInquiry: p.sendInquiry, BaseMessageID: options.Random.Uint64() >> 1,
		CheckWritable: options.CheckWritable, GetQuotaStatus: p.getQuotaStatus,
		DescribeStaleness: options.DescribeStaleness, Stages: p.stages,
	})
	p.intake = intake.New(intake.Options{
		Propose: options.Log.Propose, GetExcessDebt: p.service.GetExcessDebt, Scheduler: options.Scheduler,
		RequestWindow: options.RequestWindow, MinInterval: options.MinCommitInterval,
		FixedFragmentBytes: options.FixedFragmentBytes, Logger: options.Logger,
		DrawNonce:     func() uint64 { return options.Random.Uint64() | 1 },
		GetCostLimits: newCostLimitReader(p.service, options.Contracts), GetQueueing: p.meter.GetQueueing,
	})
	return p
}

// GetService returns the stage that clients call.
func (p *Pipeline) GetService() *service.Service { return p.service }

// Attach gives the pipeline its replica; see service.Service.Attach.
func (p *Pipeline) Attach(attached *replica.Replica) error {
	p.replica = attached
	p.preparer.prepareEntry, p.preparer.startTask = attached.PrepareEntry, p.options.Scheduler.StartTask
	return p.service.Attach(attached)
}

// HandleStatus takes each status of the company log, one at a time.
func (p *Pipeline) HandleStatus(status companylog.Status) {
	if p.service.GetView().IsLeaderChange(status) {
		p.options.Logger.Info("leader changed", "leader", status.Leader, "term", status.Term)
		isLeader := status.Leader == p.options.NodeName
		p.options.StopAgent()
		p.intake.SetLeader(isLeader)
		p.largeRequests.clearEntries()
		p.stages.HandleLeaderChange()
		if isLeader {
			p.options.StartAgent(status.Term)
		}
	}
	p.service.HandleStatus(status)
	p.proposeActivation() // A new company's first writes should have the latest rules.
}

// proposeActivation makes the leader raise the active rules to the versions that all nodes support.
func (p *Pipeline) proposeActivation() {
	if !p.service.IsLeader() {
		return
	}
	if raised, isChanged := p.service.GetProgress().Rules.Raise(p.options.FindCommonRules()); isChanged {
		p.intake.AddLaneRecords([][]byte{replica.EncodeActivationRecord(raised)})
	}
}

// AddAgentRecord implements agent.RunnerOptions.Propose.
func (p *Pipeline) AddAgentRecord(record []byte) { p.intake.AddAgentRecord(record) }

// GetMeter returns the meter that paces the entries. The driver gives it its samples.
func (p *Pipeline) GetMeter() *pacing.Meter { return &p.meter }

// GetQueueing implements agent.Options.GetQueueing.
func (p *Pipeline) GetQueueing() time.Duration {
	return max(p.meter.GetQueueing().GetSlotDelay(), p.options.MinCommitInterval)
}

// SetMinBatchInterval implements agent.RunnerOptions.SetBatchInterval.
func (p *Pipeline) SetMinBatchInterval(interval time.Duration) {
	p.intake.SetMinBatchInterval(interval)
}

// GetQuotaExceededTime returns for how long the company's batches have waited for a quota since the node started.
func (p *Pipeline) GetQuotaExceededTime() time.Duration {
	return time.Duration(p.quotaExceededTickCount.Load()) * TickInterval
}

// Tick performs the periodic duties. checkSharedContract fails if a call of a shared contract hangs.
func (p *Pipeline) Tick(checkSharedContract func() error) error {
	p.proposeActivation()
	p.finishTraces()
	if p.service.Quota.GetDebt(p.options.Scheduler.GetTime(), p.service.GetProgress()) > quotaBurst {
		p.quotaExceededTickCount.Add(1)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.passResolvedMessagesLocked()
	p.replica.ExpireFlushBarrier()
	p.flushIfIdleLocked()
	p.options.WakeSharedLane()
	if hang := checkSharedContract(); hang != nil {
		return p.finishStepLocked(p.replica.ReportHang(hang))
	}
	if progress := p.service.GetProgress(); progress.Executed.Slot > progress.Applied.Slot {
		return p.finishStepLocked(p.replica.RepeatLostMarkers())
	}
	return nil
}
