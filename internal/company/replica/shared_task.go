package replica

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/state"
)

// A task ends at this size or count of blocks, so that results and readers wait for little more than one block.
const (
	maxTaskBytes      = 64 << 10
	maxTaskBlockCount = 64
)

// SharedTask is the next work of the shared lane: blocks to execute, and then requests to resolve.
type SharedTask struct {
	lane      *sharedlane.Lane
	beginSlot func(slot uint64) error
	// spool is the log lane's store.
	spool            *state.Store
	blocks           []taskBlock
	lastAwaitedBatch uint64
	unresolved       []unresolvedMessage
	// undoLogs, unless nil, are those of the last slots, which unresolved precede.
	undoLogs []sharedlane.UndoLog
	// weaveSearch is nil unless the results are to be compared with a weave entry.
	weaveSearch *weaveSearch
	// load, unless nil, is the only work of the task.
	load *SkipLoad

	// slot is the last executed slot.
	slot        uint64
	results     []*sharedlane.Result
	resolved    []resolvedRequest
	flushDemand float64
	// pause stops the shared lane, and err the replica.
	pause, err error
	// isBlockMissing reports that err is that of a read from spool.
	isBlockMissing bool
}

type taskBlock struct {
	data []byte
	// isOnDisk reports that data must be read from the spool.
	isOnDisk bool
}

// TakeSharedTask returns the next task, or nil if there is none or one is outstanding. The driver calls
// Execute and then FinishSharedTask.
func (r *Replica) TakeSharedTask() *SharedTask {
	if !r.HasSharedWork() {
		return nil
	}
	task := r.takeBlockTask()
	task.unresolved = r.unresolved.takeRecords(r.getWovenSlot(), task.slot+uint64(len(task.blocks)))
	if len(task.blocks) == 0 {
		task.undoLogs = r.listStalledUndoLogs()
	}
	if len(task.blocks)+len(task.unresolved) == 0 {
		r.shared.task = nil
	}
	return r.shared.task
}

// HasSharedWork reports whether the shared lane is idle, and blocks or requests wait for it.
func (r *Replica) HasSharedWork() bool {
	s := &r.shared
	return r.err == nil && r.rules.Version >= ruleVersion2 && s.task == nil && s.pause == nil && !r.isAwaitingSnapshot() &&
		(s.position.Checkpoint.Slot < r.getExecutableSlot() || !r.unresolved.isEmpty())
}

func (r *Replica) takeBlockTask() *SharedTask {
	s := &r.shared
	s.task = &SharedTask{
		lane: s.lane, beginSlot: r.options.BeginSlot, spool: r.writer.State,
		lastAwaitedBatch: s.lastAwaitedBatch, slot: s.position.Checkpoint.Slot,
	}
	if r.needsWeaveEntry() {
		s.task.weaveSearch = &weaveSearch{r.storage.Private, r.writer.Chain.GetSize(), s.verifier.nextWeave, r.rewinds}
	}
	lastSlot := min(r.getExecutableSlot(), s.task.slot+maxTaskBlockCount)
	for slot, byteCount := s.task.slot+1, 0; slot <= lastSlot && byteCount < maxTaskBytes; slot++ {
		block := r.getTaskBlock(slot)
		s.task.blocks = append(s.task.blocks, block)
		byteCount += len(block.data)
	}
	return s.task
}

func (r *Replica) getTaskBlock(slot uint64) taskBlock {
	if data, isRecent := r.blocks.getRecentBlock(slot); isRecent {
		return taskBlock{data: data}
	}
	data, found, _ := r.writer.State.GetCached(makeSpoolKey(slot))
	return taskBlock{data: bytes.Clone(data), isOnDisk: !found}
}

// Execute does the work, and may run concurrently with any method of the replica but Reload and Close.
// Queries of shared state wait from its start until FinishSharedTask.
func (t *SharedTask) Execute() {
	t.lane.Lock()
	if t.load != nil {
		t.err = t.load.Run(t.lane)
	}
	for _, block := range t.blocks {
		if !t.executeBlock(block) {
			break
		}
	}
	if t.err == nil && t.pause == nil {
		source := t.lane.RevertSlots(t.undoLogs)
		for _, message := range t.unresolved {
			t.resolved = appendResolvedRequests(t.resolved, message, source)
		}
	}
	if t.weaveSearch != nil {
		t.weaveSearch.advanceTo(t.lane.GetPosition().Checkpoint.Size)
	}
	t.flushDemand = t.lane.GetFlushDemand()
}

// executeBlock reports whether the task's next block follows in the same epoch.
func (t *SharedTask) executeBlock(block taskBlock) (canContinue bool) {
	t.pause = cmp.Or(t.lane.CheckSupport(), t.beginSlot(t.slot+1))
	if block.isOnDisk {
		block.data, t.err = readSpooledBlock(t.spool, t.slot+1)
		t.isBlockMissing = t.err != nil
	}
	if t.pause != nil || t.err != nil {
		return false
	}
	result, err := t.lane.ExecuteBlock(block.data, t.lastAwaitedBatch)
	if err != nil {
		t.err = err
		return false
	}
	result.WrittenKeyHashes, result.UndoLog = t.lane.TakeWrittenKeyHashes(), t.lane.TakeUndoLog()
	t.results = append(t.results, result)
	t.slot++
	return result.NextConfig == nil
}

func readSpooledBlock(spool *state.Store, slot uint64) ([]byte, error) {
	data, found, err := spool.ReadStored(makeSpoolKey(slot))
	if err == nil && !found {
		err = fmt.Errorf("%w: the block of slot %d is missing", storage.ErrDamaged, slot)
	}
	return data, err
}

// FinishSharedTask takes the results of an executed task. It fails as Apply does.
func (r *Replica) FinishSharedTask(task *SharedTask) (Output, error) {
	// The published progress must cover what a query can read.
	defer task.lane.Unlock()
	return r.runStep(func() error { return r.acceptTask(task) })
}

// DrainSharedLane executes all queued blocks on the caller's goroutine, for a replica that has no driver.
func (r *Replica) DrainSharedLane() error {
	for task := r.TakeSharedTask(); task != nil; task = r.TakeSharedTask() {
		task.Execute()
		if _, err := r.FinishSharedTask(task); err != nil {
			return err
		}
		r.shared.flushBarrier = flushBarrier{}
	}
	return r.shared.pause
}

func (r *Replica) acceptTask(task *SharedTask) error {
	s := &r.shared
	s.task, s.hang = nil, nil
	s.flushDemand = task.flushDemand
	if task.load != nil && task.err == nil {
		r.acceptLoad()
	}
	if task.isBlockMissing && r.isAwaitingSnapshot() {
		task.err = nil // The skip has deleted the spooled blocks.
	}
	for _, result := range task.results {
		r.acceptResult(result)
	}
	if task.weaveSearch != nil {
		r.pauseSharedLane(s.verifier.compareWeave(s.position.Checkpoint, task.weaveSearch.found))
	}
	if !s.retainsBlocks {
		r.blocks.releaseBlocks(s.position.Checkpoint.Slot)
	}
	r.pauseSharedLane(task.pause)
	if task.undoLogs == nil {
		r.acceptResolvedRequests(task.resolved)
	} else {
		r.acceptRevertedRequests(task.resolved, task.slot-uint64(len(task.undoLogs)))
	}
	r.updateFlushBarrier()
	return task.err
}

func (r *Replica) acceptResult(result *sharedlane.Result) {
	s := &r.shared
	previous := s.position.Checkpoint
	s.position.Advance(&result.Summary)
	if result.Checkpoint.Slot > r.marked.Checkpoint.Slot {
		r.outbox.clearKnownRequestLists(result.OwnBatches)
		added := unmarkedSlot{Summary: &result.Summary, writtenKeyHashes: result.WrittenKeyHashes, undoLog: result.UndoLog}
		s.unmarked = append(s.unmarked, added)
	}
	for _, batch := range result.OwnBatches {
		r.reportRequests(s.delayedEvents[batch.Number], batch)
		delete(s.delayedEvents, batch.Number)
	}
	r.pauseSharedLane(s.verifier.addExecuted(previous, result))
	if s.pause == nil {
		r.emit(agentlog.SlotApplied{
			Checkpoint: result.Checkpoint, Batches: result.Batches, NextConfig: result.NextConfig,
			Participants: s.position.Config.Participants,
		})
	}
}
