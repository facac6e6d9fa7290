package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestPrivateRequestIsMeasuredAsItWasSent(t *testing.T) {
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	// The payload of a conditional put has its key twice.
	transactions := make([]*nerovav1.Transaction, nerovav1.MaxTransactionCount)
	for index := range transactions {
		transactions[index] = client.PutIfVersion(fmt.Sprintf("%01000d", index), nil, 0)
	}
	clustertest.Commit(t, clustertest.NewClient(t, company), transactions...)

	connection, err := client.Dial(company.Profile, company.Profile.Nodes[0])
	require.NoError(t, err)
	defer connection.Close()
	submit := func(valueBytes int) error {
		put := client.PutIfVersion(strings.Repeat("k", 1000), make([]byte, valueBytes), 1)
		request := &nerovav1.SubmitRequest{Transactions: slices.Repeat([]*nerovav1.Transaction{put}, 2000)}
		_, err := nerovav1.NewLedgerClient(connection).Submit(t.Context(), request)
		return err
	}
	require.ErrorContains(t, submit(7400), "limit 16777216")
	require.NoError(t, submit(7300))
}

// submitRemarks sends a request of MaxTransactionCount remarks, and returns its size.
func submitRemarks(t *testing.T, sender *client.Client, remarkBytes int) (requestBytes int, err error) {
	container := clustertest.FormatContainerNumber(remarkBytes)
	clustertest.Commit(t, sender, client.Register(&client.Custody{Container: container}))
	remark := client.Remark(&client.Custody{Container: container, Remark: strings.Repeat("x", remarkBytes)})
	request := &nerovav1.SubmitRequest{
		Transactions: slices.Repeat([]*nerovav1.Transaction{remark}, nerovav1.MaxTransactionCount),
	}
	response, err := sender.Submit(t.Context(), request.Transactions...)
	if err == nil {
		require.Equal(t, nerovav1.Status_COMMITTED, response.Status)
	}
	return request.SizeVT(), err
}

func TestSharedRequestIsMeasuredBeforeItsEncryption(t *testing.T) {
	spec := cluster.Spec{CompanyCount: 4, NodeCount: 1}
	sender := clustertest.NewClient(t, clustertest.Start(t, spec).Companies[0])
	requestBytes, err := submitRemarks(t, sender, 396)
	require.InDelta(t, 4<<20-10_000, requestBytes, 10_000)
	require.NoError(t, err)
	_, err = submitRemarks(t, sender, 420)
	require.ErrorContains(t, err, "limit 4194304")
}
