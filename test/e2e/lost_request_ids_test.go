package e2e_test

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/requestid"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/storage/wal"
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

// overflowRetryHistory sends many retries, each in a log entry of its own.
func (c *testCluster) overflowRetryHistory(company *cluster.Company) {
	sender, requestID := c.connect(company.Profile), client.NewRequestID()
	for range 140 {
		c.putWithID(sender, requestID, "overflow")
	}
}

// eraseRetryHistory rewrites the log of a stopped node as one frame. As in 0.4.0, that records no earlier retry.
func eraseRetryHistory(t *testing.T, member *cluster.Node) {
	directory := filepath.Join(member.DataDirectory, "log", "current")
	original, err := wal.Open(vfs.Default, directory, wal.Options{})
	require.NoError(t, err)
	entries, err := original.ReadEntries(original.GetFirstIndex(), original.GetLastIndex()+1, math.MaxUint64)
	require.NoError(t, errors.Join(err, original.Close(), os.RemoveAll(directory)))
	rewritten, err := wal.Open(vfs.Default, directory, wal.Options{})
	require.NoError(t, err)
	require.NoError(t, errors.Join(rewritten.Reset(original.GetSnapshot()), rewritten.Append(entries),
		rewritten.SetHardState(original.GetHardState()), rewritten.Sync(), rewritten.Close()))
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
	require.NoError(t, err)
}

func TestLostRequestIDThatIsNoUUIDv7RunsOnceAcrossARestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useSmallSegments)
	expected := c.putWithID(c.connect(c.Companies[0].Profile), "undated", "key")
	reader := c.restoreWithoutRequestIDs(func(sender *client.Client) { c.putWithID(sender, client.NewRequestID(), "new") })

	_, _ = reader.SubmitWithID(c.newContext(), "undated", client.Put("key", []byte("1"))) // A refusal is correct too.
	record, err := reader.GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: "key", Linearizable: true})
	require.NoError(t, err)
	require.Equal(t, expected, record.GetPosition())
	c.putWithID(reader, "another undated", "another key")
	c.putWithID(reader, client.NewRequestID(), "key")
}

func TestLostRequestIDThatIsDatedAheadRunsOnceAcrossARestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useSmallSegments)
	idTime := time.Now().Add(12 * time.Hour)
	lostID := requestid.New(idTime)
	c.putWithID(c.connect(c.Companies[0].Profile), lostID, "key")
	reader := c.restoreWithoutRequestIDs(func(sender *client.Client) { c.putWithID(sender, client.NewRequestID(), "new") })

	_, err := reader.SubmitWithID(c.newContext(), lostID, client.Put("key", []byte("1")))
	require.ErrorContains(t, err, "expired")
	c.putWithID(reader, client.NewRequestID(), "another key")
	c.putWithID(reader, requestid.New(idTime.Add(time.Minute)), "key")
}

// repeatPutAfterLostIDs loses an id of each offset from the present. It then returns the error of a put that equals a
// lost one, under a new id.
func repeatPutAfterLostIDs(t *testing.T, offsets ...time.Duration) error {
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useSmallSegments)
	var lostIDs []string
	for _, offset := range offsets {
		lostIDs = append(lostIDs, requestid.New(time.Now().Add(offset)))
		c.putWithID(c.connect(c.Companies[0].Profile), lostIDs[len(lostIDs)-1], "key")
	}
	reader := c.restoreWithoutRequestIDs(func(sender *client.Client) { c.putWithID(sender, client.NewRequestID(), "new") })
	for _, lostID := range lostIDs {
		_, err := reader.SubmitWithID(c.newContext(), lostID, client.Put("key", []byte("1")))
		require.ErrorContains(t, err, "expired")
	}
	_, err := reader.SubmitWithID(c.newContext(), client.NewRequestID(), client.Put("key", []byte("1")))
	return err
}

func TestLostIDThatIsDatedFarAheadRefusesNoNewWrite(t *testing.T) {
	t.Parallel()
	require.NoError(t, repeatPutAfterLostIDs(t, 0, 720*time.Hour, 721*time.Hour))
}

func TestLostIDsOfAnHourAndAMonthAheadRefuseNoNewWrite(t *testing.T) {
	t.Parallel()
	err := repeatPutAfterLostIDs(t, time.Hour, 720*time.Hour)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

func TestLostSharedRequestIDThatIsNoUUIDv7RunsOnceAcrossARestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useSmallSegments)
	registration := client.Register(&client.Custody{Container: provedContainer})
	register := func(sender *client.Client) (position string) {
		response, err := sender.SubmitWithID(c.newContext(), "undated", registration)
		if status.Code(err) == codes.FailedPrecondition {
			return "" // A refusal is correct too.
		}
		require.NoError(t, err)
		return response.Results[0].Position
	}
	first := register(c.connect(c.Companies[0].Profile))
	require.NotEmpty(t, first)
	reader := c.restoreWithoutRequestIDs(func(sender *client.Client) { c.putWithID(sender, client.NewRequestID(), "new") })
	company := c.Companies[0]
	clustertest.RunCommand(t, c.Cluster, "company", "rotate-key", "--dir", company.Files.GetPath())
	for _, approver := range c.Companies[1:] {
		c.runAs(approver, "governance", "update-company", company.Files.GetPath(founding.MemberFileName))
	}
	repeated := register(reader)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, []string{"", first}, repeated) })
}
