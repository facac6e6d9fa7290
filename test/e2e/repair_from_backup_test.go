package e2e_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// TestRestoreRebuildsASegmentThatItsBackupListsAsDamaged shows that this continuous backup has the block.
func TestRunningCompanyRepairsALostBlockFromItsContinuousBackup(t *testing.T) {
	t.Parallel()
	const repairTimeout = 5 * time.Second
	archiveDirectory := createArchiveDirectory(t)
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useArchive(archiveDirectory))
	company := c.Companies[0]
	member := company.Nodes[0]
	c.waitForUpload()
	c.putBookings(company, 0, rebuiltBookingCount)
	c.waitForUpload()
	require.NoError(t, c.Stop(c.newContext(), member))
	archived, err := filepath.Glob(filepath.Join(archiveDirectory, "*", "*", "private", "0000000001-*"))
	require.NoError(t, err)
	for _, path := range archived {
		require.NoError(t, os.Remove(path))
	}
	flipBit(t, listPrivateSegments(t, member)[1])
	c.startAndWaitUntilVoting(member)
	reader := c.connectToNode(member)
	isDamaged := func() bool {
		status, err := reader.GetStatus(c.newContext())
		return err == nil && strings.Contains(strings.Join(status.GetStorageProblems(), "\n"), "await repair")
	}
	require.Eventually(t, isDamaged, recoveryTimeout, pollInterval)
	knownbug.ExpectFailure(t, func(t require.TestingT) {
		assert.Eventually(t, func() bool { return !isDamaged() }, repairTimeout, pollInterval)
	})
}
