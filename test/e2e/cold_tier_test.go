package e2e_test

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/backup/continuous"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage/archive/s3test"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/internal/testing/history"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const frequentExports = "export_interval = '1s'\n"

func useColdTier(directory, settings string) func(*cluster.Node, string) string {
	return func(member *cluster.Node, text string) string {
		return useArchive(directory)(member, text) + frequentExports + settings
	}
}

// waitUntilRowsAreCold returns once the first company's nodes have purged all present rows.
func (c *testCluster) waitUntilRowsAreCold() {
	c.t.Helper()
	clustertest.WaitUntilRowsAreCold(c.t, c.clients[c.Companies[0]], c.Companies[0].Nodes...)
}

func (c *testCluster) listOldValues(reader *client.Client) (values []string) {
	page, err := reader.ListRecords(c.newContext(), &nerovav1.ListRecordsRequest{Prefix: "old/", Linearizable: true})
	require.NoError(c.t, err)
	for _, record := range page.Records {
		values = append(values, string(record.Value))
	}
	return values
}

func (c *testCluster) putOldRecords() []*nerovav1.Result {
	return c.commit(c.clients[c.Companies[0]], client.Put("old/a", []byte("1")), client.Put("old/b", []byte("2")),
		client.Put("old/c", []byte("3")), client.Put("old/d", []byte("4")), client.Put("old/d", []byte("5")))
}

func TestColdRowsServeReadsWritesAnEmptyNodeAndRestores(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useColdTier(createArchiveDirectory(t), ""))
	company := c.Companies[0]
	writer, old := c.clients[company], c.putOldRecords()
	registration := client.Register(&client.Custody{Container: provedContainer})
	registered, err := writer.SubmitWithID(c.newContext(), "undated", registration)
	require.NoError(t, err)
	refused := &nerovav1.SubmitRequest{RequestId: "refused", FinalRefusal: true, Transactions: []*nerovav1.Transaction{
		client.Remark(&client.Custody{Container: provedContainer, Remark: "x", Readers: []string{"unknown"}}),
	}}
	_, refusal := writer.SubmitRequest(c.newContext(), refused)
	require.ErrorContains(t, refusal, "this refusal is final")
	c.waitUntilRowsAreCold()

	replaced := c.findRole(company, cluster.RoleFollower)
	require.NoError(t, c.Wipe(c.newContext(), replaced))
	c.startAndWaitUntilVoting(replaced)
	writer = c.connectToNode(replaced)
	stale, err := writer.Start(c.newContext(), client.PutIfVersion("old/a", []byte("0"), 0)).Wait()
	require.NoError(t, err)
	require.Equal(t, "version_mismatch", stale.Code)
	c.commit(writer, client.PutIfVersion("old/a", []byte("10"), old[0].Version), client.Delete("old/b"),
		client.Increment(&nerovav1.Increment{Key: "old/c", By: 27}), client.Put("old/d", []byte("6")))
	c.waitUntilRowsAreCold()
	requireRows := func(reader *client.Client) {
		require.Equal(t, []string{"10", "30", "6"}, c.listOldValues(reader))
		versions, err := reader.ListRecordVersions(c.newContext(), &nerovav1.ListRecordVersionsRequest{Key: "old/d"})
		require.NoError(t, err)
		require.Len(t, versions.Versions, 3)
		retry, err := reader.SubmitWithID(c.newContext(), "undated", registration)
		require.NoError(t, err)
		require.Equal(t, registered.Results[0].Position, retry.Results[0].Position)
		_, err = reader.GetRequest(c.newContext(), &nerovav1.GetRequestRequest{RequestId: "refused"})
		require.ErrorContains(t, err, "finally refused")
	}
	requireRows(writer)
	c.auditNode(replaced)

	directory := filepath.Join(t.TempDir(), "backup")
	c.createBackup(company, directory)
	clustertest.RunCommand(t, c.Cluster, "backup", "verify", "--audit", "--config", replaced.ConfigFile, directory)
	c.waitForUpload()
	end := continuous.FormatTime(c.listTimelines()[0].End)
	// The archive receives rows that the restore must not see.
	c.commit(writer, client.Put("old/e", []byte("7")), client.Delete("old/d"))
	c.waitUntilRowsAreCold()
	c.restoreFromArchive(2, "--until", end)
	requireRows(c.clients[company])
	c.waitUntilRowsAreCold()
	requireRows(c.clients[company])
	c.auditNode(replaced)
}

func TestReadReplicaPurgesAndServesColdRows(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useColdTier(createArchiveDirectory(t), ""))
	sender, old := c.clients[c.Companies[0]], c.putOldRecords()
	c.waitUntilRowsAreCold()
	added, err := c.CreateNode(c.Companies[0].Name)
	require.NoError(t, err)
	settings, err := added.Company.Files.FindNode(added.Name)
	require.NoError(t, err)
	require.NoError(t, c.Start(c.newContext(), added))
	c.runAs(added.Company, "node", "add", added.Name, settings.GetCompanyAddress(), "--read-only", "--wait")

	reader := c.connectToNode(added)
	c.commit(reader, client.PutIfVersion("old/a", []byte("10"), old[0].Version))
	clustertest.WaitUntilRowsAreCold(t, sender, added)
	require.Equal(t, []string{"10", "2", "3", "5"}, c.listOldValues(reader))
}

func TestLostTablesAreWrittenAgainAndUnusedOnesDeleted(t *testing.T) {
	t.Parallel()
	directory := createArchiveDirectory(t)
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3},
		useColdTier(directory, "base_backup_interval = '1s'\nbackup_retention = '1s'\n"))
	listObjects := func(pattern string) []string {
		paths, err := filepath.Glob(filepath.Join(directory, "*", "*", "cold", pattern))
		require.NoError(t, err)
		return paths
	}
	c.putOldRecords()
	c.waitUntilRowsAreCold()
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	c.createBackup(c.Companies[0], backupDirectory)
	for _, path := range listObjects("*.table") {
		require.NoError(t, os.WriteFile(path, []byte("corrupt"), 0o600))
	}
	damagedPaths := listObjects("*.table")
	require.NotEmpty(t, damagedPaths)
	follower := c.connectToNode(c.findRole(c.Companies[0], cluster.RoleFollower))
	require.Equal(t, []string{"1", "2", "3", "5"}, c.listOldValues(follower))
	versions, err := follower.ListRecordVersions(c.newContext(), &nerovav1.ListRecordVersionsRequest{Key: "old/d"})
	require.NoError(t, err)
	require.Len(t, versions.Versions, 2)

	isStored := func(path string) bool { return slices.Contains(damagedPaths, path) }
	for ctx := c.newContext(); slices.ContainsFunc(listObjects("*.table"), isStored); {
		c.commit(follower, client.Put("later", nil))
		require.True(t, timing.Sleep(ctx, pollInterval), "the archive still has one of %q", damagedPaths)
	}
	require.Equal(t, []string{"1", "2", "3", "5"}, c.listOldValues(follower))

	// The backup names the deleted tables.
	nodes, source := c.Companies[0].Nodes, []string{"--from", backupDirectory}
	clustertest.RunCommand(t, c.Cluster, "backup", "verify", "--audit", "--config", nodes[0].ConfigFile, backupDirectory)
	require.NoError(t, c.Wipe(c.newContext(), nodes...))
	for _, member := range nodes {
		arguments := []string{"backup", "restore", "--config", member.ConfigFile, "--generation", "2"}
		clustertest.RunCommand(t, c.Cluster, append(arguments, source...)...)
		source = nil
	}
	c.startAndConnect()
	require.Equal(t, []string{"1", "2", "3", "5"}, c.listOldValues(c.clients[c.Companies[0]]))
	c.auditNode(nodes[1])
}

// startArchiveProxy returns the settings of an archive on a real S3 server, whose requests wait while isHung is set.
func startArchiveProxy(t *testing.T, isHung *atomic.Bool) string {
	endpoint, _ := s3test.StartServer(t, "ledger")
	target, err := url.Parse(endpoint)
	require.NoError(t, err)
	forwarder := httputil.NewSingleHostReverseProxy(target)
	forwarder.ErrorLog = log.New(io.Discard, "", 0) // The nodes abandon the requests that wait.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for isHung.Load() && timing.Sleep(t.Context(), pollInterval) {
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return fmt.Sprintf("\n[archive]\nurl = 's3://ledger'\nendpoint = '%s'\nregion = 'us-east-1'\n"+
		"credentials_file = '%s'\n", server.URL, s3test.WriteCredentials(t, "test-secret"))
}

func TestHungArchiveRefusesOnlyTheWritesThatNeedIt(t *testing.T) {
	t.Parallel()
	var isHung atomic.Bool
	settings := startArchiveProxy(t, &isHung) + frequentExports
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3},
		func(_ *cluster.Node, text string) string { return text + settings })
	company, old := c.Companies[0], c.putOldRecords()
	c.waitUntilRowsAreCold()

	isHung.Store(true)
	require.NoError(t, c.RestartInTurn(c.newContext(), company.Nodes...)) // Neither a start nor a vote needs the archive.
	// A batch whose first attempt has no answer cannot be divided, so a loaded machine must not pass for a failed node.
	writer, err := client.New(company.Profile,
		client.Options{RequestTimeout: recoveryTimeout, SilenceTimeout: recoveryTimeout})
	require.NoError(t, err)
	defer writer.Close()
	recent := c.commit(writer, client.Put("recent", []byte("1")))[0]
	delayed := []*client.Future{
		writer.Start(c.newContext(), client.PutIfVersion("old/a", []byte("10"), old[0].Version)),
		writer.Start(c.newContext(), client.Increment(&nerovav1.Increment{Key: "old/b", By: 18})),
	}
	// The SDK batches these with the delayed ones.
	for _, future := range []*client.Future{
		writer.Start(c.newContext(), client.PutIfVersion("recent", []byte("2"), recent.Version)),
		writer.Start(c.newContext(), client.Put("old/c", []byte("30"))),
		writer.Start(c.newContext(), client.PutIfVersion("new", []byte("1"), 0)),
	} {
		result, err := future.Wait()
		require.NoError(t, err)
		require.Equal(t, nerovav1.Status_COMMITTED, result.Status)
	}
	for _, future := range delayed {
		select {
		case <-future.Done():
			require.Fail(t, "a write that needs an archived row has ended")
		default:
		}
	}
	isHung.Store(false)
	for _, future := range delayed {
		_, err := future.Wait()
		require.NoError(t, err)
	}
	require.Equal(t, []string{"10", "20", "30", "5"}, c.listOldValues(writer))
}

func TestPromisesHoldWhileRowsAreExported(t *testing.T) {
	c := startTestCluster(t, getFlagSpec(), useColdTier(createArchiveDirectory(t), ""))
	c.checkHistory(history.Options{Faults: strings.Fields("kill-leader power-loss wipe-minority restore-old-disk")})
	c.waitUntilRowsAreCold()
}

func TestAutomaticDisclosureIsFoundInTheColdTier(t *testing.T) {
	t.Parallel()
	directory := createArchiveDirectory(t)
	spec := cluster.Spec{CompanyCount: 2, NodeCount: 1, RuleVersion: consortium.RuleVersion6}
	c := startTestCluster(t, spec, useColdTier(directory, ""))
	holder, sender := c.clients[c.Companies[0]], c.clients[c.Companies[1]]
	c.commit(holder, client.Register(&client.Custody{Container: provedContainer}))
	remark := c.commit(sender, client.Remark(&client.Custody{Container: provedContainer, Remark: "dent"}))[0]
	request := &nerovav1.GetEntryRequest{Position: remark.Position}
	request.MinimumPosition = clustertest.WaitForDisclosures(t, sender, remark.Position)
	requireRemark := func() {
		entry, err := holder.GetEntry(c.newContext(), request)
		require.NoError(t, err)
		require.Equal(t, "dent", entry.Transaction.GetRemark().GetRemark())
	}
	requireRemark()
	c.waitUntilRowsAreCold()
	requireRemark()

	// During an outage, no read takes the row for absent, and a handoff does not need it.
	member := c.Companies[0].Nodes[0]
	require.NoError(t, c.Stop(c.newContext(), member))
	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	c.startAndWaitUntilVoting(member)
	for _, target := range []string{
		"/v1/entries/" + remark.Position, "/v1/containers/" + provedContainer + "/history", "/v1/entries?view=SHARED",
		"/v1/entries?view=EVENTS",
	} {
		response := clustertest.RequestHTTP(t, member, member.Company.Profile.Token, target, "")
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, "%s: %s", target, response.Body)
	}
	c.commit(holder, client.Handoff(&client.Custody{Container: provedContainer, To: c.Companies[1].Name, Remark: "sound"}))
	require.NoError(t, os.Rename(directory+".unmounted", directory))
	requireRemark()

	// Only the chain can supply the row now.
	require.NoError(t, c.Stop(c.newContext(), member))
	paths, err := filepath.Glob(filepath.Join(directory, "*", member.Company.Name, "cold"))
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(paths[0]))
	require.NoError(t, os.RemoveAll(filepath.Join(member.DataDirectory, "archive-cache")))
	c.startAndWaitUntilVoting(member)
	requireRemark()
}

func TestFirstExportMigratesTheDataOfEachRelease(t *testing.T) {
	t.Parallel()
	// After release 0.1.0, the first export waits until its request ids have expired.
	paths, err := filepath.Glob(filepath.Join(fixtureDirectory, "0.[2-9].0-raft.zip"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			fixture, responses := extractFixture(t, path)
			c := createOnFixture(t, fixture)
			member := c.ListNodes()[0]
			settings := fmt.Sprintf("%s\n[archive]\nurl = '%s'\n%s", c.readFiles(member.ConfigFile),
				createArchiveDirectory(t), frequentExports)
			require.NoError(t, os.WriteFile(member.ConfigFile, []byte(settings), 0o600))
			c.startAndConnect()
			c.waitUntilRowsAreCold()
			c.requireFixtureContents(responses)
			c.auditNode(member)
		})
	}
}
