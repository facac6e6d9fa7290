package containerindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	pollInterval = 100 * time.Millisecond
	// stepEntryCount and stepRowCount bound one query, because it delays a reload of the replica.
	stepEntryCount = 1024
	stepRowCount   = 2048
	// A build replays the chain if it lacks at most replayedEntriesPerRow entries for each container, plus
	// maxListLagCount. Beyond that, reading the end of each history is faster.
	replayedEntriesPerRow = 32

	// maxStepTime is the most that one step is charged. A longer one has mostly waited, such as for the archive.
	maxStepTime = 20 * time.Millisecond
	// historiesPerStep take about a millisecond.
	historiesPerStep = 32
	// The least share of the background budget rises from the start of a pass, because lists are slow until its end.
	urgentAfter = 20 * time.Second
	maxMinShare = 0.5

	// retryInterval follows a failure, and separates the passes over the rows with flagRetry.
	retryInterval      = time.Minute
	checkpointInterval = 10 * time.Minute
	// checkpointRowsPerEntry skips a checkpoint that would write more rows for each new entry.
	checkpointRowsPerEntry = 8
)

var (
	errMemoryLimit = errors.New("the index exceeds storage.container_index_memory")
	errDiskFull    = errors.New("the disk has no room for the rows that exceed storage.container_index_memory")
)

// maintainer is the state of Index.Run.
type maintainer struct {
	*Index
	retryTime time.Time
	// checkpointTime is zero if the current build has no checkpoint.
	checkpointTime time.Time
	checkpointSize uint64
	// skipsReplay means that an entry was unavailable, so that the next build starts from the state.
	skipsReplay bool
	// pace belongs to the current pass.
	pace *pacer
	// saver runs saveCheckpoint beside the passes, one at a time.
	saver errgroup.Group
}

// pacer charges one pass to the background budget.
type pacer struct {
	ctx                      context.Context
	budget                   *background.Budget
	startTime, stepStartTime time.Time
}

func (x *Index) newPacer(ctx context.Context) *pacer {
	return &pacer{ctx: ctx, budget: x.options.Budget, startTime: time.Now(), stepStartTime: time.Now()}
}

// yield ends a step, with no lock held. It fails when the context ends.
func (p *pacer) yield() error {
	work := min(time.Since(p.stepStartTime), maxStepTime)
	err := p.budget.Spend(p.ctx, work, min(background.GetRisingShare(p.startTime, urgentAfter), maxMinShare))
	p.stepStartTime = time.Now()
	return err
}

// setBuild replaces the current build by next, which may be nil.
func (x *Index) setBuild(next *build) {
	if previous := x.current.Swap(next); previous != next {
		previous.close()
	}
}

// Run maintains the index until ctx ends. It waits for the first list, unless an earlier run has left a checkpoint.
func (x *Index) Run(ctx context.Context) {
	if _, err := os.Stat(x.getCheckpointPath()); err != nil {
		select {
		case <-x.demand:
		case <-ctx.Done():
		}
	}
	m := &maintainer{Index: x, retryTime: time.Now()}
	m.saver.SetLimit(1)
	defer func() { _ = m.saver.Wait() }() // It logs its errors.
	defer x.setBuild(nil)
	for delay := time.Duration(0); timing.Sleep(ctx, delay) && ctx.Err() == nil; {
		err := m.updateIndex(ctx)
		if delay = pollInterval; err == nil || errors.Is(err, service.ErrUnavailable) || ctx.Err() != nil {
			continue
		}
		x.options.Logger.Warn("updating the container index failed, so lists may be slow", "error", err)
		if delay = retryInterval; errors.Is(err, errMemoryLimit) || errors.Is(err, errDiskFull) {
			x.setBuild(nil)
			delay = time.Hour
		} else if current := x.current.Load(); current != nil && current.spill.getError() != nil {
			x.setBuild(nil)
		}
	}
}

func (m *maintainer) updateIndex(ctx context.Context) error {
	m.pace = m.newPacer(ctx)
	for isCurrent := false; !isCurrent; {
		err := m.options.RunQuery(ctx, func(query *replica.Query) (err error) {
			isCurrent, err = m.extendIndex(ctx, query)
			return err
		})
		if err == nil && !isCurrent { // One step that keeps up with the chain cannot be put off.
			err = m.pace.yield()
		}
		if err != nil {
			return err
		}
	}
	current := m.current.Load()
	current.mutex.Lock()
	hasPendingRows := current.hasPendingRows
	current.hasPendingRows = false
	current.mutex.Unlock()
	isRetryDue := time.Since(m.retryTime) >= retryInterval
	if hasPendingRows {
		if err := m.resolveRows(ctx, current, false); err != nil {
			current.mutex.Lock()
			defer current.mutex.Unlock()
			current.hasPendingRows = true
			return err
		}
	}
	if isRetryDue {
		err := m.resolveRows(ctx, current, true)
		if m.retryTime = time.Now(); err != nil {
			return err
		}
	}
	return m.saveCheckpointIfDue(ctx, current)
}

// extendIndex adds some entries to a valid build, and reports whether that has reached the end of the chain.
func (m *maintainer) extendIndex(ctx context.Context, query *replica.Query) (isCurrent bool, err error) {
	shared, size, err := query.GetChain(contract.Shared, math.MaxUint64)
	if err != nil {
		return false, err
	}
	source, current := m.options.NewSource(query), m.current.Load()
	if current == nil || current.chain != shared || !m.isBuildValid(current, source) {
		m.setBuild(nil)
		if current, err = m.startBuild(ctx, source, shared, size); err != nil {
			return false, err
		}
	}
	current.setConfig(source.Clock.Config)
	m.setBuild(current)
	err = current.extendTo(ctx, source, min(size, current.size.Load()+stepEntryCount))
	if m.skipsReplay = isEntryUnavailable(err); m.skipsReplay {
		m.setBuild(nil)
		return false, nil
	}
	return current.size.Load() >= size, errors.Join(err, m.checkResources(current))
}

func (m *maintainer) isBuildValid(current *build, source *custodyquery.Source) bool {
	return current.keyDigest == source.GetKeyDigest() &&
		current.timeCorrectionCount == len(source.Clock.Config.TimeCorrections)
}

func (m *maintainer) checkResources(current *build) error {
	current.mutex.RLock()
	defer current.mutex.RUnlock()
	if current.spill.slotCount > 0 && m.options.IsDiskFull != nil && m.options.IsDiskFull() {
		return errDiskFull
	}
	return cmp.Or(current.spill.getError(), m.checkByteCount(current.estimateFixedBytes()))
}

func (m *maintainer) checkByteCount(byteCount int64) error {
	if byteCount > m.options.MemoryBytes {
		return fmt.Errorf("%w: it needs at least %d bytes, limit %d", errMemoryLimit, byteCount, m.options.MemoryBytes)
	}
	return nil
}

// startBuild returns a build of shared, which has size entries: the checkpoint, an empty one, or one from the state.
func (m *maintainer) startBuild(
	ctx context.Context, source *custodyquery.Source, shared replica.ChainReader, size uint64,
) (*build, error) {
	keyDigest, containerCount := source.GetKeyDigest(), custody.CountContainers(source.Query.GetState(custody.Name))
	minByteCount := int64(containerCount) * minStatisticsBytesPerRow
	if err := errors.Join(source.Query.Err(), m.checkByteCount(minByteCount)); err != nil {
		return nil, err
	}
	var started *build
	startEmptyBuild := func() {
		started.close()
		started, m.checkpointTime = newBuild(&m.options), time.Time{}
	}
	startEmptyBuild()
	err := m.loadCheckpoint(started, m.pace.yield, func(root ledger.Hash) bool {
		if started.size.Load() > size || !m.isBuildValid(started, source) || m.skipsReplay {
			return false
		}
		actual, err := shared.GetRootAt(ctx, started.size.Load())
		return err == nil && ledger.Hash(actual) == root
	})
	if m.checkpointTime = time.Now(); err != nil {
		if !errors.Is(err, fs.ErrNotExist) && ctx.Err() == nil {
			m.options.Logger.Info("the container index is rebuilt", "cause", err)
		}
		startEmptyBuild()
	}
	m.checkpointSize = started.size.Load()
	if m.skipsReplay || size-started.size.Load() > maxListLagCount+replayedEntriesPerRow*containerCount {
		startEmptyBuild()
		addRows := func(source *custodyquery.Source) error { return started.addStateRows(source, m.pace.yield) }
		if err := m.readView(source.Query, addRows); err != nil {
			started.close()
			return nil, err
		}
	}
	started.chain, started.keyDigest = shared, keyDigest
	started.timeCorrectionCount = len(source.Clock.Config.TimeCorrections)
	return started, nil
}

// readView calls read with a Source of a new view.
func (m *maintainer) readView(query *replica.Query, read func(*custodyquery.Source) error) error {
	view, err := query.OpenView(true)
	if errors.Is(err, replica.ErrNoViewPosition) {
		return errors.Join(service.ErrUnavailable, err)
	} else if err != nil {
		return err
	}
	defer view.Close()
	return query.ReadView(view, func(viewQuery *replica.Query) error { return read(m.options.NewSource(viewQuery)) })
}

// resolveRows makes one pass over the rows that table.listRowsToResolve selects.
func (m *maintainer) resolveRows(ctx context.Context, current *build, isRetry bool) error {
	for after, isValid := "", true; isValid; {
		current.mutex.RLock()
		numbers := current.listRowsToResolve(after, isRetry, stepRowCount)
		current.mutex.RUnlock()
		if len(numbers) == 0 {
			break
		}
		resolve := func(source *custodyquery.Source) error {
			shared, size, err := source.Query.GetChain(contract.Shared, math.MaxUint64)
			if isValid = current.chain == shared && m.isBuildValid(current, source); err != nil || !isValid {
				return err
			}
			current.setConfig(source.Clock.Config)
			source.BeginScan()
			err = current.extendTo(ctx, source, size)
			deadline := time.Now().Add(pollInterval)
			for hasTime := true; err == nil && hasTime && len(numbers) > 0; hasTime = time.Now().Before(deadline) {
				after, numbers = numbers[0], numbers[1:]
				if err = current.resolveRow(source, after); err == nil && len(numbers)%historiesPerStep == 1 {
					err = m.pace.yield()
				}
			}
			return errors.Join(err, ctx.Err(), m.checkResources(current))
		}
		err := m.options.RunQuery(ctx, func(query *replica.Query) error { return m.readView(query, resolve) })
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *maintainer) saveCheckpointIfDue(ctx context.Context, current *build) error {
	current.mutex.RLock()
	size, rowCount := current.size.Load(), uint64(current.rowCount)
	current.mutex.RUnlock()
	if !m.checkpointTime.IsZero() &&
		(time.Since(m.checkpointTime) < checkpointInterval || (size-m.checkpointSize)*checkpointRowsPerEntry <= rowCount) {
		return nil
	}
	var root ledger.Hash
	err := m.options.RunQuery(ctx, func(query *replica.Query) error {
		shared, _, err := query.GetChain(contract.Shared, size)
		if err != nil || shared != current.chain {
			return errors.Join(service.ErrUnavailable, err)
		}
		hash, err := shared.GetRootAt(ctx, size)
		root = ledger.Hash(hash)
		return err
	})
	if err != nil {
		return err
	}
	isStarted := m.saver.TryGo(func() error {
		err := m.saveCheckpoint(current, size, root, m.newPacer(ctx).yield)
		if err != nil && ctx.Err() == nil && !errors.Is(err, errClosed) {
			m.options.Logger.Warn("saving the container index failed, so a restart will rebuild it", "error", err)
		}
		return nil
	})
	if isStarted {
		m.checkpointTime, m.checkpointSize = time.Now(), size
	}
	return nil
}
