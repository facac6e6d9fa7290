package operations

import (
	"bytes"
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
)

// restoreWithoutRecords restores the only node of company from its backup alone, and returns the command's output.
func (o *outage) restoreWithoutRecords(company *cluster.Company, generation string) string {
	node := company.Nodes[0]
	require.NoError(o.t, o.Wipe(newTestContext(o.t), node))
	return tryAs(o.t, o.Cluster, company, "backup", "restore", "--config", node.ConfigFile, "--generation", generation,
		"--from", o.getPath(company.Name))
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
	require.NotContains(t, output, "COMMITTED")
	require.Contains(t, output, "PENDING")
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

	require.NoError(t, o.Kill(ctx, runningNodes...))
	o.runAs(company, "backup", "restore", "--config", lateNode.ConfigFile, "--generation", "3")
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	for _, node := range []*cluster.Node{lateNode, runningNodes[0], runningNodes[1]} {
		clustertest.TransferLeadership(t, o.Cluster, company.ProfileFile, node.Name)
		o.requireOutput(company, "COMMITTED", "container", "register", generateContainerNumber("TSTU"), "--timeout", "1m")
	}
}

func TestLateRestoreThatReachesNoPeerRetiresNoUnapprovedKey(t *testing.T) {
	o := startSpecWithBackups(t, cluster.Spec{CompanyCount: 4, NodeCount: 3})
	ctx, company := newTestContext(t), o.Companies[0]
	lateNode := company.Nodes[2]
	require.NoError(t, os.Rename(o.getPath(company.Name), o.getPath("backup")))
	require.NoError(t, o.Wipe(ctx, lateNode))
	o.restoreNodes(company.Nodes[:2])
	o.runAs(company, "company", "rotate-key", "--dir", company.Files.Directory)
	o.runAs(company, "backup", "restore", "--config", lateNode.ConfigFile, "--generation", "3")
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	clustertest.TransferLeadership(t, o.Cluster, company.ProfileFile, lateNode.Name)
	enactChange(t, o.Cluster, o.Companies[1:], "update-company", company.Files.GetPath(founding.MemberFileName))
	o.registerContainer(company)
}

func TestNodeThatAwaitsTheRestoredLedgerCallsNoPositionInvalid(t *testing.T) {
	o := startSpecWithBackups(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	ctx, company := newTestContext(t), o.Companies[0]
	require.NoError(t, os.Rename(o.getPath(company.Name), o.getPath("backup")))
	o.restoreNodes(company.Nodes)
	require.NoError(t, o.StartAndWait(ctx, company.Nodes...))
	arguments := []string{"record", "put", "booking", "1", "--profile", company.ProfileFile}
	position := runJSON[governanceOutput](t, o.Cluster, arguments...).Position
	require.Contains(t, position, company.Name+".")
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
