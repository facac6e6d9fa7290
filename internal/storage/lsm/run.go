package lsm

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/nerova-freight/ledger/internal/storage/table"
)

// GetKeyspace returns the first byte of key, or 0 for the empty key.
func GetKeyspace(key []byte) byte {
	if len(key) == 0 {
		return 0
	}
	return key[0]
}

// keyspace holds the rows whose keys have the same first byte.
type keyspace struct {
	expiry Expiry
	// runs are ordered newest first. The newest row of a key is its value.
	runs   []*run
	filter diskFilter
}

// run is an immutable sequence of tables with ascending, disjoint key ranges.
type run struct {
	tables                     []*tableFile
	contentBytes, summaryBytes int64
	// id is the hash of the digests of tables.
	id uint64
	// skippedCount counts the deletions that scans of the keyspace have skipped while the run was its oldest.
	skippedCount atomic.Int64
}

// tableFile is a table of a run.
type tableFile struct {
	*table.Reader
	file *file
	bucketSummary
}

func newTableFile(source *file, layout table.Layout) *tableFile {
	return &tableFile{Reader: table.NewReader(source, source.Number, layout), file: source}
}

func newRun(tables []*tableFile) *run {
	created, hasher := &run{tables: tables}, xxhash.New()
	for _, listed := range tables {
		created.contentBytes += listed.file.ContentBytes
		created.summaryBytes += listed.GetSummaryBytes()
		_, _ = hasher.Write(listed.file.Digest[:]) // It never fails.
	}
	created.id = hasher.Sum64()
	return created
}

func (r *run) getKeyRange() *table.Layout {
	return &table.Layout{FirstKey: r.tables[0].FirstKey, LastKey: r.tables[len(r.tables)-1].LastKey}
}

// overlapsAny reports whether the key range of the run overlaps that of another of runs.
func (r *run) overlapsAny(runs []*run) bool {
	return slices.ContainsFunc(runs, func(other *run) bool {
		return other != r && other.getKeyRange().Overlaps(r.getKeyRange())
	})
}

func listTables(runs []*run) []*tableFile {
	var tables []*tableFile
	for _, listed := range runs {
		tables = append(tables, listed.tables...)
	}
	return tables
}

// listTablesFrom returns the tables that have keys from start on.
func (r *run) listTablesFrom(start []byte) []*tableFile {
	endsAfterStart := func(index int) bool { return bytes.Compare(r.tables[index].LastKey, start) >= 0 }
	return r.tables[sort.Search(len(r.tables), endsAfterStart):]
}

// findTable returns the table whose range contains key, or nil.
func (r *run) findTable(key []byte) *tableFile {
	if tables := r.listTablesFrom(key); len(tables) > 0 && bytes.Compare(tables[0].FirstKey, key) <= 0 {
		return tables[0]
	}
	return nil
}
