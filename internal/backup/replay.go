package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// findSourceLog returns the directory of the company log that continues the ledger in source. It need not exist.
func (s *settings) findSourceLog(source string) (string, error) {
	ledgerDirectory, err := filepath.Abs(source)
	if storage.IsDiscarded(s.FS, source) {
		ledgerDirectory = filepath.Dir(ledgerDirectory)
	}
	if filepath.Base(ledgerDirectory) == filepath.Base(s.GetStorageDirectory()) {
		return config.GetLogDirectory(filepath.Dir(ledgerDirectory)), err
	}
	return config.GetLogDirectory(source), err // A diverged ledger contains its log if that has diverged too.
}

// replaySourceLog applies the writes that followed the last flush of source to copied, which is its copy in directory.
// With hasLostIDs, it stops before a request that may have run already. The copy then refuses the unknown ids that may
// be lost ones.
func (s *settings) replaySourceLog(
	ctx context.Context, source, directory string, copied *replica.Replica, hasLostIDs bool,
) (err error) {
	if hasLostIDs {
		s.Logger.Warn("some request ids or final refusals are lost; another node's ledger may have them")
		// An id that was dated ahead must not make the company refuse new ones.
		lastIDTime := copied.GetLastIDTime()
		expiredTime := slices.MinFunc([]time.Time{lastIDTime, time.Now()}, time.Time.Compare)
		firstLateTime := copied.GetFirstIDTimeAfter(expiredTime)
		defer copied.ExpireUnknownIDs(expiredTime)
		defer func() {
			if err == nil {
				window := time.Duration(s.Config.RequestIDWindow)
				err = copied.ExpireRepeatedWrites(ctx, window, firstLateTime, lastIDTime, s.fetchRequestLists)
			}
		}()
	}
	logDirectory, err := s.findSourceLog(source)
	if err != nil {
		return err
	}
	if _, err := s.FS.Stat(logDirectory); errors.Is(err, os.ErrNotExist) {
		s.Logger.Warn("the copy may lack the last writes, because the ledger has no log beside it; "+
			"pass the ledger's original path in its data directory", "log_directory", logDirectory)
		return nil
	}
	flushed, err := copied.GetProgress()
	if err != nil {
		return err
	}
	replay := companylog.Replay{
		FS: s.FS, Directory: logDirectory, WorkDirectory: filepath.Join(directory, "log-copy"),
		Identity: s.GetStorageOptions().Identity, AppliedIndex: flushed.AppliedIndex, MayHoldWrite: replica.MayHoldWrite,
		Apply: func(index uint64, data []byte) error {
			_, err := copied.Apply(index, data)
			return cmp.Or(err, ctx.Err())
		},
	}
	if s.onUncertainEntries != nil {
		replay.BeginUncommitted = func() error {
			progress, err := copied.GetProgress()
			if err == nil {
				s.onUncertainEntries(progress.PrivateSize)
			}
			return err
		}
	}
	if hasLostIDs {
		err = s.stopBeforeRetries(ctx, source, &replay, copied)
	}
	if err == nil {
		err = replay.Run()
	}
	if errors.Is(err, companylog.ErrIncompleteReplay) {
		s.Logger.Warn("the copy may lack the last writes; another node's ledger may have them",
			"log_directory", logDirectory, "cause", err)
		err = nil
	}
	if err == nil && replay.AppliedIndex > flushed.AppliedIndex && storage.IsDiscarded(s.FS, source) {
		err = s.compareReplayedEntries(ctx, source, flushed.PrivateSize, copied)
	}
	if err != nil {
		return fmt.Errorf("apply the log in %s, or move it away to use only the ledger's last flush: %w", logDirectory, err)
	}
	return nil
}

// fetchRequestLists is the storage.FetchSharedFunc of replica.Replica.ExpireRepeatedWrites.
func (s *settings) fetchRequestLists(
	ctx context.Context, start, size uint64, root chain.Hash, visit func(uint64, []byte) error,
) error {
	sources, err := s.newContactSources()
	if err == nil {
		err = sources.FetchEntries(ctx, start, size, root, visit)
	}
	if err != nil && !errors.Is(err, replica.ErrRangeEnd) {
		s.Logger.Warn("no company supplies some shared entries, so a retry of a request among them can run again",
			"first_index", start, "error", err)
	}
	return err
}

// stopBeforeRetries makes replay end at the first entry that may hold a retry of a lost id, unless the segments of
// source cover its results, which compareReplayedEntries then checks.
func (s *settings) stopBeforeRetries(
	ctx context.Context, source string, replay *companylog.Replay, copied *replica.Replica,
) error {
	detector, scan := copied.NewRetryDetector(), *replay
	scan.Apply = detector.AddEntry
	if err := scan.Run(); err != nil && !errors.Is(err, companylog.ErrIncompleteReplay) {
		return err
	}
	possibleRetries, err := detector.FindPossibleRetries(ctx)
	if err != nil {
		return err
	}
	flushed, err := copied.GetProgress()
	comparableEnd := flushed.PrivateSize
	// An entry that is missing in source ends the comparable range.
	_ = storage.SalvagePrivateEntries(ctx, s.FS, source, s.Secret, comparableEnd, func(index uint64, _ []byte) error {
		if index == comparableEnd {
			comparableEnd++
		}
		return nil
	})
	applyEntry := replay.Apply
	replay.Apply = func(index uint64, data []byte) error {
		if detector.CopiesIDs(index) {
			return fmt.Errorf("%w: entry %d copies the lost request ids to the private chain",
				companylog.ErrIncompleteReplay, index)
		}
		if entryCount, mayBeRetry := possibleRetries[index]; mayBeRetry {
			progress, err := copied.GetProgress()
			if err != nil {
				return err
			}
			if progress.PrivateSize+entryCount > comparableEnd {
				return fmt.Errorf("%w: entry %d may repeat a request whose id is lost", companylog.ErrIncompleteReplay, index)
			}
		}
		return applyEntry(index, data)
	}
	return err
}

// compareReplayedEntries checks the private entries from start on against those that had reached a segment of the
// discarded ledger in source. They differ if the log holds a retry of a request whose id is lost.
func (s *settings) compareReplayedEntries(
	ctx context.Context, source string, start uint64, copied *replica.Replica,
) error {
	return copied.UseStorage(func(opened *storage.Storage) (mismatch error) {
		// An entry that is missing in source proves nothing.
		_ = storage.SalvagePrivateEntries(ctx, s.FS, source, s.Secret, start, func(index uint64, expected []byte) error {
			if index >= opened.Private.GetSize() {
				return nil
			}
			actual, err := opened.Private.Get(ctx, index)
			if errors.Is(err, chain.ErrRedacted) {
				return nil
			}
			if mismatch = err; err == nil && !bytes.Equal(actual, expected) {
				mismatch = fmt.Errorf("its private entry %d differs from that in %s", index, source)
			}
			return mismatch
		})
		return cmp.Or(mismatch, ctx.Err())
	})
}
