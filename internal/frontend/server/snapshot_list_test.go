package server_test

import (
	"cmp"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestAllPagesOfAListShowOnePosition(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	company := testCluster.Companies[0]
	writer := clustertest.NewClient(t, company)
	var readers []*client.Client
	for index, node := range company.Nodes {
		profile, err := company.Profile.SelectNode(node.Name)
		require.NoError(t, err)
		readers = append(readers, clustertest.NewClient(t, &cluster.Company{Profile: profile}))
		clustertest.Commit(t, writer, client.Put(fmt.Sprint("key", 5+index), []byte("old")))
		clustertest.Commit(
			t,
			writer,
			client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(index)}),
		)
	}

	// Each page is asked of another node.
	var listed []string
	recordRequest := &nerovav1.ListRecordsRequest{PageSize: 1, Linearizable: true}
	containerRequest := &nerovav1.ListContainersRequest{PageSize: 1, Linearizable: true}
	var secondToken string
	for index, reader := range readers {
		records, err := reader.ListRecords(t.Context(), recordRequest)
		require.NoError(t, err)
		containers, err := reader.ListContainers(t.Context(), containerRequest)
		require.NoError(t, err)
		require.Equal(t, clustertest.FormatContainerNumber(index), containers.Containers[0].Container)
		listed = append(listed, records.Records[0].Key+"="+string(records.Records[0].Value))
		recordRequest.PageToken, containerRequest.PageToken = records.NextPageToken, containers.NextPageToken
		secondToken = cmp.Or(secondToken, records.NextPageToken)

		clustertest.Commit(t, writer, client.Delete("key7"), client.Put("key1", nil), client.Put("key6", []byte("new")))
		added := &client.Custody{Container: clustertest.FormatContainerNumber(10 + index)}
		clustertest.Commit(t, writer, client.Register(added))
	}
	require.Equal(t, []string{"key5=old", "key6=old", "key7=old"}, listed)
	require.Empty(t, recordRequest.PageToken+containerRequest.PageToken)

	recordRequest.PageToken = secondToken
	requireExpired := func() {
		_, err := readers[1].ListRecords(t.Context(), recordRequest)
		require.Equal(t, codes.Aborted, status.Code(err))
		require.ErrorContains(t, err, "read the list again")
	}
	require.NoError(t, testCluster.Kill(t.Context(), company.Nodes[0]))
	requireExpired()
	require.NoError(t, testCluster.StartAndWait(t.Context(), company.Nodes[0]))
	requireExpired()
}
