package e2e_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/founding"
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
		require.NoError(t, os.Truncate(target.LogFile, 0))
		require.NoError(t, c.StartAllowingExit(c.newContext(), target))
		c.requireStopAfterRollback(target)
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

func TestRolledBackCompanyWithoutALaterBatchReusesNoRecordVersion(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	company, target := c.Companies[0], c.Companies[0].Nodes[0]
	require.NoError(t, c.CopyDisk(target))
	c.putBookings(company, 0, 100)
	lost := c.commit(c.clients[company], client.Put("lost", nil))[0]
	require.NoError(t, c.CutPower(c.newContext(), target))
	require.NoError(t, c.RestoreDisk(c.newContext(), target))
	c.startAndWaitUntilVoting(target)

	sender := c.connect(company.Profile)
	c.commit(sender, client.Register(&client.Custody{Container: provedContainer})) // The others are reachable.
	written := c.commit(sender, client.Put("written", nil))[0]
	require.Greater(t, written.Version, lost.Version)
}

func TestRolledBackParticipantSignsNothingWhileARelayHoldsALostBatch(t *testing.T) {
	t.Parallel()
	t.Run("same key", func(t *testing.T) { rollBackParticipant(t, false) })
	t.Run("rotated key", func(t *testing.T) { rollBackParticipant(t, true) })
}

func rollBackParticipant(t *testing.T, rotatesKey bool) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, ParticipantCount: 1}, useDefaultConfig)
	participant := c.Companies[4]
	target := participant.Nodes[0]
	c.commit(c.clients[participant], client.Register(&client.Custody{Container: provedContainer}))
	require.NoError(t, c.CopyDisk(target))
	if rotatesKey {
		clustertest.RunCommand(t, c.Cluster, "company", "rotate-key", "--dir", participant.Files.GetPath())
		for _, approver := range c.Companies[:3] {
			c.runAs(approver, "governance", "update-company", participant.Files.GetPath(founding.MemberFileName))
		}
	}
	voters := c.ListOtherNodes(participant.Nodes)
	require.NoError(t, c.Partition(c.newContext(), voters[:2], voters[2:]))
	movement := fmt.Sprintf(`{"timeout_ms": 1, "transactions": [{"movement": {"container": %q, "event_type": "INSP"}}]}`,
		provedContainer)
	response := clustertest.RequestHTTP(t, target, participant.Profile.Token, "/v1/submit", movement)
	require.Equal(t, http.StatusAccepted, response.StatusCode, response.Body)
	waitUntilSentToRelays := func() {
		require.Eventually(t, func() bool {
			status := clustertest.RequestHTTP(t, target, participant.Profile.Token, "/v1/status", "")
			return strings.Contains(status.Body, "through any relay")
		}, recoveryTimeout, 20*time.Millisecond)
	}
	waitUntilSentToRelays()

	// A reboot without a rollback finds the batch in the outbox.
	require.NoError(t, c.CutPower(c.newContext(), target))
	c.startAndWaitUntilVoting(target)
	waitUntilSentToRelays()

	require.NoError(t, c.CutPower(c.newContext(), target))
	require.NoError(t, c.RestoreDisk(c.newContext(), target))
	require.NoError(t, c.StartAllowingExit(c.newContext(), target))
	c.requireStopAfterRollback(target)
}

func TestRetryAfterARollbackRunsOnceIfOnlyAnUnreachableCompanyHoldsItsBatch(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, ParticipantCount: 1}, useDefaultConfig)
	relay, participant := c.Companies[0], c.Companies[4]
	target, otherVoters := participant.Nodes[0], c.ListOtherNodes(slices.Concat(relay.Nodes, participant.Nodes))
	countEntries := func(view, text string) int {
		link := "/v1/entries?page_size=10000&view=" + view
		return strings.Count(clustertest.RequestHTTP(t, relay.Nodes[0], relay.Profile.Token, link, "").Body, text)
	}
	submitRegistration := func(container string) int {
		return clustertest.RequestHTTP(t, target, participant.Profile.Token, "/v1/submit", fmt.Sprintf(
			`{"request_id": %q, "timeout_ms": 1, "transactions": [{"register": {"container": %[1]q, "as_marked": true}}]}`,
			container)).StatusCode
	}
	c.commit(c.clients[participant], client.Register(&client.Custody{Container: provedContainer}))
	require.NoError(t, c.CopyDisk(target))
	require.NoError(t, c.Partition(c.newContext(), slices.Concat(relay.Nodes, participant.Nodes), otherVoters))
	for _, container := range []string{"FIRST", "RETRIED"} {
		batchCount := countEntries("private", `"ANCHOR"`)
		require.Equal(t, http.StatusAccepted, submitRegistration(container))
		require.Eventually(t, func() bool { return countEntries("private", `"ANCHOR"`) > batchCount },
			recoveryTimeout, 20*time.Millisecond, "the relay attaches the batch")
	}
	require.NoError(t, c.CutPower(c.newContext(), target))
	require.NoError(t, c.RestoreDisk(c.newContext(), target))
	require.NoError(t, c.Stop(c.newContext(), relay.Nodes...))
	require.NoError(t, c.ClearFaults(c.newContext(), c.ListNodes()...))
	c.startAndWaitUntilVoting(target)
	require.Eventually(t, func() bool { return submitRegistration("RETRIED") == http.StatusOK },
		recoveryTimeout, 20*time.Millisecond)
	c.startAndWaitUntilVoting(relay.Nodes...)
	c.commit(c.connect(relay.Profile), client.Register(&client.Custody{Container: "LAST", AsMarked: true}))
	entryCount := countEntries("shared", `"container":"RETRIED"`)
	require.Equal(t, 1, countEntries("shared", `"container":"LAST"`))
	require.Equal(t, 1, entryCount)
	c.requireStopAfterRollback(target)
	c.auditNode(relay.Nodes[0])
}

func (c *testCluster) requireStopAfterRollback(target *cluster.Node) {
	require.Eventually(c.t, func() bool { return target.GetPID() == 0 }, recoveryTimeout, 20*time.Millisecond)
	require.Contains(c.t, target.ReadLogTail(), "were rolled back")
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
	require.NoError(t, c.StartAllowingExit(c.newContext(), rolledBack...))
	for index, target := range rolledBack {
		require.NoError(t, c.connectToNode(target).SubmitAsync(client.NewRequestID(),
			[]*nerovav1.Transaction{register(fmt.Sprint("FORK", index))}, func(response *nerovav1.SubmitResponse, _ error) {
				assert.NotEqual(t, nerovav1.Status_COMMITTED, response.GetStatus())
			}))
	}
	for _, target := range rolledBack {
		c.requireStopAfterRollback(target)
	}
}
