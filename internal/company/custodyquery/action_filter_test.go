package custodyquery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestActionSelectsTheManualDisclosureOfItsEntries(t *testing.T) {
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	newClient := func(index int) *client.Client { return clustertest.NewClient(t, started.Companies[index]) }
	number, holder, reader := clustertest.FormatContainerNumber(1), newClient(0), newClient(1)
	clustertest.Commit(t, holder, client.Register(&client.Custody{Container: number}))
	movement := clustertest.Commit(t, holder,
		client.Movement(&client.Custody{Container: number, EventType: "INSP", Remark: "dent"}))
	hold := clustertest.Commit(t, newClient(3), client.Hold(&client.Custody{Container: number, Remark: "X-ray"}))
	cursor := clustertest.WaitForDisclosures(t, holder, hold.Position)
	for _, reference := range []string{movement.Position, hold.Position} {
		clustertest.Commit(t, holder,
			client.Disclose(&client.Custody{Container: number, Reference: reference, To: "carrier2"}))
	}
	for action, expected := range map[string][]string{"held": {"X-ray"}, "moved": {"dent"}, "transferred": nil} {
		page, err := reader.ListEntries(t.Context(), &nerovav1.ListEntriesRequest{
			View: nerovav1.View_EVENTS, Action: []string{action}, After: cursor, MinimumPosition: cursor, Linearizable: true,
		})
		require.NoError(t, err)
		var details []string
		for _, entry := range page.Entries {
			details = append(details, entry.Change.Hold.GetReason()+entry.Change.Event.GetRemark())
		}
		require.Equal(t, expected, details, action)
	}
}
