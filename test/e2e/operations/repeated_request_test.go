package operations

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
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

func TestRequestThatWaitsForItsReadersRunsOnceAfterItsNodeWasKilled(t *testing.T) {
	t.Parallel()
	testCluster, ctx := startWithIsolatedSender(t), newTestContext(t)
	sender := testCluster.Companies[3]
	call := func(path, body string) clustertest.HTTPResponse {
		return clustertest.RequestHTTP(t, sender.Nodes[0], sender.Profile.Token, path, body)
	}
	const body = `{"request_id": "remark", "timeout_ms": 100,
		"transactions": [{"remark": {"container": "CSQU3054383", "remark": "dented"}}]}`
	require.Equal(t, http.StatusAccepted, call("/v1/submit", body).StatusCode)
	require.Contains(t, call("/v1/requests/remark?linearizable=true", "").Body, "PENDING")

	require.NoError(t, testCluster.Kill(ctx, sender.Nodes...))
	require.NoError(t, testCluster.Up(ctx))
	require.NoError(t, testCluster.ClearFaults(ctx, testCluster.ListNodes()...))
	waitUntil(t, "the repetition commits", func() bool { return call("/v1/submit", body).StatusCode == http.StatusOK })
	history := call("/v1/containers/CSQU3054383/history?linearizable=true", "").Body
	require.Equal(t, 1, strings.Count(history, `"action":"remarked"`), history)
}

// An error would mean that the attempt wrote nothing.
func TestImportWhoseNodeStopsAfterAWriteReturnsItsPartialResult(t *testing.T) {
	t.Parallel()
	testCluster, ctx := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 1}), newTestContext(t)
	sender := testCluster.Companies[0]
	reader := clustertest.NewClient(t, sender)
	require.NoError(t, testCluster.Kill(ctx, testCluster.Companies[1].Nodes...))
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		assert.Eventually(t, func() bool {
			page, _ := reader.ListRecords(ctx, &nerovav1.ListRecordsRequest{Prefix: "import-index/"})
			return len(page.GetRecords()) > 0
		}, clustertest.Timeout, 10*time.Millisecond)
		assert.NoError(t, testCluster.Stop(ctx, sender.Nodes...))
	})
	response := clustertest.RequestHTTP(t, sender.Nodes[0], sender.Profile.Token, "/v1/import?mode=register",
		"container\nCSQU3054383\n")
	require.Equal(t, http.StatusOK, response.StatusCode, response.Body)
	require.Contains(t, response.Body, "stop_reason")
	require.Equal(t, "1", response.Header.Get(nerovav1.RetryHeader))
}
