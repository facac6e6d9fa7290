package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

type governanceOutput struct {
	Position  string `json:"position"`
	Action    string `json:"action"`
	Approvals struct {
		ProposalID string `json:"proposal_id"`
	} `json:"approvals"`
}

// consentFlagPattern matches the flags that every approver of a change repeats.
var consentFlagPattern = regexp.MustCompile(`^--(allow-draft$|roles=|prefixes=)`)

// enactChange has the first approver propose a change and the others approve it by ID. Exactly the last approval must
// enact it. It returns the position of that approval.
func enactChange(t *testing.T, testCluster *cluster.Cluster, approvers []*cluster.Company, arguments ...string) string {
	t.Helper()
	var result governanceOutput
	previous := getMembership(t, testCluster, approvers[0])
	consentFlags := slices.DeleteFunc(slices.Clone(arguments), func(argument string) bool {
		return !consentFlagPattern.MatchString(argument)
	})
	for index, company := range approvers {
		result = runJSON[governanceOutput](
			t,
			testCluster,
			slices.Concat([]string{"governance", "--profile", company.ProfileFile}, arguments,
				[]string{"--wait", "1m"})...)
		require.Equal(t, index == len(approvers)-1, result.Action == "enacted")
		arguments = append([]string{"approve", result.Approvals.ProposalID}, consentFlags...)
	}
	// The next change must name the new epoch or participant row, which each company has to apply first.
	for _, company := range approvers {
		waitUntil(t, company.Name+" applies the change", func() bool {
			current := getMembership(t, testCluster, company)
			return current.Epoch > previous.Epoch ||
				current.Epoch == previous.Epoch && string(current.Participants) != string(previous.Participants)
		})
	}
	return result.Position
}

func getEpoch(t *testing.T, testCluster *cluster.Cluster, company *cluster.Company) uint64 {
	t.Helper()
	return getMembership(t, testCluster, company).Epoch
}

type membershipOutput struct {
	Epoch        uint64
	Participants json.RawMessage
}

func getMembership(t *testing.T, testCluster *cluster.Cluster, company *cluster.Company) membershipOutput {
	t.Helper()
	return runJSON[membershipOutput](t, testCluster, "governance", "show", "--profile", company.ProfileFile)
}

// waitUntilVoting waits until every running company has started an epoch in which added votes.
func waitUntilVoting(t *testing.T, testCluster *cluster.Cluster, added *cluster.Company) {
	t.Helper()
	for _, company := range testCluster.Companies {
		waitUntil(t, added.Name+" votes", func() bool {
			output := tryAs(t, testCluster, company, "governance", "show", "--timeout", "1s")
			return company.Nodes[0].GetPID() == 0 ||
				strings.Contains(output, "\n"+added.Name+" ") && !strings.Contains(output, "\n"+added.Name+" (")
		})
	}
}

// waitForPosition waits until company has committed the certificate of position. An epoch starts with the certificate
// of the enacting entry, not with that entry.
func waitForPosition(t *testing.T, company *cluster.Company, position string) {
	t.Helper()
	waitUntil(t, company.Name+" certifies "+position, func() bool {
		return clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, "/v1/receipt?position="+position,
			"").StatusCode == http.StatusOK
	})
}

// minCompanyCounts holds, for each global engine, the fewest companies that tolerate a faulty one.
var minCompanyCounts = map[string]int{"pbft": 4, "fastbft": 5}

// runOnEachGlobalEngine runs test on minCompanyCounts companies of one node, under load from the first to the second.
func runOnEachGlobalEngine(t *testing.T, test func(*testing.T, *cluster.Cluster, *load)) {
	t.Parallel()
	for engine, companyCount := range minCompanyCounts {
		t.Run(engine, func(t *testing.T) {
			t.Parallel()
			testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: companyCount, NodeCount: 1, GlobalEngine: engine})
			test(t, testCluster, startLoad(t, testCluster.Companies[0].ProfileFile, "carrier2"))
		})
	}
}

func splitLastCompany(companies []*cluster.Company) (others []*cluster.Company, last *cluster.Company) {
	return slices.Clone(companies[:len(companies)-1]), companies[len(companies)-1]
}

func verifyReceipt(t *testing.T, testCluster *cluster.Cluster, company *cluster.Company, position string) {
	t.Helper()
	receiptFile := filepath.Join(t.TempDir(), "receipt")
	receipt := clustertest.RunCommand(t, testCluster, "receipt", "get", position, "--profile", company.ProfileFile)
	require.NoError(t, os.WriteFile(receiptFile, []byte(receipt), 0o600))
	clustertest.RunCommand(t, testCluster, "receipt", "verify", "--genesis", testCluster.GetGenesisFile(), receiptFile)
}

func TestAddAndRemoveCompanyUnderLoad(t *testing.T) {
	runOnEachGlobalEngine(t, func(t *testing.T, testCluster *cluster.Cluster, writer *load) {
		ctx := newTestContext(t)
		added, err := testCluster.CreateCompany(ctx, "depot1")
		require.NoError(t, err)
		founders, _ := splitLastCompany(testCluster.Companies)
		approvers, removed := splitLastCompany(founders)
		oldPosition := enactChange(t, testCluster, approvers, "add-company",
			added.Files.GetPath(founding.MemberFileName))
		require.NoError(t, testCluster.StartAndWait(ctx, added.Nodes...))
		waitUntilVoting(t, testCluster, added)
		addedWriter := startLoad(t, added.ProfileFile, "")

		// With a founder down, every quorum needs the new company's votes.
		require.NoError(t, testCluster.Kill(ctx, removed.Nodes...))
		newPosition := enactChange(t, testCluster, append(approvers, added), "remove-company", removed.Name)
		addedWriter.verify(added.Nodes...)
		writer.verify(testCluster.ListOtherNodes(removed.Nodes)...)
		verifyReceipt(t, testCluster, added, oldPosition)
		verifyReceipt(t, testCluster, added, newPosition)
	})
}

func TestStatusOfARemovedCompanyAdvisesNoSnapshot(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 5, NodeCount: 1}), t, t.TempDir()}
	ctx, removed := newTestContext(t), o.Companies[4]
	enactChange(t, o.Cluster, o.Companies[:4], "remove-company", removed.Name)
	o.waitForStatusText(removed, "is not a member in epoch 1")
	require.NoError(t, o.Kill(ctx, o.ListNodes()...))
	require.NoError(t, o.StartAndWait(ctx, removed.Nodes...))
	o.waitForStatusText(removed, "is not a member in epoch 1")
	require.NotContains(t, tryAs(t, o.Cluster, removed, "status"), "--from-snapshot")
}

func TestRemovedCompanyResumesWhenAddedAgain(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 5, NodeCount: 1})
	remaining, removed := testCluster.Companies[:4], testCluster.Companies[4]
	writer := startLoad(t, removed.ProfileFile, remaining[0].Name)
	writer.waitForProgress()
	writer.verify(removed.Nodes...)

	enactChange(t, testCluster, remaining, "remove-company", removed.Name)
	enactChange(t, testCluster, remaining[:3], "set", remaining[0].Name, "--quota", "100000")
	position := enactChange(t, testCluster, remaining[:3],
		"add-company", "--same-company", "--roles=customs", removed.Files.GetPath(founding.MemberFileName))
	waitForPosition(t, removed, position)
	waitUntilVoting(t, testCluster, removed)
	startLoad(t, removed.ProfileFile, remaining[0].Name).verify(testCluster.ListOtherNodes(nil)...)
	clustertest.RunCommand(t, testCluster, "audit", "--genesis", testCluster.GetGenesisFile(), "--profile",
		removed.ProfileFile)
}

func TestRotateSigningKeyAndAuthorityUnderLoad(t *testing.T) {
	runOnEachGlobalEngine(t, func(t *testing.T, testCluster *cluster.Cluster, writer *load) {
		ctx := newTestContext(t)
		companies, offline := splitLastCompany(testCluster.Companies)
		rotate := func(company *cluster.Company, arguments ...string) {
			clustertest.RunCommand(
				t,
				testCluster,
				slices.Concat([]string{"company", "--dir", company.Files.Directory}, arguments)...)
		}
		publish := func(company *cluster.Company) string {
			return enactChange(t, testCluster, companies, "update-company",
				company.Files.GetPath(founding.MemberFileName))
		}

		// One company replaces its key and CA while it is offline.
		require.NoError(t, testCluster.Kill(ctx, offline.Nodes...))
		rotate(offline, "rotate-key")
		for _, step := range []string{"prepare", "activate", "retire"} {
			rotate(offline, "rotate-ca", step)
		}
		firstPosition := publish(offline)

		// The origin of the load does so while it runs, and every quorum needs it.
		online, pid := companies[0], companies[0].Nodes[0].GetPID()
		rotate(online, "rotate-key")
		rotate(online, "rotate-ca", "prepare")
		publish(online)
		writer.waitForProgress()
		rotate(online, "rotate-ca", "activate")
		waitForCertificates(t, online)
		rotate(online, "rotate-ca", "retire")
		require.NoError(t, testCluster.StartAndWait(ctx, offline.Nodes...))
		waitForPosition(t, offline, publish(online))
		require.Equal(t, pid, online.Nodes[0].GetPID())
		require.NoError(t, testCluster.RestartInTurn(ctx, online.Nodes...)) // the load's client must trust the new CA

		// Now every quorum needs both new keys.
		require.NoError(t, testCluster.Kill(ctx, companies[2].Nodes...))
		writer.verify(testCluster.ListOtherNodes(companies[2].Nodes)...)
		verifyReceipt(t, testCluster, offline, firstPosition)
	})
}

func TestNewCompanyJoinsAfterEveryAuthorityChanged(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	ctx, founder := newTestContext(t), testCluster.Companies[0]
	rotateAuthority(t, testCluster, founder)
	enactChange(t, testCluster, testCluster.Companies, "update-company", founder.Files.GetPath(founding.MemberFileName))

	added, err := testCluster.CreateCompany(ctx, "port1")
	require.NoError(t, err)
	enactChange(t, testCluster, testCluster.Companies[:1], "add-company", added.Files.GetPath(founding.MemberFileName))
	clustertest.RunCommand(t, testCluster, "governance", "show", "--profile", founder.ProfileFile, "--output",
		added.Files.GetPath("common", "contacts.json"))
	require.NoError(t, testCluster.StartAndWait(ctx, added.Nodes...))
	startLoad(t, founder.ProfileFile, "").verify(testCluster.ListNodes()...)
}

// While shared writes stall, the approvals of two changes all name the same epoch.
func TestChangeApprovedDuringAnotherIsRejectedAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 1})
	ctx, companies := newTestContext(t), testCluster.Companies
	runCommand := func(company *cluster.Company, arguments ...string) string {
		output, err := testCluster.RunCommand(ctx, append(arguments, "--profile", company.ProfileFile)...)
		return fmt.Sprint(string(output), err)
	}
	require.NoError(t, testCluster.Partition(ctx, companies[0].Nodes, companies[1].Nodes))
	for _, quota := range []string{"100", "200"} {
		for _, company := range companies {
			waitUntil(t, "the approval is pending", func() bool {
				runCommand(company, "governance", "set", "carrier1", "--quota", quota, "--request-id", quota,
					"--timeout", "500ms")
				return strings.Contains(runCommand(company, "request", "get", quota), "PENDING")
			})
		}
	}
	require.NoError(t, testCluster.ClearFaults(ctx, testCluster.ListNodes()...))

	var outcomes string
	for _, company := range companies {
		waitUntil(t, "the second approval has an outcome", func() bool {
			return !strings.Contains(runCommand(company, "request", "get", "200"), "PENDING")
		})
		outcomes += runCommand(company, "request", "get", "200")
	}
	require.Regexp(t, "wrong_epoch.*must be proposed again", outcomes)
	for _, company := range companies {
		waitUntil(t, "the first change is in effect", func() bool {
			return regexp.MustCompile(`(?m)^carrier1 .* 100\b`).MatchString(runCommand(company, "governance", "show"))
		})
		require.NotContains(t, runCommand(company, "governance", "show"), "Proposal")
	}
	enactChange(t, testCluster, companies, "set", "carrier1", "--quota", "200")
}

func TestChangeTerms(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	ctx, companies := newTestContext(t), testCluster.Companies
	arguments := []string{"set", "port1", "--roles=customs", "--prefixes=prtu", "--quota", "500"}
	enactChange(t, testCluster, companies[:3], arguments...)
	require.Regexp(t, `port1 .* customs +PRTU +500`,
		clustertest.RunCommand(t, testCluster, "governance", "show", "--profile", companies[0].ProfileFile))

	container := generateContainerNumber("PRTU")
	_, err := testCluster.RunCommand(ctx, "container", "register", container, "--profile", companies[0].ProfileFile)
	require.Error(t, err)
	clustertest.RunCommand(t, testCluster, "container", "register", container, "--profile", companies[2].ProfileFile)

	for expected, arguments := range map[string][]string{
		"already has this change": arguments,
		"n >= 3f + 1":             {"remove-company", "port1"},
		"is not ahead":            {"correct-time"},
		"is not a member":         {"remove-company", "absent"},
	} {
		_, err := testCluster.RunCommand(
			ctx,
			slices.Concat([]string{"governance", "--profile", companies[0].ProfileFile}, arguments)...)
		require.ErrorContains(t, err, expected)
	}
}

func TestCompanyThatWasDownAtItsRemovalLearnsTheOutcomeOfItsRequest(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	ctx, remaining, removed := newTestContext(t), testCluster.Companies[:3], testCluster.Companies[3]
	runAs(t, testCluster, removed, "container", "register", generateContainerNumber("TSTU"))
	container := generateContainerNumber("TSTU")
	request := []string{"container", "register", container, "--request-id", "unanswered"}
	require.NoError(t, testCluster.PartitionOneWay(ctx, testCluster.ListOtherNodes(removed.Nodes), removed.Nodes))
	waitUntil(t, "the others have run the request", func() bool {
		tryAs(t, testCluster, removed, append(request, "--timeout", "1s")...)
		return strings.Contains(tryAs(t, testCluster, remaining[0], "container", "history", container), removed.Name)
	})
	require.NoError(t, testCluster.Stop(ctx, removed.Nodes...))
	require.NoError(t, testCluster.ClearFaults(ctx, testCluster.ListNodes()...))
	enactChange(t, testCluster, remaining, "remove-company", removed.Name, "--fault-count", "0")
	enactChange(t, testCluster, remaining, "set", remaining[0].Name, "--quota", "100000")

	require.NoError(t, testCluster.Start(ctx, removed.Nodes...))
	waitUntil(t, "the company knows of its removal", func() bool {
		return strings.Contains(tryAs(t, testCluster, removed, "status"), "not a member in epoch 1")
	})
	require.Contains(t, runAs(t, testCluster, removed, "request", "get", "unanswered"), "COMMITTED")
}
