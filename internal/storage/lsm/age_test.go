package lsm

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/table"
	"github.com/nerova-freight/ledger/test/growth"
)

// agedKeyspace describes a keyspace of the largest company under the aged mix. Each row has a new key.
type agedKeyspace struct {
	name          string
	index         byte
	rowsPerSecond int64
	rowBytes      float64
	// isExpiring marks ascending keys that expire after a day. The others are scattered.
	isExpiring bool
}

var agedKeyspaces = []agedKeyspace{
	{"records", 'p', 5000, 18.5, false},
	{"histories", 'h', 10_000, 9.8, false},
	{"request ids", 'd', 1400, 40, true},
}

// agedTree runs the planners on a manifest whose files do not exist. It flushes and exports once a day, and has room
// for any job.
type agedTree struct {
	manifest     Manifest
	options      Options
	writtenBytes int64
}

func (t *agedTree) createFile(contentBytes int64) *file {
	t.manifest.nextFileNumber++
	t.writtenBytes += contentBytes
	created := &file{Descriptor: blob.Descriptor{Number: t.manifest.nextFileNumber, ContentBytes: contentBytes}}
	binary.BigEndian.PutUint64(created.Digest[:], created.Number)
	return created
}

// writeTables returns the tables of rowCount rows, divided as by runWriter. Each has the whole range of its run.
func (t *agedTree) writeTables(described agedKeyspace, rowCount int64, day uint64) (tables []*tableFile) {
	layout := table.Layout{FirstKey: []byte{described.index}, LastKey: []byte{described.index, 0xff}}
	buckets := bucketSummary{purgeBucket: NeverExpires, lastBucket: NeverExpires}
	if described.isExpiring {
		layout.FirstKey = binary.BigEndian.AppendUint64(layout.FirstKey, day)
		layout.LastKey, buckets = layout.FirstKey, bucketSummary{purgeBucket: day, lastBucket: day}
	}
	for ; rowCount > 0; rowCount -= int64(layout.RowCount) {
		layout.RowCount = int(min(rowCount, maxTableRowCount, int64(float64(t.options.TableBytes)/described.rowBytes)))
		written := newTableFile(t.createFile(int64(float64(layout.RowCount)*described.rowBytes)), layout)
		written.bucketSummary, tables = buckets, append(tables, written)
	}
	return tables
}

func countRows(tables []*tableFile) (rowCount int64) {
	for _, counted := range tables {
		rowCount += int64(counted.RowCount)
	}
	return rowCount
}

func (t *agedTree) applyMerge(planned *merge) {
	tables := slices.DeleteFunc(listTables(planned.inputs), planned.canDropUnread)
	isPlanned := func(described agedKeyspace) bool { return described.index == planned.keyspaceIndex }
	if described := agedKeyspaces[slices.IndexFunc(agedKeyspaces, isPlanned)]; !described.isExpiring {
		tables = t.writeTables(described, countRows(tables), 0)
	}
	planned.replaceInputs(&t.manifest, tables)
}

// applyFilterRebuild gives the filter one shard.
func (t *agedTree) applyFilterRebuild(planned *filterRebuild) {
	var rebuilt diskFilter
	if planned.added != nil {
		keyCounts, contentBytes := []int{int(countRows(planned.added.tables))}, int64(0)
		rebuilt.runIDs = []uint64{planned.added.id}
		for _, index := range planned.keptIndexes {
			rebuilt.runIDs = append(rebuilt.runIDs, planned.old.runIDs[index])
			keyCounts = append(keyCounts, planned.old.shards[0].GetKeyCounts()[index])
		}
		for _, keyCount := range keyCounts {
			contentBytes += (&table.Layout{RowCount: keyCount}).GetSummaryBytes()
		}
		rebuilt.shards = []filterShard{newFilterShard(t.createFile(contentBytes), keyCounts)}
	}
	t.manifest.keyspaces[planned.keyspaceIndex].filter = rebuilt
}

func (t *agedTree) runDay(day uint64, factor int64) {
	for _, described := range agedKeyspaces {
		keyspace := &t.manifest.keyspaces[described.index]
		flushed := newRun(t.writeTables(described, described.rowsPerSecond*24*3600/factor, day))
		if keyspace.runs = slices.Concat([]*run{flushed}, keyspace.runs); described.isExpiring {
			keyspace.expiry = NewExpiry(day)
		} else if len(keyspace.runs) > 1 { // The purge after a daily export keeps the rows of that export.
			purge := &merge{keyspaceIndex: described.index, inputs: keyspace.runs}
			purge.replaceInputs(&t.manifest, t.writeTables(described, countRows(flushed.tables), day))
		}
	}
	for {
		if planned := planMerge(&t.manifest, nil, t.options, math.MaxInt64, math.MaxInt64); planned != nil {
			t.applyMerge(planned)
		} else if planned := planFilterRebuild(&t.manifest, nil, t.options, math.MaxInt64); planned != nil {
			t.applyFilterRebuild(planned)
		} else {
			return
		}
	}
}

// takeSample also restarts the count of written bytes.
func (t *agedTree) takeSample() growth.Sample {
	sample := growth.Sample{
		"file count": int64(len(t.manifest.ListFiles())), "manifest bytes": int64(len(t.manifest.Encode())),
		"written bytes in a year": t.writtenBytes,
	}
	t.writtenBytes = 0
	resident, _ := t.manifest.splitByResidency(t.options)
	for _, loaded := range resident {
		sample["resident filter bytes"] += loaded.summaryBytes
	}
	for _, described := range agedKeyspaces {
		keyspace := t.manifest.keyspaces[described.index]
		sample["table bytes of "+described.name] = t.manifest.GetKeyspaceBytes(described.index)
		sample["run count of "+described.name] = int64(len(keyspace.runs))
		for _, shard := range keyspace.filter.shards {
			sample["disk filter bytes of "+described.name] += shard.file.ContentBytes
		}
	}
	return sample
}

func TestStateCostDoesNotGrowInTenYears(t *testing.T) {
	// The factor divides the rates and the memory, and thus the number of tables.
	factor := int64(64)
	if *growth.IsLarge {
		factor = 1
	}
	tree := &agedTree{options: Options{
		IndexBytes: DefaultIndexBytes / factor, TableBytes: defaultTableBytes, ScannedKeyspaces: []byte{'h'},
	}}
	series := growth.Series{SamplesPerYear: 1}
	for day := uint64(1); day <= 3650; day++ {
		if tree.runDay(day, factor); day%365 == 0 {
			series.Samples = append(series.Samples, tree.takeSample())
		}
	}
	rules := map[string]growth.Rule{"resident filter bytes": {Limit: tree.options.IndexBytes}}
	for _, described := range agedKeyspaces { // A keyspace has up to three runs in each tier, and ten years have six.
		rules["run count of "+described.name] = growth.Rule{Limit: 6 * (minMergedRunCount - 1)}
	}
	rules["manifest bytes"] = growth.Rule{Noise: 256} // File numbers get longer.
	series.RunForEachFigure(t, nil, func(t *testing.T, figure string) { series.CheckIsBounded(t, figure, rules[figure]) })
}
