package node

import (
	"context"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/pipeline"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage"
)

const (
	// confirmationTimeout bounds the wait for a comparison of the ledgers, which needs a leader.
	confirmationTimeout = 10 * time.Second
	// A requested flush waits for the shared lane for up to sharedFlushTimeout.
	sharedFlushTimeout = time.Second
	flushPollInterval  = 5 * time.Millisecond
)

// stateMachine adds to the pipeline what blocks: the goroutine of the shared lane, and the transfer of state.
type stateMachine struct {
	*node
	sharedLaneWakeup chan struct{}
	// monitors follows the custom contracts of each scope.
	monitors [contract.Shared + 1]*contractMonitor
}

// logStateMachine implements companylog.StateMachine.
type logStateMachine struct {
	*pipeline.Pipeline
	*stateMachine
}

func newStateMachine(n *node) *stateMachine {
	m := &stateMachine{node: n, sharedLaneWakeup: make(chan struct{}, 1)}
	m.monitors[contract.Private] = newContractMonitor(n.Logger)
	m.monitors[contract.Shared] = newContractMonitor(n.Logger)
	return m
}

// flushUpTo makes the applied entries up to index durable, without holding up either lane.
func (m *stateMachine) flushUpTo(ctx context.Context, index uint64) error {
	deadline := time.Now().Add(sharedFlushTimeout)
	for interval := time.Duration(0); m.pipeline.GetDurableIndex() < index; interval = flushPollInterval {
		if !timing.Sleep(ctx, interval) {
			return ctx.Err()
		}
		m.pipeline.RequestFlush(time.Now().After(deadline))
		if err := m.pipeline.WaitForFlush(); err != nil {
			return err
		}
	}
	return nil
}

// Restore implements companylog.StateMachine.
func (m *stateMachine) Restore(ctx context.Context, minimumIndex uint64, sourceNodes []string) error {
	// The applied entries may be the last copy of a block that the sources have lost. The flush has a timeout, because
	// a hung shared contract can prevent it.
	flushContext, cancel := context.WithTimeout(ctx, 2*sharedFlushTimeout)
	defer cancel()
	if m.flushUpTo(flushContext, m.pipeline.GetAppliedIndex()) == nil && m.pipeline.GetAppliedIndex() >= minimumIndex {
		return nil
	}
	if m.pipeline.GetAppliedIndex() == 0 {
		var err error
		if sourceNodes, err = m.stateChecker.SelectIntactSources(m.ctx, sourceNodes); err != nil {
			return err
		}
	}
	target := catchup.Target{
		MinimumIndex: minimumIndex, Sources: sourceNodes, IgnoresDiscarded: m.hasContractReportedDamage,
		RebuildState: m.maintenance.rebuildState, SharedPrefix: m.history,
		AcceptsDamagedSegments: true,
	}
	if !m.log.Status().IsRestoring {
		// The log is under repair, and holds later private entries until the copy is installed.
		target.IntactPrivateEnd = m.service.GetProgress().PrivateSize + 1
	}
	progress, err := m.maintenance.client.Fetch(ctx, target)
	if err != nil {
		return err
	}
	if err := m.installCopy(); err != nil {
		// The replica is closed, so the node must stop or start over.
		m.group.Go(func() error { return err })
		return err
	}
	m.Logger.Info(
		"restored the state from other nodes",
		"applied_index",
		m.pipeline.GetAppliedIndex(),
		"bytes",
		progress.TotalBytes,
		"downloaded_bytes",
		progress.DownloadedBytes,
		"seconds",
		progress.Elapsed.Seconds(),
	)
	return nil
}

func (m *stateMachine) installCopy() error {
	m.maintenance.users.setSuspended(true)
	defer m.maintenance.users.setSuspended(false)
	defer m.pipeline.ResumeSharedLane()
	if !m.suspendSharedLane() {
		if err := storage.InstallAtNextOpen(m.FS, m.GetStorageDirectory()); err != nil {
			return err
		}
		return fmt.Errorf("%w to return, so the node starts again to replace its state", errSharedContractFailed)
	}
	install := func() error { return storage.Install(m.FS, m.GetStorageDirectory()) }
	if err := m.pipeline.ReloadReplica(install); err != nil {
		return err
	}
	return m.bindStorage()
}

// CreateSnapshot implements catchup.Source.
func (m *stateMachine) CreateSnapshot(
	ctx context.Context,
	minimumIndex uint64,
	mustBeCurrent bool,
) (snapshot *storage.Snapshot, err error) {
	if mustBeCurrent {
		if _, err := m.log.ReadIndex(ctx); err != nil {
			return nil, err
		}
	}
	appliedIndex := m.pipeline.GetAppliedIndex()
	if appliedIndex < minimumIndex {
		return nil, fmt.Errorf(
			"this node has applied the company log up to index %d, expected at least %d",
			appliedIndex,
			minimumIndex,
		)
	}
	if err := m.flushUpTo(ctx, appliedIndex); err != nil {
		return nil, err
	}
	err = m.replica.UseStorage(func(opened *storage.Storage) error {
		snapshot, err = opened.CreateSnapshot()
		return err
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	if err := m.confirmState(ctx); err != nil {
		snapshot.Close()
		return nil, err
	}
	return snapshot, nil
}

// confirmState keeps a ledger that differs from the other nodes' from spreading. A voter that has one reports it within
// the timeout of ctx.
func (m *stateMachine) confirmState(ctx context.Context) error {
	if err := m.log.ConfirmState(ctx, m.pipeline.GetAppliedIndex()); err != nil && !m.log.HasOnlyState() {
		return fmt.Errorf("compare the ledger with the other nodes': %w", err)
	}
	return nil
}

// UseStorage implements catchup.Source.
func (m *stateMachine) UseStorage(ctx context.Context, use storage.UseFunc) error {
	ctx, removeUser := m.maintenance.users.addUser(ctx)
	defer removeUser()
	return m.replica.UseStorage(func(opened *storage.Storage) error { return use(ctx, opened) })
}
