package e2e_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/requestid"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// putWithID returns the position of the put.
func (c *testCluster) putWithID(sender *client.Client, requestID, key string) string {
	c.t.Helper()
	response, err := sender.SubmitWithID(c.newContext(), requestID, client.Put(key, []byte("1")))
	require.NoError(c.t, err)
	return response.Results[0].Position
}

// discardWithoutRequestIDs returns the discarded ledger of a stopped node.
func (c *testCluster) discardWithoutRequestIDs(member *cluster.Node) string {
	clustertest.RemoveStateFiles(c.t, member, "dn")
	require.NoError(c.t, storage.Discard(vfs.Default, filepath.Join(member.DataDirectory, "ledger")))
	return filepath.Join(member.DataDirectory, "ledger", "discarded-1")
}

// restoreWithoutRequestIDs calls write between a flush and a crash, and then restores the ledger without its ids.
func (c *testCluster) restoreWithoutRequestIDs(write func(*client.Client)) *client.Client {
	company := c.Companies[0]
	c.killBeforeNextFlush(company.Nodes[0], func() { write(c.connect(company.Profile)) })
	c.discardWithoutRequestIDs(company.Nodes[0])
	c.restoreFromNode(company.Nodes[0], "ledger/discarded-1")
	return c.connect(company.Profile)
}

func (c *testCluster) putUnderNewID(sender *client.Client) {
	c.putWithID(sender, client.NewRequestID(), "new")
}

func TestCompanyRebuildsTheRequestIDsThatEveryNodeHasLost(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useSmallSegments)
	company := c.Companies[0]
	sender, requests := c.connect(company.Profile), map[string]*nerovav1.Transaction{
		"shared":              client.Register(&client.Custody{Container: provedContainer}),
		client.NewRequestID(): client.Put("key", nil),
		requestid.New(time.Now().Add(720 * time.Hour)): client.Put("key", nil),
	}
	for index := range 200 { // The chain has most of these ids, and the manifest the others.
		requests[fmt.Sprintf("%0100d", index)] = client.Put("key", nil)
	}
	submitAll := func() map[string]string {
		positions := map[string]string{}
		for id, transaction := range requests {
			response, err := sender.SubmitWithID(c.newContext(), id, transaction)
			require.NoError(t, err)
			positions[id] = response.Results[0].Position
		}
		return positions
	}
	expected := submitAll()
	c.trimLogsAndStop(company)
	for _, member := range company.Nodes {
		clustertest.RemoveStateFiles(t, member, "plshdn")
	}

	c.startAndWaitUntilVoting(company.Nodes...)
	require.Equal(t, expected, submitAll())
	c.auditNode(company.Nodes[0])
	require.Contains(t, c.runAs(company, "export", "--all", "--view", "private"), "REQUEST_IDS")
}

func TestRestoreWithoutRequestIDsKeepsEveryWriteAndRepeatsNone(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useSmallSegments)
	sender, datedID := c.connect(c.Companies[0].Profile), client.NewRequestID()
	positions := map[string]string{
		"dated": c.putWithID(sender, datedID, "dated"), "undated": c.putWithID(sender, "undated", "undated"),
	}
	c.putWithID(sender, "first", "repeated")
	var callCount int
	reader := c.restoreWithoutRequestIDs(func(sender *client.Client) {
		callCount++
		c.putWithID(sender, "undated", "undated")
		c.putWithID(sender, datedID, "dated")
		for index := range 3 {
			key := fmt.Sprint("new/", callCount, "/", index)
			positions[key] = c.putWithID(sender, key, key)
		}
		// The crash directly follows a request that differs from an earlier one only in its id.
		positions["repeated"] = c.putWithID(sender, fmt.Sprint("second", callCount), "repeated")
	})

	require.Equal(t, positions["dated"], c.putWithID(reader, datedID, "dated"))
	require.Equal(t, positions["undated"], c.putWithID(reader, "undated", "undated"))
	for key, expected := range positions {
		record, err := reader.GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: key, Linearizable: true})
		require.NoError(t, err, key)
		require.Equal(t, expected, record.GetPosition(), key)
	}
	require.NotEqual(t, positions["undated"], c.putWithID(reader, "another undated", "undated"))
}

func TestLostIDsOfAnHourAndAMonthAheadRefuseNoNewWrite(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useSmallSegments)
	positions := map[string]string{}
	for _, offset := range []time.Duration{time.Hour, 720 * time.Hour} {
		id := requestid.New(time.Now().Add(offset))
		positions[id] = c.putWithID(c.connect(c.Companies[0].Profile), id, "key")
	}
	reader := c.restoreWithoutRequestIDs(c.putUnderNewID)
	for id, expected := range positions {
		require.Equal(t, expected, c.putWithID(reader, id, "key"))
	}
	c.putWithID(reader, client.NewRequestID(), "key")
}

func TestLostSharedRequestIDThatIsNoUUIDv7RunsOnceAcrossARestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useSmallSegments)
	registration := client.Register(&client.Custody{Container: provedContainer})
	register := func(sender *client.Client) (position string) {
		response, err := sender.SubmitWithID(c.newContext(), "undated", registration)
		require.NoError(t, err)
		return response.Results[0].Position
	}
	first := register(c.connect(c.Companies[0].Profile))
	reader := c.restoreWithoutRequestIDs(c.putUnderNewID)
	company := c.Companies[0]
	clustertest.RunCommand(t, c.Cluster, "company", "rotate-key", "--dir", company.Files.GetPath())
	for _, approver := range c.Companies[1:] {
		c.runAs(approver, "governance", "update-company", company.Files.GetPath(founding.MemberFileName))
	}
	require.Equal(t, first, register(reader))
}
