package operations

import (
	"bytes"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// trimLogsAndStop leaves a company of one node with a log that does not reach back to the genesis.
func (o *outage) trimLogsAndStop(company *cluster.Company) {
	clustertest.TrimLogs(o.t, o.Cluster, company.Nodes, func(*cluster.Node) {
		o.runAs(company, "record", "put", "trimmed", "1")
	})
	require.NoError(o.t, o.Stop(newTestContext(o.t), company.Nodes...))
}

// requireStateIsRebuilt deletes the contracts' rows of a company of one node, whose log does not reach back to them.
func (o *outage) requireStateIsRebuilt(company *cluster.Company, container string) {
	node := company.Nodes[0]
	o.runAs(company, "record", "put", "booking", "confirmed")
	o.trimLogsAndStop(company)
	clustertest.RemoveStateFiles(o.t, node, "pls")

	require.NoError(o.t, o.StartAndWait(newTestContext(o.t), node))
	o.requireOutput(company, "confirmed", "record", "get", "booking")
	o.runAs(company, "container", "show", container)
	o.registerContainer(company)
	o.runAs(company, "audit", "--genesis", o.GetGenesisFile())
}

func TestStateIsRebuiltAfterAJoinFromASnapshot(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}), t, t.TempDir()}
	container := registerFleet(t, o.Companies[0], 1000)
	added := admitCompany(t, o.Cluster, o.Companies[:1], "port9")
	joinFromSnapshot(t, o.Cluster, added)
	o.requireStateIsRebuilt(added, container)
}

// startWithoutFounder returns a company that has joined from a snapshot, and whose founder is gone.
func startWithoutFounder(t *testing.T, nodeCount int) (o *outage, joined *cluster.Company, container string) {
	o = &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: nodeCount}), t, t.TempDir()}
	founder := o.Companies[0]
	container = registerFleet(t, founder, 3000)
	joined = admitCompany(t, o.Cluster, o.Companies[:1], "port9")
	joinFromSnapshot(t, o.Cluster, joined)
	waitForHistory(t, joined)
	o.runAs(founder, "governance", "remove-company", founder.Name)
	o.runAs(joined, "governance", "remove-company", founder.Name, "--wait", "1m")
	require.NoError(t, o.Kill(newTestContext(t), founder.Nodes...))
	return o, joined, container
}

func TestStateIsRebuiltFromTheHistoryAfterTheFounderHasLeft(t *testing.T) {
	t.Parallel()
	o, joined, container := startWithoutFounder(t, 1)
	o.requireStateIsRebuilt(joined, container)
}

func TestHistoryIsRepairedAndCopiedAfterTheFounderHasLeft(t *testing.T) {
	t.Parallel()
	o, joined, _ := startWithoutFounder(t, 3)
	require.NoError(t, o.Stop(newTestContext(t), joined.Nodes...))
	getSegmentPath := func(node *cluster.Node) string {
		return filepath.Join(node.DataDirectory, "history", "0000000000.segment")
	}
	intact, err := os.ReadFile(getSegmentPath(joined.Nodes[0]))
	require.NoError(t, err)
	for index, offset := range []int{100, len(intact) - 1} {
		damaged := bytes.Clone(intact)
		damaged[offset] ^= 1
		require.NoError(t, os.WriteFile(getSegmentPath(joined.Nodes[index]), damaged, 0o600))
	}
	require.NoError(t, os.RemoveAll(filepath.Dir(getSegmentPath(joined.Nodes[2]))))
	require.NoError(t, o.StartAndWait(newTestContext(t), joined.Nodes...))
	for _, node := range joined.Nodes {
		require.Eventually(t, func() bool {
			repaired, _ := os.ReadFile(getSegmentPath(node))
			return bytes.Equal(intact, repaired)
		}, clustertest.Timeout, 50*time.Millisecond, node.Name)
	}
}

func TestStateIsRebuiltAfterARestoreAndAnOfflineRecovery(t *testing.T) {
	o := startWithBackups(t, "pbft")
	voters, restored := o.Companies[:3], o.Companies[0]
	require.NoError(t, o.Kill(newTestContext(t), o.ListNodes()...))
	for _, company := range voters {
		o.restoreBackup(company)
	}
	planArguments := o.prepareRecovery(voters)
	require.NoError(t, o.StartAndWait(newTestContext(t), o.ListOtherNodes(o.Companies[3].Nodes)...))
	o.runAs(restored, planArguments...)
	o.signAndApplyPlan(restored, voters)
	container, _ := o.registerContainer(restored)
	o.requireStateIsRebuilt(restored, container)
}

func TestDiscardedLedgerIsRestoredWithTheHistoryAfterTheFounderHasLeft(t *testing.T) {
	t.Parallel()
	o, joined, container := startWithoutFounder(t, 1)
	node := joined.Nodes[0]
	o.trimLogsAndStop(joined)
	clustertest.RemoveStateFiles(t, node, "pls")
	oldDirectory := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(node.DataDirectory)))
	require.NoError(t, storage.Discard(vfs.Default, filepath.Join(oldDirectory, "ledger")))
	require.NoError(t, o.Wipe(newTestContext(t), node))
	clustertest.RunCommand(t, o.Cluster, "backup", "restore", "--config", node.ConfigFile, "--generation", "2",
		"--from", filepath.Join(oldDirectory, "ledger", "discarded-1"))
	history := os.DirFS(filepath.Join(oldDirectory, "history"))
	require.NoError(t, os.CopyFS(filepath.Join(node.DataDirectory, "history"), history))
	require.NoError(t, o.StartAndWait(newTestContext(t), node))
	waitForResponse(t, node, "/v1/containers/"+container, http.StatusOK, container)
}
