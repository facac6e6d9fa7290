package node

import (
	"context"
	"fmt"
	"sync"

	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
)

// maxFlushDemand is the unflushed work, in units of one flush, at which apply
// waits for the running flush. It bounds memory on a slow disk.
const maxFlushDemand = 3

// stateMachine connects the company log to the replica, passes the replica's
// output on, and schedules its flushes.
type stateMachine struct {
	*node
	// mutex serializes the company log's calls with the flushes that other
	// nodes request.
	mutex sync.Mutex
	// lastFlush is nil until the first flush.
	lastFlush *flush
	// flushPhase, random in [0, 1), advances the first flush. Replicas apply the same entries, so
	// they would otherwise all flush at once, and no majority would be free of that load.
	flushPhase float64
}

// flush is a running or finished flush. err is valid once done is closed.
type flush struct {
	done chan struct{}
	err  error
}

// Apply implements companylog.StateMachine.
func (m *stateMachine) Apply(entries []companylog.Entry) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, entry := range entries {
		if len(entry.Data) > 0 {
			m.intake.HandleApplied()
		}
		output, err := m.replica.Apply(entry.Index, entry.Data)
		if err != nil {
			return err
		}
		if runner := m.agent.Load(); runner != nil && len(output.Agent) > 0 {
			runner.HandleEvents(output.Agent...)
		}
		m.service.HandleApplied(output)
	}
	return m.flushIfDue()
}

// GetAppliedIndex implements companylog.StateMachine.
func (m *stateMachine) GetAppliedIndex() uint64 { return m.service.GetProgress().AppliedIndex }

// GetDurableIndex implements companylog.StateMachine.
func (m *stateMachine) GetDurableIndex() uint64 { return m.replica.GetDurableIndex() }

// Restore implements companylog.StateMachine.
func (m *stateMachine) Restore(ctx context.Context, minimumIndex uint64, sourceNodes []string) error {
	progress, err := m.maintenance.client.Fetch(ctx, catchup.Target{MinimumIndex: minimumIndex, Sources: sourceNodes})
	if err != nil {
		return err
	}
	if err := m.installCopy(); err != nil {
		// The replica is closed, so the node must stop or start over.
		m.group.Go(func() error { return err })
		return err
	}
	m.logger.Info("restored the state from other nodes", "applied_index", m.GetAppliedIndex(),
		"bytes", progress.TotalBytes, "downloaded_bytes", progress.DownloadedBytes, "seconds", progress.Elapsed.Seconds())
	return nil
}

func (m *stateMachine) installCopy() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.waitForFlush(); err != nil {
		return err
	}
	if err := m.replica.Reload(func() error { return storage.Install(m.fs, m.getStorageDirectory()) }); err != nil {
		return err
	}
	return m.service.HandleReload()
}

// CreateSnapshot implements catchup.Source.
func (m *stateMachine) CreateSnapshot(ctx context.Context, minimumIndex uint64, mustBeCurrent bool) (snapshot *storage.Snapshot, err error) {
	if mustBeCurrent {
		if _, err := m.log.ReadIndex(ctx); err != nil {
			return nil, err
		}
	}
	appliedIndex := m.GetAppliedIndex()
	if appliedIndex < minimumIndex {
		return nil, fmt.Errorf("this node has applied the company log up to index %d, expected at least %d", appliedIndex, minimumIndex)
	}
	if err := m.flushUpTo(ctx, appliedIndex); err != nil {
		return nil, err
	}
	err = m.UseStorage(ctx, func(opened *storage.Storage) error {
		snapshot, err = opened.CreateSnapshot()
		return err
	})
	return snapshot, err
}

// UseStorage implements catchup.Source.
func (m *stateMachine) UseStorage(ctx context.Context, use func(*storage.Storage) error) error {
	return m.replica.Query(ctx, func(query *replica.Query) error { return use(query.GetStorage()) })
}

// flushUpTo makes the applied entries up to index durable, without holding up Apply.
func (m *stateMachine) flushUpTo(ctx context.Context, index uint64) error {
	for m.GetDurableIndex() < index {
		m.mutex.Lock()
		if !m.isFlushing() && ctx.Err() == nil {
			m.startFlush()
		}
		running := m.lastFlush
		m.mutex.Unlock()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if <-running.done; running.err != nil {
			return running.err
		}
	}
	return nil
}

func (m *stateMachine) flushIfDue() error {
	demand := m.replica.GetFlushDemand()
	if m.lastFlush == nil {
		demand += m.flushPhase
	}
	if demand < 1 || (demand < maxFlushDemand && m.isFlushing()) {
		return nil
	}
	if err := m.waitForFlush(); err != nil {
		return err
	}
	m.startFlush()
	return nil
}

func (m *stateMachine) isFlushing() bool {
	if m.lastFlush == nil {
		return false
	}
	select {
	case <-m.lastFlush.done:
		return false
	default:
		return true
	}
}

func (m *stateMachine) startFlush() {
	commit, started := m.replica.BeginFlush(), &flush{done: make(chan struct{})}
	m.lastFlush = started
	m.group.Go(func() error {
		defer close(started.done)
		started.err = commit()
		return started.err
	})
}

func (m *stateMachine) waitForFlush() error {
	if m.lastFlush == nil {
		return nil
	}
	<-m.lastFlush.done
	return m.lastFlush.err
}

// flushAndWait makes everything that is applied durable.
func (m *stateMachine) flushAndWait() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.waitForFlush(); err != nil {
		return err
	}
	return m.replica.BeginFlush()()
}
