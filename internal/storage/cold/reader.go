package cold

import (
	"bytes"
	"context"
	"slices"
	"sync"

	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// Reader reads the rows of an index that a node has purged. It is safe for concurrent use.
type Reader struct {
	store *Store
	// runs are ordered newest first.
	runs []run
}

// NewReader returns a reader that has the newest row of each key that was last written below the position end. For
// other keys it may have any earlier row. It does no I/O.
func (s *Store) NewReader(index *Index, end uint64) Reader {
	if end == 0 {
		return Reader{}
	}
	return Reader{store: s, runs: index.listRuns(end)}
}

// findCandidate returns the first of the reader's runs whose filter passes key, with all later runs.
func (r Reader) findCandidate(ctx context.Context, key []byte) ([]run, error) {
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
			readers.Go(func() { _, _ = r.store.checkFilter(ctx, candidate, key) }) // findCandidate repeats an error.
		}
	}
	readers.Wait()
}

// ReadValue returns the value of key. With the summaries on the disk, it sends one request for each run whose filter
// passes key, until one has it.
func (r Reader) ReadValue(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	if r.store.GetMissingBytes() > 0 && chain.CheckArchiveAccess(ctx) == nil {
		r.prefetchFilterPages(ctx, key)
	}
	for {
		r.runs, err = r.findCandidate(ctx, key)
		if err != nil || len(r.runs) == 0 {
			return nil, false, err
		}
		cursor := newRunCursor(r.store, &r.runs[0], key, append(slices.Clip(key), 0))
		if cursor.moveToNextRow(ctx) || cursor.err != nil {
			return bytes.Clone(cursor.row.Value), cursor.err == nil && !cursor.row.IsDeleted, cursor.err
		}
		r.runs = r.runs[1:]
	}
}
