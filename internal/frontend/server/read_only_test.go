package server_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func countEmptyBatches(t *testing.T, reader *client.Client) (batchCount int) {
	request := &nerovav1.ListEntriesRequest{View: nerovav1.View_SHARED, PageSize: 10_000, Linearizable: true}
	for isAtEnd := false; !isAtEnd; {
		page, err := reader.ListEntries(t.Context(), request)
		require.NoError(t, err)
		for _, entry := range page.Entries {
			for _, batch := range entry.GetSlot().GetBatches() {
				if batch.TransactionCount == 0 {
					batchCount++
				}
			}
		}
		request.After, isAtEnd = page.Cursor, page.AtEnd
	}
	return batchCount
}

func TestReadsSendNoBatch(t *testing.T) {
	t.Parallel()
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 2}).Companies[0]
	sender := clustertest.NewClient(t, company)
	var registrations []*nerovav1.Transaction
	for serialNumber := range 1200 {
		registrations = append(registrations,
			client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(serialNumber)}))
	}
	position := clustertest.Commit(t, sender, registrations...).Position
	for _, path := range []string{
		"/v1/containers?page_size=10&minimum_position=" + position,
		"/v2/events?eventCreatedDateTime:gte=2026-07-01T00:00:00Z",
	} {
		t.Run(path, func(t *testing.T) {
			initialCount := countEmptyBatches(t, sender)
			for _, node := range company.Nodes {
				require.Eventually(t, func() bool {
					return clustertest.RequestHTTP(t, node, company.Profile.Token, path, "").StatusCode == http.StatusOK
				}, clustertest.Timeout, 10*time.Millisecond)
			}
			require.Equal(t, initialCount, countEmptyBatches(t, sender))
		})
	}
}

func TestOnlyAWriteCredentialRenewsTheTimeOfAHistoryReceipt(t *testing.T) {
	t.Parallel()
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	sender, number := clustertest.NewClient(t, company), clustertest.FormatContainerNumber(1)
	clustertest.Commit(t, sender, client.Register(&client.Custody{Container: number}))
	readToken, err := token.Issue(company.Files.GetPath(founding.TokensFileName),
		token.Grant{Name: "reader", Level: token.LevelRead})
	require.NoError(t, err)
	countBatchesAfterReceipt := func(credential string) int {
		require.Eventually(t, func() bool {
			response := clustertest.RequestHTTP(t, company.Nodes[0], credential, "/v1/receipt?container="+number, "")
			return response.StatusCode == http.StatusOK
		}, clustertest.Timeout, 100*time.Millisecond)
		return countEmptyBatches(t, sender)
	}
	countBatchesAfterReceipt(readToken)
	<-time.After(2*commitment.TableInterval + time.Second) // The age of the certified table is the test's input.
	initialCount := countEmptyBatches(t, sender)
	require.Equal(t, initialCount, countBatchesAfterReceipt(readToken))
	require.Eventually(t, func() bool { return countBatchesAfterReceipt(company.Profile.Token) > initialCount },
		clustertest.Timeout, 100*time.Millisecond)
}

func TestReadCredentialRequestsAtMostOnePointInATableInterval(t *testing.T) {
	t.Parallel()
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 2}).Companies[0]
	sender, arguments := clustertest.NewClient(t, company), &client.Custody{Container: "CSQU3054383"}
	clustertest.Commit(t, sender, client.Register(arguments))
	readToken, err := token.Issue(company.Files.GetPath(founding.TokensFileName),
		token.Grant{Name: "reader", Level: token.LevelRead})
	require.NoError(t, err)
	startTime, batchCount := time.Now(), 0
	for round := range 3 {
		position := clustertest.Commit(t, sender, client.Movement(arguments)).Position
		path := "/v1/receipt?container=" + arguments.Container + "&minimum_position=" + position
		initialCount := countEmptyBatches(t, sender)
		require.Eventually(t, func() bool {
			return clustertest.RequestHTTP(t, company.Nodes[round%2], readToken, path, "").StatusCode == http.StatusOK
		}, clustertest.Timeout, 100*time.Millisecond)
		batchCount += countEmptyBatches(t, sender) - initialCount
	}
	// A slow machine only raises the limit.
	require.LessOrEqual(t, batchCount, len(company.Nodes)*(1+int(time.Since(startTime)/commitment.TableInterval)))
}
