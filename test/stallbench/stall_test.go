package stallbench

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/emptypb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

var (
	companyCount   = flag.Int("companies", 9, "number of companies")
	nodeCount      = flag.Int("nodes", 5, "number of nodes in each company")
	writeRate      = flag.Int("rate", 44_000, "writes a second of the standard mix")
	loadDuration   = flag.Duration("duration", 10*time.Second, "time under load")
	containerCount = flag.Int("containers", 100_000, "containers that the generator loads")
	watchCount     = flag.Int("watches", 1000, "watches on the leader of the first company")
	// A generator that shares the nodes' processors slows down with them, and never overloads them.
	nodeCPUs = flag.String("node-cpus", "", "processors of the nodes for taskset, such as 0-7")
)

var (
	scopeNames    = [2]string{"private", "shared"}
	latencyLimits = [2]time.Duration{50 * time.Millisecond, 250 * time.Millisecond}
)

type sandbox struct {
	*cluster.Cluster
	b *testing.B
}

func startSandbox(b *testing.B) sandbox {
	s := sandbox{clustertest.Start(b, cluster.Spec{CompanyCount: *companyCount, NodeCount: *nodeCount}), b}
	for _, node := range s.ListNodes() {
		if *nodeCPUs != "" {
			require.NoError(b, exec.CommandContext(b.Context(), "taskset", "-apc", *nodeCPUs, strconv.Itoa(node.GetPID())).Run())
		}
	}
	return s
}

func (s sandbox) runGenerator(ctx context.Context, duration time.Duration, flags ...string) ([]byte, error) {
	return s.RunCommand(ctx, append([]string{
		"bench", "--dir", s.Directory, "--rate", strconv.Itoa(*writeRate), "--containers", strconv.Itoa(*containerCount),
		"--duration", duration.String(), "--verify=false", "--json", "--quiet",
	}, flags...)...)
}

// startLoad returns once the generator has loaded its containers, and sends the mix. The generator's memory grows with
// maxDuration.
func (s sandbox) startLoad(maxDuration time.Duration, flags ...string) (stop func()) {
	ctx, cancel := context.WithCancel(s.b.Context())
	var hasExited atomic.Bool
	go func() {
		defer hasExited.Store(true)
		if _, err := s.runGenerator(ctx, maxDuration, flags...); ctx.Err() == nil {
			s.b.Errorf("the generator exited before the end of the benchmark: %v", err)
		}
	}()
	require.Eventually(s.b, func() bool {
		page := clustertest.RequestHTTP(s.b, s.Companies[0].Nodes[0], s.Companies[0].Profile.Token,
			"/v1/records?prefix=bench&page_size=1", "")
		return hasExited.Load() || bytes.Contains([]byte(page.Body), []byte(`"bench`))
	}, clustertest.Timeout, 200*time.Millisecond)
	require.False(s.b, hasExited.Load())
	return cancel
}

// countEntries returns the size of all private chains, and of the shared one.
func (s sandbox) countEntries() (counts [2]float64) {
	var mutex sync.Mutex
	var readers sync.WaitGroup
	for _, company := range s.Companies {
		readers.Go(func() {
			metrics := clustertest.RequestHTTP(s.b, company.Nodes[0], company.Profile.Token, "/metrics", "").Body
			getSize := func(scope string) float64 {
				match := regexp.MustCompile(`nerova_chain_entries{scope="` + scope + `"} (\S+)`).FindStringSubmatch(metrics)
				size, _ := strconv.ParseFloat(match[1], 64)
				return size
			}
			mutex.Lock()
			defer mutex.Unlock()
			counts = [2]float64{counts[0] + getSize("private"), max(counts[1], getSize("shared"))}
		})
	}
	readers.Wait()
	return counts
}

func (s sandbox) countLogLines(text string) (count int) {
	for _, node := range s.ListNodes() {
		log, err := os.ReadFile(node.LogFile)
		require.NoError(s.b, err)
		count += bytes.Count(log, []byte(text))
	}
	return count
}

// probe holds the results of clients that each send one write of a scope at a time.
type probe struct {
	mutex      sync.Mutex
	maxLatency time.Duration
	// lastSlowTime is the last end of a write that has exceeded its latency limit.
	lastSlowTime time.Time
}

const probeKey = "stallbench-probe"

var lastSerialNumber atomic.Int64

func newProbeWrite(scope int) *nerovav1.Transaction {
	if scope == 0 {
		return client.Put(probeKey, []byte("1"))
	}
	return client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(int(lastSerialNumber.Add(1)))})
}

func (p *probe) sendWrites(ctx context.Context, sender *client.Client, scope int, interval time.Duration) {
	for timing.Sleep(ctx, interval) {
		startTime := time.Now()
		_, _ = sender.Submit(ctx, newProbeWrite(scope)) // The SDK retries until ctx ends.
		p.mutex.Lock()
		latency := time.Since(startTime)
		if p.maxLatency = max(p.maxLatency, latency); latency > latencyLimits[scope] {
			p.lastSlowTime = time.Now()
		}
		p.mutex.Unlock()
	}
}

// startProbes sends writes of both scopes to companies until reportMetrics, which measures the recovery from eventTime.
func (s sandbox) startProbes(companies []*cluster.Company, interval time.Duration) (reportMetrics func(time.Time)) {
	ctx, cancel := context.WithCancel(s.b.Context())
	var probes [2]probe
	var senders sync.WaitGroup
	for _, company := range companies {
		sender := clustertest.NewClient(s.b, company)
		for scope := range probes {
			senders.Go(func() { probes[scope].sendWrites(ctx, sender, scope, interval) })
		}
	}
	return func(eventTime time.Time) {
		cancel()
		senders.Wait()
		for scope, name := range scopeNames {
			s.b.ReportMetric(probes[scope].maxLatency.Seconds(), name+"-max-s")
			s.b.ReportMetric(max(0, probes[scope].lastSlowTime.Sub(eventTime)).Seconds(), name+"-recovery-s")
		}
	}
}

func BenchmarkOverload(b *testing.B) {
	s := startSandbox(b)
	stopLoad := s.startLoad(time.Hour)
	electionCount := s.countLogLines("elected leader")
	reportMetrics := s.startProbes(s.Companies, 100*time.Millisecond)
	time.Sleep(2 * time.Second)
	startCounts, startTime := s.countEntries(), time.Now()
	time.Sleep(*loadDuration)
	endCounts, endTime := s.countEntries(), time.Now()
	stopLoad()
	time.Sleep(5 * time.Second)
	reportMetrics(endTime)
	for scope, name := range scopeNames {
		b.ReportMetric((endCounts[scope]-startCounts[scope])/endTime.Sub(startTime).Seconds(), name+"/s")
	}
	b.ReportMetric(float64(s.countLogLines("elected leader")-electionCount), "elections")
	b.ReportMetric(float64(s.countLogLines("stops serving")), "lags")
	s.logWarnings()
}

var warningPattern = regexp.MustCompile(`"(?:WARN|ERROR)","msg":"([^"(]*)(?:.*"reason":"([^"]*))?`)

// logWarnings prints how often each warning occurs in the nodes' logs.
func (s sandbox) logWarnings() {
	counts := map[string]int{}
	for _, node := range s.ListNodes() {
		log, err := os.ReadFile(node.LogFile)
		require.NoError(s.b, err)
		for _, match := range warningPattern.FindAllSubmatch(log, -1) {
			counts[string(match[1])+" "+string(match[2])]++
		}
	}
	s.b.Log(counts)
}

func BenchmarkReboot(b *testing.B) {
	s := startSandbox(b)
	defer s.startLoad(time.Hour)()
	time.Sleep(*loadDuration)
	reportMetrics := s.startProbes(s.Companies, 100*time.Millisecond)
	require.NoError(b, s.CutPower(b.Context(), s.ListNodes()...))
	startTime := time.Now()
	require.NoError(b, s.Start(b.Context(), s.ListNodes()...))
	// The probes include the backoff of clients that have failed to connect, and these new clients do not.
	var senders [2]sync.WaitGroup
	for _, company := range s.Companies {
		for scope := range senders {
			senders[scope].Go(func() {
				_, err := company.WaitForRole(b.Context(), "leader")
				assert.NoError(b, err)
				_, err = clustertest.NewClient(b, company).Submit(b.Context(), newProbeWrite(scope))
				assert.NoError(b, err)
			})
		}
	}
	for scope, name := range scopeNames {
		senders[scope].Wait()
		b.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
	}
	time.Sleep(2 * time.Second)
	reportMetrics(startTime)
}

func BenchmarkWatches(b *testing.B) {
	s := startSandbox(b)
	company := s.Companies[0]
	leader, err := company.WaitForRole(b.Context(), "leader")
	require.NoError(b, err)
	var pageCount, deliveredCount, endedCount atomic.Int64
	for _, node := range company.Profile.Nodes {
		for index := 0; node.Name == leader.Name && index < *watchCount; index++ {
			connection, err := client.Dial(company.Profile, node)
			require.NoError(b, err)
			b.Cleanup(func() { _ = connection.Close() })
			request := &nerovav1.WatchRequest{View: nerovav1.View_PRIVATE, After: nerovav1.AfterNow}
			stream, err := nerovav1.NewLedgerClient(connection).Watch(b.Context(), request)
			require.NoError(b, err)
			go func() {
				defer endedCount.Add(1)
				// Decoding the entries would take more processor time than the nodes do.
				for page := new(emptypb.Empty); stream.RecvMsg(page) == nil; pageCount.Add(1) {
					if bytes.Contains(page.ProtoReflect().GetUnknown(), []byte(probeKey)) {
						deliveredCount.Add(1)
					}
				}
			}()
		}
	}
	sender, deliveryTimes := clustertest.NewClient(b, company), make(chan time.Duration, 1)
	time.AfterFunc(*loadDuration, func() {
		startTime := time.Now()
		_, err := sender.Submit(b.Context(), newProbeWrite(0))
		for err == nil && deliveredCount.Load()+endedCount.Load() < int64(*watchCount) {
			time.Sleep(time.Millisecond)
		}
		deliveryTimes <- time.Since(startTime)
	})
	s.measureLatency("--largest-share", "0.6")
	require.Zero(b, endedCount.Load())
	b.ReportMetric(float64(pageCount.Load())/float64(max(1, *watchCount)), "pages/watch")
	b.ReportMetric((<-deliveryTimes).Seconds(), "delivery-s")
}

func (s sandbox) measureLatency(flags ...string) {
	b := s.b
	output, err := s.runGenerator(b.Context(), *loadDuration, flags...)
	require.NoError(b, err)
	var report struct {
		Cores           float64 `json:"node_cpu_cores"`
		Private, Shared struct {
			P50 float64 `json:"p50_ms"`
			P99 float64 `json:"p99_ms"`
		}
	}
	require.NoError(b, json.Unmarshal(output, &report))
	b.ReportMetric(report.Private.P50, "private-p50-ms")
	b.ReportMetric(report.Private.P99, "private-p99-ms")
	b.ReportMetric(report.Shared.P99, "shared-p99-ms")
	b.ReportMetric(report.Cores, "cores")
}
