package e2e_test

import (
	"bytes"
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

func TestCompanyWithRolledBackDisksStopsAndIsRestored(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	rolledBack, other := c.Companies[0], c.Companies[1]
	target := rolledBack.Nodes[0]
	c.commit(c.clients[rolledBack], client.Register(&client.Custody{Container: provedContainer}))
	c.putBookings(rolledBack, 0, 10)
	require.NoError(t, c.CopyDisk(target))
	c.handOff(rolledBack, other)
	c.handOff(other, rolledBack)
	require.NoError(t, c.CutPower(c.newContext(), target))
	require.NoError(t, c.RestoreDisk(c.newContext(), target))
	for range 2 {
		require.NoError(t, c.Start(c.newContext(), target))
		c.requireStopAfterRollback(target)
		require.NoError(t, c.Kill(c.newContext(), target))
	}

	survivor := filepath.Join(t.TempDir(), "survivor")
	require.NoError(t, os.CopyFS(survivor, os.DirFS(filepath.Join(target.DataDirectory, "ledger"))))
	require.NoError(t, c.Wipe(c.newContext(), target))
	clustertest.RunCommand(t, c.Cluster,
		"backup", "restore", "--config", target.ConfigFile, "--generation", "2", "--from", survivor)
	c.startAndWaitUntilVoting(target)
	c.clients[rolledBack] = c.connect(rolledBack.Profile)
	c.requireBookings(c.clients[rolledBack], 10)
	c.approveNewKey()
	require.EqualValues(t, 4, c.handOff(rolledBack, other).Version)
	require.Positive(t, c.auditNode(target).UnopenedAnchorCount)
}

func (c *testCluster) requireStopAfterRollback(target *cluster.Node) {
	require.Eventually(c.t, func() bool { return bytes.Contains(c.readFiles(target.LogFile), []byte("were rolled back")) },
		recoveryTimeout, 20*time.Millisecond)
	require.NoError(c.t, os.Truncate(target.LogFile, 0))
	for path, body := range map[string]string{
		"/readyz": "", "/v1/records/any": "", "/v1/submit": `{"transactions":[{"put":{"key":"any","value":1}}]}`,
	} {
		response := clustertest.RequestHTTP(c.t, target, target.Company.Profile.Token, path, body)
		require.Equal(c.t, http.StatusServiceUnavailable, response.StatusCode, path)
	}
}

func TestCompanyWithRolledBackDisksResumesWithoutABackup(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 3}, useDefaultConfig)
	rolledBack, other := c.Companies[0], c.Companies[1]
	anchoredPosition := c.commit(c.clients[rolledBack], client.Put("anchored", nil))[0].Position
	c.commit(c.clients[rolledBack], client.Register(&client.Custody{Container: provedContainer}))
	c.putBookings(rolledBack, 0, 10)
	require.NoError(t, c.CopyDisk(rolledBack.Nodes...))
	lostPosition := c.commit(c.clients[rolledBack], client.Put("lost", nil))[0].Position
	c.handOff(rolledBack, other)
	c.handOff(other, rolledBack)

	// The second rollback loses generation 2, which must not be used again.
	for _, generation := range []string{".2:", ".3:"} {
		require.NoError(t, c.CutPower(c.newContext(), rolledBack.Nodes...))
		require.NoError(t, c.RestoreDisk(c.newContext(), rolledBack.Nodes...))
		require.NoError(t, c.CopyDisk(rolledBack.Nodes...))
		require.NoError(t, c.Start(c.newContext(), rolledBack.Nodes...))
		for _, target := range rolledBack.Nodes {
			c.requireStopAfterRollback(target)
		}
		require.Contains(t, c.runAs(rolledBack, "status"), "were rolled back")
		c.runAs(rolledBack, "node", "resume-company", "--accept-lost-writes")

		sender := c.connect(rolledBack.Profile)
		c.clients[rolledBack] = sender
		position := c.commit(sender, client.Put("later", nil))[0].Position
		require.Contains(t, position, generation)
		c.requireBookings(sender, 10)
		_, err := sender.GetEntry(c.newContext(), &nerovav1.GetEntryRequest{Position: lostPosition})
		require.ErrorContains(t, err, "names generation")
		_, err = sender.ListEntries(c.newContext(), &nerovav1.ListEntriesRequest{After: lostPosition})
		require.ErrorContains(t, err, "names generation")
		page, err := sender.ListEntries(c.newContext(), &nerovav1.ListEntriesRequest{After: anchoredPosition})
		require.NoError(t, err)
		var positions []string
		for _, entry := range page.Entries {
			_, err = sender.ListEntries(c.newContext(), &nerovav1.ListEntriesRequest{After: entry.Position})
			require.NoError(t, err, entry.Position)
			positions = append(positions, entry.Position)
		}
		require.Contains(t, positions, position)
		require.NotContains(t, positions, lostPosition)
		lostPosition = position
	}
	c.approveNewKey()
	require.EqualValues(t, 4, c.handOff(rolledBack, other).Version)
	for _, target := range rolledBack.Nodes {
		require.Positive(t, c.auditNode(target).UnopenedAnchorCount)
	}
}

// The three rolled-back companies are a quorum, and could decide the lost slots again among themselves.
func TestRolledBackCompaniesSignNothingBeforeADistantOneHasAnswered(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	intact := c.Companies[3]
	rolledBack := c.ListOtherNodes(intact.Nodes)
	register := func(container string) *nerovav1.Transaction {
		return client.Register(&client.Custody{Container: container, AsMarked: true})
	}
	require.NoError(t, c.CopyDisk(rolledBack...))
	for index, company := range c.Companies {
		c.commit(c.clients[company], register(fmt.Sprint("LOST", index)))
	}
	require.NoError(t, c.CutPower(c.newContext(), rolledBack...))
	require.NoError(t, c.RestoreDisk(c.newContext(), rolledBack...))
	clustertest.RunCommand(t, c.Cluster,
		"cluster", "fault", "delay", intact.Name, "--delay", "300ms", "--dir", c.Directory)
	require.NoError(t, c.Start(c.newContext(), rolledBack...))
	for index, target := range rolledBack {
		require.NoError(t, c.connectToNode(target).SubmitAsync(client.NewRequestID(),
			[]*nerovav1.Transaction{register(fmt.Sprint("FORK", index))}, func(response *nerovav1.SubmitResponse, _ error) {
				assert.NotEqual(t, nerovav1.Status_COMMITTED, response.GetStatus())
			}))
	}
	for _, target := range rolledBack {
		c.requireStopAfterRollback(target)
	}
	c.runAs(c.Companies[0], "node", "resume-company", "--accept-lost-writes", "--offline", "--generation", "5")
	require.Contains(t, c.commit(c.connectToNode(rolledBack[0]), client.Put("later", nil))[0].Position, ".5:")
}
