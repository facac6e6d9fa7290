package operations

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestKeyThatItsCompanyLacksIsNeverEnacted(t *testing.T) {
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

		// With a new address or signing key, the change would not wait for its owner.
		requireRefusal := func(memberFile string) {
			_, err := testCluster.RunCommand(t.Context(), "governance", "update-company", memberFile,
				"--profile", approvers[1].ProfileFile)
			require.ErrorContains(t, err, "has endorsed")
		}
		requireRefusal(writeEditedMember(t, owner, func(member *consortium.Member) {
			edit(member)
			member.Addresses = append(member.Addresses, "unused.invalid:1")
		}))
		clustertest.RunCommand(t, testCluster, "company", "rotate-key", "--dir", owner.Files.Directory)
		requireRefusal(writeEditedMember(t, owner, edit))
		waitForPosition(t, owner,
			enactChange(t, testCluster, approvers, "update-company", owner.Files.GetPath(founding.MemberFileName)))
	}
}

func TestStatusNamesALostKeyUntilItIsReplaced(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	approvers, owner := testCluster.Companies[:3], testCluster.Companies[0]
	for kind, directoryName := range map[string]string{
		"encryption": config.EncryptionKeyDirectoryName, "recovery": config.RecoveryKeyRecordDirectoryName,
	} {
		require.NoError(t, os.RemoveAll(owner.Files.GetPath("common", directoryName)))
		require.Regexp(t, `in epoch \d+, node .* `+kind+" key", tryAs(t, testCluster, owner, "status"))

		clustertest.RunCommand(t, testCluster, "company", "rotate-key", "--kind", kind, "--dir", owner.Files.Directory)
		waitForPosition(t, owner,
			enactChange(t, testCluster, approvers, "update-company", owner.Files.GetPath(founding.MemberFileName)))
		require.NotRegexp(t, `in epoch \d+, node`, tryAs(t, testCluster, owner, "status"))
	}
}

func TestKeysOfAStoppedCompanyAreReplacedOnlyWithItsEndorsement(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	approvers, owner := testCluster.Companies[:3], testCluster.Companies[3]
	memberFile := owner.Files.GetPath(founding.MemberFileName)
	rotateKeys := func() {
		for _, kind := range []string{"signing", "encryption", "recovery"} {
			clustertest.RunCommand(t, testCluster, "company", "rotate-key", "--kind", kind, "--dir", owner.Files.Directory)
		}
	}
	require.NoError(t, testCluster.Kill(newTestContext(t), owner.Nodes...))
	rotateKeys()
	enactChange(t, testCluster, approvers, "update-company", memberFile)

	// A directory without a current key could be anybody's, so its other keys wait for the company's statement.
	require.NoError(t, os.RemoveAll(owner.Files.GetPath("recovery-keys")))
	require.NoError(t, os.RemoveAll(owner.Files.GetPath("common", "signing-keys")))
	rotateKeys()
	require.Contains(t, tryAs(t, testCluster, approvers[0], "governance", "update-company", memberFile), "has endorsed")
	enactChange(t, testCluster, approvers, "update-company", memberFile, "--credentials-only")
	require.NoError(t, testCluster.StartAndWait(newTestContext(t), owner.Nodes...))
	waitForPosition(t, owner, enactChange(t, testCluster, approvers, "update-company", memberFile))
	runAs(t, testCluster, owner, "container", "register", generateContainerNumber("TSTU"))
	require.NotRegexp(t, `in epoch \d+, node`, tryAs(t, testCluster, owner, "status"))
}

func TestEncodedProposalCannotOmitTheEndorsement(t *testing.T) {
	t.Parallel()
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	stranger, _ := consortiumtest.NewMember("stranger")
	update := governance.Update{Name: company.Name, SigningKey: stranger.SigningKey, RecoveryKey: stranger.RecoveryKey}
	payload, err := governance.Operation{
		Kind: governance.KindPropose, Change: governance.Change{Update: []governance.Update{update}},
	}.Encode()
	require.NoError(t, err)
	_, err = clustertest.NewClient(t, company).Submit(newTestContext(t), client.Call(governance.Name, payload, true))
	require.ErrorContains(t, err, "has endorsed")
}

func TestCommandsRefuseAKeyThatAReturningCompanyReplaced(t *testing.T) {
	t.Parallel()
	clustertest.RunFromRuleVersion(t, consortium.RuleVersion3, testKeyThatAReturningCompanyReplaced)
}

func testKeyThatAReturningCompanyReplaced(t *testing.T, ruleVersion int) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: ruleVersion})
	approvers, owner := testCluster.Companies[:3], testCluster.Companies[3]
	oldFile := writeEditedMember(t, owner, func(*consortium.Member) {})
	enactChange(t, testCluster, approvers, "remove-company", owner.Name, "--fault-count", "0")
	clustertest.RunCommand(t, testCluster, "company", "rotate-key", "--kind", "encryption", "--dir", owner.Files.Directory)
	enactChange(t, testCluster, approvers,
		"add-company", owner.Files.GetPath(founding.MemberFileName), "--same-company", getNonVoterFlag(ruleVersion),
		"--roles=customs")
	expectedReason := "was replaced"
	if ruleVersion >= consortium.RuleVersion4 {
		expectedReason = "has endorsed" // The node first checks the endorsement that each new key of a participant needs.
	}
	require.Contains(t, tryAs(t, testCluster, approvers[2], "governance", "update-company", oldFile), expectedReason)
}

func TestCommandsRefuseAReplacedAuthority(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	approvers, owner := testCluster.Companies[:3], testCluster.Companies[3]
	oldFile := writeEditedMember(t, owner, func(*consortium.Member) {})
	stranger, _ := consortiumtest.NewMember("stranger")
	enactChange(t, testCluster, approvers, "update-company",
		writeEditedMember(t, owner, func(member *consortium.Member) { member.CACertificates = stranger.CACertificates }))
	require.Contains(t, tryAs(t, testCluster, approvers[2], "governance", "update-company", oldFile),
		"ca_certificates of "+owner.Name+" was replaced")
}

func TestAuthorityThatAnOldMemberFileDroppedIsAcceptedAgain(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	approvers, owner := testCluster.Companies[:3], testCluster.Companies[3]
	oldFile := writeEditedMember(t, owner, func(*consortium.Member) {})
	clustertest.RunCommand(t, testCluster, "company", "rotate-ca", "prepare", "--dir", owner.Files.Directory)
	currentFile := owner.Files.GetPath(founding.MemberFileName)
	for _, memberFile := range []string{currentFile, oldFile, currentFile} {
		position := enactChange(t, testCluster, approvers, "update-company", memberFile)
		for _, approver := range approvers {
			waitForPosition(t, approver, position)
		}
	}
	require.EqualValues(t, 3, getEpoch(t, testCluster, approvers[2]))
}

// getNonVoterFlag returns the flag of add-company for a member without a vote.
func getNonVoterFlag(ruleVersion int) string {
	if ruleVersion >= consortium.RuleVersion4 {
		return "--participant"
	}
	return "--non-voting"
}
