package operations

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// writeEditedMember returns the path of an edited copy of company's member file.
func writeEditedMember(t *testing.T, company *cluster.Company, edit func(*consortium.Member)) string {
	member, err := founding.ReadMember(company.Files.GetPath(founding.MemberFileName))
	require.NoError(t, err)
	edit(&member)
	data, err := json.Marshal(member)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), founding.MemberFileName)
	require.NoError(t, os.WriteFile(path, data, 0o600))
	return path
}

// One of four companies is down, so each change would stop shared writes.
func TestChangeThatWouldEndTheQuorumWaitsAndCanBeCancelled(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	live, port := testCluster.Companies[:3], testCluster.Companies[2]
	require.NoError(t, testCluster.Kill(newTestContext(t), testCluster.Companies[3].Nodes...))
	writer := startLoad(t, live[0].ProfileFile, "carrier2")
	stranger, _ := consortiumtest.NewMember("stranger")
	updatePort := func(edit func(*consortium.Member)) []string {
		return []string{"update-company", writeEditedMember(t, port, edit)}
	}
	wrongPort := []string{port.Files.Nodes[0].GetCompanyAddress()}

	for _, mistake := range []struct {
		arguments       []string
		unready         *cluster.Company
		expectedWarning string
	}{
		{[]string{"remove-company", "port1", "--fault-count", "0"}, live[0], "new addresses: customs1"},
		{[]string{"set-fault-count", "--fault-count", "0"}, live[0], "the new quorum is 4"},
		{[]string{"set-contract", "berth", "1"}, live[0], "shared contract berth, which this executable lacks"},
		{updatePort(func(m *consortium.Member) { m.Addresses = wrongPort }), live[0], "customs1, port1"},
		{updatePort(func(m *consortium.Member) { m.SigningKey = stranger.SigningKey }), port, "lacks the signing key"},
		{updatePort(func(m *consortium.Member) { m.CACertificates = stranger.CACertificates }), port,
			"ca_certificates"},
	} {
		var result governanceOutput
		for _, company := range live {
			arguments := slices.Concat([]string{"governance"}, mistake.arguments,
				[]string{"--profile", company.ProfileFile})
			result = runJSON[governanceOutput](t, testCluster, append(arguments, "--wait", "0s")...)
		}
		require.Equal(t, "approved", result.Action)
		waitUntil(t, "the status says: "+mistake.expectedWarning, func() bool {
			return strings.Contains(tryAs(t, testCluster, mistake.unready, "status"), mistake.expectedWarning)
		})
		writer.waitForProgress()
		require.Contains(t, runAs(t, testCluster, live[1], "governance", "show"), "Not ready yet")
		runAs(t, testCluster, live[1], "governance", "withdraw", result.Approvals.ProposalID)
		require.NotContains(t, runAs(t, testCluster, live[1], "governance", "show"), "Not ready yet")
	}
	writer.verify(port.Nodes...)
	require.Zero(t, getEpoch(t, testCluster, port))
}

func TestOldMemberFileCannotReinstateAReplacedKey(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	company := testCluster.Companies[0]
	for _, kind := range []string{"signing", "encryption", "recovery"} {
		oldFile := writeEditedMember(t, company, func(*consortium.Member) {})
		clustertest.RunCommand(t, testCluster, "company", "rotate-key", "--kind", kind, "--dir",
			company.Files.Directory)
		enactChange(t, testCluster, testCluster.Companies, "update-company",
			company.Files.GetPath(founding.MemberFileName))
		require.Contains(t, tryAs(t, testCluster, company, "governance", "update-company", oldFile), "was replaced")
	}
	startLoad(t, company.ProfileFile, "").verify(company.Nodes...)
}

func TestStatementOfACompanyThatIsDownEnactsNoChangeThatEndsTheQuorum(t *testing.T) {
	t.Parallel()
	requireStaleStatementEnactsNothing(t, 1, killMajority)
}

func TestStatementOfACompanyWithoutAMajorityEnactsNoChangeThatEndsTheQuorum(t *testing.T) {
	t.Parallel()
	requireStaleStatementEnactsNothing(t, 3, killMajority)
}

func TestStatementOfARestoredCompanyEnactsNoChangeThatEndsTheQuorum(t *testing.T) {
	t.Parallel()
	requireStaleStatementEnactsNothing(t, 1, func(o *outage, company *cluster.Company) {
		o.runAs(company, "backup", "create", o.getPath(company.Name), "--config", company.Nodes[0].ConfigFile)
		killMajority(o, company)
		o.restoreBackup(company)
		require.NoError(t, o.StartAndWait(newTestContext(t), company.Nodes...))
	})
}

func TestStatementOfACompanyWhoseLeaderLacksItsKeyEnactsNoChangeThatEndsTheQuorum(t *testing.T) {
	t.Parallel()
	requireStaleStatementEnactsNothing(t, 3, func(o *outage, company *cluster.Company) {
		ctx, node := newTestContext(t), company.Nodes[0]
		require.NoError(t, o.Kill(ctx, node))
		o.setKeyDirectory(node, o.Companies[0].Files.GetPath("common", "signing-keys"))
		require.NoError(t, o.StartAndWait(ctx, node))
		clustertest.TransferLeadership(t, o.Cluster, company.ProfileFile, node.Name)
	})
}

func killMajority(o *outage, company *cluster.Company) {
	require.NoError(o.t, o.Kill(newTestContext(o.t), company.Nodes[:len(company.Nodes)/2+1]...))
}

// requireStaleStatementEnactsNothing calls disableVotes for a company of nodeCount nodes that is ready for a change.
func requireStaleStatementEnactsNothing(t *testing.T, nodeCount int, disableVotes func(*outage, *cluster.Company)) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: nodeCount})
	owner, steady, leaving := testCluster.Companies[0], testCluster.Companies[1], testCluster.Companies[2]
	returning := testCluster.Companies[3]
	require.NoError(t, testCluster.Kill(newTestContext(t), returning.Nodes...))
	keyDirectory, hiddenDirectory := owner.Files.GetPath("common", "signing-keys"), filepath.Join(t.TempDir(), "copy")
	require.NoError(t, os.CopyFS(filepath.Join(hiddenDirectory, "common"), os.DirFS(owner.Files.GetPath("common"))))
	for _, name := range []string{"company.toml", founding.MemberFileName} {
		require.NoError(t, os.Link(owner.Files.GetPath(name), filepath.Join(hiddenDirectory, name)))
	}
	clustertest.RunCommand(t, testCluster, "company", "rotate-key", "--dir", hiddenDirectory)
	for _, company := range testCluster.Companies[:3] {
		runAs(t, testCluster, company, "governance", "update-company",
			filepath.Join(hiddenDirectory, founding.MemberFileName), "--wait", "0s")
	}
	waitUntil(t, "two companies are ready", func() bool {
		return strings.Contains(runAs(t, testCluster, steady, "governance", "show"), "Not ready yet: carrier1, customs1.")
	})

	disableVotes(&outage{testCluster, t, t.TempDir()}, leaving)
	require.NoError(t, testCluster.StartAndWait(newTestContext(t), returning.Nodes...))
	waitUntil(t, "the returning company does not complete the quorum", func() bool {
		return strings.Contains(tryAs(t, testCluster, returning, "status"), "down or could not vote: carrier1, port1")
	})
	runAs(t, testCluster, steady, "container", "register", generateContainerNumber("TSTU"))
	require.Zero(t, getEpoch(t, testCluster, steady))

	// With its new key, the owner takes the part of the company that is down.
	keys, err := filepath.Glob(filepath.Join(hiddenDirectory, "common", "signing-keys", "*"))
	require.NoError(t, err)
	for _, key := range keys {
		require.NoError(t, os.Rename(key, filepath.Join(keyDirectory, filepath.Base(key))))
	}
	waitUntil(t, "the change is enacted", func() bool { return getEpoch(t, testCluster, steady) == 1 })
	runAs(t, testCluster, steady, "container", "register", generateContainerNumber("TSTU"))
}

func TestUnsupportedRuleVersionPausesOnlySharedWrites(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	company := testCluster.Companies[0]
	sender := clustertest.NewClient(t, company)
	change := governance.Change{RuleVersion: consortium.LatestRuleVersion + 1}
	payload, err := governance.Operation{Kind: governance.KindPropose, Change: change}.Encode()
	require.NoError(t, err)
	response, err := sender.Submit(newTestContext(t), client.Call(governance.Name, payload, true))
	require.NoError(t, err)

	// A later release would sign this statement.
	position, err := ledger.ParsePosition(response.Results[0].Position)
	require.NoError(t, err)
	proposal := governance.Proposal{ID: governance.ComputeProposalID(0, &change), ApprovalIndex: position.Index}
	keys, err := config.ReadSigningKeys(company.Files.GetPath("common", "signing-keys"))
	require.NoError(t, err)
	genesisData, err := os.ReadFile(testCluster.GetGenesisFile())
	require.NoError(t, err)
	genesis, err := consortium.ParseConfig(genesisData)
	require.NoError(t, err)
	payload, err = proposal.SignReadiness(company.Name, consortium.NewSigner(genesis.ComputeID(), keys[0])).Encode()
	require.NoError(t, err)
	require.NoError(t, sender.SubmitAsync(client.NewRequestID(),
		[]*nerovav1.Transaction{client.Call(governance.Name, payload, true)}, func(*nerovav1.SubmitResponse, error) {}))

	waitUntil(t, "the shared lane is paused", func() bool {
		return strings.Contains(tryAs(t, testCluster, company, "status"), "needs a later release")
	})
	_, err = sender.Submit(newTestContext(t), client.Put("booking", nil))
	require.NoError(t, err)
}
