package service

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxPendingBytes bounds the unanswered requests of each scope, so that
	// stalled shared writes leave room for private ones.
	maxPendingBytes = 32 << 20
	// pendingOverheadBytes is charged for each request's bookkeeping.
	pendingOverheadBytes = 512
	// maxPendingSharedCount leaves 4,096 of the server's 65,536 call slots to private writes and reads. Urgent
	// requests have twice maxPendingBytes, which alone would admit more calls than there are slots.
	maxPendingSharedCount = 61_440
	// maxOutboxBytes and maxOutboxBatchCount bound the shared writes that wait
	// for the other companies.
	maxOutboxBytes      = 32 << 20
	maxOutboxBatchCount = 20_000
)

// A scope is overloaded while it makes progress, but has calls older than its maxBacklogDelays. Refusing new
// calls then keeps the backlog short enough to end soon after the overload (journal/admission.md). A
// stalled scope takes calls up to the limits above, since they commit when the outage ends.
var maxBacklogDelays = [...]time.Duration{contract.Private: 400 * time.Millisecond, contract.Shared: time.Second}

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

// blockAllowance is the private backlog that the consortium's recent blocks can explain. They use the same log, disk
// and processors as private writes, so the delay that they cause is no overload by the company's own clients.
type blockAllowance struct {
	byteCount  int
	updateTime time.Time
}

func (a blockAllowance) getBytes(now time.Time) int {
	return int(float64(a.byteCount) * math.Exp2(-float64(now.Sub(a.updateTime))/float64(allowanceHalfLife)))
}

// RecordAgentBytes takes the replica.Output.AgentBytes of each log entry.
func (c *Core) RecordAgentBytes(now time.Time, byteCount int) {
	if byteCount > 0 {
		allowedBytes := c.allowance.getBytes(now) + allowancePerAgentByte*byteCount
		c.allowance = blockAllowance{min(allowedBytes, maxAllowanceBytes), now}
	}
}

func (c *Core) measureBacklogs(now time.Time) {
	for _, scope := range []contract.Scope{contract.Private, contract.Shared} {
		state := &c.scopes[scope]
		state.backlogDelay = 0
		state.recentBytes -= state.recentBytes / int(maxBacklogDelays[scope]/checkInterval)
		oldest := slices.IndexFunc(
			c.calls,
			func(call *Call) bool { return call.scope == scope && !call.needsSharedRows },
		)
		if oldest >= 0 && now.Sub(state.lastApplyTime) < stallTimeouts[scope] {
			state.backlogDelay = min(now.Sub(c.calls[oldest].startTime), now.Sub(c.changeTime))
		}
	}
}

func (c *Core) checkCapacity(now time.Time, call *Call) error {
	state, progress := &c.scopes[call.scope], c.progress
	backlogBytes, limitFactor := state.pendingBytes, 1
	if call.isUrgent {
		limitFactor = 2
	}
	if call.scope == contract.Shared {
		// An added company is not a member on its own nodes until it has caught up, so a retry can succeed.
		if config := progress.Keyring.Config; config.FindMember(progress.Company) < 0 {
			membership := "not a member"
			if config.GetAnyMember(progress.Company) != nil {
				membership = "a non-voting member"
			}
			return fmt.Errorf("%w for shared writes: %s is %s in epoch %d",
				ErrUnavailable, progress.Company, membership, config.Epoch)
		}
		if progress.OutboxBytes >= limitFactor*maxOutboxBytes ||
			progress.OutboxBatchCount >= limitFactor*maxOutboxBatchCount {
			return fmt.Errorf("%w: %d batches of %d bytes already wait for the other companies",
				ErrOverloaded, progress.OutboxBatchCount, progress.OutboxBytes)
		}
		if state.pendingCount >= maxPendingSharedCount {
			return fmt.Errorf("%w: %d shared requests are in flight, limit %d",
				ErrOverloaded, state.pendingCount, maxPendingSharedCount)
		}
		backlogBytes = max(backlogBytes, progress.OutboxBytes)
	}
	if state.pendingBytes >= limitFactor*maxPendingBytes {
		return fmt.Errorf("%w: %d bytes of requests are in flight, limit %d",
			ErrOverloaded, state.pendingBytes, maxPendingBytes)
	}
	if state.backlogDelay <= maxBacklogDelays[call.scope] || call.isUrgent {
		return nil
	}
	allowedBytes := 0
	if call.scope == contract.Private && state.backlogDelay <= maxAllowanceDelay {
		allowedBytes = c.allowance.getBytes(now)
	}
	if state.pendingBytes-allowedBytes > state.recentBytes && backlogBytes-allowedBytes > minBacklogBytes[call.scope] {
		return fmt.Errorf("%w: %d bytes of requests have waited up to %s",
			ErrOverloaded, backlogBytes, state.backlogDelay.Round(time.Millisecond))
	}
	return nil
}

// isUrgent reports whether transactions are all of control contracts, which a bulk load must not keep out.
func isUrgent(transactions []ledger.Transaction) bool {
	return len(transactions) > 0 && !slices.ContainsFunc(transactions, func(transaction ledger.Transaction) bool {
		return !contract.IsControlContract(transaction.Contract)
	})
}
