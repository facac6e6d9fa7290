package admission

import (
	"cmp"
	"math"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

// pendingOverheadBytes is charged for each request's bookkeeping.
const pendingOverheadBytes = 512

// A scope is overloaded while it makes progress, but has calls older than its delayLimits. Refusing new
// calls then keeps the backlog short enough to end soon after the overload (journal/admission.md). A
// stalled scope takes calls up to PendingBytes, since they commit when the outage ends.
var delayLimits = [...]Limit{contract.Private: PrivateDelay, contract.Shared: SharedDelay}

// A scope is stalled after its stallTimeouts without an applied call. The private one ends before a silent leader
// could make a call too old.
var stallTimeouts = [...]time.Duration{contract.Private: 300 * time.Millisecond, contract.Shared: time.Second}

// minBacklogBytes of each scope are admitted at any delay, so that long round trips alone refuse nothing.
var minBacklogBytes = [...]int{contract.Private: 1 << 20, contract.Shared: 2 << 20}

const (
	// maxAllowanceBytes is twice the private bytes that a leader can have in flight.
	maxAllowanceBytes = 8 << 20
	// allowancePerAgentByte exceeds 1 because a block is also received, executed and written to the shared chain.
	allowancePerAgentByte = 4
	// allowanceHalfLife covers that work, which continues between the block's log entries.
	allowanceHalfLife = 2 * time.Second
	// maxAllowanceDelay is the longest delay that blocks can explain. On slow links, the allowance alone would queue
	// every write of a real overload until its timeout.
	maxAllowanceDelay = 1500 * time.Millisecond
)

// Backlog measures the unanswered writes of one scope on one node. It is passive.
type Backlog struct {
	Scope contract.Scope
	// LastApplyTime is when the log last applied one of the writes. The owner sets it.
	LastApplyTime time.Time

	pendingBytes int
	// delay is how long the oldest write had waited for this leader at the last MeasureDelay, or 0 in a stall.
	delay time.Duration
	// recentBytes is about the size of the writes that were answered within the scope's delay limit.
	recentBytes int
	// allowanceBytes, as of allowanceTime, is the backlog that the consortium's recent blocks can explain. They use the
	// same log, disk and processors as private writes, so their delay is no overload by the company's own clients.
	allowanceBytes int
	allowanceTime  time.Time
}

// GetPendingBytes returns the charge of the unanswered writes.
func (b *Backlog) GetPendingBytes() int { return b.pendingBytes }

func (b *Backlog) getAllowance(now time.Time) int {
	return int(float64(b.allowanceBytes) * math.Exp2(-float64(now.Sub(b.allowanceTime))/float64(allowanceHalfLife)))
}

// RecordAgentBytes takes the replica.Output.AgentBytes of each log entry, for the private scope.
func (b *Backlog) RecordAgentBytes(now time.Time, byteCount int) {
	if byteCount > 0 {
		b.allowanceBytes, b.allowanceTime = min(b.getAllowance(now)+allowancePerAgentByte*byteCount, maxAllowanceBytes), now
	}
}

// MeasureDelay takes the wait of the oldest write, once in each interval.
func (b *Backlog) MeasureDelay(now time.Time, oldestDelay, interval time.Duration) {
	b.recentBytes -= b.recentBytes / int(delayLimits[b.Scope].GetDuration()/interval)
	if b.delay = oldestDelay; now.Sub(b.LastApplyTime) >= stallTimeouts[b.Scope] {
		b.delay = 0
	}
}

// CheckDelay refuses a write if the scope is overloaded. waitingBytes of earlier writes have not reached AdmitWrite.
func (b *Backlog) CheckDelay(now time.Time, progress *replica.Progress, waitingBytes int) error {
	err := delayLimits[b.Scope].CheckDuration(b.delay)
	if err == nil {
		return nil
	}
	backlogBytes, allowedBytes := b.pendingBytes, 0
	if b.Scope == contract.Shared {
		backlogBytes = max(backlogBytes, progress.OutboxBytes)
	}
	if b.delay <= maxAllowanceDelay {
		allowedBytes = b.getAllowance(now)
	}
	if b.pendingBytes+waitingBytes-allowedBytes > b.recentBytes &&
		backlogBytes+waitingBytes-allowedBytes > minBacklogBytes[b.Scope] {
		return err
	}
	return nil
}

// AdmitWrite charges a write of recordBytes until FinishWrite, or refuses it. isUrgent is set for governance.
func (b *Backlog) AdmitWrite(progress *replica.Progress, recordBytes int, isUrgent bool) error {
	divisor := 1
	if isUrgent {
		divisor = 2
	}
	err := PendingBytes.CheckUsage(b.pendingBytes/divisor + 1)
	if b.Scope == contract.Shared {
		err = cmp.Or(OutboxBytes.CheckUsage(progress.OutboxBytes/divisor+1),
			OutboxBatches.CheckUsage(progress.OutboxBatchCount/divisor+1), err)
	}
	if err == nil {
		b.pendingBytes += recordBytes + pendingOverheadBytes
	}
	return err
}

// FinishWrite ends the charge of an answered write.
func (b *Backlog) FinishWrite(recordBytes int) {
	b.pendingBytes -= recordBytes + pendingOverheadBytes
	b.recentBytes += recordBytes + pendingOverheadBytes
}
