package operations

import (
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

var restoreIDPattern = regexp.MustCompile(`\b\d+-[0-9a-f]{12}\b`)

// findRestoreID returns the restore ID in the output of a command.
func findRestoreID(t *testing.T, output string) string {
	t.Helper()
	require.Regexp(t, restoreIDPattern, output)
	return restoreIDPattern.FindString(output)
}

func (o *outage) waitForRestoreState(company *cluster.Company, id, state string) {
	o.t.Helper()
	pattern := regexp.MustCompile(`"restore_id": ?"` + id + `",\s*"restore_state": ?"` + state + `"`)
	waitUntil(o.t, "restore "+id+" is "+state, func() bool {
		return pattern.MatchString(tryAs(o.t, o.Cluster, company, "status", "--json"))
	})
}

func TestApprovalOfASecondRestoreSupersedesTheFirst(t *testing.T) {
	o := startSpecWithBackups(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	ctx, company, node := newTestContext(t), o.Companies[0], o.Companies[0].Nodes[0]
	var container, position string
	restoreAndApprove := func() string {
		require.NoError(t, o.Wipe(ctx, node))
		id := findRestoreID(t,
			o.runAs(company, "backup", "restore", "--config", node.ConfigFile, "--from", o.getPath(company.Name)))
		require.NoError(t, o.StartAndWait(ctx, node))
		o.waitForRestoreState(company, id, "unapproved")
		o.waitForStatusText(company, "restore "+id+" is unapproved")
		o.rotateSigningKey(company)
		o.waitForRestoreState(company, id, "approved")
		container, position = o.registerContainer(company)
		return id
	}
	firstID := restoreAndApprove()
	require.NoError(t, o.Kill(ctx, node))
	require.NoError(t, os.Rename(node.DataDirectory, o.getPath("first")))
	secondID := restoreAndApprove()
	require.NotEqual(t, firstID, secondID)
	configuration := o.getHTTP(company, "/v1/configuration").Body
	require.Equal(t, secondID, restoreIDPattern.FindString(configuration))
	verifyReceipt(t, o.Cluster, company, position)
	o.runAs(company, "audit", "--genesis", o.GetGenesisFile())

	require.NoError(t, o.CutPower(ctx, node))
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	require.NoError(t, os.Rename(o.getPath("first"), node.DataDirectory))
	require.NoError(t, o.StartAndWait(ctx, node))
	o.waitForRestoreState(company, firstID, "superseded")
	o.waitForStatusText(company, "which is for restore "+secondID)
	require.Equal(t, http.StatusGatewayTimeout, o.getLinearizableStatus(container))
}

func TestNodeRefusesThePeersOfAnotherRestoreOfTheSameBackup(t *testing.T) {
	o := startSpecWithBackups(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	ctx, company := newTestContext(t), o.Companies[0]
	restoreNode := func(index int, arguments ...string) string {
		require.NoError(t, o.Wipe(ctx, company.Nodes[index]))
		return tryAs(t, o.Cluster, company,
			append([]string{"backup", "restore", "--config", company.Nodes[index].ConfigFile}, arguments...)...)
	}
	require.Contains(t, restoreNode(1), "needs --restore-id")
	abandonedID := findRestoreID(t, restoreNode(0, "--from", o.getPath(company.Name)))
	id := findRestoreID(t, restoreNode(0, "--from", o.getPath(company.Name)))
	require.Contains(t, restoreNode(1, "--restore-id", id), "ready to start")
	require.Contains(t, restoreNode(2, "--restore-id", abandonedID), "ready to start")
	require.NoError(t, o.Start(ctx, company.Nodes...))
	waitForLogText(t, "restore id is "+id+", expected "+abandonedID, company.Nodes[2])

	require.Contains(t, restoreNode(2, "--restore-id", id), "ready to start")
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	o.runAs(company, "record", "put", "booking", "1")
}

// requireLostPositionIsRefused restores one backup with two values of --generation, while no other company runs.
func requireLostPositionIsRefused(t *testing.T, generations ...string) {
	o := startWithBackups(t, "pbft")
	ctx, company := newTestContext(t), o.Companies[0]
	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	var writes []*nerovav1.Result
	for _, generation := range generations {
		require.Contains(t, o.restoreWithoutRecords(company, generation), "ready to start")
		require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
		writes = append(writes, clustertest.Commit(t, clustertest.NewClient(t, company), client.Put("booking", nil)))
	}
	require.NotEqual(t, writes[0].Position, writes[1].Position)
	require.Greater(t, writes[1].Version, writes[0].Version)
	response := o.getHTTP(company, "/v1/entries?after="+writes[0].Position)
	require.Contains(t, response.Body, "the last common position is")
	require.Equal(t, http.StatusBadRequest, response.StatusCode, response.Body)
}

func TestUsedGenerationTakesNoWriteWhileNoWitnessIsReachable(t *testing.T) {
	requireLostPositionIsRefused(t, "3", "3")
}

func TestLowerGenerationStopsAfterAnUninformedMajorityHasConfirmedIt(t *testing.T) {
	requireLostPositionIsRefused(t, "500", "3")
}
