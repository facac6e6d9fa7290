package cold

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// mergeStepTableCount tables of a merge are committed at once. A merge of any size thus continues after a change of
// leader, and no node needs room for a second copy of its summaries.
const mergeStepTableCount = 16

// Source describes the local rows of an index.
type Source struct {
	ID IndexID
	// The rows are those in [StartKey, EndKey), which is within one keyspace.
	StartKey, EndKey []byte
	// HasFilter must be set for Reader.ReadValue.
	HasFilter bool
	// GetPosition returns the position of a local row. Without one, it returns math.MaxUint64, and the row stays local.
	GetPosition func(key, value []byte) uint64
	// GetKeyNumber, unless nil, returns a date or an index in a key, for Boundary.LastKeyNumber.
	GetKeyNumber func(key []byte) int64
	// GetEnd returns a position such that version has the rows from start to it, and later writes have at least that one.
	GetEnd func(version *lsm.Version, start uint64) (uint64, error)
	// GetFirstPurged, unless nil, returns a position below which the exports may lack rows, so that those stay local.
	GetFirstPurged func() uint64
	// ConvertRow, unless nil, returns the cold form of a row for a run that starts at the position start.
	ConvertRow func(row table.Row, start uint64) table.Row
	// DeriveRows reads the chains, and calls put for each write at the positions [start, end), in their order.
	DeriveRows func(ctx context.Context, start, end uint64, put func(key, value []byte) error) error
}

func (s *Source) convertRow(row table.Row, start uint64) table.Row {
	if s.ConvertRow == nil {
		return row
	}
	return s.ConvertRow(row, start)
}

// Maintainer moves the rows of one node's tree to the cold tier. A method that returns a head has uploaded its objects,
// and the caller commits it in the company log. Only ReviseObject may overlap another call.
type Maintainer struct {
	Store   *Store
	Tree    *lsm.Tree
	Sources []Source
	// TableBytes, unless 0, is the size at which a table ends.
	TableBytes int

	// purgedLimits holds the limit of each index's last purge.
	purgedLimits [IndexCount]uint64
}

// UpdateDisk caches the files of the newest catalog. That shows that the node's archive has the verified tables, so it
// then purges the local rows that those replace.
func (m *Maintainer) UpdateDisk(ctx context.Context) error {
	// After a crash, the log is replayed from the durable head on.
	durable, head := m.Store.GetDurableHead(), m.Store.GetHead()
	if head.catalogBytes == 0 {
		return nil
	}
	newest, err := m.Store.loadCatalog(ctx, head)
	if err == nil {
		err = m.Store.files.switchCatalog(ctx, newest, m.Tree.GetBudget())
	}
	if err != nil {
		return err
	}
	for _, source := range m.Sources {
		err = errors.Join(err, m.purgeRows(ctx, &source, durable.Boundaries[source.ID].PurgeLimit))
	}
	return err
}

func (m *Maintainer) purgeRows(ctx context.Context, source *Source, limit uint64) error {
	if limit <= m.purgedLimits[source.ID] {
		return nil
	}
	var firstPurged uint64
	if source.GetFirstPurged != nil {
		firstPurged = source.GetFirstPurged()
	}
	err := m.Tree.PurgeRows(ctx, &lsm.Purge{
		StartKey: source.StartKey, EndKey: source.EndKey,
		IsSelected: func(row *table.Row) bool {
			position := source.GetPosition(row.Key, row.Value)
			return firstPurged <= position && position < limit
		},
	})
	if err == nil {
		m.purgedLimits[source.ID] = limit
	}
	return err
}

// GetPurgedLimit returns the position below which the tree is known to have no row of an index.
func (m *Maintainer) GetPurgedLimit(id IndexID) uint64 { return m.purgedLimits[id] }

// GetLocalBytes returns the size of the keyspaces that have cold rows.
func (m *Maintainer) GetLocalBytes() (byteCount int64) {
	for _, source := range m.Sources {
		byteCount += m.Tree.GetManifest().GetKeyspaceBytes(lsm.GetKeyspace(source.StartKey))
	}
	return byteCount
}

func (m *Maintainer) newRunWriter(source *Source, head *Head) *runWriter {
	return &runWriter{
		store: m.Store, sequence: head.Sequence + 1, tableBytes: cmp.Or(m.TableBytes, maxTableBytes),
		hasFilter: source.HasFilter, job: m.Tree.GetBudget().NewJob(),
	}
}

// ExportRows exports the flushed rows that are newer than the last export. Before the first export, it returns the head
// that enables the tier. It returns nil if no boundary would move.
func (m *Maintainer) ExportRows(ctx context.Context, now time.Time) (*Head, error) {
	head := m.Store.GetHead()
	if !head.IsEnabled() {
		return &Head{Sequence: 1, ExportTime: now.UnixMilli()}, nil
	}
	previous, err := m.Store.loadCatalog(ctx, head)
	if err != nil || !m.Store.GetDurableHead().IsEnabled() { // Every deletion after the flush must leave a row.
		return nil, err
	}
	version, next := m.Tree.AcquireVersion(), previous.clone()
	defer version.Release()
	for _, source := range m.Sources {
		if err := m.exportIndex(ctx, &source, version, next); err != nil {
			return nil, err
		}
	}
	if next.head.Boundaries == head.Boundaries {
		return nil, nil //nolint:nilnil // No export is due.
	}
	next.head.PreviousExportID, next.head.ExportTime = head.ExportID, now.UnixMilli()
	next.head.ExportID = rand.Uint64() | 1
	return m.Store.uploadCatalog(ctx, next)
}

// exportIndex adds a run of source to next, and moves its boundary.
func (m *Maintainer) exportIndex(ctx context.Context, source *Source, version *lsm.Version, next *catalog) error {
	boundary, target := &next.head.Boundaries[source.ID], &next.indexes[source.ID]
	start := boundary.End
	if start == 0 {
		*target = index{} // A restore can reset a boundary.
	}
	end, err := source.GetEnd(version, start)
	if boundary.PurgeLimit = start; err != nil || end <= start {
		return err
	}
	output, older := m.newRunWriter(source, next.head), Reader{m.Store, target.listRuns(0, start)}
	cachedOnly := ForbidRequests(ctx)
	err = m.Tree.VisitRows(ctx, version.NewIterator(source.StartKey, source.EndKey), func(local *table.Row) error {
		if position := source.GetPosition(local.Key, local.Value); position < start || position >= end {
			return nil
		}
		row := source.convertRow(*local, start)
		if row.IsDeleted { // It is needed unless the cached filters exclude an older row.
			if candidates, _ := older.skipExcludedRuns(cachedOnly, row.Key); len(candidates) == 0 {
				return nil
			}
		}
		if source.GetKeyNumber != nil {
			boundary.LastKeyNumber = max(boundary.LastKeyNumber, source.GetKeyNumber(row.Key))
		}
		return output.addRow(ctx, &row)
	})
	if err == nil {
		err = output.finishTable(ctx)
	}
	if boundary.End = end; len(output.tables) > 0 {
		target.runs = append(target.runs, run{start: start, end: end, tables: output.tables})
	}
	return err
}

// MergeRuns runs one step of a merge. It returns nil if none is due.
func (m *Maintainer) MergeRuns(ctx context.Context) (*Head, error) {
	previous, err := m.Store.loadCatalog(ctx, m.Store.GetHead())
	if err != nil {
		return nil, err
	}
	for _, source := range m.Sources {
		if previous.indexes[source.ID].findMerge() >= 0 && previous.head.Boundaries[source.ID].End > 0 {
			return m.mergeNextTables(ctx, &source, previous.clone())
		}
	}
	return nil, nil //nolint:nilnil // No merge is due.
}

func (m *Maintainer) mergeNextTables(ctx context.Context, source *Source, next *catalog) (*Head, error) {
	target, output := &next.indexes[source.ID], m.newRunWriter(source, next.head)
	first := target.findMerge()
	merged, inputs := target.getMergedRun(first), index{runs: target.runs[first : first+mergedRunCount]}
	rows := Reader{m.Store, inputs.listRuns(merged.start, merged.end)}.NewIterator(getEndKey(target.merged), nil)
	var err error
	for err == nil && len(output.tables) < mergeStepTableCount && rows.Next(ctx) {
		if row := rows.GetRow(); !row.IsDeleted || first > 0 {
			err = output.addRow(ctx, row)
		}
	}
	isFinished := len(output.tables) < mergeStepTableCount
	if err = cmp.Or(err, rows.Err()); err == nil {
		err = output.finishTable(ctx)
	}
	if err != nil {
		return nil, err
	}
	target.advanceMerge(output.tables, isFinished)
	return m.Store.uploadCatalog(ctx, next)
}
