package preparation_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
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
		_, arguments := step.transaction.GetCustody()
		arguments.Container = s.number
		body, err := protojson.Marshal(&nerovav1.SubmitRequest{
			RequestId: fmt.Sprint("step", index), TimeoutMs: 100, Transactions: []*nerovav1.Transaction{step.transaction},
		})
		require.NoError(t, err)
		pending := clustertest.RequestHTTP(t, sender.Nodes[0], sender.Profile.Token, "/v1/submit", string(body))
		require.Equal(t, http.StatusAccepted, pending.StatusCode, pending.Body)
	}
	require.NoError(t, s.ClearFaults(t.Context(), s.ListNodes()...))
	for index, step := range steps {
		response, err := s.clients[port].SubmitWithID(t.Context(), fmt.Sprint("step", index), step.transaction)
		require.NoError(t, err)
		require.Equal(t, step.expectedCode, response.Results[0].Code, "step %d: %v", index, response.Results[0])
		s.requireReaders(response.Results[0], step.readers...)
	}
}
