package server_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestStoppingNodeServesItsOpenListsAndStartsNoOther(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	company := testCluster.Companies[0]
	owner, reader := company.Nodes[0], clustertest.NewClient(t, company)
	clustertest.Commit(t, reader, client.Put("a", nil), client.Put("b", nil), client.Put("c", nil))
	profile, err := company.Profile.SelectNode(owner.Name)
	require.NoError(t, err)
	page, err := clustertest.NewClient(t, &cluster.Company{Profile: profile}).ListRecords(t.Context(),
		&nerovav1.ListRecordsRequest{PageSize: 1, Linearizable: true})
	require.NoError(t, err)

	stopped := make(chan error, 1)
	go func() { stopped <- testCluster.Stop(t.Context(), owner) }()
	require.Eventually(t, func() bool {
		response := clustertest.RequestHTTP(t, owner, company.Profile.Token, "/v1/records?page_size=1", "")
		return response.StatusCode == http.StatusServiceUnavailable
	}, clustertest.Timeout, 10*time.Millisecond)
	readiness := clustertest.RequestHTTP(t, owner, "", "/readyz", "")
	require.Equal(t, http.StatusServiceUnavailable, readiness.StatusCode)
	require.Contains(t, readiness.Body, "stopping")
	for _, expected := range []string{"b", "c"} {
		page, err = reader.ListRecords(t.Context(), &nerovav1.ListRecordsRequest{PageSize: 1, PageToken: page.NextPageToken})
		require.NoError(t, err)
		require.Equal(t, expected, page.Records[0].Key)
	}
	require.NoError(t, <-stopped)
}
