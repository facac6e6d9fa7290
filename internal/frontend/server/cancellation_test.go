package server_test

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestCancelledCallsWithPendingWritesReleaseTheirResources(t *testing.T) {
	const timeoutMilliseconds = 60_000
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, Limits: clustertest.RaisedLimits})
	carrier, number := testCluster.Companies[0], clustertest.FormatContainerNumber(1)
	clustertest.Commit(t, clustertest.NewClient(t, carrier), client.Put("a", make([]byte, 1<<20)))
	connection, err := client.Dial(carrier.Profile, carrier.Profile.Nodes[0])
	require.NoError(t, err)
	defer connection.Close()
	stub := nerovav1.NewLedgerClient(connection)
	registration := client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(2)})
	committed := &nerovav1.SubmitRequest{
		RequestId: "committed", TimeoutMs: timeoutMilliseconds, Transactions: []*nerovav1.Transaction{registration},
	}
	firstResponse, err := stub.Submit(t.Context(), committed)
	require.NoError(t, err)
	require.Equal(t, nerovav1.Status_COMMITTED, firstResponse.Status)
	require.NoError(t, testCluster.Partition(t.Context(), carrier.Nodes, testCluster.ListOtherNodes(carrier.Nodes)))
	request := &nerovav1.SubmitRequest{
		TimeoutMs:    timeoutMilliseconds,
		Transactions: []*nerovav1.Transaction{client.Register(&client.Custody{Container: number})},
	}
	readProfile := func(t *testing.T, query string) string {
		response := clustertest.RequestHTTP(t, carrier.Nodes[0], carrier.Profile.Token, "/debug/pprof/"+query, "")
		require.Equal(t, http.StatusOK, response.StatusCode)
		return response.Body
	}
	// waitForFunction gives up before the timeout of request can end a handler.
	waitForFunction := func(t *testing.T, name string, isRunning bool) {
		t.Helper()
		deadline := time.Now().Add(timeoutMilliseconds * time.Millisecond / 2)
		for strings.Contains(readProfile(t, "goroutine?debug=1"), name+"+") != isRunning {
			require.True(t, time.Now().Before(deadline), "expected isRunning = %t for %s", isRunning, name)
		}
	}

	// gRPC and HTTP/2 count a handler against the limit of its connection until it returns.
	httpClient, err := carrier.NewHTTPClient()
	require.NoError(t, err)
	httpClient.Transport.(*http.Transport).ForceAttemptHTTP2 = true
	for protocol, sendRequest := range map[string]func(context.Context){
		"gRPC": func(ctx context.Context) { _, _ = stub.Submit(ctx, request) },
		"HTTP2": func(ctx context.Context) {
			body := fmt.Sprintf(`{"timeout_ms":%d,"transactions":[{"register":{"container":%q}}]}`, timeoutMilliseconds, number)
			target := carrier.Nodes[0].HTTPURL + "/v1/submit"
			post, _ := http.NewRequestWithContext(ctx, http.MethodPost, target, strings.NewReader(body))
			post.Header.Set("Authorization", "Bearer "+carrier.Profile.Token)
			if response, err := httpClient.Do(post); err == nil {
				_ = response.Body.Close()
			}
		},
	} {
		t.Run("handler of "+protocol, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			go sendRequest(ctx)
			waitForFunction(t, "(*ledgerAPI).Submit", true)
			cancel()
			waitForFunction(t, "(*ledgerAPI).Submit", false)
		})
	}

	t.Run("unread frames of Multiplex", func(t *testing.T) {
		const streamCount, frameBytes = 16, 4_000_000
		getHeapBytes := func() int {
			readProfile(t, "heap?gc=1") // A sync.Pool is empty only after two collections.
			match := regexp.MustCompile(`# HeapAlloc = (\d+)`).FindStringSubmatch(readProfile(t, "heap?gc=1&debug=1"))
			byteCount, err := strconv.Atoi(match[1])
			require.NoError(t, err)
			return byteCount
		}
		read := &nerovav1.Call{Request: &nerovav1.Call_GetRecord{GetRecord: &nerovav1.GetRecordRequest{Key: "a"}}}
		calls := slices.Repeat([]*nerovav1.Call{read}, 30)
		calls = append(calls, &nerovav1.Call{Request: &nerovav1.Call_Submit{Submit: request}})
		initialBytes := getHeapBytes()
		for range streamCount {
			ctx, cancel := context.WithCancel(t.Context())
			stream, err := stub.Multiplex(ctx)
			require.NoError(t, err)
			require.NoError(t, stream.Send(&nerovav1.MultiplexRequest{Calls: calls}))
			// The unread replies pause the stream's receiver after one more frame.
			waitForFunction(t, "(*multiplexer).waitForCapacity", true)
			require.NoError(t, stream.Send(&nerovav1.MultiplexRequest{}))
			require.NoError(t, stream.Send(&nerovav1.MultiplexRequest{MinimumPosition: strings.Repeat("x", frameBytes)}))
			require.NoError(t, stream.Send(&nerovav1.MultiplexRequest{})) // It waits until the large frame is written.
			cancel()
			waitForFunction(t, "(*multiplexer).waitForCapacity", false)
		}
		require.Less(t, getHeapBytes()-initialBytes, streamCount*frameBytes/3)
	})

	t.Run("pending writes of Multiplex", func(t *testing.T) {
		const streamCount, writeCount = 20, 1000
		calls := slices.Repeat([]*nerovav1.Call{{Request: &nerovav1.Call_Submit{Submit: request}}}, writeCount)
		calls = append(calls, &nerovav1.Call{Request: &nerovav1.Call_Submit{Submit: &nerovav1.SubmitRequest{}}})
		reads := []*nerovav1.Call{{Request: &nerovav1.Call_GetRecord{GetRecord: &nerovav1.GetRecordRequest{Key: "a"}}}}
		for index := range streamCount {
			stream, err := stub.Multiplex(t.Context())
			require.NoError(t, err)
			require.NoError(t, stream.Send(&nerovav1.MultiplexRequest{Calls: calls}))
			frame, err := stream.Recv() // The refusal of the empty request follows the admission of the others.
			require.NoError(t, err)
			if strings.Contains(frame.Replies[0].GetError().String(), "pending writes of ended streams") {
				require.Greater(t, index*writeCount, 8192)
				retried, err := stub.Submit(t.Context(), committed)
				require.NoError(t, err)
				require.Equal(t, firstResponse.Results[0].Position, retried.Results[0].Position)
				return
			}
			// A malformed frame ends the stream, and its error shows that the handler has returned.
			require.NoError(t, stream.Send(&nerovav1.MultiplexRequest{Calls: reads, MinimumPosition: "\xff"}))
			_, err = stream.Recv()
			require.Equal(t, codes.Aborted, status.Code(err), "INVALID_ARGUMENT would deny the pending writes")
		}
		t.Fatalf("no write was refused after %d streams with %d writes each", streamCount, writeCount)
	})
}
