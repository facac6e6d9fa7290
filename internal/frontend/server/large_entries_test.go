package server_test

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestPagesCountThePayloadsThatTheirItemsKeep(t *testing.T) {
	sender, container := startOneNode(t), clustertest.FormatContainerNumber(1)
	clustertest.Commit(t, sender, client.Register(&client.Custody{Container: container}))
	movement := custody.Operation{Kind: custody.KindMovement, Container: container, Proof: make([]byte, 60_000)}
	payload, err := movement.Encode()
	require.NoError(t, err)
	clustertest.Commit(t, sender, slices.Repeat([]*nerovav1.Transaction{client.Call(custody.Name, payload, true)}, 60)...)

	entries, err := sender.ListEntries(t.Context(), &nerovav1.ListEntriesRequest{View: nerovav1.View_SHARED})
	require.NoError(t, err)
	require.Less(t, len(entries.Entries), 50)
	history, err := sender.GetHistory(t.Context(), &nerovav1.GetHistoryRequest{Container: container})
	require.NoError(t, err)
	require.Less(t, len(history.Entries), 50)
}

func TestPageOfEntriesCountsTheClausesOfUpdates(t *testing.T) {
	sender, update := startOneNode(t), &nerovav1.Update{}
	for index := range 1000 {
		update.Puts = append(update.Puts, &nerovav1.Put{Key: strconv.Itoa(index)})
	}
	clustertest.Commit(t, sender, slices.Repeat([]*nerovav1.Transaction{client.Update(update)}, 40)...)
	page, err := sender.ListEntries(t.Context(), &nerovav1.ListEntriesRequest{TransactionsOnly: true})
	require.NoError(t, err)
	require.Less(t, len(page.Entries), 20)
	require.False(t, page.AtEnd)
}

func TestPageOfContainersEndsAfterLongHistories(t *testing.T) {
	sender := startOneNode(t)
	for serial := range 4 {
		container := clustertest.FormatContainerNumber(serial)
		clustertest.Commit(t, sender, client.Register(&client.Custody{Container: container}))
		movement := client.Movement(&client.Custody{Container: container, EventType: "GTOT", OutsideParty: "Trucker"})
		position := clustertest.Commit(t, sender, movement).Position
		for range 4 {
			clustertest.Commit(t, sender, slices.Repeat([]*nerovav1.Transaction{movement}, 9000)...)
		}
		clustertest.Commit(t, sender, client.Retract(&client.Custody{Container: container, Reference: position}))
	}
	first, err := sender.ListContainers(t.Context(), &nerovav1.ListContainersRequest{})
	require.NoError(t, err)
	require.Len(t, first.Containers, 3)
	second, err := sender.ListContainers(t.Context(), &nerovav1.ListContainersRequest{PageToken: first.NextPageToken})
	require.NoError(t, err)
	require.Len(t, second.Containers, 1)
	require.Empty(t, second.NextPageToken)
}
