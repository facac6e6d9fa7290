package server_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// keepWriting submits transaction from several goroutines until the test ends.
func keepWriting(t *testing.T, writer *client.Client, transaction *nerovav1.Transaction) {
	var writers errgroup.Group
	var isStopped atomic.Bool
	for range 4 {
		writers.Go(func() (err error) {
			for err == nil && !isStopped.Load() {
				_, err = writer.Submit(t.Context(), transaction)
			}
			return nil // The end of the test cancels the last write.
		})
	}
	t.Cleanup(func() {
		isStopped.Store(true)
		require.NoError(t, writers.Wait())
	})
}

func TestPositionHeader(t *testing.T) {
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}).Companies[0]
	writer := clustertest.NewClient(t, company)
	connection, err := client.Dial(company.Profile, company.Profile.Nodes[0])
	require.NoError(t, err)
	defer connection.Close()
	stub := nerovav1.NewLedgerClient(connection)
	getPosition := func(node *cluster.Node, target string, expectedStatusCode int) (position, body string) {
		response := clustertest.RequestHTTP(t, node, company.Profile.Token, target, "")
		require.Equal(t, expectedStatusCode, response.StatusCode, response.Body)
		return response.Header.Get(nerovav1.PositionHeader), response.Body
	}

	t.Run("NOT_FOUND has the position of a deletion", func(t *testing.T) {
		deletion := clustertest.Commit(t, writer, client.Put("gone", nil), client.Delete("gone")).Position
		position, _ := getPosition(company.Nodes[0], "/v1/records/gone?linearizable=true", http.StatusNotFound)
		require.NotEmpty(t, position)
		_, err := writer.GetRecordAt(t.Context(), "gone", position)
		require.ErrorIs(t, err, client.ErrNotFound, "%s is before %s", position, deletion)
	})

	t.Run("each page has the position of its list, on any node", func(t *testing.T) {
		clustertest.Commit(t, writer, client.Put("list/1", nil), client.Put("list/2", nil))
		const target = "/v1/records?prefix=list/&page_size=1&linearizable=true&page_token="
		expected, body := getPosition(company.Nodes[0], target, http.StatusOK)
		var page struct {
			Token string `json:"next_page_token"`
		}
		require.NoError(t, json.Unmarshal([]byte(body), &page))
		clustertest.Commit(t, writer, client.Delete("list/2"))
		for _, node := range company.Nodes {
			position, _ := getPosition(node, target+page.Token, http.StatusOK)
			require.Equal(t, expected, position, node.Name)
		}
	})

	t.Run("a read of a record shows the last write up to its position", func(t *testing.T) {
		position := clustertest.Commit(t, writer, client.Put("busy", nil)).Position
		keepWriting(t, writer, client.Put("busy", nil))
		for range 300 {
			var header metadata.MD
			request := &nerovav1.GetRecordRequest{Key: "busy", MinimumPosition: position}
			record, err := stub.GetRecord(t.Context(), request, grpc.Header(&header))
			require.NoError(t, err)
			expected, err := writer.GetRecordAt(t.Context(), "busy", header[nerovav1.PositionHeader][0])
			require.NoError(t, err)
			require.Equal(t, expected.Version, record.Version)
		}
	})

	t.Run("a history ends with the last entry up to its position", func(t *testing.T) {
		arguments := &client.Custody{Container: clustertest.FormatContainerNumber(1)}
		clustertest.Commit(t, writer, client.Register(arguments))
		// A long history takes several slots to read.
		movements := slices.Repeat([]*nerovav1.Transaction{client.Movement(arguments)}, 2000)
		position := clustertest.Commit(t, writer, movements...).Position
		keepWriting(t, writer, client.Movement(arguments))
		for range 10 {
			var header metadata.MD
			request := &nerovav1.GetHistoryRequest{
				Container: arguments.Container, MinimumPosition: position, PageSize: 2000,
			}
			history, err := stub.GetHistory(t.Context(), request, grpc.Header(&header))
			require.NoError(t, err)
			end := header[nerovav1.PositionHeader][0]
			entry, err := writer.GetEntry(t.Context(), &nerovav1.GetEntryRequest{Position: end, MinimumPosition: end})
			require.NoError(t, err)
			var shownIndex, endIndex int
			_, err = fmt.Sscanf(history.Entries[0].Position+" "+entry.FindLink(nerovav1.RelationShared),
				"shared:%d shared:%d", &shownIndex, &endIndex)
			require.NoError(t, err)
			require.LessOrEqual(t, shownIndex, endIndex)
			for index := shownIndex + 1; index <= endIndex; index++ {
				later, err := writer.GetEntry(t.Context(), &nerovav1.GetEntryRequest{Position: fmt.Sprint("shared:", index)})
				require.NoError(t, err)
				require.Nil(t, later.Transaction.GetMovement(), "the history at %s omits shared:%d", end, index)
			}
		}
	})
}

// A node that cannot serve may have an old ledger, whose position would take a client's later reads back.
func TestUnavailableSubmitHasNoPosition(t *testing.T) {
	c := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	company := c.Companies[0]
	clustertest.Commit(t, clustertest.NewClient(t, company), client.Put("booking", nil))
	require.NoError(t, c.Kill(t.Context(), company.Nodes...))
	require.NoError(t, c.Wipe(t.Context(), company.Nodes[0]))
	require.NoError(t, c.Start(t.Context(), company.Nodes[0]))
	address := strings.TrimPrefix(company.Nodes[0].HTTPURL, "https://")
	require.Eventually(t, func() bool {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		return err == nil && connection.Close() == nil
	}, 2*time.Minute, 10*time.Millisecond)
	response := clustertest.RequestHTTP(t, company.Nodes[0], company.Profile.Token, "/v1/submit",
		`{"transactions": [{"put": {"key": "booking", "value": 1}}]}`)
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, response.Body)
	require.Empty(t, response.Header.Get(nerovav1.PositionHeader), response.Body)
}
