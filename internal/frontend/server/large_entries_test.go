package server_test

import (
	"slices"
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
