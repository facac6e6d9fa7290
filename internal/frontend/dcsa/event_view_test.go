package dcsa_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestListAndEventViewFollowTheReversalOfAVeryLongCustody(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 1})
	giver, holder := clustertest.NewClient(t, testCluster.Companies[0]), clustertest.NewClient(t, testCluster.Companies[1])
	registration := clustertest.Commit(t, giver, client.Register(newPublicEvent("LOAD", "")))
	clustertest.Commit(t, giver, client.Handoff(newPublicEvent("DISC", testCluster.Companies[1].Name)))
	exceedScanLimit(t, holder)
	// With this many entries for one container, the index starts from the state.
	clustertest.Commit(t, holder, slices.Repeat([]*nerovav1.Transaction{client.Movement(newPublicEvent("", ""))}, 100)...)
	proposal := clustertest.Commit(t, holder, client.Correct(&client.Custody{Container: containerNumber, Reverse: true}))
	clustertest.Commit(t, giver,
		client.ConfirmCorrection(&client.Custody{Container: containerNumber, Reference: proposal.Position}))

	for deadline, isIndexed := time.Now().Add(clustertest.Timeout), false; !isIndexed; {
		page, err := giver.ListContainers(t.Context(), &nerovav1.ListContainersRequest{State: "in-yard"})
		require.NoError(t, err)
		require.Empty(t, page.Containers)
		require.EqualValues(t, 1, page.UnreadableCount)
		require.Positive(t, time.Until(deadline), "the index serves no list")
		isIndexed = page.IndexPosition == page.Position
	}
	holders := map[string]string{}
	for page := (&nerovav1.EntryPage{}); !page.AtEnd; {
		var err error
		page, err = giver.ListEntries(t.Context(),
			&nerovav1.ListEntriesRequest{View: nerovav1.View_EVENTS, After: page.Cursor, PageSize: nerovav1.MaxPageSize})
		require.NoError(t, err)
		for _, entry := range page.Entries {
			change := entry.Change
			if holders[change.Key] = change.Summary.GetHolder() + change.Event.GetHolder(); change.Deleted {
				delete(holders, change.Key)
			}
		}
	}
	require.True(t, maps.Equal(map[string]string{containerNumber: "carrier1", registration.Position: "carrier1"}, holders),
		"the copy has %d rows", len(holders))
}
