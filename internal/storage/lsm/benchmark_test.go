//go:build unix

package lsm

import (
	"bytes"
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/table"
)

var (
	benchmarkRowCount = flag.Uint64("rows", 4_000_000, "number of records in BenchmarkAgedIndex")
	memoryMebibytes   = flag.Int64("memory", 1024, "MiB for the tree's filters and indexes, or for Pebble's block cache")
	pebbleTableBytes  = flag.Int64("pebble-table-bytes", 64<<20, "target size of Pebble's tables")
)

// rowsPerFlush is what the largest company writes in a minute.
const rowsPerFlush = 500_000

// indexEngine is a store under comparison.
type indexEngine interface {
	// addRows returns once the merges that follow have ended.
	addRows(rows []table.Row)
	countPresentKeys(keys [][]byte) int
	getDiskBytes() int64
}

type treeEngine struct {
	*Tree
	b *testing.B
}

func openTreeEngine(b *testing.B, fs vfs.FS) indexEngine {
	tree, err := Open(fs, b.TempDir(), Options{IndexBytes: *memoryMebibytes << 20})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, tree.Close()) })
	return treeEngine{tree, b}
}

func (e treeEngine) addRows(rows []table.Row) {
	require.NoError(e.b, e.Commit(&Batch{Rows: func(yield func(table.Row, error) bool) {
		_ = slices.ContainsFunc(rows, func(row table.Row) bool { return !yield(row, nil) })
	}}))
	e.FinishMaintenance()
}

func (e treeEngine) countPresentKeys(keys [][]byte) (count int) {
	version := e.AcquireVersion()
	defer version.Release()
	for _, key := range keys {
		if !version.MayContain(key) {
			continue
		}
		if row, err := version.ReadRow(key); err == nil && !row.IsDeleted {
			count++
		}
	}
	return count
}

func (e treeEngine) getDiskBytes() (byteCount int64) {
	for _, file := range e.GetManifest().ListFiles() {
		byteCount += file.GetFileBytes()
	}
	return byteCount
}

// pebbleEngine is Pebble at its best for this job: filters on all levels, used through a shared prefix iterator, all
// tables open, row-oriented tables and ingestion.
type pebbleEngine struct {
	*pebble.DB
	b           *testing.B
	options     *pebble.Options
	stagingPath string
}

func openPebbleEngine(b *testing.B, fs vfs.FS) indexEngine {
	options := &pebble.Options{
		FS: fs, FormatMajorVersion: pebble.FormatFlushableIngestExcises, DisableWAL: true, MemTableSize: 64 << 10,
		CacheSize: *memoryMebibytes << 20, MaxOpenFiles: 10_000, L0CompactionThreshold: 8, LBaseMaxBytes: 256 << 20,
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(14)
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = *pebbleTableBytes
	}
	options.Experimental.ReadSamplingMultiplier = -1
	options.EnsureDefaults()
	database, err := pebble.Open(b.TempDir(), options)
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, database.Close()) })
	return pebbleEngine{DB: database, b: b, options: options, stagingPath: b.TempDir() + "/rows.sst"}
}

func (e pebbleEngine) addRows(rows []table.Row) {
	file, err := e.options.FS.Create(e.stagingPath, vfs.WriteCategoryUnspecified)
	require.NoError(e.b, err)
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), e.options.MakeWriterOptions(0, e.TableFormat()))
	for _, row := range rows {
		_ = writer.Set(row.Key, row.Value) // Close repeats the error.
	}
	require.NoError(e.b, writer.Close())
	require.NoError(e.b, e.Ingest(e.b.Context(), []string{e.stagingPath}))
	for idleCount := 0; idleCount < 3; idleCount++ {
		time.Sleep(3 * time.Millisecond)
		if e.Metrics().Compact.NumInProgress > 0 {
			idleCount = 0
		}
	}
}

func (e pebbleEngine) countPresentKeys(keys [][]byte) (count int) {
	iterator, err := e.NewIter(&pebble.IterOptions{UseL6Filters: true})
	require.NoError(e.b, err)
	for _, key := range keys {
		if iterator.SeekPrefixGE(key) {
			count++
		}
	}
	require.NoError(e.b, iterator.Close())
	return count
}

func (e pebbleEngine) getDiskBytes() int64 { return int64(e.Metrics().DiskSpaceUsage()) }

// meteredFS counts the reads and the bytes of its files.
type meteredFS struct {
	vfs.FS
	readCount, readBytes, writtenBytes atomic.Int64
}

type meteredFile struct {
	vfs.File
	fs *meteredFS
}

func (f *meteredFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return meteredFile{file, f}, err
}

func (f *meteredFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category)
	return meteredFile{file, f}, err
}

func (f *meteredFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	return meteredFile{file, f}, err
}

func (f meteredFile) Write(data []byte) (int, error) {
	f.fs.writtenBytes.Add(int64(len(data)))
	return f.File.Write(data)
}

func (f meteredFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.writtenBytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f meteredFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.fs.readCount.Add(1)
	f.fs.readBytes.Add(int64(len(buffer)))
	return f.File.ReadAt(buffer, offset)
}

func makeRecordKey(serial uint64) []byte {
	return strconv.AppendUint(append(make([]byte, 0, 32), "precords/booking/"...), serial*0x9e3779b97f4a7c15, 36)
}

func getResourceUsage(b *testing.B) (cpuNanoseconds, peakResidentKibibytes int64) {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano(), usage.Maxrss
}

// BenchmarkAgedIndex fills the index of scattered records, and then looks keys up. Run it with -benchtime 1x, and
// each engine in its own process for the peak memory.
func BenchmarkAgedIndex(b *testing.B) {
	b.Run("tree", func(b *testing.B) { measureEngine(b, openTreeEngine) })
	b.Run("pebble", func(b *testing.B) { measureEngine(b, openPebbleEngine) })
}

func measureEngine(b *testing.B, open func(*testing.B, vfs.FS) indexEngine) {
	fs, rowCount := &meteredFS{FS: vfs.Default}, *benchmarkRowCount/rowsPerFlush*rowsPerFlush
	engine, rows := open(b, fs), make([]table.Row, rowsPerFlush)
	var writeNanoseconds int64
	for first := uint64(0); first < rowCount; first += rowsPerFlush {
		for index := range rows {
			serial := first + uint64(index)
			rows[index] = table.Row{Key: makeRecordKey(serial), Value: binary.AppendUvarint([]byte{1}, serial)}
		}
		slices.SortFunc(rows, func(a, b table.Row) int { return bytes.Compare(a.Key, b.Key) })
		start, _ := getResourceUsage(b)
		engine.addRows(rows)
		end, _ := getResourceUsage(b)
		writeNanoseconds += end - start
	}
	b.ReportMetric(float64(writeNanoseconds)/float64(rowCount), "write-cpu-ns/row")
	b.ReportMetric(float64(fs.writtenBytes.Load())/float64(rowCount), "written-B/row")
	b.ReportMetric(float64(engine.getDiskBytes())/float64(rowCount), "disk-B/row")
	runtime.GC()
	measureLookups(b, engine, fs, "new", func() uint64 { return rowCount + rand.Uint64N(1<<40) }, 0)
	measureLookups(b, engine, fs, "old", func() uint64 { return rand.Uint64N(rowCount) }, lookupBatchSize)
	_, peakKibibytes := getResourceUsage(b)
	b.ReportMetric(float64(peakKibibytes>>10), "peak-MiB")
	b.ReportMetric(0, "ns/op")
}

const lookupBatchSize = 100

// measureLookups reports the second of two equal periods. The first fills the caches.
func measureLookups(
	b *testing.B, engine indexEngine, fs *meteredFS, name string, drawSerial func() uint64, expectedCount int,
) {
	keys := make([][]byte, lookupBatchSize)
	for range 2 {
		fs.readCount.Store(0)
		fs.readBytes.Store(0)
		var elapsed time.Duration
		lookupCount := 0.0
		for ; elapsed < time.Second; lookupCount += lookupBatchSize {
			for index := range keys {
				keys[index] = makeRecordKey(drawSerial())
			}
			start := time.Now()
			presentCount := engine.countPresentKeys(keys)
			elapsed += time.Since(start)
			require.Equal(b, expectedCount, presentCount)
		}
		b.ReportMetric(float64(elapsed)/lookupCount, name+"-ns")
		b.ReportMetric(float64(fs.readCount.Load())/lookupCount, name+"-reads")
		b.ReportMetric(float64(fs.readBytes.Load())/lookupCount, name+"-read-B")
	}
}
