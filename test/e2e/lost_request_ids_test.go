package e2e_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// putWithID returns the position of the put.
func (c *testCluster) putWithID(sender *client.Client, requestID, key string) string {
	c.t.Helper()
	response, err := sender.SubmitWithID(c.newContext(), requestID, client.Put(key, []byte("1")))
	require.NoError(c.t, err)
	return response.Results[0].Position
}

// overflowRetryHistory sends more retries than the company log records.
func (c *testCluster) overflowRetryHistory(company *cluster.Company) {
	sender, requestID := c.connect(company.Profile), client.NewRequestID()
	for range 140 {
		c.putWithID(sender, requestID, "overflow")
	}
}

// restoreWithoutRequestIDs calls write between a flush and a crash, and then restores the ledger without its ids.
func (c *testCluster) restoreWithoutRequestIDs(write func(*client.Client)) *client.Client {
	company := c.Companies[0]
	c.killBeforeNextFlush(company.Nodes[0], func() { write(c.connect(company.Profile)) })
	clustertest.RemoveStateFiles(c.t, company.Nodes[0], "dn")
	clustertest.RunUntilNextTerm(c.t, c.Cluster, company.Nodes)
	c.restoreFromNode(company.Nodes[0], "ledger/discarded-1")
	return c.connect(company.Profile)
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
		positions["repeated"] = c.putWithID(sender, fmt.Sprint("second", callCount), "repeated")
		c.putWithID(sender, "undated", "undated")
		c.putWithID(sender, datedID, "dated")
		for index := range 3 {
			key := fmt.Sprint("new/", callCount, "/", index)
			positions[key] = c.putWithID(sender, key, key)
		}
	})

	_, err := reader.SubmitWithID(c.newContext(), datedID, client.Put("dated", []byte("1")))
	require.ErrorContains(t, err, "expired")
	for key, expected := range positions {
		record, err := reader.GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: key, Linearizable: true})
		require.NoError(t, err, key)
		require.Equal(t, expected, record.GetPosition(), key)
	}
	c.putWithID(reader, client.NewRequestID(), "after")
}

func TestRestoreWithoutRequestIDsKeepsTheWritesBeforeManyRetries(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useSmallSegments)
	c.putWithID(c.connect(c.Companies[0].Profile), "first", "repeated")
	var key string
	reader := c.restoreWithoutRequestIDs(func(sender *client.Client) {
		key += "new"
		c.putWithID(sender, key+"/second", "repeated")
		c.putWithID(sender, key, key)
		c.overflowRetryHistory(c.Companies[0])
	})
	_, err := reader.GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: key, Linearizable: true})
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

func TestLostRequestIDThatIsNoUUIDv7RunsOnceAcrossARestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useSmallSegments)
	expected := c.putWithID(c.connect(c.Companies[0].Profile), "undated", "key")
	reader := c.restoreWithoutRequestIDs(func(sender *client.Client) { c.putWithID(sender, client.NewRequestID(), "new") })

	_, _ = reader.SubmitWithID(c.newContext(), "undated", client.Put("key", []byte("1"))) // A refusal is correct too.
	record, err := reader.GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: "key", Linearizable: true})
	require.NoError(t, err)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, record.GetPosition()) })
}
