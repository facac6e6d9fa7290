package server_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// createOverdueOffer returns once the clock has passed the expiry of a new offer, with afterOffer done before that
// expiry.
func createOverdueOffer(
	t *testing.T, testCluster *cluster.Cluster, sender *client.Client, number string, afterOffer func(),
) {
	ctx := t.Context()
	for lifetime := 500 * time.Millisecond; ; lifetime *= 2 {
		expiry := time.Now().Add(lifetime)
		response, err := sender.Submit(ctx,
			client.Handoff(&client.Custody{Container: number, To: "port1", OfferExpiry: timestamppb.New(expiry)}))
		require.NoError(t, err)
		afterOffer()
		isInTime := response.Status == nerovav1.Status_COMMITTED && time.Until(expiry) > lifetime/2
		<-time.After(time.Until(expiry) + 2*time.Millisecond)
		if isInTime {
			return
		}
		require.NoError(t, testCluster.ClearFaults(ctx, testCluster.ListNodes()...))
	}
}

func TestOfferExpiresOnlyByTheSharedTime(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	ctx, carrier := t.Context(), testCluster.Companies[0]
	sender, number := clustertest.NewClient(t, carrier), clustertest.FormatContainerNumber(1)
	clustertest.Commit(t, clustertest.NewClient(t, testCluster.Companies[2]),
		client.Revoke(&client.Custody{Company: carrier.Name}))
	clustertest.Commit(t, sender, client.Register(&client.Custody{Container: number}))
	getState := func() string {
		history, err := sender.GetHistory(ctx, &nerovav1.GetHistoryRequest{Container: number})
		require.NoError(t, err)
		return history.Entries[0].CustodyStatus.State
	}
	hasOffer := func() bool {
		container, err := sender.GetContainer(ctx, &nerovav1.GetContainerRequest{Container: number})
		require.NoError(t, err)
		return container.Offer != nil
	}
	runOutOffer := func(afterOffer func()) { createOverdueOffer(t, testCluster, sender, number, afterOffer) }

	runOutOffer(func() {
		require.NoError(t, testCluster.Partition(ctx, carrier.Nodes, testCluster.ListOtherNodes(carrier.Nodes)))
	})
	require.Equal(t, "open", getState())
	require.True(t, hasOffer())
	require.NoError(t, testCluster.ClearFaults(ctx, testCluster.ListNodes()...))
	require.Eventually(t, func() bool { return getState() == "expired" }, clustertest.Timeout, 10*time.Millisecond)

	// In an idle consortium, the read itself must advance the shared time.
	runOutOffer(func() {})
	require.Eventually(t, func() bool { return !hasOffer() }, clustertest.Timeout, 10*time.Millisecond)
}

func TestFeedQueryByTimeSkipsNoEvent(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	port := testCluster.Companies[2]
	link := "/v2/events?eventCreatedDateTime:gte=" + time.Now().Add(-time.Minute).UTC().Format(time.RFC3339)
	require.NoError(t, testCluster.Partition(t.Context(), port.Nodes, testCluster.ListOtherNodes(port.Nodes)))
	clustertest.Commit(t, clustertest.NewClient(t, testCluster.Companies[0]), client.Register(&client.Custody{
		Container: "CSQU3054383", EventType: "STUF", EventTime: "2026-07-01T14:00Z", Load: "laden", Visibility: "public",
	}))

	// An empty page would make the poller go on from a time after the event.
	response := clustertest.RequestHTTP(t, port.Nodes[0], port.Profile.Token, link, "")
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, response.Body)
	require.NoError(t, testCluster.ClearFaults(t.Context(), testCluster.ListNodes()...))
	require.Eventually(t, func() bool {
		response = clustertest.RequestHTTP(t, port.Nodes[0], port.Profile.Token, link, "")
		return response.StatusCode == http.StatusOK
	}, clustertest.Timeout, 10*time.Millisecond)
	require.Contains(t, response.Body, "STUF")
}

func TestFeedQueryByTimeIsAnsweredOnSlowLinks(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	port, nodes := testCluster.Companies[2], testCluster.ListNodes()
	require.NoError(t, testCluster.SetDelay(t.Context(), nodes, nodes, 700*time.Millisecond))
	link := "/v2/events?eventCreatedDateTime:gte=2026-07-01T00:00:00Z"
	require.Eventually(t, func() bool {
		return clustertest.RequestHTTP(t, port.Nodes[0], port.Profile.Token, link, "").StatusCode == http.StatusOK
	}, clustertest.Timeout, time.Second)
}
