package intake

import (
	"cmp"
	"log/slog"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/pacing"
	"github.com/nerova-freight/ledger/internal/platform/stage"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// maxInlineBytes of requests are proposed on the goroutine that adds them.
const maxInlineBytes = 16 << 10

// Options configure an Intake.
type Options struct {
	// Propose hands an entry to the company log without blocking.
	Propose       func(entry []byte) error
	RequestWindow time.Duration
	// MinInterval raises the least interval between paced entries.
	MinInterval time.Duration
	// GetExcessDebt, unless nil, returns the argument of Core.SetExcessDebt. It must not call the Intake.
	GetExcessDebt func() time.Duration
	// FixedFragmentBytes, DrawNonce, GetCostLimits and GetQueueing are those of the Core.
	FixedFragmentBytes int
	DrawNonce          func() uint64
	GetCostLimits      func() CostLimits
	GetQueueing        func() pacing.Queueing
	// Scheduler defaults to timing.SystemScheduler.
	Scheduler timing.Scheduler
	Logger    *slog.Logger
}

// Intake drives a Core, which documents the methods. It is safe for concurrent use.
type Intake struct {
	options Options

	mutex sync.Mutex
	core  Core
	timer timing.Timer
	// isProposing reports that an entry is being encoded without the mutex.
	isProposing bool
}

// New returns the Intake of a node that does not lead.
func New(options Options) *Intake {
	options.Scheduler = cmp.Or(options.Scheduler, timing.SystemScheduler)
	intake := &Intake{
		options: options, core: Core{RequestWindow: options.RequestWindow, MinInterval: options.MinInterval},
	}
	intake.timer = options.Scheduler.NewTimer(intake.handleDeadline)
	intake.core.FixedFragmentBytes, intake.core.DrawNonce = options.FixedFragmentBytes, options.DrawNonce
	intake.core.GetCostLimits, intake.core.GetQueueing = options.GetCostLimits, options.GetQueueing
	return intake
}

// SetLeader reports the start or end of a leadership term.
func (i *Intake) SetLeader(isLeader bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.core.SetLeader(i.options.Scheduler.GetTime(), isLeader)
}

// GetProposedCost is Core.GetProposedCost.
func (i *Intake) GetProposedCost() int64 {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.core.GetProposedCost()
}

// AddRequest queues request records.
func (i *Intake) AddRequest(messageID uint64, records []byte) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	isAdded := i.core.AddRequest(messageID, records)
	i.scheduleEntries()
	return isAdded
}

// AddRetries queues shared requests that the log holds already.
func (i *Intake) AddRetries(messageID uint64, records []byte) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.core.AddRetries(messageID, records)
	i.scheduleEntries()
}

// AddAgentRecord queues an agent record.
func (i *Intake) AddAgentRecord(record []byte) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.core.AddAgentRecord(record)
	i.scheduleEntries()
}

// SetMinBatchInterval sets the least time between two entries with shared requests.
func (i *Intake) SetMinBatchInterval(interval time.Duration) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.core.SetMinBatchInterval(interval)
}

// AddLaneRecords queues records of the replica.
func (i *Intake) AddLaneRecords(records [][]byte) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.core.AddLaneRecords(records)
	i.scheduleEntries()
}

// HandleApplied reports that an entry with records is about to be applied.
func (i *Intake) HandleApplied() stage.Entry {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	proposed := i.core.HandleApplied(i.options.Scheduler.GetTime())
	i.armTimer() // The caller has the entry to apply.
	return proposed
}

// FinishApply reports that the entry of the last HandleApplied is applied.
func (i *Intake) FinishApply() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.core.FinishApply()
	i.armTimer()
}

func (i *Intake) handleDeadline() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.timer.Disarm()
	i.proposeDueEntries()
}

func (i *Intake) armTimer() {
	if deadline, hasDeadline := i.core.GetDeadline(); hasDeadline && !i.isProposing {
		i.timer.Arm(deadline)
	}
}

// scheduleEntries leaves large entries to the timer's goroutine, so that their
// compression does not hold up the caller's connection.
func (i *Intake) scheduleEntries() {
	if i.core.lane.byteCount+i.core.private.byteCount+i.core.shared.byteCount > maxInlineBytes {
		i.armTimer()
	} else {
		i.proposeDueEntries()
	}
}

// proposeDueEntries proposes what is due, and arms the timer for the rest. It
// releases the mutex while it proposes.
func (i *Intake) proposeDueEntries() {
	for !i.isProposing {
		now := i.options.Scheduler.GetTime()
		if i.options.GetExcessDebt != nil && i.core.HasOrdinaryRequests() {
			i.core.SetExcessDebt(now, i.options.GetExcessDebt())
		}
		proposal, isDue := i.core.TakeProposal(now)
		if !isDue {
			i.armTimer()
			return
		}
		i.isProposing = true
		i.mutex.Unlock()
		err := i.options.Propose(proposal.Encode(i.options.Scheduler.GetWallTime()))
		i.mutex.Lock()
		i.isProposing = false
		if err != nil {
			i.options.Logger.Debug("the company log refused an entry", "error", err)
			i.core.HandleRefusal()
		}
	}
}
