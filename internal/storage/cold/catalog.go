// Package cold keeps the old rows of a company's indexes in its archive, as immutable, encrypted tables.
// journal/cold-index.md explains the design.
//
// Each row has a position, such as the index of the entry that wrote it. One node exports the rows from the last
// export's end on as a run of tables, and announces it with an Edit in the company log. All nodes thus have the
// same Catalog, and each purges the older rows from its own disk at its own pace.
//
// Invariants:
//
//   - The runs of an index together hold its rows as they were at Index.End.
//   - A node has every row from Index.PurgeLimit on, and a row that it has is the newest of its key.
//   - No table is ever changed or deleted, so every earlier Catalog stays readable.
package cold

import (
	"bytes"
	"math"
	"slices"
	"sort"

	"github.com/nerova-freight/ledger/codec"
)

// IndexID names an index that has a cold part.
type IndexID uint8

// The indexes.
const (
	Records IndexID = iota
	RecordHistories
	RequestIDs

	indexCount = 3
)

// mergedRunCount runs of one tier are merged into a run of the next. The archive keeps the inputs, so each tier
// stores every row once more.
const mergedRunCount = 8

// Catalog lists the tables of all indexes. It is immutable. The zero value is that of a company without a cold tier.
type Catalog struct {
	// Sequence is the number of applied edits.
	Sequence uint64
	Indexes  [indexCount]Index
}

// Index is the cold part of one index.
type Index struct {
	// End is the end of the last export, and PurgeLimit that of the one before. A request that was resolved just
	// before an export therefore stays valid.
	End, PurgeLimit uint64
	// runs are ordered oldest first.
	runs []run
	// merged is the output so far of the merge of the runs at findMerge.
	merged []*Table
}

// run is a sequence of tables with ascending, disjoint key ranges.
type run struct {
	// start is the lowest position that its rows may have.
	start  uint64
	tier   uint64
	tables []*Table
	// startKey hides the lower keys. Only listRuns sets it.
	startKey []byte
}

// IsEnabled reports whether an export may follow, so that a deletion must leave a row with its position.
func (c *Catalog) IsEnabled() bool { return c.Sequence > 0 }

// ListTables returns the tables of all indexes.
func (c *Catalog) ListTables() (tables []*Table) {
	for _, index := range c.Indexes {
		tables = append(tables, index.merged...)
		for _, listed := range slices.Backward(index.runs) {
			tables = append(tables, listed.tables...)
		}
	}
	return tables
}

// getLastExportBytes returns the size of the rows from PurgeLimit on, as far as they have not been merged.
func (x *Index) getLastExportBytes() (byteCount int64) {
	if last := len(x.runs) - 1; last >= 0 && x.runs[last].start == x.PurgeLimit {
		for _, counted := range x.runs[last].tables {
			byteCount += counted.GetBytes()
		}
	}
	return byteCount
}

// findMerge returns the index of the first input of the merge that is due or under way, or -1.
func (x *Index) findMerge() int {
	for first := 0; first+mergedRunCount <= len(x.runs); first++ {
		if x.runs[first].tier == x.runs[first+mergedRunCount-1].tier {
			return first
		}
	}
	return -1
}

// listRuns returns the runs that may have rows below the position end, newest first. A merge's output replaces its
// inputs table by table. Its last table is not used yet, so that the nodes can fetch the summary first.
func (x *Index) listRuns(end uint64) []run {
	runs := slices.Clone(x.runs)
	if servedCount := len(x.merged) - 1; servedCount > 0 {
		first, served := x.findMerge(), x.merged[:servedCount]
		startKey := getEndKey(served)
		for offset := range mergedRunCount {
			runs[first+offset].startKey = startKey
		}
		runs = slices.Insert(runs, first, run{start: runs[first].start, tables: served})
	}
	slices.Reverse(runs)
	return slices.DeleteFunc(runs, func(listed run) bool { return listed.start >= end })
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

// AppendCatalog appends the sequence, and then the fields of each index in order.
func AppendCatalog(buffer []byte, catalog *Catalog) []byte {
	buffer = codec.AppendUint(buffer, catalog.Sequence)
	for _, index := range catalog.Indexes {
		buffer = codec.AppendUint(codec.AppendUint(buffer, index.End), index.PurgeLimit)
		buffer = codec.AppendList(codec.AppendList(buffer, index.runs, appendRun), index.merged, appendTable)
	}
	return buffer
}

// ReadCatalog reverses AppendCatalog.
func ReadCatalog(reader *codec.Reader) *Catalog {
	catalog := &Catalog{Sequence: reader.ReadUint()}
	for id := range catalog.Indexes {
		catalog.Indexes[id] = Index{
			End: reader.ReadUint(), PurgeLimit: reader.ReadUint(),
			runs: codec.ReadList(reader, math.MaxInt, readRun), merged: codec.ReadList(reader, math.MaxInt, readTable),
		}
	}
	return catalog
}

func appendRun(buffer []byte, appended run) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, appended.start), appended.tier)
	return codec.AppendList(buffer, appended.tables, appendTable)
}

func readRun(reader *codec.Reader) run {
	return run{start: reader.ReadUint(), tier: reader.ReadUint(), tables: codec.ReadList(reader, math.MaxInt, readTable)}
}
