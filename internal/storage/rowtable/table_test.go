package rowtable_test

import (
	"bytes"
	"encoding/binary"
	"flag"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/rowtable"
)

const (
	rowBytes = 48
	keyBytes = 5
)

var (
	layout            = rowtable.Layout{RowBytes: rowBytes, KeyBytes: keyBytes}
	benchmarkRowCount = flag.Int("rows", 5_000_000, "row count of BenchmarkStore")
)

func encodeRow(rowIndex int, value uint64) (row [rowBytes]byte) {
	binary.LittleEndian.PutUint64(row[:], uint64(rowIndex)*7919)
	binary.LittleEndian.PutUint64(row[rowBytes-8:], value)
	return row
}

// writeRows appends and overwrites rows both in table and in model, which holds all rows in order.
func writeRows(table *rowtable.Table, model []byte, random *rand.Rand, appendCount, overwriteCount int) []byte {
	for range appendCount {
		row := encodeRow(len(model)/rowBytes, random.Uint64())
		table.Put(row[:])
		model = append(model, row[:]...)
	}
	for range overwriteCount {
		rowIndex := random.IntN(len(model) / rowBytes)
		row := encodeRow(rowIndex, random.Uint64())
		table.Put(row[:])
		copy(model[rowIndex*rowBytes:], row[:])
	}
	return model
}

func checkSnapshot(t *testing.T, snapshot *rowtable.Snapshot, expected []byte) {
	t.Helper()
	var rows, row []byte
	var err error
	for pageIndex := range snapshot.GetPageCount() {
		rows, err = snapshot.ReadPage(rows, pageIndex)
		require.NoError(t, err)
	}
	require.True(t, bytes.Equal(expected, rows), "the pages differ from the model")
	for expectedIndex := 0; expectedIndex < snapshot.GetRowCount(); expectedIndex += 3 {
		expectedRow := expected[expectedIndex*rowBytes:][:rowBytes]
		var rowIndex int
		row, rowIndex, err = snapshot.Get(row[:0], expectedRow[:keyBytes])
		if err != nil || rowIndex != expectedIndex || !bytes.Equal(row, expectedRow) {
			t.Fatalf("row %d is %x at index %d (error %v), expected %x", expectedIndex, row, rowIndex, err, expectedRow)
		}
	}
	next := encodeRow(snapshot.GetRowCount(), 0)
	_, rowIndex, err := snapshot.Get(nil, next[:keyBytes])
	require.NoError(t, err)
	require.Equal(t, -1, rowIndex)
}

func TestSnapshotsReleasedInAnyOrderKeepTheirRows(t *testing.T) {
	table, random := rowtable.New(layout), rand.New(rand.NewPCG(1, 1))
	defer table.Close()
	var snapshots [4]*rowtable.Snapshot
	var expected [4][]byte
	var model []byte
	for range 200 {
		model = writeRows(table, model, random, 1+random.IntN(100), random.IntN(1500))
		slot := random.IntN(len(snapshots))
		if snapshots[slot] != nil {
			checkSnapshot(t, snapshots[slot], expected[slot])
			snapshots[slot].Release()
		}
		snapshots[slot], expected[slot] = table.TakeSnapshot(), slices.Clone(model)
	}
	for expectedRow := range slices.Chunk(model, rowBytes) {
		row, _ := table.Get(nil, expectedRow[:keyBytes])
		require.Equal(t, expectedRow, row)
	}
	table.Close()
	_, err := snapshots[0].ReadPage(nil, 0)
	require.ErrorIs(t, err, rowtable.ErrClosed)
}

func TestTreeBuiltDuringWritesProvesEveryPageOfItsSnapshot(t *testing.T) {
	table, random := rowtable.New(layout), rand.New(rand.NewPCG(2, 2))
	defer table.Close()
	var tree *rowtable.Tree
	model := writeRows(table, nil, random, 1, 0)
	for _, appendCount := range []int{63, 1, 0, 4031, 1, 200, 0, 9000, 0, 20_000, 0, 0} {
		snapshot, expected := table.TakeSnapshot(), slices.Clone(model)
		var writer sync.WaitGroup
		writer.Go(func() { model = writeRows(table, model, random, appendCount, 5+appendCount/10) })
		var err error
		tree, err = rowtable.BuildTree(snapshot, tree, tlog.RecordHash)
		writer.Wait()
		require.NoError(t, err)
		pages := slices.Collect(slices.Chunk(expected, rowtable.PageRowCount*rowBytes))
		for index, page := range pages {
			proof := tree.ProvePage(index)
			require.NoError(t, tlog.CheckRecord(proof, int64(len(pages)), tree.GetRoot(), int64(index), tlog.RecordHash(page)))
		}
		snapshot.Release()
	}
}

func checkStore(t *testing.T, fs *vfs.MemFS, mark, expected []byte) *rowtable.Store {
	t.Helper()
	store, err := rowtable.OpenStore(fs, "/rows", layout, mark)
	require.NoError(t, err)
	snapshot := store.TakeSnapshot()
	defer snapshot.Release()
	checkSnapshot(t, snapshot, expected)
	return store
}

func TestStoreSurvivesPowerLossAndBoundsItsFiles(t *testing.T) {
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(3, 3))
	store := checkStore(t, fs, nil, nil)
	model := writeRows(store.Table, nil, random, 70_000, 0)
	var mark, flushed []byte
	for round := range 20 {
		flush, expected := store.BeginFlush(), slices.Clone(model)
		model = writeRows(store.Table, model, random, random.IntN(500), random.IntN(12_000))
		require.NoError(t, flush.Commit())
		checkStore(t, fs.CrashClone(vfs.CrashCloneCfg{}), mark, flushed).Close()
		require.NoError(t, flush.Confirm())
		mark, flushed = flush.Mark, expected
		checkStore(t, fs.CrashClone(vfs.CrashCloneCfg{}), mark, flushed).Close()
		if round%7 == 6 {
			store.Close()
			store, model = checkStore(t, fs, mark, flushed), slices.Clone(flushed)
		}
		names, err := fs.List("/rows")
		require.NoError(t, err)
		require.LessOrEqual(t, len(names), 6)
	}
	store.Close()
}

func TestEveryDamagedByteAndTruncationIsReported(t *testing.T) {
	fs := vfs.NewMem()
	store := checkStore(t, fs, nil, nil)
	defer store.Close()
	writeRows(store.Table, nil, rand.New(rand.NewPCG(4, 4)), 3, 0)
	flush := store.BeginFlush()
	require.NoError(t, flush.Commit())
	names, err := rowtable.ListFiles(flush.Mark)
	require.NoError(t, err)
	path := "/rows/" + names[0]
	file, err := fs.Open(path)
	require.NoError(t, err)
	intact, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	for offset := range intact {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 0x10
		for _, damaged := range [][]byte{flipped, intact[:offset]} {
			require.NoError(t, durable.WriteFile(fs, path, func(writer io.Writer) error {
				_, err := writer.Write(slices.Clone(damaged))
				return err
			}))
			_, err := rowtable.OpenStore(fs, "/rows", layout, flush.Mark)
			require.ErrorIs(t, err, rowtable.ErrDamaged, "offset %d", offset)
		}
	}
	require.NoError(t, fs.Remove(path))
	_, err = rowtable.OpenStore(fs, "/rows", layout, flush.Mark)
	require.ErrorIs(t, err, rowtable.ErrDamaged)
}

// BenchmarkStore fills a table, overwrites uniformly chosen rows through a whole sweep cycle, and opens it again.
func BenchmarkStore(b *testing.B) {
	const roundCount = 30
	rowCount := *benchmarkRowCount
	updateCount := rowCount / 50
	measureTime := func(total *time.Duration, run func()) {
		start := time.Now()
		run()
		*total += time.Since(start)
	}
	for b.Loop() {
		directory := b.TempDir()
		store, err := rowtable.OpenStore(vfs.Default, directory, layout, nil)
		require.NoError(b, err)
		var insertTime, updateTime, treeTime, flushTime, openTime time.Duration
		measureTime(&insertTime, func() {
			for rowIndex := range rowCount {
				row := encodeRow(rowIndex, 0)
				store.Put(row[:])
			}
		})
		var tree *rowtable.Tree
		var flush *rowtable.Flush
		buildTree := func() {
			snapshot := store.TakeSnapshot()
			defer snapshot.Release()
			tree, err = rowtable.BuildTree(snapshot, tree, tlog.RecordHash)
			require.NoError(b, err)
		}
		flushStore := func() {
			flush = store.BeginFlush()
			require.NoError(b, flush.Commit())
			require.NoError(b, flush.Confirm())
		}
		buildTree()
		flushStore()
		for range roundCount {
			measureTime(&updateTime, func() {
				buffer := make([]byte, 0, rowBytes)
				for range updateCount {
					key := encodeRow(rand.IntN(rowCount), 0)
					row, _ := store.Get(buffer, key[:keyBytes])
					row[rowBytes-1]++
					store.Put(row)
				}
			})
			measureTime(&treeTime, buildTree)
			measureTime(&flushTime, flushStore)
		}
		store.Close()
		measureTime(&openTime, func() { store, err = rowtable.OpenStore(vfs.Default, directory, layout, flush.Mark) })
		require.NoError(b, err)
		store.Close()
		b.ReportMetric(float64(insertTime)/float64(rowCount), "ns/insert")
		b.ReportMetric(float64(updateTime)/float64(roundCount*updateCount), "ns/update")
		b.ReportMetric(float64(treeTime)/float64(roundCount*updateCount), "tree-ns/update")
		b.ReportMetric(float64(flushTime)/float64(roundCount*updateCount), "flush-ns/update")
		b.ReportMetric(openTime.Seconds(), "open-s")
	}
}
