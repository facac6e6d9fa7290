package dcsa_test

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestLongCustodyTakesFewerPagesThanItHasRetractions(t *testing.T) {
	const movementCount, retractionCount = 8000, 300
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	sender := clustertest.NewClient(t, company)
	clustertest.Commit(t, sender, client.Register(&client.Custody{Container: containerNumber}))
	movement := client.Movement(&client.Custody{Container: containerNumber, EventType: "INSP"})
	response, err := sender.Submit(t.Context(), slices.Repeat([]*nerovav1.Transaction{movement}, movementCount)...)
	require.NoError(t, err)
	var retractions []*nerovav1.Transaction
	for _, result := range slices.Backward(response.Results[:retractionCount]) {
		retractions = append(retractions,
			client.Retract(&client.Custody{Container: containerNumber, Reference: result.Position}))
	}
	clustertest.Commit(t, sender, retractions...)

	for link, pageCount := "/v2/events", 0; link != ""; pageCount++ {
		require.Less(t, pageCount, retractionCount)
		page := clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, link, "")
		require.Equal(t, http.StatusOK, page.StatusCode, page.Body)
		link = page.Header.Get("Next-Page")
	}
}
