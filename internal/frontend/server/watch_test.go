package server_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestWatchesThatSharePagesGetTheirOwnViews(t *testing.T) {
	const roundCount, putCount = 30, 100
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	carrier := clustertest.NewClient(t, company)
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()
	lastContainer := clustertest.FormatContainerNumber(roundCount)

	// Each round starts a watch of each kind, from the start of the view or from the round's first write.
	requests := make([]*nerovav1.WatchRequest, 0, 3*roundCount)
	watched := make([][]*nerovav1.Entry, 3*roundCount)
	var watches errgroup.Group
	for round := range roundCount {
		var puts []*nerovav1.Transaction
		for index := range putCount {
			puts = append(puts, client.Put(fmt.Sprint(round, "/", index), nil))
		}
		private := clustertest.Commit(t, carrier, puts...).Position
		shared := clustertest.Commit(
			t,
			carrier,
			client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(round)}),
		).Position
		if round%3 == 0 {
			private, shared = "", ""
		}
		for view, after := range map[nerovav1.View]string{
			nerovav1.View_LEDGER: shared, nerovav1.View_SHARED: shared, nerovav1.View_PRIVATE: private,
		} {
			request, index := &nerovav1.WatchRequest{
				View:             view,
				After:            after,
				TransactionsOnly: round%2 == 0,
				IncludeRaw:       round%5 == 0,
			}, len(
				requests,
			)
			requests = append(requests, request)
			watches.Go(func() error {
				for entry, err := range carrier.Watch(ctx, request) {
					if err != nil || entry.Transaction.GetPut().GetKey() == "last" ||
						entry.Transaction.GetRegister().GetContainer() == lastContainer {
						return err
					}
					watched[index] = append(watched[index], entry)
				}
				return nil
			})
		}
	}
	clustertest.Commit(t, carrier, client.Put("last", nil))
	clustertest.Commit(t, carrier, client.Register(&client.Custody{Container: lastContainer}))
	require.NoError(t, watches.Wait())
	for index, request := range requests {
		page, err := carrier.ListEntries(ctx, &nerovav1.ListEntriesRequest{
			View:             request.View,
			After:            request.After,
			TransactionsOnly: request.TransactionsOnly,
			IncludeRaw:       request.IncludeRaw,
			PageSize:         nerovav1.MaxPageSize,
		})
		require.NoError(t, err)
		require.Greater(t, len(page.Entries), len(watched[index]))
		for offset, entry := range watched[index] {
			require.True(
				t,
				proto.Equal(page.Entries[offset], entry),
				"%v: entry %d is %v, expected %v",
				request,
				offset,
				entry,
				page.Entries[offset],
			)
		}
	}

	t.Run("a new watch reaches the end only after every earlier write", func(t *testing.T) {
		connection, err := client.Dial(company.Profile, company.Profile.Nodes[0])
		require.NoError(t, err)
		defer connection.Close()
		after := clustertest.Commit(t, carrier, client.Put("first", nil)).Position
		for range 3 {
			position := clustertest.Commit(t, carrier, client.Put("next", nil)).Position
			stream, err := nerovav1.NewLedgerClient(connection).
				Watch(ctx, &nerovav1.WatchRequest{View: nerovav1.View_PRIVATE, After: after, TransactionsOnly: true})
			require.NoError(t, err)
			var entries []*nerovav1.Entry
			for page := new(nerovav1.EntryPage); !page.AtEnd; entries = append(entries, page.Entries...) {
				page, err = stream.Recv()
				require.NoError(t, err)
			}
			require.Equal(t, position, entries[len(entries)-1].Position)
		}
	})
}
