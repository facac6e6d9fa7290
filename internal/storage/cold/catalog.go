package cold

import (
	"bytes"
	"math"
	"slices"
	"sort"

	"github.com/nerova-freight/ledger/codec"
)

const (
	// mergedRunCount runs of one tier are merged into a run of the next.
	mergedRunCount = 8
	catalogVersion = 1
)

// catalog lists the tables of all indexes. It is immutable once it has been uploaded.
type catalog struct {
	// head names the catalog, and is not part of its object.
	head    *Head
	indexes [IndexCount]index
}

// index is the cold part of one index.
type index struct {
	// runs are ordered oldest first.
	runs []run
	// merged is the output so far of the merge of the runs at findMerge.
	merged []*Table
}

// run is a sequence of tables with ascending, disjoint key ranges. It has the last row of each key that was written at
// the positions [start, end).
type run struct {
	start, end uint64
	tier       uint64
	tables     []*Table
	// startKey hides the lower keys. Only listRuns sets it.
	startKey []byte
}

// clone returns a catalog whose runs can be replaced.
func (c *catalog) clone() *catalog {
	cloned := &catalog{head: new(*c.head), indexes: c.indexes}
	for id := range cloned.indexes {
		cloned.indexes[id].runs = slices.Clone(cloned.indexes[id].runs)
	}
	return cloned
}

// listTables returns the tables of all indexes, those of the smaller runs first.
func (c *catalog) listTables() (tables []*Table) {
	var runs []run
	for id := range c.indexes {
		runs = append(runs, c.indexes[id].listRuns(0, math.MaxUint64)...)
	}
	slices.SortStableFunc(runs, func(a, b run) int { return len(a.tables) - len(b.tables) })
	for _, listed := range runs {
		tables = append(tables, listed.tables...)
	}
	return tables
}

// findMerge returns the index of the first input of the merge that is due or under way, or -1.
func (x *index) findMerge() int {
	for first := 0; first+mergedRunCount <= len(x.runs); first++ {
		if x.runs[first].tier == x.runs[first+mergedRunCount-1].tier {
			return first
		}
	}
	return -1
}

// getMergedRun returns the output so far of the merge whose inputs start at the index first.
func (x *index) getMergedRun(first int) run {
	oldest, newest := &x.runs[first], &x.runs[first+mergedRunCount-1]
	return run{start: oldest.start, end: newest.end, tier: oldest.tier + 1, tables: x.merged}
}

// advanceMerge replaces the inputs of the merge by tables, as far as their keys reach.
func (x *index) advanceMerge(tables []*Table, isFinished bool) {
	first := x.findMerge()
	if x.merged = slices.Concat(x.merged, tables); isFinished {
		x.runs, x.merged = slices.Replace(x.runs, first, first+mergedRunCount, x.getMergedRun(first)), nil
		return
	}
	for offset := range mergedRunCount {
		input := &x.runs[first+offset]
		input.tables = input.listTablesFrom(getEndKey(x.merged))
	}
}

// listRuns returns the runs that may have rows at the positions [start, end), newest first.
func (x *index) listRuns(start, end uint64) []run {
	runs := slices.Clone(x.runs)
	if len(x.merged) > 0 {
		first, startKey := x.findMerge(), getEndKey(x.merged)
		for offset := range mergedRunCount {
			runs[first+offset].startKey = startKey
		}
		runs = slices.Insert(runs, first, x.getMergedRun(first))
	}
	slices.Reverse(runs)
	return slices.DeleteFunc(runs, func(listed run) bool { return listed.start >= end || listed.end <= start })
}

// getEndKey returns the lowest key after those of tables.
func getEndKey(tables []*Table) []byte {
	if len(tables) == 0 {
		return nil
	}
	return append(slices.Clip(tables[len(tables)-1].lastKey), 0)
}

// listTablesFrom returns the tables that have keys from startKey on.
func (r *run) listTablesFrom(startKey []byte) []*Table {
	endsAfterStart := func(index int) bool { return bytes.Compare(r.tables[index].lastKey, startKey) >= 0 }
	return r.tables[sort.Search(len(r.tables), endsAfterStart):]
}

// findTable returns the table whose range contains key, or nil.
func (r *run) findTable(key []byte) *Table {
	tables := r.listTablesFrom(key)
	if len(tables) == 0 || bytes.Compare(key, tables[0].firstKey) < 0 || bytes.Compare(key, r.startKey) < 0 {
		return nil
	}
	return tables[0]
}

// encode returns the version byte, and the runs and merged tables of each index.
func (c *catalog) encode() []byte {
	return codec.AppendList([]byte{catalogVersion}, c.indexes[:], func(buffer []byte, appended index) []byte {
		return codec.AppendList(codec.AppendList(buffer, appended.runs, appendRun), appended.merged, appendTable)
	})
}

func decodeCatalog(data []byte) (*catalog, error) {
	reader, decoded := codec.NewReader(data), &catalog{}
	reader.ReadVersion("catalog of the cold tier", catalogVersion)
	copy(decoded.indexes[:], codec.ReadList(reader, IndexCount, func(reader *codec.Reader) index {
		return index{codec.ReadList(reader, math.MaxInt, readRun), codec.ReadList(reader, math.MaxInt, readTable)}
	}))
	return decoded, reader.Finish()
}

func appendRun(buffer []byte, appended run) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, appended.start), appended.end), appended.tier)
	return codec.AppendList(buffer, appended.tables, appendTable)
}

func readRun(reader *codec.Reader) run {
	return run{
		start: reader.ReadUint(), end: reader.ReadUint(), tier: reader.ReadUint(),
		tables: codec.ReadList(reader, math.MaxInt, readTable),
	}
}
