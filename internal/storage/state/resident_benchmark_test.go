package state_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/internal/storage/rowtable"
	"github.com/nerova-freight/ledger/internal/storage/state"
)

var (
	fleetRowCount      = flag.Int("fleet", 5_000_000, "row count of BenchmarkFleet")
	fleetResidentBytes = flag.Int64("fleet-resident-bytes", 0, "Options.ResidentBytes of BenchmarkFleet")
)

func measureResidentMiB(b *testing.B) float64 {
	debug.FreeOSMemory()
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(b, err)
	_, rest, _ := strings.Cut(string(status), "VmRSS:")
	var kibibytes float64
	_, err = fmt.Sscan(rest, &kibibytes)
	require.NoError(b, err)
	return kibibytes / 1024
}

// BenchmarkFleet fills a container table on the real disk, replaces uniformly chosen rows through a whole sweep, and
// opens it again. At 50 million rows, a round is a minute of 4,000 handoffs a second.
func BenchmarkFleet(b *testing.B) {
	const sweepRoundCount, roundCount, treesPerRound, blockRowCount = 105, 5, 6, 80
	rowCount, directory, buffer := *fleetRowCount, b.TempDir(), append([]byte("t"), make([]byte, 48)...)
	encodeKey := func(number int) []byte { return append(binary.BigEndian.AppendUint32(buffer[:1], uint32(number)), 0) }
	var store *state.Store
	var tree *rowtable.Tree
	var snapshot *rowtable.Snapshot
	openStore := func() {
		var err error
		store, err = state.Open(vfs.Default, directory, state.Options{ResidentBytes: *fleetResidentBytes})
		require.NoError(b, err)
		require.NoError(b, store.KeepResident([]byte("t"), rowtable.Layout{RowBytes: 48, KeyBytes: 5}))
	}
	buildTree := func() {
		if snapshot != nil {
			defer snapshot.Release()
		}
		var err error
		snapshot = store.GetResidentTable().TakeSnapshot()
		tree, err = rowtable.BuildTree(snapshot, tree, tlog.RecordHash)
		require.NoError(b, err)
	}
	flushStore := func() { require.NoError(b, store.BeginFlush(nil).Commit()) }
	blockCount := max(1, rowCount/208/treesPerRound/blockRowCount)
	updateRows := func() {
		for range blockCount {
			var numbers [blockRowCount]int
			for index := range numbers {
				numbers[index] = rand.IntN(rowCount)
				store.ExpectRead(encodeKey(numbers[index]))
			}
			store.LoadExpectedRows()
			for _, number := range numbers {
				row, _ := store.Get(encodeKey(number))
				buffer[48] = row[47] + 1
				store.Put(encodeKey(number), buffer[1:])
			}
		}
	}
	times := map[string]time.Duration{}
	measure := func(name string, run func()) {
		startTime := time.Now()
		run()
		times[name] += time.Since(startTime)
	}
	openStore()
	for number := range rowCount {
		if store.Put(encodeKey(number), buffer[1:]); number%2_000_000 == 0 {
			flushStore()
		}
	}
	flushStore()
	for range sweepRoundCount {
		for range treesPerRound {
			updateRows()
		}
		flushStore()
	}
	buildTree()
	for b.Loop() {
		for range roundCount {
			for range treesPerRound {
				measure("apply", updateRows)
				measure("tree", buildTree)
			}
			measure("flush", flushStore)
		}
	}
	for name, total := range times {
		b.ReportMetric(float64(total)/float64(b.N*roundCount*treesPerRound*blockCount*blockRowCount), name+"-ns/update")
	}
	b.ReportMetric(measureResidentMiB(b), "resident-MiB")
	for _, name := range []string{"open-s", "open-again-s"} {
		require.NoError(b, store.Close())
		measure(name, openStore)
		b.ReportMetric(times[name].Seconds(), name)
	}
	require.NoError(b, store.Close())
}
