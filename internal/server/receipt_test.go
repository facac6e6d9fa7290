package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/cluster"
	"github.com/nerova-freight/ledger/internal/cluster/clustertest"
	"github.com/nerova-freight/ledger/receipt"
)

// The leader acknowledges a write before it commits the certificate, most of all
// while another company's batches are pending.
func TestContainerReceiptHoldsTheWriteThatWasJustAcknowledged(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	holder, other := clustertest.NewClient(t, testCluster.Companies[0]), clustertest.NewClient(t, testCluster.Companies[1])
	arguments := &client.Custody{Container: clustertest.FormatContainerNumber(0)}
	clustertest.Commit(t, holder, client.Register(arguments))
	for index := 1; index <= 100; index++ {
		other.Start(t.Context(), client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(index)}))
		clustertest.Commit(t, holder, client.Movement(arguments))
		document, err := holder.GetReceipt(t.Context(), &nerovav1.GetReceiptRequest{Container: arguments.Container})
		require.NoError(t, err)
		decoded, err := receipt.Parse(document)
		require.NoError(t, err)
		require.Len(t, decoded.Entries, 1+index)
	}
}
