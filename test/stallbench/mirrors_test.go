package stallbench

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

var mirrorCount = flag.Int("mirrors", 1000, "record mirrors with distinct prefixes in BenchmarkMirrors")

// BenchmarkMirrors sends 8,000 puts a second, of which a tenth are under a mirrored prefix, and times their delivery.
func BenchmarkMirrors(b *testing.B) {
	company := startSandbox(b).Companies[0]
	sender, reader := clustertest.NewClient(b, company), clustertest.NewClient(b, company)
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	var mutex sync.Mutex
	var delays []time.Duration
	var failedCount atomic.Int64
	var tasks sync.WaitGroup
	startTime := time.Now()
	for number := range *mirrorCount {
		tasks.Go(func() {
			for page, err := range reader.WatchRecords(ctx, fmt.Sprintf("mirror/%d/", number), "") {
				if err != nil && ctx.Err() == nil {
					failedCount.Add(1)
				}
				mutex.Lock()
				for _, change := range page.GetChanges() {
					sendTime, _ := strconv.ParseInt(string(change.Value), 10, 64)
					delays = append(delays, time.Since(startTime)-time.Duration(sendTime))
				}
				mutex.Unlock()
			}
		})
	}
	time.Sleep(2 * time.Second)
	putCount := 0
	for loadStart := time.Now(); time.Since(loadStart) < *loadDuration; time.Sleep(time.Millisecond) {
		for ; float64(putCount) < 8000*time.Since(loadStart).Seconds(); putCount++ {
			key := fmt.Sprintf("mirror/%d/%d", putCount*7919%(10**mirrorCount), putCount)
			put := client.Put(key, strconv.AppendInt(nil, int64(time.Since(startTime)), 10))
			tasks.Go(func() { _, _ = sender.Submit(ctx, put) }) // A lost put shows in the delivered share.
		}
	}
	time.Sleep(2 * time.Second)
	cancel()
	tasks.Wait()
	require.NotEmpty(b, delays)
	slices.Sort(delays)
	b.ReportMetric(delays[len(delays)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(delays[len(delays)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(10*len(delays))/float64(putCount), "delivered-share")
	b.ReportMetric(float64(failedCount.Load()), "failed")
}
