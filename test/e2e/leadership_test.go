package e2e_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func (c *testCluster) waitForLogMessage(node *cluster.Node, text string) {
	c.t.Helper()
	require.Eventually(c.t, func() bool {
		contents, err := os.ReadFile(node.LogFile)
		return err == nil && strings.Contains(string(contents), text)
	}, recoveryTimeout, pollInterval, "node %s has not logged %q", node.Name, text)
}

func TestLeaderThatIsCutOffFromTheOtherCompaniesIsReplaced(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 2, NodeCount: 3}, useDefaultConfig)
	company := c.Companies[1]
	leader := c.findRole(company, "leader")
	require.NoError(t, c.Partition(c.newContext(), []*cluster.Node{leader}, c.Companies[0].Nodes))
	c.runAs(company, "container", "register", "CSQU3054383")
	require.NotSame(t, leader, c.findRole(company, "leader"))
}

func TestPreferredNodeBecomesTheLeader(t *testing.T) {
	addPreference := func(_ *cluster.Node, text string) string {
		return "preferred_leaders = ['carrier1-node3']\n" + text
	}
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, addPreference)
	c.waitForLogMessage(c.Companies[0].Nodes[2], "elected leader")
}

func TestStatusNamesANodeWithASlowDisk(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useDefaultConfig)
	company := c.Companies[0]
	sender, slow := c.connect(company.Profile), c.findRole(company, "leader")
	require.NoError(t, c.SetDiskDelay(c.newContext(), 300*time.Millisecond, slow))
	require.Eventually(t, func() bool {
		c.commit(sender, client.Put("key", nil))
		return strings.Contains(c.runAs(company, "status"), "clients avoid node "+slow.Name)
	}, recoveryTimeout, pollInterval)
}

func TestBackupRestoredOnOneNodeErasesNothing(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useDefaultConfig)
	company, directory := c.Companies[0], filepath.Join(t.TempDir(), "backup")
	restored, sender := company.Nodes[0], c.connect(company.Profile)
	c.commit(sender, client.Put("before", nil))
	c.createBackup(company, directory)
	c.commit(sender, client.Put("after", nil))
	require.NoError(t, c.Wipe(c.newContext(), restored))
	clustertest.RunCommand(t, c.Cluster,
		"backup", "restore", "--config", restored.ConfigFile, "--generation", "2", "--from", directory)
	require.NoError(t, c.Start(c.newContext(), restored))
	c.waitForLogMessage(restored, "restore id is 1, expected 2")

	c.commit(sender, client.Put("last", nil))
	_, err := sender.GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: "after"})
	require.NoError(t, err)
}

func TestStarvedLeaderIsReplacedAndResumesWhenTheFaultEnds(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useDefaultConfig)
	company := c.Companies[0]
	starved := c.findRole(company, "leader")
	clustertest.RunCommand(t, c.Cluster, "cluster", "fault", "starve", starved.Name, "--dir", c.Directory,
		"--pause", "300ms", "--run", "50ms")
	require.Eventually(t, func() bool { return c.findRole(company, "leader") != starved }, recoveryTimeout, pollInterval)
	c.commit(c.connect(company.Profile), client.Put("key", nil))
	require.NoError(t, c.ClearFaults(c.newContext(), starved))
	require.Eventually(t, func() bool { return !strings.Contains(c.runAs(company, "status"), "clients avoid") },
		recoveryTimeout, pollInterval)
}

func TestLeaderWithASlowRouteToTheOtherCompaniesIsReplaced(t *testing.T) {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 2, NodeCount: 3}, useDefaultConfig)
	slow := c.findRole(c.Companies[1], "leader")
	require.NoError(t, c.SetDelay(c.newContext(), []*cluster.Node{slow}, c.Companies[0].Nodes, 300*time.Millisecond))
	c.waitForLogMessage(slow, "delays votes by its route to other companies")
}
