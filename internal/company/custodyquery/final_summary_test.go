package custodyquery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestFeedHasTheHeldSinceThatHoldsAfterACorrectionOfTheSharedTime(t *testing.T) {
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	company, eventTime := started.Companies[0], time.Now().Add(-30*time.Minute).Truncate(time.Second)
	carrier := clustertest.NewClient(t, company)
	registration := clustertest.Commit(t, carrier, client.Register(&client.Custody{
		Container: clustertest.FormatContainerNumber(1), EventTime: eventTime.Format(time.RFC3339),
	}))
	body := fmt.Sprintf(`{"transactions": [{"propose": {"epoch": 0, "change": {"shared_time": %d}}}]}`,
		eventTime.Add(-30*time.Minute).UnixMilli())
	response := clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, "/v1/submit", body)
	require.Contains(t, response.Body, "enacted")

	// No later entry has advanced the shared time yet.
	for entry, err := range carrier.Watch(t.Context(), &nerovav1.WatchRequest{View: nerovav1.View_EVENTS}) {
		require.NoError(t, err)
		if entry.Change.GetTable() == "containers" && entry.Position != registration.Position {
			require.Equal(t, eventTime.UTC(), entry.Change.Summary.HeldSince.AsTime())
			return
		}
	}
}
