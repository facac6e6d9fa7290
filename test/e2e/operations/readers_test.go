package operations

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// startWithIsolatedSender returns a cluster whose fourth company has registered CSQU3054383 with details, and so has
// just confirmed its keys, and is then cut off.
func startWithIsolatedSender(t *testing.T) *cluster.Cluster {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	sender := testCluster.Companies[3]
	clustertest.Commit(t, clustertest.NewClient(t, sender),
		client.Register(&client.Custody{Container: "CSQU3054383", Seals: []string{"S0"}}))
	require.NoError(t, testCluster.Partition(newTestContext(t), sender.Nodes, testCluster.ListOtherNodes(sender.Nodes)))
	return testCluster
}

// handOffAcrossOutage sends a handoff with the seal S1 from the isolated company, ends the partition, and returns the
// handoff's position once it has committed with no further attempt.
func handOffAcrossOutage(t *testing.T, testCluster *cluster.Cluster, receiver string) string {
	sender := testCluster.Companies[3]
	body := fmt.Sprintf(`{"request_id": "handoff", "timeout_ms": 100, "transactions":
		[{"handoff": {"container": "CSQU3054383", "to": %q, "seals": ["S1"]}}]}`, receiver)
	call := func(path, body string) clustertest.HTTPResponse {
		return clustertest.RequestHTTP(t, sender.Nodes[0], sender.Profile.Token, path, body)
	}
	for range 2 {
		require.Equal(t, http.StatusAccepted, call("/v1/submit", body).StatusCode)
	}
	require.Contains(t, call("/v1/requests/handoff", "").Body, "PENDING")
	require.NoError(t, testCluster.ClearFaults(newTestContext(t), testCluster.ListNodes()...))
	waitUntil(t, "the handoff commits", func() bool {
		return strings.Contains(call("/v1/requests/handoff", "").Body, "COMMITTED")
	})
	response, err := clustertest.NewClient(t, sender).GetRequest(t.Context(),
		&nerovav1.GetRequestRequest{RequestId: "handoff"})
	require.NoError(t, err)
	return response.Results[0].Position
}

func TestReplacedEncryptionKeyOpensNoLaterRequest(t *testing.T) {
	t.Parallel()
	testCluster := startWithIsolatedSender(t)
	ctx, port := newTestContext(t), testCluster.Companies[2]
	keyPattern := filepath.Join(port.Files.Directory, "common", "encryption-keys", "*")
	oldKeyFiles, err := filepath.Glob(keyPattern)
	require.NoError(t, err)
	clustertest.RunCommand(t, testCluster, "company", "rotate-key", "--kind", "encryption", "--dir", port.Files.Directory)
	enactChange(t, testCluster, testCluster.Companies[:3], "update-company", port.Files.GetPath(founding.MemberFileName))
	position := handOffAcrossOutage(t, testCluster, port.Name)

	require.NoError(t, testCluster.Stop(ctx, port.Nodes...))
	require.Len(t, oldKeyFiles, 1)
	require.NoError(t, os.Remove(oldKeyFiles[0]))
	require.NoError(t, testCluster.Up(ctx))
	require.Contains(t, runAs(t, testCluster, port, "container", "history", "CSQU3054383", "--minimum-position", position),
		"seal S1")
}

func TestCompanyAddedDuringTheSendersOutageReadsItsHandoff(t *testing.T) {
	t.Parallel()
	testCluster := startWithIsolatedSender(t)
	added := admitCompany(t, testCluster, testCluster.Companies[:3], "port2")
	clustertest.RunCommand(t, testCluster, listBootstrapArguments(added.Nodes[0])...)
	require.NoError(t, testCluster.StartAndWait(newTestContext(t), added.Nodes...))
	waitUntil(t, "port2 votes", func() bool {
		return strings.Contains(runAs(t, testCluster, testCluster.Companies[0], "governance", "show"), "with 5 companies")
	})
	position := handOffAcrossOutage(t, testCluster, added.Name)
	require.Contains(t,
		runAs(t, testCluster, added, "container", "history", "CSQU3054383", "--minimum-position", position), "seal S1")
}

func TestFormerPrefixOwnerReadsNoLaterHandoff(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	approvers, owner, sender := testCluster.Companies[:3], testCluster.Companies[0], testCluster.Companies[3]
	senderClient := clustertest.NewClient(t, sender)
	clustertest.Commit(t, senderClient, client.Register(&client.Custody{Container: "CSQU3054383"}))
	enactChange(t, testCluster, approvers, "set", owner.Name, "--prefixes=CSQU")
	// The remark starts a lease.
	clustertest.Commit(t, senderClient, client.Remark(&client.Custody{Container: "CSQU3054383", Remark: "dent"}))
	require.NoError(t, testCluster.Partition(newTestContext(t), sender.Nodes, testCluster.ListOtherNodes(sender.Nodes)))
	enactChange(t, testCluster, approvers, "set", owner.Name, "--prefixes", "")
	position := handOffAcrossOutage(t, testCluster, testCluster.Companies[2].Name)
	require.NotContains(t,
		runAs(t, testCluster, owner, "container", "history", "CSQU3054383", "--minimum-position", position), "seal S1")
}
