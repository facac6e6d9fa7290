package e2e_test

import (
	"bufio"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/internal/storage/archive/s3test"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// startWithOneIntactSegment returns a company of three, whose only copy of a segment is on the stopped node removed.
func startWithOneIntactSegment(
	t *testing.T,
) (c *testCluster, company *cluster.Company, remaining []*cluster.Node, removed *cluster.Node) {
	c = startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useSmallSegments)
	company = c.Companies[0]
	remaining, removed = company.Nodes[:2], company.Nodes[2]
	c.putBookings(company, 0, 3000)
	for _, member := range company.Nodes {
		c.requireBookings(c.connectToNode(member), 3000)
	}
	require.NoError(t, c.Stop(c.newContext(), company.Nodes...))
	for _, member := range remaining {
		require.NoError(t, os.Remove(listPrivateSegments(t, member)[1]))
	}
	c.startAndWaitUntilVoting(remaining...)
	for _, member := range remaining {
		require.Eventually(t, func() bool {
			status := clustertest.RequestHTTP(t, member, company.Profile.Token, "/v1/status", "")
			return strings.Contains(status.Body, "damaged segments")
		}, recoveryTimeout, pollInterval)
	}
	return c, company, remaining, removed
}

func TestRemovalOfTheNodeWithTheOnlyIntactSegmentIsRefused(t *testing.T) {
	t.Parallel()
	c, company, remaining, removed := startWithOneIntactSegment(t)
	_, err := c.RunCommand(c.newContext(), "node", "remove", removed.Name, "--profile", company.ProfileFile)
	require.ErrorContains(t, err, "damaged")

	c.startAndWaitUntilVoting(removed)
	require.Eventually(t, func() bool {
		_, err := c.RunCommand(c.newContext(), "node", "remove", removed.Name, "--profile", company.ProfileFile)
		return err == nil
	}, recoveryTimeout, pollInterval)
	require.NoError(t, c.Stop(c.newContext(), removed))
	c.requireBookings(c.connectToNode(remaining[0]), 3000)
}

func TestRemovalIsRefusedForDamageThatNoRemainingNodeHasNoticed(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, func(member *cluster.Node, text string) string {
		return strings.Replace(useSmallSegments(member, text), "[storage]", "[storage]\nindex_history_on_demand = true", 1)
	})
	company := c.Companies[0]
	remaining, removed := company.Nodes[:2], company.Nodes[2]
	c.putBookings(company, 0, 3000)
	for _, member := range company.Nodes {
		c.requireBookings(c.connectToNode(member), 3000)
	}
	require.NoError(t, c.Stop(c.newContext(), company.Nodes...))
	for _, member := range remaining {
		require.NoError(t, os.Remove(listPrivateSegments(t, member)[1]))
	}
	c.startAndWaitUntilVoting(remaining...)
	_, err := c.RunCommand(c.newContext(), "node", "remove", removed.Name, "--profile", company.ProfileFile)
	require.ErrorContains(t, err, "damaged")
}

func TestNodeIsRemovedDespiteDamagedSegmentsIfTheirLossIsAccepted(t *testing.T) {
	t.Parallel()
	c, company, _, removed := startWithOneIntactSegment(t)
	clustertest.RunCommand(t, c.Cluster, "node", "remove", removed.Name, "--accept-lost-segments",
		"--profile", company.ProfileFile)
}

func TestRemovalIsRefusedWhileOnlyTheRemovedNodeHasAnOldSegmentIntact(t *testing.T) {
	t.Parallel()
	archiveDirectory := createArchiveDirectory(t)
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, func(member *cluster.Node, text string) string {
		localSize := "16KiB"
		if strings.HasSuffix(member.Name, "node3") {
			localSize = "1GiB"
		}
		return strings.Replace(useSmallSegments(member, text), "[storage]", "[storage]\nindex_history_on_demand = true", 1) +
			fmt.Sprintf("[archive]\nurl = '%s'\nlocal_size = '%s'\ndisable_backup = true\n", archiveDirectory, localSize)
	})
	company := c.Companies[0]
	remaining, removed := company.Nodes[:2], company.Nodes[2]
	c.putBookings(company, 0, 5000)
	for _, member := range company.Nodes { // Each must have applied them before its flush.
		c.requireBookings(c.connectToNode(member), 5000)
	}
	require.NoError(t, c.RestartInTurn(c.newContext(), company.Nodes...)) // flushes
	for _, member := range remaining {
		require.Eventually(t, func() bool { return filepath.Base(listPrivateSegments(t, member)[0]) > "0000000002" },
			recoveryTimeout, pollInterval)
	}
	require.NoError(t, c.Stop(c.newContext(), company.Nodes...))
	objects, err := filepath.Glob(filepath.Join(archiveDirectory, "*", "*", "private", "0000000000-*.segment"))
	require.NoError(t, err)
	flipBit(t, objects[0])
	for _, member := range remaining { // The cache holds the whole of a small object.
		require.NoError(t, os.RemoveAll(filepath.Join(member.DataDirectory, "archive-cache")))
	}
	c.startAndWaitUntilVoting(remaining...)
	_, err = c.RunCommand(c.newContext(), "node", "remove", removed.Name, "--profile", company.ProfileFile)
	require.ErrorContains(t, err, "damaged")

	c.startAndWaitUntilVoting(removed)
	require.Eventually(t, func() bool {
		_, err := c.RunCommand(c.newContext(), "node", "remove", removed.Name, "--profile", company.ProfileFile)
		return err == nil
	}, recoveryTimeout, pollInterval)
	require.NoError(t, c.Stop(c.newContext(), removed))
	c.requireBookings(c.connectToNode(remaining[0]), 5000)
	c.runAs(company, "node", "remove", removed.Name) // A repetition succeeds.
}

func TestRemovalReportsItsProgressWhileTheArchiveHangs(t *testing.T) {
	t.Parallel()
	store := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		select {
		case <-request.Context().Done():
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(store.Close)
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useSmallSegments)
	company := c.Companies[0]
	remaining, removed := company.Nodes[:2], company.Nodes[2]
	c.putBookings(company, 0, 3000)
	for _, member := range company.Nodes {
		c.requireBookings(c.connectToNode(member), 3000)
	}
	require.NoError(t, c.Stop(c.newContext(), company.Nodes...))
	for _, member := range remaining {
		require.NoError(t, os.Remove(listPrivateSegments(t, member)[0]))
		text, err := os.ReadFile(member.ConfigFile)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(member.ConfigFile, fmt.Appendf(text,
			"[archive]\nurl = 's3://ledger'\nendpoint = '%s'\ncredentials_file = '%s'\ndisable_backup = true\n",
			store.URL, s3test.WriteCredentials(t, "test-secret")), 0o600))
	}
	c.startAndWaitUntilVoting(remaining...)

	arguments := []string{"node", "remove", removed.Name, "--profile", company.ProfileFile}
	command := exec.CommandContext(c.newContext(), c.Executable, arguments...)
	command.Env = append(os.Environ(), c.Environment...)
	errorOutput, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	line, err := bufio.NewReader(errorOutput).ReadString('\n')
	require.NoError(t, err, "the removal has not waited for the check")
	require.Regexp(t, `checking their ledgers.* \d+ of \d+ segments`, line)

	clustertest.RunCommand(t, c.Cluster, append(arguments, "--accept-lost-segments")...)
	require.NoError(t, command.Wait(), "the waiting command has not noticed the removal")
}

func TestConcurrentRemovalsOfHealthyNodesSucceed(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 7}, useSmallSegments)
	company := c.Companies[0]
	c.putBookings(company, 0, 10)
	// The leader receives the other removals, and its own check of the ledger usually ends first.
	leader := c.findRole(company, cluster.RoleLeader)
	followers := slices.DeleteFunc(slices.Clone(company.Nodes), func(node *cluster.Node) bool { return node == leader })
	removed := append([]*cluster.Node{leader}, followers[3:]...)
	var commands errgroup.Group
	for _, member := range removed {
		commands.Go(func() error {
			_, err := c.RunCommand(c.newContext(), "node", "remove", member.Name, "--profile", company.ProfileFile)
			return err
		})
	}
	require.NoError(t, commands.Wait())
	require.NoError(t, c.Stop(c.newContext(), removed...))
	c.requireBookings(c.connectToNode(followers[0]), 10)
}
