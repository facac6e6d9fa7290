package lsm

import (
	"bytes"
	"context"
	"slices"

	"github.com/nerova-freight/ledger/internal/storage/table"
)

// merge replaces adjacent runs of a keyspace with one, and drops the rows that no longer hide anything.
type merge struct {
	keyspaceIndex byte
	expiry        Expiry
	filter        diskFilter
	inputs        []*run
	// olderRuns follow inputs in the keyspace.
	olderRuns []*run
	// purge is nil for an ordinary merge.
	purge *Purge
	// rewritesAll means that no table is kept unread, because any may hold deletions.
	rewritesAll bool
}

// estimateWrittenBytes leaves out the tables whose rows have all expired, and those that a purge of one run keeps.
func (m *merge) estimateWrittenBytes() (byteCount int64) {
	for _, input := range listTables(m.inputs) {
		isKept := len(m.inputs) == 1 && !m.rewritesAll && !m.expiry.coversBucket(input.purgeBucket)
		if !isKept && !m.expiry.coversBucket(input.lastBucket) {
			byteCount += input.file.GetFileBytes()
		}
	}
	return byteCount
}

func (m *merge) getMinShare(t *Tree) float64 {
	if m.purge != nil {
		return max(scanShare, t.getMergeShare(m.keyspaceIndex))
	}
	return t.getMergeShare(m.keyspaceIndex)
}

// runMerge requires that the version from which planned was made is retained.
func (t *Tree) runMerge(ctx context.Context, planned *merge) error {
	files := t.newFileWriter(func() float64 { return planned.getMinShare(t) })
	output := &runWriter{fileWriter: files, isExpiring: planned.expiry != 0}
	if err := planned.writeOutput(ctx, output); err != nil {
		output.removeFiles()
		return err
	}
	return t.editManifest(func(manifest *Manifest) error {
		planned.replaceInputs(manifest, output.tables)
		return nil
	})
}

func (m *merge) replaceInputs(manifest *Manifest, output []*tableFile) {
	keyspace := &manifest.keyspaces[m.keyspaceIndex]
	var replacement []*run
	if len(output) > 0 {
		replacement = []*run{newRun(output)}
	}
	start := slices.Index(keyspace.runs, m.inputs[0])
	keyspace.runs = slices.Concat(keyspace.runs[:start], replacement, keyspace.runs[start+len(m.inputs):])
}

func (m *merge) writeOutput(ctx context.Context, output *runWriter) error {
	minKeptBytes := output.tree.options.TableBytes / 8
	if m.expiry != 0 {
		minKeptBytes = getMinTierBytes(output.tree.options)
	}
	for _, group := range groupOverlappingTables(m.inputs) {
		var err error
		first := group.tables[0]
		isAlone := len(group.tables) == 1 && !m.rewritesAll && !m.purge.overlapsRange(first.FirstKey, first.LastKey)
		switch {
		case isAlone && m.canDropUnread(first):
		case isAlone && first.file.ContentBytes >= minKeptBytes && !m.expiry.coversBucket(first.purgeBucket):
			// Ascending keys, such as dated request ids, are thus written only once.
			err = output.finishTable()
			output.tables = append(output.tables, first)
		default:
			err = m.mergeRange(ctx, output, first.FirstKey, append(slices.Clip(group.lastKey), 0))
		}
		if err != nil {
			return err
		}
	}
	return output.finishTable()
}

// tableGroup is a set of tables whose key ranges overlap no other table's.
type tableGroup struct {
	// tables are ordered by their first keys.
	tables  []*tableFile
	lastKey []byte
}

func groupOverlappingTables(runs []*run) []*tableGroup {
	tables := listTables(runs)
	slices.SortFunc(tables, func(a, b *tableFile) int { return bytes.Compare(a.FirstKey, b.FirstKey) })
	var groups []*tableGroup
	for _, added := range tables {
		if len(groups) == 0 || bytes.Compare(groups[len(groups)-1].lastKey, added.FirstKey) < 0 {
			groups = append(groups, &tableGroup{})
		}
		group := groups[len(groups)-1]
		group.tables = append(group.tables, added)
		if bytes.Compare(added.LastKey, group.lastKey) > 0 {
			group.lastKey = added.LastKey
		}
	}
	return groups
}

// canDropUnread reports whether all rows of candidate have expired, and none can hide an older, live row.
func (m *merge) canDropUnread(candidate *tableFile) bool {
	isLiveOverlap := func(older *tableFile) bool {
		return !m.expiry.coversBucket(older.lastBucket) && older.Overlaps(&candidate.Layout)
	}
	return m.expiry.coversBucket(candidate.lastBucket) && !slices.ContainsFunc(listTables(m.olderRuns), isLiveOverlap)
}

func (m *merge) mergeRange(ctx context.Context, output *runWriter, start, end []byte) error {
	rows := &Iterator{start: start, end: end, keyspaces: []keyspace{{runs: m.inputs}}}
	return output.visitInBackground(ctx, rows, func(row *table.Row) error {
		if row.IsDeleted || m.expiry.CoversValue(row.Value) {
			return m.addDeletionIfNeeded(output, row.Key)
		}
		if m.purge != nil {
			return m.purge.addRowUnlessSelected(output, row)
		}
		return output.addRow(*row)
	})
}

// addDeletionIfNeeded adds a deletion of key if an older run may have a live row of it.
func (m *merge) addDeletionIfNeeded(output *runWriter, key []byte) error {
	probe := m.filter.newProbe(key)
	for _, older := range m.olderRuns {
		candidate, err := probe.findTable(older)
		if err != nil {
			return err
		}
		if candidate != nil && !m.expiry.coversBucket(candidate.lastBucket) {
			return output.addRow(table.Row{Key: key, IsDeleted: true})
		}
	}
	return nil
}
