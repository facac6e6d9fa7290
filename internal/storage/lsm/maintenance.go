package lsm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/nerova-freight/ledger/internal/storage/table"
)

const (
	// maxJobCount lets the small merges of recent flushes run beside large ones and a filter rebuild.
	maxJobCount = 4
	// yieldRowCount is the number of rows, about 0.1 ms of work, after which a job lets other goroutines run.
	yieldRowCount = 1024
)

// maintainer schedules the jobs, which are merges and filter rebuilds, the loading of summaries and the
// removal of files.
type maintainer struct {
	wakeup chan struct{}
	// passMutex serializes the passes.
	passMutex sync.Mutex

	mutex    sync.Mutex
	jobEnded sync.Cond
	jobCount int
	// reservedBytes is what the running jobs may write in all.
	reservedBytes int64
	isBusy        map[*run]bool
	// rebuildToken is in isBusy during a filter rebuild.
	rebuildToken run
}

func (m *maintainer) wake() {
	select {
	case m.wakeup <- struct{}{}:
	default:
	}
}

func (t *Tree) startMaintenance() {
	maintainer := &t.maintainer
	maintainer.wakeup, maintainer.isBusy = make(chan struct{}, 1), map[*run]bool{}
	maintainer.jobEnded.L = &maintainer.mutex
	t.files.onObsolete = maintainer.wake
	if t.options.DisableBackgroundWork {
		return
	}
	t.writers.Go(func() {
		for ; !t.IsClosed(); <-maintainer.wakeup {
			for runJob := t.reserveJob(); runJob != nil; runJob = t.reserveJob() {
				t.writers.Go(runJob)
			}
			t.runMaintenancePass()
		}
	})
}

func (t *Tree) scheduleMaintenance() {
	if t.options.DisableBackgroundWork {
		t.FinishMaintenance()
	}
	t.maintainer.wake()
}

// FinishMaintenance returns once no job is running or due, and the summaries that fit are resident.
func (t *Tree) FinishMaintenance() {
	if t.addWriter() != nil {
		return
	}
	defer t.writers.Done()
	for hasRunJob := true; hasRunJob; {
		hasRunJob = t.maintainer.waitForJobs()
		if runJob := t.reserveJob(); runJob != nil {
			runJob()
			hasRunJob = true
		}
		hasRunJob = t.maintainer.waitForJobs() || hasRunJob
	}
	t.runMaintenancePass()
}

// waitForJobs reports whether a job was running.
func (m *maintainer) waitForJobs() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	wasRunning := m.jobCount > 0
	for m.jobCount > 0 {
		m.jobEnded.Wait()
	}
	return wasRunning
}

// reserveJob returns a function that runs the next job, or nil if none can start.
func (t *Tree) reserveJob() func() {
	maintainer := &t.maintainer
	maintainer.mutex.Lock()
	defer maintainer.mutex.Unlock()
	if maintainer.jobCount >= maxJobCount || t.Err() != nil || t.IsClosed() {
		return nil
	}
	version := t.AcquireVersion()
	planned := t.planJobLocked(version.Manifest)
	if planned == nil {
		version.Release()
		return nil
	}
	maintainer.jobCount++
	maintainer.reservedBytes += planned.writtenBytes
	for _, input := range planned.inputs {
		maintainer.isBusy[input] = true
	}
	return func() {
		t.recordBackgroundError("reorganize tables", planned.run())
		version.Release()
		maintainer.endJob(planned)
	}
}

// job is a merge or a filter rebuild.
type job struct {
	// inputs are the runs that no other job may use meanwhile.
	inputs       []*run
	writtenBytes int64
	run          func() error
}

// planJobLocked returns the next job, or nil.
func (t *Tree) planJobLocked(manifest *Manifest) *job {
	isBusy, rebuildToken := t.maintainer.isBusy, &t.maintainer.rebuildToken
	freeBytes := int64(math.MaxInt64)
	if usage, err := t.files.FS.GetDiskUsage(t.files.Path); err == nil {
		freeBytes = int64(usage.AvailBytes) - t.maintainer.reservedBytes
	}
	// Half of the room stays for the log, the chains and other jobs. A purge frees space, so it may use the reserve.
	roomBytes, purgeRoomBytes := (freeBytes-t.options.ReserveBytes)/2, max(freeBytes/2, 0)
	if planned := planMerge(manifest, isBusy, t.options, roomBytes, purgeRoomBytes); planned != nil {
		runMerge := func() error { return t.runMerge(context.Background(), planned) }
		return &job{planned.inputs, planned.estimateWrittenBytes(), runMerge}
	}
	if planned := planFilterRebuild(manifest, isBusy, t.options, roomBytes); planned != nil && !isBusy[rebuildToken] {
		rebuild := &job{inputs: []*run{rebuildToken}, run: func() error { return t.runFilterRebuild(planned) }}
		if planned.added != nil {
			rebuild.writtenBytes = planned.estimateWrittenBytes()
		}
		return rebuild
	}
	return nil
}

func (m *maintainer) endJob(ended *job) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, input := range ended.inputs {
		delete(m.isBusy, input)
	}
	m.reservedBytes -= ended.writtenBytes
	m.jobCount--
	m.jobEnded.Broadcast()
	m.wake()
}

// yieldUnlessClosed returns ErrClosed if the job must end.
func (w *fileWriter) yieldUnlessClosed() error {
	w.yieldToCommits()
	if w.tree.IsClosed() {
		return ErrClosed
	}
	return nil
}

// visitInBackground calls visit for each of rows, and closes them.
func (w *fileWriter) visitInBackground(ctx context.Context, rows *Iterator, visit func(*table.Row) error) (err error) {
	for rowCount := 1; err == nil && rows.Next(); rowCount++ {
		err = visit(rows.GetRow())
		if rowCount%yieldRowCount == 0 {
			err = cmp.Or(err, w.yieldUnlessClosed(), ctx.Err())
		}
	}
	return cmp.Or(rows.Close(), err)
}

func (t *Tree) recordBackgroundError(action string, err error) {
	if err != nil && !errors.Is(err, ErrClosed) {
		_ = t.SetError(fmt.Errorf("%s: %w", action, err))
	}
}

func (t *Tree) runMaintenancePass() {
	t.maintainer.passMutex.Lock()
	defer t.maintainer.passMutex.Unlock()
	version := t.AcquireVersion()
	t.recordBackgroundError("load filters", t.updateResidency(version))
	version.Release()
	t.files.removeObsoleteFiles()
}

// splitByResidency spends options.IndexBytes on the smallest runs first, since every run costs a lookup the same. The
// runs of options.ScannedKeyspaces are in neither result.
func (m *Manifest) splitByResidency(options Options) (resident, nonResident []*run) {
	var runs []*run
	for index := range m.keyspaces {
		if !slices.Contains(options.ScannedKeyspaces, byte(index)) {
			runs = append(runs, m.keyspaces[index].runs...)
		}
	}
	slices.SortStableFunc(runs, func(a, b *run) int { return cmp.Compare(a.summaryBytes, b.summaryBytes) })
	count, indexBytes := 0, options.IndexBytes
	for ; count < len(runs) && runs[count].summaryBytes <= indexBytes; count++ {
		indexBytes -= runs[count].summaryBytes
	}
	return runs[:count], runs[count:]
}

func (t *Tree) updateResidency(version *Version) error {
	resident, nonResident := version.splitByResidency(t.options)
	for _, listed := range listTables(nonResident) {
		listed.UnloadSummary()
	}
	for _, listed := range listTables(resident) {
		if err := listed.LoadSummary(); err != nil || t.IsClosed() {
			return err
		}
	}
	return nil
}
