package preparation_test

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/api/requestid"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// Each round of consensus that the backlog needs delays the container's new requests.
func TestPendingRequestsOfOneContainerShareTheirRoundsAfterAnOutage(t *testing.T) {
	t.Parallel()
	const requestCount = 10
	o := startOutage(t)
	for index := range requestCount {
		operation := fmt.Sprintf(`{"cancel": {"container": %q, "remark": "x"}}`, outageContainer)
		if index%2 == 0 {
			operation = fmt.Sprintf(`{"handoff": {"container": %q, "to": %q, "remark": "x"}}`, outageContainer, o.other.Name)
		}
		o.submitPending(o.sender.Nodes[0], fmt.Sprint("request", index), operation)
	}
	require.NoError(t, o.StartAndWait(t.Context(), o.other.Nodes...))
	o.waitOnAllNodes(fmt.Sprint("request", requestCount-1), http.StatusOK, "")
	entries := clustertest.RequestHTTP(t, o.sender.Nodes[0], o.sender.Profile.Token,
		"/v1/entries?view=shared&page_size=10000", "").Body
	roundCount := 0
	for slot := range strings.SplitSeq(entries, `"SLOT_HEADER"`) {
		if strings.Contains(slot, `"handoff"`) || strings.Contains(slot, `"cancel"`) {
			roundCount++
		}
	}
	require.Positive(t, roundCount)
	require.LessOrEqual(t, roundCount, 2)
}

func TestPendingRequestsOfOneContainerSeeTheEffectsOfEachOther(t *testing.T) {
	t.Parallel()
	s := startConsortium(t, consortium.DefaultRuleVersion)(t)
	s.startAtPort()
	gateIn := s.commit(port, newMovement("GTIN", 2))
	sender := s.getCompany(port)
	require.NoError(t, s.Partition(t.Context(), sender.Nodes, s.ListOtherNodes(sender.Nodes)))
	steps := []struct {
		transaction  *nerovav1.Transaction
		expectedCode string
		readers      []string
	}{
		{newSealCorrection(gateIn.Position), "", []string{port, carrier}},
		{newReport(rival, formatDay(3), "S3"), "", []string{port, rival}}, // It becomes an offer.
		{client.Cancel(&client.Custody{Remark: "x"}), "", []string{port, rival}},
		{client.Cancel(&client.Custody{Remark: "x"}), custody.CodeNoOffer, []string{port}},
		{newReport(customs, formatDay(5), "S5"), "", []string{port, customs}},
		// These two refer to the handoff before them, and so need its index.
		{newMovement("INSP", 4), "", []string{port, carrier}},
		{newSealCorrection(""), "", []string{port, customs}},
		{newMovement("GTOT", 6), custody.CodeNotHolder, []string{port}},
	}
	for index, step := range steps {
		s.submitPending(port, fmt.Sprint("step", index), step.transaction)
	}
	require.NoError(t, s.ClearFaults(t.Context(), s.ListNodes()...))
	for index, step := range steps {
		response, err := s.clients[port].SubmitWithID(t.Context(), fmt.Sprint("step", index), step.transaction)
		require.NoError(t, err)
		require.Equal(t, step.expectedCode, response.Results[0].Code, "step %d: %v", index, response.Results[0])
		s.requireReaders(response.Results[0], step.readers...)
	}
}

// submitPending sends transaction as a request about the container, while sender is cut off.
func (s *scenario) submitPending(sender, id string, transaction *nerovav1.Transaction) {
	_, arguments := transaction.GetCustody()
	arguments.Container = s.number
	body, err := protojson.Marshal(
		&nerovav1.SubmitRequest{RequestId: id, TimeoutMs: 100, Transactions: []*nerovav1.Transaction{transaction}})
	require.NoError(s.t, err)
	company := s.getCompany(sender)
	pending := clustertest.RequestHTTP(s.t, company.Nodes[0], company.Profile.Token, "/v1/submit", string(body))
	require.Equal(s.t, http.StatusAccepted, pending.StatusCode, pending.Body)
}

func TestPendingRequestAssumesNoEffectOfOneThatTheLogRefuses(t *testing.T) {
	t.Parallel()
	s := startConsortium(t, consortium.DefaultRuleVersion)(t)
	s.commit(carrier, client.Register(&client.Custody{}))
	sender, report := s.getCompany(port), client.Receive(&client.Custody{Container: s.number, Remark: "x"})
	node := sender.Nodes[0]
	settings, err := os.ReadFile(node.ConfigFile)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(node.ConfigFile, bytes.ReplaceAll(settings, []byte("24h0m0s"), []byte("1s")), 0o600))
	require.NoError(t, s.RestartInTurn(t.Context(), node))
	refusedID := requestid.New(time.Now().Add(-100 * time.Hour))
	require.Eventually(t, func() bool {
		_, _ = s.clients[port].Submit(t.Context(), client.Put("key", nil)) // Writes advance the window of ids.
		_, err := s.clients[port].GetRequest(t.Context(), &nerovav1.GetRequestRequest{RequestId: refusedID})
		return status.Code(err) == codes.FailedPrecondition
	}, clustertest.Timeout, 200*time.Millisecond)
	require.NoError(t, s.Partition(t.Context(), sender.Nodes, s.ListOtherNodes(sender.Nodes)))
	s.submitPending(port, refusedID, report)
	movement := newMovement("INSP", 3)
	s.submitPending(port, "movement", movement)
	require.NoError(t, s.ClearFaults(t.Context(), s.ListNodes()...))
	response, err := s.clients[port].SubmitWithID(t.Context(), "movement", movement)
	require.NoError(t, err)
	require.Equal(t, custody.CodeNotHolder, response.Results[0].Code)
	s.requireReaders(response.Results[0], port)
}
