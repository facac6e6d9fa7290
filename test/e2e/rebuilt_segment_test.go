package e2e_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
