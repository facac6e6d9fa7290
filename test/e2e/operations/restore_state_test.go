package operations

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestEveryNodeOfARefusedInstallationIsSuperseded(t *testing.T) {
	t.Parallel()
	o, ctx := &outage{clustertest.New(t), t, t.TempDir()}, newTestContext(t)
	require.NoError(t, o.Create(ctx, cluster.Spec{CompanyCount: 4, NodeCounts: []int{3, 1, 1, 1}}))
	copied := copyCompanyFiles(t, o.Cluster)
	require.NoError(t, o.Up(ctx))
	company, successor := o.Companies[0], copied.Companies[0]
	container, position := o.registerContainer(company)
	waitForPosition(t, company, position)
	o.runAs(company, "backup", "create", o.getPath("backup"), "--config", company.Nodes[0].ConfigFile)
	require.NoError(t, o.Kill(ctx, company.Nodes...))

	id, source := "", []string{"--from", o.getPath("backup")}
	for _, node := range successor.Nodes {
		moveAddresses(t, node, `\w+`)
		arguments := append([]string{"backup", "restore", "--config", node.ConfigFile}, source...)
		id = findRestoreID(t, o.runAs(company, arguments...))
		source = []string{"--restore-id", id}
	}
	o.runAs(company, "company", "rotate-key", "--dir", successor.Files.Directory, "--restore-id", id)
	enactChange(t, o.Cluster, o.Companies[1:], "update-company", successor.Files.GetPath(founding.MemberFileName))
	require.NoError(t, copied.Start(ctx, successor.Nodes...))
	for _, member := range o.Companies[1:] {
		reader := clustertest.NewClient(t, member)
		waitUntil(t, "the successor is connected to "+member.Name, func() bool {
			status, _ := reader.GetStatus(ctx)
			return status.GetEpoch() == 1 && status.Companies[0].GetConnected()
		})
	}

	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	getResponse := func(node *cluster.Node, target string) clustertest.HTTPResponse {
		return clustertest.RequestHTTP(t, node, company.Profile.Token, target, "")
	}
	for _, node := range company.Nodes {
		waitUntil(t, node.Name+" is superseded",
			func() bool { return strings.Contains(getResponse(node, "/v1/status").Body, `"superseded"`) })
	}
	// The remaining nodes get no further refusal.
	leader, err := company.WaitForRole(ctx, "leader")
	require.NoError(t, err)
	followers := slices.DeleteFunc(slices.Clone(company.Nodes), func(node *cluster.Node) bool { return node == leader })
	require.NoError(t, o.Kill(ctx, o.ListOtherNodes(followers)...))
	requireRefusals := func() {
		for _, node := range followers {
			waitUntil(t, node.Name+" refuses a linearizable read", func() bool {
				response := getResponse(node, "/v1/containers/"+container+"?linearizable=true")
				require.NotEqual(t, http.StatusOK, response.StatusCode)
				return strings.Contains(response.Body, "superseded")
			})
		}
	}
	requireRefusals()
	require.NoError(t, o.Stop(ctx, followers...))
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	requireRefusals()
}

func TestRolledBackNodeDoesNotReportItsApprovedRestoreAsUnapproved(t *testing.T) {
	o := startSpecWithBackups(t, cluster.Spec{CompanyCount: 4, NodeCounts: []int{3, 1, 1, 1}})
	ctx, company := newTestContext(t), o.Companies[0]
	o.runAs(company, "backup", "create", o.getPath("backup"), "--config", company.Nodes[0].ConfigFile)
	o.restoreNodes(company.Nodes)
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	o.rotateSigningKey(company)
	o.registerContainer(company)
	require.NoError(t, o.CopyDisk(company.Nodes...))
	_, position := o.registerContainer(company)
	waitForPosition(t, company, position)
	require.NoError(t, o.RestoreDisk(ctx, company.Nodes...))
	require.NoError(t, o.Start(ctx, company.Nodes[0]))
	o.waitForStatusText(company, "recovering")
	require.NotContains(t, o.getHTTP(company, "/v1/status").Body, "unapproved")
}
