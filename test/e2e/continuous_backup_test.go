package e2e_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/backup"
	"github.com/nerova-freight/ledger/internal/backup/continuous"
	"github.com/nerova-freight/ledger/internal/storage/archive/s3test"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func useArchive(directory string) func(*cluster.Node, string) string {
	return func(_ *cluster.Node, text string) string {
		return text + smallSegments + fmt.Sprintf("[archive]\nurl = '%s'\n", directory)
	}
}

// waitForLeaderStatus waits until the status of the first company's leader passes check.
func (c *testCluster) waitForLeaderStatus(check func(require.TestingT, *nerovav1.NodeStatus)) {
	c.t.Helper()
	reader := c.connectToNode(c.findRole(c.Companies[0], cluster.RoleLeader))
	require.EventuallyWithT(c.t, func(attempt *assert.CollectT) {
		status, err := reader.GetStatus(c.newContext())
		require.NoError(attempt, err)
		if !assert.Equal(attempt, cluster.RoleLeader, status.GetRole()) {
			reader = c.connectToNode(c.findRole(c.Companies[0], cluster.RoleLeader))
		}
		check(attempt, status)
	}, recoveryTimeout, pollInterval)
}

// waitForUpload waits until a restore from the archive would have every acknowledged write.
func (c *testCluster) waitForUpload() {
	c.t.Helper()
	c.waitForLeaderStatus(func(t require.TestingT, status *nerovav1.NodeStatus) {
		require.NotNil(t, status.GetBackup().GetBaseTime(), status.GetStorageProblems())
		require.Zero(t, status.GetBackup().GetLagSeconds(), status.GetStorageProblems())
	})
}

// restoreFromArchive replaces every disk of the first company, and returns the output of the first node's restore.
func (c *testCluster) restoreFromArchive(generation int, flags ...string) (output string) {
	c.t.Helper()
	nodes := c.Companies[0].Nodes
	require.NoError(c.t, c.Wipe(c.newContext(), nodes...))
	for index, member := range nodes {
		arguments := []string{"backup", "restore", "--config", member.ConfigFile, "--generation", fmt.Sprint(generation)}
		if index == 0 {
			output = clustertest.RunCommand(c.t, c.Cluster, append(append(arguments, "--from-archive"), flags...)...)
		} else {
			clustertest.RunCommand(c.t, c.Cluster, arguments...)
		}
	}
	c.startAndConnect()
	return output
}

func (c *testCluster) listTimelines() []continuous.Timeline {
	var contents continuous.Contents
	output := clustertest.RunCommand(c.t, c.Cluster, "backup", "list", "--json", "--config", c.ListNodes()[0].ConfigFile)
	require.NoError(c.t, json.Unmarshal([]byte(output), &contents))
	return contents.Timelines
}

func TestRestoreKeepsThePrivateWritesThatFollowedTheBackup(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useArchive(createArchiveDirectory(t)))
	company := c.Companies[0]
	c.waitForUpload()
	c.commit(c.clients[company], client.Register(&client.Custody{Container: provedContainer}))
	later := c.commitAndRecord(client.Put("later", nil))
	c.waitForUpload()
	end := continuous.FormatTime(c.listTimelines()[0].End)
	c.commit(c.clients[company], client.Put("mistake", nil))
	c.waitForUpload()
	require.Contains(t, c.restoreFromArchive(2, "--until", end), "The last restored time is "+end)
	require.True(t, c.hasRecord(company, "later"))
	require.False(t, c.hasRecord(company, "mistake"))
	retry, err := c.clients[company].SubmitWithID(c.newContext(), later.RequestID, client.Put("later", nil))
	require.NoError(t, err)
	require.Equal(t, later.Version, retry.Results[0].Version)

	c.commit(c.clients[company], client.Put("after the restore", nil))
	c.waitForUpload()
	c.restoreFromArchive(3)
	require.True(t, c.hasRecord(company, "later"))
	require.True(t, c.hasRecord(company, "after the restore"))
	c.auditNode(company.Nodes[0])
}

func TestEmptyLedgerDoesNotReplaceTheArchivedOne(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 2, NodeCount: 1}, useArchive(createArchiveDirectory(t)))
	company, member := c.Companies[0], c.ListNodes()[0]
	c.commit(c.clients[company], client.Put("archived", nil))
	c.waitForUpload()
	require.NoError(t, c.Wipe(c.newContext(), member))
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(member.ConfigFile), "node.bootstrapped")))
	_, err := c.RunCommand(c.newContext(), "node", "bootstrap", "--config", member.ConfigFile)
	require.ErrorContains(t, err, "backup restore --from-archive")

	clustertest.RunCommand(t, c.Cluster, "backup", "restore", "--config", member.ConfigFile, "--without-backup")
	c.startAndConnect()
	c.waitForUpload()
	_, err = c.RunCommand(c.newContext(),
		"backup", "verify", "--from-archive", "--config", member.ConfigFile, "--work-directory", t.TempDir())
	require.ErrorContains(t, err, "choose with --timeline")
	c.restoreFromArchive(3, "--timeline", c.listTimelines()[0].ID)
	require.True(t, c.hasRecord(company, "archived"))
}

func TestLogIsRetainedAcrossRestartsDuringAnArchiveOutage(t *testing.T) {
	t.Parallel()
	directory := createArchiveDirectory(t)
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useArchive(directory))
	company := c.Companies[0]
	c.waitForUpload()
	require.NoError(t, os.Rename(directory, directory+"-unmounted"))
	c.putBookings(company, 0, 1000)
	require.NoError(t, c.RestartInTurn(c.newContext(), company.Nodes...)) // flushes
	c.putBookings(company, 1000, 1001)
	c.waitForLeaderStatus(func(t require.TestingT, status *nerovav1.NodeStatus) {
		require.Greater(t, status.GetBackup().GetLagSeconds(), 1.0)
		require.Contains(t, strings.Join(status.GetStorageProblems(), "\n"), "the archive lags by")
	})
	require.NoError(t, os.Rename(directory+"-unmounted", directory))
	c.waitForUpload()
	timelines := c.listTimelines()
	require.Len(t, timelines, 1)
	require.Contains(t, clustertest.RunCommand(t, c.Cluster, "backup", "verify", "--from-archive", "--audit",
		"--config", company.Nodes[0].ConfigFile, "--work-directory", t.TempDir()), "is intact")
	c.restoreFromArchive(2)
	c.requireBookings(c.clients[company], 1001)
}

func TestNodesTakeTheirLostRequestIDsFromTheArchive(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useArchive(createArchiveDirectory(t)))
	company := c.Companies[0]
	c.waitForUpload()
	first := c.commitAndRecord(client.Put("once", nil))
	c.putBookings(company, 0, 1000)
	c.waitForUpload()
	require.NoError(t, c.Stop(c.newContext(), company.Nodes...)) // flushes
	for _, member := range company.Nodes {
		clustertest.RemoveStateFiles(t, member, "plshdn")
	}
	c.startAndWaitUntilVoting(company.Nodes...)
	retry, err := c.clients[company].SubmitWithID(c.newContext(), first.RequestID, client.Put("once", nil))
	require.NoError(t, err)
	require.Equal(t, first.Version, retry.Results[0].Version)
	for _, member := range company.Nodes {
		c.auditNode(member)
	}
}

func TestWriteThatARollbackHasLostIsRestoredFromItsTimeline(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useArchive(createArchiveDirectory(t)))
	company, member := c.Companies[0], c.ListNodes()[0]
	c.waitForUpload()
	require.NoError(t, c.CopyDisk(member))
	c.commit(c.clients[company], client.Put("lost", nil))
	c.waitForUpload()
	require.NoError(t, c.CutPower(c.newContext(), member))
	require.NoError(t, c.RestoreDisk(c.newContext(), member))
	c.startAndConnect()
	require.False(t, c.hasRecord(company, "lost"))
	c.commit(c.clients[company], client.Put("after the rollback", nil))
	c.waitForUpload()

	_, err := c.RunCommand(c.newContext(),
		"backup", "verify", "--from-archive", "--config", member.ConfigFile, "--work-directory", t.TempDir())
	require.ErrorContains(t, err, "choose with --timeline")
	timelines := c.listTimelines()
	require.Len(t, timelines, 2)
	c.restoreFromArchive(2, "--timeline", timelines[0].ID)
	require.True(t, c.hasRecord(company, "lost"))
	require.False(t, c.hasRecord(company, "after the rollback"))
}

// blockingProxy forwards requests to an S3 server, except that it blocks the next one that matches a step.
type blockingProxy struct {
	server  http.Handler
	step    atomic.Pointer[backupStep]
	blocked chan struct{}
}

type backupStep struct {
	method, path string
	// isExecuted withholds only the response.
	isExecuted bool
}

func (p *blockingProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	step := p.step.Load()
	if step == nil || request.Method != step.method || !strings.Contains(request.URL.Path, step.path) ||
		!p.step.CompareAndSwap(step, nil) {
		p.server.ServeHTTP(writer, request)
		return
	}
	if step.isExecuted {
		p.server.ServeHTTP(httptest.NewRecorder(), request)
	}
	_, _ = io.Copy(io.Discard, request.Body) // Only then does the server notice a closed connection.
	p.blocked <- struct{}{}
	<-request.Context().Done()
}

func TestContinuousBackupOnS3SurvivesAKillAtEachStep(t *testing.T) {
	t.Parallel()
	endpoint, _ := s3test.StartServer(t, "ledger")
	target, err := url.Parse(endpoint)
	require.NoError(t, err)
	proxy := &blockingProxy{server: httputil.NewSingleHostReverseProxy(target), blocked: make(chan struct{}, 1)}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, func(_ *cluster.Node, text string) string {
		return text + smallSegments + fmt.Sprintf("[archive]\nurl = 's3://ledger/prefix'\nendpoint = '%s'\n"+
			"region = 'us-east-1'\ncredentials_file = '%s'\nbase_backup_interval = '1s'\nbackup_retention = '1s'\n",
			server.URL, s3test.WriteCredentials(t, "test-secret"))
	})
	company, bookingCount := c.Companies[0], 0
	c.waitForUpload()
	for _, step := range []backupStep{
		{"PUT", "/log/", false}, {"PUT", "/log/", true}, {"PUT", "/files/", true}, {"PUT", ".segment", false},
		{"PUT", "/bases/", false}, {"PUT", "/bases/", true},
		{"DELETE", "/bases/", true}, {"DELETE", "/log/", true}, {"DELETE", "/files/", true},
	} {
		archivedCount := bookingCount
		proxy.step.Store(&step)
		require.Eventually(t, func() bool {
			c.putBookings(company, bookingCount, bookingCount+50)
			bookingCount += 50
			return len(proxy.blocked) > 0
		}, recoveryTimeout, 100*time.Millisecond, step)
		<-proxy.blocked
		require.NoError(t, c.Kill(c.newContext(), company.Nodes...))
		var verified backup.Description
		require.NoError(t, json.Unmarshal([]byte(clustertest.RunCommand(t, c.Cluster, "backup", "verify", "--from-archive",
			"--json", "--config", company.Nodes[0].ConfigFile, "--work-directory", t.TempDir())), &verified))
		require.Greater(t, int(verified.PrivateSize), archivedCount, step)
		c.startAndConnect()
		c.waitForUpload()
	}
	c.putBookings(company, bookingCount, bookingCount+1)
	c.waitForUpload()
	c.restoreFromArchive(2)
	c.requireBookings(c.clients[company], bookingCount+1)
	c.auditNode(company.Nodes[1])
}
