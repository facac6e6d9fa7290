package operations

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func readOperatorPage(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join("../../../docs/operate", name))
	require.NoError(t, err)
	return string(text)
}

func TestNodesThatAreBootstrappedFromASnapshotAndStartedInTurnElectALeader(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	added := admitCompany(t, testCluster, testCluster.Companies, "port2")
	for _, node := range added.Nodes {
		require.Contains(t, clustertest.RunCommand(t, testCluster, listBootstrapArguments(node)...), "Bootstrapped.")
		require.NoError(t, testCluster.Start(newTestContext(t), node))
		waitUntil(t, node.Name+" answers", func() bool { return node.GetStatus(t.Context()).Role != cluster.RoleDown })
	}
	runAs(t, testCluster, added, "record", "put", "key", "1")
}

func TestAdminProfileFromTheRunbookWorks(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	company := testCluster.Companies[0]
	match := regexp.MustCompile("`nerova (token issue [^`]*--output (\\S+)[^`]*)`").
		FindStringSubmatch(strings.ReplaceAll(readOperatorPage(t, "runbooks.md"), "carrier1", company.Files.Directory))
	require.NotNil(t, match, "the runbook has no command that issues the profile")
	clustertest.RunCommand(t, testCluster, strings.Fields(match[1])...)
	require.NoError(t, os.Rename(match[2], company.ProfileFile))
	waitUntil(t, "the new profile works", func() bool {
		_, err := testCluster.RunCommand(t.Context(), "record", "put", "key", "1", "--profile", company.ProfileFile)
		return err == nil
	})
}

// The command line reaches a moved node only with its new certificate and address.
func TestAddressChangeRenewsCertificatesAndProfilesBeforeItCallsANode(t *testing.T) {
	t.Parallel()
	_, steps, _ := strings.Cut(readOperatorPage(t, "network.md"), "## Change the addresses of nodes")
	earlierSteps, _, isFound := strings.Cut(steps, "nerova node add")
	require.True(t, isFound)
	for _, expected := range []string{"nerova company renew", "node.pem", "profile.toml"} {
		require.Contains(t, earlierSteps, expected)
	}
}
