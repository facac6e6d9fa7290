package cold

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/storage/table"
)

// readTimeout bounds the wait for one row, so that a hung archive counts as one that is down.
const readTimeout = 2 * time.Second

var errHung = fmt.Errorf("%w: the archive has not answered within %s", ErrUnavailable, readTimeout)

// Reader reads the rows of an index that a node may have purged. It is safe for concurrent use. The zero value has no
// rows.
type Reader struct {
	store *Store
	// runs are ordered newest first.
	runs []run
}

// OpenReader returns a reader that has the row of each key that was last written at a position from start to the purge
// limit of head. For other keys it may have any row from before head.
func (s *Store) OpenReader(ctx context.Context, head *Head, id IndexID, start uint64) (Reader, error) {
	end := head.Boundaries[id].PurgeLimit
	if start >= end {
		return Reader{}, nil
	}
	found, err := s.findCatalog(ctx, head)
	if err != nil {
		return Reader{}, err
	}
	return Reader{store: s, runs: found.indexes[id].listRuns(start, end)}, nil
}

// FindScanStart returns the first position from start on from which a scan reads little more than the later rows.
func (s *Store) FindScanStart(ctx context.Context, head *Head, id IndexID, start uint64) (uint64, error) {
	reader, err := s.OpenReader(ctx, head, id, start)
	for _, listed := range slices.Backward(reader.runs) {
		if listed.start < start && listed.tier > 1 {
			start = max(start, listed.end)
		}
	}
	return start, err
}

// skipExcludedRuns returns the first of the reader's runs whose filter passes key, with all later runs.
func (r Reader) skipExcludedRuns(ctx context.Context, key []byte) ([]run, error) {
	for runIndex := range r.runs {
		if candidate := r.runs[runIndex].findTable(key); candidate != nil {
			if mayContain, err := r.store.checkFilter(ctx, candidate, key); mayContain || err != nil {
				return r.runs[runIndex:], err
			}
		}
	}
	return nil, nil
}

// prefetchFilterPages lets a node without summaries wait for one request, instead of one for each run.
func (r Reader) prefetchFilterPages(ctx context.Context, key []byte) {
	var readers sync.WaitGroup
	for runIndex := range r.runs {
		if candidate := r.runs[runIndex].findTable(key); candidate != nil {
			readers.Go(func() { _, _ = r.store.checkFilter(ctx, candidate, key) }) // skipExcludedRuns repeats an error.
		}
	}
	readers.Wait()
}

// ReadValue returns the value of key. With the summaries on the disk, it sends one request for each run whose filter
// passes key, until one has it. The index must have filters.
func (r Reader) ReadValue(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	if ForbidsRequests(ctx) {
		return r.searchRuns(ctx, key)
	}
	remainingRuns, err := r.skipExcludedRuns(ForbidRequests(ctx), key)
	if r.runs = remainingRuns; len(r.runs) == 0 {
		return nil, false, nil
	}
	if r.store.breaker.isOpen.Load() {
		if value, found, err = r.searchRuns(ForbidRequests(ctx), key); errors.Is(err, ErrNeedsArchive) {
			r.store.breaker.startProbe(r.store)
			err = errHung
		}
		return value, found, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, readTimeout, errHung)
	defer cancel()
	if errors.Is(err, ErrNeedsArchive) {
		r.prefetchFilterPages(ctx, key)
	}
	if value, found, err = r.searchRuns(ctx, key); err != nil && errors.Is(context.Cause(ctx), errHung) {
		r.store.breaker.isOpen.Store(true)
	}
	return value, found, err
}

// circuitBreaker makes the reads of rows fail at once while the archive hangs. Otherwise each batch with one cold row
// would delay its other writes by readTimeout.
type circuitBreaker struct{ isOpen, isProbing atomic.Bool }

// startProbe closes the breaker if the archive answers within readTimeout, even with an error.
func (b *circuitBreaker) startProbe(store *Store) {
	if b.isProbing.Swap(true) {
		return
	}
	go func() {
		defer b.isProbing.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
		defer cancel()
		_, _ = store.options.Objects.GetSize(ctx, store.GetHead().getCatalogName())
		b.isOpen.Store(ctx.Err() != nil)
	}()
}

func (r Reader) searchRuns(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	for {
		r.runs, err = r.skipExcludedRuns(ctx, key)
		if err != nil || len(r.runs) == 0 {
			return nil, false, err
		}
		cursor := newRunCursor(r.store, &r.runs[0], key, append(slices.Clip(key), 0))
		if hasRow := cursor.moveToNextRow(ctx); cursor.err != nil || hasRow && cursor.row.IsDeleted {
			return nil, false, cursor.err
		} else if hasRow {
			return bytes.Clone(cursor.row.Value), true, nil
		}
		r.runs = r.runs[1:]
	}
}

// LocalRows visits a node's own rows in ascending order.
type LocalRows interface {
	// NextRow returns the next row, which may be a deletion, or nil at the end.
	NextRow() *table.Row
	Err() error
}

// VisitMergedRows calls visit for the rows of local, an iterator over [startKey, endKey), and for the reader's rows of
// the other keys in that range, deletions included, until it returns false. A local deletion hides no archived row. The
// caller checks local for an error.
func (r Reader) VisitMergedRows(
	ctx context.Context, local LocalRows, startKey, endKey []byte, visit func(*table.Row) bool,
) error {
	archived := r.NewIterator(startKey, endKey)
	localRow, hasArchived := local.NextRow(), archived.Next(ctx)
	for (localRow != nil || hasArchived) && cmp.Or(local.Err(), archived.Err(), ctx.Err()) == nil {
		// order compares the local key with the archived one. An exhausted side sorts last.
		order, row := -1, localRow
		if localRow == nil {
			order = 1
		} else if hasArchived {
			order = bytes.Compare(row.Key, archived.GetRow().Key)
		}
		if order > 0 || order == 0 && row.IsDeleted {
			row = archived.GetRow()
		}
		if !visit(row) {
			break
		}
		if order <= 0 {
			localRow = local.NextRow()
		}
		hasArchived = hasArchived && (order < 0 || archived.Next(ctx))
	}
	return cmp.Or(ctx.Err(), archived.Err())
}
