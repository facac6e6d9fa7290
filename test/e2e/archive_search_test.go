package e2e_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/storage/archive/s3test"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// startWithUnreachableArchive registers 30,000 containers, of which the first has archivedPosition. It then renames
// archiveDirectory with the suffix "-unmounted".
func startWithUnreachableArchive(t *testing.T) (c *testCluster, archiveDirectory, archivedPosition string) {
	archiveDirectory = createArchiveDirectory(t)
	spec := cluster.Spec{CompanyCount: 1, NodeCount: 1, Limits: clustertest.RaisedLimits}
	c = startTestCluster(t, spec, func(_ *cluster.Node, text string) string {
		return text + smallSegments + fmt.Sprintf("[archive]\nurl = '%s'\nlocal_size = '16KiB'\n", archiveDirectory)
	})
	company := c.Companies[0]
	member, sender := company.Nodes[0], c.clients[company]
	var registrations []*nerovav1.Transaction
	for number := range 30_000 {
		registrations = append(registrations,
			client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(number)}))
	}
	archivedPosition = c.commit(sender, registrations[:1000]...)[0].Position
	for start := 1000; start < 30_000; start += 1000 {
		c.commit(sender, registrations[start:start+1000]...)
	}
	c.putBookings(company, 0, 5000)
	c.createBackup(company, filepath.Join(t.TempDir(), "backup")) // flushes
	require.Eventually(t, func() bool {
		shared, err := os.ReadDir(filepath.Join(member.DataDirectory, "ledger", "current", "shared"))
		return err == nil && len(shared) <= 8 && len(listPrivateSegments(t, member)) <= 4
	}, recoveryTimeout, pollInterval)
	require.NoError(t, c.Stop(c.newContext(), member))
	require.NoError(t, os.RemoveAll(filepath.Join(member.DataDirectory, "archive-cache")))
	require.NoError(t, os.Rename(archiveDirectory, archiveDirectory+"-unmounted"))
	require.NoError(t, c.StartAndWait(c.newContext(), member))
	return c, archiveDirectory, archivedPosition
}

func TestFeedsResumeAtLocalEntriesWithoutTheArchive(t *testing.T) {
	c, archiveDirectory, archivedPosition := startWithUnreachableArchive(t)
	company := c.Companies[0]
	member, sender := company.Nodes[0], c.clients[company]
	checkStatusCode := func(expected int, target string) {
		response := clustertest.RequestHTTP(t, member, company.Profile.Token, target, "")
		assert.Equal(t, expected, response.StatusCode, "%s: %.200s", target, response.Body)
	}
	movement := client.Movement(&client.Custody{Container: clustertest.FormatContainerNumber(30_000)})
	c.commit(sender, client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(30_000)}))
	time.Sleep(5 * time.Millisecond) // The next slot has a later time.
	position := c.commit(sender, movement)[0].Position
	entry, err := sender.GetEntry(c.newContext(), &nerovav1.GetEntryRequest{Position: position})
	require.NoError(t, err)
	checkStatusCode(http.StatusOK, "/v1/entries?after="+position)
	checkStatusCode(http.StatusOK, "/v2/events?eventCreatedDateTime:gte="+entry.Time.AsTime().Format(time.RFC3339Nano))
	checkStatusCode(http.StatusServiceUnavailable, "/v1/entries?after="+archivedPosition)

	require.NoError(t, os.Rename(archiveDirectory+"-unmounted", archiveDirectory))
	page, err := sender.ListEntries(c.newContext(), &nerovav1.ListEntriesRequest{After: archivedPosition, PageSize: 1000})
	require.NoError(t, err)
	require.Equal(t, nerovav1.EntryKind_WEAVE, page.Entries[999].Kind, "the marker follows the first request")
}

func TestOnlyTheOperationsThatNeedAnUnreachableArchiveAreUnavailable(t *testing.T) {
	c, _, archivedPosition := startWithUnreachableArchive(t)
	company := c.Companies[0]
	correction := fmt.Sprintf(`{"correct": {"container": %q, "reference": %q, "seals": ["S2"]}}`,
		clustertest.FormatContainerNumber(0), archivedPosition)
	registration := fmt.Sprintf(`{"register": {"container": %q}}`, clustertest.FormatContainerNumber(40_000))
	response := clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, "/v1/submit",
		fmt.Sprintf(`{"transactions": [%s, %s, %[1]s]}`, correction, registration))
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, response.Body)
	var refusal nerovav1.Error
	require.NoError(t, protojson.Unmarshal([]byte(response.Body), &refusal))
	var indexes []uint32
	for _, listed := range refusal.InvalidTransactions {
		indexes = append(indexes, listed.Index)
	}
	require.Equal(t, []uint32{0, 2}, indexes, response.Body)
}

func TestBatchIsDividedBeforeItIsPendingIfTheArchiveHangs(t *testing.T) {
	c, archiveDirectory, archivedPosition := startWithUnreachableArchive(t)
	company := c.Companies[0]
	store := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		select {
		case <-request.Context().Done():
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(store.Close)
	require.NoError(t, c.Stop(c.newContext(), company.Nodes...))
	text, err := os.ReadFile(company.Nodes[0].ConfigFile)
	require.NoError(t, err)
	text = bytes.Replace(text, fmt.Appendf(nil, "url = '%s'", archiveDirectory), fmt.Appendf(nil,
		"url = 's3://ledger'\nendpoint = '%s'\ncredentials_file = '%s'", store.URL, s3test.WriteCredentials(t, "secret")), 1)
	require.NoError(t, os.WriteFile(company.Nodes[0].ConfigFile, text, 0o600))
	require.NoError(t, c.StartAndWait(c.newContext(), company.Nodes...))

	// The first timeout ends the node's read, and the second is longer than the wait before a request becomes pending.
	for _, timeoutMillis := range []int{1000, 20_000} {
		response := clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, "/v1/submit", fmt.Sprintf(
			`{"timeout_ms": %d, "transactions": [{"register": {"container": %q}},
				{"correct": {"container": %q, "reference": %q, "seals": ["S2"]}}]}`, timeoutMillis,
			clustertest.FormatContainerNumber(40_000), clustertest.FormatContainerNumber(0), archivedPosition))
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, response.Body)
		var refusal nerovav1.Error
		require.NoError(t, protojson.Unmarshal([]byte(response.Body), &refusal))
		require.Len(t, refusal.InvalidTransactions, 1, response.Body)
		require.EqualValues(t, 1, refusal.InvalidTransactions[0].Index)
	}
	// The refused requests have written nothing, and hold back no other.
	c.commit(c.clients[company], client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(40_000)}))
}
