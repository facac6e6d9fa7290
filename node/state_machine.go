package node

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
)

// confirmationTimeout bounds the wait for a comparison of the ledgers, which needs a leader.
const confirmationTimeout = 10 * time.Second

// stateMachine drives the replica: it applies the company log, runs the shared lane, passes the replica's
// output on, and schedules its flushes.
type stateMachine struct {
	*node
	preparer entryPreparer
	// mutex serializes the calls of the replica, and guards the next three fields. Nobody waits for a
	// flush or a SharedTask while holding it.
	mutex      sync.Mutex
	flusher    flusher
	sharedLane sharedLane
	anchorGate anchorGate
	// monitors follows the custom contracts of each scope.
	monitors [contract.Shared + 1]*contractMonitor
}

func newStateMachine(n *node) *stateMachine {
	m := &stateMachine{node: n, flusher: flusher{phase: rand.Float64()}}
	m.preparer.prepareEntry = func(data []byte) *replica.PreparedEntry { return n.replica.PrepareEntry(data) }
	m.sharedLane.wakeup = make(chan struct{}, 1)
	m.monitors[contract.Private], m.monitors[contract.Shared] = newContractMonitor(
		n.logger,
	), newContractMonitor(
		n.logger,
	)
	return m
}

// Apply implements companylog.StateMachine.
func (m *stateMachine) Apply(entries []companylog.Entry) error {
	startTime := time.Now()
	m.prepareEntries(entries[1:])
	for i, entry := range entries {
		if len(entry.Data) > 0 {
			m.intake.HandleApplied()
		}
		prepared := m.preparer.takeEntry(entry)
		m.mutex.Lock()
		err := m.deliverLocked(m.applyEntryLocked(entry, prepared))
		entries[i].StateDigest = m.replica.GetStateDigest()
		m.mutex.Unlock()
		m.intake.FinishApply()
		if err != nil {
			return err
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.flusher.busyTime += time.Since(startTime)
	demand, _ := m.replica.GetFlushDemand()
	return m.flushIfDueLocked(demand)
}

func (m *stateMachine) prepareEntries(entries []companylog.Entry) {
	m.preparer.addEntries(entries)
}

func (m *stateMachine) applyEntryLocked(
	entry companylog.Entry,
	prepared *replica.PreparedEntry,
) (replica.Output, error) {
	if prepared != nil {
		return m.replica.ApplyPrepared(entry.Index, prepared)
	}
	return m.replica.Apply(entry.Index, entry.Data)
}

// deliverLocked passes output on unless err is set, and returns err.
func (m *stateMachine) deliverLocked(output replica.Output, err error) error {
	if err != nil {
		return err
	}
	if m.replica.HasSharedWork() {
		m.sharedLane.wake()
	}
	m.passEventsToAgentLocked(output)
	if len(output.LaneRecords) > 0 {
		m.intake.AddLaneRecords(output.LaneRecords)
	}
	m.service.HandleApplied(output)
	return nil
}

// addRequests takes a message of service.Dispatch on the leader.
func (m *stateMachine) addRequests(message []byte) {
	if replica.IsUnresolvedRecord(message) {
		m.replica.AddUnresolvedRecords(message)
		m.sharedLane.wake()
	} else {
		m.intake.AddRequest(m.passRetries(message))
	}
}

// GetAppliedIndex implements companylog.StateMachine.
func (m *stateMachine) GetAppliedIndex() uint64 { return m.service.GetProgress().AppliedIndex }

// GetStateDigest implements companylog.StateMachine.
func (m *stateMachine) GetStateDigest() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.replica.GetStateDigest()
}

// GetDurableIndex implements companylog.StateMachine.
func (m *stateMachine) GetDurableIndex() uint64 { return m.replica.GetDurableIndex() }

// Restore implements companylog.StateMachine.
func (m *stateMachine) Restore(ctx context.Context, minimumIndex uint64, sourceNodes []string) error {
	// The applied entries may be the last copy of a block that the sources have lost. The flush has a timeout, because
	// a hung shared contract can prevent it.
	flushContext, cancel := context.WithTimeout(ctx, 2*sharedFlushTimeout)
	defer cancel()
	if m.flushUpTo(flushContext, m.GetAppliedIndex()) == nil && m.GetAppliedIndex() >= minimumIndex {
		return nil
	}
	target := catchup.Target{
		MinimumIndex: minimumIndex, Sources: sourceNodes, IgnoresDiscarded: m.hasContractReportedDamage,
		RebuildState: m.GetReplicaOptions("", storage.Options{}).RebuildState, SharedPrefix: m.history,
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
	m.logger.Info(
		"restored the state from other nodes",
		"applied_index",
		m.GetAppliedIndex(),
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
	m.mutex.Lock()
	defer m.mutex.Unlock()
	defer m.resumeSharedLaneLocked()
	if !m.suspendSharedLaneLocked() {
		if err := storage.InstallAtNextOpen(m.fs, m.GetStorageDirectory()); err != nil {
			return err
		}
		return fmt.Errorf("%w to return, so the node starts again to replace its state", errSharedContractFailed)
	}
	if err := m.waitForFlushLocked(); err != nil {
		return err
	}
	if err := m.replica.Reload(func() error { return storage.Install(m.fs, m.GetStorageDirectory()) }); err != nil {
		return err
	}
	if err := m.service.HandleReload(); err != nil {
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
	appliedIndex := m.GetAppliedIndex()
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
	// A ledger that differs from the other nodes' must not spread. A voter that has one reports it within the timeout.
	if err := m.log.ConfirmState(ctx, m.GetAppliedIndex()); err != nil && !m.log.HasOnlyState() {
		snapshot.Close()
		return nil, fmt.Errorf("compare the ledger with the other nodes': %w", err)
	}
	return snapshot, nil
}

// UseStorage implements catchup.Source.
func (m *stateMachine) UseStorage(ctx context.Context, use storage.UseFunc) error {
	ctx, removeUser := m.maintenance.users.addUser(ctx)
	defer removeUser()
	return m.replica.UseStorage(func(opened *storage.Storage) error { return use(ctx, opened) })
}
