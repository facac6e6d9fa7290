package contracts_test

import (
	"context"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/command"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/node"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// releaseVariable makes the test binary act as the nerova executable, with the contracts of one release.
const releaseVariable = "NEROVA_TEST_RELEASE"

const (
	// In releaseFaulty, the payloads "hang" and "recurse" do so, and "misread" reports an intact row as corrupt.
	releaseFaulty = "faulty"
	releaseFirst  = "first"
	// releaseUndeclared charges another amount, and declares no new version.
	releaseUndeclared = "undeclared"
	// releaseSecond charges that amount from version 2 on.
	releaseSecond = "second"
	// releaseStock has no custom contract.
	releaseStock = "stock"
	// releasePrivateOnly lacks the shared contract, and has the private one of releaseFirst.
	releasePrivateOnly = "private-only"
	// These have one contract, called commitment.
	releasePrivateCommitment = "private-commitment"
	releaseSharedCommitment  = "shared-commitment"
)

const (
	privateContract = "booking"
	sharedContract  = "demurrage"
	pollInterval    = 20 * time.Millisecond
)

// chargeContract adds an amount to its row "total".
type chargeContract struct {
	name    string
	scope   contract.Scope
	release string
}

func (c chargeContract) Name() string          { return c.name }
func (c chargeContract) Scope() contract.Scope { return c.scope }

func (c chargeContract) SupportsVersion(version int) bool {
	return version == 1 || version == 2 && c.release == releaseSecond
}

func recurse(depth int) int {
	if depth < 0 {
		return 0
	}
	return recurse(depth+1) + 1
}

func (c chargeContract) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	row, _ := ctx.State.Get([]byte("total"))
	total, _ := strconv.Atoi(string(row))
	switch operation := string(payload); {
	case operation == "divide":
		total /= len(payload) - len("divide")
	case operation == "misread" && c.release == releaseFaulty:
		contract.FailOnCorruptState(strconv.ErrSyntax)
	case operation == "hang" && c.release == releaseFaulty:
		select {}
	case operation == "recurse" && c.release == releaseFaulty:
		debug.SetMaxStack(1 << 20)
		total = recurse(0)
	case c.release == releaseUndeclared || ctx.Version == 2:
		total += 200
	default:
		total += 700
	}
	ctx.State.Put([]byte("total"), []byte(strconv.Itoa(total)))
	if string(payload) == "output" {
		return contract.Outcome{Output: []byte(strconv.Itoa(total))}
	}
	return contract.Outcome{}
}

func TestMain(m *testing.M) {
	switch release := os.Getenv(releaseVariable); release {
	case "":
		os.Exit(m.Run())
	case releaseStock:
		command.Main(node.Extensions{})
	case releasePrivateOnly:
		command.Main(node.Extensions{Contracts: []contract.Contract{
			chargeContract{privateContract, contract.Private, releaseFirst},
		}})
	case releasePrivateCommitment:
		command.Main(node.Extensions{Contracts: []contract.Contract{chargeContract{"commitment", contract.Private, release}}})
	case releaseSharedCommitment:
		command.Main(node.Extensions{Contracts: []contract.Contract{chargeContract{"commitment", contract.Shared, release}}})
	default:
		command.Main(node.Extensions{Contracts: []contract.Contract{
			chargeContract{privateContract, contract.Private, release},
			chargeContract{sharedContract, contract.Shared, release},
		}})
	}
}

type testCluster struct {
	*cluster.Cluster
	t   *testing.T
	ctx context.Context
}

func startCluster(t *testing.T, release string, companyCount, nodeCount int) *testCluster {
	c := createCluster(t, release, companyCount, nodeCount)
	require.NoError(t, c.Up(c.ctx))
	return c
}

func createCluster(t *testing.T, release string, companyCount, nodeCount int) *testCluster {
	return createClusterWithSpec(t, release, cluster.Spec{CompanyCount: companyCount, NodeCount: nodeCount})
}

func createClusterWithSpec(t *testing.T, release string, spec cluster.Spec) *testCluster {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	t.Cleanup(cancel)
	c := &testCluster{Cluster: clustertest.New(t), t: t, ctx: ctx}
	c.selectRelease(release)
	require.NoError(t, c.Create(ctx, spec))
	return c
}

// selectRelease sets the release of the processes that start from now on.
func (c *testCluster) selectRelease(release string) {
	c.Environment = slices.DeleteFunc(c.Environment, func(pair string) bool {
		return strings.HasPrefix(pair, "NEROVA_TEST_")
	})
	c.Environment = append(c.Environment, releaseVariable+"="+release)
}

func (c *testCluster) installRelease(release string, nodes ...*cluster.Node) {
	c.selectRelease(release)
	require.NoError(c.t, c.RestartInTurn(c.ctx, nodes...))
}

func (c *testCluster) connect(target *cluster.Node) *client.Client {
	profile, err := target.Company.Profile.SelectNode(target.Name)
	require.NoError(c.t, err)
	opened, err := client.New(profile, client.Options{})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, opened.Close()) })
	return opened
}

func (c *testCluster) submit(target *cluster.Node, transaction *nerovav1.Transaction) *nerovav1.Result {
	c.t.Helper()
	response, err := c.connect(target).Submit(c.ctx, transaction)
	require.NoError(c.t, err)
	return response.Results[0]
}

func makeCall(name, payload string) *nerovav1.Transaction {
	return client.Call(name, []byte(payload), name == sharedContract)
}

// startCall sends a transaction that has no outcome until the release is corrected.
func (c *testCluster) startCall(target *cluster.Node, name, payload string) {
	sender := c.connect(target)
	go func() { _, _ = sender.Submit(c.ctx, makeCall(name, payload)) }()
}

func (c *testCluster) readTotal(target *cluster.Node, name, position string, timeout time.Duration) (string, error) {
	request := &nerovav1.GetStateRequest{Contract: name, Key: []byte("total"), MinimumPosition: position}
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	row, err := c.connect(target).GetState(ctx, request)
	return string(row.GetValue()), err
}

func (c *testCluster) requireTotal(target *cluster.Node, name, position, expected string) {
	c.t.Helper()
	total, err := c.readTotal(target, name, position, clustertest.Timeout)
	require.NoError(c.t, err)
	require.Equal(c.t, expected, total)
}

func (c *testCluster) requirePrivateWriteCommits(target *cluster.Node) {
	c.t.Helper()
	require.Equal(c.t, nerovav1.Status_COMMITTED, c.submit(target, client.Put("key", nil)).Status)
	_, err := c.connect(target).GetRecord(c.ctx, &nerovav1.GetRecordRequest{Key: "key", Linearizable: true})
	require.NoError(c.t, err)
}

func (c *testCluster) waitForStallReason(target *cluster.Node, expected string) {
	c.t.Helper()
	reader := c.connect(target)
	require.Eventually(c.t, func() bool {
		status, _ := reader.GetStatus(c.ctx)
		return strings.Contains(status.GetStallReason(), expected)
	}, clustertest.Timeout, pollInterval)
}

func (c *testCluster) waitForLog(target *cluster.Node, expected string) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		log, _ := os.ReadFile(target.LogFile)
		return strings.Contains(string(log), expected)
	}, clustertest.Timeout, pollInterval)
}

func (c *testCluster) waitForExit(target *cluster.Node, expected string) {
	c.t.Helper()
	c.waitForLog(target, expected)
	require.Eventually(c.t, func() bool { return target.GetPID() == 0 }, clustertest.Timeout, pollInterval)
}

func (c *testCluster) requireAuditPasses(target *cluster.Node) {
	c.t.Helper()
	clustertest.RunCommand(c.t, c.Cluster, "audit", "--node", target.Name, "--profile", target.Company.ProfileFile)
}
