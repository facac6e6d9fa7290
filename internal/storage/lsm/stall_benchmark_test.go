//go:build unix

package lsm

import (
	"encoding/binary"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/table"
)

const rowsPerMergedRun = 1_000_000

// startLargeMerge returns a tree that has begun to merge minMergedRunCount runs with interleaved keys.
func startLargeMerge(b *testing.B) *Tree {
	tree, err := Open(vfs.Default, b.TempDir(), Options{})
	require.NoError(b, err)
	for runIndex := range uint64(minMergedRunCount) {
		require.NoError(b, tree.Commit(&Batch{Rows: func(yield func(table.Row, error) bool) {
			// The runtime of a node returns free memory to the kernel between two large merges.
			defer debug.FreeOSMemory()
			key := []byte("precords/booking/00000000")
			serial := key[len(key)-8:]
			for index := range uint64(rowsPerMergedRun) {
				binary.BigEndian.PutUint64(serial, index*minMergedRunCount+runIndex)
				if !yield(table.Row{Key: key, Value: serial}, nil) {
					return
				}
			}
		}}))
	}
	return tree
}

// BenchmarkStopTheWorldDuringMerge stops all goroutines every millisecond, as a garbage collection does twice. It
// measures the longest stop in the process's CPU time, which other processes do not lengthen. Use -benchtime 1x.
func BenchmarkStopTheWorldDuringMerge(b *testing.B) {
	tree := startLargeMerge(b)
	var initial, current runtime.MemStats
	runtime.ReadMemStats(&initial)
	mergeStart, _ := getResourceUsage(b)
	var maxStopNanoseconds int64
	for ; tree.CountUnmergedRuns() > 0; time.Sleep(time.Millisecond) {
		start, _ := getResourceUsage(b)
		runtime.ReadMemStats(&current)
		end, _ := getResourceUsage(b)
		maxStopNanoseconds = max(maxStopNanoseconds, end-start)
	}
	mergeEnd, _ := getResourceUsage(b)
	require.NoError(b, tree.Close())
	const rowCount = minMergedRunCount * rowsPerMergedRun
	b.ReportMetric(float64(maxStopNanoseconds)/1e6, "max-stop-cpu-ms")
	b.ReportMetric(float64(mergeEnd-mergeStart)/rowCount, "cpu-ns/row")
	b.ReportMetric(float64(current.TotalAlloc-initial.TotalAlloc)/rowCount, "allocated-B/row")
	b.ReportMetric(0, "ns/op")
}
