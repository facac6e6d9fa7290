package containerindex

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

var benchmarkRowCount = flag.Int("containers", 5_000_000, "container count of BenchmarkTable")

// benchmarkFleet has nine holders, and 10,000 voyages with 20 calls each among 1,000 locations. A third of its moves
// are unreadable.
type benchmarkFleet struct {
	*build
	random   *rand.Rand
	names    []string
	nextSize int
}

func (f *benchmarkFleet) moveContainer(containerIndex int) {
	const prefixRowCount = 500_000
	number := []byte("AAAU0000000")
	number[1], number[2] = 'A'+byte(containerIndex/prefixRowCount/26), 'A'+byte(containerIndex/prefixRowCount%26)
	for offset, serial := 9, containerIndex%prefixRowCount; serial > 0; offset, serial = offset-1, serial/10 {
		number[offset] += byte(serial % 10)
	}
	summary := custody.Summary{
		Holder: f.names[f.random.IntN(9)], Giver: f.names[0], HeldSince: 1_800_000_000_000 + f.random.Int64N(1<<30),
		MoveIndex: uint64(f.nextSize), Access: custody.AccessConfidential, LatestSecond: 1_800_000_000,
	}
	summary.EventTime.UnixMilli, summary.EventType = summary.HeldSince, drawItem(f.random, "LOAD", "DISC", "GTOT")
	if voyage := f.random.IntN(len(f.names) * 3 / 2); voyage < len(f.names) {
		call := (voyage*7 + f.random.IntN(20)*37) % 1000
		summary.Access, summary.Voyage, summary.Vessel = custody.AccessDecrypted, f.names[voyage], f.names[voyage/2]
		summary.EventType, summary.Location, summary.Facility = "LOAD", f.names[call], f.names[call]
	}
	values := newRowValues(summary.Holder, f.names[containerIndex/prefixRowCount%4], &summary)
	f.addVersion(f.findRow(encodeKey(string(number))), uint64(f.nextSize), &values, true)
	f.nextSize++
}

// BenchmarkTable measures the index alone, with a spill file in the page cache. The memory limit is the default one at
// 50 million containers, and gives any other number the same share of resident rows.
func BenchmarkTable(b *testing.B) {
	rowCount, directory := *benchmarkRowCount, b.TempDir()
	options := &Options{Directory: directory, MemoryBytes: 1<<30 - 19*int64(50_000_000-rowCount)}
	measure := func(unit string, divisor float64, run func()) {
		startTime := time.Now()
		run()
		b.ReportMetric(float64(time.Since(startTime))/divisor, unit)
	}
	for b.Loop() {
		fleet := &benchmarkFleet{build: newBuild(options), random: rand.New(rand.NewPCG(1, 1))}
		for index := range 10_000 {
			fleet.names = append(fleet.names, fmt.Sprint("name", index))
		}
		measure("ns/insert", float64(rowCount), func() {
			for index := range rowCount {
				fleet.moveContainer(index)
			}
		})
		for _, unit := range []string{"ns/first-moves", "ns/move"} {
			measure(unit, float64(rowCount/8), func() {
				for range rowCount / 8 {
					fleet.moveContainer(fleet.random.IntN(rowCount))
				}
			})
		}
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
		for unit, drawFilter := range map[string]func(index int) *Filter{
			"voyage":   func(index int) *Filter { return &Filter{Voyage: fleet.names[index]} },
			"location": func(index int) *Filter { return &Filter{Location: fleet.names[index]} },
			"holder":   func(index int) *Filter { return &Filter{Filter: custody.Filter{Holder: fleet.names[index%9]}} },
			"held":     func(int) *Filter { return &Filter{HeldBefore: 1_800_000_000_000 + 1<<20} },
			"none":     func(index int) *Filter { return &Filter{Voyage: fmt.Sprint("none", index)} },
		} {
			times := make([]time.Duration, 100)
			for index := range times {
				startTime := time.Now()
				fleet.scanRows(make([]candidate, 0, scanBatchSize), newMatcher(drawFilter(index)), uint64(fleet.nextSize), "")
				times[index] = time.Since(startTime)
			}
			slices.Sort(times)
			b.ReportMetric(times[50].Seconds()*1000, unit+"-p50-ms")
			b.ReportMetric(times[98].Seconds()*1000, unit+"-p99-ms")
		}
		file, err := os.Create(filepath.Join(directory, checkpointFileName))
		require.NoError(b, err)
		measure("save-s", 1e9, func() {
			require.NoError(b, fleet.writeCheckpoint(file, uint64(fleet.nextSize), ledger.Hash{}, b.Context().Err))
		})
		fleet.close()
		fileBytes, _ := file.Seek(0, 1)
		b.ReportMetric(float64(fileBytes)/1e6, "checkpoint-MB")
		_, _ = file.Seek(0, 0)
		measure("load-s", 1e9, func() {
			loaded := newBuild(options)
			require.NoError(b, loaded.readCheckpoint(file, func(ledger.Hash) bool { return true }, b.Context().Err))
			loaded.close()
		})
		require.NoError(b, file.Close())
	}
}
