package e2e_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/api/requestid"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// issueGateToken returns a token that allows only puts under gate/, once every node knows it.
func (c *testCluster) issueGateToken(company *cluster.Company) string {
	secret, err := token.Issue(company.Files.GetPath(founding.TokensFileName), token.Grant{
		Name: "gate", Level: token.LevelWrite, Scope: token.Scope{Prefixes: []string{"gate/"}, Operations: []string{"put"}},
	})
	require.NoError(c.t, err)
	for _, node := range company.Nodes {
		require.Eventually(c.t, func() bool {
			return clustertest.RequestHTTP(c.t, node, secret, "/v1/status", "").StatusCode != http.StatusUnauthorized
		}, recoveryTimeout, pollInterval)
	}
	return secret
}

// waitForFinalAnswer repeats a call of node while it is pending, or the node is unavailable.
func (c *testCluster) waitForFinalAnswer(
	node *cluster.Node, secret, path, body string,
) (response clustertest.HTTPResponse) {
	require.Eventually(c.t, func() bool {
		response = clustertest.RequestHTTP(c.t, node, secret, path, body)
		return response.StatusCode != http.StatusAccepted && response.StatusCode < http.StatusInternalServerError
	}, recoveryTimeout, pollInterval)
	return response
}

func formatAttempt(id, fields, transaction string) string {
	return fmt.Sprintf(`{"request_id":%q,%s"transactions":[%s]}`, id, fields, transaction)
}

func TestNoAttemptCommitsAfterAFinalError(t *testing.T) {
	t.Parallel()
	const window = 4 * time.Second
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, func(_ *cluster.Node, text string) string {
		return strings.Replace(text, "24h0m0s", window.String(), 1)
	})
	company := c.Companies[0]
	sender, adminToken, gateToken := c.clients[company], company.Profile.Token, c.issueGateToken(company)
	c.commit(sender, client.Register(&client.Custody{Container: provedContainer}))

	// Each transaction is valid for adminToken once the reader has been admitted.
	remark := fmt.Sprintf(`{"remark":{"container":%q,"remark":"dent","readers":["depot1"]}}`, provedContainer)
	increment := `{"increment":{"key":"count","by":1}}`
	futureTime := time.Now().AddDate(900, 0, 0)
	var attempts []string
	for _, refused := range []struct {
		secret, id, transaction string
		expectedStatus          int
	}{
		{adminToken, requestid.New(time.Now().Add(time.Second)), remark, http.StatusBadRequest},
		{adminToken, "gate/4711", remark, http.StatusBadRequest},
		{gateToken, requestid.New(time.Now().Add(time.Second)), increment, http.StatusForbidden},
		{gateToken, requestid.New(futureTime), increment, http.StatusForbidden},
	} {
		response := c.waitForFinalAnswer(company.Nodes[0], refused.secret, "/v1/submit",
			formatAttempt(refused.id, `"final_refusal":true,"timeout_ms":80000,`, refused.transaction))
		require.Equal(t, refused.expectedStatus, response.StatusCode, response.Body)
		attempts = append(attempts, formatAttempt(refused.id, "", refused.transaction))
	}
	depotDirectory := filepath.Join(t.TempDir(), "depot1")
	clustertest.RunCommand(t, c.Cluster, "company", "init", "depot1", "--dir", depotDirectory, "--node", "node1=127.0.0.1")
	c.runAs(company, "governance", "add-company", "--participant", filepath.Join(depotDirectory, founding.MemberFileName))
	control := c.waitForFinalAnswer(company.Nodes[0], adminToken, "/v1/submit", formatAttempt("valid", "", remark))
	require.Contains(t, control.Body, "COMMITTED")

	deliverAttempts := func() {
		for _, node := range company.Nodes {
			for _, attempt := range attempts {
				response := c.waitForFinalAnswer(node, adminToken, "/v1/submit", attempt)
				require.Equal(t, http.StatusBadRequest, response.StatusCode, response.Body)
			}
		}
	}
	deliverAttempts()
	attempts = append(attempts, c.requireExpiryWithADate(company))
	deliverAttempts()
	require.NoError(t, c.Kill(c.newContext(), company.Nodes...))
	c.startAndWaitUntilVoting(company.Nodes...)
	deliverAttempts()

	history, err := sender.GetHistory(c.newContext(),
		&nerovav1.GetHistoryRequest{Container: provedContainer, Linearizable: true})
	require.NoError(t, err)
	require.Len(t, history.Entries, 2, "the registration and the valid remark")
	_, err = sender.GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: "count", Linearizable: true})
	require.ErrorIs(t, err, client.ErrNotFound)
}

// requireExpiryWithADate waits for the end of the present request window. It returns an attempt that was then refused
// as expired, with the same date over REST and gRPC.
func (c *testCluster) requireExpiryWithADate(company *cluster.Company) (attempt string) {
	node, startTime := company.Nodes[0], time.Now()
	const put = `{"put":{"key":"clock","value":1}}`
	probe := formatAttempt(requestid.New(startTime.Add(2*time.Second)), "", put)
	require.Eventually(c.t, func() bool {
		return c.waitForFinalAnswer(node, company.Profile.Token, "/v1/submit", probe).StatusCode != http.StatusOK
	}, recoveryTimeout, pollInterval)

	attempt = formatAttempt(requestid.New(startTime), "", `{"increment":{"key":"count","by":1}}`)
	var refusal nerovav1.Error
	body := c.waitForFinalAnswer(node, company.Profile.Token, "/v1/submit", attempt).Body
	require.NoError(c.t, apijson.Unmarshal([]byte(body), &refusal))
	require.Greater(c.t, refusal.MinRequestIdTimeMs, uint64(startTime.UnixMilli()))

	connection, err := client.Dial(company.Profile, company.Profile.Nodes[0])
	require.NoError(c.t, err)
	defer connection.Close()
	var request nerovav1.SubmitRequest
	require.NoError(c.t, apijson.Unmarshal([]byte(attempt), &request))
	_, err = nerovav1.NewLedgerClient(connection).Submit(c.newContext(), &request)
	details := status.Convert(err).Details()
	require.Len(c.t, details, 1)
	require.GreaterOrEqual(c.t, details[0].(*nerovav1.Error).MinRequestIdTimeMs, refusal.MinRequestIdTimeMs)
	return attempt
}

func TestFinallyRefusedRequestOfABackupNeverRuns(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	company, otherNodes := c.Companies[0], c.ListNodes()[1:]
	node, adminToken, gateToken := company.Nodes[0], company.Profile.Token, c.issueGateToken(company)
	c.commit(c.clients[company], client.Register(&client.Custody{Container: provedContainer}))
	require.NoError(t, c.Kill(c.newContext(), otherNodes...))
	id, remarkFormat := client.NewRequestID(), `{"remark":{"container":"`+provedContainer+`","remark":%q}}`
	attempt := formatAttempt(id, `"timeout_ms":500,`, fmt.Sprintf(remarkFormat, "dent"))
	otherContents := formatAttempt(id, `"timeout_ms":500,`, fmt.Sprintf(remarkFormat, "other"))
	require.Eventually(t, func() bool {
		response := clustertest.RequestHTTP(t, node, adminToken, "/v1/submit", attempt)
		return response.StatusCode == http.StatusAccepted && !strings.Contains(response.Body, "not in the company's log")
	}, recoveryTimeout, pollInterval)
	requireRefusal := func() {
		for path, body := range map[string]string{"/v1/requests/" + id: "", "/v1/submit": attempt} {
			response := c.waitForFinalAnswer(node, adminToken, path, body)
			require.Equal(t, http.StatusBadRequest, response.StatusCode, response.Body)
		}
		require.Equal(t, http.StatusConflict, c.waitForFinalAnswer(node, adminToken, "/v1/submit", otherContents).StatusCode)
	}

	c.restoreAfterWrites(func() {
		final := formatAttempt(id, `"timeout_ms":500,"final_refusal":true,`, fmt.Sprintf(remarkFormat, "dent"))
		outboxPattern := regexp.MustCompile(`(?m)^nerova_outbox_bytes\S* [1-9]`)
		require.Eventually(t, func() bool {
			response := clustertest.RequestHTTP(t, node, gateToken, "/v1/submit", final)
			require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, "a restore could lose the refusal")
			return outboxPattern.Match(c.readMetrics(node))
		}, recoveryTimeout, pollInterval)
		c.startAndWaitUntilVoting(otherNodes...)
		requireRefusal()
	})
	c.startAndWaitUntilVoting(node)
	c.approveNewKey()
	requireRefusal()

	sender := c.connect(company.Profile)
	c.commit(sender, client.Remark(&client.Custody{Container: provedContainer, Remark: "later"}))
	history, err := sender.GetHistory(c.newContext(), &nerovav1.GetHistoryRequest{Container: provedContainer})
	require.NoError(t, err)
	require.Len(t, history.Entries, 2, "the registration and the later remark")
	for _, view := range []nerovav1.View{nerovav1.View_LEDGER, nerovav1.View_EVENTS} {
		_, err = sender.ListEntries(c.newContext(), &nerovav1.ListEntriesRequest{View: view})
		require.NoError(t, err)
	}
	c.auditNode(node)
}
