package operations

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestRepeatedRequestGetsItsFirstResultsAfterItsReaderWasRemoved(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 5, NodeCount: 1})
	remaining, removed := testCluster.Companies[:4], testCluster.Companies[4]
	sender := clustertest.NewClient(t, remaining[0])
	arguments := &client.Custody{
		Container: clustertest.FormatContainerNumber(1), Remark: "dented", Readers: []string{removed.Name},
	}
	// Only the preparation of a remark reads the shared state, in the background.
	firstPositions := map[string]string{}
	submitBoth := func(handlePosition func(requestID, position string)) {
		registration, err := sender.SubmitWithID(t.Context(), "registration", client.Register(arguments))
		require.NoError(t, err)
		handlePosition("registration", registration.Results[0].Position)
		remark, err := sender.SubmitWithID(t.Context(), "remark", client.Remark(arguments))
		require.NoError(t, err)
		handlePosition("remark", remark.Results[0].Position)
	}
	submitBoth(func(requestID, position string) { firstPositions[requestID] = position })
	enactChange(t, testCluster, remaining, "remove-company", removed.Name)
	submitBoth(func(requestID, position string) { require.Equal(t, firstPositions[requestID], position) })

	_, err := sender.Submit(t.Context(), client.Remark(arguments))
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	require.ErrorContains(t, err, "is not a member")
}
