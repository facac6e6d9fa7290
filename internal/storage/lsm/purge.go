package lsm

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/nerova-freight/ledger/internal/storage/table"
)

// FirstPermanentBucket and all later buckets never expire, so a row can use its bucket to store a position.
const FirstPermanentBucket = 1 << 62

// scanShare is the least share of the background budget of VisitRows.
const scanShare = 0.125

// ErrNoDiskSpace ends a purge that would fill the disk. One that selects more rows may fit.
var ErrNoDiskSpace = errors.New("the disk lacks the free space to rewrite the state without its archived rows")

// Purge selects rows that are stored elsewhere.
type Purge struct {
	// StartKey and EndKey bound the rows, within one keyspace.
	StartKey, EndKey []byte
	// IsSelected is called for the newest row of a key, unless that is a deletion.
	IsSelected func(*table.Row) bool
}

// overlapsRange is false for a nil Purge.
func (p *Purge) overlapsRange(firstKey, lastKey []byte) bool {
	return p != nil && bytes.Compare(p.StartKey, lastKey) <= 0 && bytes.Compare(firstKey, p.EndKey) < 0
}

// VisitRows calls visit for each of rows except deletions, within the background budget, and closes rows.
func (t *Tree) VisitRows(ctx context.Context, rows *Iterator, visit func(*table.Row) error) error {
	return t.newFileWriter(func() float64 { return scanShare }).visitInBackground(ctx, rows, func(row *table.Row) error {
		if row.IsDeleted {
			return nil
		}
		return visit(row)
	})
}

// PurgeRows removes each key whose newest row purge selects, in one atomic step. It merges all runs, so that no older
// row of such a key remains. If no row is selected, it writes nothing.
func (t *Tree) PurgeRows(ctx context.Context, purge *Purge) error {
	if err := t.addWriter(); err != nil {
		return err
	}
	defer t.writers.Done()
	if hasRows, err := t.hasSelectedRow(ctx, purge); !hasRows {
		return err
	}
	index, reserved := GetKeyspace(purge.StartKey), &job{}
	version, err := t.reserveKeyspace(ctx, index, reserved)
	if err == nil {
		merged := &version.keyspaces[index]
		err = t.runMerge(ctx, &merge{keyspaceIndex: index, expiry: merged.expiry, inputs: merged.runs, purge: purge})
		version.Release()
	}
	t.maintainer.endJob(reserved)
	t.scheduleMaintenance()
	return err
}

func (t *Tree) hasSelectedRow(ctx context.Context, purge *Purge) (bool, error) {
	version := t.AcquireVersion()
	defer version.Release()
	err := t.VisitRows(ctx, version.NewIterator(purge.StartKey, purge.EndKey), func(row *table.Row) error {
		if purge.IsSelected(row) {
			return io.EOF
		}
		return nil
	})
	if err == io.EOF { //nolint:errorlint // A failed read can wrap io.EOF.
		return true, nil
	}
	return false, err
}

// reserveKeyspace starts reserved, and returns a version whose runs in a keyspace are all its inputs. It takes each run
// as soon as that is idle, because a moment without any merge may never come.
func (t *Tree) reserveKeyspace(ctx context.Context, index byte, reserved *job) (*Version, error) {
	maintainer := &t.maintainer
	defer context.AfterFunc(ctx, func() {
		maintainer.mutex.Lock()
		defer maintainer.mutex.Unlock()
		maintainer.jobEnded.Broadcast()
	})()
	maintainer.mutex.Lock()
	defer maintainer.mutex.Unlock()
	for maintainer.jobCount++; ctx.Err() == nil; maintainer.jobEnded.Wait() {
		version, hasAllRuns := t.AcquireVersion(), true
		for _, listed := range version.keyspaces[index].runs {
			if !maintainer.isBusy[listed] {
				maintainer.isBusy[listed], reserved.inputs = true, append(reserved.inputs, listed)
			}
			hasAllRuns = hasAllRuns && slices.Contains(reserved.inputs, listed)
		}
		if hasAllRuns {
			return version, nil
		}
		version.Release()
	}
	return nil, ctx.Err()
}

func (p *Purge) addRowUnlessSelected(output *runWriter, row *table.Row) error {
	if p.overlapsRange(row.Key, row.Key) && p.IsSelected(row) {
		return nil
	}
	if output.rows == nil { // The size of the output is not known in advance.
		tree := output.tree
		usage, err := tree.files.FS.GetDiskUsage(tree.files.Path)
		if err == nil && int64(usage.AvailBytes) < tree.options.TableBytes {
			return ErrNoDiskSpace
		}
	}
	return output.addRow(*row)
}
