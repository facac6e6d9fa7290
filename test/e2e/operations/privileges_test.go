package operations

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const applicantRequest = "forwarder1 asks for the roles forwarder,customs and the prefixes TCNU " +
	"and the limits quota:900"

// createApplicant returns the member file of a company that gives itself the privileges of applicantRequest.
func createApplicant(t *testing.T, runner *cluster.Cluster) string {
	directory := filepath.Join(t.TempDir(), "forwarder1")
	clustertest.RunCommand(t, runner, "company", "init", "forwarder1", "--dir", directory, "--node", "node1=127.0.0.1",
		"--role", "forwarder,customs", "--prefix", "TCNU", "--quota", "900")
	return filepath.Join(directory, founding.MemberFileName)
}

func TestGenesisGrantsOnlyNamedPrivileges(t *testing.T) {
	t.Parallel()
	runner, genesisFile := clustertest.New(t), filepath.Join(t.TempDir(), "genesis.json")
	create := []string{"genesis", "create", "--name", "freight", "--output", genesisFile, createApplicant(t, runner)}
	_, err := runner.RunCommand(newTestContext(t), append(create, "--roles", "forwarder")...)
	require.ErrorContains(t, err, applicantRequest)
	require.NoFileExists(t, genesisFile)
	clustertest.RunCommand(t, runner, append(create, "--roles", "forwarder1=customs,forwarder1=forwarder",
		"--prefixes", "forwarder1=TCNU", "--limits", "forwarder1=quota:900")...)
	require.FileExists(t, genesisFile)
}

func TestApproversGrantOnlyNamedPrivileges(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 1})
	ctx, first, second := newTestContext(t), testCluster.Companies[0], testCluster.Companies[1]
	memberFile := createApplicant(t, testCluster)
	named := []string{"--roles=customs,forwarder", "--prefixes=tcnu", "--limits=quota:900"}
	runGovernance := func(company *cluster.Company, arguments ...string) governanceOutput {
		return runJSON[governanceOutput](t, testCluster,
			append([]string{"governance", "--wait", "1m", "--profile", company.ProfileFile}, arguments...)...)
	}
	for _, arguments := range [][]string{
		{}, {"--participant"}, {"--participant", "--roles=forwarder", named[1], named[2]}, named[:2], named[1:],
	} {
		arguments = append([]string{"governance", "add-company", memberFile}, arguments...)
		require.Contains(t, tryAs(t, testCluster, first, arguments...), applicantRequest)
	}
	sender := clustertest.NewClient(t, second)
	member, err := founding.ReadMember(memberFile)
	require.NoError(t, err)
	change, err := json.Marshal(governance.Change{Add: []consortium.Member{member}})
	require.NoError(t, err)
	_, err = sender.Submit(ctx, &nerovav1.Transaction{
		Operation: &nerovav1.Transaction_Propose{Propose: &nerovav1.GovernanceOperation{Change: change}},
	})
	require.ErrorContains(t, err, applicantRequest)
	require.NotContains(t, runAs(t, testCluster, first, "governance", "show"), "forwarder1")

	proposalID := runGovernance(first, append([]string{"add-company", "--participant", memberFile}, named...)...).
		Approvals.ProposalID
	require.Contains(t, runAs(t, testCluster, first, "governance", "show"),
		"forwarder1 gets the roles forwarder,customs and the prefixes TCNU and the limits quota:900.")
	require.Contains(t, tryAs(t, testCluster, second, "governance", "approve", proposalID), applicantRequest)
	approval := governance.Operation{Kind: governance.KindApprove}
	approval.ID, err = governance.ParseProposalID(proposalID)
	require.NoError(t, err)
	payload, err := approval.Encode()
	require.NoError(t, err)
	_, err = sender.Submit(ctx, client.Call(governance.Name, payload, true))
	require.ErrorContains(t, err, applicantRequest)

	// The repetition of an approval gets its outcome, although the proposal has closed.
	approve := append([]string{"approve", proposalID}, named...)
	enacted := runGovernance(second, append(approve, "--request-id", "admit-forwarder1")...)
	require.Equal(t, "enacted", enacted.Action)
	require.Equal(t, enacted, runGovernance(second, append(approve, "--request-id", "admit-forwarder1")...))
	require.Contains(t, tryAs(t, testCluster, second, append([]string{"governance"}, approve...)...),
		governance.CodeUnknownProposal)

	// A voter cannot have a role approved by the ID of its proposal alone.
	proposalID = runGovernance(first, "set", first.Name, "--roles", "customs").Approvals.ProposalID
	require.Contains(t, tryAs(t, testCluster, second, "governance", "approve", proposalID),
		first.Name+" asks for the roles customs")
	require.Equal(t, "enacted", runGovernance(second, "approve", proposalID, "--roles", "customs").Action)

	// An update takes only the credentials of a member file.
	member.Addresses, member.Roles = []string{"127.0.0.1:1"}, []string{"terminal"}
	edited, err := json.Marshal(member)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(memberFile, edited, 0o600))
	runGovernance(second, "update-company", memberFile)
	shown := runAs(t, testCluster, second, "governance", "show")
	require.Contains(t, shown, "127.0.0.1:1")
	require.NotContains(t, shown, "terminal")
}
