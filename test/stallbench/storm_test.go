package stallbench

import (
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/clustertest"
)

var newClientCount = flag.Int("new-clients", 9000, "REST clients that connect at once in BenchmarkReconnectStorm")

// BenchmarkReconnectStorm measures an established client while new ones connect to its company, and send one put each.
func BenchmarkReconnectStorm(b *testing.B) {
	company := startSandbox(b).Companies[0]
	established := clustertest.NewClient(b, company)
	_, err := established.Submit(b.Context(), newProbeWrite(0))
	require.NoError(b, err)
	httpClient, err := company.NewHTTPClient() // It opens a connection for each request.
	require.NoError(b, err)

	var pendingCount, failedCount atomic.Int64
	pendingCount.Store(int64(*newClientCount))
	startTime := time.Now()
	for index := range *newClientCount {
		body := fmt.Sprintf(`{"request_id":"storm-%d","transactions":[{"put":{"key":"storm/%[1]d","value":"MQ=="}}]}`, index)
		request, err := http.NewRequestWithContext(b.Context(), http.MethodPost,
			company.Nodes[index%len(company.Nodes)].HTTPURL+"/v1/submit", strings.NewReader(body))
		require.NoError(b, err)
		request.Header.Set("Authorization", "Bearer "+company.Profile.Token)
		go func() {
			defer pendingCount.Add(-1)
			response, err := httpClient.Do(request)
			if err != nil || response.Body.Close() != nil || response.StatusCode != http.StatusOK {
				failedCount.Add(1)
			}
		}()
	}

	var mutex sync.Mutex
	var latencies []time.Duration
	var senders sync.WaitGroup
	for ; pendingCount.Load() > 0; time.Sleep(2 * time.Millisecond) {
		senders.Go(func() {
			sendTime := time.Now()
			_, _ = established.Submit(b.Context(), newProbeWrite(0)) // The SDK retries until the benchmark ends.
			mutex.Lock()
			defer mutex.Unlock()
			latencies = append(latencies, time.Since(sendTime))
		})
	}
	b.ReportMetric(time.Since(startTime).Seconds(), "storm-s")
	senders.Wait()
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(failedCount.Load()), "failed")
}
