package operations

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestRestoreRefusesAUsedGeneration(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}), t, t.TempDir()}
	company, node := o.Companies[0], o.Companies[0].Nodes[0]
	o.runAs(company, "backup", "create", o.getPath(company.Name), "--config", node.ConfigFile)
	require.NoError(t, o.Kill(newTestContext(t), node))
	requireRestore := func(generation, expected string) {
		t.Helper()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		o.requireOutput(company, expected, "backup", "restore", "--config", node.ConfigFile,
			"--generation", generation, "--from", o.getPath(company.Name))
	}
	removeRecord := func(directory string) {
		paths, err := filepath.Glob(filepath.Join(directory, ".nerova-generation-*"))
		require.NoError(t, err)
		require.Len(t, paths, 1)
		require.NoError(t, os.Remove(paths[0]))
	}

	requireRestore("10000", "expected at most 90")
	requireRestore("91", "expected at most 90")
	requireRestore("2", "ready to start")
	requireRestore("2", "has used generation 2")
	removeRecord(o.directory)
	requireRestore("2", "has used generation 2")
	requireRestore("3", "ready to start")
	removeRecord(filepath.Dir(node.ConfigFile))
	requireRestore("3", "has used generation 3")

	// Without any record, the signing key that follows each restore is the only trace.
	removeRecord(o.directory)
	o.runAs(company, "company", "rotate-key", "--dir", company.Files.Directory)
	requireRestore("2", "may have been used")
	requireRestore("4", "ready to start")
	require.NoError(t, o.StartAndWait(newTestContext(t), node))
	o.requireOutput(company, company.Name+".4:", "record", "put", "booking", "1")

	// The limit never prevents the next restore.
	require.NoError(t, o.Kill(newTestContext(t), node))
	requireRestore("90", "ready to start")
	requireRestore("93", "expected at most 92")
	requireRestore("92", "ready to start")

	// Release 0.2.0 accepted any generation, and recorded none.
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	_, recordPath, found := strings.Cut(tryAs(t, o.Cluster, company, "backup", "restore", "--config", node.ConfigFile,
		"--generation", "501", "--from", o.getPath(company.Name)), "write its number to ")
	require.True(t, found)
	require.NoError(t, os.WriteFile(strings.TrimSpace(recordPath), []byte("500\n"), 0o600))
	requireRestore("501", "ready to start")
}

// restoreWithoutRecords restores the only node of company after the loss of all records of earlier restores. It returns
// the output of the command.
func (o *outage) restoreWithoutRecords(company *cluster.Company, generation string) string {
	node := company.Nodes[0]
	require.NoError(o.t, o.Wipe(newTestContext(o.t), node))
	for _, directory := range []string{o.directory, filepath.Dir(node.ConfigFile)} {
		records, err := filepath.Glob(filepath.Join(directory, ".nerova-generation-*"))
		require.NoError(o.t, err)
		for _, record := range records {
			require.NoError(o.t, os.Remove(record))
		}
	}
	return tryAs(o.t, o.Cluster, company, "backup", "restore", "--config", node.ConfigFile, "--generation", generation,
		"--from", o.getPath(company.Name))
}

func TestOtherCompaniesRefuseAGenerationWhoseRecordsAreLost(t *testing.T) {
	o := startWithBackups(t, "pbft")
	ctx, company, witness := newTestContext(t), o.Companies[0], o.Companies[1].Nodes[0]
	node, claimFile := company.Nodes[0], filepath.Join(witness.DataDirectory, "member-generations", company.Name)
	require.NoError(t, o.Kill(ctx, o.Companies[2].Nodes[0], o.Companies[3].Nodes[0]))
	require.Contains(t, o.restoreWithoutRecords(company, "3"), "ready to start")
	require.NoError(t, o.StartAndWait(ctx, node))
	waitUntil(t, "the witness has the claim", func() bool {
		_, err := os.Stat(claimFile)
		return err == nil
	})
	require.Contains(t, o.restoreWithoutRecords(company, "2"), "has used generation 3")
	require.Contains(t, o.restoreWithoutRecords(company, "3"), "has used generation 3")

	// A restore needs no witness, but the node stops once it reaches one.
	require.NoError(t, o.Kill(ctx, witness))
	require.Contains(t, o.restoreWithoutRecords(company, "3"), "ready to start")
	require.NoError(t, o.StartAndWait(ctx, node))
	require.NoError(t, o.StartAndWait(ctx, witness))
	waitForLogText(t, "an earlier restore has used generation 3", node)

	// No witness can invent a generation.
	require.NoError(t, os.WriteFile(claimFile, bytes.Repeat([]byte{1}, 48), 0o600))
	require.Contains(t, o.restoreWithoutRecords(company, "4"), "ready to start")
}

func (o *outage) restoreNodes(nodes []*cluster.Node) {
	require.NoError(o.t, o.Wipe(newTestContext(o.t), nodes...))
	for index, node := range nodes {
		arguments := []string{"backup", "restore", "--config", node.ConfigFile, "--generation", "3"}
		if index == 0 {
			arguments = append(arguments, "--from", o.getPath("backup"))
		}
		o.runAs(node.Company, arguments...)
	}
}

func waitForRevocations(t *testing.T, expected string, nodes ...*cluster.Node) {
	t.Helper()
	for _, node := range nodes {
		waitUntil(t, node.Name+" knows "+expected, func() bool {
			list, _ := os.ReadFile(filepath.Join(node.DataDirectory, "ledger", "revocations.json"))
			return bytes.Contains(list, []byte(expected))
		})
	}
}

func TestRemovedNodeStaysRevokedAfterARestore(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}), t, t.TempDir()}
	ctx, company := newTestContext(t), o.Companies[0]
	removed, remaining := company.Nodes[2], company.Nodes[:2]
	startSecond := time.Now().Unix()
	waitUntil(t, "the certificate is from an earlier second", func() bool { return time.Now().Unix() > startSecond })
	o.runAs(company, "node", "remove", removed.Name)
	require.NoError(t, o.Kill(ctx, removed))
	waitForRevocations(t, removed.Name, remaining...)
	o.runAs(company, "backup", "create", o.getPath("backup"), "--config", remaining[0].ConfigFile)

	// The name is still among the peers, as it would be after its node had been added again with a new certificate.
	o.restoreNodes(company.Nodes)
	require.NoError(t, o.Start(ctx, remaining...))
	waitForRevocations(t, removed.Name, remaining...)
	o.requireOutput(company, "revoked its certificate", "backup", "create", o.getPath("copy"), "--config",
		removed.ConfigFile)
}

func TestRestoreRetiresTheSigningKeysOfEveryNode(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}), t, t.TempDir()}
	ctx, company := newTestContext(t), o.Companies[0]
	o.runAs(company, "backup", "create", o.getPath("backup"), "--config", company.Nodes[0].ConfigFile)
	require.NoError(t, o.Wipe(ctx, company.Nodes...))
	addKey := func() string {
		_, err := company.Files.AddSigningKey()
		require.NoError(t, err)
		member, err := founding.ReadMember(company.Files.GetPath(founding.MemberFileName))
		require.NoError(t, err)
		return base64.StdEncoding.EncodeToString(member.SigningKey)
	}
	o.restoreNodes(company.Nodes[:1])
	keyOfSecondNode := addKey()
	restoreEmptyNode := func(node *cluster.Node) {
		o.runAs(company, "backup", "restore", "--config", node.ConfigFile, "--generation", "3")
	}
	restoreEmptyNode(company.Nodes[1])
	require.NoError(t, o.Start(ctx, company.Nodes[:2]...))
	waitForRevocations(t, keyOfSecondNode, company.Nodes[:2]...)

	// A node that is restored late keeps the key that the running company has received since.
	newKey := addKey()
	restoreEmptyNode(company.Nodes[2])
	list, err := os.ReadFile(filepath.Join(company.Nodes[2].DataDirectory, "ledger", "revocations.json"))
	require.NoError(t, err)
	require.Contains(t, string(list), keyOfSecondNode)
	require.NotContains(t, string(list), newKey)
}

// restoreWhileWitnessesAreDown restores the first company as each of usedGenerations, and then as generation while all
// other companies are down. It returns the company whose node has stored the claims.
func (o *outage) restoreWhileWitnessesAreDown(generation string, usedGenerations ...string) *cluster.Company {
	const claimBytes = 48
	ctx, company, witness := newTestContext(o.t), o.Companies[0], o.Companies[1]
	for index, used := range usedGenerations {
		require.Contains(o.t, o.restoreWithoutRecords(company, used), "ready to start")
		require.NoError(o.t, o.StartAndWait(ctx, company.Nodes...))
		waitUntil(o.t, "the witness has the claim", func() bool {
			claims, _ := os.ReadFile(filepath.Join(witness.Nodes[0].DataDirectory, "member-generations", company.Name))
			return len(claims) > index*claimBytes
		})
	}
	require.NoError(o.t, o.Kill(ctx, o.ListOtherNodes(company.Nodes)...))
	require.Contains(o.t, o.restoreWithoutRecords(company, generation), "ready to start")
	return witness
}

func TestNodeStopsIfItReusesAGenerationBelowTheHighestOne(t *testing.T) {
	o := startWithBackups(t, "pbft")
	ctx, node := newTestContext(t), o.Companies[0].Nodes[0]
	require.NoError(t, o.StartAndWait(ctx, o.restoreWhileWitnessesAreDown("2", "2", "3").Nodes...))
	require.NoError(t, o.StartAllowingExit(ctx, node))
	waitForLogText(t, "an earlier restore has used generation 2", node)
}

func TestNodeStopsIfItsGenerationIsUnusedButBelowTheHighestOne(t *testing.T) {
	o := startWithBackups(t, "pbft")
	ctx, node := newTestContext(t), o.Companies[0].Nodes[0]
	require.NoError(t, o.StartAndWait(ctx, o.restoreWhileWitnessesAreDown("3", "5").Nodes...))
	require.NoError(t, o.StartAllowingExit(ctx, node))
	waitForLogText(t, "an earlier restore has used generation 5", node)
}

func TestUsedGenerationTakesNoWriteWhileNoWitnessIsReachable(t *testing.T) {
	o := startWithBackups(t, "pbft")
	company := o.Companies[0]
	o.restoreWhileWitnessesAreDown("3", "3")
	require.NoError(t, o.StartAndWait(newTestContext(t), company.Nodes...))
	output := tryAs(t, o.Cluster, company, "record", "put", "booking", "1", "--timeout", "1m")
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, output, company.Name+".3:") })
}

func (o *outage) setKeyDirectory(node *cluster.Node, directory string) {
	text, err := os.ReadFile(node.ConfigFile)
	require.NoError(o.t, err)
	text = bytes.Replace(text, []byte("../common/signing-keys"), []byte(directory), 1)
	require.NoError(o.t, os.WriteFile(node.ConfigFile, text, 0o600))
}

func TestNodeAddedAfterARestoreSignsOnlyWithKeysOfOtherMembers(t *testing.T) {
	o := startWithBackups(t, "pbft")
	ctx, company := newTestContext(t), o.Companies[0]
	memberFile := company.Files.GetPath(founding.MemberFileName)
	keyDirectory := company.Files.GetPath("common/signing-keys")
	require.NoError(t, os.CopyFS(o.getPath("original-keys"), os.DirFS(keyDirectory)))
	rotateKey := func() {
		o.runAs(company, "company", "rotate-key", "--dir", company.Files.Directory)
		enactChange(t, o.Cluster, o.Companies[1:], "update-company", memberFile)
	}
	createNode := func(keyDirectoryName string) *cluster.Node {
		added, err := o.CreateNode(company.Name)
		require.NoError(t, err)
		o.setKeyDirectory(added, o.getPath(keyDirectoryName))
		return added
	}
	addLeader := func(node *cluster.Node) {
		require.NoError(t, o.Start(ctx, node))
		settings, err := node.Company.Files.FindNode(node.Name)
		require.NoError(t, err)
		o.runAs(company, "node", "add", node.Name, settings.GetCompanyAddress(), "--wait")
		clustertest.TransferLeadership(t, o.Cluster, company.ProfileFile, node.Name)
	}
	rotateKey()
	require.NoError(t, o.Kill(ctx, company.Nodes...))
	require.NoError(t, os.Rename(keyDirectory, o.getPath("surviving-keys")))
	require.NoError(t, os.Rename(o.getPath("original-keys"), keyDirectory))
	require.Contains(t, o.restoreWithoutRecords(company, "3"), "ready to start")
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	o.waitForStatusText(company, "signing key of epoch 1")

	// Only this node has the key that the lost generation used.
	addLeader(createNode("surviving-keys"))
	o.waitForStatusText(company, "signing key of epoch 1")

	rotateKey()
	added, err := o.CreateNode(company.Name)
	require.NoError(t, err)
	addLeader(added)
	o.registerContainer(company)

	// A new key reaches the other members only after the node that has brought it leads.
	require.NoError(t, os.CopyFS(o.getPath("previous-keys"), os.DirFS(keyDirectory)))
	o.runAs(company, "company", "rotate-key", "--dir", company.Files.Directory)
	require.NoError(t, os.Rename(keyDirectory, o.getPath("new-keys")))
	require.NoError(t, os.Rename(o.getPath("previous-keys"), keyDirectory))
	addLeader(createNode("new-keys"))
	require.NoError(t, os.RemoveAll(keyDirectory))
	require.NoError(t, os.CopyFS(keyDirectory, os.DirFS(o.getPath("new-keys"))))
	enactChange(t, o.Cluster, o.Companies[1:], "update-company", memberFile)
	waitUntil(t, "the company is in epoch 3", func() bool { return getStatus(t, o.Cluster, company).Epoch == 3 })
	o.registerContainer(company)
}

// restoreWithoutApprovedKey lets governance approve keyCount new signing keys of the first company, and restores that
// company without them while absentNodes are down. It then copies the keys back and starts all nodes.
func (o *outage) restoreWithoutApprovedKey(keyCount int, absentNodes ...*cluster.Node) {
	t, ctx, company := o.t, newTestContext(o.t), o.Companies[0]
	keyDirectory := company.Files.GetPath("common/signing-keys")
	require.NoError(t, os.CopyFS(o.getPath("original-keys"), os.DirFS(keyDirectory)))
	for range keyCount - 1 {
		o.rotateSigningKey(company)
		o.registerContainer(company)
	}
	require.NoError(t, o.Kill(ctx, company.Nodes...))
	o.rotateSigningKey(company)
	require.NoError(t, os.Rename(keyDirectory, o.getPath("surviving-keys")))
	require.NoError(t, os.Rename(o.getPath("original-keys"), keyDirectory))
	require.NoError(t, o.Kill(ctx, absentNodes...))
	require.Contains(t, o.restoreWithoutRecords(company, "3"), "ready to start")

	require.NoError(t, os.RemoveAll(keyDirectory))
	require.NoError(t, os.Rename(o.getPath("surviving-keys"), keyDirectory))
	require.NoError(t, o.StartAndWait(ctx, append(absentNodes, company.Nodes...)...))
}

// rotateSigningKey lets the companies after the first approve a new signing key of company.
func (o *outage) rotateSigningKey(company *cluster.Company) {
	o.runAs(company, "company", "rotate-key", "--dir", company.Files.Directory)
	enactChange(o.t, o.Cluster, o.Companies[1:], "update-company", company.Files.GetPath(founding.MemberFileName))
}

func TestKeyFromBeforeARestoreIsRefusedIfItIsCopiedBackLater(t *testing.T) {
	t.Parallel()
	for _, keyCount := range []int{1, 2} {
		t.Run(fmt.Sprint(keyCount, " keys"), func(t *testing.T) {
			o := startWithBackups(t, "pbft")
			company := o.Companies[0]
			o.restoreWithoutApprovedKey(keyCount)
			o.waitForStatusText(company, fmt.Sprint("signing key of epoch ", keyCount))
			output := tryAs(t, o.Cluster, company, "container", "register", generateContainerNumber("TSTU"), "--timeout", "1m")
			require.NotContains(t, output, "COMMITTED")
			require.Contains(t, output, "PENDING")

			o.rotateSigningKey(company)
			o.registerContainer(company)
		})
	}
}

func TestKeyFromBeforeAnIsolatedRestoreIsRefusedIfItIsCopiedBackLater(t *testing.T) {
	o := startWithBackups(t, "pbft")
	company := o.Companies[0]
	o.restoreWithoutApprovedKey(1, o.ListOtherNodes(company.Nodes)...)
	output := tryAs(t, o.Cluster, company, "container", "register", generateContainerNumber("TSTU"), "--timeout", "1m")
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, output, "COMMITTED") })
}

func TestLateRestoreThatReachesNoPeerRetiresNoKeyInUse(t *testing.T) {
	o := startSpecWithBackups(t, cluster.Spec{CompanyCount: 4, NodeCount: 3})
	ctx, company := newTestContext(t), o.Companies[0]
	runningNodes, lateNode := company.Nodes[:2], company.Nodes[2]
	require.NoError(t, os.Rename(o.getPath(company.Name), o.getPath("backup")))
	require.NoError(t, o.Wipe(ctx, lateNode))
	o.restoreNodes(runningNodes)
	require.NoError(t, o.Start(ctx, runningNodes...))
	for _, node := range runningNodes {
		waitUntil(t, "the operator has vouched for "+node.Name, func() bool {
			_, err := o.RunCommand(ctx, "node", "vouch", node.Name, "--disk-is-current", "--profile", company.ProfileFile)
			return err == nil
		})
	}
	require.NoError(t, o.StartAndWait(ctx, runningNodes...))
	o.rotateSigningKey(company)
	o.registerContainer(company)
	waitForRevocations(t, "active_key", runningNodes...)

	require.NoError(t, o.Kill(ctx, runningNodes...))
	o.runAs(company, "backup", "restore", "--config", lateNode.ConfigFile, "--generation", "3")
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	for _, node := range []*cluster.Node{lateNode, runningNodes[0], runningNodes[1]} {
		clustertest.TransferLeadership(t, o.Cluster, company.ProfileFile, node.Name)
		o.requireOutput(company, "COMMITTED", "container", "register", generateContainerNumber("TSTU"), "--timeout", "1m")
	}
}

func TestLateRestoreThatReachesNoPeerRetiresNoUnapprovedKey(t *testing.T) {
	o := startSpecWithBackups(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	ctx, company := newTestContext(t), o.Companies[0]
	lateNode := company.Nodes[2]
	require.NoError(t, os.Rename(o.getPath(company.Name), o.getPath("backup")))
	require.NoError(t, o.Wipe(ctx, lateNode))
	o.restoreNodes(company.Nodes[:2])
	o.runAs(company, "company", "rotate-key", "--dir", company.Files.Directory)
	o.runAs(company, "backup", "restore", "--config", lateNode.ConfigFile, "--generation", "3")
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	waitForRevocations(t, "restore_time", lateNode)

	data, err := os.ReadFile(filepath.Join(lateNode.DataDirectory, "ledger", "revocations.json"))
	require.NoError(t, err)
	var list struct {
		RetiredKeys [][]byte `json:"retired_keys"`
	}
	require.NoError(t, json.Unmarshal(data, &list))
	require.NotEmpty(t, list.RetiredKeys)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Len(t, list.RetiredKeys, 1) })
}

func TestNodeThatAwaitsTheRestoredLedgerCallsNoPositionInvalid(t *testing.T) {
	o := startSpecWithBackups(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	ctx, company := newTestContext(t), o.Companies[0]
	require.NoError(t, os.Rename(o.getPath(company.Name), o.getPath("backup")))
	o.restoreNodes(company.Nodes)
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	arguments := []string{"record", "put", "booking", "1", "--profile", company.ProfileFile}
	position := runJSON[governanceOutput](t, o.Cluster, arguments...).Position
	require.Contains(t, position, company.Name+".3:")
	require.NoError(t, o.Kill(ctx, company.Nodes...))
	require.NoError(t, o.Wipe(ctx, company.Nodes[2]))
	require.NoError(t, o.Start(ctx, company.Nodes[2]))
	waitUntil(t, "the node accepts connections", func() bool {
		connection, err := net.Dial("tcp", strings.TrimPrefix(company.Nodes[2].HTTPURL, "https://"))
		return err == nil && connection.Close() == nil
	})
	for _, path := range []string{"/v1/receipt?position=", "/v1/records/booking?minimum_position="} {
		response := clustertest.RequestHTTP(t, company.Nodes[2], company.Profile.Token, path+position, "")
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, response.Body)
	}
}
