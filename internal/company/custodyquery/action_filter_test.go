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
	clustertest.Commit(t, holder,
		client.Correct(&client.Custody{Container: number, Reference: movement.Position, Remark: "deep dent"}))
	hold := clustertest.Commit(t, newClient(3), client.Hold(&client.Custody{Container: number, Remark: "X-ray"}))
	cursor := clustertest.WaitForDisclosures(t, holder, hold.Position)
	for _, reference := range []string{movement.Position, hold.Position} {
		clustertest.Commit(t, holder,
			client.Disclose(&client.Custody{Container: number, Reference: reference, To: "carrier2", IncludeSuperseded: true}))
	}
	for action, expected := range map[string][]string{
		"held": {"X-ray"}, "moved": {"deep dent"}, "corrected": {"deep dent"}, "transferred": nil,
	} {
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

func TestAcceptanceSelectsTheLateDisclosureOfItsOfferToThePrefixOwner(t *testing.T) {
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	newClient := func(index int) *client.Client { return clustertest.NewClient(t, started.Companies[index]) }
	number, holder, owner, port := "CSQU3054383", newClient(0), newClient(1), newClient(2)
	enactChange := func(arguments ...string) {
		for _, voter := range started.Companies[1:] {
			clustertest.RunCommand(t, started,
				append([]string{"governance", "set", "--wait", "1m", "--profile", voter.ProfileFile}, arguments...)...)
		}
	}
	clustertest.Commit(t, holder, client.Register(&client.Custody{Container: number}))
	clustertest.Commit(t, port, client.Revoke(&client.Custody{Company: "carrier1"}))
	enactChange("carrier2", "--prefixes", number[:4])
	enactChange("carrier1", "--quota", "1")
	_, err := cluster.FetchConfig(t.Context(), holder, true)
	require.NoError(t, err)
	// The registrations use up the holder's quota, which delays its disclosure.
	request := []*nerovav1.Transaction{client.Handoff(&client.Custody{Container: number, To: "port1", Location: "NLRTM"})}
	for index := range 2000 {
		request = append(request, client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(index)}))
	}
	response, err := holder.Submit(t.Context(), request...)
	require.NoError(t, err)
	acceptance := clustertest.Commit(t, port, client.Accept(&client.Custody{Container: number}))
	cursor, location := "", ""
	pollFeed := func(position string) {
		page, err := owner.ListEntries(t.Context(), &nerovav1.ListEntriesRequest{
			View: nerovav1.View_EVENTS, Action: []string{"accepted"}, After: cursor, MinimumPosition: position,
		})
		require.NoError(t, err)
		for _, entry := range page.Entries {
			if entry.Change.Key == acceptance.Position {
				location = entry.Change.Event.Location
			}
		}
		cursor = page.Cursor
	}
	pollFeed(acceptance.Position)
	enactChange("carrier1", "--quota", "100000")
	pollFeed(clustertest.WaitForDisclosures(t, owner, response.Results[0].Position))
	require.Equal(t, "NLRTM", location)
}
