package server_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/apijson"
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

// Slow disks keep the certificate uncommitted for some time after each acknowledgement.
func TestStatusAndGetRequestAgreeWithTheAcknowledgement(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	company := testCluster.Companies[0]
	leader, err := company.WaitForRole(t.Context(), cluster.RoleLeader)
	require.NoError(t, err)
	require.NoError(t, testCluster.SetDiskDelay(t.Context(), 50*time.Millisecond, company.Nodes...))
	readJSON := func(node *cluster.Node, target, body string, result proto.Message) {
		response := clustertest.RequestHTTP(t, node, company.Profile.Token, target, body)
		require.NoError(t, apijson.Unmarshal([]byte(response.Body), result), response.Body)
	}
	for index, node := range company.Nodes {
		var submitted, found nerovav1.SubmitResponse
		var status nerovav1.NodeStatus
		readJSON(leader, "/v1/submit", fmt.Sprintf(`{"transactions": [{"register": {"container": %q}}]}`, clustertest.FormatContainerNumber(index)), &submitted)
		require.Equal(t, nerovav1.Status_COMMITTED, submitted.Status)
		readJSON(leader, "/v1/status", "", &status)
		readJSON(node, "/v1/requests/"+submitted.RequestId+"?linearizable=true", "", &found)
		assert.Equal(t, status.SharedSize, status.CertifiedSize)
		assert.Equal(t, nerovav1.Status_COMMITTED, found.Status, node.Name)
	}
}
