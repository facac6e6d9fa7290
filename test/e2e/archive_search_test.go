package e2e_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestFeedsResumeAtLocalEntriesWithoutTheArchive(t *testing.T) {
	archiveDirectory := createArchiveDirectory(t)
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, func(_ *cluster.Node, text string) string {
		return text + smallSegments + fmt.Sprintf("[archive]\nurl = '%s'\nlocal_size = '16KiB'\n", archiveDirectory)
	})
	company := c.Companies[0]
	member, sender := company.Nodes[0], c.clients[company]
	var registrations []*nerovav1.Transaction
	for number := range 30_001 {
		registrations = append(registrations,
			client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(number)}))
	}
	archivedPosition := c.commit(sender, registrations[:1000]...)[0].Position
	for start := 1000; start < 30_000; start += 1000 {
		c.commit(sender, registrations[start:start+1000]...)
	}
	c.putBookings(company, 0, 5000)
	c.createBackup(company, filepath.Join(t.TempDir(), "backup")) // flushes
	require.Eventually(t, func() bool {
		shared, err := os.ReadDir(filepath.Join(member.DataDirectory, "ledger", "current", "shared"))
		return err == nil && len(shared) <= 8 && len(listPrivateSegments(t, member)) <= 4
	}, recoveryTimeout, pollInterval)
	checkStatusCode := func(expected int, target string) {
		response := clustertest.RequestHTTP(t, member, company.Profile.Token, target, "")
		assert.Equal(t, expected, response.StatusCode, "%s: %.200s", target, response.Body)
	}
	require.NoError(t, c.Stop(c.newContext(), member))
	require.NoError(t, os.RemoveAll(filepath.Join(member.DataDirectory, "archive-cache")))
	require.NoError(t, os.Rename(archiveDirectory, archiveDirectory+"-unmounted"))
	require.NoError(t, c.StartAndWait(c.newContext(), member))

	movement := client.Movement(&client.Custody{Container: clustertest.FormatContainerNumber(30_000)})
	c.commit(sender, registrations[30_000])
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
