package e2e_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

// useStoppedChain calls use with the private chain of a stopped node, and flushes it.
func (c *testCluster) useStoppedChain(member *cluster.Node, use func(*chain.Chain)) {
	settings, err := assembly.LoadSettings(member.ConfigFile, assembly.Extensions{})
	require.NoError(c.t, err)
	opened, err := settings.OpenReplicaIn(settings.GetStorageDirectory(), settings.GetStorageOptions(), nil)
	require.NoError(c.t, err)
	defer func() { require.NoError(c.t, opened.Close()) }()
	require.NoError(c.t, opened.UseStorage(func(current *storage.Storage) error {
		use(current.Private)
		return nil
	}))
	require.NoError(c.t, opened.BeginFlush()())
}

// No request commits a revision, so the test does so in the stopped nodes. It redacts no entry that a read needs.
func TestNodesCompleteARevisionAndAWipedNodeCopiesIt(t *testing.T) {
	const bookingCount = 2000
	archiveDirectory := createArchiveDirectory(t)
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, func(_ *cluster.Node, text string) string {
		return text + smallSegments + fmt.Sprintf("[archive]\nurl = '%s'\n", archiveDirectory)
	})
	company := c.Companies[0]
	c.putBookings(company, 0, bookingCount)
	for _, member := range company.Nodes {
		c.requireBookings(c.connectToNode(member), bookingCount)
	}
	require.NoError(t, c.RestartInTurn(c.newContext(), company.Nodes...)) // flushes
	listObjects := func(directory string) []string {
		paths, _ := filepath.Glob(filepath.Join(archiveDirectory, "*", "*", directory, "0000000000-*"))
		return paths
	}
	require.Eventually(t, func() bool { return len(listObjects("private")) > 0 }, recoveryTimeout, pollInterval)

	require.NoError(t, c.Stop(c.newContext(), company.Nodes...))
	var plan *chain.RevisionPlan
	for _, member := range company.Nodes {
		c.useStoppedChain(member, func(private *chain.Chain) {
			own, err := private.PlanRevision(t.Context(), 0, []chain.Redaction{{Start: 20, End: 22}}, io.Discard)
			require.NoError(t, err)
			require.True(t, plan == nil || plan.Segment == own.Segment)
			plan = own
			private.CommitRevision(plan)
		})
	}
	c.startAndWaitUntilVoting(company.Nodes...)
	require.EventuallyWithT(t, func(attempt *assert.CollectT) {
		require.Empty(attempt, listObjects("private"))
		require.Len(attempt, listObjects("private/revised"), 1)
		for _, member := range company.Nodes {
			_, err := os.Stat(filepath.Join(member.DataDirectory, "ledger", "current", "private", "revisions"))
			require.NoError(attempt, err)
		}
	}, recoveryTimeout, pollInterval)

	c.commit(c.clients[company], client.Put("recent", []byte("1")))
	replaced := c.findRole(company, cluster.RoleFollower)
	require.NoError(t, c.Wipe(c.newContext(), replaced))
	c.startAndWaitUntilVoting(replaced)
	c.requireBookings(c.connectToNode(replaced), bookingCount)
	require.NoError(t, c.Stop(c.newContext(), company.Nodes...))
	for _, member := range company.Nodes {
		c.useStoppedChain(member, func(private *chain.Chain) {
			_, err := private.Get(t.Context(), 20)
			require.ErrorIs(t, err, chain.ErrRedacted, member.Name)
		})
	}
}
