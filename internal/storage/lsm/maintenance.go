package lsm

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// maxMergeCount lets the small merges of recent flushes run beside large ones.
const maxMergeCount = 3

// maintainer schedules the merges, the loading of summaries and the removal of files.
type maintainer struct {
	wakeup chan struct{}
	// passMutex serializes the passes.
	passMutex sync.Mutex

	mutex      sync.Mutex
	mergeEnded sync.Cond
	mergeCount int
	isBusy     map[*run]bool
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
	maintainer.mergeEnded.L = &maintainer.mutex
	t.files.onObsolete = maintainer.wake
	if t.options.DisableBackgroundWork {
		return
	}
	t.writers.Go(func() {
		for ; !t.IsClosed(); <-maintainer.wakeup {
			for runMerge := t.reserveMerge(); runMerge != nil; runMerge = t.reserveMerge() {
				t.writers.Go(runMerge)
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

// FinishMaintenance returns once no merge is running or due, and the summaries that fit are resident.
func (t *Tree) FinishMaintenance() {
	if t.addWriter() != nil {
		return
	}
	defer t.writers.Done()
	for hasMerged := true; hasMerged; {
		hasMerged = t.maintainer.waitForMerges()
		if runMerge := t.reserveMerge(); runMerge != nil {
			runMerge()
			hasMerged = true
		}
		hasMerged = t.maintainer.waitForMerges() || hasMerged
	}
	t.runMaintenancePass()
}

// waitForMerges reports whether a merge was running.
func (m *maintainer) waitForMerges() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	wasRunning := m.mergeCount > 0
	for m.mergeCount > 0 {
		m.mergeEnded.Wait()
	}
	return wasRunning
}

// reserveMerge returns a function that runs the next merge, or nil if none can start.
func (t *Tree) reserveMerge() func() {
	maintainer := &t.maintainer
	maintainer.mutex.Lock()
	defer maintainer.mutex.Unlock()
	if maintainer.mergeCount == maxMergeCount || t.Err() != nil || t.IsClosed() {
		return nil
	}
	version := t.AcquireVersion()
	planned := planMerge(version.Manifest, maintainer.isBusy, t.options)
	if planned == nil {
		version.Release()
		return nil
	}
	maintainer.mergeCount++
	for _, input := range planned.inputs {
		maintainer.isBusy[input] = true
	}
	return func() {
		t.recordBackgroundError("merge tables", t.runMerge(planned))
		version.Release()
		maintainer.endMerge(planned)
	}
}

func (m *maintainer) endMerge(ended *merge) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, input := range ended.inputs {
		delete(m.isBusy, input)
	}
	m.mergeCount--
	m.mergeEnded.Broadcast()
	m.wake()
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

// updateResidency spends the budget on the smallest runs first, since every run costs a lookup the same.
func (t *Tree) updateResidency(version *Version) error {
	runs := version.listRuns()
	slices.SortStableFunc(runs, func(a, b *run) int { return cmp.Compare(a.summaryBytes, b.summaryBytes) })
	var resident []*tableFile
	freeBytes := t.options.IndexBytes
	for _, listed := range listTables(runs) {
		freeBytes -= listed.GetSummaryBytes()
		if freeBytes >= 0 {
			resident = append(resident, listed)
		} else {
			listed.UnloadSummary()
		}
	}
	for _, listed := range resident {
		if err := listed.LoadSummary(); err != nil || t.IsClosed() {
			return err
		}
	}
	return nil
}
