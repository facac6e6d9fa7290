//go:build unix

package state

import (
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

var (
	benchmarkRowCount = flag.Int("rows", 1_000_000, "number of containers, and of records, in the benchmarks")
	usesPrefetch      = flag.Bool("prefetch", true, "call Prefetch in the benchmarks")
)

// operationsPerFlush is about what a node applies between two flushes under heavy load.
const operationsPerFlush = 1_000_000

const (
	containerPrefix = "scustody/cNRVU"
	recordPrefix    = "precords/booking/NRV-"
)

// appendKey appends the key of row number, scattered so that hot rows are not adjacent.
func appendKey(buffer []byte, prefix string, number int) []byte {
	return strconv.AppendUint(append(buffer, prefix...), 100_000_000+uint64(number)*2654435761%899_999_999, 10)
}

// drawZipf returns a number below count with a Zipf distribution of exponent 1.
func drawZipf(random *rand.Rand, count int) int {
	return int(math.Pow(float64(count+1), random.Float64())) - 1
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// countingFS counts the bytes written to new files.
type countingFS struct {
	vfs.FS
	writtenBytes *atomic.Int64
}

type countingFile struct {
	vfs.File
	writtenBytes *atomic.Int64
}

func (f countingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category)
	return countingFile{file, f.writtenBytes}, err
}

func (f countingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.writtenBytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

type benchmarkStore struct {
	*Store
	b            *testing.B
	random       *rand.Rand
	directory    string
	writtenBytes atomic.Int64
	value        [24]byte
	requestCount uint64
}

// openLoadedStore returns a store in which every container and record is flushed.
func openLoadedStore(b *testing.B, options Options) *benchmarkStore {
	store := &benchmarkStore{b: b, directory: b.TempDir(), random: rand.New(rand.NewPCG(1, 1))}
	store.Store = openStore(b, countingFS{vfs.Default, &store.writtenBytes}, store.directory, options)
	var key []byte
	for number := range *benchmarkRowCount {
		key = appendKey(key[:0], containerPrefix, number)
		store.Put(key, store.generateValue(24))
		key = appendKey(key[:0], recordPrefix, number)
		store.Put(key, store.generateValue(4))
		if 2*(number+1)%operationsPerFlush == 0 {
			store.commitFlush()
		}
	}
	store.commitFlush()
	return store
}

// generateValue returns a value of which 4 bytes, or half, are incompressible.
func (s *benchmarkStore) generateValue(valueBytes int) []byte {
	bits := s.random.Uint64()
	for i := range max(4, valueBytes/2) {
		s.value[i] = byte(bits >> (5 * i))
	}
	return s.value[:valueBytes]
}

// appendRequestKey appends a key that is higher than all earlier ones, like a UUIDv7.
func (s *benchmarkStore) appendRequestKey(buffer []byte) []byte {
	s.requestCount++
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(buffer, 'r'), s.requestCount),
		s.random.Uint64())
}

// commitFlush also waits for the merges that follow, so that their cost is measured.
func (s *benchmarkStore) commitFlush() {
	require.NoError(s.b, s.BeginFlush(nil).Commit())
	s.tree.FinishMaintenance()
}

// generateKeys returns Zipf-distributed record keys alternating with uniform container keys.
func (s *benchmarkStore) generateKeys(count int) [][]byte {
	keys, buffer := make([][]byte, count), make([]byte, 0, 32*count)
	for i := range keys {
		start := len(buffer)
		if i%2 == 0 {
			buffer = appendKey(buffer, recordPrefix, drawZipf(s.random, *benchmarkRowCount))
		} else {
			buffer = appendKey(buffer, containerPrefix, s.random.IntN(*benchmarkRowCount))
		}
		keys[i] = buffer[start:]
	}
	return keys
}

// applyMix puts each record, and gets and puts each container.
func (s *benchmarkStore) applyMix(keys [][]byte) {
	for i, key := range keys {
		if *usesPrefetch {
			s.Prefetch(keys[min(i+PrefetchDistance, len(keys)-1)])
		}
		if i%2 == 0 {
			s.Put(key, s.generateValue(4))
		} else if _, found := s.Get(key); found {
			s.Put(key, s.generateValue(24))
		} else {
			s.b.Fatalf("container %q is missing", key)
		}
	}
}

// BenchmarkMix reports the CPU time and the disk writes for each transaction. One iteration is one
// flush interval, so run it with -benchtime 12x or more to include merges.
func BenchmarkMix(b *testing.B) {
	const batchSize = 500
	store := openLoadedStore(b, Options{})
	store.writtenBytes.Store(0)
	var applyTime, flushTime time.Duration
	var batchTimes []time.Duration
	for b.Loop() {
		keys := store.generateKeys(operationsPerFlush)
		start := getCPUTime(b)
		for batch := range slices.Chunk(keys, batchSize) {
			batchStart := time.Now()
			store.applyMix(batch)
			batchTimes = append(batchTimes, time.Since(batchStart))
		}
		applied := getCPUTime(b)
		store.commitFlush()
		applyTime, flushTime = applyTime+applied-start, flushTime+getCPUTime(b)-applied
	}
	operationCount := float64(b.N * operationsPerFlush)
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	manifest := store.tree.GetManifest()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(applyTime)/operationCount, "apply-ns/tx")
	b.ReportMetric(float64(flushTime)/operationCount, "flush-ns/tx")
	b.ReportMetric(float64(store.writtenBytes.Load())/operationCount, "written-B/tx")
	b.ReportMetric(float64(slices.Max(batchTimes).Microseconds()), "max-batch-us")
	b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
	b.ReportMetric(float64((manifest.GetKeyspaceBytes('p')+manifest.GetKeyspaceBytes('s'))>>20), "disk-MiB")

	require.NoError(b, store.Close())
	start := time.Now()
	openStore(b, vfs.Default, store.directory, Options{})
	b.ReportMetric(float64(time.Since(start).Milliseconds()), "open-ms")
}

// BenchmarkUncachedGet reads from the tables, after enough flushes to leave several runs.
func BenchmarkUncachedGet(b *testing.B) {
	store := openLoadedStore(b, Options{})
	for range 3 {
		store.applyMix(store.generateKeys(operationsPerFlush))
		for range operationsPerFlush / 50 {
			store.Put(store.appendRequestKey(nil), store.generateValue(24))
		}
		store.commitFlush()
	}
	var key []byte
	for _, variant := range []struct {
		name      string
		appendKey func() []byte
	}{
		{"present", func() []byte { return appendKey(key[:0], containerPrefix, store.random.IntN(*benchmarkRowCount)) }},
		{"absent", func() []byte {
			return appendKey(key[:0], containerPrefix, *benchmarkRowCount+store.random.IntN(*benchmarkRowCount))
		}},
	} {
		b.Run(variant.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				key = variant.appendKey()
				if _, err := store.readRow(key); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkScan reads 100 rows from a random key while one flush interval of writes is unflushed.
func BenchmarkScan(b *testing.B) {
	store := openLoadedStore(b, Options{})
	store.applyMix(store.generateKeys(operationsPerFlush))
	scanPage := func() {
		iterator := store.NewIterator(appendKey(nil, recordPrefix, store.random.Int()), []byte(recordPrefix+"\xff"))
		for rowCount := 0; rowCount < 100 && iterator.Next(); {
			rowCount++
		}
		require.NoError(b, iterator.Close())
	}
	start := time.Now()
	scanPage()
	firstScanTime := time.Since(start)
	for b.Loop() {
		scanPage()
	}
	b.ReportMetric(float64(firstScanTime.Microseconds()), "first-scan-us")
}
