package skip

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// maxDownloadFailureCount attempts precede the replay of the skipped entries.
const maxDownloadFailureCount = 5

// maxKeptEntryCount limits the entries that a node fetches to reach Skip.GetKeptSize. Only one that has missed an
// earlier skip lacks more.
const maxKeptEntryCount = 1 << 23

// A step of the replay of skipped entries holds those that arrive in replayStepInterval, or maxReplayStepBytes.
const (
	replayStepInterval = 2 * time.Second
	maxReplayStepBytes = 32 << 20
)

var errStepEnded = errors.New("the step of the replay has ended")

// errLoadFailed stops the node, which restarts from its last flush.
var errLoadFailed = errors.New("move the shared state to the certified snapshot")

// loadSnapshot moves this node's shared lane to the target of progress.Skip. If no source has the snapshot any more, as
// after a restore, it executes the skipped entries instead.
func (s *Skipper) loadSnapshot(ctx context.Context, progress *replica.Progress) error {
	skip, target, startTime := progress.Skip, progress.Skip.Target.Checkpoint, time.Now()
	load := &skipLoad{
		Skipper: s, ctx: ctx, skip: skip, executed: progress.Executed, keptSize: skip.GetKeptSize(),
		progressLog: rate.Sometimes{Interval: time.Minute},
	}
	if load.keptSize > load.executed.Size+maxKeptEntryCount {
		load.keptSize = load.executed.Size + 1
	}
	// It also keeps an outage from counting as a missing snapshot.
	frontier, err := load.AllSources.FetchProof(ctx, load.executed.Size, target.Size, target.Root)
	if err != nil {
		return err
	}
	hasBegunReplay := load.executed.Size >= load.keptSize
	message := "loaded a certified snapshot"
	download, err := load.AllSources.DownloadSnapshot(ctx, s.Files, skip.Claim)
	if err == nil {
		defer download.Close()
		err = load.runTask(target, func(lane *sharedlane.Lane) error {
			return lane.OverwriteState(download.State)
		})
	} else if s.downloadFailureCount++; ctx.Err() == nil &&
		(hasBegunReplay || s.downloadFailureCount >= maxDownloadFailureCount) {
		s.Logger.Warn("the certified snapshot is unavailable; executing the skipped entries",
			"from_size", load.executed.Size, "error", err)
		message, err = "executed the skipped entries", load.replayEntries(frontier)
	}
	if err == nil {
		s.downloadFailureCount = 0
		s.Logger.Info(message, "shared_size", skip.Claim.Size, "seconds", time.Since(startTime).Seconds())
	}
	return err
}

// skipLoad is one attempt to reach the target of skip from the slot executed.
type skipLoad struct {
	*Skipper
	ctx         context.Context
	skip        *replica.Skip
	executed    ledger.Checkpoint
	keptSize    uint64
	progressLog rate.Sometimes
}

// runTask moves the shared lane to end, and flushes it. moveState must move its state there.
func (l *skipLoad) runTask(end ledger.Checkpoint, moveState func(*sharedlane.Lane) error) error {
	kept, err := l.AllSources.FetchContinuation(l.ctx, l.executed, l.keptSize, end)
	if err != nil {
		return err
	}
	l.ReleaseTables()
	var reached ledger.Checkpoint
	run := func(lane *sharedlane.Lane) error {
		if err := moveState(lane); err != nil {
			return err
		}
		if reached = lane.GetPosition().Checkpoint; reached.Root != end.Root {
			return fmt.Errorf("the state is at shared size %d, expected %d", reached.Size, end.Size)
		}
		return lane.SkipEntries(kept, end)
	}
	task := l.Pipeline.TakeLoadTask(&replica.SkipLoad{Skip: l.skip, Executed: l.executed, Run: run})
	if task == nil {
		return errors.New("the shared lane is busy or paused")
	}
	task.Execute()
	if err := l.Pipeline.FinishSharedTask(task); err != nil {
		return fmt.Errorf("%w: %w", errLoadFailed, err)
	}
	l.executed = reached
	l.Pipeline.RequestFlush(false)
	return nil
}

// replayEntries executes the skipped entries in steps of whole slots, so that a restart loses only the last step.
// frontier is the proof of the first one.
func (l *skipLoad) replayEntries(frontier []chain.Hash) error {
	target := l.skip.Target.Checkpoint
	var entries [][]byte
	tree, byteCount, stepTime := chain.NewTreeBeforeRange(l.executed.Size, frontier), 0, time.Now()
	addEntry := func(index uint64, entry []byte) error {
		entries, byteCount = append(entries, entry), byteCount+len(entry)
		if index > max(l.keptSize, l.executed.Size) && sharedlane.IsSlotHeader(entry) &&
			(byteCount > maxReplayStepBytes || time.Since(stepTime) > replayStepInterval) {
			if err := l.replayStep(ledger.Checkpoint{Size: index, Root: tree.GetRoot()}, entries); err != nil {
				return err
			}
			l.progressLog.Do(func() { l.Logger.Info("replaying the skipped entries", "shared_size", index) })
			entries, byteCount, stepTime = [][]byte{entry}, 0, time.Now()
		}
		tree.Append(entry)
		return nil
	}
	if err := l.AllSources.FetchEntries(l.ctx, l.executed.Size, target.Size, target.Root, addEntry); err != nil {
		return err
	}
	return l.replayStep(target, entries)
}

// replayStep executes entries up to end. Unless that is the skip's target, they include the next slot's header.
func (l *skipLoad) replayStep(end ledger.Checkpoint, entries [][]byte) error {
	visitEntries := func(_ context.Context, start, size uint64, _ chain.Hash, visit func(uint64, []byte) error) error {
		for offset, entry := range entries {
			if err := visit(start+uint64(offset), entry); err != nil {
				return err
			}
		}
		if end.Size < size {
			return errStepEnded
		}
		return nil
	}
	return l.runTask(end, func(lane *sharedlane.Lane) error {
		// An error stops the node, so a shutdown must not cause one.
		err := lane.ReplaySkippedEntries(context.WithoutCancel(l.ctx), &l.skip.Target, visitEntries)
		if errors.Is(err, errStepEnded) {
			return nil
		}
		return err
	})
}
