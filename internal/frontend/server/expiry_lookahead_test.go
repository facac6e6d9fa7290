package server_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestLaterPageOmitsAnOfferThatExpiredBeforeTheFirst(t *testing.T) {
	for _, openCount := range []int{1, 1500} {
		t.Run(strconv.Itoa(openCount), func(t *testing.T) {
			t.Parallel()
			checkLaterPageOmitsExpiredOffer(t, openCount)
		})
	}
}

// checkLaterPageOmitsExpiredOffer lists openCount open offers, which precede an expired one.
func checkLaterPageOmitsExpiredOffer(t *testing.T, openCount int) {
	testCluster, ctx := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 1}), t.Context()
	giver, receiver := testCluster.Companies[0], testCluster.Companies[1]
	sender := clustertest.NewClient(t, giver)
	clustertest.Commit(t, clustertest.NewClient(t, receiver), client.Revoke(&client.Custody{Company: giver.Name}))
	open, expiring := clustertest.FormatContainerNumber(0), clustertest.FormatContainerNumber(openCount)
	require.Less(t, open, expiring)
	transactions := []*nerovav1.Transaction{client.Register(&client.Custody{Container: expiring})}
	for serialNumber := range openCount {
		number := clustertest.FormatContainerNumber(serialNumber)
		transactions = append(transactions, client.Register(&client.Custody{Container: number}),
			client.Handoff(&client.Custody{Container: number, To: receiver.Name}))
	}
	clustertest.Commit(t, sender, transactions...)
	// On a slow machine, a short offer expires before it commits.
	for lifetime, isCommitted := 2*time.Second, false; !isCommitted; lifetime *= 2 {
		expiry := time.Now().Add(lifetime)
		response, err := sender.Submit(ctx,
			client.Handoff(&client.Custody{Container: expiring, To: receiver.Name, OfferExpiry: timestamppb.New(expiry)}))
		require.NoError(t, err)
		isCommitted = response.Status == nerovav1.Status_COMMITTED
		require.True(t, isCommitted || response.Results[0].Code == "expired", response)
		<-time.After(time.Until(expiry) + 2*time.Millisecond)
	}

	// The consortium is idle, so the first page must advance the shared time.
	request, startTime := &nerovav1.ListContainersRequest{OfferedTo: receiver.Name, PageSize: 1}, time.Now()
	page, err := sender.ListContainers(ctx, request)
	hasWaitTimedOut := time.Since(startTime) >= 3*time.Second // As in an outage, the offer then stays open.
	require.NoError(t, err)
	require.Len(t, page.Containers, 1)
	require.Equal(t, open, page.Containers[0].Container)
	if request.PageToken = page.NextPageToken; request.PageToken != "" {
		request.PageSize = 10_000
		page, err = sender.ListContainers(ctx, request)
		require.NoError(t, err)
		require.True(t, len(page.Containers) == openCount-1 || hasWaitTimedOut, len(page.Containers))
	}
}
