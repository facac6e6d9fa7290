package e2e_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/archive/s3test"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestRestoreFromALedgerRebuildsALostSegmentFromTheContinuousBackup(t *testing.T) {
	t.Parallel()
	for _, isSealed := range []bool{false, true} {
		archiveDirectory := createArchiveDirectory(t)
		editConfig := func(member *cluster.Node, text string) string {
			if text = useArchive(archiveDirectory)(member, text); !isSealed {
				text = strings.Replace(text, smallSegments, "\n", 1)
			}
			return text
		}
		c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, editConfig)
		company, oldDirectory := c.Companies[0], filepath.Join(t.TempDir(), "old")
		member, bookingCount := company.Nodes[0], 3000
		c.waitForUpload()
		c.putBookings(company, 0, bookingCount)
		c.waitForUpload()
		require.NoError(t, c.Stop(c.newContext(), member))
		segments := listPrivateSegments(t, member)
		if isSealed {
			archived, err := filepath.Glob(filepath.Join(archiveDirectory, "*", company.Name, "private"))
			require.NoError(t, err)
			flipBit(t, segments[1])
			for _, path := range append(archived, segments[0]) {
				require.NoError(t, os.RemoveAll(path))
			}
		} else {
			require.Len(t, segments, 1)
			flipBit(t, segments[0])
		}
		require.NoError(t, os.Rename(member.DataDirectory, oldDirectory))
		require.NoError(t, c.Wipe(c.newContext(), member))

		clustertest.RunCommand(t, c.Cluster,
			"backup", "restore", "--config", member.ConfigFile, "--from", filepath.Join(oldDirectory, "ledger"))
		c.startAndWaitUntilVoting(member)
		c.requireBookings(c.connect(company.Profile), bookingCount)
		c.auditNode(member)
	}
}

func TestRestoreRepairsTheActiveSegmentOfABackupFromItsSealedCopy(t *testing.T) {
	t.Parallel()
	for _, disablesBackup := range []bool{false, true} {
		const bookingCount = 1000
		archiveDirectory, backup := createArchiveDirectory(t), filepath.Join(t.TempDir(), "backup")
		c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, func(member *cluster.Node, text string) string {
			return strings.Replace(useArchive(archiveDirectory)(member, text), "64KiB", "512KiB", 1) +
				fmt.Sprintf("local_size = '16KiB'\ndisable_backup = %t\n", disablesBackup)
		})
		company := c.Companies[0]
		member := company.Nodes[0]
		c.putBookings(company, 0, bookingCount)
		c.createBackup(company, backup)
		c.putBookings(company, bookingCount, 10*bookingCount)
		require.NoError(t, c.RestartInTurn(c.newContext(), member)) // flushes
		require.Eventually(t, func() bool {
			archived, _ := filepath.Glob(filepath.Join(archiveDirectory, "*", "*", "private", "0000000000-*.segment"))
			return len(archived) > 0
		}, recoveryTimeout, pollInterval)
		require.NoError(t, c.Wipe(c.newContext(), member))
		flipBit(t, filepath.Join(backup, "current", "private", "0000000000.segment"))

		clustertest.RunCommand(t, c.Cluster, "backup", "restore", "--config", member.ConfigFile, "--from", backup)
		c.startAndWaitUntilVoting(member)
		c.requireBookings(c.connect(company.Profile), bookingCount)
	}
}

func TestRebuildOfALostSegmentOutlastsTheTimeoutOfItsLookup(t *testing.T) {
	t.Parallel()
	const bookingCount, delayAboveLookupTimeout = 3000, 4 * time.Second
	endpoint, _ := s3test.StartServer(t, "ledger")
	target, err := url.Parse(endpoint)
	require.NoError(t, err)
	var isRestoring atomic.Bool
	delayOnce := sync.OnceFunc(func() { time.Sleep(delayAboveLookupTimeout) })
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch isSegment := strings.HasSuffix(request.URL.Path, ".segment"); {
		case isRestoring.Load() && strings.HasSuffix(request.URL.Path, ".base"):
			delayOnce()
		case !isRestoring.Load() && isSegment && request.Method == http.MethodPut: // The archive gets no segment.
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, func(_ *cluster.Node, text string) string {
		return text + smallSegments + fmt.Sprintf(
			"[archive]\nurl = 's3://ledger'\nendpoint = '%s'\ncredentials_file = '%s'\n",
			server.URL, s3test.WriteCredentials(t, "test-secret"))
	})
	company, oldDirectory := c.Companies[0], filepath.Join(t.TempDir(), "old")
	member := company.Nodes[0]
	c.waitForUpload()
	c.putBookings(company, 0, bookingCount)
	c.waitForUpload()
	require.NoError(t, c.Stop(c.newContext(), member))
	segments := listPrivateSegments(t, member)
	flipBit(t, segments[1])
	require.NoError(t, os.Remove(segments[0]))
	require.NoError(t, os.Rename(member.DataDirectory, oldDirectory))
	require.NoError(t, c.Wipe(c.newContext(), member))

	isRestoring.Store(true)
	clustertest.RunCommand(t, c.Cluster,
		"backup", "restore", "--config", member.ConfigFile, "--from", filepath.Join(oldDirectory, "ledger"))
	c.startAndWaitUntilVoting(member)
	c.requireBookings(c.connect(company.Profile), bookingCount)
}

func TestRestoreRebuildsASegmentThatItsBackupListsAsDamaged(t *testing.T) {
	t.Parallel()
	const bookingCount = 3000
	archiveDirectory := createArchiveDirectory(t)
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useArchive(archiveDirectory))
	company, backup := c.Companies[0], filepath.Join(t.TempDir(), "backup")
	member := company.Nodes[0]
	c.waitForUpload()
	c.putBookings(company, 0, bookingCount)
	c.waitForUpload()
	require.NoError(t, c.Stop(c.newContext(), member))
	archived, err := filepath.Glob(filepath.Join(archiveDirectory, "*", company.Name, "private", "*"))
	require.NoError(t, err)
	for _, path := range archived {
		require.NoError(t, os.Remove(path))
	}
	flipBit(t, listPrivateSegments(t, member)[1])
	c.startAndWaitUntilVoting(member)
	require.Len(t, c.createBackup(company, backup).DamagedSegmentDigests, 1)
	require.NoError(t, c.Wipe(c.newContext(), member))

	clustertest.RunCommand(t, c.Cluster, "backup", "restore", "--config", member.ConfigFile, "--from", backup)
	c.startAndWaitUntilVoting(member)
	c.requireBookings(c.connect(company.Profile), bookingCount)
}

const rebuiltBookingCount = 3000

func TestRestoreRebuildsAListedSegmentBesideOneThatIsLostForGood(t *testing.T) {
	t.Parallel()
	c, isReplaced := restoreBesideALostSegment(t, func(path string) { flipBit(t, path) })
	require.True(t, isReplaced)
	c.startAndWaitUntilVoting(c.ListNodes()...)
	c.requireBookings(c.connect(c.Companies[0].Profile), rebuiltBookingCount)
}

func TestRestoreRebuildsAListedSegmentBesideALostFile(t *testing.T) {
	t.Parallel()
	removeFile := func(path string) { require.NoError(t, os.Remove(path)) }
	_, isReplaced := restoreBesideALostSegment(t, removeFile, "--accept-lost-segments")
	require.True(t, isReplaced)
}

// restoreBesideALostSegment passes the first private segment to loseSegment before the company has an archive. It then
// damages one that the continuous backup can rebuild, and restores a backup that lists both.
// isReplaced reports whether the restored file of that second segment differs from the damaged one.
func restoreBesideALostSegment(
	t *testing.T, loseSegment func(path string), flags ...string,
) (c *testCluster, isReplaced bool) {
	const bookingCount = rebuiltBookingCount
	archiveDirectory := createArchiveDirectory(t)
	c = startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useSmallSegments)
	company, backup := c.Companies[0], filepath.Join(t.TempDir(), "backup")
	member := company.Nodes[0]
	c.putBookings(company, bookingCount, bookingCount+1000)
	require.NoError(t, c.Stop(c.newContext(), member))
	earlierSegments := listPrivateSegments(t, member)
	loseSegment(earlierSegments[0])
	text, err := os.ReadFile(member.ConfigFile)
	require.NoError(t, err)
	text = fmt.Appendf(text, "[archive]\nurl = '%s'\n", archiveDirectory)
	require.NoError(t, os.WriteFile(member.ConfigFile, text, 0o600))
	c.startAndWaitUntilVoting(member)
	c.clients[company] = c.connect(company.Profile)
	c.waitForUpload()
	c.putBookings(company, 0, bookingCount)
	c.waitForUpload()
	require.NoError(t, c.Stop(c.newContext(), member))
	number := len(earlierSegments) + 1
	archived, err := filepath.Glob(filepath.Join(archiveDirectory, "*", "*", "private", fmt.Sprintf("%010d-*", number)))
	require.NoError(t, err)
	for _, path := range archived {
		require.NoError(t, os.Remove(path))
	}
	path := filepath.Join(filepath.Dir(earlierSegments[0]), fmt.Sprintf("%010d.segment", number))
	flipBit(t, path)
	damaged, err := os.ReadFile(path)
	require.NoError(t, err)
	c.startAndWaitUntilVoting(member)
	require.Len(t, c.createBackup(company, backup).DamagedSegmentDigests, 2)
	require.NoError(t, c.Wipe(c.newContext(), member))

	arguments := append([]string{"backup", "restore", "--config", member.ConfigFile, "--from", backup}, flags...)
	clustertest.RunCommand(t, c.Cluster, arguments...)
	restored, err := os.ReadFile(path)
	require.NoError(t, err)
	return c, !bytes.Equal(damaged, restored)
}

func TestRestoreFromTheArchiveRebuildsALostSegmentFromAnEarlierTimeline(t *testing.T) {
	t.Parallel()
	archiveDirectory := createArchiveDirectory(t)
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useArchive(archiveDirectory))
	company := c.Companies[0]
	c.waitForUpload()
	c.putBookings(company, 0, rebuiltBookingCount)
	c.waitForUpload()
	c.restoreFromArchive(2)
	c.putBookings(company, rebuiltBookingCount, rebuiltBookingCount+10)
	c.waitForUpload()
	require.NoError(t, c.Stop(c.newContext(), company.Nodes...))
	require.Len(t, c.listTimelines(), 2)
	archived, err := filepath.Glob(filepath.Join(archiveDirectory, "*", "*", "private", "0000000001-*.segment"))
	require.NoError(t, err)
	require.Len(t, archived, 1)
	require.NoError(t, os.Remove(archived[0]))

	c.restoreFromArchive(3)
	c.requireBookings(c.clients[company], rebuiltBookingCount+10)
}
