package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/snapshot/snapshottest"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// registerFleet registers containerCount containers, and returns the first.
func registerFleet(t *testing.T, company *cluster.Company, containerCount int) string {
	var registrations []*nerovav1.Transaction
	for range containerCount {
		registrations = append(registrations,
			client.Register(&client.Custody{Container: generateContainerNumber("TSTU")}))
	}
	sender := clustertest.NewClient(t, company)
	for request := range slices.Chunk(registrations, 5000) {
		clustertest.Commit(t, sender, request...)
	}
	return registrations[0].GetRegister().GetContainer()
}

// admitCompany returns an added company that has the contacts file, and is not bootstrapped.
func admitCompany(
	t *testing.T, testCluster *cluster.Cluster, approvers []*cluster.Company, name string,
) *cluster.Company {
	added, err := testCluster.CreateCompany(newTestContext(t), name)
	require.NoError(t, err)
	for _, node := range added.Nodes {
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, os.Remove(filepath.Join(filepath.Dir(node.ConfigFile), "node.bootstrapped")))
	}
	enactChange(t, testCluster, approvers, "add-company", added.Files.GetPath(founding.MemberFileName))
	runAs(t, testCluster, approvers[0], "governance", "show", "--output",
		added.Files.GetPath("common", "contacts.json"))
	return added
}

func listBootstrapArguments(node *cluster.Node) []string {
	return []string{"node", "bootstrap", "--from-snapshot", "--assume-new", "--config", node.ConfigFile}
}

func joinFromSnapshot(t *testing.T, testCluster *cluster.Cluster, added *cluster.Company) {
	t.Helper()
	for _, node := range added.Nodes {
		clustertest.RunCommand(t, testCluster, listBootstrapArguments(node)...)
	}
	require.NoError(t, testCluster.StartAndWait(newTestContext(t), added.Nodes...))
	waitUntilVoting(t, testCluster, added)
}

func waitForHistory(t *testing.T, company *cluster.Company) {
	t.Helper()
	for _, node := range company.Nodes {
		waitUntil(t, node.Name+" has the history", func() bool {
			log, _ := os.ReadFile(node.LogFile)
			return strings.Contains(string(log), "has all entries before its snapshot")
		})
	}
}

func listSnapshotFiles(node *cluster.Node, suffix string) []string {
	paths, _ := filepath.Glob(filepath.Join(node.DataDirectory, "join-snapshots", "*"+suffix))
	return paths
}

// flipSnapshotByte changes the last byte of the node's snapshot, or changes it back. A node serves no false chunk from
// its pin, so the snapshot first gets the file of an earlier release, which takes precedence.
func flipSnapshotByte(t *testing.T, node *cluster.Node, suffix string) {
	waitUntil(t, node.Name+" has a snapshot", func() bool { return len(listSnapshotFiles(node, ".digests")) > 0 })
	directory := filepath.Join(node.DataDirectory, "join-snapshots")
	size := snapshottest.ListSizes(t, directory)[0]
	require.NoError(t, durable.WriteBytes(vfs.Default, filepath.Join(directory, fmt.Sprint(size, ".snapshot")),
		snapshottest.ReadSnapshot(t, vfs.Default, directory, size)))
	path := filepath.Join(directory, fmt.Sprint(size, suffix))
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[len(data)-1] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func TestCompanyJoinsFromASnapshotAndRefusesFalseOnes(t *testing.T) {
	t.Parallel()
	clustertest.RunWritableRuleVersions(t, testJoinFromASnapshot)
}

func testJoinFromASnapshot(t *testing.T, ruleVersion int) {
	t.Parallel()
	testCluster := clustertest.Start(t,
		cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: ruleVersion, Limits: clustertest.RaisedLimits})
	ctx, founders := newTestContext(t), testCluster.Companies
	container := registerFleet(t, founders[0], 40_000)
	runAs(t, testCluster, founders[0], "container", "handoff", container, "--to", "carrier2")
	writer := startLoad(t, founders[0].ProfileFile, "carrier2")
	added := admitCompany(t, testCluster, founders[:3], "port2")

	for _, founder := range founders {
		flipSnapshotByte(t, founder.Nodes[0], ".snapshot")
	}
	flipSnapshotByte(t, founders[0].Nodes[0], ".digests")
	admissionFiles := listSnapshotFiles(founders[0].Nodes[0], ".digests")
	require.Len(t, admissionFiles, 1)
	waitUntil(t, "the false snapshot is refused", func() bool {
		output := tryAs(t, testCluster, added, append(listBootstrapArguments(added.Nodes[0]), "--timeout", "1500ms")...)
		return strings.Contains(output, "is not that of the certified snapshot")
	})
	require.NoDirExists(t, filepath.Join(added.Nodes[0].DataDirectory, "ledger"))
	require.Contains(t, runAs(t, testCluster, founders[0], "governance", "show"), "port2 (participant)")

	flipSnapshotByte(t, founders[2].Nodes[0], ".snapshot")
	joinFromSnapshot(t, testCluster, added)
	require.NoError(t, testCluster.Kill(ctx, founders[3].Nodes...)) // Every quorum now needs the new company.
	writer.verify(added.Nodes...)
	startLoad(t, added.ProfileFile, "").verify(founders[0].Nodes...)
	// The snapshot of the admission stays for 2 minutes after its last download.
	waitUntil(t, "the promotion adds one snapshot", func() bool {
		paths := listSnapshotFiles(founders[0].Nodes[0], ".digests")
		return len(slices.DeleteFunc(paths, func(path string) bool { return path == admissionFiles[0] })) == 1
	})
	verifyReceipt(t, testCluster, added, "--container="+container)

	backupDirectory, configFile := filepath.Join(t.TempDir(), "backup"), added.Nodes[0].ConfigFile
	runAs(t, testCluster, added, "backup", "create", backupDirectory, "--config", configFile)
	runAs(t, testCluster, added, "backup", "verify", backupDirectory, "--config", configFile, "--audit")

	waitForHistory(t, added)
	require.NoError(t, testCluster.Kill(ctx, testCluster.ListNodes()...))
	require.NoError(t, testCluster.StartAndWait(ctx, added.Nodes...))
	require.Contains(t, runAs(t, testCluster, added, "container", "history", container), "carrier2")
	runAs(t, testCluster, added, "audit", "--genesis", testCluster.GetGenesisFile())
}

func TestCompanyJoinsAfterAllFoundersWereReplaced(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	founder := testCluster.Companies[0]
	container := registerFleet(t, founder, 1000)
	successor := admitCompany(t, testCluster, testCluster.Companies, "port1")
	joinFromSnapshot(t, testCluster, successor)
	waitForHistory(t, successor)
	runAs(t, testCluster, founder, "governance", "remove-company", founder.Name)
	require.Contains(t, runAs(t, testCluster, successor, "governance", "remove-company", founder.Name, "--wait", "1m"),
		"enacted")
	require.NoError(t, testCluster.Kill(newTestContext(t), founder.Nodes...))

	added := admitCompany(t, testCluster, []*cluster.Company{successor}, "port2")
	joinFromSnapshot(t, testCluster, added)
	startLoad(t, added.ProfileFile, "").verify(slices.Concat(successor.Nodes, added.Nodes)...)
	verifyReceipt(t, testCluster, added, "--container="+container)
}

func TestInterruptedSnapshotJoinCanBeRepeated(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	added := admitCompany(t, testCluster, testCluster.Companies, "port1")
	for _, node := range added.Nodes {
		clustertest.RunCommand(t, testCluster, listBootstrapArguments(node)...)
	}
	// The first node was killed before it created its log, and the others have started since.
	first := added.Nodes[0]
	require.NoError(t, os.RemoveAll(filepath.Join(first.DataDirectory, "log")))
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(first.ConfigFile), "node.bootstrapped")))
	require.NoError(t, os.WriteFile(filepath.Join(first.DataDirectory, "setup-in-progress"), []byte("1\n"), 0o600))
	require.NoError(t, testCluster.Start(newTestContext(t), added.Nodes[1:]...))

	clustertest.RunCommand(t, testCluster, listBootstrapArguments(first)...)
	require.NoError(t, testCluster.StartAndWait(newTestContext(t), first))
	waitUntilVoting(t, testCluster, added)
}
