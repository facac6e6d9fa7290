package e2e_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// makeVesselRequest returns one transaction with encrypted details for each of count containers.
func makeVesselRequest(
	count int, newTransaction func(*client.Custody) *nerovav1.Transaction, receiver string, eventTime time.Time,
) (transactions []*nerovav1.Transaction) {
	for index := range count {
		transactions = append(transactions, newTransaction(&client.Custody{
			Container: clustertest.FormatContainerNumber(index), To: receiver, Voyage: "042W",
			EventTime: eventTime.Format(time.RFC3339),
		}))
	}
	return transactions
}

func TestAtomicRequestMovesAVesselOrNothing(t *testing.T) {
	t.Parallel()
	const containerCount = 5000
	spec := cluster.Spec{CompanyCount: 4, NodeCount: 1}
	c := &testCluster{Cluster: clustertest.Start(t, spec), t: t}
	carrier, port, customs := c.Companies[0], c.Companies[2], c.Companies[3]
	sender, receiver, yesterday := c.connect(carrier.Profile), c.connect(port.Profile), time.Now().Add(-24*time.Hour)
	c.commit(sender, makeVesselRequest(containerCount, client.Register, "", yesterday)...)
	c.commit(receiver, client.Agree(&client.Custody{Company: carrier.Name}))
	heldIndexes := []int{17, 2500, containerCount - 1}
	var heldNumbers []string
	for _, index := range heldIndexes {
		heldNumbers = append(heldNumbers, clustertest.FormatContainerNumber(index))
	}
	c.runAs(customs, append([]string{"container", "hold", "--remark", "scan"}, heldNumbers...)...)
	requireHeldCount := func(expectedCount int) {
		list := c.runAs(carrier, "container", "list", "--holder", port.Name, "--format", "csv")
		require.Equal(t, expectedCount, strings.Count(list, "\n")-1)
	}

	handoffs := makeVesselRequest(containerCount, client.Handoff, port.Name, yesterday.Add(time.Hour))
	rejected, err := sender.SubmitAtomic(c.newContext(), handoffs...)
	require.NoError(t, err)
	require.EqualValues(t, containerCount, rejected.RejectedCount)
	require.Equal(t, heldIndexes, rejected.ListObstacles())
	require.Equal(t, custody.CodeOnHold, rejected.Results[heldIndexes[0]].Code)
	require.Equal(t, "the atomic request changed nothing, because 3 of its 5000 transactions cannot commit",
		rejected.Reason)

	freeNumber := clustertest.FormatContainerNumber(0)
	output, err := c.RunCommand(c.newContext(), "container", "handoff", freeNumber, heldNumbers[0], "--to", port.Name,
		"--atomic", "--profile", carrier.ProfileFile)
	require.ErrorContains(t, err, "1 of its 2 transactions cannot commit")
	require.Contains(t, string(output), heldNumbers[0])
	require.NotContains(t, string(output), freeNumber)

	token, err := carrier.Profile.LoadToken()
	require.NoError(t, err)
	response := clustertest.RequestHTTP(t, carrier.Nodes[0], token, "/v1/submit", fmt.Sprintf(`{"atomic": true,
		"transactions": [{"handoff": {"container": %q, "to": %q}}, {"handoff": {"container": %q, "to": %[2]q}}]}`,
		freeNumber, port.Name, heldNumbers[0]))
	require.Equal(t, http.StatusOK, response.StatusCode)
	require.Contains(t, response.Body, nerovav1.CodeAtomicAborted)
	requireHeldCount(0)

	c.runAs(customs, append([]string{"container", "release"}, heldNumbers...)...)
	retried, err := sender.SubmitAtomicWithID(c.newContext(), rejected.RequestId, handoffs...)
	require.NoError(t, err)
	require.Equal(t, heldIndexes, retried.ListObstacles())
	_, err = sender.SubmitWithID(c.newContext(), rejected.RequestId, handoffs...)
	require.Equal(t, codes.AlreadyExists, status.Code(err))
	_, err = sender.SubmitAtomic(c.newContext(), handoffs[0], client.Put("booking", nil))
	require.ErrorContains(t, err, "an atomic request takes only custody operations")

	committed, err := sender.SubmitAtomic(c.newContext(), handoffs...)
	require.NoError(t, err)
	require.EqualValues(t, containerCount, committed.CommittedCount)
	requireHeldCount(containerCount)
	position := committed.Results[heldIndexes[0]].Position
	entry, err := receiver.GetEntry(c.newContext(),
		&nerovav1.GetEntryRequest{Position: position, MinimumPosition: position})
	require.NoError(t, err)
	require.Equal(t, "042W", entry.Transaction.GetHandoff().Voyage)
	require.Equal(t, []uint32{17, containerCount}, []uint32{entry.Atomic.GetIndex(), entry.Atomic.GetCount()})
	require.Greater(t, c.auditNode(port.Nodes[0]).TransactionCount, uint64(3*containerCount))
}
