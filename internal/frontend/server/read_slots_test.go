package server_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestPrivateReadsAreAnsweredWhileSharedReadsWaitInAnOutage(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	carrier := testCluster.Companies[0]
	sender, number := clustertest.NewClient(t, carrier), clustertest.FormatContainerNumber(1)
	clustertest.Commit(t, clustertest.NewClient(t, testCluster.Companies[2]),
		client.Revoke(&client.Custody{Company: carrier.Name}))
	clustertest.Commit(t, sender, client.Register(&client.Custody{Container: number}))
	position := clustertest.Commit(t, sender, client.Put("a", []byte("1"))).Position
	createOverdueOffer(t, testCluster, sender, number, func() {
		require.NoError(t, testCluster.Partition(t.Context(), carrier.Nodes, testCluster.ListOtherNodes(carrier.Nodes)))
	})
	connection, err := client.Dial(carrier.Profile, carrier.Profile.Nodes[0])
	require.NoError(t, err)
	defer connection.Close()
	stub := nerovav1.NewLedgerClient(connection)
	recordCalls := []*nerovav1.Call{{Request: &nerovav1.Call_GetRecord{GetRecord: &nerovav1.GetRecordRequest{Key: "a"}}}}
	requireRecordReply := func(t *testing.T, stream nerovav1.Ledger_MultiplexClient) {
		require.NoError(t, stream.Send(&nerovav1.MultiplexRequest{Calls: recordCalls}))
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, "1", string(response.Replies[0].GetRecord().GetValue()), response.Replies[0])
	}

	t.Run("for the shared time", func(t *testing.T) {
		stream, err := stub.Multiplex(t.Context())
		require.NoError(t, err)
		request := &nerovav1.Call_GetContainer{GetContainer: &nerovav1.GetContainerRequest{Container: number}}
		for range 1000 {
			require.NoError(t, stream.Send(&nerovav1.MultiplexRequest{Calls: []*nerovav1.Call{{Request: request}}}))
		}
		requireRecordReply(t, stream)
	})

	t.Run("for a shared position", func(t *testing.T) {
		const maxReadCount = 32_768
		waiting, err := stub.Multiplex(t.Context())
		require.NoError(t, err)
		for range 2 * maxReadCount / nerovav1.MaxFrameCallCount {
			require.NoError(t, waiting.Send(&nerovav1.MultiplexRequest{
				MinimumPosition: "shared:1000000", Calls: slices.Repeat(recordCalls, nerovav1.MaxFrameCallCount),
			}))
		}
		response, err := waiting.Recv()
		require.NoError(t, err)
		require.EqualValues(t, codes.ResourceExhausted, response.Replies[0].GetError().GetCode())
		for _, target := range []string{
			"/v1/records/a?linearizable=true", "/v1/records/a?minimum_position=shared:1", "/v1/records",
			"/v1/entries?view=private", "/v1/entries/" + position,
		} {
			requireHTTP(t, carrier.Nodes[0], 200, target, "")
		}
		requireHTTP(t, carrier.Nodes[0], 404, "/v1/requests/unknown", "")
		stream, err := stub.Multiplex(t.Context())
		require.NoError(t, err)
		requireRecordReply(t, stream)
	})
}
