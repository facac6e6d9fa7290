package join

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// readSessionCount sessions serve reads, and backfillSessionCount others the backfill.
	readSessionCount     = 4
	backfillSessionCount = 8
	// readEntryCount entries are fetched for one read.
	readEntryCount = 256
	// maxShareRangeCount limits the ranges that a session fetches in one round.
	maxShareRangeCount = 4
	// backfillInterval separates two rounds of the backfill, which limits it to about 500,000 entries a second.
	backfillInterval      = 250 * time.Millisecond
	backfillRetryInterval = 5 * time.Second
	// maintenanceInterval separates the attempts to archive repaired segments, and to remove a discarded chain.
	maintenanceInterval = time.Minute
)

// HistoryOptions configure a History.
type HistoryOptions struct {
	FS        vfs.FS
	Directory string
	Sources   Sources
	// Archive, unless nil, takes each sealed segment.
	Archive *archive.Archive
	// ListPeerCopies returns the copies of a segment that the company's other nodes have; see History.GetCopy.
	ListPeerCopies func(ctx context.Context, number uint64) []chain.OpenCopyFunc
	// GetFirstIndex, unless nil, returns the first entry that the ledger lacks. Without one, a copy starts at index 0.
	GetFirstIndex func() (index uint64, found bool)
	// CheckDiskSpace pauses the backfill while it returns an error.
	CheckDiskSpace func() error
	Logger         *slog.Logger
}

// History is the chain.Prefix of a node that started from a snapshot. It copies the earlier entries to a chain of its
// own, and meanwhile reads them from its sources. Its directory can be deleted while the node is stopped.
type History struct {
	options  HistoryOptions
	local    atomic.Pointer[chain.Chain]
	sessions chan *session
	// requested is the tree of the last FetchRange.
	requested atomic.Pointer[ledger.Checkpoint]
	// damaged holds the numbers of the segments that await repair.
	damaged sync.Map
	// downloadedSize is that of the last tail from the archive.
	downloadedSize uint64
	// archiveCursor belongs to repairArchivedCopy.
	archiveCursor chain.ArchiveCursor
}

// NewHistory returns a History that has no local entries until Backfill runs.
func NewHistory(options HistoryOptions) *History {
	history := &History{options: options, sessions: make(chan *session, readSessionCount)}
	for range readSessionCount {
		history.sessions <- &session{sources: options.Sources, sourceIndex: int(rand.Int32())}
	}
	return history
}

// GetChain implements chain.Prefix.
func (h *History) GetChain() *chain.Chain { return h.local.Load() }

// GetRequestedTree returns the size and root of the last FetchRange. The size is 0 if there was none.
func (h *History) GetRequestedTree() (size uint64, root chain.Hash) {
	if requested := h.requested.Load(); requested != nil {
		return requested.Size, requested.Root
	}
	return 0, root
}

// FetchRange implements chain.Prefix.
func (h *History) FetchRange(ctx context.Context, index, size uint64, root chain.Hash) (chain.Range, error) {
	h.requested.Store(&ledger.Checkpoint{Size: size, Root: root})
	select {
	case idle := <-h.sessions:
		defer func() { h.sessions <- idle }()
		start := index - index%readEntryCount
		end := min(start+readEntryCount, size)
		for {
			fetched, err := idle.fetchRange(ctx, start, end, size, root)
			start += uint64(len(fetched.Entries))
			if err != nil || start > index {
				return fetched, err
			}
		}
	case <-ctx.Done():
		return chain.Range{}, ctx.Err()
	}
}

// Backfill copies the entries of the tree with the given size and root, and serves and repairs them until ctx ends.
func (h *History) Backfill(ctx context.Context, size uint64, root chain.Hash) {
	for {
		err := h.fillAndServe(ctx, size, root)
		if errors.Is(err, errUnusableMark) {
			err = errors.Join(err, h.discardChain())
		}
		if ctx.Err() != nil {
			return
		}
		h.options.Logger.Warn("storing the entries before the snapshot failed", "error", err)
		if !timing.Sleep(ctx, backfillRetryInterval) {
			return
		}
	}
}

func (h *History) fillAndServe(ctx context.Context, size uint64, root chain.Hash) error {
	local, err := h.openForTree(ctx, size, root)
	if err != nil {
		return err
	}
	defer local.Close()
	defer h.local.Store(nil)
	var repairer sync.WaitGroup
	defer repairer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	repairer.Go(func() { h.runRepairs(ctx, local, size, root) })
	if err := h.fetchMissingEntries(ctx, local, size, root, true); err != nil {
		return err
	}
	h.local.Store(local)
	if err := h.flushChain(local); err != nil { // It replaces a damaged or missing copy of the mark.
		h.options.Logger.Warn("storing the mark of the entries before the snapshot failed", "error", err)
	}
	h.options.Logger.Info("the node has all entries before its snapshot", "shared_size", size)
	for checkTime := (time.Time{}); ctx.Err() == nil; timing.Sleep(ctx, maintenanceInterval) {
		err := h.archiveSegments(ctx, local)
		if err == nil && h.isArchiveCheckDue(ctx, local, checkTime) {
			if err = h.repairArchivedCopy(ctx, local); err == nil {
				checkTime = time.Now()
			}
		}
		if err := errors.Join(err, h.removeDiscardedChain(ctx, local)); err != nil {
			h.options.Logger.Debug("maintaining the entries before the snapshot failed", "error", err)
		}
	}
	return nil
}

// openForTree opens the stored part of the tree with the given size and root.
func (h *History) openForTree(ctx context.Context, size uint64, root chain.Hash) (*chain.Chain, error) {
	if err := h.DownloadTail(ctx, size, root); err != nil {
		h.options.Logger.Debug("the archive has not supplied the entries before the snapshot", "error", err)
	}
	local, err := h.openChain()
	if err != nil {
		return nil, err
	}
	if err := h.skipStoredEntries(ctx, local, size, root); err != nil {
		return nil, errors.Join(err, local.Close())
	}
	return local, nil
}

// fetchMissingEntries completes local. With shouldRetry it waits for the sources, unless the archive may supply all.
func (h *History) fetchMissingEntries(
	ctx context.Context, local *chain.Chain, size uint64, root chain.Hash, shouldRetry bool,
) error {
	sessions := make([]session, backfillSessionCount)
	for index := range sessions {
		sessions[index] = session{sources: h.options.Sources, sourceIndex: index}
		defer sessions[index].closeStream()
	}
	for delay := time.Duration(0); local.GetSize() < size; {
		if !timing.Sleep(ctx, delay) {
			return ctx.Err()
		}
		ranges, err := h.fetchRanges(ctx, sessions, local.GetSize(), size, root)
		delay = backfillInterval
		if err != nil && (!shouldRetry || h.options.Archive != nil && local.GetSize() == 0) {
			return err
		} else if err != nil {
			h.options.Logger.Debug("fetching the entries before the snapshot failed", "error", err)
			delay = retryInterval
		} else if err := h.appendRanges(local, ranges); err != nil {
			return err
		} else if err := h.archiveSegments(ctx, local); err != nil {
			h.options.Logger.Warn("archiving the entries before the snapshot failed", "error", err)
			delay = backfillRetryInterval
		}
	}
	if local.GetRoot() != root {
		return fmt.Errorf("%w: the entries before the snapshot do not match its root", errUnusableMark)
	}
	return nil
}

// skipStoredEntries starts an empty copy after the entries that the ledger has from before its first skip.
func (h *History) skipStoredEntries(ctx context.Context, local *chain.Chain, size uint64, root chain.Hash) error {
	if h.options.GetFirstIndex == nil {
		return nil
	}
	start, found := h.options.GetFirstIndex()
	if found && local.GetFirstStoredIndex() > start {
		return fmt.Errorf("%w: the stored entries start after index %d", errUnusableMark, start)
	}
	if start == 0 || local.GetSize() > 0 {
		return nil
	}
	source := session{sources: h.options.Sources}
	defer source.closeStream()
	edge, err := source.fetchRange(ctx, start, start, size, root)
	if err != nil {
		return err
	}
	return local.SkipTo(start, edge.ComputeStartRoot(), edge.Proof[:bits.OnesCount64(start)])
}

func (h *History) openChain() (*chain.Chain, error) {
	options := chain.Options{
		Codec: chain.CodecS2, OnDamage: func(number uint64, cause error) { h.damaged.LoadOrStore(number, cause) },
	}
	if h.options.Archive != nil {
		options.Archive = h.options.Archive
	}
	mark, err := h.readMark()
	if errors.Is(err, os.ErrNotExist) {
		err = h.discardChain() // chain.Open would delete any segments.
	}
	if err != nil {
		return nil, err
	}
	opened, err := chain.Open(h.options.FS, h.options.Directory, mark, options)
	if errors.Is(err, chain.ErrWrongSalt) {
		err = fmt.Errorf("%w: %w", errUnusableMark, err)
	}
	return opened, err
}

// fetchRanges returns consecutive ranges from start on, up to maxRangeEntryCount entries from each session.
func (h *History) fetchRanges(
	ctx context.Context, sessions []session, start, size uint64, root chain.Hash,
) ([]chain.Range, error) {
	if err := h.options.CheckDiskSpace(); err != nil {
		return nil, err
	}
	var group errgroup.Group
	shares := make([][]chain.Range, len(sessions))
	for index := range sessions {
		next := min(start+uint64(index)*maxRangeEntryCount, size)
		end := min(next+maxRangeEntryCount, size)
		group.Go(func() error {
			// Large entries end a share early, which bounds the memory.
			for range maxShareRangeCount {
				if next == end {
					break
				}
				fetched, err := sessions[index].fetchRange(ctx, next, end, size, root)
				if err != nil {
					return err
				}
				shares[index], next = append(shares[index], fetched), next+uint64(len(fetched.Entries))
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Concat(shares...), err
}

// appendRanges durably appends ranges as far as they are consecutive.
func (h *History) appendRanges(local *chain.Chain, ranges []chain.Range) error {
	// The proof starts with the frontier of the entries before it, and so verifies the stored ones too.
	first := ranges[0]
	if _, err := chain.ResumeTree(
		first.Start, local.GetRoot(), first.Proof[:bits.OnesCount64(first.Start)],
	); err != nil {
		return fmt.Errorf("%w: the stored entries belong to another chain", errUnusableMark)
	}
	h.local.Store(local)
	for _, fetched := range ranges {
		if fetched.Start != local.GetSize() {
			break
		}
		for _, entry := range fetched.Entries {
			local.Append(entry)
		}
	}
	return h.flushChain(local)
}

func (h *History) flushChain(local *chain.Chain) error {
	flush := local.BeginFlush()
	if err := flush.Commit(); err != nil {
		return err
	}
	if err := h.writeMark(flush.Mark); err != nil {
		return err
	}
	flush.Confirm()
	return nil
}

func (h *History) archiveSegments(ctx context.Context, local *chain.Chain) error {
	if h.options.Archive == nil {
		return nil
	}
	return h.options.Archive.MoveSealedSegments(ctx, local)
}
