package cold

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

const (
	// maxDerivedRunLength positions form one run if a whole index is derived. That bounds the scratch directory.
	maxDerivedRunLength = 1 << 30
	// maxScratchDirtyBytes bounds the memory of a derivation.
	maxScratchDirtyBytes = 64 << 20
	scratchSuffix        = "-scratch"
)

// Revision holds uploaded tables that replace others. It changes no boundary, so no replica notices it.
type Revision struct {
	store *Store
	// replacements maps a table to those that have the rows of its key range.
	replacements map[objectID][]*Table
	// derived, unless nil, replaces a lost catalog.
	derived *catalog
}

// ReviseObject derives the rows of a damaged object from the chains, and uploads them. It returns nil if the object is
// intact, or if the newest head does not need it. Its calls must not overlap.
func (m *Maintainer) ReviseObject(ctx context.Context, name string) (*Revision, error) {
	head := m.Store.GetHead()
	if name == head.getCatalogName() {
		return m.reviseCatalog(ctx, head)
	}
	newest, err := m.Store.loadCatalog(ctx, head)
	if err != nil {
		return nil, err
	}
	for _, source := range m.Sources {
		for _, listed := range newest.indexes[source.ID].listRuns(0, math.MaxUint64) {
			if index := slices.IndexFunc(listed.tables, func(t *Table) bool { return t.getName() == name }); index >= 0 {
				return m.reviseTables(ctx, &source, head, &listed, index)
			}
		}
	}
	return nil, nil //nolint:nilnil // No revision is due.
}

// reviseTables revises the table at suspectIndex of damaged, and its missing tables, in one pass over the chain.
func (m *Maintainer) reviseTables(
	ctx context.Context, source *Source, head *Head, damaged *run, suspectIndex int,
) (*Revision, error) {
	if err := m.checkTable(ctx, damaged.tables[suspectIndex]); !isDamagedObject(err) {
		return nil, err
	}
	objects, err := m.Store.options.Objects.ListObjects(ctx)
	if err != nil {
		return nil, err
	}
	isIntact := map[string]bool{}
	for _, object := range objects {
		isIntact[object.Name] = object.Name != damaged.tables[suspectIndex].getName()
	}
	isRevised := make([]bool, len(damaged.tables)+1)
	for index, listed := range damaged.tables {
		isRevised[index] = !isIntact[listed.getName()]
	}
	// A table stands for all keys after the previous one, because a derived row can have another key than the exported.
	isSelected := func(key []byte) bool { return isRevised[len(damaged.tables)-len(damaged.listTablesFrom(key))] }
	revision := &Revision{store: m.Store, replacements: map[objectID][]*Table{}}
	return revision, m.deriveRows(ctx, source, damaged, isSelected, func(rows *state.Store) (err error) {
		for index := 0; index < len(damaged.tables) && err == nil; index++ {
			if isRevised[index] {
				startKey, endKey := getEndKey(damaged.tables[:index]), getEndKey(damaged.tables[:index+1])
				revision.replacements[damaged.tables[index].objectID], err =
					m.uploadDerivedRows(ctx, source, head, damaged.start, rows.NewIterator(startKey, endKey))
			}
		}
		return err
	})
}

// reviseCatalog stores a cached copy of the catalog of head again, or else derives all indexes.
func (m *Maintainer) reviseCatalog(ctx context.Context, head *Head) (*Revision, error) {
	if _, err := m.Store.downloadCatalog(ctx, head.catalogID, head.catalogBytes); !isDamagedObject(err) {
		return nil, err
	}
	if cached, err := m.Store.loadCatalog(ForbidRequests(ctx), head); err == nil {
		return &Revision{store: m.Store, derived: cached}, nil
	}
	derived := &catalog{head: head}
	for _, source := range m.Sources {
		target, end := &derived.indexes[source.ID], head.Boundaries[source.ID].End
		for start := uint64(0); start < end; start += maxDerivedRunLength {
			added := run{start: start, end: min(start+maxDerivedRunLength, end)}
			err := m.deriveRows(ctx, &source, &added, func([]byte) bool { return true }, func(rows *state.Store) (err error) {
				added.tables, err = m.uploadDerivedRows(ctx, &source, head, start, rows.NewIterator(nil, nil))
				return err
			})
			if err != nil {
				return nil, err
			}
			target.runs = append(target.runs, added)
		}
	}
	return &Revision{store: m.Store, derived: derived}, nil
}

// deriveRows sorts the selected rows at the positions of target in a scratch directory, and passes them to use.
func (m *Maintainer) deriveRows(
	ctx context.Context, source *Source, target *run, isSelected func(key []byte) bool, use func(*state.Store) error,
) (err error) {
	fileSystem, directory := m.Store.options.FS, m.Store.options.Directory+scratchSuffix
	if err := fileSystem.RemoveAll(directory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, fileSystem.RemoveAll(directory)) }()
	rows, err := state.Open(fileSystem, directory,
		state.Options{CacheBytes: maxScratchDirtyBytes, IndexBytes: 1, DisableBackgroundWork: true})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	err = source.DeriveRows(ctx, target.start, target.end, func(key, value []byte) error {
		if isSelected(key) && bytes.Compare(key, target.startKey) >= 0 {
			rows.Put(key, value)
		}
		if rows.GetDirtyBytes() < maxScratchDirtyBytes {
			return nil
		}
		return rows.BeginFlush(nil).Commit()
	})
	if err = cmp.Or(err, rows.Err()); err != nil {
		return err
	}
	return use(rows)
}

// uploadDerivedRows writes and closes rows, which belong to a run from the position start on.
func (m *Maintainer) uploadDerivedRows(
	ctx context.Context, source *Source, head *Head, start uint64, rows *state.Iterator,
) (_ []*Table, err error) {
	output := m.newRunWriter(source, head)
	for err == nil && rows.Next() {
		if row := source.convertRow(table.Row{Key: rows.Key(), Value: rows.Value()}, start); !row.IsDeleted || start > 0 {
			err = output.addRow(ctx, &row)
		}
	}
	if err = cmp.Or(rows.Close(), err); err == nil {
		err = output.finishTable(ctx)
	}
	return output.tables, err
}

// BuildHead uploads the catalog of head with the revision. Other heads can be committed while tables are derived, so
// the caller repeats it for the newest one until it returns nil.
func (r *Revision) BuildHead(ctx context.Context, head *Head) (*Head, error) {
	if r.derived != nil {
		if r.derived.head.catalogID != head.catalogID {
			return nil, nil //nolint:nilnil // A later head has another catalog.
		}
		return r.store.uploadCatalog(ctx, r.derived.clone())
	}
	previous, err := r.store.loadCatalog(ctx, head)
	if err != nil {
		return nil, err
	}
	next, isChanged := previous.clone(), false
	replaceTables := func(tables []*Table) (replaced []*Table) {
		for _, listed := range tables {
			replacement, isRevised := r.replacements[listed.objectID]
			if isChanged = isChanged || isRevised; !isRevised {
				replacement = []*Table{listed}
			}
			replaced = append(replaced, replacement...)
		}
		return replaced
	}
	for id := range next.indexes {
		target := &next.indexes[id]
		target.merged = replaceTables(target.merged)
		for index := range target.runs {
			target.runs[index].tables = replaceTables(target.runs[index].tables)
		}
	}
	if !isChanged {
		return nil, nil //nolint:nilnil // The tables have been replaced.
	}
	return r.store.uploadCatalog(ctx, next)
}
