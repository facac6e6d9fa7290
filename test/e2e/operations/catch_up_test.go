package operations

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// submitLinkedHandoff sends one attempt of a handoff with a put as the first company, and returns the HTTP status.
func (o *outage) submitLinkedHandoff(container string) int {
	company := o.Companies[0]
	return clustertest.RequestHTTP(o.t, company.Nodes[0], company.Profile.Token, "/v1/submit",
		`{"request_id": "linked", "timeout_ms": 1000, "transactions": [{"handoff": {"container": "`+container+
			`", "to": "`+o.Companies[1].Name+`"}}, {"put": {"key": "booking", "value": "delivered"}}]}`).StatusCode
}

func (o *outage) commitLinkedHandoff(container string) {
	waitUntil(o.t, "the handoff has an outcome", func() bool { return o.submitLinkedHandoff(container) == http.StatusOK })
}

// getLinearizableStatus returns the HTTP status of a linearizable read of container at the first company.
func (o *outage) getLinearizableStatus(container string) int {
	return o.getHTTP(o.Companies[0], "/v1/containers/"+container+"?linearizable=true").StatusCode
}

func (o *outage) waitForLinearizableRead(container string) {
	waitUntil(o.t, "the container is readable", func() bool { return o.getLinearizableStatus(container) == http.StatusOK })
}

func TestCompaniesThatAwaitARecoveryDoNotCountAsCaughtUp(t *testing.T) {
	o := startWithBackups(t, "pbft")
	ctx, company, intact := newTestContext(t), o.Companies[0], o.Companies[3]
	container, _ := o.registerContainer(company)
	o.commitLinkedHandoff(container)
	o.registerContainer(intact)
	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	for _, restored := range o.Companies[:3] {
		o.restoreBackup(restored)
	}
	voters := []*cluster.Company{company, o.Companies[1], intact}
	planArguments := o.prepareRecovery(voters)
	require.NoError(t, o.StartAndWait(ctx, o.ListOtherNodes(intact.Nodes)...))
	o.runAs(company, "record", "put", "booking", `"invoiced"`)
	o.waitForStatusText(company, "lacks its signing key")
	require.Equal(t, http.StatusGatewayTimeout, o.getLinearizableStatus(container))
	require.Equal(t, http.StatusServiceUnavailable, o.submitLinkedHandoff(container))

	require.NoError(t, o.StartAndWait(ctx, intact.Nodes...))
	applyArguments := o.planAndSign(voters, planArguments)
	o.runAs(voters[0], applyArguments...)
	o.commitLinkedHandoff(container)
	o.requireOutput(company, "invoiced", "record", "get", "booking")
	o.waitForLinearizableRead(container)
}

func TestKeyThatAnIsolatedRestoreMissedDoesNotCountAsNew(t *testing.T) {
	o := startWithBackups(t, "pbft")
	ctx, company := newTestContext(t), o.Companies[0]
	otherNodes := o.ListOtherNodes(company.Nodes)
	o.rotateSigningKey(company)
	container, position := o.registerContainer(company)
	o.registerContainer(o.Companies[1])
	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	require.NoError(t, company.Files.ReplaceSigningKeys())
	require.Contains(t, o.restoreWithoutRecords(company, "3"), "ready to start")
	require.NoError(t, o.StartAndWait(ctx, o.ListNodes()...))
	waitForPosition(t, company, position)

	// The restart holds the company in the epoch of the key that the restore did not know.
	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	o.runAs(company, "record", "put", "booking", `"invoiced"`)
	require.Equal(t, http.StatusGatewayTimeout, o.getLinearizableStatus(container))
	require.Equal(t, http.StatusServiceUnavailable, o.submitLinkedHandoff(container))

	require.NoError(t, o.StartAndWait(ctx, otherNodes...))
	o.rotateSigningKey(company)
	o.commitLinkedHandoff(container)
	require.Equal(t, http.StatusBadRequest, o.getHTTP(company, "/v1/entries?after="+position).StatusCode)

	// With an approved key, a read needs no other company.
	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	o.waitForLinearizableRead(container)
}

func TestRestoreStaysCompleteAfterTheLossOfTheSigningKey(t *testing.T) {
	o := startWithBackups(t, "pbft")
	ctx, company := newTestContext(t), o.Companies[0]
	require.NoError(t, o.Kill(ctx, company.Nodes...))
	o.restoreBackup(company)
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	o.rotateSigningKey(company)
	container, _ := o.registerContainer(company)
	o.waitForLinearizableRead(container)
	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	require.NoError(t, company.Files.ReplaceSigningKeys())
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	o.waitForLinearizableRead(container)
}

func TestRestoredFormerMemberKnowsOfItsReturnWhileTheOthersAreDown(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 5, NodeCount: 1}), t, t.TempDir()}
	ctx, company := newTestContext(t), o.Companies[0]
	earlierContainer, _ := o.registerContainer(company)
	enactChange(t, o.Cluster, o.Companies[1:], "remove-company", company.Name)
	o.waitForStatusText(company, "is not a member in epoch 1")
	o.runAs(company, "backup", "create", o.getPath(company.Name), "--config", company.Nodes[0].ConfigFile)
	enactChange(t, o.Cluster, o.Companies[1:4],
		"add-company", "--same-company", company.Files.GetPath(founding.MemberFileName))
	waitUntilVoting(t, o.Cluster, company)
	laterContainer, _ := o.registerContainer(company)
	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	o.restoreBackup(company)
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))

	// A company that is still removed has the same state and messages, so only a plain read can be answered.
	o.runAs(company, "record", "put", "booking", "1")
	waitForResponse(t, company.Nodes[0], "/v1/containers/"+earlierContainer, http.StatusOK, earlierContainer)
	require.Equal(t, http.StatusGatewayTimeout, o.getLinearizableStatus(laterContainer))

	require.NoError(t, o.StartAndWait(ctx, o.ListNodes()...))
	o.rotateSigningKey(company)
	o.waitForLinearizableRead(laterContainer)
}
