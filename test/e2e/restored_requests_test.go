package e2e_test

import (
	"context"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// restoreAfterWrites takes a backup of the first company, calls write, and restores the backup on that company's only
// node, which it leaves stopped.
func (c *testCluster) restoreAfterWrites(write func()) {
	company, backupDirectory := c.Companies[0], filepath.Join(c.t.TempDir(), "backup")
	c.createBackup(company, backupDirectory)
	write()
	require.NoError(c.t, c.Wipe(c.newContext(), company.Nodes[0]))
	clustertest.RunCommand(c.t, c.Cluster, "backup", "restore", "--config", company.Nodes[0].ConfigFile,
		"--generation", "2", "--from", backupDirectory)
}

func TestRestoreRecognizesTheSharedRequestsThatFollowedTheBackup(t *testing.T) {
	t.Parallel()
	clustertest.RunWritableRuleVersions(t, testSharedRequestsAfterABackup)
}

func testSharedRequestsAfterABackup(t *testing.T, ruleVersion int) {
	spec := cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: ruleVersion}
	c := startTestCluster(t, spec, useDefaultConfig)
	company, otherNodes := c.Companies[0], c.ListNodes()[1:]
	c.commit(c.clients[company], client.Register(&client.Custody{Container: provedContainer}))
	// The text is longer than all that a node submits by itself, so the size of the outbox shows the remark.
	remarkText := strings.Repeat("sent twice", 50)
	remark := client.Remark(&client.Custody{Container: provedContainer, Remark: remarkText, Visibility: "public"})
	bookedHandoff := makeBookedHandoff(provedContainer, c.Companies[1])
	var early, late recordedResponse
	c.restoreAfterWrites(func() {
		early, late = c.commitAndRecord(remark), c.commitAndRecord(remark)
		response, err := c.clients[company].SubmitWithID(c.newContext(), "linked", bookedHandoff...)
		require.NoError(t, err)
		require.Equal(t, nerovav1.Status_COMMITTED, response.Status)
	})

	// The company cannot catch up, so this retry enters its outbox.
	require.NoError(t, c.Kill(c.newContext(), otherNodes...))
	c.startAndWaitUntilVoting(company.Nodes...)
	sender, earlyResponses := c.connect(company.Profile), make(chan *nerovav1.SubmitResponse, 1)
	go func() {
		response, _ := sender.SubmitWithID(t.Context(), early.RequestID, remark)
		earlyResponses <- response
	}()
	outboxPattern := regexp.MustCompile(`(?m)^nerova_outbox_bytes\S* (\d+)$`)
	require.Eventually(t, func() bool {
		outboxBytes, _ := strconv.Atoi(string(outboxPattern.FindSubmatch(c.readMetrics(company.Nodes[0]))[1]))
		return outboxBytes >= len(remarkText)
	}, recoveryTimeout, pollInterval)
	c.startAndWaitUntilVoting(otherNodes...)
	earlyResults := (<-earlyResponses).GetResults()
	require.Len(t, earlyResults, 1)
	require.Equal(t, early.Position, earlyResults[0].Position)
	c.approveNewKey()

	for _, first := range []recordedResponse{early, late} {
		repeated, err := sender.SubmitWithID(c.newContext(), first.RequestID, remark)
		require.NoError(t, err)
		require.Equal(t, first.Position, repeated.Results[0].Position)
	}
	repeated, err := sender.SubmitWithID(c.newContext(), "linked", bookedHandoff...)
	require.NoError(t, err)
	require.Empty(t, repeated.Results[0].Code)
	require.Equal(t, "lost_in_restore", repeated.Results[1].Code)

	// This batch follows all that the outbox held.
	c.commit(sender, client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(1)}))
	history, err := sender.GetHistory(c.newContext(), &nerovav1.GetHistoryRequest{Container: provedContainer})
	require.NoError(t, err)
	require.Len(t, history.Entries, 4, "the registration, two remarks and the handoff")
	c.auditNode(company.Nodes[0])
}

func TestDeferredRequestOfABackupCommitsOnce(t *testing.T) {
	for name, isCommittedBeforeLoss := range map[string]bool{"committed before the loss": true, "still deferred": false} {
		t.Run(name, func(t *testing.T) {
			spec := cluster.Spec{CompanyCount: 4, NodeCount: 1}
			c := startTestCluster(t, spec, useDefaultConfig)
			company, otherNodes := c.Companies[0], c.ListNodes()[1:]
			waitForStatus := func(path, body string, expectedStatus int) {
				require.Eventually(t, func() bool {
					return clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, path, body).StatusCode ==
						expectedStatus
				}, recoveryTimeout, pollInterval)
			}
			c.commit(c.clients[company], client.Register(&client.Custody{Container: provedContainer}))
			require.NoError(t, c.Kill(c.newContext(), otherNodes...))
			waitForStatus("/v1/submit", `{"request_id": "deferred", "timeout_ms": 500, "transactions": [`+
				`{"remark": {"container": "`+provedContainer+`", "remark": "dent"}}]}`, http.StatusAccepted)
			// Other contents conflict with the request once it is in the company log.
			waitForStatus("/v1/submit", `{"request_id": "deferred", "timeout_ms": 500, "transactions": [`+
				`{"remark": {"container": "`+provedContainer+`", "remark": "other"}}]}`, http.StatusConflict)
			c.restoreAfterWrites(func() {
				if isCommittedBeforeLoss {
					c.startAndWaitUntilVoting(otherNodes...)
					waitForStatus("/v1/requests/deferred", "", http.StatusOK)
					require.NoError(t, c.Kill(c.newContext(), otherNodes...))
				}
			})
			c.startAndWaitUntilVoting(c.ListNodes()...)
			c.approveNewKey()
			waitForStatus("/v1/requests/deferred", "", http.StatusOK)

			sender := c.connect(company.Profile)
			c.commit(sender, client.Remark(&client.Custody{Container: provedContainer, Remark: "later"}))
			history, err := sender.GetHistory(c.newContext(), &nerovav1.GetHistoryRequest{Container: provedContainer})
			require.NoError(t, err)
			require.Len(t, history.Entries, 3, "the registration and two remarks")
			c.auditNode(company.Nodes[0])
		})
	}
}

func TestLinkedWriteOfABackupKeepsAWriteFromAfterTheRestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	company, otherNodes := c.Companies[0], c.ListNodes()[1:]
	sender, requestID := c.clients[company], client.NewRequestID()
	makePuts := func(value string, keys ...string) (puts []*nerovav1.Transaction) {
		for _, key := range keys {
			puts = append(puts, client.Put(key, []byte(value)))
		}
		return puts
	}
	c.commit(sender, client.Register(&client.Custody{Container: provedContainer}))
	c.commit(sender, makePuts("booked", "changed", "unchanged")...)
	transactions := slices.Concat(makeBookedHandoff(provedContainer, c.Companies[1]),
		makePuts("loaded", "repeated", "repeated and changed"),
		makePuts("delivered", "changed", "unchanged", "repeated", "repeated and changed"))
	require.NoError(t, c.Kill(c.newContext(), otherNodes...))
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		_, _ = sender.SubmitWithID(ctx, requestID, transactions...) // It stays pending.
		return clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, "/v1/requests/"+requestID,
			"").StatusCode == http.StatusAccepted
	}, recoveryTimeout, pollInterval)
	c.restoreAfterWrites(func() {
		c.startAndWaitUntilVoting(otherNodes...)
		_, err := sender.SubmitWithID(c.newContext(), requestID, transactions...)
		require.NoError(t, err)
		require.NoError(t, c.Kill(c.newContext(), otherNodes...))
	})
	c.startAndWaitUntilVoting(company.Nodes...)
	sender = c.connect(company.Profile)
	c.commit(sender, makePuts("invoiced", "changed", "repeated and changed")...)
	c.startAndWaitUntilVoting(otherNodes...)
	_, err := sender.SubmitWithID(c.newContext(), requestID, transactions...)
	require.NoError(t, err)

	getValue := func(key string) string {
		record, err := sender.GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: key})
		require.NoError(t, err)
		return string(record.Value)
	}
	require.Equal(t, "invoiced", getValue("changed"))
	require.Equal(t, "delivered", getValue("unchanged"))
	require.Equal(t, "delivered", getValue("repeated"))
	require.Equal(t, "booked", getValue(provedContainer))
	c.auditNode(company.Nodes[0])
	require.Equal(t, "invoiced", getValue("repeated and changed"))
}

func TestRestoreWithoutABackupNamesNoSenderUnderALostBatchNumber(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 2, NodeCount: 1}, useDefaultConfig)
	company, node := c.Companies[0], c.Companies[0].Nodes[0]
	c.commit(c.clients[company], client.Register(&client.Custody{Container: provedContainer}))
	require.NoError(t, c.Kill(c.newContext(), c.ListNodes()...))
	require.NoError(t, c.Wipe(c.newContext(), node))
	clustertest.RunCommand(t, c.Cluster,
		"backup", "restore", "--config", node.ConfigFile, "--generation", "2", "--without-backup")
	c.startAndWaitUntilVoting(node)

	sender := c.connect(company.Profile)
	registration := client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(1)})
	require.NoError(t, sender.SubmitAsync(client.NewRequestID(), []*nerovav1.Transaction{registration},
		func(*nerovav1.SubmitResponse, error) {}))
	var anchor *nerovav1.Entry
	require.Eventually(t, func() bool {
		page, _ := sender.ListEntries(c.newContext(), &nerovav1.ListEntriesRequest{View: nerovav1.View_PRIVATE})
		for _, entry := range page.GetEntries() {
			if entry.GetAnchorBatchNumber() == 1 {
				anchor = entry
			}
		}
		return anchor != nil
	}, recoveryTimeout, pollInterval)
	require.Empty(t, anchor.GetAnchorSenders().GetSenders())
}

func TestRetryBeforeTheCatchUpAfterARestoreRepeatsNoLinkedWrite(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	company, otherNodes := c.Companies[0], c.ListNodes()[1:]
	c.commit(c.clients[company], client.Register(&client.Custody{Container: provedContainer}))
	transactions := makeBookedHandoff(provedContainer, c.Companies[1])
	c.restoreAfterWrites(func() {
		_, err := c.clients[company].SubmitWithID(c.newContext(), "linked", transactions...)
		require.NoError(t, err)
		require.NoError(t, c.Kill(c.newContext(), otherNodes...))
	})
	c.startAndWaitUntilVoting(company.Nodes...)
	sender := c.connect(company.Profile)
	c.commit(sender, client.Put(provedContainer, []byte("invoiced")))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := sender.SubmitWithID(ctx, "linked", transactions...)
	require.Error(t, err)

	c.startAndWaitUntilVoting(otherNodes...)
	repeated, err := sender.SubmitWithID(c.newContext(), "linked", transactions...)
	require.NoError(t, err)
	require.Equal(t, "lost_in_restore", repeated.Results[1].Code)
}
