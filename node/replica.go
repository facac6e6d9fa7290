package node

import (
	"context"
	"errors"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage"
)

// Each attempt of retryEntryRead has entryReadTimeout, and the next follows after entryReadRetryInterval.
const (
	entryReadTimeout       = 30 * time.Second
	entryReadRetryInterval = time.Second
)

// The wait for an entry ends after minEntryWait if another node is ahead, and doubles with each copy that this costs.
// It starts at that minimum again entryWaitResetTime after the last of those.
const (
	entryWaitResetTime = time.Hour
	minEntryWait       = 3 * time.Second
	maxEntryWaitShift  = 8
)

// errEntryUnavailable starts the node again, because apply cannot be abandoned within a log entry.
var errEntryUnavailable = errors.New("an increment needs an entry that this node cannot read")

// entryWait outlasts the restarts for errEntryUnavailable.
type entryWait struct {
	// copyIndex is companylog.Options.CopyIndex.
	copyIndex    uint64
	restartCount int
	restartTime  time.Time
}

// countRecentRestarts returns the restarts by which the wait at now is doubled.
func (w entryWait) countRecentRestarts(now time.Time) int {
	if now.Sub(w.restartTime) >= entryWaitResetTime {
		return 0
	}
	return w.restartCount
}

// openDrivenReplica opens the replica that n.stateMachine drives.
func (n *node) openDrivenReplica(storageOptions storage.Options) (*replica.Replica, error) {
	guard, err := openCrashGuard(n.Config.DataDirectory, n.Contracts)
	if err != nil {
		return nil, err
	}
	private, shared := n.stateMachine.monitors[contract.Private], n.stateMachine.monitors[contract.Shared]
	shared.guard = guard
	n.openSnapshots()
	storageOptions.SharedPrefix = n.history
	options := n.GetReplicaOptions(n.GetStorageDirectory(), storageOptions)
	options.IsAwaited = n.service.IsAwaited
	options.BeginSlot = func(slot uint64) error { return errors.Join(n.rulesGuard.beginSlot(slot), guard.beginSlot(slot)) }
	options.HandleCapture = n.committer.AddCapture
	options.RetryEntryRead = n.retryEntryRead
	options.PrivateObserver, options.SharedObserver = private, shared
	return replica.Open(options)
}

// retryEntryRead implements replica.Options.RetryEntryRead. A failed read starts the repair of its segment, also if
// that is archived, so it neither stops the node nor condemns its ledger. If that takes long, and another node has
// applied the increment, the node copies the ledger instead.
func (n *node) retryEntryRead(read func(context.Context) error) error {
	restartCount := n.entryWait.countRecentRestarts(time.Now())
	deadline := time.Now().Add(minEntryWait << min(restartCount, maxEntryWaitShift))
	for {
		ctx, cancel := context.WithTimeout(n.ctx, entryReadTimeout)
		err := read(ctx)
		cancel()
		if err == nil {
			return nil
		}
		n.Logger.Warn("an increment waits for an earlier entry that this node cannot read", "error", err)
		if n.log != nil && time.Now().After(deadline) && n.ctx.Err() == nil {
			if status := n.log.Status(); status.IsLagging {
				n.Logger.Warn("starting again to copy the ledger of a node that has applied the increment")
				n.entryWait = entryWait{status.CommitIndex, restartCount + 1, time.Now()}
				n.group.Go(func() error { return errEntryUnavailable })
				<-n.ctx.Done()
			}
		}
		if !timing.Sleep(n.ctx, entryReadRetryInterval) {
			return n.ctx.Err()
		}
	}
}

func (m *stateMachine) closeCrashGuard() error { return m.monitors[contract.Shared].guard.close() }
