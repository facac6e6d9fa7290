package preparation_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const (
	outageContainer = "CSQU3054383"
	// remarkFormat takes a container and the items of a JSON list of readers.
	remarkFormat = `{"remark": {"container": %q, "remark": "x", "readers": [%s]}}`
)

// outage is a consortium of two companies that cannot reach each other. sender holds outageContainer.
type outage struct {
	*cluster.Cluster
	t             *testing.T
	sender, other *cluster.Company
	// registration is the position of outageContainer's registration.
	registration string
}

func startOutage(t *testing.T) *outage {
	return startOutageWithVersion(t, consortium.DefaultRuleVersion)
}

func startOutageWithVersion(t *testing.T, ruleVersion int) *outage {
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 3, RuleVersion: ruleVersion})
	o := &outage{Cluster: started, t: t, sender: started.Companies[0], other: started.Companies[1]}
	o.registration = clustertest.Commit(t, clustertest.NewClient(t, o.sender),
		client.Register(&client.Custody{Container: outageContainer, EventTime: formatDay(1)})).Position
	require.NoError(t, o.Stop(t.Context(), o.other.Nodes...))
	return o
}

// waitForStatus repeats a call of node until it has expectedStatus, and its body contains expectedText.
func (o *outage) waitForStatus(node *cluster.Node, path, body string, expectedStatus int, expectedText string) {
	o.t.Helper()
	require.Eventually(o.t, func() bool {
		response := clustertest.RequestHTTP(o.t, node, o.sender.Profile.Token, path, body)
		return response.StatusCode == expectedStatus && strings.Contains(response.Body, expectedText)
	}, clustertest.Timeout, 10*time.Millisecond)
}

func (o *outage) waitOnAllNodes(id string, expectedStatus int, expectedText string) {
	o.t.Helper()
	for _, node := range o.sender.Nodes {
		o.waitForStatus(node, "/v1/requests/"+id+"?linearizable=true", "", expectedStatus, expectedText)
	}
}

func formatSubmission(id, transactions string) string {
	return fmt.Sprintf(`{"request_id": %q, "timeout_ms": 500, "transactions": [%s]}`, id, transactions)
}

// submitPending returns once every node reports the request as pending.
func (o *outage) submitPending(node *cluster.Node, id, transactions string) {
	o.t.Helper()
	o.waitForStatus(node, "/v1/submit", formatSubmission(id, transactions), http.StatusAccepted, "")
	o.waitOnAllNodes(id, http.StatusAccepted, "")
}

func TestPendingHandoffWithAPastEventTimeIsReplicated(t *testing.T) {
	t.Run("without details", func(t *testing.T) {
		require.EqualValues(t, custody.AccessPublic, replicatePendingHandoff(t, "").DetailsAccess)
	})
	t.Run("with details", func(t *testing.T) {
		entry := replicatePendingHandoff(t, `, "seals": ["S1"]`)
		require.Equal(t, []string{"S1"}, entry.Transaction.GetHandoff().GetSeals())
		require.EqualValues(t, custody.AccessDecrypted, entry.DetailsAccess)
	})
}

// replicatePendingHandoff returns the receiver's view of a handoff with the JSON fields details, which was pending
// when all nodes of its sender were killed.
func replicatePendingHandoff(t *testing.T, details string) *nerovav1.Entry {
	o := startOutage(t)
	handoff := fmt.Sprintf(`{"handoff": {"container": %q, "to": %q, "event_time": %q%s}}`,
		outageContainer, o.other.Name, formatDay(2), details)
	o.submitPending(o.sender.Nodes[0], "handoff", handoff+`, {"put": {"key": "booking", "value": "shipped"}}`)
	o.waitForStatus(o.sender.Nodes[1], "/v1/submit", formatSubmission("handoff", handoff), http.StatusConflict, "")

	require.NoError(t, o.Kill(t.Context(), o.sender.Nodes...))
	require.NoError(t, o.Up(t.Context()))
	o.waitOnAllNodes("handoff", http.StatusOK, "COMMITTED")
	o.waitForStatus(o.sender.Nodes[0], "/v1/records/booking", "", http.StatusOK, "shipped")
	response, err := clustertest.NewClient(t, o.sender).GetRequest(t.Context(),
		&nerovav1.GetRequestRequest{RequestId: "handoff"})
	require.NoError(t, err)
	position := response.Results[0].Position
	entry, err := clustertest.NewClient(t, o.other).GetEntry(t.Context(),
		&nerovav1.GetEntryRequest{Position: position, MinimumPosition: position})
	require.NoError(t, err)
	return entry
}

func TestPendingRequestsKeepTheirOrderAcrossNodes(t *testing.T) {
	o := startOutage(t)
	o.submitPending(o.sender.Nodes[0], "movement",
		fmt.Sprintf(`{"movement": {"container": %q, "seals": ["S1"]}}`, outageContainer))
	o.submitPending(o.sender.Nodes[1], "handoff",
		fmt.Sprintf(`{"handoff": {"container": %q, "to": %q, "expected_version": 2}}`, outageContainer, o.other.Name))
	require.NoError(t, o.RestartInTurn(t.Context(), o.sender.Nodes[0]))
	require.NoError(t, o.StartAndWait(t.Context(), o.other.Nodes...))
	o.waitOnAllNodes("handoff", http.StatusOK, `"COMMITTED"`)
}

func TestRequestWithAnUnknownReaderIsNeverPending(t *testing.T) {
	o := startOutage(t)
	o.submitPending(o.sender.Nodes[0], "valid", fmt.Sprintf(remarkFormat, outageContainer, ""))
	invalid := formatSubmission("invalid", fmt.Sprintf(remarkFormat, outageContainer, `"stranger"`))
	for _, node := range o.sender.Nodes {
		response := clustertest.RequestHTTP(t, node, o.sender.Profile.Token, "/v1/submit", invalid)
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, response.Body)
	}
	o.waitOnAllNodes("invalid", http.StatusNotFound, "")
	require.NoError(t, o.StartAndWait(t.Context(), o.other.Nodes...))
	o.waitForStatus(o.sender.Nodes[0], "/v1/submit", invalid, http.StatusBadRequest, "stranger")
}

// invalidRequest becomes pending in an outage, because only its preparation shows that it is invalid.
type invalidRequest struct {
	transactions []*nerovav1.Transaction
	reason       string
}

// newEmptyCorrection names a reader, and changes nothing in the registration.
func (o *outage) newEmptyCorrection() invalidRequest {
	correction := client.Correct(&client.Custody{
		Container: outageContainer, Reference: o.registration, Readers: []string{o.other.Name},
	})
	return invalidRequest{[]*nerovav1.Transaction{correction}, "apply only to a correction's own details"}
}

func (o *outage) submitInvalid(request invalidRequest) (*nerovav1.SubmitResponse, error) {
	connection, err := client.Dial(o.sender.Profile, o.sender.Profile.Nodes[0])
	require.NoError(o.t, err)
	defer connection.Close()
	return nerovav1.NewLedgerClient(connection).Submit(o.t.Context(), &nerovav1.SubmitRequest{
		RequestId: "invalid", TimeoutMs: 500, Transactions: request.transactions,
	})
}

// runWithInvalidRequest calls test under each writable rule version, once every node reports its request as pending.
func runWithInvalidRequest(t *testing.T, test func(*testing.T, *outage, invalidRequest)) {
	clustertest.RunWritableRuleVersions(t, func(t *testing.T, ruleVersion int) {
		o := startOutageWithVersion(t, ruleVersion)
		request := o.newEmptyCorrection()
		require.Eventually(t, func() bool {
			response, _ := o.submitInvalid(request)
			return response.GetStatus() == nerovav1.Status_PENDING
		}, clustertest.Timeout, 10*time.Millisecond)
		o.waitOnAllNodes("invalid", http.StatusAccepted, "")
		test(t, o, request)
	})
}

func TestInvalidPendingRequestBlocksNoLaterOne(t *testing.T) {
	runWithInvalidRequest(t, func(t *testing.T, o *outage, request invalidRequest) {
		o.submitPending(o.sender.Nodes[1], "valid", fmt.Sprintf(remarkFormat, outageContainer, ""))
		require.NoError(t, o.StartAndWait(t.Context(), o.other.Nodes...))
		o.waitOnAllNodes("valid", http.StatusOK, `"COMMITTED"`)
		o.waitOnAllNodes("invalid", http.StatusBadRequest, request.reason)
		body, err := protojson.Marshal(&nerovav1.SubmitRequest{RequestId: "invalid", Transactions: request.transactions})
		require.NoError(t, err)
		o.waitForStatus(o.sender.Nodes[2], "/v1/submit", string(body), http.StatusBadRequest, request.reason)
	})
}

func TestInvalidPendingRequestReportsItsRefusal(t *testing.T) {
	runWithInvalidRequest(t, func(t *testing.T, o *outage, request invalidRequest) {
		require.NoError(t, o.StartAndWait(t.Context(), o.other.Nodes...))
		var response clustertest.HTTPResponse
		require.Eventually(t, func() bool {
			response = clustertest.RequestHTTP(t, o.sender.Nodes[0], o.sender.Profile.Token, "/v1/requests/invalid", "")
			return response.StatusCode != http.StatusAccepted && response.StatusCode < http.StatusInternalServerError
		}, clustertest.Timeout, 10*time.Millisecond)
		require.Contains(t, response.Body, request.reason)
	})
}
