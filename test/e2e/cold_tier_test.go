package e2e_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage/archive/s3test"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/internal/testing/history"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// archiveProxy passes requests to a real S3 server.
type archiveProxy struct {
	// settings are those of node.toml for this archive.
	settings  string
	readCount atomic.Int64
	// isHung holds every request.
	isHung atomic.Bool
}

func startArchiveProxy(t *testing.T) *archiveProxy {
	endpoint, _ := s3test.StartServer(t)
	target, err := url.Parse(endpoint)
	require.NoError(t, err)
	proxy, forwarder := &archiveProxy{}, httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for proxy.isHung.Load() && timing.Sleep(t.Context(), pollInterval) {
		}
		if request.Method != http.MethodPut {
			proxy.readCount.Add(1)
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	proxy.settings = smallSegments + fmt.Sprintf("[archive]\nurl = 's3://%s'\nendpoint = '%s'\nregion = 'us-east-1'\n"+
		"credentials_file = '%s'\nlocal_size = '16KiB'\nlocal_index_size = '32KiB'\n",
		s3test.Bucket, server.URL, s3test.WriteCredentials(t, s3test.Secret))
	return proxy
}

func (p *archiveProxy) editConfig(_ *cluster.Node, text string) string { return text + p.settings }

// waitUntilIdle returns once the nodes have sent no request for longer than their intervals of maintenance.
func (p *archiveProxy) waitUntilIdle(t *testing.T) {
	require.Eventually(t, func() bool { return p.readCount.Swap(0) == 0 }, recoveryTimeout, 3*time.Second)
}

// hasPurged reports whether every node has purged the rows of keyspaces that were written up to index.
func hasPurged(t *testing.T, company *cluster.Company, keyspaces string, index uint64) bool {
	for _, member := range company.Nodes {
		manifest, err := lsm.ReadManifest(vfs.Default, filepath.Join(member.DataDirectory, "ledger", "current", "tables"))
		require.NoError(t, err)
		for _, keyspace := range []byte(keyspaces) {
			if manifest.GetPurgeMark(keyspace).End <= index {
				return false
			}
		}
	}
	return true
}

// ageRecords writes other records until all present ones are only in the archive.
func (c *testCluster) ageRecords(company *cluster.Company) {
	const firstIndex, stepCount = 1_000_000, 300
	lastIndex := c.putBookings(company, firstIndex, firstIndex+1)[0].Version % 1e14
	deadline := time.Now().Add(recoveryTimeout)
	for start := firstIndex + int(lastIndex); !hasPurged(c.t, company, "ph", lastIndex); start += stepCount {
		require.True(c.t, time.Now().Before(deadline), "the nodes have not purged entry %d", lastIndex)
		c.putBookings(company, start, start+stepCount)
		time.Sleep(200 * time.Millisecond)
	}
}

func (c *testCluster) listValues(reader *client.Client, prefix string) (values []string) {
	page, err := reader.ListRecords(c.newContext(), &nerovav1.ListRecordsRequest{Prefix: prefix, Linearizable: true})
	require.NoError(c.t, err)
	for _, record := range page.Records {
		values = append(values, string(record.Value))
	}
	return values
}

func TestArchivedIndexServesReadsWritesReplacementAndRestore(t *testing.T) {
	proxy := startArchiveProxy(t)
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, proxy.editConfig)
	company := c.Companies[0]
	writer := c.clients[company]
	old := c.commit(writer, client.Put("old/a", []byte("1")), client.Put("old/b", []byte("2")),
		client.Put("old/c", []byte("3")), client.Put("old/d", []byte("4")), client.Put("old/d", []byte("5")))
	c.putBookings(company, 0, 2000)
	c.ageRecords(company)

	// A replaced node copies no old row, and needs two requests for one.
	replaced := c.findRole(company, cluster.RoleFollower)
	require.NoError(t, c.Wipe(c.newContext(), replaced))
	c.startAndWaitUntilVoting(replaced)
	proxy.waitUntilIdle(t)
	require.True(t, hasPurged(t, company, "ph", old[4].Version))
	require.NoError(t, c.RestartInTurn(c.newContext(), replaced)) // empties the caches
	proxy.waitUntilIdle(t)
	reader := c.connectToNode(replaced)
	record, err := reader.GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: "old/d"})
	require.NoError(t, err)
	require.Equal(t, "5", string(record.Value))
	require.Contains(t, []int64{1, 2}, proxy.readCount.Load()) // The node may have all of a segment this small.

	stale, err := writer.Start(c.newContext(), client.PutIfVersion("old/a", []byte("0"), 0)).Wait()
	require.NoError(t, err)
	require.Equal(t, "version_mismatch", stale.Code)
	c.commit(writer, client.PutIfVersion("old/a", []byte("10"), old[0].Version), client.Delete("old/b"),
		client.Increment(&nerovav1.Increment{Key: "old/c", By: 27}), client.Put("old/d", []byte("6")))
	c.ageRecords(company)
	requireRecords := func(reader *client.Client) {
		require.Equal(t, []string{"10", "30", "6"}, c.listValues(reader, "old/"))
		versions, err := reader.ListRecordVersions(c.newContext(), &nerovav1.ListRecordVersionsRequest{Key: "old/d"})
		require.NoError(t, err)
		require.Len(t, versions.Versions, 3)
		c.requireBookings(reader, 2000)
	}
	requireRecords(reader)
	c.auditNode(replaced)

	directory := filepath.Join(t.TempDir(), "backup")
	c.createBackup(company, directory)
	clustertest.RunCommand(t, c.Cluster, "backup", "verify", "--audit", "--config", replaced.ConfigFile, directory)
	// The archive receives rows that the restore must not see.
	c.commit(writer, client.Put("old/e", []byte("7")), client.Delete("old/d"))
	c.ageRecords(company)
	require.NoError(t, c.Wipe(c.newContext(), company.Nodes...))
	source := []string{"--from", directory}
	for _, member := range company.Nodes {
		clustertest.RunCommand(t, c.Cluster,
			append([]string{"backup", "restore", "--config", member.ConfigFile, "--generation", "2"}, source...)...)
		source = nil
	}
	c.startAndWaitUntilVoting(company.Nodes...)
	c.clients[company] = c.connect(company.Profile)
	c.ageRecords(company)
	requireRecords(c.clients[company])
	c.auditNode(replaced)
}

func TestHungArchiveDelaysOnlyTheWritesThatNeedIt(t *testing.T) {
	proxy := startArchiveProxy(t)
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, proxy.editConfig)
	company := c.Companies[0]
	writer := c.clients[company]
	old := c.commit(writer, client.Put("old/a", []byte("1")), client.Put("old/b", []byte("2")))
	c.ageRecords(company)
	require.NoError(t, c.RestartInTurn(c.newContext(), company.Nodes...)) // empties the caches
	recent := c.commit(writer, client.Put("recent", []byte("1")))[0]

	proxy.isHung.Store(true)
	writer = c.connect(company.Profile)
	delayed := []*client.Future{
		writer.Start(c.newContext(), client.PutIfVersion("old/a", []byte("10"), old[0].Version)),
		writer.Start(c.newContext(), client.Increment(&nerovav1.Increment{Key: "old/b", By: 18})),
	}
	// The SDK batches these with the delayed ones.
	for _, future := range []*client.Future{
		writer.Start(c.newContext(), client.PutIfVersion("recent", []byte("2"), recent.Version)),
		writer.Start(c.newContext(), client.Put("old/c", []byte("30"))),
		writer.Start(c.newContext(), client.PutIfVersion("~new", []byte("1"), 0)),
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
	proxy.isHung.Store(false)
	for _, future := range delayed {
		_, err := future.Wait()
		require.NoError(t, err)
	}
	require.Equal(t, []string{"10", "20", "30"}, c.listValues(writer, "old/"))
}

func TestPromisesHoldWhileIndexesAreArchived(t *testing.T) {
	directory := createArchiveDirectory(t)
	c := startTestCluster(t, getFlagSpec(), func(_ *cluster.Node, text string) string {
		return text + fmt.Sprintf("\n[archive]\nurl = '%s'\nlocal_index_size = '16KiB'\n", directory)
	})
	// Other records displace the checker's from the local disks every few seconds.
	var writers sync.WaitGroup
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer writers.Wait()
	defer cancel()
	for _, writer := range c.clients {
		writers.Go(func() {
			for index := 0; timing.Sleep(ctx, 2*time.Millisecond); index++ {
				writer.Start(ctx, client.Put(fmt.Sprint("other/", index), []byte("1")))
			}
		})
	}
	c.checkHistory(history.Options{Faults: strings.Fields("kill-leader power-loss wipe-minority restore-old-disk")})
	require.True(t, slices.ContainsFunc(c.Companies,
		func(company *cluster.Company) bool { return hasPurged(t, company, "p", 0) }))
}

// Apply would read the entry of an increment without its value, which may be in the archive.
func TestIncrementsWhoseValuesDoNotFitAreRefusedOrSplit(t *testing.T) {
	directory := createArchiveDirectory(t)
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, func(_ *cluster.Node, text string) string {
		return text + fmt.Sprintf("\n[archive]\nurl = '%s'\n", directory)
	})
	writer := c.clients[c.Companies[0]]
	c.commit(writer, client.Put("large", fmt.Appendf(nil, `{"count":0,"notes":"%s"}`, strings.Repeat("x", 16_000))))
	increment := client.Increment(&nerovav1.Increment{Key: "large", Field: "count", By: 1})
	increments := slices.Repeat([]*nerovav1.Transaction{increment}, 1200)
	_, err := writer.Submit(c.newContext(), increments...)
	require.ErrorContains(t, err, "with the incremented values")

	batcher := c.connect(c.Companies[0].Profile)
	var futures []*client.Future
	for _, transaction := range increments {
		futures = append(futures, batcher.Start(c.newContext(), transaction))
	}
	for _, future := range futures {
		_, err := future.Wait()
		require.NoError(t, err)
	}
	require.Equal(t, []int64{1201}, c.commit(writer, increment)[0].Numbers)
}
