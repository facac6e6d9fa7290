package operations

import (
	"archive/zip"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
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

// oldConsortiumFile is a sandbox of five companies that release 0.1.0 wrote, and that was then killed. In it:
//
//   - customs1 holds NRVU0000044 and was removed, and carrier2 holds CSQU3054383;
//   - carrier2 has replaced the signing key in old-member.json;
//   - carrier1 has sent governance payloads of rule version 2, an upgrade among them, as raw calls;
//   - carrier2's request "undecided" is in a slot that has two of three votes.
const oldConsortiumFile = "testdata/consortium-0.1.0.zip"

// extractArchive returns a temporary directory with the contents of the ZIP file at path.
func extractArchive(t *testing.T, path string) string {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	return directory
}

// createFromOldConsortium returns a stopped cluster with the keys and data in fixtureDirectory. It has new ports and
// node certificates, because the fixture's ports may be in use and its certificates expire.
func createFromOldConsortium(t *testing.T, fixtureDirectory string) *cluster.Cluster {
	fixture, err := cluster.Open(fixtureDirectory)
	require.NoError(t, err)
	created := clustertest.New(t)
	require.NoError(t, created.Create(newTestContext(t), fixture.Spec))
	contacts, err := config.ReadGenesis(fixture.GetGenesisFile())
	require.NoError(t, err)
	contacts.Epoch = math.MaxUint32

	paths := []string{filepath.Base(created.GetGenesisFile())}
	for _, company := range created.Companies {
		member, err := founding.ReadMember(company.Files.GetPath(founding.MemberFileName))
		require.NoError(t, err)
		contacts.GetMember(company.Name).Addresses = member.Addresses
		for _, name := range []string{"common", "authority.pem", founding.MemberFileName,
			company.Nodes[0].Name + "/data"} {
			paths = append(paths, filepath.Join(company.Name, name))
		}
	}
	for _, path := range paths {
		require.NoError(t, os.RemoveAll(filepath.Join(created.Directory, path)))
		require.NoError(t, os.Rename(filepath.Join(fixture.Directory, path), filepath.Join(created.Directory, path)))
	}
	for index, company := range created.Companies {
		require.NoError(t, os.WriteFile(company.Files.GetPath("common", "contacts.json"), contacts.Encode(), 0o600))
		company.Profile.Token = fixture.Companies[index].Profile.Token
		require.NoError(t, company.Profile.Save(company.ProfileFile))
		clustertest.RunCommand(t, created, "company", "renew", "--dir", company.Files.Directory)
	}
	require.NoError(t, created.Load())
	return created
}

// enactNewAddresses replaces the fixture's addresses of members, since a company's readiness probes those of the
// configuration and not those of the contacts file. All but the last of members approve.
func enactNewAddresses(t *testing.T, testCluster *cluster.Cluster, members []*cluster.Company) {
	document, err := os.ReadFile(members[0].Files.GetPath("common", "contacts.json"))
	require.NoError(t, err)
	contacts, err := consortium.ParseConfig(document)
	require.NoError(t, err)
	proposal := governance.Operation{Kind: governance.KindPropose, Epoch: getEpoch(t, testCluster, members[0])}
	for _, company := range members {
		proposal.Change.Update = append(proposal.Change.Update,
			governance.Update{Name: company.Name, Addresses: contacts.GetMember(company.Name).Addresses})
	}
	payload, err := proposal.Encode()
	require.NoError(t, err)
	approvers := members[:len(members)-1]
	for _, company := range approvers {
		clustertest.Commit(t, openClient(t, company.ProfileFile), client.Call(governance.Name, payload, true))
	}
	for _, company := range approvers {
		waitUntil(t, company.Name+" has the new addresses",
			func() bool { return getEpoch(t, testCluster, company) > proposal.Epoch })
	}
}

func TestConsortiumOfFirstReleaseUpgradesUnderLoad(t *testing.T) {
	t.Parallel()
	clustertest.RunWritableRuleVersions(t, upgradeFirstReleaseUnderLoad)
}

func upgradeFirstReleaseUnderLoad(t *testing.T, ruleVersion int) {
	t.Parallel()
	fixtureDirectory := extractArchive(t, oldConsortiumFile)
	testCluster := createFromOldConsortium(t, fixtureDirectory)
	ctx, members, removed := newTestContext(t), testCluster.Companies[:4], testCluster.Companies[4]
	early, late, holder := members[:3], members[3], members[1]

	require.NoError(t, testCluster.StartAndWait(ctx, early[0].Nodes[0], early[1].Nodes[0], early[2].Nodes[0]))
	waitUntil(t, "the undecided request commits", func() bool {
		return strings.HasPrefix(tryAs(t, testCluster, holder, "request", "get", "undecided"), "COMMITTED")
	})
	writer := startLoadBeforeUpgrade(t, members[0].ProfileFile, holder.Name)

	arguments := []string{"upgrade-rules"}
	for _, company := range members {
		arguments = append(arguments, company.Files.GetPath(founding.MemberFileName))
	}
	require.Contains(t, tryAs(t, testCluster, holder, append([]string{"governance"}, arguments...)...), "add-keys")
	for _, company := range testCluster.Companies {
		clustertest.RunCommand(t, testCluster, "company", "add-keys", "--dir", company.Files.Directory)
	}
	stranger, _ := consortiumtest.NewMember("stranger")
	wrongFile := writeEditedMember(t, late, func(member *consortium.Member) { member.RecoveryKey = stranger.RecoveryKey })
	wrongUpgrade := append(append([]string{"governance"}, arguments[:len(members)]...), wrongFile)
	require.Contains(t, tryAs(t, testCluster, holder, wrongUpgrade...), "has endorsed")
	enactChange(t, testCluster, early, arguments...)
	require.Contains(t, runAs(t, testCluster, holder, "governance", "show"), "Rule version 2")
	enactNewAddresses(t, testCluster, members)
	position := enactChange(t, testCluster, early, "upgrade-rules", "--allow-draft",
		"--rule-version", strconv.Itoa(ruleVersion))
	require.Contains(t, runAs(t, testCluster, holder, "governance", "show"), fmt.Sprint("Rule version ", ruleVersion))
	writer.waitForProgress()

	// The last company upgrades after the others, and every quorum then needs it.
	require.NoError(t, testCluster.StartAndWait(ctx, late.Nodes...))
	require.NoError(t, testCluster.Kill(ctx, members[2].Nodes...))
	writer.verify(members[0].Nodes[0], holder.Nodes[0], late.Nodes[0])
	require.Contains(t, runAs(t, testCluster, members[0], "record", "get", "tail"), "only in the log")
	require.Contains(t, runAs(t, testCluster, late, "container", "show", "NRVU0000044"), removed.Name)
	require.Contains(t, runAs(t, testCluster, holder, "container", "handoff", "CSQU3054383", "--to", late.Name),
		"version 4")
	require.Contains(t, runAs(t, testCluster, holder, "container", "history", "CSQU3054383"), "0047")
	verifyReceipt(t, testCluster, late, position)
	verifyReceipt(t, testCluster, holder, "--container=CSQU3054383")
	genesisFile := testCluster.GetGenesisFile()
	runAs(t, testCluster, late, "receipt", "verify", "--genesis", genesisFile, fixtureDirectory+"/history-receipt.json")
	runAs(t, testCluster, late, "audit", "--genesis", genesisFile)

	oldMemberFile, removedMemberFile := fixtureDirectory+"/old-member.json", removed.Files.GetPath(
		founding.MemberFileName,
	)
	require.Contains(t, tryAs(t, testCluster, holder, "governance", "update-company", oldMemberFile), "was replaced")
	require.Contains(t, tryAs(t, testCluster, holder, "governance", "add-company", removedMemberFile), "--same-company")
}

// version2ConsortiumFile is a sandbox of four companies that release 0.2.0 wrote, and that was then killed. In it,
// carrier1 has handed CSQU3054383 to carrier2 at shared:4, and a further handoff to port1 was reversed.
const version2ConsortiumFile = "testdata/consortium-0.2.0.zip"

func TestConsortiumOfSecondReleaseUpgradesUnderLoad(t *testing.T) {
	t.Parallel()
	clustertest.RunWritableRuleVersions(t, upgradeSecondReleaseUnderLoad)
}

func upgradeSecondReleaseUnderLoad(t *testing.T, ruleVersion int) {
	t.Parallel()
	fixtureDirectory := extractArchive(t, version2ConsortiumFile)
	testCluster := createFromOldConsortium(t, fixtureDirectory)
	ctx, members := newTestContext(t), testCluster.Companies
	early, late, giver, holder := members[:3], members[3], members[0], members[1]
	require.NoError(t, testCluster.StartAndWait(ctx, early[0].Nodes[0], early[1].Nodes[0], early[2].Nodes[0]))
	enactNewAddresses(t, testCluster, members)
	giverLoad := startLoadBeforeUpgrade(t, giver.ProfileFile, holder.Name)
	holderLoad := startLoadBeforeUpgrade(t, holder.ProfileFile, giver.Name)
	reversal := []string{"container", "correct", "CSQU3054383", "--reverse", "--reference", "shared:4"}
	require.Contains(t, tryAs(t, testCluster, holder, reversal...), upgradeAdvice)

	position := enactChange(t, testCluster, early, "upgrade-rules", "--allow-draft",
		"--rule-version", strconv.Itoa(ruleVersion))
	require.Contains(t, runAs(t, testCluster, holder, "governance", "show"), fmt.Sprint("Rule version ", ruleVersion))
	giverLoad.waitForProgress()

	// The last company crosses the upgrade after the others, and every quorum then needs it.
	require.NoError(t, testCluster.StartAndWait(ctx, late.Nodes...))
	require.NoError(t, testCluster.Kill(ctx, members[2].Nodes...))
	giverLoad.verify(giver.Nodes[0], holder.Nodes[0], late.Nodes[0])
	holderLoad.verify(giver.Nodes[0], holder.Nodes[0], late.Nodes[0])

	proposal := clustertest.Commit(t, clustertest.NewClient(t, holder),
		client.Correct(&client.Custody{Container: "CSQU3054383", Reverse: true, Reference: "shared:4"}))
	runAs(t, testCluster, giver, "agreement", "list", "--minimum-position", proposal.Position)
	require.Contains(t, runAs(t, testCluster, giver, "container", "confirm-correction", "CSQU3054383",
		"--reference", proposal.Position), "holder "+giver.Name)

	require.NoError(t, testCluster.CutPower(ctx, testCluster.ListNodes()...))
	require.NoError(t, testCluster.Up(ctx))
	require.Contains(t, runAs(t, testCluster, giver, "record", "get", "tail"), "only in the log")
	require.Contains(t, runAs(t, testCluster, holder, "container", "history", "CSQU3054383"), "0047")
	verifyReceipt(t, testCluster, late, position)
	verifyReceipt(t, testCluster, giver, "--container=CSQU3054383")
	genesisFile := testCluster.GetGenesisFile()
	runAs(t, testCluster, late, "receipt", "verify", "--genesis", genesisFile, fixtureDirectory+"/history-receipt.json")
	runAs(t, testCluster, members[2], "audit", "--genesis", genesisFile)
}
