package custodyquery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestAnnulmentDeletesTheContainerForTheSenderOfARetraction(t *testing.T) {
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	newClient := func(index int) *client.Client { return clustertest.NewClient(t, started.Companies[index]) }
	number, customs, port := clustertest.FormatContainerNumber(1), newClient(3), newClient(2)
	clustertest.Commit(t, newClient(0), client.Register(&client.Custody{Container: number}))
	remark := clustertest.Commit(t, customs, client.Remark(&client.Custody{Container: number, Remark: "X-ray"}))
	clustertest.Commit(t, customs, client.Retract(&client.Custody{Container: number, Reference: remark.Position}))
	for _, voter := range []*client.Client{customs, newClient(1), port} {
		clustertest.Commit(t, voter, client.Annul(&client.Custody{Container: number}))
	}
	for party, expected := range map[string][]bool{"customs1": {false, true}, "carrier2": nil} {
		page, err := port.ListEntries(t.Context(),
			&nerovav1.ListEntriesRequest{View: nerovav1.View_EVENTS, Party: party, Linearizable: true})
		require.NoError(t, err)
		var deletions []bool
		for _, entry := range page.Entries {
			if entry.Change.Table == "containers" {
				deletions = append(deletions, entry.Change.Deleted)
			}
		}
		require.Equal(t, expected, deletions, party)
	}
}
