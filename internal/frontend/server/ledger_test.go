package server_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// listPositions returns the positions of a view's entries after a position, read in pages of pageSize.
func listPositions(t *testing.T, reader *client.Client, view nerovav1.View, after string, pageSize uint32) []string {
	positions := []string{}
	for {
		page, err := reader.ListEntries(
			t.Context(),
			&nerovav1.ListEntriesRequest{View: view, After: after, PageSize: pageSize},
		)
		require.NoError(t, err)
		for _, entry := range page.Entries {
			positions = append(positions, entry.Position)
		}
		if after = page.Cursor; page.AtEnd {
			return positions
		}
	}
}

func TestLedgerService(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	company := testCluster.Companies[0]
	carrier := clustertest.NewClient(t, company)

	t.Run("the woven ledger resumes from every position", func(t *testing.T) {
		var expectedOrder []string
		for index := range 4 {
			arguments := &client.Custody{Container: clustertest.FormatContainerNumber(index)}
			expectedOrder = append(expectedOrder,
				clustertest.Commit(t, carrier, client.Put("a", nil), client.Delete("a")).Position,
				clustertest.Commit(t, carrier, client.Register(arguments), client.Movement(arguments)).Position)
		}
		all := listPositions(t, carrier, nerovav1.View_LEDGER, "", 1000)
		selectPositions := func(isSelected func(string) bool) []string {
			return slices.DeleteFunc(slices.Clone(all), func(position string) bool { return !isSelected(position) })
		}
		isShared := func(position string) bool { return position[0] == 's' }
		require.Equal(
			t,
			expectedOrder,
			selectPositions(func(position string) bool { return slices.Contains(expectedOrder, position) }),
		)
		require.Equal(t, selectPositions(isShared), listPositions(t, carrier, nerovav1.View_SHARED, "", 3))
		require.Equal(
			t,
			selectPositions(func(position string) bool { return !isShared(position) }),
			listPositions(t, carrier, nerovav1.View_PRIVATE, "", 3),
		)
		for index, position := range all {
			require.Equal(
				t,
				all[index+1:],
				listPositions(t, carrier, nerovav1.View_LEDGER, position, uint32(1+index%4)),
				position,
			)
			entry, err := carrier.GetEntry(t.Context(), &nerovav1.GetEntryRequest{Position: position, IncludeRaw: true})
			require.NoError(t, err)
			_, err = ledger.DecodeEntry(entry.Raw)
			require.NoError(t, err)
			for _, link := range entry.Links {
				require.Contains(t, all[:index], link.Position, "link of %s", position)
			}
		}
	})

	t.Run("a read of a future position delays no other read", func(t *testing.T) {
		last, err := ledger.ParsePosition(clustertest.Commit(t, carrier, client.Put("b", []byte("old"))).Position)
		require.NoError(t, err)
		last.Index++
		values := make(chan string, 1)
		require.NoError(t, carrier.GetRecordAsync(&nerovav1.GetRecordRequest{Key: "b", MinimumPosition: last.String()},
			func(record *nerovav1.Record, err error) { values <- fmt.Sprint(string(record.GetValue()), err) }))
		record, err := carrier.GetRecord(t.Context(), &nerovav1.GetRecordRequest{Key: "b", Linearizable: true})
		require.NoError(t, err)
		require.Equal(t, "old", string(record.Value))
		clustertest.Commit(t, carrier, client.Put("b", []byte("new")))
		require.Equal(t, "new<nil>", <-values)
	})

	t.Run("replies larger than a stream's queue all arrive", func(t *testing.T) {
		value := bytes.Repeat([]byte("v"), 1<<20)
		clustertest.Commit(t, carrier, client.Put("large", value))
		var reads errgroup.Group
		for range 100 {
			reads.Go(func() error {
				record, err := carrier.GetRecord(t.Context(), &nerovav1.GetRecordRequest{Key: "large"})
				if err == nil && !bytes.Equal(value, record.Value) {
					err = fmt.Errorf("value has %d bytes", len(record.Value))
				}
				return err
			})
		}
		require.NoError(t, reads.Wait())
	})

	t.Run("one invalid transaction fails alone in an automatic batch", func(t *testing.T) {
		var futures []*client.Future
		for index := range 1000 {
			futures = append(futures, carrier.Start(t.Context(), client.Put("key"[:3*min(index%100, 1)], nil)))
		}
		for index, future := range futures {
			result, err := future.Wait()
			if index%100 == 0 {
				require.Equal(t, codes.InvalidArgument, status.Code(err))
			} else {
				require.Equal(t, nerovav1.Status_COMMITTED, result.GetStatus(), err)
			}
		}
	})

	t.Run("a misspelled reader fails alone in an automatic batch", func(t *testing.T) {
		const invalidIndex = 50
		var futures []*client.Future
		for index := range 100 {
			arguments := &client.Custody{Container: clustertest.FormatContainerNumber(100 + index), Remark: "new"}
			if index == invalidIndex {
				arguments.Readers = []string{"custom1"}
			}
			futures = append(futures, carrier.Start(t.Context(), client.Register(arguments)))
		}
		for index, future := range futures {
			if result, err := future.Wait(); index == invalidIndex {
				require.ErrorContains(t, err, `"custom1" is not a member`)
			} else {
				require.Equal(t, nerovav1.Status_COMMITTED, result.GetStatus(), err)
			}
		}
	})

	t.Run("a stock gRPC client reads a malformed payload", func(t *testing.T) {
		connection, err := client.Dial(company.Profile, company.Profile.Nodes[0])
		require.NoError(t, err)
		defer connection.Close()
		stub, stockCodec := nerovav1.NewLedgerClient(connection), grpc.ForceCodecV2(encoding.GetCodecV2("proto"))
		request := &nerovav1.SubmitRequest{
			Transactions: []*nerovav1.Transaction{client.Call("custody", []byte{0xff}, true)},
		}
		response, err := stub.Submit(t.Context(), request, stockCodec)
		require.NoError(t, err)
		require.Equal(t, "malformed", response.Results[0].Code)
		entry, err := stub.GetEntry(
			t.Context(),
			&nerovav1.GetEntryRequest{Position: response.Results[0].Position},
			stockCodec,
		)
		require.NoError(t, err)
		require.Equal(t, []byte{0xff}, entry.Transaction.GetCall().Payload)
	})

	t.Run("contract state and proposals are readable", func(t *testing.T) {
		_, err := carrier.GetState(t.Context(), &nerovav1.GetStateRequest{Contract: "records", Key: []byte("b")})
		require.NoError(t, err)
		_, err = carrier.GetState(t.Context(), &nerovav1.GetStateRequest{Contract: "custody", Key: []byte("b")})
		require.ErrorIs(t, err, client.ErrNotFound)

		const change = `{"update":[{"name":"port1","quota":5}]}`
		result := clustertest.Commit(
			t,
			carrier,
			&nerovav1.Transaction{
				Operation: &nerovav1.Transaction_Propose{
					Propose: &nerovav1.GovernanceOperation{Change: []byte(change)},
				},
			},
		)
		configuration, err := carrier.GetConfiguration(t.Context(), &nerovav1.GetConfigurationRequest{})
		require.NoError(t, err)
		require.Equal(t, result.Approvals.ProposalId, configuration.Proposals[0].ProposalId)
		require.JSONEq(t, change, string(configuration.Proposals[0].Change))
	})
}

func TestListEntriesAfterNowReturnsTheCursorOfTheEnd(t *testing.T) {
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	sender := clustertest.NewClient(t, company)
	_, err := sender.GetEntry(t.Context(), &nerovav1.GetEntryRequest{Position: "shared:0", MinimumPosition: "shared:0"})
	require.NoError(t, err)
	position := clustertest.Commit(t, sender, client.Put("key", []byte("1"))).Position
	for view, expected := range map[nerovav1.View]string{
		nerovav1.View_LEDGER: position, nerovav1.View_PRIVATE: position, nerovav1.View_SHARED: "shared:0",
	} {
		page, err := sender.ListEntries(t.Context(), &nerovav1.ListEntriesRequest{View: view, After: nerovav1.AfterNow})
		require.NoError(t, err)
		require.Empty(t, page.Entries)
		require.Equal(t, expected, page.Cursor, view)
	}
}
