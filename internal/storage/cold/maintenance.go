package cold

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/table"
)

// minOversizeBytes exceeds the fixed size of a table.
const minOversizeBytes = 16 << 10

// Source describes the local rows of an index.
type Source struct {
	ID IndexID
	// The rows are those in [StartKey, EndKey), which is within one keyspace.
	StartKey, EndKey []byte
	// HasFilter must be set for Reader.ReadValue.
	HasFilter bool
	// GetPosition returns the position of a local row. Without one, it returns math.MaxUint64, and the row stays local.
	GetPosition func(row *table.Row) uint64
	// GetEnd returns a position below which version has all rows. Later writes have at least that position.
	GetEnd func(version *lsm.Version) (uint64, error)
	// ConvertRow returns the cold form of a row for a run that starts at the position start. It must not modify row.
	ConvertRow func(row *table.Row, start uint64) table.Row
}

func (s *Source) getKeyspace() byte { return lsm.GetKeyspace(s.StartKey) }

// PurgeRows removes the rows that no node needs under catalog from tree.
func (s *Source) PurgeRows(ctx context.Context, tree *lsm.Tree, catalog *Catalog) error {
	index := &catalog.Indexes[s.ID]
	return tree.PurgeRows(ctx, &lsm.Purge{
		StartKey: s.StartKey, EndKey: s.EndKey, GetPosition: s.GetPosition, End: index.PurgeLimit, ExportedEnd: index.End,
		MinOutputBytes: index.getLastExportBytes(),
	})
}

// Maintainer moves the rows of one node's tree to the cold tier. Its calls must not overlap.
type Maintainer struct {
	Store   *Store
	Tree    *lsm.Tree
	Sources []Source
	// Applied is the node's newest catalog, and Durable that of its last committed flush.
	Applied, Durable *Catalog
	// ExportBytes is how much a keyspace grows between two exports. It then takes up to about twice as much.
	ExportBytes int64
}

// NeedsFlush reports whether the first export or a purge waits for Applied to become durable.
func (m *Maintainer) NeedsFlush() bool {
	hasNewExport := func(source Source) bool {
		applied, durable := &m.Applied.Indexes[source.ID], &m.Durable.Indexes[source.ID]
		return applied.End != durable.End || applied.PurgeLimit != durable.PurgeLimit
	}
	return m.Applied.IsEnabled() != m.Durable.IsEnabled() || slices.ContainsFunc(m.Sources, hasNewExport)
}

// UpdateDisk fetches the missing summaries. That shows that the node's archive has the tables, so it then purges the
// local rows that they replace.
func (m *Maintainer) UpdateDisk(ctx context.Context) error {
	if !m.Applied.IsEnabled() {
		return nil
	}
	if err := m.Store.fetchSummaries(ctx, m.Applied); err != nil {
		return err
	}
	var err error
	for _, source := range m.Sources {
		// After a crash, the log is replayed under the durable catalog.
		mark, index := m.getMark(&source), &m.Durable.Indexes[source.ID]
		if mark.ExportedEnd != index.End || mark.End < index.PurgeLimit {
			err = errors.Join(err, source.PurgeRows(ctx, m.Tree, m.Durable))
		}
	}
	return err
}

func (m *Maintainer) getMark(source *Source) lsm.PurgeMark {
	return m.Tree.GetManifest().GetPurgeMark(source.getKeyspace())
}

// BuildEdit uploads the tables of the next export or step of a merge, and returns its edit. It returns nil if none
// is due.
func (m *Maintainer) BuildEdit(ctx context.Context) (edit *Edit, err error) {
	compareEnds := func(a, b Source) int { return cmp.Compare(m.Applied.Indexes[a.ID].End, m.Applied.Indexes[b.ID].End) }
	for _, source := range slices.SortedStableFunc(slices.Values(m.Sources), compareEnds) {
		if edit == nil && err == nil && m.isExportDue(&source) {
			edit, err = m.exportRows(ctx, &source)
		}
	}
	for _, source := range m.Sources {
		if edit == nil && err == nil && m.Applied.Indexes[source.ID].findMerge() >= 0 {
			edit, err = m.mergeNextTable(ctx, &source)
		}
	}
	return edit, err
}

// isLastExportOversized is true after an outage or an upgrade. The nodes must keep the rows of the last export, so
// another one follows at once.
func (m *Maintainer) isLastExportOversized(source *Source) bool {
	return m.Applied.Indexes[source.ID].getLastExportBytes() > 2*m.ExportBytes+minOversizeBytes
}

func (m *Maintainer) isExportDue(source *Source) bool {
	if m.isLastExportOversized(source) {
		return true
	}
	mark := m.getMark(source)
	grownBytes := m.Tree.GetManifest().GetPermanentBytes(source.getKeyspace()) - mark.PermanentBytes
	return mark.ExportedEnd == m.Applied.Indexes[source.ID].End && grownBytes >= m.ExportBytes
}

func (m *Maintainer) newRunWriter(source *Source) *runWriter {
	return &runWriter{store: m.Store, tableBytes: int(min(m.ExportBytes, maxTableBytes)), hasFilter: source.HasFilter}
}

// exportRows returns nil if the source has no new positions.
func (m *Maintainer) exportRows(ctx context.Context, source *Source) (*Edit, error) {
	if !m.Applied.IsEnabled() {
		return &Edit{}, nil
	}
	version, index := m.Tree.AcquireVersion(), &m.Applied.Indexes[source.ID]
	defer version.Release()
	end, err := source.GetEnd(version)
	switch {
	case err != nil || !m.Durable.IsEnabled(): // Every deletion after end must leave a row.
		return nil, err
	case end <= index.End && m.isLastExportOversized(source):
		// Writes may be refused until the purge. An empty export only raises its limit.
		return &Edit{sequence: m.Applied.Sequence, indexID: source.ID, end: index.End}, nil
	case end <= index.End:
		return nil, nil //nolint:nilnil // No edit is due.
	}
	output, older := m.newRunWriter(source), m.Store.NewReader(index, index.End)
	err = m.Tree.VisitRows(ctx, version.NewIterator(source.StartKey, source.EndKey), func(local *table.Row) error {
		if local.IsDeleted {
			return nil
		}
		if position := source.GetPosition(local); position < index.End || position >= end {
			return nil
		}
		row := source.ConvertRow(local, index.End)
		if row.IsDeleted {
			if candidates, err := older.findCandidate(ctx, row.Key); err != nil || len(candidates) == 0 {
				return err
			}
		}
		return output.addRow(ctx, &row)
	})
	return m.finishEdit(ctx, &Edit{indexID: source.ID, end: end}, output, err)
}

// mergeNextTable writes one table of a merge. A merge of any size thus continues after a change of leader, and
// needs no room for a second copy of its summaries.
func (m *Maintainer) mergeNextTable(ctx context.Context, source *Source) (*Edit, error) {
	index, output := &m.Applied.Indexes[source.ID], m.newRunWriter(source)
	first := index.findMerge()
	inputs := &Index{runs: index.runs[first : first+mergedRunCount]}
	rows := m.Store.NewReader(inputs, index.End).NewIterator(getEndKey(index.merged), nil)
	var err error
	for err == nil && len(output.tables) == 0 && rows.Next(ctx) {
		if row := rows.GetRow(); !row.IsDeleted || first > 0 {
			err = output.addRow(ctx, row)
		}
	}
	return m.finishEdit(ctx, &Edit{indexID: source.ID}, output, cmp.Or(err, rows.Err()))
}

// finishEdit completes edit with the tables of output, unless writing them has failed with err.
func (m *Maintainer) finishEdit(ctx context.Context, edit *Edit, output *runWriter, err error) (*Edit, error) {
	if err == nil {
		err = output.finishTable(ctx)
	}
	if err != nil {
		return nil, err
	}
	edit.sequence, edit.tables = m.Applied.Sequence, output.tables
	return edit, nil
}
