package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/requestid"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/internal/testing/fault"
	"github.com/nerova-freight/ledger/test/clustertest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// startWithoutRequestJournal starts four nodes of a company of five. It stays under apply rules 5, those of
// release 0.4.0, so its private chain gets no request ids.
func startWithoutRequestJournal(t *testing.T) *testCluster {
	c := &testCluster{Cluster: clustertest.New(t), t: t, clients: map[*cluster.Company]*client.Client{}}
	require.NoError(t, c.Create(c.newContext(), cluster.Spec{CompanyCount: 1, NodeCount: 5}))
	company := c.Companies[0]
	company.Nodes = company.Nodes[:4]
	for _, member := range company.Nodes {
		data, err := os.ReadFile(member.ConfigFile)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(member.ConfigFile, []byte(useSmallSegments(member, string(data))), 0o600))
	}
	require.NoError(t, c.UpdateFaults(c.newContext(), company.Nodes,
		func(_ *cluster.Node, state *fault.State) { state.SkipsActivation = true }))
	require.NoError(t, c.Up(c.newContext()))
	c.clients[company] = c.connect(company.Profile)
	return c
}

// loseRequestIDs calls write between a flush and a crash, and returns the first node's ledger without its ids.
func (c *testCluster) loseRequestIDs(write func()) string {
	member := c.Companies[0].Nodes[0]
	writeAndCommit := func() {
		require.NoError(c.t, c.Stop(c.newContext(), member.Company.Nodes[3])) // Each commit then needs the sync of member.
		write()
		for range 3 { // Each frame of a log records the commit of earlier entries.
			c.putUnderNewID(c.connectToNode(member))
		}
	}
	for isKilled := false; !isKilled; isKilled = c.killWithoutFlush(member, writeAndCommit) {
		c.putUnderNewID(c.connectToNode(member)) // It has then applied the earlier writes, so its stop flushes their ids.
		require.NoError(c.t, c.Stop(c.newContext(), member.Company.Nodes...))
	}
	return c.discardWithoutRequestIDs(member)
}

func TestNodeThatHasLostIDsAndTheirJournalEntryWaitsForARestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useSmallSegments)
	company := c.Companies[0]
	member := company.Nodes[0]
	for index := range 200 { // They fill one entry of the journal.
		c.putWithID(c.clients[company], fmt.Sprintf("%0100d", index), "key")
	}
	c.putBookings(company, 0, 3000) // They seal its segment.
	c.trimLogsAndStop(company)
	clustertest.RemoveStateFiles(t, member, "dn")
	path := filepath.Join(member.DataDirectory, "ledger", "current", "private", "0000000000.segment")
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	clear(data[100 : len(data)/2])
	require.NoError(t, os.WriteFile(path, data, 0o600))

	require.NoError(t, c.Start(c.newContext(), member))
	require.Eventually(t, func() bool { return strings.Contains(member.ReadLogTail(), "copy of the request id") },
		recoveryTimeout, 20*time.Millisecond)
	require.NoError(t, c.Stop(c.newContext(), member))
	clustertest.RunCommand(t, c.Cluster, "backup", "verify", "--accept-lost-segments", "--config", member.ConfigFile,
		filepath.Join(member.DataDirectory, "ledger", "discarded-1"))
}

func TestRestoreStopsBeforeARetryThatNoSegmentShows(t *testing.T) {
	t.Parallel()
	for _, arguments := range [][]string{
		{"record", "put", "once", "1", "--request-id", "once"},
		{"container", "register", provedContainer, "--request-id", uuid.Must(uuid.NewV7()).String()},
	} {
		c := startWithoutRequestJournal(t)
		company := c.Companies[0]
		c.runAs(company, arguments...)
		c.runAs(company, "record", "put", "repeated", "1")
		var key string
		discarded := c.loseRequestIDs(func() {
			key += "new"
			c.runAs(company, "record", "put", "repeated", "1") // Its id is dated after the lost ones.
			c.runAs(company, "record", "put", key, "1", "--request-id", key)
			c.runAs(company, arguments...)
		})
		require.Contains(t, c.verifyLedger(company.Nodes[0], discarded), "may repeat a request whose id is lost")
		c.restoreFromNode(company.Nodes[0], "ledger/discarded-1")
		c.runAs(company, "record", "get", key)
	}
}

func TestRestoreRefusesALogThatWouldRunARetryAgain(t *testing.T) {
	t.Parallel()
	c := startWithoutRequestJournal(t)
	company := c.Companies[0]
	member := company.Nodes[0]
	putOnce := func() { c.runAs(company, "record", "put", "once", "1", "--request-id", "once") }
	putOnce()
	arguments := []string{"backup", "verify", "--config", member.ConfigFile, c.loseRequestIDs(func() {
		putOnce()
		results := c.putBookings(company, 0, 3000) // They fill segments.
		c.waitUntilInSegment(member, results[0].Position)
	})}
	_, err := c.RunCommand(c.newContext(), arguments...)
	require.ErrorContains(t, err, "differs from that in")
	require.NoError(t, os.RemoveAll(filepath.Join(member.DataDirectory, "log")))
	clustertest.RunCommand(t, c.Cluster, arguments...)
}

func TestRestoreRefusesTheLostIDsThatNoJournalHas(t *testing.T) {
	t.Parallel()
	c := startWithoutRequestJournal(t)
	company, now := c.Companies[0], time.Now()
	lostIDs := []string{
		"undated", client.NewRequestID(), requestid.New(now.Add(12 * time.Hour)), requestid.New(now.Add(720 * time.Hour)),
	}
	for _, id := range lostIDs {
		c.putWithID(c.clients[company], id, "key")
	}
	c.loseRequestIDs(func() {})
	c.restoreFromNode(company.Nodes[0], "ledger/discarded-1")

	sender := c.connect(company.Profile)
	for _, id := range lostIDs {
		_, err := sender.SubmitWithID(c.newContext(), id, client.Put("key", []byte("1")))
		require.ErrorContains(t, err, "expired", id)
	}
	c.putWithID(sender, "another undated", "another key")
	c.putWithID(sender, requestid.New(now.Add(100*time.Hour)), "another key")
	c.putWithID(sender, client.NewRequestID(), "key")
	c.putWithID(sender, requestid.New(now.Add(721*time.Hour)), "key")
}

func TestRestoreWithoutAJournalKeepsAWriteThatEqualsALostOne(t *testing.T) {
	t.Parallel()
	c := startWithoutRequestJournal(t)
	company, requestID := c.Companies[0], "undated"
	put := func() {
		requestID += "/next"
		c.runAs(company, "record", "put", "repeated", "1", "--request-id", requestID)
	}
	put()
	output := c.verifyLedger(company.Nodes[0], c.loseRequestIDs(put))
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NotContains(t, output, "may repeat a request") })
}
