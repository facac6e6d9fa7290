package operations

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestKeyThatItsCompanyLacksIsNeverEnactedSilently(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	approvers, owner := testCluster.Companies[:3], testCluster.Companies[0]
	stranger, _ := consortiumtest.NewMember("stranger")
	for kind, edit := range map[string]func(*consortium.Member){
		"encryption": func(member *consortium.Member) { member.EncryptionKey = stranger.EncryptionKey },
		"recovery":   func(member *consortium.Member) { member.RecoveryKey = stranger.RecoveryKey },
	} {
		var result governanceOutput
		for _, company := range approvers {
			result = runJSON[governanceOutput](t, testCluster, "governance", "update-company",
				writeEditedMember(t, owner, edit), "--profile", company.ProfileFile, "--wait", "0s")
		}
		require.Equal(t, "approved", result.Action)
		waitUntil(t, "only the owner is not ready", func() bool {
			return strings.Contains(tryAs(t, testCluster, owner, "governance", "show"), "yet: "+owner.Name+".") &&
				strings.Contains(tryAs(t, testCluster, owner, "status"), kind+" key")
		})
		runAs(t, testCluster, owner, "governance", "withdraw", result.Approvals.ProposalID)

		// With a new signing key, the others enact the change without its owner.
		clustertest.RunCommand(t, testCluster, "company", "rotate-key", "--dir", owner.Files.Directory)
		enactChange(t, testCluster, approvers, "update-company", writeEditedMember(t, owner, edit))
		require.Regexp(t, `in epoch \d+, node .* `+kind+" key", tryAs(t, testCluster, owner, "status"))

		clustertest.RunCommand(t, testCluster, "company", "rotate-key", "--kind", kind, "--dir", owner.Files.Directory)
		enactChange(t, testCluster, approvers, "update-company", owner.Files.GetPath(founding.MemberFileName))
		require.NotRegexp(t, `in epoch \d+, node`, tryAs(t, testCluster, owner, "status"))
	}
}
