//go:build unix

package wal

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// bufferedFS hides file descriptors, which makes a Log use buffered writes and SyncData.
type bufferedFS struct{ vfs.FS }

type bufferedFile struct{ vfs.File }

func (f bufferedFS) OpenReadWrite(
	name string,
	category vfs.DiskWriteCategory,
	options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return bufferedFile{file}, err
}

func (bufferedFile) Fd() uintptr { return vfs.InvalidFd }

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkSync runs the logs of 45 nodes on one disk. Each pauses 2 ms between syncs. One
// iteration is one Sync of every log, so use about -benchtime 500x.
func BenchmarkSync(b *testing.B) {
	for _, entryBytes := range []int{2 << 10, 12 << 10, 48 << 10} {
		for _, files := range []string{"growing", "recycled"} {
			for _, writes := range []string{"direct", "buffered"} {
				b.Run(fmt.Sprintf("entry=%d/%s/%s", entryBytes, files, writes), func(b *testing.B) {
					fs := map[string]vfs.FS{"direct": vfs.Default, "buffered": bufferedFS{vfs.Default}}[writes]
					measureSyncs(b, fs, entryBytes, files == "recycled")
				})
			}
		}
	}
}

func measureSyncs(b *testing.B, fs vfs.FS, entryBytes int, isRecycled bool) {
	const logCount, segmentBytes, pause = 45, 4 << 20, 2 * time.Millisecond
	logs := make([]*Log, logCount)
	for i := range logs {
		logs[i] = openLog(b, fs, b.TempDir(), Options{SegmentBytes: segmentBytes})
		if isRecycled {
			appendAndSync(b, logs[i], 2, segmentBytes-blockBytes)
			require.NoError(b, logs[i].Trim(Snapshot{Index: 2}))
			require.NoError(b, logs[i].Sync())
		}
	}
	data, latencies := make([]byte, entryBytes), make([][]time.Duration, logCount)
	startCPUTime := getCPUTime(b)
	b.ResetTimer()
	var group sync.WaitGroup
	for i, log := range logs {
		group.Go(func() {
			for range b.N {
				start, index := time.Now(), log.GetLastIndex()+1
				err := log.Append([]Entry{{Index: index, Data: data}})
				if err == nil && isRecycled {
					err = log.Trim(Snapshot{Index: index - 1})
				}
				if err == nil {
					err = log.Sync()
				}
				if err != nil {
					b.Error(err)
					return
				}
				latencies[i] = append(latencies[i], time.Since(start))
				time.Sleep(pause)
			}
		})
	}
	group.Wait()
	b.StopTimer()
	all := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64((getCPUTime(b)-startCPUTime).Microseconds())/float64(len(all)), "cpu-us/sync")
	b.ReportMetric(float64(all[len(all)/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(all[len(all)*99/100].Microseconds()), "p99-us")
	b.ReportMetric(float64(len(all))/b.Elapsed().Seconds(), "syncs/s")
}
