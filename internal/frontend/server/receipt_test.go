package server_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/receipt"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// The leader acknowledges a write before it commits the certificate, most of all
// while another company's batches are pending.
func TestContainerReceiptHoldsTheWriteThatWasJustAcknowledged(t *testing.T) {
	// Every receipt has to wait, for about a second, until the container table is certified.
	const containerCount, writeCount = 20, 5
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	holder := clustertest.NewClient(t, testCluster.Companies[0])
	other := clustertest.NewClient(t, testCluster.Companies[1])
	var writers sync.WaitGroup
	for index := range containerCount {
		writers.Go(func() { checkReceiptsOfContainer(t, holder, other, index*(writeCount+1), writeCount) })
	}
	writers.Wait()
}

// checkReceiptsOfContainer uses the container numbers from serialNumber to serialNumber + writeCount.
func checkReceiptsOfContainer(t *testing.T, holder, other *client.Client, serialNumber, writeCount int) {
	arguments := &client.Custody{Container: clustertest.FormatContainerNumber(serialNumber)}
	t.Run(arguments.Container, func(t *testing.T) {
		clustertest.Commit(t, holder, client.Register(arguments))
		for index := 1; index <= writeCount; index++ {
			unrelated := &client.Custody{Container: clustertest.FormatContainerNumber(serialNumber + index)}
			other.Start(t.Context(), client.Register(unrelated))
			clustertest.Commit(t, holder, client.Movement(arguments))
			document, err := holder.GetReceipt(t.Context(), &nerovav1.GetReceiptRequest{Container: arguments.Container})
			require.NoError(t, err)
			decoded, err := receipt.Parse(document)
			require.NoError(t, err)
			require.Len(t, decoded.Entries, 1+index)
		}
	})
}

func TestPrivateReceiptWaitsForAnAnchorThatIsInFlight(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	company := testCluster.Companies[0]
	sender := clustertest.NewClient(t, company)
	arguments := &client.Custody{Container: clustertest.FormatContainerNumber(0)}
	clustertest.Commit(t, sender, client.Register(arguments))
	otherNodes := testCluster.ListOtherNodes(company.Nodes)
	require.NoError(t, testCluster.SetDelay(t.Context(), company.Nodes, otherNodes, 200*time.Millisecond))
	// The SDK would repeat a refused call.
	sendRequest := func(target string) clustertest.HTTPResponse {
		return clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, target, "")
	}
	// An overloaded machine can exhaust the node's timeout. Only then is the scenario repeated.
	var response clustertest.HTTPResponse
	for range 5 {
		written := clustertest.Commit(t, sender, client.Put("booking/1", []byte("1")))
		sender.Start(t.Context(), client.Movement(arguments))
		require.Eventually(t, func() bool {
			return strings.Contains(sendRequest("/v1/entries?view=private&after="+written.Position).Body, "ANCHOR")
		}, clustertest.Timeout, 5*time.Millisecond)
		start := time.Now()
		response = sendRequest("/v1/receipt?position=" + written.Position)
		if response.StatusCode == http.StatusOK || time.Since(start) < service.CertificateTimeout {
			break
		}
	}
	require.Equal(t, http.StatusOK, response.StatusCode, response.Body)
}

// Slow disks keep the certificate uncommitted for some time after each acknowledgement.
func TestStatusAndGetRequestAgreeWithTheAcknowledgement(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	company := testCluster.Companies[0]
	leader, err := company.WaitForRole(t.Context(), cluster.RoleLeader)
	require.NoError(t, err)
	require.NoError(t, testCluster.SetDiskDelay(t.Context(), 50*time.Millisecond, company.Nodes...))
	// Each client retries on its one node, because a slow machine can move the leadership.
	connectToNode := func(node *cluster.Node) *client.Client {
		profile, err := company.Profile.SelectNode(node.Name)
		require.NoError(t, err)
		return clustertest.NewClient(t, &cluster.Company{Profile: profile})
	}
	sender := connectToNode(leader)
	for index, node := range company.Nodes {
		submitted, err := sender.Submit(
			t.Context(),
			client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(index)}),
		)
		require.NoError(t, err)
		require.Equal(t, nerovav1.Status_COMMITTED, submitted.Status)
		status, err := sender.GetStatus(t.Context())
		require.NoError(t, err)
		found, err := connectToNode(
			node,
		).GetRequest(t.Context(), &nerovav1.GetRequestRequest{RequestId: submitted.RequestId, Linearizable: true})
		require.NoError(t, err)
		assert.Equal(t, status.SharedSize, status.CertifiedSize)
		assert.Equal(t, nerovav1.Status_COMMITTED, found.Status, node.Name)
	}
}
