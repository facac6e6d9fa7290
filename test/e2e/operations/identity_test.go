package operations

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// moveAddresses rewrites the configuration of node, so that the named fields use another loopback address.
func moveAddresses(t *testing.T, node *cluster.Node, fieldPattern string) {
	t.Helper()
	text, err := os.ReadFile(node.ConfigFile)
	require.NoError(t, err)
	pattern := regexp.MustCompile(`(?m)^(` + fieldPattern + `) = '127\.0\.0\.1:`)
	require.True(t, pattern.Match(text))
	require.NoError(t, os.WriteFile(node.ConfigFile, pattern.ReplaceAll(text, []byte("$1 = '127.0.0.2:")), 0o600))
}

// copyCompanyFiles returns a stopped cluster with the keys and configurations of testCluster, and no data.
func copyCompanyFiles(t *testing.T, testCluster *cluster.Cluster) *cluster.Cluster {
	t.Helper()
	copied := clustertest.New(t)
	require.NoError(t, os.CopyFS(copied.Directory, os.DirFS(testCluster.Directory)))
	require.NoError(t, copied.Load())
	require.NoError(t, copied.Wipe(newTestContext(t), copied.ListNodes()...))
	return copied
}

func waitForLogText(t *testing.T, expected string, nodes ...*cluster.Node) {
	t.Helper()
	waitUntil(t, "a log has "+expected, func() bool {
		for _, node := range nodes {
			if log, err := os.ReadFile(node.LogFile); err == nil && strings.Contains(string(log), expected) {
				return true
			}
		}
		return false
	})
}

func TestCompanyServesAfterEveryAddressHasChanged(t *testing.T) {
	t.Parallel()
	testCluster, ctx := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}), newTestContext(t)
	company := testCluster.Companies[0]
	clustertest.Commit(t, clustertest.NewClient(t, company), client.Put("a", nil))
	require.NoError(t, testCluster.Down(ctx))
	for _, node := range company.Nodes {
		moveAddresses(t, node, "company|address")
	}
	require.NoError(t, testCluster.Up(ctx))
	clustertest.RunCommand(t, testCluster, "record", "get", "a", "--profile", company.ProfileFile)
	waitUntil(t, "nothing is stalled", func() bool { return getStatus(t, testCluster, company).StallReason == "" })
}

func TestSecondProcessWithANodeNameStopsAndNamesTheFirst(t *testing.T) {
	t.Parallel()
	testCluster, ctx := clustertest.New(t), newTestContext(t)
	require.NoError(t, testCluster.Create(ctx, cluster.Spec{CompanyCount: 1, NodeCount: 3}))
	duplicate := copyCompanyFiles(t, testCluster).ListNodes()[1]
	moveAddresses(t, duplicate, "client_grpc|client_http|company|consortium")
	require.NoError(t, testCluster.Up(ctx))

	_, err := testCluster.RunCommand(ctx, "node", "run", "--config", duplicate.ConfigFile)
	require.ErrorContains(t, err, `"msg":"the node has stopped"`)
	require.ErrorContains(t, err, `two processes run with one node name: node \"carrier1-node2\" has been running`)
	for _, node := range testCluster.ListNodes() {
		require.NoError(t, node.WaitUntilReady(ctx))
	}
	clustertest.Commit(t, clustertest.NewClient(t, testCluster.Companies[0]), client.Put("a", nil))
}

func TestFounderWithAnotherSecretIsRefused(t *testing.T) {
	t.Parallel()
	testCluster, ctx := clustertest.New(t), newTestContext(t)
	require.NoError(t, testCluster.Create(ctx, cluster.Spec{CompanyCount: 1, NodeCount: 3}))
	copied := copyCompanyFiles(t, testCluster)
	founder, peers := copied.ListNodes()[2], testCluster.ListNodes()[:2]
	resetNode(t, founder)
	secretFile := founder.Company.Files.GetPath("common", "company-secret")
	require.NoError(t, os.WriteFile(secretFile, []byte(strings.Repeat("7", 64)), 0o600))
	require.NoError(t, testCluster.Start(ctx, peers...))

	const expected = "company secret has fingerprint"
	for _, flag := range []string{"--timeout=1m", "--assume-new"} {
		_, err := copied.RunCommand(ctx, "node", "bootstrap", "--config", founder.ConfigFile, flag)
		require.ErrorContains(t, err, expected)
		require.NoDirExists(t, founder.DataDirectory)
	}
	require.NoError(t, copied.Start(ctx, founder))
	waitForLogText(t, expected, founder)
	require.NoError(t, testCluster.Kill(ctx, peers[1]))
	waitUntil(t, "a node without a leader names the refusal", func() bool {
		return strings.Contains(clustertest.RequestHTTP(t, peers[0], "", "/readyz", "").Body, expected)
	})
}

func TestRestoredCopyDoesNotTakeOverTheLinks(t *testing.T) {
	t.Parallel()
	testCluster, ctx := clustertest.New(t), newTestContext(t)
	require.NoError(t, testCluster.Create(ctx, cluster.Spec{CompanyCount: 4, NodeCount: 1}))
	copied := copyCompanyFiles(t, testCluster)
	require.NoError(t, testCluster.Up(ctx))
	company, restored := testCluster.Companies[1], copied.Companies[1].Nodes[0]
	writer := startLoad(t, company.ProfileFile, testCluster.Companies[0].Name)
	writer.waitForProgress()
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	clustertest.RunCommand(t, testCluster, "backup", "create", "--config", company.Nodes[0].ConfigFile, backupDirectory)

	moveAddresses(t, restored, `\w+`)
	clustertest.RunCommand(t, copied,
		"backup", "restore", "--config", restored.ConfigFile, "--generation", "2", "--from", backupDirectory)
	require.NoError(t, copied.Start(ctx, restored))
	waitForLogText(t, "restore 1 of "+company.Name+" is connected", restored)
	writer.waitForProgress()
	writer.verify(testCluster.ListNodes()...)
}
