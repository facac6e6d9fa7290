package node

import (
	"context"
	"errors"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/attest"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage"
)

// Each attempt of retryEntryRead has entryReadTimeout, and the next follows after entryReadRetryInterval.
const (
	entryReadTimeout       = 30 * time.Second
	entryReadRetryInterval = time.Second
)

// openDrivenReplica opens the replica that n.stateMachine drives.
func (n *node) openDrivenReplica(storageOptions storage.Options) (*replica.Replica, error) {
	guard, err := openCrashGuard(n.Config.DataDirectory, n.Contracts)
	if err != nil {
		return nil, err
	}
	private, shared := n.stateMachine.monitors[contract.Private], n.stateMachine.monitors[contract.Shared]
	shared.guard = guard
	n.history, n.skipper = n.newHistory(), n.newSkipper()
	storageOptions.SharedPrefix = n.history
	options := n.GetReplicaOptions(n.GetStorageDirectory(), storageOptions)
	options.IsAwaited = n.service.IsAwaited
	options.BeginSlot = func(slot uint64) error { return errors.Join(n.rulesGuard.beginSlot(slot), guard.beginSlot(slot)) }
	snapshotFiles := n.newSnapshotFiles()
	n.committer = attest.NewCommitter(snapshotFiles, n.Logger)
	options.HandleCapture = n.committer.AddCapture
	options.RetryEntryRead = n.retryEntryRead
	options.PrivateObserver, options.SharedObserver = private, shared
	opened, err := replica.Open(options)
	n.serveJoiningCompanies(opened, snapshotFiles)
	return opened, err
}

// retryEntryRead implements replica.Options.RetryEntryRead. A failed read starts the repair of its segment, also if
// that is archived, so it neither stops the node nor condemns its ledger.
func (n *node) retryEntryRead(read func(context.Context) error) error {
	for {
		ctx, cancel := context.WithTimeout(n.ctx, entryReadTimeout)
		err := read(ctx)
		cancel()
		if err == nil {
			return nil
		}
		n.Logger.Warn("an increment waits for an earlier entry that this node cannot read", "error", err)
		if !timing.Sleep(n.ctx, entryReadRetryInterval) {
			return n.ctx.Err()
		}
	}
}

func (m *stateMachine) closeCrashGuard() error { return m.monitors[contract.Shared].guard.close() }
