package operations

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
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
