package dcsa_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const containerNumber = "CSQU3054383"

func newEventFields(eventType string) *client.Custody {
	return &client.Custody{
		Container: containerNumber, EventType: eventType, EventTime: "2026-07-01T14:00Z", Load: "laden",
		Visibility: "public",
	}
}

func TestPollFromTheTimeOfTheLastPollSkipsNoEvent(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	port := testCluster.Companies[2]
	link := "/v2/events?eventCreatedDateTime:gte=" + time.Now().Add(-time.Minute).UTC().Format(time.RFC3339)
	require.NoError(t, testCluster.Partition(t.Context(), port.Nodes, testCluster.ListOtherNodes(port.Nodes)))
	clustertest.Commit(t, clustertest.NewClient(t, testCluster.Companies[0]), client.Register(newEventFields("STUF")))

	// An empty page would make the poller go on from a time after the event.
	response := clustertest.RequestHTTP(t, port.Nodes[0], port.Profile.Token, link, "")
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, response.Body)
	require.NoError(t, testCluster.ClearFaults(t.Context(), testCluster.ListNodes()...))
	for deadline := time.Now().Add(clustertest.Timeout); response.StatusCode != http.StatusOK; {
		require.True(t, time.Now().Before(deadline), response.Body)
		response = clustertest.RequestHTTP(t, port.Nodes[0], port.Profile.Token, link, "")
	}
	require.Contains(t, response.Body, "STUF")
}

func TestEventsStayCorrectedBeforeAVeryLongHistory(t *testing.T) {
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1, RuleVersion: 3}).Companies[0]
	sender := clustertest.NewClient(t, company)
	corrected := clustertest.Commit(t, sender, client.Register(newEventFields("STRP"))).Position
	retracted := clustertest.Commit(t, sender, client.Movement(newEventFields("GTOT"))).Position
	firstPage, err := sender.GetHistory(t.Context(),
		&nerovav1.GetHistoryRequest{Container: containerNumber, PageSize: 1})
	require.NoError(t, err)
	movement := client.Movement(&client.Custody{Container: containerNumber})
	for range custody.MaxScannedEntryCount / nerovav1.MaxTransactionCount {
		clustertest.Commit(t, sender, slices.Repeat([]*nerovav1.Transaction{movement}, nerovav1.MaxTransactionCount)...)
	}
	clustertest.Commit(t, sender,
		client.Correct(&client.Custody{Container: containerNumber, Reference: corrected, EventType: "STUF"}),
		client.Retract(&client.Custody{Container: containerNumber, Reference: retracted}))

	for _, link := range []string{"/v2/events", "/v2/events?equipmentReference=" + containerNumber} {
		events := (&poller{node: company.Nodes[0], link: link}).pollEvents(t)
		require.Len(t, events, 1)
		require.Equal(t, "STUF", events[0].EquipmentEventTypeCode)
	}
	lastPage, err := sender.GetHistory(t.Context(),
		&nerovav1.GetHistoryRequest{Container: containerNumber, PageToken: firstPage.NextPageToken})
	require.NoError(t, err)
	require.Equal(t, "STUF", lastPage.Entries[0].GetCustodyStatus().GetEvent().GetEventType())
}
