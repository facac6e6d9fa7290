package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/proof/join"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// maxDownloadFailureCount attempts precede the replay of the skipped entries.
const maxDownloadFailureCount = 5

// maxKeptEntryCount limits the entries that a node fetches to reach Skip.GetKeptSize. Only one that has missed an
// earlier skip lacks more.
const maxKeptEntryCount = 1 << 23

// errLoadFailed stops the node, which restarts from its last flush.
var errLoadFailed = errors.New("move the shared state to the certified snapshot")

// loadSnapshot moves this node's shared lane to the target of progress.Skip. If no source has the snapshot any more, as
// after a restore, it executes the skipped entries instead.
func (s *skipper) loadSnapshot(progress *replica.Progress) error {
	skip, startTime := progress.Skip, time.Now()
	sources := s.addOwnNodes(s.NewJoinSources(s.dialCompanyStream, s.getConsortiumConfig))
	keptSize := skip.GetKeptSize()
	if keptSize > progress.Executed.Size+maxKeptEntryCount {
		keptSize = progress.Executed.Size + 1
	}
	kept, err := sources.FetchContinuation(s.ctx, progress.Executed, keptSize, skip.Target.Checkpoint)
	if err != nil {
		return err
	}
	message := "loaded a certified snapshot"
	download, err := sources.DownloadSnapshot(s.ctx, s.files, skip.Claim)
	if err == nil {
		defer download.Close()
	} else if s.downloadFailureCount++; s.downloadFailureCount < maxDownloadFailureCount || s.ctx.Err() != nil {
		return err
	} else {
		s.Logger.Warn("the certified snapshot is unavailable; executing the skipped entries", "error", err)
		message = "executed the skipped entries"
	}
	s.committer.ReleaseTables()
	run := func(lane *sharedlane.Lane) error {
		if err := lane.SkipEntries(kept, skip.Target.Checkpoint); err != nil {
			return err
		}
		if download == nil {
			return lane.ReplaySkippedEntries(s.ctx, &skip.Target, newRetryingFetch(sources))
		}
		return lane.OverwriteState(download.State)
	}
	task := s.pipeline.TakeLoadTask(&replica.SkipLoad{Skip: skip, Executed: progress.Executed, Run: run})
	if task == nil {
		return errors.New("the shared lane is busy or paused")
	}
	task.Execute()
	if err := s.pipeline.FinishSharedTask(task); err != nil {
		return fmt.Errorf("%w: %w", errLoadFailed, err)
	}
	s.downloadFailureCount = 0
	s.Logger.Info(message, "shared_size", skip.Claim.Size, "seconds", time.Since(startTime).Seconds())
	s.pipeline.RequestFlush(false)
	return nil
}

// newRetryingFetch returns sources.FetchEntries, which resumes after a failure of all sources until its context ends.
func newRetryingFetch(sources join.Sources) chain.FetchEntriesFunc {
	return func(ctx context.Context, start, size uint64, root chain.Hash, visit func(uint64, []byte) error) error {
		for {
			var visitErr error
			err := sources.FetchEntries(ctx, start, size, root, func(index uint64, entry []byte) error {
				start, visitErr = index+1, visit(index, entry)
				return visitErr
			})
			if err == nil || visitErr != nil || !timing.Sleep(ctx, skipRetryInterval) {
				return err
			}
		}
	}
}
