package e2e_test

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/proof/audit"
	"github.com/nerova-freight/ledger/internal/testing/bench"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/internal/testing/history"
	"github.com/nerova-freight/ledger/test/clustertest"
)

var (
	companyCount = flag.Int("companies", 4, "companies in each cluster")
	nodeCount    = flag.Int("nodes", 3, "nodes in each company")
	rate         = flag.Float64("rate", 300, "background writes a second")
	seed         = flag.Uint64("seed", rand.Uint64N(1<<53), "seed of the faults and the load")
	engines      = flag.String("engines", "raft/pbft,raft/fastbft,paxos/pbft,paxos/fastbft", "LOCAL/GLOBAL engine pairs")
)

const (
	// recoveryTimeout bounds every wait for progress. It is long enough for a loaded 2-core machine.
	recoveryTimeout = time.Minute
	// maxParallelNodeCount is the largest cluster that runs beside those of the other engines.
	maxParallelNodeCount = 12
	pollInterval         = 20 * time.Millisecond
)

// testCluster is a running cluster with an SDK client for each company.
type testCluster struct {
	*cluster.Cluster
	t       *testing.T
	clients map[*cluster.Company]*client.Client
}

// forEachEngine runs test on a new cluster of spec's size for each engine pair.
func forEachEngine(t *testing.T, spec cluster.Spec, test func(*testCluster)) {
	for pair := range strings.SplitSeq(*engines, ",") {
		localEngine, globalEngine, _ := strings.Cut(pair, "/")
		spec := spec
		spec.LocalEngines, spec.GlobalEngine = []string{localEngine}, globalEngine
		t.Run(localEngine+"-"+globalEngine, func(t *testing.T) {
			if spec.CompanyCount*spec.NodeCount <= maxParallelNodeCount {
				t.Parallel()
			}
			if globalEngine == consortium.EngineFastBFT && spec.CompanyCount == 4 {
				spec.CompanyCount = 5 // It needs that many to tolerate one faulty company.
			}
			c := &testCluster{Cluster: clustertest.Start(t, spec), t: t, clients: map[*cluster.Company]*client.Client{}}
			for _, company := range c.Companies {
				c.clients[company] = c.connect(company.Profile)
			}
			test(c)
		})
	}
}

func getFlagSpec() cluster.Spec {
	return cluster.Spec{CompanyCount: *companyCount, NodeCount: *nodeCount}
}

func (c *testCluster) connect(profile *client.Profile) *client.Client {
	opened, err := client.New(profile, client.Options{RequestTimeout: recoveryTimeout})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, opened.Close()) })
	return opened
}

// connectToNode returns a new client, which has observed nothing, of one node.
func (c *testCluster) connectToNode(node *cluster.Node) *client.Client {
	profile, err := node.Company.Profile.SelectNode(node.Name)
	require.NoError(c.t, err)
	return c.connect(profile)
}

func (c *testCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), recoveryTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

// commit requires that all transactions commit, and returns their results.
func (c *testCluster) commit(sender *client.Client, transactions ...*nerovav1.Transaction) []*nerovav1.Result {
	c.t.Helper()
	response, err := sender.Submit(c.newContext(), transactions...)
	require.NoError(c.t, err)
	require.Equal(c.t, nerovav1.Status_COMMITTED, response.Status, "%v", response.Results[0])
	return response.Results
}

func (c *testCluster) findRole(company *cluster.Company, role string) *cluster.Node {
	node, err := company.WaitForRole(c.newContext(), role)
	require.NoError(c.t, err)
	return node
}

func (c *testCluster) startAndWaitUntilVoting(nodes ...*cluster.Node) {
	c.t.Helper()
	require.NoError(c.t, c.Start(c.newContext(), nodes...))
	for _, node := range nodes {
		require.NoError(c.t, history.WaitUntilVoting(c.newContext(), node))
	}
}

// checkHistory records a history under load, and requires that it keeps every promise.
func (c *testCluster) checkHistory(options history.Options) *history.Report {
	c.t.Helper()
	config := bench.NewConfig()
	config.Seed, config.Warmup, config.ContainerCount, config.KeyCount = *seed, 0, max(int(*rate)*5, 2000),
		max(int(*rate)*20, 2000)
	options.Load.Config, options.Load.Cluster, options.Load.Log = config, c.Cluster, c.t.Output()
	options.Rate, options.Seed, options.RecoveryTimeout = *rate, *seed, recoveryTimeout
	c.t.Logf("repeat the schedule with -args -seed %d", *seed)
	var file bytes.Buffer
	require.NoError(c.t, history.Record(c.t.Context(), options, &file))
	recorded, err := history.Read(&file)
	require.NoError(c.t, err)
	report := history.Check(recorded)
	report.WriteText(c.t.Output())
	require.NoError(c.t, report.CheckViolations())
	for _, result := range report.Checks {
		require.Positive(c.t, result.CaseCount, "the history has no case for the check %s", result.Name)
	}
	return report
}

// startTestCluster starts a cluster whose node.toml files editConfig has rewritten.
func startTestCluster(t *testing.T, spec cluster.Spec, editConfig func(*cluster.Node, string) string) *testCluster {
	c := &testCluster{Cluster: clustertest.New(t), t: t, clients: map[*cluster.Company]*client.Client{}}
	require.NoError(t, c.Create(c.newContext(), spec))
	for _, node := range c.ListNodes() {
		data, err := os.ReadFile(node.ConfigFile)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(node.ConfigFile, []byte(editConfig(node, string(data))), 0o600))
	}
	require.NoError(t, c.Up(c.newContext()))
	for _, company := range c.Companies {
		c.clients[company] = c.connect(company.Profile)
	}
	return c
}

func useDefaultConfig(_ *cluster.Node, text string) string { return text }

func (c *testCluster) runAs(company *cluster.Company, arguments ...string) string {
	c.t.Helper()
	return clustertest.RunCommand(c.t, c.Cluster, append(arguments, "--profile", company.ProfileFile)...)
}

func (c *testCluster) auditNode(node *cluster.Node) (report audit.Report) {
	c.t.Helper()
	require.NoError(c.t, history.WaitUntilVoting(c.newContext(), node)) // A node that lags stops serving.
	require.NoError(c.t, json.Unmarshal([]byte(c.runAs(node.Company, "audit", "--json", "--node", node.Name, "--genesis",
		c.GetGenesisFile())), &report))
	return report
}
